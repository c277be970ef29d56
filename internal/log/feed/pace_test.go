package feed

import (
	"fmt"
	"testing"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// regionOf has every shard on its first three nodes, and a range on each of the rest.
func regionOf(readers, shards int) *plan.Plan {
	p := new(plan.Plan)
	for i := range plan.Copies + readers {
		p.Members = append(p.Members, plan.Member{Name: fmt.Sprintf("n%03d", i)})
	}
	for range shards {
		p.Shards = append(p.Shards, plan.Shard{Nodes: []string{"n000", "n001", "n002"}})
	}
	for _, m := range p.Members[plan.Copies:] {
		p.Ranges = append(p.Ranges, plan.Range{Replicas: []string{m.Name}})
	}
	return p
}

func TestASmallRegionPullsOnEveryBeat(t *testing.T) {
	for _, size := range [][2]int{{3, 4}, {4, 64}, {25, 8}} {
		if pace := paceOf(regionOf(size[0], size[1])); pace != 1 {
			t.Errorf("%d readers of %d shards pull every %d beats", size[0], size[1], pace)
		}
	}
}

func TestNoReplicaOfALargeRegionIsAskedTooOften(t *testing.T) {
	for _, readers := range []int{100, 280, 900} {
		for down := -1; down < plan.Copies; down++ {
			p, pulls := regionOf(readers, 32), map[string]int{}
			if down >= 0 {
				p.Members[down].Down = true
			}
			pace := paceOf(p)
			for _, r := range p.Ranges {
				pulls[rankReplicas(p, 0, r.Replicas[0], pace)[0]]++
			}
			for node, n := range pulls {
				if member, _ := p.Member(node); member.Down || 2*n > pace*messagesPerBeat*8/5 || down < 0 && node == "n000" {
					t.Errorf("%d readers, replica %d down: %s gets %d pulls in %d beats", readers, down, node, n, pace)
				}
			}
		}
	}
}

func TestThePaceAllowsForNodesThatFollowTwoLogs(t *testing.T) {
	if pace := paceOf(regionOf(24, 20)); pace != 2 {
		t.Errorf("60 log replicas on 27 nodes are pulled from every %d beats", pace)
	}
}

func TestARegionUnderLoadPullsLessOftenButNoLessThanItMust(t *testing.T) {
	for readers, want := range map[int][2]int{7: {1, 1}, 47: {2, 4}, 120: {4, 4}, 400: {7, 7}} {
		p := regionOf(readers, min(readers/3, 15))
		usual := paceOf(p)
		if p.UnderLoad = true; [2]int{usual, paceOf(p)} != want {
			t.Errorf("%d readers pull every %d beats, and every %d under load", readers, usual, paceOf(p))
		}
	}
}

func TestAnOutpacedFollowerFeedsNobodyWhileTheOtherIsUp(t *testing.T) {
	p := regionOf(20, 1)
	p.Members[1].SpeedPercent = 50
	for _, want := range []string{"n002", "n001"} {
		for _, m := range p.Members[plan.Copies:] {
			if first := rankReplicas(p, 0, m.Name, 1)[0]; first != want {
				t.Fatalf("%s asks %s first, not %s", m.Name, first, want)
			}
		}
		if first := rankReplicas(p, 0, "n001", 1)[0]; first != want {
			t.Fatalf("it asks %s for its own ranges, not %s", first, want)
		}
		p.Members[2].Down = true
	}
}

func TestThePaceAllowsForFoundersThatStillHoldEveryLog(t *testing.T) {
	p := regionOf(45, 4)
	for s := range p.Shards {
		p.Shards[s].Leaving = p.Shards[s].Nodes
	}
	if pace := paceOf(p); pace != 3 || StragglerLag(p) != 400 {
		t.Errorf("45 new readers pull every %d beats, and may lag by %d ms", pace, StragglerLag(p))
	}
}
