package quorum

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const hung = 1000 * time.Hour

// slowDisk holds each piece of a replica's background work for its diskWait.
type slowDisk struct {
	actor.Env
	d *diary
}

func (s slowDisk) Go(work, done func()) { s.hold(s.Uptime(), work, done) }

func (s slowDisk) hold(since time.Duration, work, done func()) {
	if s.Uptime()-since >= s.d.diskWait {
		s.Env.Go(work, done)
		return
	}
	s.After(timing.Beat, func() { s.hold(since, work, done) })
}

func (w *trio) roles() (leader, one, other *diary) {
	w.Run(5 * time.Second)
	followers := slices.DeleteFunc(w.running(), func(d *diary) bool { return d == w.leader() })
	return w.leader(), followers[0], followers[1]
}

// keepWriting has whoever leads propose an entry at each beat, as a shard does.
func (w *trio) keepWriting(size int) {
	if d := w.leader(); d != nil {
		d.Propose(make([]byte, size))
	}
	w.After(timing.Beat, func() { w.keepWriting(size) })
}

func (w *trio) wantCommitsWithin(limit time.Duration, d *diary) {
	w.t.Helper()
	w.Run(time.Second)
	before := d.log.Last().Index
	if !w.RunUntil(limit-time.Second, func() bool { return d.applied > before+20 }) {
		for _, d := range w.running() {
			w.t.Logf("%s is %d, speaks for %+v, and has the rosters %v", d.name, d.id, d.proof, d.recentRosters())
		}
		w.t.Fatalf("the log has stopped: %+v", d.Status())
	}
}

func (d *diary) trims() bool {
	return d.Trim(d.TrimPoint(), func(io.Writer) error { return nil }, func() {})
}

func TestALogIsTrimmedPastAFollowerThatDoesNotGain(t *testing.T) {
	for wait, limit := range map[time.Duration]time.Duration{hung: timing.Gone, 4 * time.Second: gainWithin} {
		w := newTrio(t, 1)
		leader, slow, _ := w.roles()
		slow.diskWait = wait
		w.keepWriting(64 << 10)
		if w.Run(3 * time.Second); leader.trims() {
			t.Errorf("a follower whose disk takes %v was given no time", wait)
		}
		if w.Run(limit); !leader.trims() {
			t.Errorf("a follower whose disk takes %v holds up trimming", wait)
		}
	}
}

func TestALogOutlivesAHungDiskAndACrash(t *testing.T) {
	for hangs := range 3 {
		for _, crashes := range []int{(hangs + 1) % 3, (hangs + 2) % 3} {
			t.Run(fmt.Sprint(hangs, " hangs, ", crashes, " crashes"), func(t *testing.T) {
				eachSeed(t, func(w *trio) {
					leader, one, other := w.roles()
					all := []*diary{leader, one, other}
					life := leader.Life()
					all[hangs].diskWait = hung
					w.keepWriting(1)
					w.Run(2 * time.Second)
					acknowledged := len(leader.entries)
					w.crash(all[crashes])
					w.start(all[crashes])
					w.wantCommitsWithin(12*time.Second, all[3-hangs-crashes])
					if got := all[3-hangs-crashes]; got.Life() != life || len(got.entries) < acknowledged {
						w.t.Errorf("life %v with %d entries became %v with %d", life, acknowledged, got.Life(), len(got.entries))
					}
				})
			})
		}
	}
}

func TestAnElectionDoesWithoutADiskThatHangsOnItsPledge(t *testing.T) {
	for hangs := range 3 {
		eachSeed(t, func(w *trio) {
			w.settle()
			all := w.running()
			w.crash(all...)
			w.start(all...)
			all[hangs].diskWait = hung
			w.keepWriting(1)
			w.wantCommitsWithin(12*time.Second, all[(hangs+1)%3])
		})
	}
}

