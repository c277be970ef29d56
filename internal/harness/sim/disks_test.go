//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// smallDisks has a steady stream of events, short windows, and a reserve to scale.
func smallDisks(s *shape) {
	s.sendEvery, s.checkpointEvery, s.replaceAfter, s.disk = 40*ms, time.Second, 3*time.Second, 5*ms
	s.cluster.Ranges, s.cluster.MaxAge, s.cluster.MaxAhead, s.cluster.History = 3, 5*time.Second, time.Second, 20*time.Second
	s.tuning.TrimSlack, s.tuning.DiskReserve = time.Second, 128<<10
	s.tuning.Log.SegmentBytes, s.tuning.Log.SpareBytes = 4<<10, 16<<10
}

// untrimmed says so unless every log replica that runs on those nodes has been trimmed to within the last 15 s.
func (r *run) untrimmed(nodes ...*server) (err error) {
	for _, n := range nodes {
		for _, s := range n.shards() {
			if kept := time.Duration(s.ClosedMs-s.TrimmedMs) * ms; kept > 15*time.Second {
				err = errors.Join(err, fmt.Errorf("%s keeps %v of its log, in %d bytes", n.Name, kept, s.LogBytes))
			}
		}
	}
	return err
}

func TestLogsAreTrimmedWhileOneNodeOfThreeIsDown(t *testing.T) {
	for victim := range 3 {
		scenario(t, 2, smallDisks, func(r *run, east, _ *region) {
			r.pass(5 * time.Second)
			down := east.nodes[victim]
			down.Kill()
			r.pass(30 * time.Second)
			r.fail(r.untrimmed(east.nodes...))
			down.start()
		})
	}
}

// The node that returns has only checkpoints that the log has left behind.
func TestLogsTrimmedWhileANodeIsDownSurviveTheLossOfADisk(t *testing.T) {
	for victim := range 3 {
		scenario(t, 2, smallDisks, func(r *run, east, _ *region) {
			down, wiped := east.nodes[victim], east.nodes[(victim+1)%3]
			down.Kill()
			r.pass(20 * time.Second)
			r.fail(r.untrimmed(east.nodes...))
			for _, n := range east.nodes {
				n.LosePower()
			}
			wiped.restore(diskCopy{})
			for _, n := range east.nodes {
				n.start()
			}
		})
	}
}

func TestLogsAreTrimmedWhileOneNodeOfThreeCannotSave(t *testing.T) {
	for victim := range 3 {
		scenario(t, 2, smallDisks, func(r *run, east, _ *region) {
			full := east.nodes[victim]
			full.Disk.Full = true
			r.pass(30 * time.Second)
			r.fail(r.untrimmed(east.nodes...))
			full.Disk.Full = false
		})
	}
}

// holds says so if the plan gives n any data.
func (g *region) holds(n *server) error {
	for i := range g.plan.Ranges {
		if placed := g.plan.Ranges[i]; slices.Contains(slices.Concat(placed.Replicas, placed.Keepers), n.Name) {
			return fmt.Errorf("%s has range %d", n.Name, i)
		}
	}
	if slices.Contains(g.plan.LogNodes(0), n.Name) {
		return fmt.Errorf("%s has a replica of the log", n.Name)
	}
	return nil
}

var brokenDisks = map[string]func(n *server, broken bool){
	"full": func(n *server, broken bool) { n.Disk.Full = broken },
	"failing": func(n *server, broken bool) {
		if n.Disk.FailSyncs = 0; broken {
			n.Disk.FailSyncs = 1 << 30
		}
	},
}

func TestANodeThatCannotSaveIsReplaced(t *testing.T) {
	for name, setBroken := range brokenDisks {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(s *shape) { smallDisks(s); s.nodes = 4 }, func(r *run, east, _ *region) {
				n := east.leader()
				setBroken(n, true)
				r.expect(30*time.Second, func() error { return east.holds(n) })
				setBroken(n, false)
			})
		})
	}
}

