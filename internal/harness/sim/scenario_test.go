//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

// scenario plays a script under a few seeds, on three nodes a region and one shard.
// Afterwards the usual checks apply.
func scenario(t *testing.T, seeds uint64, bend func(*shape), script func(r *run, east, west *region)) {
	for seed := range seeds {
		if err := playScenario(t, seed, bend, script); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func playScenario(t *testing.T, seed uint64, bend func(*shape), script func(r *run, east, west *region)) error {
	cryptotest.SetGlobalRandom(t, seed)
	return play(seed, transcript(), func(s *shape) {
		s.nodes, s.logReplicas, s.cluster.Shards, s.longCut, s.repeats = 3, 0, 1, 0, false
		bend(s)
	}, func(r *run) {
		r.await(r.unhealthy)
		r.pass(time.Second)
		script(r, r.regions[event.East], r.regions[event.West])
	}).Err
}

func asDrawn(*shape) {}

// expect fails the run unless all is well within d.
func (r *run) expect(d time.Duration, amiss func() error) {
	deadline := r.Elapsed() + d
	if r.await(amiss); r.Elapsed() > deadline {
		r.fail(fmt.Errorf("that took %v more than the %v allowed", r.Elapsed()-deadline, d))
	}
}

func (g *region) leaderless() error {
	if g.leader() == nil {
		return errors.New("no leader")
	}
	return nil
}

// C is down, A and B acknowledge, both die, and only C and an old copy of B start.
func TestLogWaitsForTheOnlyDiskThatHasEverything(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		a, b, c := east.nodes[0], east.nodes[1], east.nodes[2]
		c.Kill()
		old := b.copyDisk()
		r.pass(3 * time.Second)
		a.Kill()
		b.restore(old)
		b.start()
		c.start()
		for range 40 {
			if r.pass(stride); east.leader() != nil {
				r.fail(errors.New("B and C elected a leader"))
			}
		}
		if !slices.Contains(slices.Concat(b.shards()[0].WaitingFor, c.shards()[0].WaitingFor), a.Name) {
			r.fail(fmt.Errorf("status doesn't name %s: %v", a.Name, east.shards()))
		}
		a.start()
	})
}

// As above, but C is only cut off. It is still a voter, so B's vote alone would elect it.
func TestAnOldDiskElectsNoVoterThatWasCutOff(t *testing.T) {
	scenario(t, 4, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery, s.tuning.TrimSlack = 40*ms, time.Hour }, func(r *run, east, _ *region) {
		a := east.leader()
		others := slices.DeleteFunc(east.present(), func(n *server) bool { return n == a })
		b, c := others[0], others[1]
		old := b.copyDisk()
		heal := r.Network.Sever(func(from, to *world.Machine) bool { return from == c.Machine || to == c.Machine })
		defer cutRegions(east, 0)() // or the twin would say that something is missing
		r.pass(3 * time.Second)
		a.Kill()
		b.restore(old)
		b.start()
		heal()
		for range 200 { // a loss must be read before its prices go wrong, which ends the run
			for _, n := range others {
				for _, cell := range r.clients.cells {
					n.do(func() { r.readCell(n, cell, r.Now().Second()+1) })
				}
			}
			r.pass(50 * ms)
		}
		_, _, err := r.ledger.Check() // now, since A would not survive meeting another history
		if r.fail(err); east.leader() != nil {
			r.fail(errors.New("B and C elected a leader"))
		}
		r.pass(stride)
		a.start()
	})
}

// The two voters that still ran had every committed entry between them, and
// the log waited for an operator all the same.
func TestMoveOutlivesTheLeavingNodeAndARestart(t *testing.T) {
	for other := range 3 {
		scenario(t, 2, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
			east.addNode()
			r.pass(2 * time.Second)
			leaving := east.leader() // which keeps its vote until it has handed over
			east.remove(leaving)
			r.await(func() error {
				if voters := leaving.shards()[0].Voters; len(voters) != 4 {
					return fmt.Errorf("the voters are %v", voters)
				}
				return nil
			})
			r.pass(500 * ms)
			restarted := slices.DeleteFunc(east.present(), func(n *server) bool { return n == leaving })[other]
			leaving.Kill()
			restarted.restore(diskCopy{view: restarted.view})
			restarted.start()
			r.expect(5*time.Second, east.leaderless)
			leaving.start()
		})
	}
}

