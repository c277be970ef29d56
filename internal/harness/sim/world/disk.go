package world

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// Disk holds files that are appended to, or overwritten. It promises no more than
// POSIX does: bytes are durable once their file is synced, and a name once its
// directory is. Pebble's MemFS does that too, but crashes in the order of a map.
type Disk struct {
	// Latency bounds the wait before background work, and again the one after.
	Latency time.Duration
	// Full fails whatever needs room.
	Full bool
	// Capacity is how many bytes its files may take. Zero is more than any run needs.
	Capacity int64
	// FailSyncs is the number of file syncs that are yet to fail.
	FailSyncs int
	// Label goes with the disk's contents, into an Image and back.
	Label uint64

	machine   *Machine
	root      *inode
	fuse      int
	die       func()
	hungUntil time.Duration
}

// Hang holds up all background work for that long.
func (d *Disk) Hang(length time.Duration) { d.hungUntil = d.machine.world.now + length }

func (d *Disk) wait() time.Duration {
	w := d.machine.world
	return max(d.hungUntil-w.now, 0) + w.Between(0, d.Latency)
}

// Used returns the size of the files whose paths start with prefix.
func (d *Disk) Used(prefix string) (bytes int64) {
	d.root.walk("", func(path string, file *inode) {
		if strings.HasPrefix(path, prefix) {
			bytes += int64(len(file.data))
		}
	})
	return bytes
}

// Free returns how many more bytes fit.
func (d *Disk) Free() int64 {
	switch {
	case d.Full:
		return 0
	case d.Capacity == 0:
		return diskBytes
	}
	return max(d.Capacity-d.Used(""), 0)
}

// DieAfter calls die, which must end the process, in place of the n-th change
// to the disk from now. Zero calls it off.
func (d *Disk) DieAfter(n int, die func()) { d.fuse, d.die = n, die }

// Image is a copy of a disk.
type Image struct {
	root  *inode
	label uint64
}

// Copy returns what the disk now holds, synced or not.
func (d *Disk) Copy() Image { return Image{d.root.clone(), d.Label} }

// Restore ends the process and puts an image in place of the disk's contents.
// The zero Image is an empty disk.
func (d *Disk) Restore(image Image) {
	d.machine.Kill()
	if d.root, d.Label = newDirectory(), image.label; image.root != nil {
		d.root = image.root.clone()
	}
}

// MoveAway takes an entry out of a top-level directory, while the machine's process is stopped.
func (d *Disk) MoveAway(dir, name string) {
	delete(d.root.names[dir].names, name)
	delete(d.root.names[dir].durable, name)
}

// FlipBit damages a file, also under a process that has it open, and returns its path.
func (d *Disk) FlipBit() (path string) {
	return d.damage(func(file *inode, at int) {
		file.data = slices.Clone(file.data)
		file.data[at] ^= 1 << d.machine.world.Rand.IntN(8)
	})
}

// SpoilSector is FlipBit for a stretch that can no longer be read.
func (d *Disk) SpoilSector() (path string) {
	const sectorBytes = 512
	return d.damage(func(file *inode, at int) { file.unreadable = [2]int{at, min(at+sectorBytes, len(file.data))} })
}

func (d *Disk) damage(harm func(file *inode, at int)) (path string) {
	w, files := d.machine.world, map[string]*inode{}
	d.root.walk("", func(path string, file *inode) {
		if len(file.data) > 0 {
			files[path] = file
		}
	})
	if len(files) == 0 {
		return ""
	}
	path = Pick(w, slices.Sorted(maps.Keys(files))...)
	harm(files[path], w.Rand.IntN(len(files[path].data)))
	return path
}

