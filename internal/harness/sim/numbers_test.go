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
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// declareBoth declares a signal and a product of one name, and returns their numbers.
func (g *region) declareBoth(name string) (signal event.Signal, product event.Product) {
	r := g.run
	r.await(func() (noSignal error) {
		n := g.find(g.replicasOf(r.clients.cells[0])[0])
		r.askToDeclare(n, &registerpb.Declaration{What: &registerpb.Declaration_Signal{Signal: &apiv1.PutSignalRequest{Name: name, Keep: []string{"count", "sum"}}}}, nil)
		r.askToDeclare(n, &registerpb.Declaration{What: &registerpb.Declaration_Product{Product: &apiv1.AddProductRequest{Name: name}}}, nil)
		signal, noSignal = n.settings.Current().Signals.Find(name)
		var noProduct error
		product, noProduct = n.settings.Current().Products.Find(name)
		return errors.Join(noSignal, noProduct)
	})
	return signal, product
}

// useNumbers declares "eta", and has a log acknowledge an event of that signal and product.
func (g *region) useNumbers(log event.Shard) event.Cell {
	r := g.run
	signal, product := g.declareBoth("eta")
	r.ledger.Signals = event.Signals{{Name: "eta", Keep: event.KeepCount | event.KeepSum}}
	cell := r.clients.cells[0].For(product)
	r.fail(g.leaderOf(uint32(log)).offerEvent(log, event.Event{Time: r.Now(), Cell: cell, Kind: signal.Kind()}))
	return cell
}

// namesOfEvents returns the names under which the replicas give a cell's signals, and its product if it has any event.
func (r *run) namesOfEvents(cell event.Cell) (names []string) {
	for _, n := range r.nodes() {
		var got replica.Reading
		if n.Running() && n.State.Read(cell, r.Now().Second(), &got) == nil {
			for s := range got.Signals.All {
				names = append(names, n.settings.Current().Signals.Name(s.Signal), n.settings.Current().Products.Name(cell.Product()))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// The west is destroyed, and the east's first log goes on from a replica that missed the declarations. The second log has their event.
func TestEventsThatOutliveTheirDeclarationKeepItsNumber(t *testing.T) {
	for want, restart := range map[string]bool{"eta": false, "lost_1": true} {
		t.Run(want, func(t *testing.T) {
			scenario(t, 1, func(s *shape) {
				slowClimbsUnwitnessed(s)
				s.nodes = 6
				s.cluster.Shards = 2
				s.cluster.Ranges = 8
			}, func(r *run, east, west *region) {
				first := east.servers(east.plan.LogNodes(0))
				first[0].Kill()
				r.pass(5 * time.Second)
				cell := east.useNumbers(1)
				r.pass(time.Second)

				r.ledger.LoseRegion(west.id, r.Elapsed())
				west.wipe()
				if restart {
					for _, n := range east.present() {
						if n.Kill(); !slices.Contains(first, n) {
							n.start()
						}
					}
				}
				r.disorder()
				east.goOnFrom(first, first[0])
				startEmpty(first[1:])
				for _, n := range west.present() {
					n.start()
				}
				r.await(r.unhealthy)

				west.declareBoth("rating")
				r.pass(20 * time.Second) // for the ranges that read the lost entries to be compared
				if got := r.namesOfEvents(cell); !slices.Equal(got, []string{want}) {
					r.fail(fmt.Errorf("the event is read under the names %v", got))
				}
			})
		})
	}
}

// A restore takes the declarations back, and their numbers are given again. Then the west starts on its disks from before the restore.
func TestDisksFromBeforeARestoreRenameNothing(t *testing.T) {
	scenario(t, 1, func(s *shape) { slowClimbsUnwitnessed(s); s.cluster.Ranges = 4 }, func(r *run, east, west *region) {
		backup := east.copyEveryDisk()
		west.declareBoth("eta")
		heal := cutRegions(west, 0)
		cell := west.useNumbers(0)
		putBack := west.copyDisks()

		r.ledger.LoseRegion(west.id, r.Elapsed())
		r.disorder()
		east.forfeit()
		west.wipe()
		for _, n := range east.present() {
			n.restore(backup[n])
		}
		r.pass(time.Second)
		heal()
		for _, n := range r.nodes() {
			n.start()
		}
		r.await(r.unhealthy)
		signal, _ := east.declareBoth("rating")

		west.forfeit()
		for _, n := range west.nodes {
			n.Kill()
		}
		r.pass(time.Second)
		putBack()
		r.pass(10 * time.Second)
		r.await(r.unhealthy)
		for _, g := range r.regions {
			if name := g.find(g.replicasOf(cell)[0]).settings.Current().Signals.Name(signal); name != "rating" {
				r.fail(fmt.Errorf("the %v now calls the signal %s", g.id, name))
			}
		}
		if got := r.namesOfEvents(cell); len(got) > 0 {
			r.fail(fmt.Errorf("the event is read under the names %v", got))
		}
	})
}

// No restore has taken the declarations back, so their numbers mean the same on those disks.
func TestDisksFromBeforeARebuildKeepTheEventsOfSignalsAndProducts(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, east, west *region) {
		west.declareBoth("eta")
		r.pass(time.Second)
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
		west.resume(resumeOrder)
		cell := west.useNumbers(0)
		heal()
		r.pass(15 * time.Second)
		var got replica.Reading
		if err := east.find(east.replicasOf(cell)[0]).State.Read(cell, r.Now().Second(), &got); err != nil || len(slices.Collect(got.Signals.All)) != 1 {
			r.fail(fmt.Errorf("the east lacks the event that the west acknowledged (%v)", err))
		}
		west.spared = false
		west.startedOver = true
	})
}