// Two candidates with equal logs used to refuse each other, time out together, and do it again.
func TestReplicasThatStartTogetherElectPromptly(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.local, s.disk = 5*ms, 30*ms }, func(r *run, east, _ *region) {
		for range 10 {
			for _, n := range east.nodes {
				n.Kill()
				n.start()
			}
			r.expect(2*time.Second, east.leaderless)
		}
	})
}

// Each takeover used to put the terms further ahead of the clock, which is all
// that can order two regions that never hear of each other's.
func TestRegionsThatDieInTurnKeepEpochsInOrder(t *testing.T) {
	scenario(t, 2, func(s *shape) { s.weather.StraggleFor = 0 }, func(r *run, east, west *region) {
		heal := cutRegions(east, 0)
		for _, dead := range []*region{east, east, west, east} {
			takeOver(dead, 0)
			r.await(func() error {
				if r.storm.takingOver {
					return errors.New("the takeover is unfinished")
				}
				return r.unpriced()
			})
			r.pass(time.Second)
		}
		heal()
	})
}

// An elector used to take up an override's lineage on pledging. If the candidate
// then failed to win, it heard of that lineage and deleted the best log there was.
func TestOverrideWhoseCandidateDiesLosesNothing(t *testing.T) {
	scenario(t, 6, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		lost, ahead, behind := east.nodes[0], east.nodes[1], east.nodes[2]
		behind.Kill()
		r.pass(2 * time.Second)
		lost.gone = true
		lost.Kill()
		behind.start()
		ahead.Kill()
		ahead.start()
		r.pass(500 * ms)
		ahead.Disk.Latency, ahead.Disk.FailSyncs = 100*ms, 1 // the sync of its own pledge
		r.await(east.leaderless)
		ahead.Disk.Latency = r.shape.disk
	})
}

// After such an override a region may accept again what it had merged. Its twin,
// which had trimmed its own copy, used to stop each time it tried to compare them.
func TestOverrideThatLosesDataSparesTheTwin(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		s.sendEvery, s.resend, s.checkpointEvery, s.cluster.MaxAge = 40*ms, 1, time.Second, time.Hour
		s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = 0, 512
	}, func(r *run, east, _ *region) {
		stale := east.nodes[0]
		stale.Kill()
		r.pass(8 * time.Second)
		east.forfeit()
		for _, n := range east.nodes[1:] {
			n.Kill()
			n.givenUp = true
		}
		stale.start()
		r.await(east.leaderless)
		for _, n := range east.nodes[1:] {
			n.givenUp = false
			n.start()
		}
		if r.pass(10 * time.Second); r.Reached["log: the log replica stopped, and will start again"] > 0 {
			r.fail(errors.New("a replica stopped"))
		}
	})
}

// A holder that was asked to yield used to bid again at once. When both renewals
// fell in one entry it kept the range, was asked again, and never published.
func TestLeaseGoesBackToThePreferredReplica(t *testing.T) {
	scenario(t, 6, func(s *shape) {
		s.cluster.Lease, s.cluster.Ranges, s.sendEvery, s.tuning.CloseEvery = time.Second, 1, time.Minute, 200*ms
	}, func(r *run, east, _ *region) {
		for range 4 {
			preferred := east.find(east.plan.Ranges[0].Replicas[0])
			preferred.Freeze(2 * time.Second)
			r.pass(2 * time.Second)
			r.await(func() error {
				if r.expect(time.Second, r.unpriced); preferred.RangeStatus()[0].PublisherTerm == 0 {
					return errors.New("the preferred replica has no lease")
				}
				return nil
			})
		}
	})
}

func TestCutOutlastsTheAgeLimitAndEveryWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 17 minutes")
	}
	scenario(t, 1, func(s *shape) { s.cluster.MaxAge, s.cluster.Ranges, s.sendEvery = 5*time.Second, 1, 600*ms }, func(r *run, east, _ *region) {
		heal := cutRegions(east, 0)
		r.pass(17 * time.Minute)
		heal()
	})
}

