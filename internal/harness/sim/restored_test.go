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
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// restoreFrom restores the cluster from a backup of this region, as the guide says.
func (g *region) restoreFrom(backup map[*server]diskCopy) {
	r := g.run
	r.ledger.LoseRegion(g.id.Twin(), r.Elapsed())
	r.disorder()
	g.forfeit()
	g.twin().wipe()
	for _, n := range g.present() {
		n.restore(backup[n])
	}
	r.pass(time.Second)
	for _, n := range r.nodes() {
		n.start()
	}
	r.await(r.unhealthy)
}

// returnOn starts the region on disks from before a restore, and waits for its rebuild.
func (g *region) returnOn(putBack func()) {
	g.forfeit()
	for _, n := range g.nodes {
		n.Kill()
	}
	g.run.pass(time.Second)
	putBack()
	g.run.pass(10 * time.Second)
	g.run.await(g.run.unhealthy)
}

func (g *region) putTarget(target string) {
	put := errors.New("the policy is not stored")
	g.putRules(1, func() { put = nil }, &apiv1.Rule{Target: &target})
	g.run.await(func() error { return put })
}

func (r *run) wantNoPolicy() {
	r.pass(time.Second)
	for _, g := range r.regions {
		if version := g.status().Shards[0].PolicyVersion; version != 0 {
			r.fail(fmt.Errorf("policy %d is in force in the %v", version, g.id))
		}
	}
}

func fourRanges(s *shape) {
	slowClimbsUnwitnessed(s)
	s.cluster.Ranges = 4
}

func TestARebuildBringsBackNoPolicyThatWasLeftOut(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		_, startOldDisks := restoreAwayANumber(east, west, 0, func(west *region) { west.putTarget("1.0 + 0.0 * eta_sum_60") })
		east.declareBoth("rating")
		startOldDisks()
		r.wantNoPolicy()
	})
}

func TestOldDisksBringBackNoPolicyThatARestoreTookBack(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		backup := east.copyEveryDisk()
		west.putTarget("1.0")
		r.pass(3 * time.Second)
		putBack := west.copyDisks()
		east.restoreFrom(backup)
		west.returnOn(putBack)
		r.wantNoPolicy()
	})
}

// The second restore is from the later backup, so the old disks have the latest catalog.
func TestARebuildOfDisksFromBetweenTwoRestoresRenamesNothing(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		first := east.copyEveryDisk()
		signal, product := east.declareBoth("eta")
		r.pass(time.Second)
		second := east.copyEveryDisk()
		east.restoreFrom(first)
		west.declareBoth("rating")
		r.pass(time.Second)
		putBack := west.copyDisks()
		east.restoreFrom(second)
		west.returnOn(putBack)
		for _, g := range r.regions {
			current := g.find(g.replicasOf(r.clients.cells[0])[0]).settings.Current()
			if current.Signals.Name(signal) != "eta" || current.Products.Name(product) != "eta" {
				r.fail(fmt.Errorf("the %v has the signals %v and the products %v", g.id, current.Signals, current.Products))
			}
		}
	})
}

func TestOldDisksGiveUpTheEventsOfALogThatARestoreTookBack(t *testing.T) {
	t.Run("and that is gone", func(t *testing.T) { returnWithALog(t, false, false) })
	t.Run("and that was added again", func(t *testing.T) { returnWithALog(t, true, false) })
	t.Run("while a node of the other region is down", func(t *testing.T) { returnWithALog(t, false, true) })
}

func returnWithALog(t *testing.T, addedAgain, oneDown bool) {
	scenario(t, 1, func(s *shape) { fourRanges(s); s.cluster.Shards = 1; s.growth = 1 }, func(r *run, east, west *region) {
		const hugeFare = 1 << 31
		grow := func() {
			r.growTo(2)
			r.settle()
		}
		backup, plans := east.copyEveryDisk(), slices.Clip(east.plans)
		grow()
		heal := cutRegions(west, 0)
		cell := r.clients.cells[0]
		r.fail(west.leaderOf(1).offerEvent(1, event.Event{Time: r.Now(), Cell: cell, Kind: event.TripCompleted, FareCents: hugeFare}))
		putBack := west.copyDisks()
		heal()
		east.plan, east.plans, east.seat = plans[len(plans)-1], plans, nil
		east.restoreFrom(backup)
		if addedAgain {
			grow()
		}
		if oneDown {
			down, since := east.nodes[2], r.Now()
			down.Kill()
			rebuilt := func(s *apiv1.ShardStatus) bool {
				return s.Shard == 1 && s.Refilled && s.Pairing == "paired" && s.ClosedMs > int64(since)
			}
			r.when(func() bool { return slices.ContainsFunc(west.shards(), rebuilt) }, down.hold())
		}
		west.returnOn(putBack)
		for _, g := range r.regions {
			var got replica.Reading
			if err := g.find(g.replicasOf(cell)[0]).State.Read(cell, r.Now().Second(), &got); err != nil || got.Shards.ByRegion[event.West].FareCents/hugeFare != 1 {
				r.fail(fmt.Errorf("the %v has the totals %v (%v)", g.id, got.Shards, err))
			}
		}
	})
}

// LOG-2251
func TestMostOfARegionsLaterDisksBringNoAddedLogBack(t *testing.T) {
	scenario(t, 1, func(s *shape) { fourRanges(s); s.cluster.Shards = 1; s.growth = 1 }, func(r *run, east, west *region) {
		startTwoOn := func(disks map[*server]diskCopy) {
			for _, n := range west.nodes[1:] {
				n.Kill()
				n.restore(diskCopy{image: disks[n].image})
			}
			for _, n := range west.nodes[1:] {
				n.start()
			}
			r.pass(15 * time.Second)
			for _, g := range r.regions {
				if status := g.status(); status.NeedsRebuild || strings.Contains(status.String(), "region rebuild east") || status.Shards[0].CountedShards > 1 {
					r.fail(fmt.Errorf("the %v counts %d logs, and says %v", g.id, status.Shards[0].CountedShards, status.Problems))
				}
			}
		}
		backup, plans := east.copyEveryDisk(), slices.Clip(east.plans)
		r.growTo(2)
		r.settle()
		later := west.copyEveryDisk()
		east.plan, east.plans, east.seat = plans[len(plans)-1], plans, nil
		east.restoreFrom(backup)
		for _, n := range west.nodes[1:] {
			n.Kill()
		}
		own := west.copyEveryDisk()
		east.unattended, west.unattended = true, true
		startTwoOn(later)
		startTwoOn(own)
		for _, n := range west.nodes { // as status says
			n.Kill()
			n.Disk.MoveAway("log", "1")
		}
		for _, n := range west.nodes {
			n.start()
		}
		r.growTo(2)
		r.settle()
	})
}
