package stored

import (
	"context"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// reserved is a cluster of one log.
type reserved map[Page]bool

func (reserved) Shards() int { return 1 }

func (r reserved) ListBatchesAt(_ context.Context, source string, seq uint64, _ int) (*apiv1.ListBatchesResponse, error) {
	return &apiv1.ListBatchesResponse{Reserved: r[PageOf(source, seq)]}, nil
}

func (r reserved) with(claims ...Claim) reserved {
	for _, c := range claims {
		r[Page{c.Source, c.page(anyScheme, 1)}] = true
	}
	return r
}

func announcement(scheme string) (claims []Claim, pages []uint64) {
	for i := range AnnouncedBits {
		claims = append(claims, BitClaim(KafkaPrefix, i, AnnouncedBit(scheme, i)))
		pages = append(pages, claims[i].page(anyScheme, 1))
	}
	return claims, pages
}

func TestOnlyTheFirstAnnouncementOfAnExcludedSchemeIsRefused(t *testing.T) {
	running, other := announcement("offsets")
	_, same := announcement("fields-1")
	for name, c := range map[string]struct {
		made    []Claim
		pages   []uint64
		refused bool
	}{
		"another scheme":             {pages: other, refused: true},
		"the same scheme":            {pages: same},
		"a running source's renewal": {made: running, pages: append(other, 7)},
	} {
		cluster := reserved{}.with(ExcludeOthers("fields-1")...).with(c.made...)
		if refused, err := AnnouncesExcluded(t.Context(), cluster, "kafka/claims", c.pages...); refused != c.refused || err != nil {
			t.Errorf("%s: refused is %v, and the error %v", name, refused, err)
		}
	}
}

// An exclusion can come between a source's announcement and its list.
func TestAnAnnouncementYieldsToATopicThatIsRespelt(t *testing.T) {
	m, err := mapping.Parse([]byte("{time: {from: at, format: rfc3339}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: id}, identity: {name: rides, id: at}}"))
	if err != nil {
		t.Fatal(err)
	}
	cluster := reserved{}
	after := func(want bool, claims ...Claim) {
		t.Helper()
		if kept, err := KeepsVersion4(t.Context(), cluster.with(claims...), m, KafkaPrefix); kept != want || err != nil {
			t.Errorf("got %v, %v; want %v", kept, err, want)
		}
	}
	announced, _ := announcement("fields-" + m.Identity.Digest())
	after(false)
	after(true, announced...)
	after(false, RespeltClaim(m.Identity))
	after(true, Version4Claim(m.Identity))
}