// Identities are forgotten a block at a time, and here a block has its real size.
func TestCutOutlastsTheAgeOfABlockOfIdentities(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		s.cluster.MaxAge, s.cluster.MaxAhead, s.cluster.Ranges, s.sendEvery = 5*time.Second, time.Second, 1, 600*ms
		s.tuning.DedupeBlock = 0
	}, func(r *run, east, west *region) {
		heal := cutRegions(east, 0)
		s := &source{name: "block"}
		for i := range 9000 {
			s.facts = append(s.facts, r.ledger.Add(event.Event{Time: r.Now(), Cell: r.clients.cells[0], Kind: event.DriverBusy}))
			if r.send(s, i, i+1, east.id); i < 10 {
				r.send(s, i, i+1, west.id)
			}
			if i%100 == 0 {
				r.pass(50 * ms)
			}
		}
		r.pass(130 * time.Second)
		heal()
	})
}

// Both lives of a region used to count their terms from the same number, so Raft
// took the entries on a disk from the first for those of the second.
func TestDiskFromALostRegionIsRefused(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.tuning.TrimSlack = time.Minute }, func(r *run, east, _ *region) {
		r.pass(10 * time.Second)
		n := world.Pick(r.World, east.nodes...)
		old := diskCopy{image: n.Disk.Copy()}
		loseRegion(east, 0)()
		r.await(r.unhealthy)
		n.restore(old)
		n.start()
	})
}

func TestLostRegionIsRebuiltUnderLoad(t *testing.T) {
	scenario(t, 3, asDrawn, func(r *run, east, west *region) {
		r.pass(10 * time.Second) // so that the logs have been trimmed
		loseRegion(world.Pick(r.World, east, west), 0)()
	})
}

// A disk from before its log moved names only voters that are gone. When they were
// abandoned it used to elect itself, beside the replicas that had the real log.
func TestOverrideAsksWhereTheLogWent(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		stale, first := east.nodes[0], slices.Clone(east.nodes[1:])
		old := stale.copyDisk()
		for _, n := range first {
			east.addNode()
			r.pass(2 * time.Second)
			r.await(r.unhealthy)
			east.remove(n)
			r.await(func() error {
				if !n.gone {
					return fmt.Errorf("%s is still there", n.Name)
				}
				return r.unhealthy()
			})
		}
		east.outages++ // so that it keeps its old plan too
		stale.restore(old)
		stale.start()
		r.pass(5 * time.Second) // the operator abandons those that it waits for
		if r.Reached["override"] == 0 || stale.shards()[0].Role == "leader" {
			r.fail(fmt.Errorf("after %d overrides: %v", r.Reached["override"], east.shards()))
		}
		east.outages--
	})
}

// It used to empty its log again at each dismissal, and so was never idle enough to retire.
func TestANodeWithASlowDiskCanBeRemoved(t *testing.T) {
	scenario(t, 3, asDrawn, func(r *run, east, _ *region) {
		slow := east.nodes[1]
		east.addNode()
		r.pass(2 * time.Second)
		r.await(r.unhealthy)
		slow.Disk.Latency = 2 * time.Second
		east.remove(slow)
		r.await(func() error {
			if !slow.gone {
				return fmt.Errorf("%s is still there", slow.Name)
			}
			return nil
		})
	})
}

// The leader's last reading of a clock that had just been put right used to
// second the next wrong one, and commit time went an hour ahead.
func TestClocksThatAreWrongInTurnAreNoMajority(t *testing.T) {
	scenario(t, 2, asDrawn, func(r *run, east, _ *region) {
		for i := range 12 {
			n := east.nodes[i%len(east.nodes)]
			n.ClockError += time.Hour
			r.pass(r.Between(500*ms, 3*time.Second))
			n.ClockError -= time.Hour
		}
		if ahead := east.closed() - r.Now(); ahead > 1000 {
			r.fail(fmt.Errorf("commit time is %d ms ahead", ahead))
		}
	})
}

