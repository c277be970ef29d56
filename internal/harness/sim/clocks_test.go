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
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const crowded = event.Cell(0x892a100d2c3ffff + 2<<18)

// withASurge plays a script in calm weather, once the region g has priced a crowd at 5.0.
func withASurge(t *testing.T, seeds uint64, script func(r *run, g *region)) {
	scenario(t, seeds, withWildClocks, func(r *run, _, _ *region) {
		g := r.regions[r.shape.cluster.Home(crowded.Zone())]
		r.crowd(g, crowded, event.RideRequest)
		r.pass(15 * time.Second)
		g.expectPrice(crowded, 500)
		script(r, g)
	})
}

func (g *region) moveClocks(by time.Duration) {
	for _, n := range g.nodes {
		n.ClockError += by
	}
}

func (g *region) restartWithClocksMoved(by time.Duration) {
	for _, n := range g.nodes {
		n.Kill()
	}
	g.moveClocks(by)
	for _, n := range g.nodes {
		n.start()
	}
}

// watchSurge lets d pass, in which no node may give the crowd another price, or one that is dated in the future.
func (r *run) watchSurge(d time.Duration) {
	for range d / (50 * ms) {
		r.pass(50 * ms)
		for _, n := range r.nodes() {
			if !n.Running() {
				continue
			}
			if got, err := n.Prices.Multiplier(crowded); err == nil && (got.Value != 500 || got.Published > r.Now()+timing.Ahead) {
				r.fail(fmt.Errorf("%s gives %+v", n.Name, got))
			}
		}
	}
}

func (g *region) expectProblem(words string) {
	problems := g.status().GetProblems()
	if !slices.ContainsFunc(problems, func(p *apiv1.Problem) bool { return strings.Contains(p.What+": "+p.NextStep, words) }) {
		g.run.fail(fmt.Errorf("the status of the %v doesn't say %q: %v", g.id, words, problems))
	}
}

func (g *region) expectNoReads() {
	for _, n := range g.nodes {
		if read, ok := g.run.readCell(n, crowded, g.run.Now().Second()+1); ok {
			g.run.fail(fmt.Errorf("%s serves: %+v", n.Name, read))
		}
	}
}

func (g *region) expectTimely() {
	if ahead := g.closed() - g.run.Now(); ahead > timing.Ahead {
		g.run.fail(fmt.Errorf("the commit time of the %v is %d ms ahead", g.id, ahead))
	}
}

func TestALogDoesNotFollowClocksThatItsTwinContradicts(t *testing.T) {
	for name, move := range map[string]func(*region, time.Duration){
		"at a start": (*region).restartWithClocksMoved,
		"running":    (*region).moveClocks,
		"at a start, with the link a little late": func(g *region, by time.Duration) {
			g.run.After(timing.Failover-time.Second/2, cutRegions(g, 0))
			g.restartWithClocksMoved(by)
		},
		"creeping": func(g *region, by time.Duration) {
			for range 100 {
				g.moveClocks(by / 6000)
				g.run.pass(100 * ms)
			}
			g.moveClocks(by - by/60)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withASurge(t, 2, func(r *run, g *region) {
				move(g, time.Hour)
				r.crowd(g, crowded+1<<18, event.RideRequest)
				r.watchSurge(8 * time.Second)
				g.expectProblem("ahead of those of")
				heal := cutRegions(g, 0) // the twin's word stands
				r.watchSurge(5 * time.Second)
				heal()
				g.moveClocks(-time.Hour)
				r.watchSurge(5 * time.Second)
				g.expectTimely()
				g.expectPrice(crowded, 500)
				if got := g.awaitPrice(crowded + 1<<18); got.Published > r.Now()+timing.Ahead {
					r.fail(fmt.Errorf("a price is dated by the wrong clocks: %+v", got))
				}
			})
		})
	}
}

