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
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// restartWithin is the target for a restart of a whole region.
const restartWithin = 20 * time.Second

func busyRegions(s *shape) {
	calmRegions(3, 2)(s)
	s.cluster.Shards = 2
	s.sendEvery = 150 * ms
}

// reboot is a clean stop and start of every node, which leaves no marks.
func (g *region) reboot() {
	for _, n := range g.present() {
		n.Reboot()
		n.start()
	}
}

// offer sends a new event to one of a node's logs, and returns the answer. One that is acknowledged is owed like any other.
func (n *server) offer(log event.Shard) error {
	return n.offerEvent(log, event.Event{Time: n.Now(), Cell: n.region.run.clients.cells[0], Kind: event.DriverBusy})
}

func (n *server) offerEvent(log event.Shard, e event.Event) error {
	r := n.region.run
	source, seq := "offer", r.Rand.Uint64()
	if int(log) >= r.shape.cluster.Shards {
		source = event.Spread(source, int(log)+1)
	}
	for event.ShardOf(source, seq, r.shape.cluster.Shards) != log {
		seq = r.Rand.Uint64()
	}
	unanswered := errors.New("no answer")
	answer, send := unanswered, r.ledger.Send([]*audit.Fact{r.ledger.Add(e)}, n.Region, log, r.Elapsed())
	n.Post(n.addr(actor.Log, log), &shard.Append{Spans: []event.Span{event.NewSpan(source, seq, []event.Event{e})}, Done: func(ack shard.Ack, err error) {
		if answer = err; err == nil {
			send.Ack(ack.Commit, r.Now())
		}
	}})
	for end := r.Elapsed() + sendTimeout; answer == unanswered && r.Elapsed() < end; {
		r.pass(10 * ms)
	}
	return answer
}

// refusesEvents says why some log of the region doesn't acknowledge.
func (g *region) refusesEvents() error {
	if !g.led() {
		return fmt.Errorf("a log of the %v has no leader", g.id)
	}
	for _, s := range g.shards() {
		if s.Role != "leader" {
			continue
		}
		if err := g.find(s.Node).offer(event.Shard(s.Shard)); err != nil {
			return fmt.Errorf("%s: %w", s.Node, err)
		}
	}
	return nil
}

// expectDormant wants the first log to have a leader, which refuses events and says what it waits for.
func (g *region) expectDormant(awaited string) {
	g.run.await(g.leaderless)
	g.run.expectDormant(g.present(), awaited)
}

func (r *run) expectDormant(nodes []*server, awaited ...string) {
	for _, n := range nodes {
		for _, s := range n.shards() {
			if s.Shard != 0 || s.Role != "leader" {
				continue
			}
			if err := n.offer(0); refusal.ReasonOf(err) != refusal.Unavailable || !slices.Contains(awaited, s.Dormant) {
				r.fail(fmt.Errorf("not dormant: %s answers an event with %v, and waits for %q, not %q", n.Name, err, s.Dormant, awaited))
			}
			return
		}
	}
	r.fail(errors.New("no leader says what the log waits for"))
}

// resume gives an order that status must have offered, after which the region must take events.
func (g *region) resume(order *shardpb.Order) {
	if advice := fmt.Sprint(g.status().Problems); !strings.Contains(advice, "region resume "+g.id.String()) {
		g.run.fail(fmt.Errorf("status says %s", advice))
	}
	g.insist(order, func() {})
	g.run.expect(5*time.Second, g.refusesEvents)
}

// unattended is scenario with no operator, both without a witness and with one.
func unattended(t *testing.T, script func(r *run, east, west *region)) {
	for _, witness := range []bool{false, true} {
		scenario(t, 1, func(s *shape) { busyRegions(s); s.witness = witness }, func(r *run, east, west *region) {
			east.unattended, west.unattended = true, true
			r.await(r.unwitnessed)
			script(r, east, west)
			r.expect(restartWithin, func() error { return errors.Join(east.refusesEvents(), west.refusesEvents(), r.unpriced()) })
		})
	}
}

func TestAPowerCutWithTheLinkUpNeedsNoOperator(t *testing.T) {
	for _, d := range []time.Duration{time.Second, timing.Lapse + time.Second} {
		unattended(t, func(r *run, east, west *region) {
			restore := losePowerEverywhere(east, 0)
			r.pass(d)
			r.fail(west.refusesEvents())
			restore()
		})
	}
}

