package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestThePolicyAndCapThatAPriceNamesAreFoundAfterManyLargeOnes(t *testing.T) {
	c := newCluster(t)
	const cell, elsewhere = "892a100d2c3ffff", "892a1072893ffff"
	putLarge := func() (p policy) {
		rules := strings.Repeat(`{"areas": ["`+elsewhere+`"], "max": 3}, `, 7650)
		must(t, c.steer(east, http.MethodPut, "/v1/policy", `{"rules": [`+rules+`{"max": 4}]}`, &p))
		return p
	}
	setCap := func(body string) (k priceCap) {
		must(t, c.steer(east, http.MethodPost, "/v1/caps", body, &k))
		return k
	}
	first, storm := putLarge(), setCap(`{"max": 1.5, "reason": "storm", "id": "00000000000000ff"}`)
	c.priceAfter(cell, storm.CommitMs)
	c.crowd(cell)
	c.priceReaches(cell, 1.5)

	setCap(`{"max": 1.5}`) // under which the price rests
	c.run("cap", "lift", storm.ID)
	for i := range 3 {
		c.run("cap", "lift", setCap(fmt.Sprintf(`{"max": 2, "id": "%016x", "areas": [%s%q]}`, 1+i, strings.Repeat(`"`+elsewhere+`",`, 35_000), elsewhere)).ID)
	}
	var last policy
	for range 8 {
		last = putLarge()
	}
	if p := c.priceAfter(cell, last.CommitMs); p.PolicyVersion != first.Version || p.Cap != storm.ID {
		t.Fatalf("the price has not rested under policy %d and cap %s: %+v", first.Version, storm.ID, p)
	}
	setCap(`{"max": 5}`) // the regions are level, so this moves the caps that have ended out of the register

	for _, region := range []string{east, west} {
		var listed struct{ Policies []policy }
		var found policy
		must(t, c.steer(region, http.MethodGet, "/v1/policy/versions", "", &listed))
		isFirst := func(p policy) bool { return p.Version == first.Version && slices.Equal(p.Rules, first.Rules) }
		if !slices.ContainsFunc(listed.Policies, isFirst) {
			t.Errorf("the %s lists %d policies, and not the price's", region, len(listed.Policies))
		}
		if must(t, c.steer(region, http.MethodGet, fmt.Sprint("/v1/policy?version=", first.Version), "", &found)); !isFirst(found) {
			t.Errorf("the %s gives policy %d, with %d rules", region, found.Version, len(found.Rules))
		}
		for _, query := range []string{"all=true", "id=" + storm.ID} {
			var list struct{ Caps []priceCap }
			if must(t, c.steer(region, http.MethodGet, "/v1/caps?"+query, "", &list)); len(list.Caps) == 0 || list.Caps[0].ID != storm.ID || list.Caps[0].LiftedIn == "" {
				t.Errorf("for %s, the %s gives %+v", query, region, list.Caps)
			}
		}
	}
	contains(t, c.run("policy", "show", "--version", fmt.Sprint(first.Version)), fmt.Sprint("version ", first.Version), "7650")
	fails(t, "keeps no policy 12", "policy", "show", "--version", "12", "--dir", c.dir)
}
