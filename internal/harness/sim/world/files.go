package world

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
)

const diskBytes = 1 << 40

var errEnded = errors.New("the process has ended")

// mount is one process's view of a Disk. A method that the system doesn't use
// is left to the nil vfs.FS, so that a first use panics instead of passing unmodelled.
type mount struct {
	vfs.FS
	disk    *Disk
	process *Process
}

// mayChange comes before every change to the disk.
func (m *mount) mayChange() error {
	if d := m.disk; m.process.Alive() && d.fuse > 0 {
		if d.fuse--; d.fuse == 0 {
			d.machine.world.Reached["death inside disk work"]++
			d.die()
		}
	}
	if !m.process.Alive() {
		return errEnded
	}
	return nil
}

func (m *mount) mayGrow() error {
	if err := m.mayChange(); err != nil || !m.disk.Full {
		return err
	}
	m.disk.machine.world.Reached["no space"]++
	return syscall.ENOSPC
}

func (m *mount) find(name string) (*inode, error) {
	n := m.disk.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "" && part != "." {
			if n = n.names[part]; n == nil {
				return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
			}
		}
	}
	return n, nil
}

func (m *mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	dir, err := m.find(path.Dir(name))
	if err = errors.Join(err, m.mayGrow()); err != nil {
		return nil, err
	}
	n := new(inode)
	dir.change(rename{to: path.Base(name), file: n})
	return &file{mount: m, inode: n, ballast: category == checkpoint.BallastCategory}, nil
}

func (m *mount) MkdirAll(name string, perm os.FileMode) error {
	if _, err := m.find(name); err == nil {
		return nil
	}
	if err := errors.Join(m.MkdirAll(path.Dir(name), perm), m.mayGrow()); err != nil {
		return err
	}
	parent, _ := m.find(path.Dir(name))
	parent.change(rename{to: path.Base(name), file: newDirectory()})
	return nil
}

func (m *mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) { return m.OpenDir(name) }

func (m *mount) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	m.disk.machine.world.Reached["file reused"]++
	return m.OpenDir(name)
}

func (m *mount) OpenDir(name string) (vfs.File, error) {
	n, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return &file{mount: m, inode: n}, nil
}

func (m *mount) Remove(name string) error { return m.move(name, "") }

func (m *mount) Rename(from, to string) error {
	if path.Dir(from) != path.Dir(to) {
		return errors.ErrUnsupported
	}
	return m.move(from, path.Base(to))
}

func (m *mount) Link(from, to string) error {
	if path.Dir(from) != path.Dir(to) {
		return errors.ErrUnsupported
	}
	if err := m.mayChange(); err != nil {
		return err
	}
	n, err := m.find(from)
	if err == nil {
		dir, _ := m.find(path.Dir(from))
		dir.change(rename{to: path.Base(to), file: n})
	}
	return err
}

func (m *mount) move(from, to string) error {
	if err := m.mayChange(); err != nil {
		return err
	}
	n, err := m.find(from)
	if err == nil {
		dir, _ := m.find(path.Dir(from))
		dir.change(rename{path.Base(from), to, n})
	}
	return err
}

func (m *mount) List(name string) ([]string, error) {
	dir, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(dir.names)), nil
}

func (m *mount) Stat(name string) (vfs.FileInfo, error) {
	n, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return fileInfo{size: int64(len(n.data))}, nil
}

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(m.disk.Free())
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: free, UsedBytes: diskBytes - free}, nil
}

func (*mount) PathBase(name string) string    { return path.Base(name) }
func (*mount) PathDir(name string) string     { return path.Dir(name) }
func (*mount) PathJoin(elem ...string) string { return path.Join(elem...) }

type file struct {
	vfs.File
	mount   *mount
	inode   *inode
	offset  int64
	closed  bool
	ballast bool
}

func (f *file) Close() error {
	f.closed = true
	return nil
}

func (f *file) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(into []byte, offset int64) (int, error) {
	if f.closed {
		return 0, fs.ErrClosed
	}
	if bad := f.inode.unreadable; offset < int64(bad[1]) && offset+int64(len(into)) > int64(bad[0]) {
		f.mount.disk.machine.world.Reached["read failed"]++
		return 0, syscall.EIO
	}
	n := copy(into, f.inode.data[min(offset, int64(len(f.inode.data))):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(data []byte) (int, error) { return f.WriteAt(data, int64(len(f.inode.data))) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if f.closed {
		return 0, fs.ErrClosed
	}
	within := int64(len(f.inode.data)) - offset
	if within < 0 {
		panic("world: a write would leave a hole in a file")
	}
	w, err := f.mount.disk.machine.world, f.mount.mayGrow()
	if errors.Is(err, errEnded) {
		return 0, err
	} else if err != nil {
		data = data[:w.Rand.IntN(max(len(data), 1))]
	} else if free := f.mount.disk.Free(); int64(len(data)) > within+free {
		w.Reached["no space"]++
		data, err = data[:within+free], syscall.ENOSPC
	}
	w.record(data)
	f.inode.write(data, int(offset))
	return len(data), err
}

// Preallocate takes room only for a ballast, as zeros. Any other file soon fills what it has allocated.
func (f *file) Preallocate(offset, length int64) (err error) {
	if f.ballast {
		_, err = f.Write(make([]byte, offset+length))
	}
	return err
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	if err := f.mount.mayChange(); err != nil {
		return err
	}
	defer f.inode.sync()
	if d, n := f.mount.disk, f.inode; d.FailSyncs > 0 && n.dirty() {
		d.FailSyncs--
		d.machine.world.Reached["sync failed"]++
		n.unwritten = append(n.unwritten, [2]int{n.synced, len(n.data)})
		n.unreplaced = append(n.unreplaced, n.replaced...)
		return syscall.EIO
	}
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.inode.data))}, nil }

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }
func (i fileInfo) Sys() any    { return nil }
