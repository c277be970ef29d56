package history

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

func TestTheFollowedPolicyIsTheOwnersThroughRewritingAndExpiry(t *testing.T) {
	const keep = 20_000
	g, cell, home := newRig(t, 1, keep, 0), cellNumbered(0), zone.AllOf(event.East)
	type change struct {
		at     event.Millis
		policy uint64
	}
	changes := []change{{}}
	for _, c := range []struct {
		region event.Region
		step   board.Step
		want   uint64
	}{
		{event.East, board.Step{Follows: &board.Following{Policy: 5, Zones: zone.Table{home: 1}}}, 5},
		{event.East, board.Step{Follows: &board.Following{Policy: 7, Zones: zone.Table{home: 1}}}, 7},
		{event.West, board.Step{Follows: &board.Following{Policy: 8, Zones: zone.Table{zone.AllOf(event.West): 2}}}, 7},
		{event.West, board.Step{Claim: zone.Table{cell.Zone(): 2}, Follows: &board.Following{Policy: 8, Zones: zone.Table{cell.Zone(): 2}}}, 8},
		{event.East, board.Step{Follows: &board.Following{Policy: 9, Zones: zone.Table{home: 1}}}, 8},
		{event.East, board.Step{Claim: zone.Table{home: 101}}, 0}, // a takeover
		{event.West, board.Step{Follows: &board.Following{Policy: 10, Zones: zone.Table{cell.Zone(): 2}}}, 0},
	} {
		g.add(&leasepb.Step{Term: 1, Region: uint32(c.region), CommitMs: int64(g.now + 100), Body: c.step.Body()})
		changes = append(changes, change{g.now + 100, c.want})
		for range 2 * keep / board.Tick {
			g.step(3, 10)
			g.checkpoint(true, func() {})
			v, named := g.View(), map[board.Basis]bool{}
			v.Labelled = true
			g.must(v.Bases(named))
			for _, at := range []event.Millis{max(v.Start(), epoch), g.now} {
				want := changes[len(changes)-1]
				if at < want.at {
					want = changes[len(changes)-2]
				}
				if got, err := v.FollowedAt(cell, event.East, at); got != want.policy || got != 0 && !named[board.Basis{Policy: got}] {
					t.Fatalf("at %d, want %+v, and got %d, with %v named: %v", at, want, got, named, err)
				}
			}
		}
	}
	if g.View().Start() <= changes[len(changes)-1].at {
		t.Error("the last change has not expired")
	}
}
