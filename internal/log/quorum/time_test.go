package quorum

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Uptime drifts, so two readings from before a long freeze would outvote a right clock.
func TestAStragglerRevivesNoOldReadingOfAClock(t *testing.T) {
	eachSeed(t, func(w *trio) {
		leader, stragglers := w.leader(), map[string]*quorumpb.Envelope{}
		never := func() bool { return false }
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			e := msg.(*quorumpb.Envelope)
			held := to.Node == leader.name && e.GetRaft() != nil && stragglers[from.Node] == nil
			if held {
				stragglers[from.Node] = e
			}
			return held
		}
		w.RunUntil(time.Second, never)
		if clocks := leader.VoterClocks(); len(stragglers) != 2 || len(clocks) != 3 {
			w.t.Fatalf("%d stragglers, and the clocks %v", len(stragglers), clocks)
		}
		w.Lose = func(_, to actor.Addr, _ proto.Message) bool { return to.Node == leader.name }
		w.RunUntil(2*timing.Silence, never)
		for node, e := range stragglers {
			leader.Group.Receive(node, e)
		}
		if clocks := leader.VoterClocks(); len(clocks) != 1 {
			w.t.Errorf("the clocks are %v, want only its own", clocks)
		}
	})
}