func TestARestartOfBothRegionsNeedsNoOperator(t *testing.T) {
	unattended(t, func(r *run, east, west *region) {
		startEast, startWest := losePowerEverywhere(east, 0), losePowerEverywhere(west, 0)
		r.pass(time.Second)
		startEast()
		r.pass(10 * time.Second)
		east.expectDormant(apiv1.DormantTwin)
		if r.readEverywhere(east) == 0 {
			r.fail(errors.New("the dormant region serves no reads"))
		}
		startWest()
	})
}

func TestAnOvernightStopNeedsNoOperator(t *testing.T) {
	unattended(t, func(r *run, _, _ *region) {
		for _, n := range r.nodes() {
			n.Reboot()
		}
		r.pass(8 * time.Hour)
		for _, n := range r.nodes() {
			n.start()
		}
	})
}

func TestAWitnessedDeathNeedsNoOperator(t *testing.T) {
	scenario(t, 2, func(s *shape) { busyRegions(s); s.witness = true }, func(r *run, east, west *region) {
		east.unattended, west.unattended = true, true
		for _, dead := range r.regions {
			r.await(r.unwitnessed)
			restore := losePowerEverywhere(dead, 0)
			r.pass(time.Second)
			r.expect(9*time.Second, r.unpriced)
			r.fail(dead.twin().refusesEvents())
			restore()
			r.expect(restartWithin, dead.refusesEvents)
		}
	})
}

func TestARegionThatCrashesInACutTakesEventsAgain(t *testing.T) {
	unattended(t, func(r *run, east, _ *region) {
		defer cutRegions(east, 0)()
		crashRegion(east, 3*time.Second)
		r.expect(10*time.Second, east.refusesEvents)
	})
}

func TestARegionThatCannotProveItsHistoryInACutWaitsToBeResumed(t *testing.T) {
	const long = timing.Lapse + 2*time.Second
	for name, lapse := range map[string]func(*server){
		"reboot":      func(n *server) { n.Reboot(); n.start() },
		"long crash":  func(n *server) { n.Kill(); n.region.run.After(long, n.start) },
		"long freeze": func(n *server) { n.Freeze(long) },
		"suspension":  func(n *server) { n.Suspend(long) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, busyRegions, func(r *run, east, _ *region) {
				defer cutRegions(east, 0)()
				for _, n := range east.nodes {
					lapse(n)
				}
				r.pass(long + 10*time.Second)
				east.expectDormant(apiv1.DormantTwin)
				east.resume(resumeOrder)
				r.pass(3 * time.Second)
			})
		})
	}
}

// LOG-3. The twin has given out watermarks that the survivor never heard of, and its clock is behind them.
func TestAnOverrideInACutCommitsPastEveryWatermark(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		survivor := east.nodes[0]
		survivor.Kill()
		r.pass(20 * time.Second)
		end := survivor.goOnInCut(15 * time.Second)
		survivor.start()
		r.pass(8 * time.Second)
		east.expectDormant(apiv1.DormantSettling)
		r.pass(timing.Lapse)
		east.expectDormant(apiv1.DormantVoters)
		end()
	})
}

// One replica is down for 40 s. The other two are lost in a cut, and the operator goes on from that one, under clocks that
// are behind the watermarks given out. No event had been sent, so the twin admits the log, and what it acknowledges next is owed.
func TestEventsAcknowledgedAfterAnOverrideInACutAreKept(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery, s.tuning.TrimSlack = 24*time.Hour, time.Hour }, func(r *run, east, _ *region) {
		const slowBy = time.Minute
		survivor, lost := east.nodes[0], east.nodes[1:]
		survivor.Kill()
		r.pass(40 * time.Second)
		heal := cutRegions(east, 0)
		r.pass(10 * time.Second) // the east's own watermark moves on
		for _, n := range lost {
			n.Kill()
		}
		east.moveClocks(-slowBy)
		east.goOnFrom(east.nodes, survivor)
		startEmpty(lost)
		r.pass(timing.Lapse + 2*time.Second)
		east.expectDormant(apiv1.DormantTwin)
		east.order(resumeOrder, func(err error) {
			if refusal.ReasonOf(err) != refusal.Invalid {
				r.fail(fmt.Errorf("not dormant: a minority answers a resume with %v", err))
			}
		})
		r.pass(2 * orderTimeout)
		heal()
		for range 40 {
			r.pass(stride)
			_ = east.refusesEvents() // the recount holds an acknowledgement against the watermarks
		}
		east.moveClocks(slowBy) // so long a step begins another life, which waits again
		r.expect(timing.Lapse+restartWithin, east.refusesEvents)
		if r.await(r.unhealthy); east.startedOver {
			r.fail(errors.New("a log that had lost nothing was rebuilt"))
		}
	})
}

