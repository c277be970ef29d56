package quorum

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

func TestTwoOfThreeGoOnIfTheirCandidateDiesWhenOneHasPledged(t *testing.T) {
	bug, w := known.Bug(t, "LOG-104"), newTrio(t, 1)
	w.settle()
	term := w.a.log.State().Term
	w.crash(w.a, w.b, w.c)
	w.start(w.a, w.b, w.c)
	var candidate, pledged, deaf *diary
	w.Lose = func(from, to actor.Addr, m proto.Message) bool {
		for i, d := range w.running() {
			if e, _ := m.(*quorumpb.Envelope); candidate == nil && e.GetCanvass().GetBallot() != nil && from.Node == d.name {
				candidate, pledged, deaf = d, w.running()[(i+1)%3], w.running()[(i+2)%3]
			}
		}
		return candidate != nil && from.Node == candidate.name && to.Node == deaf.name
	}
	if !w.RunUntil(time.Minute, func() bool { return pledged != nil && pledged.log.State().Term > term && !pledged.flushing }) {
		t.Fatal("nobody pledged")
	}
	w.crash(candidate)
	if !w.RunUntil(time.Minute, func() bool { return w.leader() != nil }) {
		bug.Errorf("the log has stopped: %+v", pledged.Status())
	}
}
