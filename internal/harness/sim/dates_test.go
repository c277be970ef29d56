//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestThePastPriceIsWhatClientsHadThoughTheHoldersClockWasAhead(t *testing.T) {
	for _, by := range []time.Duration{1500 * ms, 3 * time.Second} {
		scenario(t, 3, calmRegions(3, 1), func(r *run, _, _ *region) {
			given, at, inForce := r.priceByWrongClocks(by, func(g *region) []*server { return []*server{g.find(g.holders(0)[0])} })
			if past := inForce(at + skew); past == nil || past.Version < given.Version {
				r.fail(fmt.Errorf("clients had %+v at %d, and the history has %+v", given.Quote, at, past))
			}
		})
	}
}

// No node can tell this from a run in which the twin's clocks are behind, so the true time of the read proves nothing.
func TestAsOfGivesThePriceThatClientsHadThoughARegionsClocksWereWrong(t *testing.T) {
	for _, by := range []time.Duration{1500 * ms, -1500 * ms} {
		scenario(t, 3, calmRegions(3, 1), func(r *run, _, _ *region) {
			given, _, inForce := r.priceByWrongClocks(by, func(g *region) []*server { return g.nodes })
			if past := inForce(given.AsOf); past == nil || !sameQuote(&past.Quote, &given.Quote) {
				r.fail(fmt.Errorf("clients had %+v, and the history has %+v", given, past))
			}
		})
	}
}

// The log's leader takes the other voters' time for a leap, and follows it only once that has stood.
func TestNoPriceIsDatedByALeaderThatIsAboutToFollowItsVoters(t *testing.T) {
	steered(t, calmRegions(3, 3), func(r *run, east *region, cells []event.Cell) {
		leader := east.leaderOf(0)
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) == leader })]
		for range 30 { // a region that is behind, of which only the leader stays so
			for _, n := range east.nodes {
				n.ClockError -= 90 * ms
			}
			r.pass(100 * ms)
		}
		r.pass(5 * time.Second)
		for _, n := range east.nodes {
			n.ClockError = 0
		}
		leader.ClockError = -2700 * ms
		r.pass(300 * ms)
		r.expectNoEarlyDate(east, cell, func() { leader.ClockError = 0 })
	})
}

func TestNoPriceIsDatedByTheSlowerOfTwoVotersIfTheTwinSidesWithTheOther(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		slow, dead := east.holderOf(cells[0]), east.find(east.replicasOf(cells[0])[1])
		defer dead.hold()()
		dead.Kill()
		slow.ClockError -= 2700 * ms
		r.pass(8 * time.Second)
		r.expectNoEarlyDate(east, cells[0], func() { slow.ClockError = 0 })
	})
}

// The leader wakes to an old reading of the other voter's clock, and stamps a grant by it. Every clock is right.
func TestAStallOfTheLeaderDatesNoPriceEarly(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.local = 30 * ms }, func(r *run, east *region, cells []event.Cell) {
		leader := east.leaderOf(0)
		others := slices.DeleteFunc(slices.Clone(east.nodes), func(n *server) bool { return n == leader })
		defer others[0].hold()()
		others[0].Kill()
		r.pass(5 * time.Second)
		for i, cell := range cells[:30] {
			r.crowd(east, cell, event.RideRequest)
			r.pass(2*time.Second + time.Duration(i)*37*ms)
			leader.Stall(actor.Log, 450*ms)
			r.pass(450 * ms)
			others[1].Stall(actor.Log, 200*ms)
		}
		for made, at := range r.made {
			if at-made.published > board.Tick {
				r.fail(fmt.Errorf("%+v was made %d ms after its date", made, at-made.published))
			}
		}
	})
}

func TestNoPriceIsDatedByATwinsTimeFromBeforeTheLeaderWasPaused(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
		leader := east.leaderOf(0)
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) == leader })]
		r.expectNoEarlyDate(east, cell, leader.pauseInCutAndLeadOn())
	})
}

// The one node that still answers is outvoted by what the other two said before the pause.
func TestNoPriceIsDatedByDeadNodesTimeFromBeforeTheLeaderWasPaused(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
		leader, dead := east.leaderOf(0), east.twin().nodes[:2]
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) == leader })]
		for _, n := range dead {
			n.Kill()
		}
		leader.pauseAndLeadOn()
		r.expectNoEarlyDate(east, cell, func() {
			for _, n := range dead {
				n.start()
			}
		})
	})
}

