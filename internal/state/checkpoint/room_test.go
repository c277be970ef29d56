package checkpoint

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

const (
	largePiece = 16 << 10
	reserve    = 128 * largePiece
)

// sizedDisk reports the room on a node's disk, once that has been given a size.
type sizedDisk struct {
	vfs.FS
	of *node
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.of.size == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(d.of.room(), 0))}, nil
}

func (n *node) room() int64 {
	room := n.size
	names, _ := n.disk.List(testDir)
	for _, name := range names {
		if info, err := n.disk.Stat(n.disk.PathJoin(testDir, name)); err == nil {
			room -= info.Size()
		}
	}
	return room
}

// leave gives the node's disk a size that leaves it so much room.
func (n *node) leave(room int64) { n.size, n.least = n.size-n.room()+room, room }

// heavyRig is a steadyRig whose checkpoints take about as much as the reserve.
func heavyRig(t testing.TB) *rig {
	ranges := testCluster.Ranges
	t.Cleanup(func() { testCluster.Ranges = ranges })
	testCluster.Ranges = 12
	g := newRig(t, actortest.NewWorld(1), event.East, "abcd")
	g.pieceBytes, g.protected = largePiece, false
	g.Run(20 * interval)
	g.settle(interval)
	return g
}

func (n *node) savedSince(since event.Millis) bool {
	for r := range event.Range(testCluster.Ranges) {
		if m := n.reports[r].Saved; m == nil || m.At.Least() <= since {
			return false
		}
	}
	return true
}

func TestAKeeperThatLosesItsSourceSwitchesAsRoomAllows(t *testing.T) {
	g := heavyRig(t)
	keeper := g.node("c")
	keeper.leave(reserve * 3 / 4)
	g.node(keeper.manager.holding(0).source.Node).kill()
	died := g.Now()
	if !g.RunUntil(40*interval, func() bool { return keeper.savedSince(died) }) {
		t.Error("the keeper didn't turn to the other replica")
	}
	if keeper.least < reserve/16 {
		t.Errorf("the keeper was left with %d bytes, of a reserve of %d", keeper.least, reserve)
	}
}

func TestAKeeperFollowsItsSourceIntoTheReserve(t *testing.T) {
	g := heavyRig(t)
	g.node("c").leave(reserve / 2)
	for range 10 {
		g.Run(interval)
		g.settle(interval)
	}
}

func TestAMoveWaitsForRoomAboveTheReserve(t *testing.T) {
	g := heavyRig(t)
	taker := g.node("d")
	taker.leave(reserve + largePiece)
	g.view.Local = g.nextPlan("abc")
	for r := range g.view.Local.Ranges {
		g.view.Local.Ranges[r].Keepers = []string{"c", "d"}
	}
	for _, n := range g.nodes {
		n.tell(g.view)
	}
	if g.Run(4 * interval); taker.room() < reserve {
		t.Fatalf("the move left %d bytes, of a reserve of %d", taker.room(), reserve)
	}
	taker.leave(10 * reserve)
	g.settle(interval + 5*time.Second)
}