// LOG-35. The abandoned nodes had dropped the survivor from their log, so they can elect a leader without it.
func TestAbandonedNodesThatReturnApartAcknowledgeNothing(t *testing.T) {
	for _, hearTwin := range []bool{false, true} {
		scenario(t, 1, func(s *shape) {
			calmRegions(7, 1)(s)
			s.sendEvery = 24 * time.Hour
			s.replaceAfter = 5 * time.Second
			s.tuning.TrimSlack = time.Hour
		}, func(r *run, east, _ *region) {
			survivor := east.find(east.plan.Shards[0].Nodes[2])
			survivor.Kill()
			r.pass(20 * time.Second)
			release := survivor.goOnAlone()
			survivor.start()
			abandoned := slices.DeleteFunc(east.present(), func(n *server) bool { return !n.givenUp })
			for _, n := range abandoned {
				n.gone = true // so the operator removes them
			}
			release()
			r.await(east.refusesEvents)
			apart := func(m *world.Machine) bool { return slices.Contains(abandoned, east.find(m.Name)) }
			defer r.Network.Sever(func(from, to *world.Machine) bool {
				return apart(from) != apart(to) && (!hearTwin || !acrossLink(from, to))
			})()
			for _, n := range abandoned {
				n.boot()
				defer n.Kill()
			}
			for range 2 { // before and after any wait of theirs could have ended
				r.pass(timing.Lapse * 2 / 3)
				r.expectDormant(abandoned, apiv1.DormantTwin, apiv1.DormantRefused)
			}
		})
	}
}

// PRICE-12. Neither override knows of the other, and the second reads the earlier time.
func TestOverridesInOneCutKeepEpochsInOrder(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmWithWitness(s); s.sendEvery = 24 * time.Hour }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		first := east.awaitPrice(cells[0])
		heal := cutRegions(east, 0)
		r.pass(5 * time.Second) // the witness exempts both regions
		for i, slowBy := range []time.Duration{0, time.Hour} {
			sole := east.nodes[i]
			sole.ClockError -= slowBy
			east.goOnFrom(east.nodes, sole)
			r.pass(timing.Lapse)
			east.order(resumeOrder, func(error) {})
			r.askEveryNode(cells[0], 3*time.Second)
			if got, given := east.priceNow(cells[0]); given {
				r.fail(fmt.Errorf("not dormant: a lone survivor gives %+v", got))
			}
			sole.ClockError += slowBy
		}
		startEmpty([]*server{east.nodes[0], east.nodes[2]})
		release()
		heal()
		if last := east.awaitPrice(cells[0]); last.Epoch <= first.Epoch {
			r.fail(fmt.Errorf("went back: the epoch was %#x, and is %#x", first.Epoch, last.Epoch))
		}
	})
}

// STATE-18. The operator's word lets the log go on from the later disk, which some ranges can't follow.
// So it stays dormant, and the restore can be done again without forgetting anything.
func TestALaterDiskCostsNoRangeThoughAnotherNodeIsAbandoned(t *testing.T) {
	scenario(t, 2, fiveThatTrim(1), func(r *run, east, _ *region) {
		stray, restoreAgain := east.restoreMixedDisks()
		voters := east.plan.Shards[0].Nodes
		lost := east.find(voters[slices.IndexFunc(voters, func(name string) bool { return name != stray.Name })])
		lost.givenUp = true
		lost.Kill()
		r.pass(timing.Lapse + 15*time.Second)
		east.expectDormant(apiv1.DormantTwin)
		for range 100 { // the ranges try their checkpoints again and again
			if advice := fmt.Sprint(east.status().Problems); !strings.Contains(advice, "backup") {
				r.fail(fmt.Errorf("status says %s, with %v", advice, east.status().Ranges))
			}
			r.pass(30 * ms)
		}
		lost.givenUp = false
		restoreAgain()
	})
}

// STATE-18. A log that starts over needs no checkpoint, so the later disk wins the election, and the restored replicas take its history.
func TestALaterDiskThatHadStartedOverCostsOnlyAnotherRestore(t *testing.T) {
	scenario(t, 2, fiveThatTrim(1), func(r *run, east, _ *region) {
		east.spared = true
		r.After(20*time.Second, func() {
			east.order(drainOrder, func(error) { east.order(startOverOrder, func(error) {}) })
		})
		_, restoreAgain := east.restoreMixedDisks()
		r.pass(timing.Lapse)
		for _, g := range r.regions {
			if g.refusesEvents() == nil {
				r.fail(fmt.Errorf("not dormant: the %v takes events, and its log is %s", g.id, g.status().Shards[0].Pairing))
			}
		}
		if advice := fmt.Sprint(east.status().Problems); !strings.Contains(advice, "backup") {
			r.fail(fmt.Errorf("status says %s", advice))
		}
		restoreAgain()
		east.spared = false
	})
}