func (g *region) lists(n *server) error {
	if _, member := g.plan.Member(n.Name); member {
		return fmt.Errorf("%s is still a member", n.Name)
	}
	return nil
}

func TestANodeWithABrokenDiskCanBeRemoved(t *testing.T) {
	for name, setBroken := range brokenDisks {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(s *shape) { s.nodes, s.replaceAfter = 4, time.Hour }, func(r *run, east, _ *region) {
				n := east.leader()
				setBroken(n, true)
				r.pass(time.Second)
				east.remove(n)
				r.expect(30*time.Second, func() error { return east.lists(n) })
			})
		})
	}
}

func TestANodeWithAFullDiskCanBeRemoved(t *testing.T) {
	scenario(t, 3, calmRegions(4, 1), func(r *run, east, _ *region) {
		full := east.find(east.plan.LogNodes(0)[1])
		full.Disk.Full = true
		r.pass(5 * time.Second)
		if !east.remove(full) {
			r.fail(errors.New("the removal was refused"))
		}
		if r.pass(time.Minute); !full.gone {
			r.fail(fmt.Errorf("after a minute %s is still there", full.Name))
		}
	})
}

func TestANodeThatJoinedWithAFullDiskCanBeRemoved(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.cluster.Shards, s.replaceAfter = 3, time.Hour }, func(r *run, east, _ *region) {
		east.addNode()
		n := east.nodes[3]
		n.Disk.Full = true
		r.pass(5 * time.Second)
		east.remove(n)
		r.expect(30*time.Second, func() error { return east.lists(n) })
	})
}

// A cut makes the log grow, until its own data is all that one node's disk holds. Nobody gives it room afterwards.
func TestANodeThatItsOwnDataHasFilledMendsByItself(t *testing.T) {
	for victim := range 3 {
		scenario(t, 1, smallDisks, func(r *run, east, _ *region) {
			n, heal := east.nodes[victim], cutRegions(east, 0)
			r.pass(time.Minute)
			n.Disk.Capacity = n.Disk.Used("") - n.Disk.Used("/checkpoints/ballast") // which alone would mend it
			r.pass(2 * time.Second)
			heal()
			r.expect(time.Minute, func() error { return errors.Join(r.unhealthy(), r.untrimmed(n)) })
		})
	}
}

// As TestANodeThatItsOwnDataHasFilledMendsByItself, but neither has two nodes ahead of it.
func TestTwoNodesThatTheirOwnDataHasFilledMendByThemselves(t *testing.T) {
	for name, full := range map[string]int{"two": 2, "all six": 6} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, smallDisks, func(r *run, east, west *region) {
				heal := cutRegions(east, 0)
				r.pass(time.Minute)
				for _, n := range slices.Concat(east.nodes, west.nodes)[:full] {
					n.Disk.Capacity = n.Disk.Used("")
				}
				r.pass(2 * time.Second)
				heal()
				if r.pass(time.Minute); r.unhealthy() != nil {
					r.fail(fmt.Errorf("a minute after the cut, %w", r.unhealthy()))
				}
			})
		})
	}
}

// The east hears its twin all along, and so is not cut off. But nothing of its log can be trimmed.
// The disks only just hold this traffic without digests. The next test has those.
func TestARegionMendsAfterAOneWayCutThatOutlastsItsDisks(t *testing.T) {
	scenario(t, 1, func(s *shape) { smallDisks(s); s.vouching = true }, func(r *run, east, _ *region) {
		for _, n := range east.nodes {
			n.Disk.Capacity = 400 << 10
		}
		heal := cutOneWay(east, 0)
		r.pass(200 * time.Second)
		heal()
		r.pass(time.Minute)
		r.fail(r.unhealthy())
	})
}

