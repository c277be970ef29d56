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
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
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
	for name, c := range map[string]struct{ restart, oneDown bool }{"nodes remember": {}, "all restart": {restart: true}, "a node stays down": {true, true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) {
				slowClimbsUnwitnessed(s)
				s.nodes = 6
				s.cluster.Shards = 2
				s.cluster.Ranges = 8
				if c.oneDown { // the rebuild needs every replica of a range that has strayed
					s.cluster.Ranges = 1
				}
			}, func(r *run, east, west *region) {
				first := east.servers(east.plan.LogNodes(0))
				first[0].Kill()
				r.pass(5 * time.Second)
				cell := east.useNumbers(1)
				r.pass(time.Second)

				r.ledger.LoseRegion(west.id, r.Elapsed())
				west.wipe()
				if c.restart {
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
				named := func() error { // with no further declaration
					_, err := west.find(west.replicasOf(cell)[0]).settings.Current().Signals.Find("eta")
					return err
				}
				if c.oneDown {
					r.pass(15 * time.Second) // the override is still dormant
					idle := slices.DeleteFunc(east.present(), func(n *server) bool {
						return slices.Contains(east.plan.Holders(0), n.Name)
					})[0]
					idle.Kill()
					release := idle.hold()
					r.pass(time.Minute)
					r.await(named)
					release()
				}
				r.await(r.unhealthy)

				r.await(named)
				west.declareBoth("rating")
				r.pass(20 * time.Second) // for the ranges that read the lost entries to be compared
				if got := r.namesOfEvents(cell); !slices.Equal(got, []string{"eta"}) {
					r.fail(fmt.Errorf("the event is read under the names %v", got))
				}
			})
		})
	}
}

// A restore takes the declarations back, and their numbers are given again. Then the west starts on its disks from before the restore.
func TestDisksFromBeforeARestoreRenameNothing(t *testing.T) {
	returnAfterARestore(t, func(*region) {})
}

func TestAReturningPolicyWithLostNamesStopsNoPrices(t *testing.T) {
	returnAfterARestore(t, func(west *region) {
		put := errors.New("the policy is not stored")
		west.putRules(1, func() { put = nil }, &apiv1.Rule{Target: new("1.0 + 0.0 * eta_sum_60"), Product: "eta"})
		west.run.await(func() error { return put })
	})
}

// restoreAwayANumber has the west take an event of "eta", and then restores a backup that lacks that declaration.
// It returns the event's cell, and a function that starts the west on its disks from before the restore.
func restoreAwayANumber(east, west *region, log event.Shard, inTheCut func(west *region)) (_ event.Cell, startOldDisks func()) {
	r := east.run
	backup := east.copyEveryDisk()
	west.declareBoth("eta")
	heal := cutRegions(west, 0)
	cell := west.useNumbers(log)
	inTheCut(west)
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
	return cell, func() { west.returnOn(putBack) }
}

// hearEverywhere gives the catalog to the nodes that have no feed, as their gateways would.
func hearEverywhere(g *region) {
	for _, n := range g.present() {
		n.settings.Hear(g.find(g.replicasOf(g.run.clients.cells[0])[0]).settings.Current())
	}
	g.run.pass(time.Second)
}

// The west dies with the east's proposal unanswered. The change of a setting keeps the old disks' catalog from being taken.
func TestDisksThatReturnDuringADeclarationGiveItNoEvents(t *testing.T) {
	for log := range event.Shard(2) {
		t.Run(fmt.Sprint("log ", log), func(t *testing.T) {
			scenario(t, 1, func(s *shape) {
				slowClimbsUnwitnessed(s)
				s.cluster.Shards = 2
				s.cluster.Ranges = 4
			}, func(r *run, east, west *region) {
				cell, startOldDisks := restoreAwayANumber(east, west, log, hearEverywhere)
				n := east.find(east.replicasOf(cell)[0])
				set := errors.New("the setting has not changed")
				r.askToDeclare(n, &registerpb.Declaration{What: &registerpb.Declaration_Settings{
					Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{"price-history": "3h"}}}}, func(event.Signals) { set = nil })
				r.await(func() error { return set })

				proposed := errors.New("the east has proposed nothing")
				r.Network.Lose = func(msg any) bool {
					if shipment, _ := msg.(*shardpb.Shipment); proposed != nil && len(shipment.GetRegister().GetAgreement().GetProposed().GetSignals()) > 0 {
						proposed = nil
						r.After(0, func() {
							for _, n := range west.nodes {
								n.Kill()
							}
						})
					}
					return false
				}
				r.askToDeclare(n, &registerpb.Declaration{What: &registerpb.Declaration_Signal{Signal: &apiv1.PutSignalRequest{Name: "rating", Keep: []string{"count", "sum"}}}}, nil)
				r.await(func() error { return proposed })
				startOldDisks()
				r.await(func() error {
					_, err := n.settings.Current().Signals.Find("rating")
					return err
				})
				if got := r.namesOfEvents(cell); len(got) > 0 {
					r.fail(fmt.Errorf("the event is read under the names %v", got))
				}
			})
		})
	}
}