// A machine with no hardware clock may start at the time when it stopped.
func TestATwinWhoseClocksAreBehindHoldsNoLogBack(t *testing.T) {
	withASurge(t, 2, func(r *run, g *region) {
		twin := g.twin()
		fresh := func() {
			if r.pass(10 * time.Second); r.Now()-g.closed() > timing.Partial {
				r.fail(fmt.Errorf("commit time is %d ms behind", r.Now()-g.closed()))
			}
		}
		for _, n := range twin.nodes {
			n.Kill()
		}
		r.pass(20 * time.Second)
		twin.restartWithClocksMoved(-20 * time.Second)
		fresh()
		twin.moveClocks(-time.Hour)
		g.restartWithClocksMoved(0)
		fresh()
		twin.moveClocks(time.Hour + 20*time.Second)
	})
}

// runAhead has g start in a cut with its clocks ahead. The link is back for a while before they are put right.
func (g *region) runAhead(by time.Duration) {
	heal := cutRegions(g, 0)
	g.restartWithClocksMoved(by)
	g.run.watchSurge(8 * time.Second)
	heal()
	g.run.watchSurge(5 * time.Second)
	g.twin().expectTimely()
}

// Seed 47822 in short. Nothing that was acknowledged is excused: status has said that the twin has it all.
func TestARegionThatRanAheadRefusesAndIsCuredByARebuild(t *testing.T) {
	withASurge(t, 3, func(r *run, g *region) {
		g.runAhead(8 * time.Hour)
		g.spared = true
		g.restartWithClocksMoved(-8 * time.Hour)
		r.watchSurge(8 * time.Second)
		g.expectNoReads()
		sound := g.twin().find(g.twin().plan.Ranges[r.shape.cluster.RangeOf(crowded)].Replicas[0])
		if read, _ := r.readCell(sound, crowded, r.Now().Second()+1); read.Windows[0].Riders < 100 || read.Watermarks[g.id] > r.Now() {
			r.fail(fmt.Errorf("the twin reads %+v", read))
		}
		g.expectProblem("start them on empty disks")
		g.twin().expectProblem("its events wait")
		g.wipe()
		g.spared = false
		g.restartWithClocksMoved(0)
		r.expect(time.Minute, r.unhealthy)
		g.expectTimely()
	})
}

// JUDGE-12
func TestARegionThatRanAheadIsRebuiltFromATwinThatWasOverridden(t *testing.T) {
	withASurge(t, 1, func(r *run, g *region) {
		r.shape.wildClocks = true // so that the operator attends to clocks
		survivor := g.twin().leader()
		startOthers := survivor.goOnAlone()
		r.pass(10 * time.Second)
		startOthers()
		r.await(r.unhealthy)
		r.pass(15 * time.Second)
		r.await(r.unhealthy)
		g.runAhead(8 * time.Hour)
		g.restartWithClocksMoved(-8 * time.Hour)
		r.pass(10 * time.Second)
		r.expect(time.Minute, r.unhealthy)
		g.expectTimely()
	})
}

// ownWatermark reads the region's, at the crowded cell.
func (g *region) ownWatermark() (mark event.Millis) {
	r := g.run
	r.await(func() error {
		n := g.find(g.plan.Ranges[r.shape.cluster.RangeOf(crowded)].Replicas[0])
		read, ok := r.readCell(n, crowded, g.closed().Second())
		if mark = read.Watermarks[g.id]; !ok {
			return fmt.Errorf("%s doesn't serve", n.Name)
		}
		return nil
	})
	return mark
}

// loseWithClocksMoved returns how far the region's last watermark is in the future, once it has been rebuilt.
func (g *region) loseWithClocksMoved(by time.Duration, heal func()) event.Millis {
	r, given := g.run, g.ownWatermark()
	r.ledger.LoseRegion(g.id, r.Elapsed())
	g.wipe()
	heal()
	g.restartWithClocksMoved(by)
	r.await(r.unhealthy)
	return given - r.Now()
}

// The rebuild sets the region's commit time back. Ten minutes ahead it still acknowledges events.
func TestAWatermarkOfARegionThatRanAheadCoversWhatItTakesAfterARebuild(t *testing.T) {
	for _, by := range []time.Duration{10 * time.Minute, 8 * time.Hour} {
		for name, runAhead := range map[string]func(*region) (heal func()){
			"at a start": func(g *region) func() { g.runAhead(by); return done },
			"running": func(g *region) func() {
				heal := cutRegions(g, 0)
				g.run.pass(timing.Gone) // after which the twin's word has lapsed
				g.moveClocks(by)
				g.run.pass(timing.Stuck)
				return heal
			},
		} {
			withASurge(t, 1, func(r *run, g *region) {
				heal := runAhead(g)
				if g.closed()-r.Now() < 60_000 {
					r.fail(fmt.Errorf("%s: the log has not run ahead", name))
				} else if ahead := g.loseWithClocksMoved(-by, heal); ahead > 0 {
					r.fail(fmt.Errorf("%s: the region takes events %d ms before a watermark that it has given", name, ahead))
				}
			})
		}
	}
}

