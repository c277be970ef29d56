package shard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func newIdleTwins(t *testing.T, seed uint64) *twins {
	w := newTwins(t, seed)
	w.Run(10*time.Second + time.Duration(seed)*37*time.Millisecond)
	for _, n := range w.nodes[east] {
		if !n.slow {
			t.Fatalf("%s is not idle", n.addr.Node)
		}
	}
	return w
}

func TestAnIdleLogSaysLittleAndNoReplicaLags(t *testing.T) {
	t.Parallel()
	const beats = 50
	w := newIdleTwins(t, 1)
	messages, first := 0, w.leader(east).log.Last().Index
	w.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		if _, ok := msg.(*quorumpb.Envelope); ok && from.Region == east {
			messages++
		}
		return false
	}
	for range beats * 20 {
		w.Run(timing.IdleBeat / 20)
		for _, n := range w.nodes[east] {
			if now := n.env.Now(); now-n.ledger.Closed() >= timing.Lagging || now-n.ledger.TwinClosed() >= timing.Late {
				t.Fatalf("%s is %d ms behind, and %d behind the twin", n.addr.Node, now-n.ledger.Closed(), now-n.ledger.TwinClosed())
			}
		}
	}
	// Each follower gets an entry, acknowledges it, and is told of the commit.
	if entries := w.leader(east).log.Last().Index - first; entries != beats || messages > (beats+1)*2*3 {
		t.Errorf("%d idle beats took %d entries and %d messages", beats, entries, messages)
	}
}

func TestAnEventWakesBothIdleLogs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newIdleTwins(t, seed)
		start := w.Uptime()
		w.send(east, []event.Span{span("s", 0, 10)})
		if took := w.Uptime() - start; took > timing.Beat {
			t.Errorf("the ack took %v", took)
		}
		w.await("a follower in the west to have the events", 2*timing.Poll+timing.Beat, func() bool { return w.nodes[west][2].ledger.Merged() == 10 })
		if w.leader(east).slow || w.leader(west).slow {
			t.Error("a leader is still idle")
		}
	}
}

func TestAnIdleLogMissesItsLeaderAsSoonAsABusyOne(t *testing.T) {
	t.Parallel()
	const longestTimeout = 16 * timing.Beat
	for seed := range uint64(12) {
		w := newIdleTwins(t, seed)
		w.kill(w.nodes[east][0])
		w.Run(longestTimeout)
		for _, n := range w.nodes[east][1:] {
			if n.group.Leader() == "a" {
				t.Errorf("seed %d: %s still follows a", seed, n.addr.Node)
			}
		}
	}
}