// Nothing has changed since the restore, so log 0 takes the old disks' catalog, for which log 1 waits.
func TestDisksFromBeforeARestoreBringBackADeclarationAndItsEvents(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		slowClimbsUnwitnessed(s)
		s.cluster.Shards = 2
		s.cluster.Ranges = 4
	}, func(r *run, east, west *region) {
		cell, startOldDisks := restoreAwayANumber(east, west, 1, hearEverywhere)
		startOldDisks()
		if got := r.namesOfEvents(cell); !slices.Equal(got, []string{"eta"}) {
			r.fail(fmt.Errorf("the event is read under the names %v", got))
		}
	})
}

func returnAfterARestore(t *testing.T, inTheCut func(west *region)) {
	scenario(t, 1, func(s *shape) { slowClimbsUnwitnessed(s); s.cluster.Ranges = 4 }, func(r *run, east, west *region) {
		cell, startOldDisks := restoreAwayANumber(east, west, 0, inTheCut)
		signal, _ := east.declareBoth("rating")
		startOldDisks()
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

// The only process that remembers the lost names is paused. It could take an event of theirs as soon as it runs again.
func TestAPausedNodeKeepsTheNumbersOfLostNames(t *testing.T) {
	for name, returns := range map[string]bool{"it returns": true, "it restarts": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) {
				slowClimbsUnwitnessed(s)
				s.nodes = 9
				s.cluster.Ranges = 1 // so that some nodes have no range to report
			}, func(r *run, east, west *region) {
				log := east.servers(east.plan.LogNodes(0))
				others := slices.DeleteFunc(slices.Clone(east.present()), func(n *server) bool { return slices.Contains(log, n) })
				idle := slices.DeleteFunc(slices.Clone(others), func(n *server) bool { return slices.Contains(east.plan.Holders(0), n.Name) })
				paused := idle[len(idle)-1]
				log[0].Kill()
				r.pass(5 * time.Second)
				signal, product := east.declareBoth("eta")
				paused.settings.Hear(east.find(east.replicasOf(r.clients.cells[0])[0]).settings.Current()) // as a gateway does without a feed
				r.Network.Lose = func(msg any) bool { _, asks := msg.(*registerpb.NumbersQuery); return asks }

				r.ledger.LoseRegion(west.id, r.Elapsed())
				west.wipe()
				for _, n := range log {
					n.Kill()
				}
				for _, n := range others {
					if n != paused {
						n.Kill()
						n.start()
					}
				}
				r.disorder()
				east.goOnFrom(log, log[0])
				startEmpty(log[1:])
				for _, n := range west.present() {
					n.start()
				}
				r.await(r.unhealthy)
				r.Network.Lose = nil
				if returns {
					paused.Freeze(20 * time.Second)
				} else {
					paused.Kill()
					paused.start()
				}
				nextSignal, nextProduct := west.declareBoth("rating")
				if returns == (nextSignal == signal) || returns == (nextProduct == product) {
					r.fail(fmt.Errorf("eta was signal %d and product %d, and rating is %d and %d", signal, product, nextSignal, nextProduct))
				}
				// The east's copies read the lost entries, and the west is rebuilt from those, so all refuse until the operator accepts them.
				declared := replica.Watermarks{east.closed(), west.closed()}
				r.await(func() error {
					return errors.Join(r.unhealthy(), r.uncompared(declared), r.refusedEverywhere(r.clients.cells[0]))
				})
			})
		})
	}
}

// refusedEverywhere returns an error if no node can read a cell. It then fails the run unless each region's status has a problem.
func (r *run) refusedEverywhere(cell event.Cell) error {
	for _, n := range r.nodes() {
		if n.Running() && n.State.Read(cell, r.Now().Second(), new(replica.Reading)) == nil {
			return nil
		}
	}
	for _, g := range r.regions {
		// A simulated status always lacks its planner.
		if !slices.ContainsFunc(g.status().GetProblems(), func(p *apiv1.Problem) bool { return !strings.Contains(p.What, "no planner") }) {
			r.fail(fmt.Errorf("no node can read %v, and the %v's status has no problem", cell, g.id))
		}
	}
	return fmt.Errorf("no node can read %v", cell)
}
