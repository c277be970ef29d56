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
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// The twin is alive, and has every publication that the region has forgotten.
func TestARegionOnAnOldSnapshotGivesNoOldEpoch(t *testing.T) {
	untrimmed := func(s *shape) { calmRegions(3, 1)(s); s.tuning.TrimSlack = time.Hour }
	scenario(t, 3, untrimmed, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.clients.closing = true // a region that has lost events gives no price at all
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(time.Second) // the price is still climbing
		putBack := east.copyDisks()
		r.pass(15 * time.Second)
		last := east.awaitPrice(cells[0])
		putBack()
		east.spared = true
		defer func() { east.spared = false }()
		for range 1500 {
			r.pass(10 * ms)
			for _, n := range east.nodes {
				if got, err := n.Prices.Multiplier(cells[0]); err == nil && (got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version) {
					r.fail(fmt.Errorf("%s is back at its old epoch: (%#x, %d) after (%#x, %d)", n.Name, got.Epoch, got.Version, last.Epoch, last.Version))
				}
			}
		}
		east.expectNoAdviceToResume()
	})
}

// expectNoAdviceToResume wants status to give the true reason why a region on an old snapshot has no prices.
func (g *region) expectNoAdviceToResume() {
	if advice := fmt.Sprint(g.status().Problems); !strings.Contains(advice, "an old copy") || strings.Contains(advice, "region resume") {
		g.run.fail(fmt.Errorf("status says %s", advice))
	}
}

func TestARegionThatWasDownGivesNoPriceUntilItHearsItsTwin(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		defer cutRegions(east, 0)()
		restore := losePowerEverywhere(east, 0)
		west.takeOverAfter(0)
		restore()
		r.askEveryNode(cells[0], 10*time.Second)
	})
}

func calmWithWitness(s *shape) { calmRegions(3, 1)(s); s.witness = true }

// snapshotInASurge returns a function that puts the region back on its disks as they were while a price climbed.
func (g *region) snapshotInASurge(cell event.Cell) (putBack func()) {
	g.run.clients.closing = true
	g.run.crowd(g, cell, event.RideRequest)
	g.run.pass(time.Second)
	start := g.copyDisks()
	return func() {
		for _, n := range g.nodes {
			n.Kill()
		}
		start()
	}
}

// expectNothingBefore reports whether the region gives a price within 15 s.
func (g *region) expectNothingBefore(last board.Publication) (priced bool) {
	for range 1500 {
		g.run.pass(10 * ms)
		got, given := g.priceNow(last.Cell)
		if priced = priced || given; given && got.Epoch <= last.Epoch {
			g.run.fail(fmt.Errorf("the %v is back at an old epoch: (%#x, %d) after (%#x, %d)", g.id, got.Epoch, got.Version, last.Epoch, last.Version))
		}
	}
	return priced
}

// As TestARegionOnAnOldSnapshotGivesNoOldEpoch, but in a cut. The region is dormant, and is refused at the heal.
func TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		scenario(t, 2, calmWithWitness, func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			defer release()
			r.awaitWitness()
			putBack := east.snapshotInASurge(cells[0])
			r.pass(15 * time.Second)
			last := east.awaitPrice(cells[0])
			heal := cutRegions(east, 0)
			if putBack(); isNew {
				r.thirdSite.restart()
			}
			if east.expectNothingBefore(last) {
				r.fail(errors.New("the east goes on from an old price"))
			}
			east.spared = true
			heal()
			r.pass(5 * time.Second)
			east.expectNoAdviceToResume()
			east.spared = false
		})
	}
}

// The snapshot is taken in the cut, and the witness restarts each time, so nobody knows that the region had come further.
func TestARegionOnASnapshotThatNobodyKnowsToBeOldGivesNoOldEpoch(t *testing.T) {
	scenario(t, 2, calmWithWitness, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		defer cutRegions(east, 0)()
		r.pass(5 * time.Second)
		putBack := east.snapshotInASurge(cells[0])
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
		r.pass(5 * time.Second)
		east.resume(resumeOrder) // the copy was made at a clean stop
		r.pass(10 * time.Second)
		for range 2 {
			last := east.awaitPrice(cells[0])
			putBack()
			r.pass(100 * ms) // for the last asks to reach the old witness
			r.thirdSite.restart()
			east.resumeBeyond(last)
		}
	})
}

