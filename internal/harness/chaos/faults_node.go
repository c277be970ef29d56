package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// confirmWithin is long enough for a node that only writes checkpoints to write one.
const confirmWithin = 40 * time.Second

// stop kills a node that should have been running.
func (n *nemesis) stop(node local.Node) error {
	if !n.cluster.Node(node.Name).Running {
		n.fail(Crashed, "%s stopped by itself before %q: %s", node.Name, n.now.Note, lastWords(node.Log))
		return nil
	}
	return n.cluster.Kill(node.Name)
}

// starter starts the nodes in any order, at uneven intervals.
func (n *nemesis) starter(nodes ...local.Node) func() error {
	return func() (err error) {
		for _, i := range n.random.Perm(len(nodes)) {
			err = errors.Join(err, n.cluster.Start(nodes[i].Name))
			time.Sleep(n.between(0, time.Second))
		}
		return err
	}
}

func (n *nemesis) kill() (func() error, error) {
	node := n.victim()
	err := n.stop(node)
	if err == nil && n.random.IntN(3) == 0 {
		// Again, in the middle of its recovery.
		err = n.cluster.Start(node.Name)
		time.Sleep(n.between(0, 3*time.Second))
		err = errors.Join(err, n.stop(node))
	}
	return n.starter(node), err
}

func (n *nemesis) freeze() (func() error, error) {
	node := n.victim()
	n.hold = max(n.hold, n.between(time.Second, 12*time.Second))
	return func() error { return n.cluster.Continue(node.Name) }, n.suspend(node)
}

// longOutage keeps a node away for long enough to be given up on, and for the
// logs to be trimmed past it.
func (n *nemesis) longOutage() (func() error, error) {
	n.hold = max(n.hold, n.between(70*time.Second, 110*time.Second))
	if n.random.IntN(2) == 0 {
		return n.freeze()
	}
	return n.kill()
}

// suspend freezes a node, and waits until it is seen not to answer.
func (n *nemesis) suspend(node local.Node) error {
	if err := n.cluster.Stop(node.Name); err != nil {
		return err
	}
	return eventually(confirmWithin, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		if err := n.load.Ask(ctx, node.URL+"/healthz", nil, nil); !errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%s is not frozen: %v", node.Name, err)
		}
		return nil
	})
}

func (n *nemesis) powerLoss() (func() error, error) { return n.cutPower(n.victim()) }

// cutPower slows the disks first, so that the cut finds writes that are not yet
// synced, and stops all the nodes at the same moment.
func (n *nemesis) cutPower(nodes ...local.Node) (start func() error, err error) {
	delay := n.between(20*time.Millisecond, 200*time.Millisecond)
	for _, node := range nodes {
		err = errors.Join(err, control(node).Update(func(f *faults.Faults) { f.SyncDelay = delay }))
	}
	time.Sleep(n.between(300*time.Millisecond, time.Second))
	for _, node := range nodes {
		_ = n.cluster.Stop(node.Name) // If it is dead already, stop says so.
	}
	for _, node := range nodes {
		err = errors.Join(err, n.stop(node), n.dropUnsynced(node), control(node).Update(func(f *faults.Faults) { f.SyncDelay = 0 }))
	}
	return n.starter(nodes...), err
}

func (n *nemesis) dropUnsynced(node local.Node) error {
	loss, err := control(node).LosePower(node.DataDir, n.fork())
	n.report.UnsyncedBytesLost += loss.Bytes
	n.say("  %s lost %d bytes and %d names, with %d files torn", node.Name, loss.Bytes, loss.Names, loss.Torn)
	return err
}

func control(node local.Node) faults.Control { return faults.Control(node.FaultsFile) }

// afflict gives a node a fault, and waits until that has reached its code.
func afflict(node local.Node, effect faults.Effect, change func(*faults.Faults)) error {
	ctx, cancel := context.WithTimeout(context.Background(), confirmWithin)
	defer cancel()
	if err := control(node).Update(change); err != nil {
		return err
	}
	return control(node).Await(ctx, effect)
}

func (n *nemesis) slowDisk() (func() error, error) {
	node, delay := n.victim(), n.between(100*time.Millisecond, 3*time.Second)
	undo := func() error { return control(node).Update(func(f *faults.Faults) { f.SyncDelay = 0 }) }
	return undo, afflict(node, faults.DiskSlowed, func(f *faults.Faults) { f.SyncDelay = delay })
}