// The one node that still answers objects to right clocks, so the log stays by what the other two said before the pause.
func TestNoPriceIsDatedByALogThatItsTwinHoldsBack(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
		leader := east.leaderOf(0)
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) == leader })]
		r.expectNoEarlyDate(east, cell, leader.pauseBesideOneSlowTwinAndLeadOn())
	})
}

func TestATakeoverIsObeyedAfterTheLeaderWasPaused(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
		defer east.leaderOf(0).pauseInCutAndLeadOn()()
		const least = 2 + 16
		takeOverByMistake(east, 0)
		r.pass(12 * time.Second)
		if got := east.awaitPrice(cells[0]); zone.Term(got.Epoch>>32) < least {
			r.fail(fmt.Errorf("the zone's term is %d, and a takeover's stride gives %d", got.Epoch>>32, least))
		}
	})
}

func TestATakeoverIsObeyedByALogThatItsTwinHoldsBack(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
		mend := east.leaderOf(0).pauseBesideOneSlowTwinAndLeadOn()
		const least = 2 + 16
		r.disorder()
		var takeOver func()
		takeOver = func() { // a life that has only just begun has yet to hear from its ranges, and refuses the order
			east.order(takeOverOrder, func(err error) {
				if err != nil && strings.Contains(err.Error(), "some range is not yet served") {
					r.After(100*ms, takeOver)
				}
			})
		}
		takeOver()
		r.pass(12 * time.Second)
		mend()
		r.pass(5 * time.Second)
		if got := east.awaitPrice(cells[0]); zone.Term(got.Epoch>>32) < least {
			r.fail(fmt.Errorf("the zone's term is %d, and a takeover's stride gives %d", got.Epoch>>32, least))
		}
	})
}

// Each order used to wait longer for old answers to lapse than its sender waits for an order, so the command never ended.
func TestATakeoverEndsThoughItsTwinHoldsARestartedLogBack(t *testing.T) {
	steered(t, calmRegions(3, 3), func(r *run, east *region, _ []event.Cell) {
		r.disorder()
		west := east.twin()
		for _, n := range r.nodes() {
			n.Reboot()
		}
		r.pass(10 * time.Second)
		west.nodes[0].ClockError -= 9 * time.Second
		west.nodes[0].start()
		for _, n := range east.nodes {
			n.start()
		}
		r.pass(3 * time.Second)
		west.nodes[0].Reboot()
		if status := east.status().Shards[0]; status.ClocksAheadMs == 0 {
			r.fail(fmt.Errorf("the log is not held back: %v", status))
		}
		east.insist(takeOverOrder, func() {})
		r.expect(20*time.Second, r.ordersUnfinished)
		west.nodes[0].ClockError += 9 * time.Second
		for _, n := range west.nodes {
			n.start()
		}
	})
}

// The pause puts the time that the twin last agreed with into the past, and of the twin's two clocks the slower counts.
// So the log is held back, as it must be if the twin's slower clock is the right one.
func TestPricesArePartialWhileOneOfTheTwinsTwoClocksHoldsAPausedLogBack(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		slow, dead := west.nodes[0], west.nodes[1]
		for range 25 {
			slow.ClockError -= 100 * ms
			r.pass(100 * ms)
		}
		r.pass(6 * time.Second)
		dead.Kill()
		east.leaderOf(0).pauseWithClocks(8 * time.Second)
		r.pass(25 * time.Second)
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(10 * time.Second)
		if got, given := east.priceNow(cells[0]); given && got.Published == 0 && r.Now()-got.Watermark < timing.Partial {
			r.fail(fmt.Errorf("%+v has not moved, and is not partial", got))
		}
		slow.ClockError = 0
		dead.start()
		r.pass(15 * time.Second)
		east.expectPrice(cells[0], 500)
	})
}

// pauseBesideOneSlowTwinAndLeadOn leaves the twin one node, whose clock is 2.5 s slow.
func (n *server) pauseBesideOneSlowTwinAndLeadOn() (mend func()) {
	r, slow, dead := n.region.run, n.region.twin().nodes[0], n.region.twin().nodes[1:]
	for range 25 {
		slow.ClockError -= 100 * ms
		r.pass(100 * ms)
	}
	r.pass(7 * time.Second)
	for _, other := range dead {
		other.Kill()
	}
	n.pauseAndLeadOn()
	return func() {
		slow.ClockError = 0
		for _, other := range dead {
			other.start()
		}
	}
}

