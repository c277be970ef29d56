package faults

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS wraps the real file system, on which a file is appended to by Write, and overwritten only by WriteAt.
func (in *Injector) FS(real vfs.FS) vfs.FS {
	if in == nil {
		return real
	}
	return &disk{FS: real, in: in}
}

type disk struct {
	vfs.FS
	in *Injector
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.in.needSpace(name); err != nil {
		return nil, err
	}
	d.in.ledger.naming(name, "")
	f, err := d.FS.Create(name, category)
	return d.wrap(name, f, err)
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return d.wrap(name, f, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := d.FS.Stat(name); err != nil {
		d.in.ledger.naming(name, "")
	}
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, f, err)
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	return d.wrap(name, f, err)
}

// ReuseForWrite reuses nothing, which vfs allows, so that Write only appends.
func (d *disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Remove(old); err != nil {
		return nil, err
	}
	return d.Create(name, category)
}

func (d *disk) Rename(old, name string) error {
	d.in.ledger.naming(name, old)
	for _, path := range d.in.current.Load().Unreadable {
		if path == old || path == name {
			d.in.replaced.Store(path, true)
		}
	}
	return d.FS.Rename(old, name)
}

func (d *disk) Remove(name string) error {
	d.in.ledger.removing(name)
	return d.FS.Remove(name)
}

func (d *disk) RemoveAll(name string) error {
	d.in.ledger.removing(name)
	return d.FS.RemoveAll(name)
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.in.needSpace(path) != nil {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (d *disk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, in: d.in, name: name}, nil
}

type file struct {
	vfs.File
	in      *Injector
	name    string
	written atomic.Bool
	// Linux marks pages clean when their write-back fails, so a later fsync
	// succeeds without storing them. Nothing is durable past such a hole.
	holed atomic.Bool
}

func (f *file) Read(p []byte) (int, error) {
	if err := f.beforeRead(); err != nil {
		return 0, err
	}
	return f.File.Read(p)
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.beforeRead(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *file) beforeRead() error {
	if !slices.Contains(f.in.current.Load().Unreadable, f.name) {
		return nil
	}
	if _, replaced := f.in.replaced.Load(f.name); replaced {
		return nil
	}
	f.in.report(ReadFailed)
	return &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.beforeWrite(len(p)); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.beforeWrite(len(p)); err != nil {
		return 0, err
	}
	if err := f.in.ledger.overwriting(f.File, offset, len(p)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) beforeWrite(size int) error {
	if err := f.in.needSpace(f.name); err != nil {
		return err
	}
	f.in.throttle(size)
	if f.written.Swap(true) {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return f.in.ledger.writing(info)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo promises nothing unless it says so, and so does nothing.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) sync(flush func() error) error {
	// Only what was there before the sync began is covered by it.
	began := time.Now()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	faults := f.in.current.Load()
	for ; faults.HangSync; faults = f.in.current.Load() {
		f.in.report(DiskSlowed)
		time.Sleep(pollEvery)
	}
	if faults.SyncDelay > 0 {
		f.in.report(DiskSlowed)
		time.Sleep(faults.SyncDelay)
	}
	if faults.FailSync {
		f.holed.Store(!info.IsDir())
		f.in.report(SyncFailed)
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	if err := flush(); err != nil || f.holed.Load() {
		return err
	}
	if info.IsDir() {
		return f.in.ledger.syncedDir(f.name, began)
	}
	return f.in.ledger.synced(info)
}

func (in *Injector) needSpace(name string) error {
	if !in.current.Load().DiskFull {
		return nil
	}
	in.report(DiskRefused)
	return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
}

// throttle queues a write behind all the node's others.
func (in *Injector) throttle(size int) {
	rate := in.current.Load().WriteBytesPerSecond
	if rate == 0 {
		return
	}
	in.report(DiskSlowed)
	in.mu.Lock()
	wait := max(time.Until(in.diskFreed), 0) + time.Duration(size)*time.Second/time.Duration(rate)
	in.diskFreed = time.Now().Add(wait)
	in.mu.Unlock()
	time.Sleep(wait)
}