// restoreMixedDisks starts a restored region with a replica of its first log on its later disk.
func (g *region) restoreMixedDisks() (stray *server, restoreAgain func()) {
	r := g.run
	r.pass(15 * time.Second)
	stray = g.find(g.plan.Shards[0].Nodes[0])
	later := g.restoreAfter(10 * time.Second)
	backup := g.copyEveryDisk()
	g.bad = stray
	stray.restore(later[stray])
	r.pass(15 * time.Second)
	return stray, func() {
		g.twin().wipe()
		for _, n := range g.present() {
			n.restore(backup[n])
		}
		r.pass(time.Second) // no message outlasts a restore
		for _, n := range r.nodes() {
			n.start()
		}
	}
}

// Only A and B have the events of a cut. The twin has heard of none, so it would admit a log that C and an old copy of B had elected.
func TestTheTwinIsNoSubstituteForTheOnlyDiskThatHasEverything(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery, s.tuning.TrimSlack = 40*ms, time.Hour }, func(r *run, east, _ *region) {
		a, b, c := east.nodes[2], east.nodes[0], east.nodes[1]
		heal := cutRegions(east, 0)
		r.pass(time.Second)
		c.Kill()
		old := b.copyDisk()
		r.pass(3 * time.Second)
		a.Kill()
		b.restore(old)
		b.start()
		c.start()
		heal()
		r.pass(10 * time.Second)
		_, _, err := r.ledger.Check()
		r.fail(err)
		a.start()
	})
}

// The survivor used to name the old twin's life under the new pair while the rebuild's entry was
// being committed. The witness then refused the new twin, as a life that had been replaced, for good.
func TestTheWitnessSupportsARegionThatWasRebuiltAfterARestart(t *testing.T) {
	scenario(t, 1, calmWithWitness, func(r *run, east, west *region) {
		east.reboot()
		r.await(east.refusesEvents)
		for _, n := range west.nodes {
			n.Disk.Latency = 200 * ms
		}
		loseRegion(east, 0)()
		r.pass(15 * time.Second)
		for _, n := range west.nodes {
			n.Disk.Latency = r.shape.disk
		}
	})
}

// The twin has heard of none of the last events, so only the disks can keep them.
func TestAPowerCutInACutLosesNothing(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		heal := cutRegions(east, 0)
		r.pass(10 * time.Second)
		losePowerEverywhere(east, 0)()
		r.pass(time.Second)
		heal()
	})
}

// The west has just woken, so its log's time is still that of its suspension, before the east's last acknowledgements.
func TestAGapCoversWhatWasLostWhileTheTwinWasSuspended(t *testing.T) {
	scenario(t, 3, busyRegions, func(r *run, east, west *region) {
		for _, n := range west.nodes {
			n.Suspend(10 * time.Second)
		}
		r.pass(6 * time.Second)
		r.ledger.LoseRegion(east.id, r.Elapsed())
		east.wipe()
		east.reboot()
		r.pass(20 * time.Second)
	})
}

// As above, but the west's log is slow to follow so long a leap.
func TestAGapCoversWhatWasLostWhileTheTwinWasDown(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.adrift = true }, func(r *run, east, west *region) {
		startWest := losePowerEverywhere(west, 0)
		r.pass(20 * time.Minute)
		r.fail(east.refusesEvents())
		loseRegion(east, 0)()
		startWest()
	})
}

// To the region's own machines the two are alike, and only the twin's clocks tell them apart.
func TestAStepOfARegionsClocksEndsNoLifeButAPauseAsLongDoes(t *testing.T) {
	const long = 90 * time.Second
	for _, paused := range []bool{false, true} {
		scenario(t, 2, withWildClocks, func(r *run, east, _ *region) {
			before := east.leader().shards()[0].Life
			if paused {
				for _, n := range east.nodes {
					n.Suspend(long)
				}
				r.pass(long)
			} else {
				east.moveClocks(long)
				defer east.moveClocks(-long)
			}
			r.pass(timing.Gone)
			if after := east.leader().shards()[0].Life; (after != before) != paused {
				r.fail(fmt.Errorf("paused is %t, and life %s was followed by %s", paused, before, after))
			}
		})
	}
}