// Only empty disks and a rebuild can follow, and they would drop the cap.
func TestARegionThatItsTwinRefusesAcknowledgesNoCap(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, _, west *region) {
		putBack := west.copyDisks()
		r.await(r.unhealthy)
		loseRegion(west, 0)()
		r.await(func() error {
			if !west.established {
				return errors.New("the west is being rebuilt")
			}
			return nil
		})
		r.disorder()
		west.spared = true
		putBack()
		r.pass(15 * time.Second)
		set := &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: "00000000000000ff", Max: 1}}
		west.order(&shardpb.Order{What: &shardpb.Order_Register{Register: &registerpb.Request{Call: set}}}, func(err error) {
			if err == nil {
				r.fail(fmt.Errorf("the west acknowledged a cap, and its log is %s", west.status().Shards[0].Pairing))
			}
		})
		r.pass(2 * orderTimeout)
		west.spared = false
	})
}

// In a cut they can't know that they are refused, and an operator resumes them.
func TestWhatDisksFromBeforeARebuildAcknowledgedIsKept(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, west *region) {
		putBack := west.copyDisks()
		r.await(r.unhealthy)
		loseRegion(west, 0)()
		r.await(func() error {
			if !west.established {
				return errors.New("the west is being rebuilt")
			}
			return nil
		})
		r.disorder()
		west.spared = true
		heal := cutRegions(east, 0)
		putBack()
		r.pass(15 * time.Second)
		west.expectDormant(apiv1.DormantTwin)
		west.resume(resumeOrder)
		set := &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: "00000000000000ff", Max: 1}}
		acknowledged := false
		west.order(&shardpb.Order{What: &shardpb.Order_Register{Register: &registerpb.Request{Call: set}}}, func(err error) { acknowledged = err == nil })
		const cell = event.Cell(0x892a100d2c3ffff + 3<<18)
		r.crowd(west, cell, event.TripCompleted)
		r.pass(2 * orderTimeout)
		heal()
		if r.pass(15 * time.Second); !acknowledged {
			r.fail(errors.New("the west took no cap in the cut"))
		} else if east.status().Shards[0].CapsInForce == 0 {
			r.fail(errors.New("the west acknowledged a cap that the east, from which it must be rebuilt, will never have"))
		}
		var got replica.Reading
		holder := east.find(east.plan.Ranges[0].Replicas[0])
		if err := holder.State.Read(cell, r.Now().Second(), &got); err != nil || got.Shards.Totals().ByKind[event.TripCompleted] != 100 {
			r.fail(fmt.Errorf("the west acknowledged 100 events, and the east gives %v, %v", got.Shards.Totals(), err))
		}
		west.spared, west.startedOver = false, true
	})
}

// The disk's checkpoints are from after the backup, and the restored log has not been trimmed past them.
func TestACheckpointFromBeforeARestoreIsNotLoaded(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		calmRegions(3, 1)(s)
		s.tuning.TrimSlack, s.checkpointEvery, s.sendEvery = time.Minute, time.Second, 24*time.Hour
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		defer cutRegions(east, 0)() // so that the twin knows nothing of what is given up
		r.disorder()
		putBack := east.copyDisks()
		r.crowd(east, cells[0], event.TripCompleted)
		r.pass(5 * time.Second)
		stray := east.find(east.plan.Ranges[0].Replicas[0])
		later := stray.copyDisk()
		putBack()
		r.pass(10 * time.Second)
		stray.restore(later)
		stray.start()
		r.pass(15 * time.Second)
		var got replica.Reading
		if err := stray.State.Read(cells[0], r.Now().Second(), &got); err != nil || got.Shards.Totals().ByKind[event.TripCompleted] > 0 {
			r.fail(fmt.Errorf("no log holds those events, and %s gives %v, %v", stray.Name, got.Shards.Totals(), err))
		}
		stray.restore(diskCopy{}) // as status says, since no rebuild has chosen the restored log
		stray.start()
	})
}

// A holder has its own step before the feed brings it. So its checkpoint can have a price from after the backup, at a position from before.
func TestAPriceFromAfterTheBackupDoesNotReturnInACheckpoint(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		calmRegions(7, 32)(s)
		s.tuning.TrimSlack, s.checkpointEvery, s.sendEvery = time.Minute, 250*ms, 24*time.Hour
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, _, _ := east.apartFromTheLog(cells)
		release()
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second) // the price is still climbing
		stray := east.holderOf(cell)
		r.Network.Lose = func(msg any) bool { _, pull := msg.(*feedpb.Pull); return pull }
		r.pass(200 * ms)
		backedUp := r.Now()
		later := east.restoreAfter(700 * ms)
		r.Network.Lose = nil
		r.await(r.unhealthy)
		east.bad = stray
		stray.restore(later[stray])
		stray.start()
		r.pass(15 * time.Second)
		for _, name := range east.replicasOf(cell) { // the planner may have left the stray node only a checkpoint, for others to copy
			v, _, err := east.find(name).Prices.PriceHistory(east.rangeOf(cell))
			r.fail(err)
			if given, _ := v.Between(cell, backedUp+200, backedUp+700, 10); len(given) > 0 {
				r.fail(fmt.Errorf("no log holds that price, and %s lists %+v", name, given[0]))
			}
		}
	})
}

