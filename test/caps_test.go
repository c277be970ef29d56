package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

type priceCap struct {
	ID       string
	Max      float64
	CommitMs int64  `json:"commit_ms,string"`
	SetIn    string `json:"set_in"`
	SetBy    string `json:"set_by"`
	LiftedIn string `json:"lifted_in"`
}

type policy struct {
	Version  uint64 `json:"version,string"`
	CommitMs int64  `json:"commit_ms,string"`
	Rules    []struct{ Max float64 }
}

type steeredPrice struct {
	Multiplier, Previous float64
	WatermarkMs          int64  `json:"watermark_ms,string"`
	PolicyVersion        uint64 `json:"policy_version,string"`
	Demand               uint64 `json:"demand,string"`
	Cap                  string
}

// crowd makes the cell's target far above any limit, for the length of a test.
func (c *cluster) crowd(cell string) {
	c.t.Helper()
	riders := batch{Source: "crowd-" + cell}
	for actor := range uint64(500) {
		riders.Events = append(riders.Events, event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: "RIDE_REQUEST", Actor: actor})
	}
	eventually(c.t, "the crowd is in", func() error { _, err := postEvents(c.any(east), riders); return err })
}

// priceWhen returns the first multiplier read in the east that is as wanted.
func (c *cluster) priceWhen(cell, what string, wanted func(steeredPrice) bool) (p steeredPrice) {
	c.t.Helper()
	eventually(c.t, what, func() error {
		if err := get(c.any(east)+"/v1/cells/"+cell+"/multiplier", &p); err != nil {
			return err
		}
		return unless(wanted(p), "it is %+v", p)
	})
	return p
}

func (c *cluster) priceAfter(cell string, commitMs int64) steeredPrice {
	c.t.Helper()
	return c.priceWhen(cell, "the watermark passes", func(p steeredPrice) bool { return p.WatermarkMs >= commitMs })
}

func (c *cluster) priceReaches(cell string, multiplier float64) steeredPrice {
	c.t.Helper()
	return c.priceWhen(cell, fmt.Sprint("the price is ", multiplier), func(p steeredPrice) bool { return p.Multiplier == multiplier })
}

// steer makes a call that is safe to repeat until it is answered or refused for good.
func (c *cluster) steer(region, method, path, body string, answer any) (err error) {
	c.t.Helper()
	eventually(c.t, method+" "+path+" is answered", func() error {
		err = call(method, c.any(region)+path, []byte(body), answer)
		return unless(!worthRetrying(err), "%v", err)
	})
	return err
}

func TestCapsAndThePolicySteerPricesFromEitherRegionAlsoInACut(t *testing.T) {
	c := newCluster(t)
	const inside, outside = "892a100d2c3ffff", "892a1072893ffff" // in one zone, 2 km apart
	c.crowd(inside)
	c.crowd(outside)

	var first policy
	must(t, c.steer(west, http.MethodPut, "/v1/policy", `{"if_version": "0", "rules": [{"max": 4, "step": 2, "weights": [0, 0, 1]}]}`, &first))
	if p := c.priceReaches(inside, 4); p.PolicyVersion != first.Version || p.Demand != 500 || p.Cap != "" {
		t.Fatalf("under policy %d: %+v", first.Version, p)
	}
	for body, reason := range map[string]string{`{"if_version": "0"}`: "conflict", `{"rules": [{"max": 0.5}]}`: "invalid", `{"rules": [{"maximum": 2}]}`: "invalid"} {
		if err := c.steer(east, http.MethodPut, "/v1/policy", body, new(policy)); refusalIn(err).Reason != reason {
			t.Fatalf("%s: want %s, got %v", body, reason, err)
		}
	}

	var storm priceCap
	must(t, json.Unmarshal([]byte(c.run("cap", "set", "1.5", "--area", "40.7505,-73.9934,500m", "--reason", "storm", "--region", west, "--json")), &storm))
	if p := c.priceAfter(inside, storm.CommitMs); p.Multiplier != 1.5 || p.Previous != 4 || p.Cap != storm.ID {
		t.Fatalf("under %+v: %+v", storm, p)
	}
	c.priceReaches(outside, 4)

	c.Cut()
	c.waitUntilCutShows()
	var off priceCap
	must(t, c.steer(east, http.MethodPost, "/v1/caps", `{"max": 1, "id": "00000000000000ff"}`, &off))
	c.priceReaches(outside, 1)
	c.run("cap", "lift", storm.ID, "--region", west)
	fails(t, "knows no cap", "cap", "lift", off.ID, "--region", west, "--dir", c.dir)
	c.run("policy", "set", "--max", "2", "--region", east)
	c.run("policy", "set", "--max", "3", "--region", west)
	c.Heal()
	eventually(t, "status reports the conflict", func() error {
		return unless(strings.Count(c.run("status"), "has overruled policy") == 2, "not in both regions")
	})

	// The east is refilled from the west, and has all of it again.
	c.waitUntilHealthy()
	c.kill(c.names(east)...)
	c.wipe(c.names(east)...)
	c.start(c.names(east)...)
	c.run("region", "rebuild", east)
	for _, region := range regions {
		var all struct{ Caps []priceCap }
		must(t, c.steer(region, http.MethodGet, "/v1/caps?all=true", "", &all))
		if storm.LiftedIn = west; !slices.Equal(all.Caps, []priceCap{storm, off}) || off.SetBy != "address 127.0.0.1" {
			t.Fatalf("%s has the caps %+v", region, all.Caps)
		}
		contains(t, c.run("policy", "log", "--region", region), "2.0", "3.0", "4.0", "in east", "in west")
	}
	must(t, c.steer(west, http.MethodDelete, "/v1/caps/"+off.ID, "", new(ack)))
	c.priceReaches(inside, 3)

	c.run("cap", "set", "1.2", "--for", "3s")
	c.priceReaches(inside, 1.2)
	c.priceReaches(inside, 3)
	c.run("policy", "unset", "0")
	eventually(t, "status has no conflict and no cap", func() error {
		status := c.run("status")
		return unless(!strings.Contains(status, "overruled") && strings.Count(status, "0 caps in force") == 2, "%s", status)
	})
}
