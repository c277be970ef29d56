package feed

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// The log has stopped, a is down, and c has nothing to give. Delays that never vary keep the two lanes in step.
func TestARangeThatIsBehindIsFedWhateverTheDelays(t *testing.T) {
	bug := known.Bug(t, "STATE-33")
	delays := map[string]time.Duration{"b": 85 * time.Millisecond, "c": 150 * time.Millisecond}
	for begins := time.Second; begins < 4*time.Second; begins += 50 * time.Millisecond {
		s := newStage(1)
		s.Run(3 * time.Second)
		s.stopped, s.follower.pace = s.Extent().Head.Closed, 2
		s.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			answer, ok := msg.(*feedpb.PullResponse)
			if !ok {
				return to.Node == "a"
			}
			if from.Node != "b" {
				answer = &feedpb.PullResponse{Id: answer.Id}
			}
			s.After(delays[from.Node], func() { s.follower.Receive(from, answer) })
			return true
		}
		s.Run(begins)
		s.at[0] = Position{}
		s.follower.Follow(0, make([]Position, 1))
		if s.Run(10 * time.Second); s.at[0].Closed != s.stopped {
			bug.Fatalf("a range that began after %v is at %d ten seconds later, not %d", begins, s.at[0].Closed, s.stopped)
		}
	}
}