// The same cut, under more seeds. Their traffic outgrows these disks by about the cut's end, even with no cut, so they are given room once they have mended.
func TestTheBacklogOfAOneWayCutDrainsOnFullDisks(t *testing.T) {
	scenario(t, 4, smallDisks, func(r *run, east, _ *region) {
		for _, n := range east.nodes {
			n.Disk.Capacity = 400 << 10
		}
		heal := cutOneWay(east, 0)
		r.pass(200 * time.Second)
		heal()
		r.expect(time.Minute, func() error { return errors.Join(r.unhealthy(), r.untrimmed(east.nodes...)) })
		for _, n := range east.nodes {
			n.Disk.Capacity *= 4
		}
	})
}

// The twin can release nothing until the log has merged as far as the second version, so the log must have kept room to merge.
func TestAOneWayCutThatBeginsWithAClashDrainsOnFullDisks(t *testing.T) {
	scenario(t, 2, smallDisks, func(r *run, east, west *region) {
		for _, n := range east.nodes {
			n.Disk.Capacity = 400 << 10
		}
		heal := cutOneWay(east, 0)
		for i, b := range r.twoVersions() {
			b.to = []*region{east, west}[i]
			r.clients.pending++
			r.attempt(b, nil)
			r.pass(time.Second)
		}
		r.pass(90 * time.Second)
		if refusing := east.status().Shards[0].Refusing; !strings.Contains(refusing, "it has stopped") {
			r.fail(fmt.Errorf("the cut has not filled the disks: the log says %q", refusing))
		}
		heal()
		r.expect(time.Minute, func() error { return errors.Join(r.unhealthy(), r.untrimmed(east.nodes...)) })
		for _, n := range east.nodes {
			n.Disk.Capacity *= 4
		}
	})
}

// However long the cut goes on, the log leaves the room that it will need to start again from a snapshot.
func TestALogThatOutgrowsOneDiskIsTakenUpAgain(t *testing.T) {
	scenario(t, 2, smallDisks, func(r *run, east, _ *region) {
		n := east.nodes[0]
		n.Disk.Capacity = 400 << 10
		heal := cutRegions(east, 0)
		r.pass(2 * time.Minute)
		heal()
	})
}

// Events are refused in time, but prices and empty entries go on, and take the room that was kept for the twin's backlog.
func TestRegionsMendAfterACutThatOutlastsTheirDisks(t *testing.T) {
	for name, c := range map[string]struct{ small, seeds uint64 }{"all six": {6, 3}, "two, beside a twin that takes more than they hold": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, c.seeds, smallDisks, func(r *run, east, west *region) {
				for _, n := range slices.Concat(east.nodes, west.nodes)[:c.small] {
					n.Disk.Capacity = 400 << 10
				}
				heal := cutRegions(east, 0)
				r.pass(100 * time.Second)
				heal()
				r.pass(time.Minute)
				r.fail(r.unhealthy())
			})
		})
	}
}

// The logs and the twin are sound.
func TestStatusAsksForARebuildWhenARangeHasNoCheckpointLeft(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		calmRegions(3, 1)(s)
		s.sendEvery, s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = 150*ms, time.Second, 0, 512
	}, func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			r.fail(n.FS().Remove("/checkpoints"))
			n.Kill()
		}
		east.forfeit()
		for _, n := range east.nodes {
			n.start()
		}
		if r.pass(time.Minute); !east.startedOver && east.unhealthy() != nil {
			r.fail(fmt.Errorf("status asks for no rebuild, and %w", east.unhealthy()))
		}
	})
}

// The third node's checkpoints are still there, but the log was trimmed past them while it was down.
func TestStatusAsksForARebuildWhenOnlyAnOutdatedCheckpointIsLeft(t *testing.T) {
	for victim := range 3 {
		scenario(t, 1, smallDisks, func(r *run, east, _ *region) {
			down := east.nodes[victim]
			down.Kill()
			r.pass(20 * time.Second)
			for _, n := range east.nodes {
				if n != down {
					r.fail(n.FS().Remove("/checkpoints"))
					n.Kill()
				}
			}
			east.forfeit()
			for _, n := range east.nodes {
				n.start()
			}
		})
	}
}
