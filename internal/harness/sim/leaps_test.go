//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func idleRegions(s *shape) {
	calmRegions(3, 1)(s)
	s.sendEvery = 1000 * time.Hour
}

// sendDated has each log take an event whose time is so far from the true one.
func (g *region) sendDated(off time.Duration) {
	for log := range event.Shard(g.run.shape.cluster.Shards) {
		g.sendDatedTo(log, off)
	}
}

func (g *region) sendDatedTo(log event.Shard, off time.Duration) {
	r := g.run
	r.await(func() error {
		n := g.nodes[r.Rand.IntN(len(g.nodes))]
		return n.offerEvent(log, event.Event{Time: r.Now() + event.Millis(off/ms), Cell: r.clients.cells[0], Kind: event.DriverBusy})
	})
}

// readAfterALeap has a sender of the right time in one log of the east, and watches both regions' watermarks for a while.
func readAfterALeap(leap, while time.Duration) func(r *run, east, _ *region) {
	return func(r *run, east, _ *region) {
		_, release := east.holdStill()
		defer release()
		for _, g := range r.regions {
			g.restartWithClocksMoved(leap)
			defer g.moveClocks(-leap)
		}
		for end := r.Elapsed() + while; r.Elapsed() < end; east.sendDatedTo(0, 0) {
			r.pass(15 * time.Second)
			for _, g := range r.regions {
				if g.ownWatermark() > r.Now()+timing.Partial {
					r.fail(fmt.Errorf("the %v vouches for a window that ends in the future", g.id))
				}
			}
		}
	}
}

func TestNoWindowEndsInTheFutureAfterAllClocksLeap(t *testing.T) {
	scenario(t, 2, func(s *shape) { idleRegions(s); s.cluster.Shards = 2 }, readAfterALeap(90*time.Second, timing.LeapHold+30*time.Second))
}

// LOG-5. The doubt once ended after 60 times the leap, and sooner if a replica's uptime ran fast.
func TestNoWindowEndsInTheFutureForAsLongAsEventsDisputeALeap(t *testing.T) {
	scenario(t, 2, idleRegions, readAfterALeap(4*time.Second, 8*time.Minute))
}

// Without an event, a leap of every clock looks just like an outage. The guarantees therefore
// assume that an event of the right time comes within timing.LeapHold.
func TestWithoutEventsALeapOfEveryClockIsBelievedOnlyAfterTheHold(t *testing.T) {
	scenario(t, 1, idleRegions, func(r *run, east, _ *region) {
		const leap = 90 * time.Second
		r.pass(15 * time.Second)
		began := r.Elapsed()
		for _, g := range r.regions {
			g.restartWithClocksMoved(leap)
			defer g.moveClocks(-leap)
		}
		r.forbidFutureWatermarksFor(began + timing.LeapHold - 10*time.Second - r.Elapsed())
		if r.pass(30 * time.Second); east.ownWatermark() <= r.Now()+timing.Partial {
			r.fail(errors.New("the clocks are still not believed, so an idle cluster would stay partial after an outage"))
		}
	})
}

func (r *run) forbidFutureWatermarksFor(while time.Duration) {
	for end := r.Elapsed() + while; r.Elapsed() < end; r.pass(time.Second) {
		r.forbidWatermarksPast(r.Now() + timing.Partial)
	}
}

func TestAnIdleClusterHasWholeWindowsAgainAfterAnOutage(t *testing.T) {
	scenario(t, 2, idleRegions, func(r *run, east, _ *region) {
		r.cutAllPowerFor(time.Minute)
		r.pass(timing.LeapHold + 15*time.Second)
		whole := east.ownWatermark()
		if doubt := east.leader().shards()[0].LeapInDoubtMs; doubt == 0 || r.Now()-whole >= timing.Partial {
			r.fail(fmt.Errorf("the watermark is %d ms old, with a leap of %d ms in doubt", r.Now()-whole, doubt))
		}
		east.sendDated(-time.Minute)
		if r.pass(timing.Stuck); east.ownWatermark() < whole {
			r.fail(fmt.Errorf("a late event takes the watermark back from %d", whole))
		}
		east.sendDated(0)
	})
}

func TestAnIdleClusterHasWholeWindowsAsSoonAsItIsRestored(t *testing.T) {
	scenario(t, 1, idleRegions, func(r *run, east, _ *region) {
		backup := east.copyEveryDisk()
		r.pass(time.Minute)
		began := r.Elapsed()
		east.restoreFrom(backup)
		if age, took := r.Now()-east.ownWatermark(), r.Elapsed()-began; age >= timing.Partial || took >= timing.LeapHold {
			r.fail(fmt.Errorf("the watermark is %d ms old after %v", age, took))
		}
		east.sendDated(0)
	})
}

// whileALeapIsDisputed has something happen under clocks that are ahead. Log 0 of the east gets events of the right time throughout.
func whileALeapIsDisputed(happen func(r *run, east, west *region)) func(r *run, east, west *region) {
	const leap = 90 * time.Second
	return func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		for _, g := range r.regions {
			g.restartWithClocksMoved(leap)
			defer g.moveClocks(-leap)
		}
		r.pass(15 * time.Second)
		east.sendDatedTo(0, 0)
		watching := true
		var watch func()
		watch = func() {
			if watching {
				r.forbidWatermarksPast(r.Now() + timing.Partial)
				r.After(20*ms, watch)
			}
		}
		watch()
		happen(r, east, west)
		r.pass(15 * time.Second)
		watching = false
		for _, g := range r.regions {
			g.ownWatermark() // so there has been one to watch
		}
	}
}

