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
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func quietly(s *shape) {
	s.wildClocks, s.weather, s.sendEvery = false, world.Weather{}, 24*time.Hour
	s.cluster.MaxAge, s.cluster.PriceHistory = time.Hour, time.Hour
}

// newCrowd returns a function that sends a rider in each of the cells to a region's leader, the same each time.
func (r *run) newCrowd(cells []event.Cell) (send func(*region)) {
	return r.newCrowdFrom("crowd", cells)
}

func (r *run) newCrowdFrom(source string, cells []event.Cell) (send func(*region)) {
	var events []event.Event
	var facts []*audit.Fact
	for actor, cell := range cells {
		events = append(events, event.Event{Time: r.Now(), Cell: cell, Kind: event.RideRequest, Actor: uint64(actor)})
		facts = append(facts, r.ledger.Add(events[actor]))
	}
	return func(g *region) {
		r.clients.pending++
		r.attempt(&batch{Span: event.NewSpan(source, 0, events), facts: facts, to: g}, g.leader())
	}
}

// loseCrowd has the owner of the crowded cell lose a crowd, and its prices, which the twin holds. It
// calls meanwhile just before the override, and is not rebuilt until it is no longer spared.
func (r *run) loseCrowd(meanwhile func()) (owner *region) {
	owner = r.regions[r.shape.cluster.Home(crowded.Zone())]
	owner.spared = true
	send := r.newCrowd(slices.Repeat([]event.Cell{crowded}, 100))
	r.After(4*time.Second, func() { send(owner) })
	r.After(7*time.Second, func() {
		r.readEverywhere(owner.twin()) // which binds the owner to what it acknowledged
		meanwhile()
	})
	owner.abandonBehind(8 * time.Second)
	return owner
}

// readEverywhere has the crowded cell's counts and history judged at each of a region's nodes, and returns how many gave counts.
func (r *run) readEverywhere(g *region) (answers int) {
	for _, n := range g.nodes {
		if n.Running() {
			r.readHistory(n, crowded)
			if _, ok := r.readCell(n, crowded, r.Now().Second()+1); ok {
				answers++
			}
		}
	}
	return answers
}

func (r *run) keepReading(g *region, d time.Duration) (answers int) {
	for range d / stride {
		r.pass(stride)
		answers = r.readEverywhere(g)
	}
	return answers
}

func TestAKnownLossIsNotVouchedFor(t *testing.T) {
	scenario(t, 3, quietly, func(r *run, _, _ *region) {
		owner := r.loseCrowd(func() {})
		if r.keepReading(owner, 10*time.Second) == 0 {
			r.fail(errors.New("it gives no counts, though it has counted nothing twice"))
		}
		owner.spared = false
	})
}

// The twin takes the resend for a duplicate, and so its watermark answers for an event that it never ships.
func TestAKnownLossIsNotVouchedForByTheTwinsWatermark(t *testing.T) {
	scenario(t, 3, quietly, func(r *run, east, west *region) {
		send := r.newCrowd([]event.Cell{crowded})
		east.spared = true
		r.After(4*time.Second, func() { send(east) })
		east.abandonBehind(6 * time.Second)
		send(west)
		r.keepReading(east, 5*time.Second)
		east.spared = false
	})
}

func TestAnOverrideInACutVouchesForNothingUntilTheTwinHasAnswered(t *testing.T) {
	scenario(t, 3, quietly, func(r *run, east, _ *region) {
		var heal func()
		owner := r.loseCrowd(func() { heal = cutRegions(east, 0) })
		if r.keepReading(owner, 10*time.Second) == 0 {
			r.fail(errors.New("it gives no counts in the cut"))
		}
		heal()
		r.keepReading(owner, 5*time.Second)
		owner.spared = false
	})
}

func TestARegionThatHasLostEventsLeavesPricingToItsTwin(t *testing.T) {
	scenario(t, 3, quietly, func(r *run, _, _ *region) {
		owner := r.loseCrowd(func() {})
		r.pass(10 * time.Second)
		for _, n := range owner.nodes {
			if got, err := n.Prices.Multiplier(crowded); err == nil {
				r.fail(fmt.Errorf("%s prices without the crowd: %+v", n.Name, got))
			}
		}
		owner.expectDormant(apiv1.DormantRefused)
		owner.twin().insist(takeOverOrder, func() {})
		r.pass(15 * time.Second)
		owner.twin().expectPrice(crowded, r.shape.cluster.Price.Max)
		owner.spared = false
	})
}

