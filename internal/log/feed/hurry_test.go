package feed

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// newLargeStage pulls every 700 ms, as a node of a very large region does.
func newLargeStage() *stage {
	s := newStage(1)
	s.twin = func(closed event.Millis) event.Millis { return closed - 100 }
	s.Run(time.Second)
	s.follower.pace = 7
	s.Run(2 * time.Second)
	return s
}

// oldestIn returns the greatest age of a range's watermark in the next d.
func (s *stage) oldestIn(d time.Duration) (age event.Millis) {
	s.RunUntil(d, func() bool {
		age = max(age, s.Now()-min(s.at[0].Closed, s.at[0].TwinClosed))
		return false
	})
	return age
}

// countPulls counts the pulls that each replica is sent from now on. Their answers come after delay.
func (s *stage) countPulls(delay time.Duration) map[string]int {
	pulls := map[string]int{}
	s.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		switch msg.(type) {
		case *feedpb.Pull:
			pulls[to.Node]++
		case *feedpb.PullResponse:
			s.After(delay, func() { s.follower.Receive(from, msg) })
			return true
		}
		return false
	}
	return pulls
}

func TestAPullOfAStalledReplicaIsHedgedAtTheNextBeat(t *testing.T) {
	s := newLargeStage()
	calm, stalled := s.oldestIn(3*time.Second), s.follower.shards[0].replicas[0]
	s.Lose = func(_, to actor.Addr, _ proto.Message) bool { return to.Node == stalled }
	if age := s.oldestIn(3 * time.Second); age > calm+150 {
		t.Errorf("the watermark was %d ms old, and %d with no stall", age, calm)
	}
}

func TestALogThatWasStalledIsAskedAgainBeforeTheNextRound(t *testing.T) {
	const stall = 900
	for phase := time.Duration(0); phase < 700*time.Millisecond; phase += 100 * time.Millisecond {
		s := newLargeStage()
		s.Run(phase)
		from := s.Now()
		s.twin = func(closed event.Millis) event.Millis {
			if closed > from && closed < from+stall {
				closed = from
			}
			return closed - 100
		}
		if age := s.oldestIn(3 * time.Second); age > stall+300 {
			t.Errorf("after %v, a stall of %d ms made the watermark %d ms old", phase, stall, age)
		}
	}
}

func TestExtraPullsHaveABudget(t *testing.T) {
	const rounds = 1000
	for name, trouble := range map[string]struct {
		delay   time.Duration
		twinLag event.Millis
		most    int
	}{
		"none":         {0, 100, rounds + 1},
		"slow answers": {150 * time.Millisecond, 100, rounds*11/10 + savedExtras + 1},
		"a slow twin":  {0, 900, rounds*11/10 + savedExtras + 1},
		"a cut":        {0, 5000, rounds + savedExtras}, // its start looks like a stall
	} {
		s := newLargeStage()
		s.twin = func(closed event.Millis) event.Millis { return closed - trouble.twinLag }
		pulls, first := s.countPulls(trouble.delay), s.follower.shards[0].replicas[0]
		s.Run(rounds * 700 * time.Millisecond)
		if all := pulls["a"] + pulls["b"] + pulls["c"]; all > trouble.most || pulls[first] < rounds {
			t.Errorf("%s: in %d rounds, of which %s should have had all, the pulls were %v", name, rounds, first, pulls)
		}
	}
}
