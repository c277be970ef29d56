//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// trimmedLogs has logs that go on only from recent checkpoints.
func trimmedLogs(nodes int) func(*shape) {
	return func(s *shape) {
		calmRegions(nodes, 1)(s)
		s.sendEvery = 150 * ms
		s.checkpointEvery = time.Second
		s.replaceAfter = time.Minute
		s.cluster.Ranges = 6
		s.tuning.TrimSlack = 0
		s.tuning.Log.SegmentBytes = 512
	}
}

// The survivor's life ends with its disk. The abandoned replicas then go on from before that life, and the region needs no rebuild.
func TestALifeThatWasNeverAdmittedCostsNoRangeItsCheckpoints(t *testing.T) {
	for name, c := range map[string]struct{ behind, abandoned bool }{
		"dormant":                            {},
		"refused":                            {behind: true},
		"dormant, and abandoned in its turn": {abandoned: true},
		"refused, and abandoned in its turn": {behind: true, abandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, trimmedLogs(7), func(r *run, east, _ *region) {
				r.pass(5 * time.Second)
				east.spared = true
				survivor := east.leader()
				if c.behind {
					survivor.Kill()
					r.pass(2 * time.Second)
				}
				startOthers := survivor.goOnAlone()
				survivor.start()
				r.pass(2 * time.Second)
				r.await(east.leaderless)
				r.pass(6 * time.Second)
				survivor.gone = true
				survivor.Kill()
				east.unattended = !c.abandoned
				if east.unattended { // a node that heard the survivor's last message would join its log, and need an operator
					r.pass(10 * ms)
				}
				startOthers()
				r.await(east.leaderless)
				east.unattended = false
			})
		})
	}
}

// advises says so unless status has a problem whose advice includes the text.
func (g *region) advises(text string) error {
	problems := g.status().GetProblems()
	if !slices.ContainsFunc(problems, func(p *apiv1.Problem) bool {
		return strings.HasPrefix(p.What, "range") && strings.Contains(p.NextStep, text)
	}) {
		return fmt.Errorf("status doesn't advise %q for any range: %v", text, problems)
	}
	return nil
}

// A holder that is gone stays in the plan until the range has moved, which a lost range never does.
func TestStatusAsksForARebuildOfALostRangeOnceItsDeadHoldersAreRemoved(t *testing.T) {
	for name, slots := range map[string][]int{"the publisher": {0}, "the keeper": {2}, "both replicas": {0, 1}, "all three": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, trimmedLogs(7), func(r *run, east, _ *region) {
				r.pass(5 * time.Second)
				holders := east.holdersApartFromTheLog()
				east.unattended = true
				east.forfeit()
				for slot, n := range holders {
					r.fail(n.FS().Remove("/checkpoints"))
					n.Kill()
					if n.gone = slices.Contains(slots, slot); !n.gone {
						n.start()
					}
				}
				if r.pass(10 * time.Second); east.status().NeedsRebuild {
					r.fail(errors.New("status asks for a rebuild, though a node that is down may have a checkpoint"))
				}
				unadvised := east.advises("node remove")
				east.unattended = false
				r.await(r.unhealthy)
				r.fail(unadvised)
			})
		})
	}
}

// holdersApartFromTheLog returns the holders of a range, of which at most one has a replica of the first log.
func (g *region) holdersApartFromTheLog() []*server {
	for _, placed := range g.plan.Ranges {
		var holders []*server
		shared := 0
		for _, name := range slices.Concat(placed.Replicas, placed.Keepers) {
			holders = append(holders, g.find(name))
			if slices.Contains(g.plan.LogNodes(0), name) {
				shared++
			}
		}
		if shared <= 1 {
			return holders
		}
	}
	panic("every range shares two nodes with the log")
}