func TestARegionThatHasLostEventsStaysRefusedWhileItsTwinIsSilent(t *testing.T) {
	scenario(t, 3, func(s *shape) { quietly(s); s.witness = false }, func(r *run, east, _ *region) {
		owner := r.loseCrowd(func() {})
		r.pass(5 * time.Second)
		heal := cutRegions(east, 0)
		for range 40 {
			owner.order(resumeOrder, func(error) {})
			r.keepReading(owner, time.Second)
			for _, n := range owner.nodes {
				if got, err := n.Prices.Multiplier(crowded); err == nil {
					r.fail(fmt.Errorf("%s prices without the crowd: %+v", n.Name, got))
				}
			}
		}
		owner.expectDormant(apiv1.DormantRefused)
		heal()
		owner.spared = false
	})
}

// awaitVerdict waits until the twin has admitted or refused the region's first log, and calls meanwhile as it does.
func (g *region) awaitVerdict(meanwhile func()) {
	g.run.await(func() error {
		meanwhile()
		if s := g.status().Shards[0]; s.Role != "leader" || s.Resumed || s.Dormant != "" && s.Dormant != apiv1.DormantRefused {
			return fmt.Errorf("the twin has yet to judge the log: %v", s)
		}
		return nil
	})
}

// resumeBehind has a log lose what is committed meanwhile, and go on in a cut on an operator's word: one
// replica was down, one is put on an old copy of its disk, and the third is given up.
func (g *region) resumeBehind(log []*server, meanwhile func()) (heal func()) {
	log[0].Kill()
	old := log[1].copyDisk()
	g.run.pass(3 * time.Second)
	meanwhile()
	g.run.pass(time.Second)
	heal = cutRegions(g, 0)
	log[1].restore(old)
	g.goOnFrom(log, log[:2]...)
	startEmpty(log[2:])
	g.run.pass(timing.Lapse + timing.Stuck)
	g.resume(resumeOrder)
	return heal
}

// With five nodes, some ranges outlive the log's replicas. The twin never had the crowd, so the log can't tell that it is resent.
func TestARangeThatCountedLostEventsDoesNotShowThemTwice(t *testing.T) {
	var refused, named int
	scenario(t, 4, func(s *shape) { quietly(s); s.nodes, s.cluster.Ranges = 5, 4 }, func(r *run, east, west *region) {
		cells := append(slices.Clone(r.clients.cells), crowded)
		heal, send := cutRegions(east, 0), r.newCrowd(cells)
		east.spared = true
		r.After(4*time.Second, func() { send(east) })
		east.abandonBehind(6 * time.Second)
		send(east)
		r.keepReading(east, 5*time.Second)
		for _, n := range east.nodes { // a checkpoint must not forget it
			n.Kill()
			n.start()
			r.keepReading(east, 3*time.Second)
		}
		heal()
		east.awaitVerdict(func() { r.readEverywhere(east) })
		send(east)
		r.keepReading(east, 15*time.Second)
		for _, n := range east.nodes {
			for _, cell := range cells {
				if refusal.ReasonOf(n.State.Read(cell, r.Now().Second()+1, new(replica.Reading))) == refusal.Unsound {
					refused++
				}
			}
		}
		for _, s := range slices.Concat(east.status().Shards, west.status().Shards) {
			if slices.Equal(s.StrayedRegions, []string{"east"}) {
				named++
			} else if len(s.DifferingRanges) > 0 {
				r.fail(fmt.Errorf("ranges differ, and the regions that have strayed are given as %v", s.StrayedRegions))
			}
		}
		east.spared = false
	})
	if refused == 0 || named == 0 {
		t.Errorf("%d reads met a range that had read what its log lost, and %d statuses named its region", refused, named)
	}
}

