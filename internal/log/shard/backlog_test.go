package shard

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/replication"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

// healed returns twins whose link has just come back, after the east took events for the whole of a cut.
func healed(t *testing.T, cut time.Duration, options ...func(*twins)) *twins {
	w := newTwins(t, 1, append(options, func(w *twins) { w.cluster.Shards = 64 })...) // so that leastDrain is little
	events := make([]event.Event, 256)
	for i := range events {
		events[i] = event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
	}
	w.cut = true
	for seq, end := 0, w.Uptime()+cut; w.Uptime() < end; seq += len(events) {
		w.send(east, []event.Span{event.NewSpan("s", uint64(seq), events)})
	}
	w.cut = false
	return w
}

// drainBeside has one node report to the west for some time, and returns the speed of the last two seconds'
// merging, against the time that passed. The node is given the speed of late, and says how busy and how far behind it is.
func (w *twins) drainBeside(span time.Duration, node func(speed float64) (busy float64, lag event.Millis)) float64 {
	return w.drainBesideCheckpoints(span, false, node)
}

func (w *twins) drainBesideCheckpoints(span time.Duration, strained bool, node func(speed float64) (busy float64, lag event.Millis)) float64 {
	const step, memory = 200 * time.Millisecond, 10
	l := w.leader(west)
	merged := []event.Millis{l.ledger.TwinClosed()}
	speed := func() float64 {
		return float64(merged[len(merged)-1]-merged[max(len(merged)-1-memory, 0)]) / float64(memory*millis(step))
	}
	for range span / step {
		busy, lag := node(speed())
		at := &feedpb.Position{Incarnation: l.tip.Pairing().Incarnation, Closed: int64(l.ledger.Closed() - lag)}
		l.Receive(l.env.Self(), &feedpb.Progress{Seq: uint64(w.Uptime()), ValidForMs: 1000, Busy: float32(busy), Strained: strained,
			Applied: []*feedpb.Cursor{{At: at, Ranges: []uint32{0}}}})
		w.Run(step)
		merged = append(merged, l.ledger.TwinClosed())
	}
	return speed()
}

func TestABacklogTakesWhatLiveTrafficLeaves(t *testing.T) {
	const own = 0.4 // of the cores, for the region's own events
	for _, fits := range []float64{2, 4, 8} {
		w := healed(t, 4*time.Minute)
		speed := w.drainBeside(25*time.Second, func(speed float64) (float64, event.Millis) { return own + (replication.BusyTarget-own)*speed/fits, 0 })
		if math.Abs(speed/fits-1) > 0.1 {
			t.Errorf("with room for %v times real time, it drains at %.2f", fits, speed)
		}
		l := w.leader(west)
		if left, want := l.Status().DrainLeftMs, float64(l.ledger.Closed()-l.ledger.TwinClosed())/(fits-1); math.Abs(float64(left)/want-1) > 0.2 {
			t.Errorf("at that speed %.0f ms are left, and status says %d", want, left)
		}
	}
}

func TestTheShippersWindowWidensWithADrain(t *testing.T) {
	w := newTwins(t, 1)
	w.narrow(1 << 30)
	w.Run(5 * time.Second)
	w.steadyLoad(128 << 10) // so that timing.Backlog of it is more than one shipment
	w.cut = true
	w.Run(3 * time.Minute)
	w.cut = false
	if speed := w.drainBeside(4*time.Second, func(float64) (float64, event.Millis) { return 0, 0 }); speed < 50 {
		t.Errorf("an idle region drains at %.0f times real time, or about timing.Backlog for each round trip", speed)
	}
}

func TestABacklogWaitsForRangesThatLagAndThenGoesOn(t *testing.T) {
	w := healed(t, 2*time.Minute)
	idle := func(float64) (float64, event.Millis) { return 0, 0 }
	w.drainBeside(5*time.Second, idle)
	if speed := w.drainBeside(2600*time.Millisecond, func(float64) (float64, event.Millis) { return 0, 600 }); speed > 1.3 {
		t.Errorf("while a range lags, it drains at %.2f", speed)
	}
	if w.drainBeside(30*time.Second, idle); w.leader(west).Status().DrainLeftMs != 0 || w.leader(west).merger.Draining() {
		t.Errorf("it is still draining: %v", w.leader(west).Status())
	}
}

