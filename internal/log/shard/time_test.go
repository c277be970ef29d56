package shard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// After its machine was paused, a node's own time is behind for a while. A twin
// that has been restarted meanwhile would go by that, and take its own log for ahead.
func TestANodeThatWasPausedTellsItsMachinesTime(t *testing.T) {
	w := newTwins(t, 1)
	l, answer := w.leader(west), new(shardpb.Knock)
	l.Wall = func() event.Millis { return w.Now() + millis(time.Hour) }
	if l.tellTime(&shardpb.Knock{AskedAt: 1}, answer); event.Millis(answer.ClockMs) != l.Wall() {
		t.Fatalf("it tells a time that is %d ms behind", l.Wall()-event.Millis(answer.ClockMs))
	}
}

func TestAReplicaAsksSeldomOverALinkThatAnswersSlowly(t *testing.T) {
	w := newTwins(t, 1)
	l, asked := w.leader(east), 0
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		knock, _ := msg.(*shardpb.Knock)
		if knock.GetAskedAt() == 0 || from != l.env.Self() || knock.Back {
			return false
		}
		asked++
		w.After(2*time.Second, func() {
			l.hearTime(to, &shardpb.Knock{Back: true, AskedAt: knock.AskedAt, AskedMs: knock.AskedMs, ClockMs: knock.AskedMs})
		})
		return true
	}
	if w.Run(time.Minute); asked > 70*len(names) {
		t.Fatalf("it asked %d times in a minute", asked)
	}
}
