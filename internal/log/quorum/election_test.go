package quorum

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// C's survey falls due just after it has answered A's, and A still waits for B. If both stood, each would refuse the other.
func TestAReplicaThatHasAnsweredASurveyLetsItsSenderStand(t *testing.T) {
	eachSeed(t, answerAndSurvey)
}

func answerAndSurvey(w *trio) {
	w.Run(time.Second)
	w.cutPower(w.a, w.b, w.c)
	w.Lose = func(_, _ actor.Addr, _ proto.Message) bool { return true }
	w.start(w.a, w.b, w.c)
	w.Run(2*time.Second + time.Millisecond)
	var late *quorumpb.Envelope
	deliver := func() { w.a.Receive(actor.Addr{Node: "b"}, late) }
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		switch e := msg.(*quorumpb.Envelope); {
		case to.Node != "a":
		case from.Node == "b" && e.GetPledge() != nil && late == nil:
			late = e
			return true
		case from.Node == "c" && e.GetPledge() != nil:
			w.After(0, w.c.seekElection)
		case from.Node == "c" && e.GetCanvass().GetTerm() != 0:
			w.After(0, deliver)
		}
		return false
	}
	w.a.nextSurvey, w.b.nextSurvey, w.c.nextSurvey = 0, time.Hour, 0
	w.a.seekElection()
	w.After(30*time.Millisecond, deliver)
	if !w.RunUntil(time.Second, func() bool { return w.leader() != nil }) {
		w.t.Fatal("no leader after a second")
	}
}

// B must give way to each of A's surveys, and still learn from its own what its readers and the operator wait to hear.
func TestAReplicaThatGivesWayStillLearnsWhomTheLogWaitsFor(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.Run(time.Second)
		w.cutPower(w.a, w.b, w.c)
		w.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
			if from.Node == "b" && msg.(*quorumpb.Envelope).GetCanvass() != nil {
				w.After(20*time.Millisecond, func() {
					w.a.nextSurvey = 0
					w.a.seekElection()
				})
			}
			return false
		}
		w.start(w.a, w.b)
		if w.Run(timing.Failover); !w.b.Seconded() || !slices.Equal(w.b.waitingFor, []string{"c"}) {
			w.t.Fatalf("seconded: %t, waiting for %v", w.b.Seconded(), w.b.waitingFor)
		}
	})
}