// A disk from just after an override may name no voter but itself. It used to
// elect itself unasked, and acknowledge events beside the real log.
func TestSoleVoterOnAnOldDiskAsksTheOthers(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		sole := east.leader()
		others := slices.DeleteFunc(slices.Clone(east.nodes), func(n *server) bool { return n == sole })
		for _, n := range others {
			n.givenUp = true
			n.Kill()
		}
		r.pass(3 * time.Second)
		r.await(east.leaderless)
		r.pass(time.Second)
		old := sole.copyDisk()
		for _, n := range others {
			n.givenUp = false
			n.start()
		}
		r.await(r.unhealthy)
		r.pass(3 * time.Second)
		for _, n := range others {
			n.Kill()
		}
		sole.restore(old)
		sole.start()
		if r.pass(5 * time.Second); east.leader() != nil {
			r.fail(errors.New("it elected itself"))
		}
		for _, n := range others {
			n.start()
		}
	})
}

// Terms used to be kept apart only by counting overrides, and here both are the first.
func TestOverridesThatKnowNothingOfEachOtherShareNoEpoch(t *testing.T) {
	scenario(t, 3, asDrawn, func(r *run, east, _ *region) {
		east.forfeit()
		east.outages++ // so that the plan stays as it is
		east.spared = true
		for _, n := range east.nodes {
			n.Kill()
			n.givenUp = true
		}
		for _, sole := range east.nodes[:2] {
			sole.givenUp = false
			sole.start()
			r.await(east.leaderless)
			r.pass(8 * time.Second)
			sole.Kill()
			sole.givenUp = true
		}
		east.outages--
		east.spared = false
		for _, n := range east.nodes {
			n.givenUp = false
			n.start()
		}
	})
}

// Seed 426782. The abandoned replicas deleted their logs at the news of the override, and then the
// sole voter's went back too. All three refused every candidate, and status gave no reason.
func TestOverrideOfEntriesThatNoDiskHoldsAnyMore(t *testing.T) {
	scenario(t, 3, asDrawn, func(r *run, east, _ *region) {
		east.forfeit()
		east.spared = true
		east.outages++ // so that the plan stays as it is
		sole, others := east.nodes[0], east.nodes[1:]
		old := sole.copyDisk()
		r.pass(2 * time.Second)
		sole.Kill()
		r.await(east.leaderless) // so that theirs are the longer logs
		r.pass(time.Second)
		for _, n := range others {
			n.Kill()
			n.givenUp = true
			r.pass(time.Second)
		}
		sole.start()
		r.await(east.leaderless)
		var heals []func()
		for i, n := range others { // each is cut off on hearing the news, before it can copy the log
			told := func() bool {
				return r.Reached["log: the log went on without this replica; starting it again from nothing"] > i
			}
			heals = append(heals, r.Network.Sever(func(from, to *world.Machine) bool { return told() && (from == n.Machine || to == n.Machine) }))
			n.givenUp = false
			n.start()
			r.await(func() error {
				if !told() {
					return fmt.Errorf("%s has not heard of the override", n.Name)
				}
				return nil
			})
		}
		r.pass(time.Second)
		sole.restore(old)
		sole.start()
		for _, heal := range heals {
			heal()
		}
		if r.await(east.leaderless); r.Reached["lost entries given up"] == 0 {
			r.fail(errors.New("the log went on unasked"))
		}
		east.outages--
		east.spared = false
	})
}

// What a sole voter committed is on no other disk. When that one went back, the
// next election took no notice, and the terms that it had lost were used again.
func TestSoleVoterThatLosesItsEntriesSharesNoEpoch(t *testing.T) {
	scenario(t, 3, asDrawn, func(r *run, east, _ *region) {
		east.forfeit()
		sole := east.nodes[0]
		east.outages++ // so that the plan stays as it is
		for _, n := range east.nodes {
			n.Kill()
			n.givenUp = n != sole
		}
		sole.start()
		r.await(east.leaderless)
		old := sole.copyDisk()
		r.pass(8 * time.Second)
		sole.restore(old)
		east.outages--
		for _, n := range east.nodes {
			n.givenUp = false
			n.start()
		}
	})
}