// The word is true: two of the log's three nodes are gone for good, with some prices that the third never had.
// The range's replicas are on other nodes, and have those prices. No event is lost.
func TestHistoriesAgreeAfterAnOverrideOrStatusSaysSo(t *testing.T) {
	scenario(t, 3, calmRegions(7, 32), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		west, logNodes := east.twin(), east.plan.LogNodes(0)
		inLog := func(name string) bool { return slices.Contains(logNodes, name) }
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
			return !slices.ContainsFunc(east.plan.Ranges[r.shape.cluster.RangeOf(c)].Replicas, inLog)
		})]
		r.clients.closing = true
		r.crowd(east, cell, event.RideRequest)
		r.pass(2 * time.Second)
		heal, stale := cutRegions(east, 0), east.find(logNodes[2])
		stale.Kill()
		r.pass(10 * time.Second)
		east.forfeit()
		for _, name := range logNodes[:2] {
			east.find(name).Kill()
			east.find(name).gone = true
		}
		stale.start()
		heal()
		east.outages--
		defer func() { east.outages++ }()
		r.await(east.leaderless)
		r.pass(60 * time.Second)
		r.await(r.unhealthy)
		listed := func(g *region) (values []rule.Hundredths) {
			for _, n := range g.present() {
				if v, _, err := n.Prices.PriceHistory(r.shape.cluster.RangeOf(cell)); err == nil {
					records, _ := v.Between(cell, 1, r.Now()-20_000, 1000)
					for _, p := range records {
						values = append(values, p.Value)
					}
					break
				}
			}
			return values
		}
		if a, b := listed(east), listed(west); !slices.Equal(a, b) && !east.status().NeedsRebuild {
			r.fail(fmt.Errorf("the histories differ, and status asks for no rebuild: the east has %v, and the west %v", a, b))
		}
	})
}

// As above, but the log has been overridden again, and trimmed past the first loss, before it hears the replicas.
func TestPricesThatAnEarlierOverrideLostAreReportedAfterATrim(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		calmRegions(7, 32)(s)
		s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = time.Second, 0, 512
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, _, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		r.crowd(east, cell, event.RideRequest)
		r.pass(2 * time.Second)
		heal := cutRegions(east, 0)
		log[0].Kill()
		r.pass(10 * time.Second)
		r.Network.Lose = func(msg any) bool { _, report := msg.(*leasepb.Kept); return report }
		for range 2 {
			east.goOnFrom(log, log[0])
			startEmpty(log[1:])
			heal()
			east.awaitVerdict(done)
			r.pass(20 * time.Second)
		}
		if lacking := east.status().Shards[0].LackingPrices; lacking != nil {
			r.fail(errors.New("the log has heard of the loss already"))
		}
		r.Network.Lose = nil
		if r.pass(10 * time.Second); east.status().Shards[0].LackingPrices == nil {
			r.fail(errors.New("status says nothing of the prices that only the east's ranges have"))
		}
		east.spared = false
		release()
	})
}

// apartFromTheLog returns one of the cells whose range has no copy on a node of the log, and the nodes that have one.
func (g *region) apartFromTheLog(cells []event.Cell) (cell event.Cell, holders, log []*server) {
	for _, name := range g.plan.LogNodes(0) {
		log = append(log, g.find(name))
	}
	for _, cell = range cells {
		holders = nil
		for _, name := range g.plan.Holders(g.run.shape.cluster.RangeOf(cell)) {
			holders = append(holders, g.find(name))
		}
		if !slices.ContainsFunc(holders, func(n *server) bool { return slices.Contains(log, n) }) {
			return cell, holders, log
		}
	}
	panic("every range has a copy on a node of the log")
}

// goOnFrom stops a log's other nodes, and has the operator give them up.
func (g *region) goOnFrom(log []*server, survivors ...*server) {
	g.forfeit()
	for _, n := range log {
		n.Reboot()
		n.givenUp = !slices.Contains(survivors, n)
	}
	for _, n := range survivors {
		n.start()
	}
	g.run.await(g.leaderless)
}

func startEmpty(nodes []*server) {
	for _, n := range nodes {
		n.restore(diskCopy{view: n.view})
		n.givenUp = false
		n.start()
	}
}

// saveDormantLife starts a node that has events of a cell to replay, at first with so little memory that it saves even what a dormant log gives it.
func (n *server) saveDormantLife(cell event.Cell) {
	r := n.region.run
	r.pass(time.Second)
	n.maxUnsaved = 4 << 10
	n.start()
	var loadedBytes uint64
	r.await(func() error {
		r.readCell(n, cell, r.Now().Second()) // a few events are counted only once they are read
		saved := func(c *apiv1.RangeCopy) bool {
			if event.Range(c.Range) != r.shape.cluster.RangeOf(cell) {
				return false
			}
			if loadedBytes == 0 {
				loadedBytes = c.CheckpointBytes
			}
			return c.CheckpointWrittenBytes > 0 || c.CheckpointBytes > loadedBytes // a second checkpoint may have written nothing since
		}
		if !slices.ContainsFunc(n.ranges(), saved) {
			return errors.New("the range has not saved the dormant life")
		}
		return nil
	})
	n.Kill()
	n.maxUnsaved = 0
	n.start()
}

