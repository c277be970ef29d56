//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// A change of timing gives a seed another story, so those of seeds that failed are scripted here.

func TestAStormThatOnceKeptAReplicaFromRetiring(t *testing.T) {
	if err := runSeed(t, 41000694).Err; err != nil {
		t.Error(err)
	}
}

func (n *server) fellows() []*server {
	return slices.DeleteFunc(n.region.present(), func(other *server) bool { return other == n })
}

// readOften has the judge see each node's count of a cell, at every stage of what happens in d.
func (g *region) readOften(cell event.Cell, d time.Duration) {
	r := g.run
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(10 * ms) {
		for _, n := range g.present() {
			n.do(func() { r.readCell(n, cell, r.Now().Second()+1) })
		}
	}
}

// The leader applies what its followers have saved. What its own disk has is still owed.
func TestAnOverrideDeclaresWhatALeaderAppliedWhileItsDiskHung(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		leader, heal := east.leader(), cutRegions(east, 0)
		abandoned, emptied := leader.fellows()[0], leader.fellows()[1]
		saved := r.crowdOf(3, east, cells[0], event.TripCompleted, r.Now())
		r.pass(time.Second)
		leader.Disk.Hang(time.Second)
		unsaved := r.crowdOf(3, east, cells[0], event.TripCompleted, r.Now())
		r.pass(500 * ms)
		east.noteCopied()
		if east.copied < saved[0].Commit() || unsaved[0].Commit() == 0 {
			r.fail(fmt.Errorf("the acks are at %d and %d, and all is copied up to %d", saved[0].Commit(), unsaved[0].Commit(), east.copied))
		}
		leader.Kill()
		abandoned.Kill()
		emptied.restore(diskCopy{})
		east.forfeitUncopied()
		abandoned.givenUp = true
		leader.start()
		emptied.start()
		release()
		heal()
		east.readOften(cells[0], 40*time.Second)
		abandoned.givenUp = false
		abandoned.start()
	})
}

// Such a log lets nobody publish, so neither order could end.
func TestARegionThatRanAheadRefusesATakeoverAndAResume(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.wildClocks = true }, func(r *run, east, west *region) {
		heal := cutRegions(east, 0)
		r.pass(10 * time.Second)
		for _, n := range east.nodes {
			n.ClockError += time.Hour
		}
		r.await(func() error {
			if east.closed()-r.Now() < 60_000 {
				return errors.New("the log has not followed its clocks")
			}
			return nil
		})
		for _, n := range east.nodes {
			n.ClockError -= time.Hour
		}
		east.spared = true
		r.pass(10 * time.Second)
		var refusals []error
		east.order(resumeOrder, func(err error) { refusals = append(refusals, err) })
		takeOver(west, 0)
		east.order(takeOverOrder, func(err error) { refusals = append(refusals, err) })
		r.pass(2 * orderTimeout)
		if strings.Count(fmt.Sprint(refusals), "time is ahead of the clocks") != 2 {
			r.fail(fmt.Errorf("the orders ended with %v", refusals))
		}
		east.spared = false
		heal()
	})
}

// The twin's watermark has passed the ack, and yet shows nothing of it, since a duplicate is not shipped.
// The log is admitted before it has merged the twin's event again.
func TestADuplicateThatAnOverrideLostLiesInItsGap(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.far, s.tuning.TrimSlack = 200*ms, time.Hour }, func(r *run, east, west *region) {
		cells, release := west.holdStill()
		defer release()
		leader := east.leader()
		stale, emptied := leader.fellows()[0], leader.fellows()[1]
		if stale.Name == east.replicasOf(cells[0])[0] { // a new holder's claim would cross, and the twin would refuse the log
			stale, emptied = emptied, stale
		}
		stale.Kill()
		r.pass(time.Second)
		s := &source{name: "both", routed: true}
		s.facts = append(s.facts, r.ledger.Add(event.Event{Time: r.Now(), Cell: cells[0], Kind: event.TripCompleted}))
		for _, g := range []*region{west, east} {
			r.send(s, 0, 1, g.id)
			west.readOften(cells[0], time.Second)
		}
		leader.Kill()
		emptied.restore(diskCopy{})
		east.forfeit()
		leader.givenUp = true
		stale.start()
		emptied.start()
		east.readOften(cells[0], 40*time.Second)
		if _, _, err := r.ledger.Check(); err == nil && r.ledger.Excuses["duplicate_in_gap"] == 0 {
			r.fail(errors.New("no read was excused"))
		}
		leader.givenUp = false
		leader.start()
	})
}

// Two nodes of three stay down for longer than the limit, after the storm has ended.
func TestRecoveryIsTimedFromTheEndOfAnOutageThatStopsALog(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.replaceAfter = recoverWithin }, func(r *run, east, _ *region) {
		for _, n := range east.nodes[:2] {
			n.Kill()
			east.endOutageLate(n.hold())
		}
	})
}

// An override goes on alone, and can't open on one disk. The other two have gone on too, in a cut, and now need the first for an election.
// The storm's bad disk is on neither side.
func TestTheOperatorEmptiesANodeThatHasOneOfTheTwoHistories(t *testing.T) {
	scenario(t, 1, calmRegions(4, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		replicas := slices.Clone(east.plan.Shards[0].Nodes)
		lone, heal := east.find(replicas[0]), cutRegions(east, 0)
		startOthers := lone.goOnAlone()
		r.pass(5 * time.Second)
		lone.Kill()
		startOthers()
		r.pass(5 * time.Second)
		r.crowdOf(3, east, cells[0], event.TripCompleted, r.Now())
		r.pass(3 * time.Second)
		for _, name := range replicas[1:] {
			east.find(name).Reboot()
		}
		startOthers = lone.goOnAlone()
		lone.start()
		r.pass(5 * time.Second)
		startOthers()
		heal()
		east.bad = east.nodes[slices.IndexFunc(east.nodes, func(n *server) bool { return !slices.Contains(replicas, n.Name) })]
		release()
	})
}