// The restored log waits to hear its twin's time, so the ranges stand at the backup, and the later disk has entries to give them.
func TestADiskFromAfterTheBackupSpoilsNoCheckpoint(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		calmRegions(3, 1)(s)
		s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = time.Second, 0, 512
	}, func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		stray := east.find(east.plan.Ranges[0].Replicas[0])
		later := east.restoreAfter(time.Second)
		r.pass(time.Second + r.shape.weather.StraggleFor)
		r.await(east.leaderless)
		east.bad = stray
		stray.restore(later[stray])
		stray.start()
		r.pass(20 * time.Second)
	})
}

// The restored log has run, and now waits: one of its nodes is down, and another is on the later disk.
func TestALaterDiskSpoilsNoCheckpointWhileTheLogWaits(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		calmRegions(3, 1)(s)
		s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = time.Second, 0, 512
	}, func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		stray, late := east.find(east.plan.Ranges[0].Replicas[0]), east.find(east.plan.Ranges[0].Replicas[1])
		later := east.restoreAfter(time.Second)
		r.pass(time.Second + r.shape.weather.StraggleFor)
		r.await(east.leaderless)
		r.pass(500 * ms)
		for _, n := range east.nodes {
			n.Reboot()
		}
		sound := stray.copyDisk()
		east.bad = stray
		stray.restore(later[stray])
		for _, n := range east.nodes {
			if n != late {
				n.start()
			}
		}
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			if _, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()+1); ok {
				r.fail(fmt.Errorf("%s serves a range from one of two histories", n.Name))
			}
		}
		stray.restore(sound)
		stray.start()
		late.start()
	})
}

func TestTwoNodesThatReturnFromAPowerCutServeReads(t *testing.T) {
	scenario(t, 6, calmRegions(3, 1), func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			n.Reboot()
		}
		late := world.Pick(r.World, east.nodes...)
		defer late.start()
		back := slices.DeleteFunc(slices.Clone(east.nodes), func(n *server) bool { return n == late })
		for _, n := range back {
			n.start()
		}
		r.pass(12 * time.Second)
		if !slices.ContainsFunc(back, func(n *server) bool { _, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()+1); return ok }) {
			r.fail(errors.New("no node serves reads"))
		}
	})
}

func TestARangeThatWasSavedAtTheLastEntryIsServedWhileTheLogWaits(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), powerCutAfterACheckpoint(30*ms))
}

// powerCutAfterACheckpoint cuts a region's power that long after its range was saved, and brings back two nodes of three.
func powerCutAfterACheckpoint(after time.Duration) func(r *run, east, _ *region) {
	return func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		replicas := east.plan.Ranges[0].Replicas
		holder, late := east.find(replicas[0]), east.find(replicas[1])
		savedAt := func() int64 { return holder.RangeStatus()[0].CheckpointMs }
		for last := savedAt(); savedAt() == last && r.err == nil; {
			r.pass(ms)
		}
		r.pass(after)
		for _, n := range east.nodes {
			if n.Reboot(); n != late {
				n.start()
			}
		}
		defer late.start()
		r.pass(12 * time.Second)
		if _, ok := r.readCell(holder, r.clients.cells[0], r.Now().Second()+1); !ok {
			r.fail(errors.New("no node serves reads"))
		}
	}
}

// It takes a checkpoint that is saved before the replicas' disks say that its last entry is committed, so the cut is tried often.
func TestARangeThatWasSavedPastTheReplicasIsServedWhileTheLogWaits(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 40 * ms }, func(r *run, east, west *region) {
		for range 10 {
			powerCutAfterACheckpoint(0)(r, east, west)
		}
	})
}