// The second override goes on from the nodes that the first gave up. The log has its prices again, but a range that followed it in between does not.
func TestARangeThatFollowedAnotherHistoryIsNotVouchedForByThisOne(t *testing.T) {
	scenario(t, 2, calmRegions(7, 32), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		holders[1].Kill()
		r.newCrowd([]event.Cell{cell})(east)
		r.pass(time.Second)
		log[0].Kill()
		r.crowd(east, cell, event.RideRequest)
		r.pass(7 * time.Second)
		east.goOnFrom(log, log[0])
		holders[1].saveDormantLife(cell)
		r.pass(5 * time.Second)
		east.goOnFrom(log, log[1:]...)
		east.awaitVerdict(func() { r.readHistory(holders[1], cell) })
		for range 20 {
			r.pass(stride)
			r.readHistory(holders[1], cell)
		}
		log[0].givenUp, east.spared = false, false
		log[0].start()
		release()
	})
}

// Only one replica has read the lost entries. It sleeps while it is replaced, and while the others are found equal to the twin's.
func TestAStrayedRangeIsNotClearedByAComparisonThatItMissed(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(7, 32)(s); s.replaceAfter, s.tuning.TrimSlack = 5*time.Second, time.Hour }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		heal, send := cutRegions(east, 0), r.newCrowd([]event.Cell{cell})
		east.spared, r.clients.closing = true, true
		log[0].Kill()
		holders[1].Freeze(15 * time.Second)
		holders[2].Freeze(15 * time.Second)
		r.pass(3 * time.Second)
		send(east)
		r.pass(time.Second)
		east.goOnFrom(log, log[0])
		r.pass(2 * time.Second)
		strayed := holders[0]
		strayed.Freeze(timing.Lapse + time.Minute)
		strayed.do(func() {
			r.every(10*ms, func() { r.readCell(strayed, cell, r.Now().Second()+1) })
		})
		startEmpty(log[1:])
		heal()
		release()
		east.awaitVerdict(done)
		send(east)
		r.pass(70 * time.Second)
		east.spared = false
	})
}

// The range has the twin's copy of an event from a lost entry, and so passes over the echo that offsets the resend. It then differs only in
// what both regions took, which proves nothing while senders keep giving events to both. That is not to be taken for equal.
func TestAStrayedRangeIsNotClearedByAComparisonThatProvedNothing(t *testing.T) {
	scenario(t, 2, noSurges, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		send := r.newCrowd([]event.Cell{cell})
		east.spared, r.clients.closing = true, true
		heal := east.resumeBehind(log, func() { send(west) })
		send(east)
		r.pass(time.Second)
		heal()
		for i := range 20 {
			both := r.newCrowdFrom(fmt.Sprint("both-", i), []event.Cell{cell})
			both(east)
			both(west)
			r.pass(time.Second)
			r.readCell(holders[0], cell, r.Now().Second()+1)
		}
		east.expectAdmitted()
		east.spared = false
		release()
	})
}

// One override undoes another that stayed dormant. The range starts again from its checkpoint, and reads the prices that it had passed over.
func TestARangeThatMissedPricesInADormantLifeReadsThemAfterAll(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		scenario(t, 1, untrimmedRegions, func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			cell, holders, log := east.apartFromTheLog(cells)
			east.spared, r.clients.closing = true, true
			r.crowd(east, cell, event.RideRequest)
			r.pass(time.Second)
			holders[1].Freeze(8 * time.Second)
			log[0].Kill()
			r.pass(7 * time.Second)
			heal := cutRegions(east, 0)
			east.goOnFrom(log, log[0])
			if r.pass(r.shape.checkpointEvery*2 + 3*time.Second); restarts {
				holders[1].Kill()
			}
			east.goOnFrom(log, log[1:]...)
			holders[1].start()
			startEmpty(log[:1])
			heal()
			east.awaitVerdict(func() { r.readHistory(holders[1], cell) })
			release() // the region is spared a rebuild, so its histories must be whole without one
		})
	}
}

// One override undoes another, in a cut, and only prices were lost. So neither the digests nor the twin can show what the range has missed.
func TestARangeThatMissedPricesInAnotherHistoryIsNotClearedByItsCounts(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(7, 32)(s); s.tuning.TrimSlack = time.Hour }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		holders[1].Kill()
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		log[0].Kill()
		r.pass(7 * time.Second)
		heal := cutRegions(east, 0)
		east.goOnFrom(log, log[0])
		holders[1].saveDormantLife(cell)
		r.pass(r.shape.checkpointEvery*2 + 3*time.Second)
		holders[1].Kill() // a checkpoint must not forget it
		east.goOnFrom(log, log[1:]...)
		holders[1].start()
		startEmpty(log[:1])
		heal()
		east.awaitVerdict(func() { r.readHistory(holders[1], cell) })
		for range 20 {
			r.pass(time.Second)
			r.readHistory(holders[1], cell)
		}
		if !east.status().NeedsRebuild {
			r.fail(errors.New("status asks for no rebuild"))
		}
		east.spared = false
		release()
	})
}