// ROW-5. To the region this is a plain cut, and its twin has restarted since. So no disk remembers the watermark.
func TestAWatermarkThatARebuildGoesBehindIsOfAnotherLife(t *testing.T) {
	scenario(t, 1, withWildClocks, func(r *run, g, twin *region) {
		g.restartWithClocksMoved(time.Minute)
		twin.restartWithClocksMoved(time.Minute)
		r.pass(10 * time.Second)
		r.await(func() error { // most events must share the clocks' error, or no watermark takes the leap
			for range 50 {
				g.sendDated(time.Minute)
			}
			if g.ownWatermark() < r.Now() {
				return errors.New("the leap is still in doubt")
			}
			return nil
		})
		heal := cutRegions(g, 0)
		twin.restartWithClocksMoved(-time.Minute)
		r.pass(40 * time.Second)
		before := g.livesIn(g)
		if g.loseWithClocksMoved(-time.Minute, heal) <= 0 {
			r.fail(errors.New("the old watermark is no longer ahead"))
		}
		after := slices.Concat(g.livesIn(g), g.livesIn(twin))
		if len(before) == 0 || len(after) == 0 || slices.Contains(after, before[0]) {
			r.fail(fmt.Errorf("same life: reads named %v, and now name %v", before, after))
		}
	})
}

// livesIn returns the life that each replica in a region names beside g's watermark.
func (g *region) livesIn(asked *region) (lives []uint32) {
	for _, n := range asked.nodes {
		if read, ok := g.run.readCell(n, crowded, n.Now().Second()); ok {
			lives = append(lives, read.Lives[g.id])
		}
	}
	return lives
}

func TestARegionsOwnWatermarkKeepsUpInACutWhoeverLeads(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, g, _ *region) {
		for _, n := range g.nodes {
			n.Kill()
			n.Drift = 0
			n.start()
		}
		r.await(r.unhealthy)
		defer cutRegions(g, 0)()
		for range 4 {
			leader := g.leader()
			leader.Kill()
			r.pass(timing.Stuck)
			leader.start()
			if r.pass(timing.Gone); r.Now()-g.ownWatermark() > timing.Late {
				r.fail(fmt.Errorf("the watermark is %d ms old", r.Now()-g.ownWatermark()))
			}
		}
	})
}

func withWildClocks(s *shape) {
	s.wildClocks, s.weather, s.cluster.MaxAge, s.sendEvery = true, world.Weather{}, time.Hour, 150*ms
}

// Events that are stamped in the future reach the twin when that time comes.
func TestARegionThatRanALittleAheadLosesNothingByWaiting(t *testing.T) {
	withASurge(t, 2, func(r *run, g *region) {
		heal := cutRegions(g, 0)
		g.restartWithClocksMoved(time.Minute) // so long a step ends the log's life
		r.watchSurge(8 * time.Second)
		g.expectDormant(apiv1.DormantTwin)
		g.resume(resumeOrder)
		r.watchSurge(3 * time.Second)
		heal()
		r.watchSurge(5 * time.Second)
		g.twin().expectTimely()
		g.moveClocks(-time.Minute)
		r.watchSurge(5 * time.Second)
		g.expectNoReads()
		g.expectProblem("may lose events")
		r.expect(80*time.Second, r.unhealthy)
	})
}