// Nothing sets the two histories apart yet, and some ranges have no checkpoint on the node that is down.
// After a second the later disk has entries to give the others' ranges. After ten it has been trimmed past them.
func TestALaterDiskSpoilsNoCheckpointBeforeTheRestoredLogHasRun(t *testing.T) {
	for _, d := range []time.Duration{time.Second, 10 * time.Second} {
		t.Run(d.String(), func(t *testing.T) {
			scenario(t, 3, func(s *shape) {
				calmRegions(5, 4)(s)
				s.cluster.Shards, s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = 1, time.Second, 0, 512
			}, func(_ *run, east, _ *region) { east.restoreAllButOne(d) })
		})
	}
}

// restoreAllButOne starts a restored region with one node down, and another on its later disk. The operator then gives that its backup.
func (g *region) restoreAllButOne(backupAge time.Duration) {
	r := g.run
	r.pass(15 * time.Second)
	stray, late := g.find(g.plan.Shards[0].Nodes[0]), g.find(g.plan.Shards[0].Nodes[1])
	later := g.restoreAfter(backupAge)
	r.pass(time.Second + r.shape.weather.StraggleFor + 10*ms)
	for _, n := range g.nodes {
		n.Reboot()
	}
	sound := stray.copyDisk()
	g.bad = stray
	stray.restore(later[stray])
	for _, n := range g.nodes {
		if n != late {
			n.start()
		}
	}
	r.pass(15 * time.Second)
	stray.restore(sound)
	stray.start()
	late.start()
}

// The later disk has the best log, which has been trimmed past the checkpoints of the ranges that it doesn't hold.
func TestALaterDiskThatStartsWithARestoredRegionCostsNoRange(t *testing.T) {
	for _, shards := range []int{1, 4} {
		scenario(t, 2, fiveThatTrim(shards), func(r *run, east, _ *region) {
			stray, backup := east.restoreBesideALaterDisk()
			if advice := fmt.Sprint(east.status().Problems); !strings.Contains(advice, "give "+stray.Name+" its backup") {
				r.fail(fmt.Errorf("status says %s", advice))
			}
			stray.restore(backup)
			stray.start()
		})
	}
}

// Most or all of the first log's replicas are of the later history, so to them it is a restart like any other.
func TestSeveralLaterDisksThatStartWithARestoredRegionCostNoRange(t *testing.T) {
	for _, c := range []struct{ nodes, shards, later int }{{5, 1, 2}, {7, 4, 3}} {
		scenario(t, 1, func(s *shape) { fiveThatTrim(c.shards)(s); s.nodes = c.nodes }, func(r *run, east, _ *region) {
			r.pass(15 * time.Second)
			strays := east.plan.Shards[0].Nodes[:c.later]
			later := east.restoreAfter(10 * time.Second)
			backup := east.copyEveryDisk()
			for _, name := range strays {
				east.bad = east.find(name)
				east.bad.restore(later[east.bad])
			}
			r.pass(15 * time.Second)
			if advice := fmt.Sprint(east.status().Problems); !strings.Contains(advice, "its backup too") {
				r.fail(fmt.Errorf("status says %s", advice))
			}
			for _, name := range strays {
				n := east.find(name)
				n.restore(backup[n])
				n.start()
			}
		})
	}
}

// The log's replicas see what they do beside one later disk, but the other nodes have checkpoints for the one that is ahead.
func TestALogThatIsAheadAloneGoesOnIfItsRangesCan(t *testing.T) {
	scenario(t, 2, fiveThatTrim(1), func(r *run, east, _ *region) {
		_, release := east.holdStill()
		defer release()
		down, old := east.find(east.plan.Shards[0].Nodes[1]), east.find(east.plan.Shards[0].Nodes[2])
		before := old.copyDisk()
		down.Kill()
		r.pass(10 * time.Second)
		east.bad = old
		old.restore(before)
		for _, n := range east.nodes {
			n.Reboot()
			n.start()
		}
		if r.pass(10 * time.Second); !east.led() {
			r.fail(fmt.Errorf("status says %s", east.status().Problems))
		}
	})
}

func fiveThatTrim(shards int) func(*shape) {
	return func(s *shape) {
		calmRegions(5, 8)(s)
		s.cluster.Shards, s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = shards, time.Second, 0, 512
	}
}

// restoreBesideALaterDisk starts a restored region with a replica of its first log on its later disk. It returns that node, and its backup.
func (g *region) restoreBesideALaterDisk() (*server, diskCopy) {
	g.run.pass(15 * time.Second)
	stray := g.find(g.plan.Shards[0].Nodes[0])
	later := g.restoreAfter(10 * time.Second)
	backup := stray.copyDisk()
	g.bad = stray
	stray.restore(later[stray])
	g.run.pass(15 * time.Second)
	return stray, backup
}