func untrimmedRegions(s *shape) { calmRegions(7, 32)(s); s.tuning.TrimSlack = time.Hour }

// noSurges keeps a log from losing a price, for which it would be refused.
func noSurges(s *shape) {
	untrimmedRegions(s)
	s.cluster.Price.Max = rule.Par
}

// expectAdmitted is for scripts that need the regions to be compared, which a refused log never is.
func (g *region) expectAdmitted() {
	if s := g.status().Shards[0]; s.Dormant != "" || s.Resumed {
		g.run.fail(fmt.Errorf("the twin has not admitted the log: %v", s))
	}
}

// As TestAStrayedRangeIsNotClearedByAComparisonThatProvedNothing, but the senders go on giving events to both regions.
func TestStatusReportsARangeThatRefusesItsCounts(t *testing.T) {
	scenario(t, 1, noSurges, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		send := r.newCrowd([]event.Cell{cell})
		east.spared, r.clients.closing = true, true
		heal := east.resumeBehind(log, func() { send(west) })
		send(east)
		r.pass(time.Second)
		heal()
		release()
		for i := range 60 {
			both := r.newCrowdFrom(fmt.Sprint("both-", i), []event.Cell{cell})
			both(east)
			both(west)
			r.pass(time.Second)
		}
		east.expectAdmitted()
		err := holders[0].State.Read(cell, r.Now().Second()+1, new(replica.Reading))
		if status := east.status(); refusal.ReasonOf(err) == refusal.Unsound && !status.NeedsRebuild {
			r.fail(fmt.Errorf("a minute after the heal the range still refuses its counts, and status asks for no rebuild; its problems are %q", status.Problems))
		}
		east.spared = false
	})
}

// As TestARangeThatMissedPricesInAnotherHistoryIsNotClearedByItsCounts, but the replica restarts once more before the heal.
func TestARangeThatMissedPricesRemembersThatThroughARestart(t *testing.T) {
	scenario(t, 1, untrimmedRegions, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		holders[1].Kill()
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		log[0].Kill()
		r.pass(7 * time.Second)
		heal := cutRegions(east, 0)
		east.goOnFrom(log, log[0])
		holders[1].saveDormantLife(cell)
		r.pass(r.shape.checkpointEvery*2 + 3*time.Second)
		east.goOnFrom(log, log[1:]...)
		startEmpty(log[:1])
		r.pass(timing.Lapse + timing.Stuck)
		east.resume(resumeOrder) // so that the range is saved
		r.pass(r.shape.checkpointEvery*2 + 3*time.Second)
		holders[1].Kill()
		holders[1].start()
		heal()
		east.awaitVerdict(func() { r.readHistory(holders[1], cell) })
		for range 30 {
			r.pass(time.Second)
			r.readHistory(holders[1], cell)
		}
		if _, ok := r.readCell(holders[1], cell, r.Now().Second()); !ok {
			r.fail(errors.New("it refuses counts that have been found equal"))
		}
		east.spared = false
		release()
	})
}

// As TestHistoriesAgreeAfterAnOverrideOrStatusSaysSo, but no leader hears the replicas until they have restarted from later checkpoints.
func TestARangeThatKeptLostPricesReportsThemAfterARestart(t *testing.T) {
	scenario(t, 1, calmRegions(7, 32), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		r.crowd(east, cell, event.RideRequest)
		r.pass(2 * time.Second)
		heal := cutRegions(east, 0)
		log[0].Kill()
		r.pass(10 * time.Second)
		r.Network.Lose = func(msg any) bool { _, report := msg.(*leasepb.Kept); return report }
		east.goOnFrom(log, log[0])
		startEmpty(log[1:])
		heal()
		r.pass(r.shape.checkpointEvery*2 + 40*time.Second)
		if lacking := east.status().Shards[0].LackingPrices; lacking != nil {
			r.fail(errors.New("the log has heard of the loss already"))
		}
		for _, n := range holders {
			n.Kill()
			n.start()
		}
		r.Network.Lose = nil
		if r.pass(10 * time.Second); east.status().Shards[0].LackingPrices == nil {
			r.fail(errors.New("status says nothing of the prices that only the east's ranges have"))
		}
		east.spared = false
		release()
	})
}