// After a restore, a plan forgets a range's replicas once its keeper has returned on a later disk. The listed nodes copy that
// disk's checkpoint, which the log refuses. Those that it goes on from are earlier, and on the forgotten nodes.
func TestAForgottenCopyOfARangeReplacesThoseOfAnotherHistory(t *testing.T) {
	for _, passive := range []bool{false, true} {
		scenario(t, 1, func(s *shape) { trimmedLogs(5)(s); s.passive = passive }, func(r *run, east, west *region) {
			later := east.restoreAfter(5 * time.Second)
			east.unattended = true
			west.unattended = true
			r.pass(3 * time.Second)
			r.await(east.leaderless)
			r.pass(3 * time.Second)
			holders := east.plan.Holders(0)
			others := slices.DeleteFunc(east.present(), func(n *server) bool { return slices.Contains(holders, n.Name) })
			keeper := east.find(holders[2])
			east.bad = keeper
			keeper.restore(later[keeper])
			keeper.start()
			r.pass(time.Second)
			next := east.plan.Successor()
			next.Ranges[0] = plan.Range{Replicas: []string{others[0].Name, others[1].Name}, Keepers: holders[2:]}
			east.adopt(next)
			refused := false
			for range 300 {
				r.pass(50 * ms)
				status := east.status()
				refused = refused || slices.ContainsFunc(status.Ranges[0].Copies, (*apiv1.RangeCopy).GetCheckpointLost)
				if east.advises("region rebuild") == nil {
					r.fail(fmt.Errorf("status gives up a range that a node still has: %v", status.Ranges[0]))
				}
			}
			copies := east.status().Ranges[0].Copies
			if !refused || !slices.ContainsFunc(copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" }) {
				r.fail(fmt.Errorf("the log refused the listed copies: %v, and the range now has %v", refused, copies))
			}
			east.unattended = false
			west.unattended = false
		})
	}
}

// The later disk's log wins, and has been trimmed past the backup's checkpoints. So the other two disks are the old ones.
func TestTheStormSparesALaterDiskUntilItsRangesHaveBeenCopied(t *testing.T) {
	scenario(t, 2, trimmedLogs(3), func(r *run, east, _ *region) {
		later := east.restoreAfter(5 * time.Second)
		n := east.spoil()
		n.restore(later[n])
		if east.spoil() != n {
			r.fail(errors.New("the later disk is spared, though the backup's logs are still there"))
		}
		for deadline := r.Elapsed() + 10*time.Second; !east.led() && r.Elapsed() < deadline; {
			r.pass(10 * ms)
		}
		r.pass(100 * ms)
		spared := east.spoil() == nil
		for deadline := r.Elapsed() + 10*time.Second; east.spoil() == nil; {
			if r.Elapsed() > deadline {
				r.fail(errors.New("the later disk is still spared"))
			}
			r.pass(10 * ms)
		}
		n.restore(diskCopy{})
		n.start()
		if r.await(r.unhealthy); !spared {
			r.fail(errors.New("the later disk never had the only checkpoints"))
		}
	})
}

// A later disk's log wins, and that node then gets a disk that is later still. Its checkpoints are past the trimmed
// entries, but at none that the log has. The restore must be done again, and that would forget whatever the log acknowledged.
func TestNoOrderOpensALogWhoseOnlyRecentCheckpointsAreOfAnotherHistory(t *testing.T) {
	restoreBesideAnotherHistory(t, 0)
}

// Under slow clocks, those checkpoints are later than the log's last entry.
func TestNoOrderOpensALogWhoseOnlyRecentCheckpointsArePastItsEnd(t *testing.T) {
	restoreBesideAnotherHistory(t, time.Minute)
}