// A time service that is as wrong confirms the leap. Once the clocks are right nothing is wrong in silence, but neither region can be rebuilt from the other.
func TestBothRegionsThatRanAheadRefuseAndSayWhy(t *testing.T) {
	withASurge(t, 1, func(r *run, _ *region) {
		for _, g := range r.regions {
			g.restartWithClocksMoved(time.Hour)
		}
		r.pass(10 * time.Second)
		for _, g := range r.regions {
			g.moveClocks(-time.Hour)
		}
		r.watchSurge(20 * time.Second)
		for _, g := range r.regions {
			g.expectProblem("ahead of the clocks")
			g.expectNoReads()
			if got, given := g.priceNow(crowded); given || g.leader().shards()[0].Refusing == "" {
				r.fail(fmt.Errorf("the %v takes events, or gives %+v", g.id, got))
			}
		}
	})
}

// In an hour the surge's riders have left every window, and in a minute and a half the first. The senders keep the right time.
func TestBothRegionsThatRunAheadGiveNoWrongPrice(t *testing.T) {
	for _, c := range []struct {
		by     time.Duration
		adrift bool // or else a time service that is as wrong confirms the leap
	}{{time.Hour, true}, {time.Hour, false}, {90 * time.Second, true}} {
		withASurge(t, 1, func(r *run, home *region) {
			r.shape.adrift = c.adrift
			for _, g := range r.regions {
				g.restartWithClocksMoved(c.by)
			}
			for range 2 {
				r.watchSurge(15 * time.Second)
				if got, given := home.priceNow(crowded); given && got.Watermark > r.Now() {
					r.fail(fmt.Errorf("%+v is not partial", got))
				}
				leader := home.leader()
				leader.Kill()
				leader.start()
			}
			for _, g := range r.regions {
				g.moveClocks(-c.by)
			}
		})
	}
}

// Every clock is right. One request is enough for every log of both regions.
func TestAfterAnOutageOfBothRegionsPricesArePartialUntilEventsCome(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 2)(s); s.sendEvery, s.cluster.Shards = 24*time.Hour, 2 }, func(r *run, east, west *region) {
		restoreEast, restoreWest := losePowerEverywhere(east, 0), losePowerEverywhere(west, 0)
		r.pass(3 * time.Minute)
		restoreEast()
		restoreWest()
		r.await(r.unhealthy)
		r.expectPartialPrices(true)
		r.crowd(east, crowded, event.RideRequest)
		r.pass(3 * time.Second)
		r.expectPartialPrices(false)

		restoreEast = losePowerEverywhere(east, 0) // the twin sees this outage pass
		r.pass(time.Minute)
		restoreEast()
		r.await(r.unhealthy)
		r.pass(time.Second)
		r.expectPartialPrices(false)
	})
}

func (r *run) expectPartialPrices(want bool) {
	for _, cell := range r.clients.cells {
		if got := r.regions[r.shape.cluster.Home(cell.Zone())].awaitPrice(cell); (r.Now()-got.Watermark >= timing.Partial) != want {
			r.fail(fmt.Errorf("at %d, partial is not %v for %+v", r.Now(), want, got))
		}
	}
}

// Nothing has to be undone, since the logs have not followed. The simulator's judges see that no event is lost.
func TestBothRegionsThatStartedAheadServeAgain(t *testing.T) {
	for by, cut := range map[time.Duration]bool{10 * time.Minute: false, time.Hour: true, 365 * 24 * time.Hour: false} {
		withASurge(t, 1, func(r *run, g *region) {
			r.shape.adrift = true
			heal := done
			if cut {
				heal = cutRegions(g, 0)
			}
			for _, g := range r.regions {
				g.restartWithClocksMoved(by)
			}
			r.watchSurge(10 * time.Second)
			heal()
			for _, g := range r.regions {
				g.expectProblem("nothing has confirmed")
				g.expectTimely()
			}
			for _, g := range r.regions {
				g.moveClocks(-by)
			}
			r.watchSurge(10 * time.Second)
			r.expect(10*time.Second, r.unhealthy)
			g.expectPrice(crowded, 500)
		})
	}
}

// afterALongOutage plays a script once the east is back from 20 minutes in which neither region had power. Nobody sends events.
func afterALongOutage(t *testing.T, script func(r *run, east *region, restoreWest func())) {
	scenario(t, 1, func(s *shape) {
		withWildClocks(s)
		s.adrift, s.sendEvery, s.cluster.Shards = true, 24*time.Hour, 2
	}, func(r *run, east, west *region) {
		restoreEast, restoreWest := losePowerEverywhere(east, 0), losePowerEverywhere(west, 0)
		r.pass(20 * time.Minute)
		restoreEast()
		r.pass(timing.Gone)
		east.expectProblem("nothing has confirmed")
		script(r, east, restoreWest)
	})
}