func (n *server) pauseInCutAndLeadOn() (heal func()) {
	heal = cutRegions(n.region, 0)
	n.pauseAndLeadOn()
	return heal
}

// pauseAndLeadOn pauses a leader with its clocks, so that the twin's last word on the time still counts as it wakes. No other node can be elected meanwhile.
func (n *server) pauseAndLeadOn() {
	g, r := n.region, n.region.run
	n.pauseWithClocks(8 * time.Second)
	for _, other := range g.nodes {
		if other != n {
			other.Reboot()
			other.start()
		}
	}
	r.pass(9 * time.Second)
	if r.await(g.leaderless); g.leader() != n {
		r.fail(fmt.Errorf("%s no longer leads", n.Name))
	}
}

// expectNoEarlyDate has a crowd come, and wants its price not to be dated before clients last had 1.0. That price is owed once the clocks are mended.
func (r *run) expectNoEarlyDate(g *region, cell event.Cell, mend func()) {
	atPar := r.Now()
	r.crowdAt(g, cell, event.RideRequest, atPar-10_000)
	for range 50 {
		if got, given := g.priceNow(cell); given && got.Published == 0 {
			atPar = r.Now()
		}
		r.pass(100 * ms)
	}
	mend()
	r.pass(5 * time.Second)
	if made := g.publications(cell, 1); len(made) == 0 || made[0].Published < atPar-2*lead {
		r.fail(fmt.Errorf("clients had 1.0 at %d, and the history has %+v", atPar, made))
	}
}

// priceByWrongClocks has a price move while some of its region's clocks are off. It returns a read, its true time, and the history.
func (r *run) priceByWrongClocks(by time.Duration, pick func(*region) []*server) (board.Publication, event.Millis, func(event.Millis) *history.Record) {
	const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
	home := r.regions[r.shape.cluster.Home(quiet.Zone())]
	_, release := home.holdStill()
	defer release()
	holder, wrong := home.find(home.holders(0)[0]), pick(home)
	for _, n := range wrong {
		n.ClockError += by
	}
	r.crowd(home, quiet, event.RideRequest)
	r.pass(3 * time.Second)
	given, at := home.awaitPrice(quiet), r.Now()
	for _, n := range wrong {
		n.ClockError -= by
	}
	r.pass(10 * time.Second)
	view, _, _ := holder.Prices.PriceHistory(0)
	if given.Published == 0 {
		r.fail(fmt.Errorf("the price has not moved by %d", at))
	}
	return given, at, func(t event.Millis) *history.Record {
		past, err := view.At(quiet, home.id, t)
		r.fail(err)
		return past
	}
}

// The leader's word of the commit is lost, and the feed that would bring the step is stuck. No standby takes the lease.
func TestAHolderThatMissesItsOwnStepStopsGivingThePriceBefore(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = time.Second }, func(r *run, east *region, cells []event.Cell) {
		holder, standby := east.holderOf(cells[0]), east.find(east.replicasOf(cells[0])[1])
		defer standby.hold()()
		standby.Kill()
		r.pass(5 * time.Second)
		var missed *board.Dated
		r.Network.Lose = func(msg any) bool {
			committed, ok := msg.(*leasepb.Committed)
			if ok && missed == nil {
				var step board.Step
				r.fail(step.Parse(committed.Steps[0]))
				if i := slices.IndexFunc(step.Published, func(q board.Dated) bool { return q.Cell == cells[0] }); i >= 0 {
					missed = &step.Published[i]
					holder.Stall(actor.State, 4*time.Second)
				}
			}
			return missed != nil && ok
		}
		r.crowd(east, cells[0], event.RideRequest)
		for range 300 { // the crowd may first be sent to the dead node
			r.pass(50 * ms)
			got, given := east.priceNow(cells[0])
			if given && missed != nil && got.Version < missed.Version && r.Now()-missed.Published > lease.CommitWithin(r.shape.cluster.Lease) {
				r.fail(fmt.Errorf("clients had %+v at %d, long after %+v", got.Quote, r.Now(), missed.Quote))
			}
		}
		r.Network.Lose = nil
		if got := east.awaitPrice(cells[0]); missed == nil || got.Version < missed.Version {
			r.fail(fmt.Errorf("the price is %+v, and the step that was missed has %+v", got, missed))
		}
	})
}