// A sample that falls just before a commit is 0.06 off, so this takes the mean of four in a row.
func TestABacklogDrainsOnMachinesThatOthersKeepBusy(t *testing.T) {
	w, speed := healed(t, time.Minute), 0.0
	busy := func(float64) (float64, event.Millis) { return 1, 0 }
	w.drainBeside(2*time.Second, busy)
	for range 4 {
		sample := w.drainBeside(2*time.Second, busy)
		if speed += sample / 4; sample < 1.25-0.06 || sample > 2 {
			t.Errorf("for a while it drains at %.2f", sample)
		}
	}
	if speed < 1.25 || speed > 2 {
		t.Errorf("it drains at %.2f", speed)
	}
}

func TestABacklogKeepsItsShareBesideRangesThatLagALittle(t *testing.T) {
	w := healed(t, time.Minute)
	lagging := func(float64) (float64, event.Millis) { return 1, 300 }
	w.drainBeside(18*time.Second, lagging) // the throttle starts from none of the twin's rate
	if speed := w.drainBeside(2*time.Second, lagging); speed < 1.25 || speed > 2 {
		t.Errorf("it drains at %.2f", speed)
	}
}

func fourRanges(w *twins) { w.cluster.Ranges = 4 }

// drainBesideAFullNode has three nodes report to the west, each with one range. Two have CPU for
// four times real time. The third is always full, and its range lags beyond the speed slowest.
// It returns the mean speed of the last ten seconds.
func (w *twins) drainBesideAFullNode(slowest float64) (mean float64) {
	l := w.leader(west)
	report := func(node string, r uint32, busy float64, lag event.Millis) {
		at := &feedpb.Position{Incarnation: l.tip.Pairing().Incarnation, Closed: int64(l.ledger.Closed() - lag)}
		from := l.env.Self()
		from.Node = node
		l.Receive(from, &feedpb.Progress{Seq: uint64(w.Uptime()), ValidForMs: 1000, Busy: float32(busy),
			Applied: []*feedpb.Cursor{{At: at, Ranges: []uint32{r}}}})
	}
	nodes := func(speed float64) (float64, event.Millis) {
		busy := 0.4 + (replication.BusyTarget-0.4)*speed/4
		report("ordinary", 1, busy, 0)
		report("full", 2, 1, event.Millis(max(speed-slowest, 0)*300))
		return busy, 0
	}
	w.drainBeside(15*time.Second, nodes)
	from := l.ledger.TwinClosed()
	w.drainBeside(10*time.Second, nodes)
	return float64(l.ledger.TwinClosed()-from) / 10_000
}

func TestOneFullNodeDoesNotHoldBackARegionWhoseTwinIsCurrent(t *testing.T) {
	if speed := healed(t, 4*time.Minute, fourRanges).drainBesideAFullNode(100); speed < 3.5 || speed > 5 {
		t.Errorf("the median node has room for 4 times real time, and the backlog drains at %.2f", speed)
	}
}

func TestAFullNodesRangesKeepUpThoughTheTwinIsCurrent(t *testing.T) {
	if speed := healed(t, 4*time.Minute, fourRanges).drainBesideAFullNode(2); speed > 3 {
		t.Errorf("a range lags beyond 2 times real time, and the backlog drains at %.2f", speed)
	}
}

func TestTheBusiestNodeSetsThePaceWhileTheTwinIsBehindToo(t *testing.T) {
	w := healed(t, 4*time.Minute, fourRanges)
	w.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		if r, ok := msg.(*shardpb.Receipt); ok && from.Region == east {
			r.Lag = time.Minute.Milliseconds()
		}
		return false
	}
	if speed := w.drainBesideAFullNode(100); speed < 1.2 || speed > 2 {
		t.Errorf("a node is full and the twin can't answer for it, and the backlog drains at %.2f", speed)
	}
}

// Ranges that stop for their checkpoints fall seconds behind, and senders are then refused.
func TestABacklogWaitsForCheckpointsThatFallBehind(t *testing.T) {
	w := healed(t, 90*time.Second)
	idle := func(float64) (float64, event.Millis) { return 0.5, 0 }
	fast := w.drainBeside(8*time.Second, idle)
	if speed := w.drainBesideCheckpoints(2400*time.Millisecond, true, idle); speed < 1.2 || speed > 2 {
		t.Errorf("it drains at %.2f while the checkpoints are behind, and did at %.2f before", speed, fast)
	}
	if speed := w.drainBeside(2400*time.Millisecond, idle); speed < 0.8*fast {
		t.Errorf("it goes on at %.2f, and drained at %.2f before", speed, fast)
	}
}