func (r *run) forbidWatermarksPast(limit event.Millis) {
	for _, g := range r.regions {
		for _, n := range g.nodes {
			if n.State == nil || slices.ContainsFunc(n.shards(), func(s *apiv1.ShardStatus) bool { return s.Pairing == "rebuilding" }) {
				continue
			}
			if read, ok := r.readCell(n, crowded, g.closed().Second()); ok && read.Watermarks[g.id] > limit {
				r.fail(fmt.Errorf("%s vouches for a window that ends in the future: %v", n.Name, n.shards()))
			}
		}
	}
}

func TestNoNewLeaderOrLogEndsTheDoubtOfALeap(t *testing.T) {
	for name, happen := range map[string]func(r *run, east, west *region){
		"leaders change": func(r *run, east, _ *region) {
			for range 11 {
				r.pass(15 * time.Second)
				east.sendDatedTo(0, 0)
			}
			east.killInTurn()
		},
		"every process restarts in a cut": func(r *run, east, _ *region) {
			heal := cutRegions(east, 0)
			for range 5 {
				r.pass(15 * time.Second)
				east.sendDatedTo(0, 0)
			}
			r.restartEveryProcess()
			r.pass(timing.LeapHold - 45*time.Second)
			heal()
		},
		"logs are added": func(r *run, _, _ *region) {
			r.beginGrowth()
			r.pass(time.Minute)
		},
		"the west is rebuilt": func(r *run, _, west *region) {
			r.ledger.LoseRegion(west.id, r.Elapsed())
			west.wipe()
			west.restartWithClocksMoved(0)
			r.pass(90 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { growable(s); s.sendEvery = 1000 * time.Hour }, whileALeapIsDisputed(happen))
		})
	}
}

// In a cut, the twin can't tell the next leader of the event.
func TestADisputeOutlivesTheLeaderThatHeardIt(t *testing.T) {
	scenario(t, 3, idleRegions, func(r *run, east, _ *region) {
		const leap = 90 * time.Second
		r.pass(15 * time.Second)
		for _, g := range r.regions {
			g.restartWithClocksMoved(leap)
			defer g.moveClocks(-leap)
		}
		r.pass(timing.LeapHold - 15*time.Second)
		defer cutRegions(east, 0)()
		east.disputeAndLoseTheLeader()
		if r.pass(30 * time.Second); east.ownWatermark() > r.Now()+timing.Partial {
			r.fail(errors.New("the east vouches for a window that ends in the future"))
		}
	})
}

func TestNoNewLeaderOrLogProlongsTheHoldOfAnIdleCluster(t *testing.T) {
	for name, c := range map[string]struct {
		after  time.Duration
		happen func(r *run, east *region)
	}{
		"leaders change":          {timing.LeapHold / 2, func(_ *run, east *region) { east.killInTurn() }},
		"every process restarts":  {timing.LeapHold + 15*time.Second, func(r *run, _ *region) { r.restartEveryProcess() }},
		"a new leader was behind": {timing.LeapHold / 2, func(_ *run, east *region) { east.loseTheLeaderInAPause() }},
		"logs are added in it":    {timing.LeapHold / 2, func(r *run, _ *region) { r.beginGrowth() }},
		"logs are added after it": {timing.LeapHold + 15*time.Second, func(r *run, _ *region) { r.beginGrowth() }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { growable(s); s.sendEvery = 1000 * time.Hour }, func(r *run, east, _ *region) {
				r.pass(15 * time.Second)
				r.cutAllPowerFor(time.Minute)
				lapsed := r.Elapsed() + timing.LeapHold + 15*time.Second
				r.pass(c.after)
				c.happen(r, east)
				r.pass(max(lapsed-r.Elapsed(), time.Minute))
				for _, g := range r.regions {
					if whole := g.ownWatermark(); r.Now()-whole >= timing.Partial {
						r.fail(fmt.Errorf("the %v's watermark is %d ms old", g.id, r.Now()-whole))
					}
				}
				if east.leader().shards()[0].LeapInDoubtMs == 0 {
					r.fail(errors.New("no leap is in doubt"))
				}
				east.sendDated(0)
			})
		})
	}
}

func (r *run) cutAllPowerFor(outage time.Duration) {
	for _, n := range r.nodes() {
		n.Reboot()
		r.After(outage, n.hold())
	}
	r.pass(outage)
}

func (r *run) restartEveryProcess() {
	for _, g := range r.regions {
		g.restartWithClocksMoved(0)
	}
}

// loseTheLeaderInAPause has the followers get its last entries seconds late.
func (g *region) loseTheLeaderInAPause() {
	lost := g.leader()
	for _, n := range g.nodes {
		if n != lost {
			n.Freeze(timing.Stuck)
		}
	}
	g.run.pass(2 * timing.Heartbeat)
	lost.Kill()
	g.run.pass(2 * timing.Stuck)
	lost.start()
}

func (g *region) killInTurn() {
	for _, n := range g.nodes {
		n.Kill()
		g.run.pass(3 * time.Second)
		n.start()
		g.run.pass(5 * time.Second)
	}
}

// disputeAndLoseTheLeader has log 0 acknowledge an event of the right time. The leader's knocks
// are sent only on its ticks, so it dies before it has told anyone.
func (g *region) disputeAndLoseTheLeader() {
	r := g.run
	r.await(func() error {
		lost := g.leader()
		if lost == nil {
			return errors.New("no leader")
		}
		if err := lost.offerEvent(0, event.Event{Time: r.Now(), Cell: r.clients.cells[0], Kind: event.DriverBusy}); err != nil {
			return err
		}
		lost.Kill()
		r.pass(timing.Stuck)
		lost.start()
		return nil
	})
}