// hungDisk lets no sync end. The node goes on answering.
func (n *nemesis) hungDisk() (func() error, error) {
	node := n.victim()
	n.hold = max(n.hold, n.between(5*time.Second, 20*time.Second))
	undo := func() error { return control(node).Update(func(f *faults.Faults) { f.HangSync = false }) }
	return undo, afflict(node, faults.DiskSlowed, func(f *faults.Faults) { f.HangSync = true })
}

func (n *nemesis) fullDisk() (func() error, error) {
	node := n.victim()
	n.filled = node.Name
	undo := func() error { return n.repairDisk(node, false) }
	return undo, afflict(node, faults.DiskRefused, func(f *faults.Faults) { f.DiskFull = true })
}

func (n *nemesis) failedFsync() (func() error, error) {
	node := n.victim()
	undo := func() error { return n.repairDisk(node, true) }
	return undo, afflict(node, faults.SyncFailed, func(f *faults.Faults) { f.FailSync = true })
}

// repairDisk lets a node have stopped over a disk that failed it. After a failed
// fsync it also cuts the power, since only that shows what the disk really holds.
func (n *nemesis) repairDisk(node local.Node, losePower bool) error {
	err := control(node).Update(func(f *faults.Faults) { f.DiskFull, f.FailSync = false, false })
	time.Sleep(time.Second)
	if n.cluster.Node(node.Name).Running {
		if !losePower {
			return err
		}
		err = errors.Join(err, n.cluster.Kill(node.Name))
	}
	if losePower {
		err = errors.Join(err, n.dropUnsynced(node))
	}
	return errors.Join(err, n.cluster.Start(node.Name))
}

func (n *nemesis) clockJump() (func() error, error) { return n.jumpClocks(n.victim()) }

func (n *nemesis) regionClockJump() (func() error, error) {
	n.say("  in %s", n.region)
	return n.jumpClocks(n.nodesOf(n.region)...)
}

// wrongClockStart has some or all of a region's nodes start with a wrong time of day, which gets past their filter
// for jumps. The clocks are put right as they run. It keeps the link up: in a cut, the way out is a rebuild.
func (n *nemesis) wrongClockStart() (func() error, error) {
	return n.startWithClocksOff(-time.Hour, 10*time.Minute, 8*time.Hour)
}

// wrongClockInCut leaves the logs no twin to hold them back, so the clocks are ahead by no more than can be waited for.
func (n *nemesis) wrongClockInCut() (func() error, error) {
	n.alone = false // or all that a mere cut owes would be expected
	heal, cutErr := n.cut()
	putRight, err := n.startWithClocksOff(20*time.Second, 40*time.Second, -time.Hour)
	return func() error { return errors.Join(putRight(), heal()) }, errors.Join(cutErr, err)
}

func (n *nemesis) startWithClocksOff(offsets ...time.Duration) (func() error, error) {
	n.say("  in %s", n.region)
	nodes := n.nodesOf(n.region)
	start, err := n.cutPower(nodes...)
	nodes = nodes[:1+n.fork().IntN(len(nodes))]
	offset := offsets[n.random.IntN(len(offsets))]
	n.say("  %d of them by %v", len(nodes), offset)
	n.declare(func(c *record.Conditions) { c.ClockOff = true })
	set := func(offset time.Duration) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, control(node).Update(func(f *faults.Faults) { f.ClockOffset = offset }))
		}
		return err
	}
	err = errors.Join(err, set(offset), start())
	for _, node := range nodes {
		err = errors.Join(err, afflict(node, faults.ClockRead, func(*faults.Faults) {}))
	}
	n.hold += 8 * time.Second // for the logs to open
	return func() error { return set(0) }, err
}

func (n *nemesis) jumpClocks(nodes ...local.Node) (undo func() error, err error) {
	offset := []time.Duration{-time.Hour, time.Hour}[n.random.IntN(2)]
	n.say("  by %v", offset)
	n.declare(func(c *record.Conditions) { c.ClockOff, c.MostClocksRight = true, len(nodes) == 1 && n.alone })
	for _, node := range nodes {
		err = errors.Join(err, afflict(node, faults.ClockRead, func(f *faults.Faults) { f.ClockOffset = offset }))
	}
	return func() (err error) {
		for _, node := range nodes {
			err = errors.Join(err, control(node).Update(func(f *faults.Faults) { f.ClockOffset = 0 }))
		}
		return err
	}, err
}