// One request is enough for every log of both regions.
func TestAnEventConfirmsTheEndOfALongOutage(t *testing.T) {
	afterALongOutage(t, func(r *run, east *region, restoreWest func()) {
		restoreWest()
		r.pass(timing.Stuck)
		r.crowd(east, crowded, event.RideRequest)
		r.expect(30*time.Second, r.unhealthy)
	})
}

// As behind a load balancer, which sends nothing to a node that isn't ready.
func TestALongOutageEndsThoughNothingConfirmsIt(t *testing.T) {
	afterALongOutage(t, func(r *run, _ *region, restoreWest func()) {
		restoreWest()
		r.expect(3*time.Minute, r.unhealthy)
	})
}

// The west may have taken over meanwhile, unheard, under a term of that time.
func TestATakeoverAfterALongOutageGoesByThePresentTime(t *testing.T) {
	afterALongOutage(t, func(r *run, east *region, restoreWest func()) {
		least := zone.TermAt(r.Now())
		command, n, done := &shard.Command{Order: &shardpb.Order{What: takeOverOrder.What, AfterTerm: new(uint32)}, Timeout: timing.Lately}, east.anyNode(), false
		command.Done = func(err error) { done = true; r.fail(err) }
		r.prices.Override(r.Elapsed(), r.Elapsed()+timing.Lately)
		n.Post(n.addr(actor.Orders, 0), command)
		r.pass(timing.Stuck)
		r.crowd(east, crowded, event.RideRequest)
		if r.pass(timing.Gone); !done || zone.Term(command.Term) < least {
			r.fail(fmt.Errorf("the term is %d, and the time of day makes it %d", command.Term, least))
		}
		restoreWest()
	})
}

// takeOverAfter returns the term under which the region then prices every cell.
func (g *region) takeOverAfter(after zone.Term) zone.Term {
	r := g.run
	r.await(g.leaderless)
	for {
		order, done := &shardpb.Order{What: takeOverOrder.What, AfterTerm: new(uint32(after))}, false
		command, n := &shard.Command{Order: order, Timeout: 2 * orderTimeout, Done: func(err error) { done = err == nil }}, g.anyNode()
		r.prices.Override(r.Elapsed(), r.Elapsed()+time.Minute)
		n.Post(n.addr(actor.Orders, 0), command)
		if r.pass(3 * orderTimeout); done {
			g.expectTakeover()
			return zone.Term(command.Term)
		}
	}
}

// An earlier takeover has left the terms a year ahead. The clocks are right at the two that know nothing of each other.
func TestTakeoversAreInOrderOnceTheClocksAreRightAgain(t *testing.T) {
	for _, id := range []event.Region{event.East, event.West} {
		scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
			const year = 365 * 24 * 3600 * 1000
			first, second := r.regions[id], r.regions[id.Twin()]
			r.disorder() // the east takes over from a living twin, so that both know of it
			east.takeOverAfter(zone.TermAt(r.Now() + year))
			heal, restoreSecond := cutRegions(first, 0), losePowerEverywhere(second, 0)
			term := first.takeOverAfter(0)
			restoreFirst := losePowerEverywhere(first, 0)
			r.pass(time.Second)
			restoreSecond()
			second.expectTermDemanded()
			if next := second.takeOverAfter(term); next <= term {
				r.fail(fmt.Errorf("the %v took over under term %d, and then the %v under %d", first.id, term, second.id, next))
			}
			restoreFirst()
			heal()
		})
	}
}

// One region takes over under a term that is a day ahead of the clocks, and dies. The other heard nothing of that.
func TestATermThatTheOperatorCarriesOrdersTwoTakeovers(t *testing.T) {
	withASurge(t, 3, func(r *run, first *region) {
		const ahead = 24 * 3600
		second := first.twin()
		heal, restoreSecond := cutRegions(first, 0), losePowerEverywhere(second, 0)
		term := first.takeOverAfter(zone.TermAt(r.Now() + ahead*1000))
		restoreFirst := losePowerEverywhere(first, 0)
		r.pass(time.Second)
		restoreSecond()
		if next := second.takeOverAfter(term); term < ahead || next <= term {
			r.fail(fmt.Errorf("the terms are %d, and then %d", term, next))
		}
		restoreFirst()
		heal()
	})
}

