//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// TestHandovers plays the transcripts in testdata/handovers on the real protocol code, in calm
// weather. They follow one cell, whose zone is at home in the east. The commands are:
//
//	riders N | drivers N      so many new people appear in the cell
//	until V                   time passes until a reader is given the multiplier V
//	wait D                    time passes
//	kill | freeze D | swap    the holder dies, is frozen, or is no longer the plan's first choice
//	cut | heal                the link between the regions
//	kill-region R | start-region R
//	move-zone | take-over R   an operator's commands
//
// The output has the values that readers were given, as previous→value wherever previous isn't the value to
// its left, and then the changes of owner. A step is 0.4 here, so that every tick moves a price by 0.1. To write it anew, add -rewrite.
func TestHandovers(t *testing.T) {
	datadriven.Walk(t, "testdata/handovers", func(t *testing.T, path string) {
		const cell = event.Cell(0x892a100d2c3ffff + 3<<18)
		scenario(t, 1, func(s *shape) {
			s.wildClocks, s.weather, s.skew, s.cluster.Lease = false, world.Weather{}, 0, 2*time.Second
			s.cluster.Price.Step = 40
			s.local, s.far, s.disk, s.cluster.ZoneHomes = ms, 40*ms, ms, map[event.Cell]event.Region{cell.Zone(): event.East}
		}, func(r *run, east, _ *region) {
			r.pass(15 * time.Second)
			defer stopCoordinator(east, 0)()
			datadriven.RunTest(t, path, (&narrator{run: r, cell: cell, names: map[string]string{}}).obey)
			r.await(r.ordersUnfinished)
		})
	})
}

// narrator carries out a transcript's commands, and tells what readers saw.
type narrator struct {
	*run
	cell  event.Cell
	heal  func()
	last  board.Publication
	owner *server
	names map[string]string // of the nodes, which go by the order of their first appearance

	values, owners []string // since the last command
}

func (n *narrator) obey(t *testing.T, d *datadriven.TestData) string {
	var arg string
	if len(d.CmdArgs) > 0 {
		arg = d.CmdArgs[0].Key
	}
	region := n.regions[max(slices.Index([]string{"east", "west"}, arg), 0)]
	duration, _ := time.ParseDuration(arg)
	switch d.Cmd {
	case "riders", "drivers":
		var people uint64
		fmt.Sscan(arg, &people)
		n.crowdOf(people, n.regions[event.East], n.cell, map[string]event.Kind{"riders": event.RideRequest, "drivers": event.DriverAvailable}[d.Cmd], n.Now())
	case "until":
		n.watch(20*time.Second, func() bool { return n.last.Value.String() == arg })
	case "wait":
		n.watch(duration, func() bool { return false })
	case "kill":
		n.owner.Kill()
	case "freeze":
		n.owner.Freeze(duration)
	case "swap":
		n.owner.region.swapReplicas(n.shape.cluster.RangeOf(n.cell))
	case "cut":
		n.heal = cutRegions(region, 0)
	case "heal":
		n.heal()
	case "kill-region":
		for _, node := range region.nodes {
			node.Kill()
		}
	case "start-region":
		for _, node := range region.nodes {
			node.start()
		}
	case "move-zone":
		n.owner.region.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(n.cell.Zone())}}, func() {})
	case "take-over":
		region.insist(takeOverOrder, func() {})
	default:
		d.Fatalf(t, "unknown command")
	}
	told := strings.Join(append([]string{strings.Join(n.values, " ")}, n.owners...), "\n")
	n.values, n.owners = nil, nil
	return strings.TrimSpace(told)
}

// watch asks every node for the multiplier, every millisecond.
func (n *narrator) watch(limit time.Duration, enough func() bool) {
	for end := n.Elapsed() + limit; n.Elapsed() < end && !enough(); n.pass(ms) {
		for _, node := range n.nodes() {
			node.do(func() {
				if got, err := node.Prices.Multiplier(n.cell); err == nil {
					n.fail(n.prices.Saw(node.id, got, n.Elapsed()))
					n.tell(node, got)
				}
			})
		}
	}
}

func (n *narrator) tell(node *server, got board.Publication) {
	if n.names[node.Name] == "" {
		n.names[node.Name] = fmt.Sprintf("%c in the %v", 'A'+len(n.names), node.Region)
	}
	if node != n.owner {
		n.owners = append(n.owners, "the owner is now "+n.names[node.Name])
	}
	switch {
	case got.Published == 0 || got.Quote == n.last.Quote:
	case got.Version < n.last.Version:
		n.values = append(n.values, "back to "+got.Value.String())
	case got.Version == n.last.Version+2: // an owner's last publication may be committed as it stops answering
		n.values = append(n.values, got.Previous.String(), got.Value.String())
	case got.Previous != n.last.Value && n.last.Published != 0:
		n.values = append(n.values, fmt.Sprintf("%v→%v", got.Previous, got.Value))
	default:
		n.values = append(n.values, got.Value.String())
	}
	n.last, n.owner = got, node
}
