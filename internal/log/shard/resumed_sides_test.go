package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// In these tests an operator resumes abandoned nodes, so both sides of an override acknowledge events.

func (w *twoLogs) restartLeader(region event.Region) {
	leader := w.leader(region).env.Self()
	n := w.nodes[region][slices.IndexFunc(w.nodes[region], func(n *testNode) bool { return n.addr == leader })]
	w.swap(n, n.disk)
}

// LOG-31. The leader changes in the cut, or as soon as the twin has taken some of the abandoned side's events.
func TestTheTwinGetsAllThatTwoLogsAcknowledgedThoughALeaderChanges(t *testing.T) {
	t.Parallel()
	for region := range event.Region(2) {
		for _, inCut := range []bool{true, false} {
			t.Run(fmt.Sprint(region, " ", inCut), func(t *testing.T) {
				w, survivors := newTwoLogsAfterAdmission(t, 1)
				w.resumeAbandoned(span("s", 0, 2))
				for from := 2; from < 60; from += 2 {
					w.sendTo(survivors, span("s", from, from+1))
					w.sendTo(w.abandoned, span("s", from+1, from+2))
					w.Run(time.Duration(w.Rand.IntN(1000)) * time.Millisecond)
				}
				if w.cut = inCut; !inCut {
					twin := w.leader(west)
					w.await("some salvage", time.Minute, func() bool { return twin.tip.Recovery().Record.GetOutdated() })
				}
				w.on(w.abandoned, func() { w.restartLeader(region) })
				w.place("a", "b", "c", "d", "e")
				w.Run(5 * time.Second)
				w.cut = false
				w.wantSalvaged(west, 60)
				w.awaitOneLog(w.survivor)
			})
		}
	}
}

// LOG-31 and LOG-37. The abandoned nodes are down while the twin's watermark passes their events, and while the
// survivor's log is replaced. The gap of that replacement begins later, so it is no reason to drop those events.
func TestWhatResumedNodesAcknowledgedOutlastsALaterReplacementOfTheSurvivor(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(w *twoLogs, helper *testNode){
		"an override": func(w *twoLogs, helper *testNode) {
			w.kill(w.survivor)
			w.kill(helper)
			w.start(w.survivor)
			w.Run(time.Second)
			w.survivor.group.Abandon([]string{"a", "b", "d", "e"}, nil)
			w.Run(5 * time.Second)
			w.swap(helper, vfs.NewMem())
			w.place("a", "c", "e")
			w.admitted(east)
		},
		"a rebuild": func(w *twoLogs, helper *testNode) {
			third := w.abandoned[0]
			w.apart = false
			own := w.swap(third, vfs.NewMem())
			w.place("a", "c", "e")
			if w.awaitVote(third); !w.startsOver(east) {
				w.t.Fatal("the east doesn't start over")
			}
			w.on([]*testNode{third, w.survivor, helper}, func() { w.refill(east) })
			w.kill(third)
			third.disk = own
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, survivors := newTwoLogsAfterAdmission(t, 1)
			w.resumeAbandoned(span("s", 0, 10))
			w.Run(time.Second) // a disk without them would rightly give way, and the other two would then wait for an operator
			for _, n := range w.abandoned {
				w.kill(n)
			}
			w.cut = false
			w.settle()
			replace(w, survivors[1])
			w.apart = false
			w.cut = true // so that they meet the survivor before the twin
			w.restartAbandoned()
			w.Run(10 * time.Second)
			w.cut = false
			w.wantSalvaged(west, 10)
			w.awaitOneLog(w.survivor)
		})
	}
}

// LOG-38. They lose power just after their first events. A range may have read those, though no disk knows that they were committed.
func TestARangeAtTheLastEntryOfAbandonedNodesIsFoundAstray(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	w.resumeAbandoned(span("s", 0, 10))
	var read feed.Position
	w.on(w.abandoned, func() { read = w.leader(east).history.Extent().Head })
	w.restartAbandoned()
	w.cut = false
	w.wantSalvaged(west, 10)
	w.awaitOneLog(w.survivor)
	shared, _ := w.survivor.history.Next(read.Closed)
	read.Closed = shared.Closed // as if the two logs had the same commit times
	w.wantAstray(read, survivors...)
}

// The simulator's judge asks for no gap after every disk is put back. One is owed if the twin has heard of later events.
func TestDisksThatArePutBackAndRefusedLeaveAGap(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 5)})
	w.settle()
	w.cut = true
	w.send(east, []event.Span{span("s", 5, 10)})
	lost := w.leader(east).ledger.Closed()
	w.putBack(east, old)
	w.cut = false
	w.wantKeptThroughRebuild(5)
	for region := range event.Region(2) {
		if l := w.leader(region); !declares(l, lost) {
			t.Errorf("events at %d were lost, and the %v declares %v", lost, region, l.ledger.Recovery().Gaps)
		}
	}
}

// LOG-59. The other two go back to disks from before the resume, and abandon it. If the twin refuses those, their rebuild needs its disk.
func TestTheOnlyReplicaThatRemembersAResumeRejoinsAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, crossed := range map[string]int{"admitted": 0, "refused": 5} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			old := w.backUp(east)
			if crossed > 0 {
				w.send(east, []event.Span{span("s", 0, crossed)})
				w.settle()
			}
			w.cut = true
			w.restart(east)
			w.resume(east)
			w.send(east, []event.Span{span("s", crossed, 10)})
			w.Run(time.Second)
			a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
			w.kill(c)
			w.swap(a, old[0])
			w.swap(b, old[1])
			w.Run(5 * time.Second)
			a.group.Abandon([]string{"c"}, nil)
			b.group.Abandon([]string{"c"}, nil)
			w.cut = false
			w.Run(time.Minute)
			w.start(c)
			if w.awaitVote(c); crossed > 0 {
				if !w.startsOver(east) {
					t.Fatalf("the log doesn't start over: %v", w.leader(east).Status())
				}
				w.refill(east)
			}
			if w.Run(time.Minute); crossed > 0 {
				w.takeBack(&shardpb.TakeBack{Id: 1}, c)
			}
			w.wantSalvaged(west, 10)
		})
	}
}
