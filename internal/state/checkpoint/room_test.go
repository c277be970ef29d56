package checkpoint

import (
	"math/rand/v2"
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

func (d sizedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err == nil && category == BallastCategory {
		file = zeroFilled{file}
	}
	return file, err
}

// zeroFilled takes the room that it allocates, as a file in memory otherwise doesn't.
type zeroFilled struct{ vfs.File }

func (f zeroFilled) Preallocate(offset, length int64) error {
	_, err := f.Write(make([]byte, offset+length))
	return err
}

func (n *node) ballastBytes() int64 {
	if info, err := n.disk.Stat(n.disk.PathJoin(testDir, ballastName)); err == nil {
		return info.Size()
	}
	return 0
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
func heavyRig(t testing.TB, ranges int) *rig {
	usual := testCluster.Ranges
	t.Cleanup(func() { testCluster.Ranges = usual })
	testCluster.Ranges = ranges
	g := newRig(t, actortest.NewWorld(1), event.East, "abcd")
	g.pieceBytes, g.protected = 12*largePiece/ranges, false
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

// loseSource leaves a keeper so much room, kills the replica that it follows, and reports whether it turns to the other.
func loseSource(t *testing.T, ranges int, room int64) (switched bool) {
	g := heavyRig(t, ranges)
	keeper := g.node("c")
	keeper.leave(room)
	g.node(keeper.manager.holding(0).source.Node).kill()
	died := g.Now()
	switched = g.RunUntil(40*interval, func() bool { return keeper.savedSince(died) })
	if keeper.least < reserve/16 {
		t.Errorf("with %d ranges the keeper was left with %d bytes, of a reserve of %d", ranges, keeper.least, reserve)
	}
	return switched
}

func TestAKeeperThatLosesItsSourceSwitchesAsRoomAllows(t *testing.T) {
	for _, ranges := range []int{2, 12} {
		if !loseSource(t, ranges, reserve*3/4) {
			t.Errorf("with %d ranges the keeper didn't turn to the other replica", ranges)
		}
	}
}

func TestAKeeperWithHalfItsReserveSwitchesToo(t *testing.T) {
	if !loseSource(t, 12, reserve/2) {
		t.Errorf("the keeper didn't turn to the other replica")
	}
}

func TestAKeeperWithLittleMoreRoomThanItsRoundsNeedSwitchesToo(t *testing.T) {
	if !loseSource(t, 12, reserve*3/8) {
		t.Errorf("the keeper didn't turn to the other replica")
	}
}

// Each of two ranges takes about half the reserve.
func TestAKeeperWithoutRoomForOneRangeSwitchesToo(t *testing.T) {
	if !loseSource(t, 2, reserve*3/8) {
		t.Errorf("the keeper didn't turn to the other replica")
	}
}

func TestTheBallastOutlastsARestartAndIsTakenAgainOnceThereIsRoom(t *testing.T) {
	g := heavyRig(t, 2)
	keeper := g.node("c")
	keeper.leave(reserve * 3 / 4)
	keeper.restartOn(keeper.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	if g.Run(time.Second); keeper.ballastBytes() < reserve/4 {
		t.Fatalf("after a restart the ballast is %d bytes", keeper.ballastBytes())
	}
	keeper.leave(0)
	if g.Run(2 * time.Second); keeper.ballastBytes() != 0 {
		t.Fatalf("a full disk has a ballast of %d bytes", keeper.ballastBytes())
	}
	keeper.leave(4 * reserve)
	if g.Run(2 * interval); keeper.ballastBytes() < reserve/4 {
		t.Fatalf("with room the ballast is %d bytes", keeper.ballastBytes())
	}
}

func TestAKeeperSaysHowMuchRoomItWaitsFor(t *testing.T) {
	g := heavyRig(t, 2)
	keeper := g.node("c")
	keeper.leave(reserve*3/8 - keeper.ballastBytes())
	g.node(keeper.manager.holding(0).source.Node).kill()
	died := g.Now()
	if g.Run(4 * interval); keeper.manager.Awaited() < reserve/4 {
		t.Fatalf("the keeper waits for %d bytes", keeper.manager.Awaited())
	}
	keeper.leave(keeper.manager.Awaited() + reserve/4) // as the logs do
	if !g.RunUntil(40*interval, func() bool { return keeper.savedSince(died) && keeper.manager.Awaited() == 0 }) {
		t.Fatalf("with that room, it still waits for %d bytes", keeper.manager.Awaited())
	}
}

func TestAKeeperFollowsItsSourceIntoTheReserve(t *testing.T) {
	g := heavyRig(t, 12)
	g.node("c").leave(reserve / 2)
	for range 10 {
		g.Run(interval)
		g.settle(interval)
	}
}

func TestAMoveWaitsForRoomAboveTheReserve(t *testing.T) {
	g := heavyRig(t, 12)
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