func restoreBesideAnotherHistory(t *testing.T, clocksSlowBy time.Duration) {
	scenario(t, 2, trimmedLogs(3), func(r *run, east, west *region) {
		n := east.nodes[0]
		var later diskCopy
		r.After(5*time.Second, func() { later = n.copyDisk() })
		latest := east.restoreAfter(10*time.Second + clocksSlowBy)[n]
		east.moveClocks(-clocksSlowBy)
		west.moveClocks(-clocksSlowBy)
		backup := east.copyEveryDisk()
		east.bad = n
		east.unattended = true
		n.restore(later)
		n.boot()
		r.fail(n.FS().Remove("/checkpoints")) // as if the disk were replaced before they could be copied
		n.Kill()
		r.await(east.leaderless)
		r.pass(time.Second)
		n.restore(latest)
		n.start()
		r.pass(clocksSlowBy / 2) // a node whose ranges don't load is late to report those that it only keeps
		east.expectNoOrderToOpen()
		east.moveClocks(clocksSlowBy)
		west.moveClocks(clocksSlowBy)
		east.restoreAgain(backup)
	})
}

// One log goes on from the backup, and the other from a later disk. Each can go on from some copy of the range, but both from none.
func TestNoOrderOpensLogsThatGoOnFromDifferentCopiesOfARange(t *testing.T) {
	scenario(t, 1, func(s *shape) { trimmedLogs(7)(s); s.cluster.Shards, s.cluster.Ranges = 2, 1 }, func(r *run, east, _ *region) {
		r.pass(5 * time.Second)
		later := east.restoreAfter(10 * time.Second)
		backup := east.copyEveryDisk()
		holders := east.plan.Holders(0)
		n := east.find(holders[slices.IndexFunc(holders, func(name string) bool {
			return slices.Contains(east.plan.LogNodes(0), name) != slices.Contains(east.plan.LogNodes(1), name)
		})])
		east.bad = n
		east.unattended = true
		n.restore(later[n])
		east.expectNoOrderToOpen()
		east.restoreAgain(backup)
	})
}

// expectNoOrderToOpen keeps ordering a rebuild of the twin, and wants every log to have a leader and stay dormant.
func (g *region) expectNoOrderToOpen() {
	r := g.run
	for range 10 {
		r.pass(orderTimeout)
		g.order(rebuildTwinOrder, func(error) {})
	}
	r.pass(orderTimeout)
	status := g.status()
	if slices.ContainsFunc(status.Shards, func(s *apiv1.ShardStatus) bool { return s.Dormant == "" }) {
		r.fail(fmt.Errorf("a log is not dormant: %v", status.Problems))
	}
}

func (g *region) restoreAgain(backup map[*server]diskCopy) {
	for _, n := range g.nodes {
		n.restore(backup[n])
	}
	g.run.pass(time.Second)
	for _, n := range g.nodes {
		n.start()
	}
	g.unattended = false
}

// As TestAForgottenCopyOfARangeReplacesThoseOfAnotherHistory, but the plan makes keepers of the nodes with the good copies.
func TestKeepersHoldOnToTheirCheckpointsBesideThoseOfAnotherHistory(t *testing.T) {
	scenario(t, 2, trimmedLogs(5), func(r *run, east, west *region) {
		later := east.restoreAfter(5 * time.Second)
		east.unattended = true
		west.unattended = true
		holders := east.plan.Holders(0)
		others := slices.DeleteFunc(east.present(), func(n *server) bool { return slices.Contains(holders, n.Name) })
		r.pass(3 * time.Second)
		r.await(east.leaderless)
		r.pass(3 * time.Second)
		east.bad = east.find(holders[2])
		east.bad.restore(later[east.bad])
		east.bad.start()
		r.pass(time.Second)
		next := east.plan.Successor()
		next.Ranges[0] = plan.Range{Replicas: []string{others[0].Name, others[1].Name}, Keepers: holders, Goal: []string{others[0].Name, others[1].Name, holders[2]}}
		east.adopt(next)
		r.pass(time.Minute)
		if copies := east.status().Ranges[0].Copies; !slices.ContainsFunc(copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" }) {
			r.fail(fmt.Errorf("no node serves the range: %v", copies))
		}
		east.unattended = false
		west.unattended = false
	})
}