// It used to finish its pass over the files of digests that it had deleted, two at each turn.
func TestAReplicaWithManyDigestsRetiresAtOnce(t *testing.T) {
	scenario(t, 1, manyDigests, func(r *run, east, _ *region) {
		east.addNode()
		r.pass(45 * time.Second)
		leaving := east.find(east.plan.Shards[0].Nodes[1])
		leaving.Kill() // so that a pass over all of them begins
		leaving.start()
		r.pass(time.Second)
		r.await(r.unhealthy)
		east.remove(leaving)
		holds := func(bytes uint64) func() error {
			return func() error {
				if s := leaving.shards(); len(s) > 0 && s[0].DedupeBytes >= bytes {
					return fmt.Errorf("the replica is still there: %v", s)
				}
				return nil
			}
		}
		r.await(holds(1))
		r.expect(2*time.Second, holds(0))
	})
}

// At one block a round trip, the region took no events for minutes.
func TestARebuildOverALongLinkEndsThoughItsDigestsAreInManyBlocks(t *testing.T) {
	scenario(t, 1, func(s *shape) { manyDigests(s); s.far = 80 * ms }, func(r *run, east, _ *region) {
		r.pass(45 * time.Second)
		r.clients.closing = true
		r.pass(3 * time.Second)
		rebuildNeedlessly(east, 0)
		r.pass(5 * time.Second)
		r.expect(time.Minute, r.unhealthy)
	})
}

func manyDigests(s *shape) {
	calmRegions(3, 1)(s)
	s.sendEvery, s.tuning.DedupeBlock, s.vouching = 20*ms, 4, false
}

// Each of two overrides is refused, and one disk has been in both. The earlier leads on two disks, and its rebuild needs the third.
func TestARefusedOverrideThatLostItsOtherVoterJoinsTheEarlierOne(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 150 * ms }, func(r *run, east, _ *region) {
		a, b, c := east.nodes[0], east.nodes[1], east.nodes[2]
		east.spared = true
		c.Kill()
		old := b.copyDisk()
		r.pass(2 * time.Second)
		east.forfeit()
		goOnWithout := func(gone ...*server) {
			b.restore(old)
			for _, n := range east.nodes {
				if n.givenUp = slices.Contains(gone, n); n.givenUp {
					n.Kill()
				} else {
					n.start()
				}
			}
			r.await(east.leaderless)
			r.pass(3 * time.Second)
		}
		goOnWithout(a)
		earlier := b.copyDisk()
		goOnWithout(a, c)
		a.givenUp = false
		a.start()
		r.pass(5 * time.Second)
		a.Kill()
		c.givenUp = false
		b.restore(earlier)
		b.start()
		c.start()
		r.pass(5 * time.Second)
		r.fail(east.leaderless())
		a.start()
		east.spared = false
	})
}

// The home claims all its zones before it has merged the climb. The owner then hands the zone back without having restated its prices.
func TestAMovedZoneThatComesHomeJustAfterAnOutageKeepsItsPrice(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		home := r.regions[r.shape.cluster.Home(crowded.Zone())]
		owner, move := home.twin(), &shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(crowded.Zone())}}
		home.insist(move, func() {})
		owner.awaitPrice(crowded)
		r.await(r.ordersUnfinished)
		restoreHome := losePowerEverywhere(home, 0)
		r.crowd(owner, crowded, event.RideRequest)
		r.askEveryNode(crowded, 15*time.Second)
		restoreOwner := losePowerEverywhere(owner, 0)
		restoreHome()
		r.pass(5 * time.Second)
		home.insist(latestDisksOrder, func() {})
		r.pass(15 * time.Second)
		restoreOwner()
		r.pass(time.Second)
		for _, n := range owner.nodes {
			n.Stall(actor.Prices, 15*time.Second)
		}
		owner.insist(move, func() {})
		r.askEveryNode(crowded, 15*time.Second)
		home.awaitPrice(crowded)
	})
}

// The log may be level with the clocks again by the time that anybody reads the price.
func TestTheJudgeSeesALogRunAheadThoughNobodyReadsThePriceThatItDates(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.wildClocks = true }, func(r *run, _, _ *region) {
		const unread = event.Cell(0x892a100d2c3ffff + 3<<18)
		g := r.regions[r.shape.cluster.Home(unread.Zone())]
		r.priceReads = append(r.priceReads, &priceRead{n: g.nodes[0], id: g.nodes[0].id}) // later reads are judged only after this one
		r.moveAllClocks(800 * ms)
		g.noteClocks()
		r.crowd(g, unread, event.RideRequest)
		r.pass(4 * time.Second)
		read := &priceRead{now: r.Now()}
		for made := range r.made {
			if made.cell == unread && made.published > read.got.Published {
				read.got.Cell, read.got.Version, read.got.Published = unread, made.version, made.published
			}
		}
		if to := r.madeAhead[r.draftOf(&read.got.Quote)]; to == 0 || to > r.Now()+800+skew {
			r.fail(fmt.Errorf("at %d, the logs are thought to have run ahead to %d", r.Now(), to))
		}
		r.moveAllClocks(-800 * ms)
		r.pass(time.Second)
		if latest := r.latestDate(read); latest < read.got.Published {
			r.fail(fmt.Errorf("%+v is held to %d", read.got.Quote, latest))
		}
		if read.got.Cell += 1 << 18; r.latestDate(read) != read.now+lead {
			r.fail(fmt.Errorf("%+v is excused too, though no log that was ahead made it", read.got.Quote))
		}
		r.priceReads = nil
	})
}
