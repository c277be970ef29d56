package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// takeOver repeats that order for 3 s, and returns the region's highest term.
func (w *twins) takeOver(r event.Region, after *uint32) zone.Term {
	order := &shardpb.Order{Id: 1, What: &shardpb.Order_TakeOver{TakeOver: true}, AfterTerm: after}
	for range 3 * time.Second / timing.Heartbeat {
		w.reportCheckpoints(r)
		w.Tell(w.leader(r).env.Self(), order)
		w.Run(timing.Heartbeat)
	}
	return w.leader(r).ledger.Ownership().TopZoneTerm()
}

func (w *twins) eachNode(r event.Region, do func(*testNode)) {
	for _, n := range w.nodes[r] {
		do(n)
	}
}

// The disks may be a backup, and only the time of day clears the terms that were used since.
func TestATakeoverAfterAnOutageWaitsForCommitTimeToFollowAClockThatCameBack(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	w.eachNode(west, w.kill)
	w.eachNode(west, w.start)
	w.Skew = -time.Hour
	w.Run(time.Minute)
	w.Skew = 0
	w.Run(300 * time.Millisecond) // until then the leader takes most clocks to be wrong
	if least, got := zone.TermAt(w.Now()), w.takeOver(west, new(uint32)); got < least {
		t.Fatalf("the term is %d, and the time of day makes it %d", got, least)
	}
}

func TestATakeoverOutranksOneThatTheTwinMadeAMomentBefore(t *testing.T) {
	for _, first := range []event.Region{east, west} {
		w, second := newTwins(t, 1), first.Twin()
		w.cut = true
		w.eachNode(second, w.kill)
		earlier := w.takeOver(first, new(uint32(zone.TermAt(w.Now())+1000)))
		w.eachNode(first, w.kill)
		w.eachNode(second, w.start)
		if term := w.takeOver(second, nil); term > 2 {
			t.Errorf("the %v has been down, and took term %d without being given one", second, term)
		}
		if later := w.takeOver(second, new(uint32(earlier))); later <= earlier {
			t.Errorf("the %v took term %d, and then its twin %d", first, earlier, later)
		}
	}
}

// An earlier restore went by clocks that were a day ahead, and its disks have been put away.
func TestARestorePassesTheTermThatItIsGiven(t *testing.T) {
	w := newTwins(t, 1)
	after := zone.RestoreTermAt(w.Now()) + 24*3600
	w.eachNode(east, w.kill)
	w.wipe(west)
	w.eachNode(east, w.start)
	w.Run(5 * time.Second)
	w.reportCheckpoints(east)
	order := &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}, AfterTerm: new(uint32(after))}
	if !w.insist(east, order, func() bool { return w.leader(east).ledger.Ownership().TopZoneTerm() > after }) {
		t.Fatalf("the term is %d, and must pass %d", w.leader(east).ledger.Ownership().TopZoneTerm(), after)
	}
	if wait := w.leader(east).Status().EpochWaitMs; wait != 0 {
		t.Errorf("prices wait %d ms for the clock to reach that term", wait)
	}
}