// Only a step that the log has accepted is a reason to refuse, and the feed brings that one even in a cut.
func TestAHolderGoesOnGivingPricesThoughItsProposalsOrTheirAnswersAreLost(t *testing.T) {
	for _, lost := range []func(msg any) bool{
		func(msg any) bool { _, ok := msg.(*leasepb.Proposal); return ok },
		func(msg any) bool { _, ok := msg.(*leasepb.Committed); return ok },
	} {
		steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
			defer cutRegions(east, 0)()
			r.pass(5 * time.Second)
			r.Network.Lose = lost
			r.crowd(east, cells[0], event.RideRequest)
			for range 100 {
				r.pass(50 * ms)
				if _, given := east.priceNow(cells[0]); !given {
					r.fail(fmt.Errorf("nobody gives the price at %d", r.Now()))
				}
			}
			r.Network.Lose = nil
		})
	}
}

// As TestNoPriceIsDatedByTheSlowerOfTwoVotersIfTheTwinSidesWithTheOther, but nobody says which of the two is right.
func TestNoPriceIsDatedByTheSlowerOfTwoVotersInACut(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		defer cutRegions(east, 0)()
		slow, dead := east.holderOf(cells[0]), east.find(east.replicasOf(cells[0])[1])
		defer dead.hold()()
		dead.Kill()
		slow.ClockError -= 2700 * ms
		r.pass(10 * time.Second)
		r.expectNoEarlyDate(east, cells[0], func() { slow.ClockError = 0 })
	})
}

func TestNoPriceIsDatedByTheSlowerOfTwoVotersThatIsUnderTwoSecondsBehind(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		slow, dead := east.holderOf(cells[0]), east.find(east.replicasOf(cells[0])[1])
		defer dead.hold()()
		dead.Kill()
		slow.ClockError -= 1900 * ms
		r.pass(10 * time.Second)
		r.expectNoEarlyDate(east, cells[0], func() { slow.ClockError = 0 })
	})
}

// Seeds 309499 and 323989 in short. The leader wakes with its clocks behind, and the twin's last answers seem to agree with them.
func TestNoPriceIsDatedByAPausedLeaderThatHasOneOtherVoter(t *testing.T) {
	for _, cut := range []bool{false, true} {
		steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
			leader := east.leaderOf(0)
			cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) == leader })]
			dead := east.find(east.replicasOf(cell)[1])
			defer dead.hold()()
			dead.Kill()
			r.pass(5 * time.Second)
			if cut {
				defer cutRegions(east, 0)()
			}
			leader.pauseWithClocks(1900 * ms)
			r.pass(2 * time.Second)
			r.expectNoEarlyDate(east, cell, done)
		})
	}
}

// The judge holds each read to the history: at its as_of_ms, and at its true time.
func TestEveryReadOfAClimbingPriceWasInForceAcrossOwners(t *testing.T) {
	for _, twinBehind := range []time.Duration{0, 1500 * ms} {
		scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.disk = 60 * ms }, func(r *run, east, west *region) {
			cells, release := east.holdStill()
			defer release()
			cell := cells[0]
			r.clients.cells = append(r.clients.cells, cell)
			west.moveClocks(-twinBehind)
			defer west.moveClocks(twinBehind)
			r.pass(5 * time.Second)
			r.crowd(east, cell, event.RideRequest)
			r.askEveryNode(cell, time.Second)
			east.swapReplicas(0)
			r.askEveryNode(cell, 1500*ms)
			east.holderOf(cell).Freeze(3 * time.Second)
			r.askEveryNode(cell, 4*time.Second)
			east.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func(error) {})
			r.askEveryNode(cell, 6*time.Second)
			west.awaitPrice(cell)
		})
	}
}