// inode is a file, or a directory if it has names.
type inode struct {
	data     []byte
	shared   bool // with an image, so data is copied before any change but an append
	synced   int
	replaced []stretch // what the disk still has where data was overwritten since the last sync
	// After a failed sync, Linux marks the pages clean without having written
	// them. They read back well, and a later sync succeeds, until the power goes.
	unwritten  [][2]int
	unreplaced []stretch
	unreadable [2]int // a bad sector, until it is written over

	names   map[string]*inode
	durable map[string]*inode
	changes []rename // since the directory was synced
}

type stretch struct {
	at  int
	old []byte
}

func (n *inode) write(data []byte, at int) {
	if at <= n.unreadable[0] && at+len(data) > n.unreadable[0] {
		n.unreadable = [2]int{}
	}
	if over := min(len(data), len(n.data)-at); over > 0 {
		if n.shared {
			n.data = slices.Clone(n.data)
			n.shared = false
		}
		if at < n.synced {
			n.replaced = append(n.replaced, stretch{at, slices.Clone(n.data[at:min(at+over, n.synced)])})
		}
		data = data[copy(n.data[at:], data):]
	}
	n.data = append(n.data, data...)
}

func (n *inode) dirty() bool { return n.synced < len(n.data) || n.replaced != nil }

// rename is any change to a directory: either name may be empty.
type rename struct {
	from, to string
	file     *inode
}

func newDirectory() *inode { return &inode{names: map[string]*inode{}, durable: map[string]*inode{}} }

func (r rename) apply(names map[string]*inode) {
	if delete(names, r.from); r.to != "" {
		names[r.to] = r.file
	}
}

func (n *inode) change(r rename) {
	r.apply(n.names)
	n.changes = append(n.changes, r)
}

func (n *inode) sync() {
	for _, r := range n.changes {
		r.apply(n.durable)
	}
	n.synced, n.changes, n.replaced = len(n.data), nil, nil
}

func (n *inode) walk(path string, visit func(string, *inode)) {
	visit(path, n)
	for name, child := range n.names {
		child.walk(path+"/"+name, visit)
	}
}

func (n *inode) clone() *inode {
	if n.names == nil {
		n.shared = true
		return &inode{data: slices.Clip(n.data), shared: true, synced: len(n.data)}
	}
	dir := newDirectory()
	for name, child := range n.names {
		dir.names[name] = child.clone()
	}
	dir.durable = maps.Clone(dir.names)
	return dir
}

// losePower keeps any of a directory's unsynced changes, and any length of a
// file's unsynced bytes, of which a stretch may not have been written.
// Any stretch of what was overwritten may have its old bytes.
func (n *inode) losePower(w *World) {
	if n.names == nil {
		n.tear(w)
		return
	}
	n.changes = slices.DeleteFunc(n.changes, func(rename) bool {
		lost := w.Chance(0.5)
		if lost {
			w.Reached["unsynced name lost"]++
		}
		return lost
	})
	n.sync()
	n.names = maps.Clone(n.durable)
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		n.names[name].losePower(w)
	}
}

func (n *inode) tear(w *World) {
	if !n.dirty() && n.unwritten == nil {
		return
	}
	w.Reached["unsynced write torn"]++
	between := func(lo, hi int) int { return lo + w.Rand.IntN(hi-lo+1) }
	n.data = slices.Clone(n.data[:Pick(w, n.synced, between(n.synced, len(n.data)), len(n.data))])
	if from := between(n.synced, len(n.data)); w.Chance(0.3) {
		clear(n.data[from:between(from, len(n.data))])
	}
	for _, hole := range n.unwritten {
		clear(n.data[hole[0]:hole[1]])
	}
	for _, s := range slices.Backward(n.replaced) {
		w.Reached["overwrite torn"]++
		from := Pick(w, 0, between(0, len(s.old)))
		to := Pick(w, len(s.old), between(from, len(s.old)))
		copy(n.data[s.at+from:], s.old[from:to])
	}
	for _, s := range slices.Backward(n.unreplaced) {
		copy(n.data[s.at:], s.old)
	}
	n.synced = len(n.data)
	n.unwritten, n.replaced, n.unreplaced = nil, nil, nil
}