// The twin's time is carried forward by a monotonic clock, which may be slow or stand still. Seed 846 in short.
func TestWhatASilentTwinOnceAgreedWithHoldsNoLogBack(t *testing.T) {
	suspend := func(g *region) {
		for _, n := range g.nodes {
			n.Suspend(8 * time.Second)
		}
	}
	lose := func(g *region) {
		for _, n := range g.nodes {
			n.Kill()
		}
	}
	for name, befall := range map[string]func(*run, *region){
		"suspended": func(r *run, g *region) {
			lose(g.twin())
			r.pass(time.Second)
			suspend(g)
			r.pass(20 * time.Second)
		},
		"suspended with answers on their way": func(r *run, g *region) {
			heal := cutRegions(g, 0)
			r.pass(timing.Gone) // after which it asks often
			heal()
			r.pass(r.Between(0, timing.Heartbeat))
			suspend(g)
			r.pass(time.Second)
			lose(g.twin())
			r.pass(20 * time.Second)
		},
		"slow": func(r *run, g *region) {
			for _, n := range g.nodes {
				n.Kill()
				n.Drift = -2 * maxDrift
				n.start()
			}
			r.pass(timing.Stuck)
			lose(g.twin())
			r.pass(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(s *shape) { s.wildClocks, s.weather = true, world.Weather{} }, func(r *run, g, _ *region) {
				g.twin().outages++
				befall(r, g)
				if behind := r.Now() - g.closed(); behind > timing.Partial {
					r.fail(fmt.Errorf("commit time is %d ms behind", behind))
				}
				g.twin().outages--
				g.twin().restartWithClocksMoved(0)
			})
		})
	}
}

// Neither has kept a time that the other agreed with, so nothing shows whose clocks are wrong.
func TestARebootedLogRefusesUntilATwinThatIsBehindIsPutRight(t *testing.T) {
	withASurge(t, 1, func(r *run, g *region) {
		putRight := g.meetSlowTwinAfter(g.resumeAfterAPowerCut)
		g.expectProblem("put right the clocks that are wrong")
		g.expectProblem("may lose events")
		putRight()
		r.expect(20*time.Second, r.unhealthy)
	})
}

// Whichever leads, and whichever is the range's last replica. In a cut no twin speaks for the log.
func TestPricesGoOnWithOneNodeDeadAndAnotherBehind(t *testing.T) {
	for i := range 6 {
		withASurge(t, 1, func(r *run, g *region) {
			dead, slow := g.nodes[i%3], g.nodes[(i%3+1+i/3)%3]
			r.crowd(g, crowded+1<<18, event.RideRequest)
			r.pass(time.Second) // its price has only begun to climb
			heal := cutRegions(g, 0)
			dead.Kill()
			slow.ClockError -= time.Hour
			r.watchSurge(20 * time.Second)
			if behind, refusing := r.Now()-g.closed(), g.leader().shards()[0].Refusing; behind > timing.Partial || refusing != "" {
				r.fail(fmt.Errorf("commit time is %d ms behind, and the leader says %q", behind, refusing))
			}
			g.expectPrice(crowded, 500)
			g.expectPrice(crowded+1<<18, 500)
			slow.ClockError += time.Hour
			dead.start()
			heal()
		})
	}
}

// The one clock that the log sides with is not followed anywhere.
func TestALogFollowsNoLeapOfOneClockWhileTheOtherIsBehind(t *testing.T) {
	withASurge(t, 2, func(r *run, g *region) {
		heal := cutRegions(g, 0)
		r.pass(timing.Gone) // after which the twin's word has lapsed
		g.nodes[0].Kill()
		r.pass(timing.Failover)
		g.nodes[1].ClockError -= time.Hour
		g.nodes[2].ClockError += time.Hour
		r.pass(timing.Gone)
		g.expectTimely()
		g.nodes[1].ClockError += time.Hour
		g.nodes[2].ClockError -= time.Hour
		g.nodes[0].start()
		heal()
	})
}