// Each fault comes between a step's commit and its date.
func TestNoOutgoingPriceOutlastsItsDateThoughTimeSeemsToStandStill(t *testing.T) {
	for name, befall := range map[string]func(holder, other *server){
		"a suspension":               func(holder, other *server) { holder.Suspend(time.Second); other.Suspend(time.Second) },
		"a clock that stops the log": func(holder, _ *server) { holder.ClockError -= 2500 * ms },
	} {
		steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
			holder, dead := east.holderOf(cells[0]), east.find(east.replicasOf(cells[0])[1])
			defer dead.hold()()
			dead.Kill()
			r.pass(5 * time.Second)
			r.crowd(east, cells[0], event.RideRequest)
			var outgoing board.Publication
			for end := r.Elapsed() + time.Minute; outgoing.Until == 0 && r.Elapsed() < end; r.pass(ms) {
				outgoing, _ = east.priceNow(cells[0])
			}
			befall(holder, east.nodes[slices.IndexFunc(east.nodes, func(n *server) bool { return n != holder && n != dead })])
			r.pass(time.Second)
			for range 100 {
				if got, given := east.priceNow(cells[0]); outgoing.Until == 0 || given && got.Version == outgoing.Version {
					r.fail(fmt.Errorf("after %s, %+v is still given at %d", name, got, r.Now()))
				}
				r.pass(5 * ms)
			}
			holder.ClockError = 0
		})
	}
}

// Seed 7116934 in short. The holder wakes with its clocks behind, and is read at once. Its pause begins at every stage of a step.
// The judge holds each read to the history at its true time.
func TestAWokenHolderGivesNoPriceThatAStepHasReplaced(t *testing.T) {
	for name, leads := range map[string]bool{"it leads one other voter": true, "it follows": false} {
		t.Run(name, func(t *testing.T) {
			for phase := time.Duration(0); phase < 250*ms; phase += 35 * ms {
				steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, cells []event.Cell) {
					cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return (east.holderOf(c) == east.leaderOf(0)) == leads })]
					holder := east.holderOf(cell)
					pause := 1200 * ms // within its lease
					if leads {
						dead := east.find(east.replicasOf(cell)[1])
						defer dead.hold()()
						dead.Kill()
						r.pass(5 * time.Second)
						pause = 3 * time.Second
					}
					r.clients.cells = append(r.clients.cells, cell)
					r.crowd(east, cell, event.RideRequest)
					r.pass(500*ms + phase)
					holder.pauseWithClocks(pause)
					r.askEveryNode(cell, pause+time.Second)
					r.pass(5 * time.Second)
					east.awaitPrice(cell)
				})
			}
		})
	}
}

// A paused voter gives no reading, so its clock counts as wrong from the moment that it wakes, and no sooner.
func TestASpellBeginsAsTheSecondPausedMachineWakes(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east *region, _ []event.Cell) {
		const first, second = 1500 * ms, 2003 * ms
		east.nodes[0].pauseWithClocks(first)
		r.pass(first)
		wakes := r.Now() + event.Millis(second/ms)
		east.nodes[1].pauseWithClocks(second)
		r.pass(10 * time.Second)
		if east.inSpell(wakes-1) || !east.inSpell(wakes) {
			r.fail(fmt.Errorf("the second machine woke at %d, and the spells are %v", wakes, east.spells))
		}
	})
}

// Seed 17010230 in short. The twin's clocks are slow, so the log has only Uptime to hold its own right ones to, and that loses time.
func TestNoPriceIsDatedByAnUptimeThatTrailsRightClocks(t *testing.T) {
	for _, c := range []struct {
		lost  time.Duration
		moves bool
	}{{400 * ms, true}, {540 * ms, false}} {
		steered(t, func(s *shape) { calmRegions(3, 1)(s); s.skew = 100 * ms }, func(r *run, east *region, cells []event.Cell) {
			for _, n := range east.nodes {
				n.ClockError = -100 * ms
			}
			east.leaderOf(0).ClockError = 0
			for range 40 {
				east.twin().moveClocks(-90 * ms)
				r.pass(100 * ms)
			}
			r.pass(6 * time.Second)
			for range 10 {
				east.leaderOf(0).Suspend(c.lost / 10)
				r.pass(200 * ms)
			}
			r.pass(3 * time.Second)
			r.crowd(east, cells[0], event.RideRequest)
			r.pass(3 * time.Second)
			if got := east.awaitPrice(cells[0]); c.moves && got.Version == 0 {
				r.fail(fmt.Errorf("with %v lost, the price stands still", c.lost))
			} else if late := r.madeAt(&got.Quote) - got.Published; late > 100 {
				r.fail(fmt.Errorf("with %v lost, %+v was made %d ms after its date", c.lost, got.Quote, late))
			}
			east.twin().moveClocks(3600 * ms)
			r.pass(15 * time.Second)
			east.expectPrice(cells[0], 500)
		})
	}
}
