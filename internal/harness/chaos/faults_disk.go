package chaos

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func (n *nemesis) emptyDisk() (func() error, error) {
	node := n.victimIn(n.region)
	return n.starter(node), errors.Join(n.stop(node), os.RemoveAll(node.DataDir), control(node).ForgetUnsynced())
}

// oldDisk brings a node back on a copy from a few seconds ago, or from the last
// time that it had this fault.
func (n *nemesis) oldDisk() (func() error, error) {
	node := n.victimIn(n.region)
	age := n.between(time.Second, 8*time.Second)
	if _, err := os.Stat(n.copyOf(node)); err != nil {
		if err := n.snapshot(node); err != nil {
			return nothing, err
		}
		time.Sleep(age)
	}
	return n.starter(node), errors.Join(n.stop(node), n.rollBack(node, n.random.IntN(2) == 0))
}

func (n *nemesis) copyOf(node local.Node) string { return filepath.Join(n.Dir, "old-disks", node.Name) }

// snapshot copies a running node's disk as it is at one moment.
func (n *nemesis) snapshot(node local.Node) error {
	return errors.Join(
		os.RemoveAll(n.copyOf(node)),
		n.suspend(node),
		os.CopyFS(n.copyOf(node), os.DirFS(node.DataDir)),
		n.cluster.Continue(node.Name),
	)
}

// rollBack puts the copy in place of a dead node's disk. If asked to, it keeps
// that disk as the copy for next time.
func (n *nemesis) rollBack(node local.Node, keep bool) error {
	aside := n.copyOf(node) + ".next"
	err := errors.Join(os.Rename(node.DataDir, aside), os.Rename(n.copyOf(node), node.DataDir), control(node).ForgetUnsynced())
	if keep {
		return errors.Join(err, os.Rename(aside, n.copyOf(node)))
	}
	return errors.Join(err, os.RemoveAll(aside))
}

// staleMajority is the hard case. C is down while A and B acknowledge. Both die,
// B comes back on an old copy, and only B and C start: a majority that has never
// seen those events. It must wait for A, and say so.
func (n *nemesis) staleMajority() (func() error, error) {
	if err := n.shrink(); err != nil {
		return nothing, err
	}
	a, b, c := n.victimIn(n.region), n.victimIn(n.region), n.victimIn(n.region)
	err := errors.Join(n.snapshot(b), n.stop(c))
	time.Sleep(n.between(2*time.Second, 4*time.Second))
	err = errors.Join(err, n.stop(a), n.stop(b), n.rollBack(b, false), n.starter(b, c)())
	waiting := eventually(confirmWithin, func(ctx context.Context) error {
		s, err := n.status(ctx, c.URL)
		return errors.Join(err, s.waitsFor(a.Name))
	})
	if waiting != nil {
		n.fail(Stuck, "%v", waiting)
	}
	return n.starter(a), err
}

// shrink leaves the round's region three nodes, which are then the replicas of every log.
func (n *nemesis) shrink() (err error) {
	for err == nil && len(n.nodesOf(n.region)) > local.DefaultNodes {
		err = n.remove(n.victimIn(n.region))
	}
	return err
}

func (n *nemesis) flippedBits() (func() error, error) {
	node := n.victimIn(n.region)
	if err := n.stop(node); err != nil {
		return nothing, err
	}
	var files []string
	err := filepath.Walk(node.DataDir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	random := n.fork()
	victims := oneOrMorePerFolder(random, node.DataDir, files)
	for _, path := range victims {
		err = errors.Join(err, flipBit(random, path))
	}
	if len(victims) == 0 {
		err = errors.Join(err, errors.New("there is no file to damage"))
	}
	n.say("  in %d of %d files, among them %v", len(victims), len(files), victims[:min(len(victims), 4)])
	return n.starter(node), err
}

// unseenDamage spoils the segments of a running node's logs: each has a bit flipped, or can no longer be read.
func (n *nemesis) unseenDamage() (func() error, error) {
	node, random := n.victimIn(n.region), n.fork()
	segments, err := filepath.Glob(filepath.Join(node.DataDir, "log", "*", "*.wal"))
	var unreadable []string
	for i, path := range segments {
		if i == len(segments)-1 || random.IntN(2) == 0 { // the last is in use
			unreadable = append(unreadable, path)
		} else if failed := flipBit(random, path); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	began := time.Now()
	undo := func() error {
		const foundWithin = 20 * time.Second
		time.Sleep(foundWithin - time.Since(began))
		return control(node).Update(func(f *faults.Faults) { f.Unreadable = nil })
	}
	return undo, errors.Join(err, afflict(node, faults.ReadFailed, func(f *faults.Faults) { f.Unreadable = unreadable }))
}

// oneOrMorePerFolder picks files so that each top-level folder is damaged, however
// few files it has beside the others.
func oneOrMorePerFolder(random *rand.Rand, root string, files []string) (picked []string) {
	seen := map[string]bool{}
	for _, i := range random.Perm(len(files)) {
		folder := files[i]
		for filepath.Dir(folder) != filepath.Clean(root) {
			folder = filepath.Dir(folder)
		}
		if !seen[folder] || random.IntN(8) == 0 {
			picked = append(picked, files[i])
		}
		seen[folder] = true
	}
	return picked
}

// flipBit keeps clear of the zeros at the end of a preallocated file. It writes
// only that byte, as the file may be in use.
func flipBit(random *rand.Rand, path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := random.IntN(max(len(bytes.TrimRight(data, "\x00")), 1))
	_, err = f.WriteAt([]byte{data[at] ^ 1<<random.IntN(8)}, int64(at))
	return errors.Join(err, f.Close())
}