// eachMoment runs a script for each step of the first election after set-up, and of the time that follows it.
func eachMoment(t *testing.T, setUp func(*trio), begun func(*trio) bool, script func(w *trio, which int)) {
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 250*time.Microsecond + wait/8 {
		for which := range 6 {
			t.Run(fmt.Sprint(wait, " ", which), func(t *testing.T) {
				w := newTrio(t, uint64(wait)+uint64(which))
				w.settle()
				setUp(w)
				w.keepWriting(1)
				if !w.RunUntil(time.Minute, func() bool { return begun(w) }) {
					t.Fatal("no election began")
				}
				w.Run(wait)
				script(w, which)
			})
		}
	}
}

func TestTwoOfThreeOutliveACrashAtAnyMomentOfTheirElection(t *testing.T) {
	var term uint64
	eachMoment(t, func(w *trio) {
		term = w.a.log.State().Term + eraTerms/2
		w.crash(w.b, w.c)
		w.start(w.b)
	}, func(w *trio) bool { return max(w.a.log.State().Term, w.b.log.State().Term) > term }, func(w *trio, which int) {
		victims := [][]*diary{{w.a}, {w.b}, {w.a, w.b}}[which%3]
		w.crash(victims...)
		w.start(victims...)
		w.wantCommitsWithin(10*time.Second, w.a)
	})
}

func TestTwoOfThreeGoOnIfTheThirdDiesAfterAllHavePledged(t *testing.T) {
	var term uint64
	eachMoment(t, func(w *trio) {
		term = w.a.log.State().Term
		w.crash(w.a, w.b, w.c)
		w.start(w.a, w.b, w.c)
	}, func(w *trio) bool {
		return !slices.ContainsFunc(w.running(), func(d *diary) bool { return d.log.State().Term == term || d.flushing })
	}, func(w *trio, which int) {
		all := w.running()
		restarts := all[(which+1+which/3)%3]
		w.crash(all[which%3], restarts)
		w.start(restarts)
		w.wantCommitsWithin(10*time.Second, restarts)
	})
}

// One replica returns to a machine where it had left a mark, with a copy of the disk that it had then.
func TestAReplicaThatHasPledgedRevivesNoRosterWithOneThatHasNot(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.settle()
		term := w.a.log.State().Term
		w.crash(w.a, w.b, w.c)
		left := map[*diary]diary{}
		for _, d := range []*diary{w.a, w.b, w.c} {
			left[d] = diary{disk: d.synced(), mark: d.mark}
		}
		w.start(w.a, w.b, w.c)
		var winner, mover, deaf *diary
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
			for i, d := range w.running() {
				if d.era > term && winner == nil {
					winner, mover, deaf = d, w.running()[(i+1)%3], w.running()[(i+2)%3]
				}
			}
			return deaf != nil && (from.Node == deaf.name || to.Node == deaf.name)
		}
		w.write("acknowledged")
		w.crash(winner, mover)
		mover.disk, mover.mark, w.Lose = left[mover].disk, left[mover].mark, nil
		w.start(mover)
		w.wantNoLeader()
	})
}

func TestTwoOfThreeGoOnIfWinnerAfterWinnerDies(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.settle()
		down := w.running()
		w.crash(down...)
		w.keepWriting(1)
		for range 6 {
			w.start(down...)
			if !w.RunUntil(time.Minute, func() bool {
				down = slices.DeleteFunc(w.running(), func(d *diary) bool { return d.era == 0 })
				return len(down) > 0
			}) {
				w.t.Fatal("nobody won")
			}
			w.crash(down...)
		}
		w.wantCommitsWithin(10*time.Second, w.running()[0])
	})
}

func TestSlowDisksElectALeader(t *testing.T) {
	eachSeed(t, func(w *trio) {
		leader, one, other := w.roles()
		one.diskWait, other.diskWait = 1800*time.Millisecond, 1800*time.Millisecond
		w.keepWriting(1)
		w.Run(5 * time.Second)
		w.crash(leader)
		w.wantCommitsWithin(20*time.Second, one)
	})
}
