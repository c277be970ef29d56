package wal

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizedDisk fails the writes that would take the log's files past its size.
type sizedDisk struct {
	vfs.FS
	size int64
}

func (d *sizedDisk) room() int64 {
	room := d.size
	for _, name := range must(d.List(dir)) {
		room -= must(d.Stat(d.PathJoin(dir, name))).Size()
	}
	return room
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.room())}, nil
}

func (d *sizedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return sizedFile{file, d}, err
}

func (d *sizedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return sizedFile{file, d}, err
}

type sizedFile struct {
	vfs.File
	disk *sizedDisk
}

func (f sizedFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data[:min(int64(len(data)), f.disk.room())])
	if n < len(data) {
		err = syscall.ENOSPC
	}
	return n, err
}

func (f sizedFile) WriteAt(data []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(data[:min(int64(len(data)), f.disk.room()+must(f.Stat()).Size()-at)], at)
	if n < len(data) {
		err = syscall.ENOSPC
	}
	return n, err
}

// fill appends to a log until its disk refuses, and closes it.
func fill(t *testing.T, disk vfs.FS, limits Limits) {
	l, _, err := Open(disk, dir, limits)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for err == nil {
		id := ID{1, l.Last().Index + 1}
		l.Append(0, Entry{ID: id, Data: dataOf(id)})
		err = l.Flush()()
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
}

func TestAnOpenThatFailsTakesNoRoom(t *testing.T) {
	disk := &sizedDisk{vfs.NewMem(), 5000}
	fill(t, disk, small)
	disk.size += 5
	if _, _, err := Open(disk, dir, small); !errors.Is(err, syscall.ENOSPC) || disk.room() != 5 {
		t.Fatalf("Open says %v, and leaves %d bytes of 5", err, disk.room())
	}
}

func TestALargeFlushLeavesRoomToOpenTheLog(t *testing.T) {
	disk, limits := &sizedDisk{vfs.NewMem(), 5000}, small
	limits.SpareBytes = 1000
	l, _, _ := Open(disk, dir, limits)
	l.Append(0, Entry{ID: ID{1, 1}, Data: make([]byte, 3000)})
	if err := l.Flush()(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Flush says %v", err)
	}
	l.Close()
	open(t, disk)
}

func TestALogThatFilledItsDiskTakesASnapshotLargerThanTheRoomLeft(t *testing.T) {
	disk, limits := &sizedDisk{vfs.NewMem(), 5000}, small
	limits.SpareBytes = 1000
	for range 20 {
		fill(t, disk, limits)
	}
	l, _ := open(t, disk)
	base, snapshot := ID{2, 1000}, bytes.Repeat([]byte{1}, 3000)
	l.Restart(base, snapshot)
	if err := l.Flush()(); err != nil {
		t.Fatal(err)
	}
	l.Close()
	if l, got := open(t, disk); l.Base() != base || !bytes.Equal(got, snapshot) || l.Damaged() {
		t.Fatalf("the log starts at %v, with a snapshot of %d bytes", l.Base(), len(got))
	}
}

func TestAShortLogOnATightDiskTakesLittleMoreRoomThanItsEntries(t *testing.T) {
	const entryBytes, kept = 64 << 10, 64
	disk := &sizedDisk{vfs.NewMem(), 1 << 30}
	l, _, _ := Open(disk, dir, Limits{SegmentBytes: 8 << 20, TightBytes: 2 * disk.size})
	defer l.Close()
	for index := uint64(1); index < 3*kept; index++ {
		l.Append(0, Entry{ID: ID{1, index}, Data: make([]byte, entryBytes)})
		if err := l.Flush()(); err != nil {
			t.Fatal(err)
		}
		if index <= kept {
			continue
		}
		if err := l.Compact(index-kept, func(io.Writer) error { return nil })(); err != nil {
			t.Fatal(err)
		}
		l.Drop()
		l.Sweep(l.Obsolete())()
		if used := disk.size - disk.room(); used > kept*entryBytes*3/2 {
			t.Fatalf("%d bytes of entries take %d", kept*entryBytes, used)
		}
	}
}

type measuredDisk struct {
	sizedDisk
	measures int
}

func (d *measuredDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	d.measures++
	return d.sizedDisk.GetDiskUsage(path)
}

func TestARoomyDiskIsSeldomMeasuredAndASuddenlyFullOneKeepsItsSpare(t *testing.T) {
	disk := &measuredDisk{sizedDisk: sizedDisk{vfs.NewMem(), 1 << 30}}
	limits := Limits{SegmentBytes: 64 << 10, SpareBytes: 1 << 20}
	l, _, _ := Open(disk, dir, limits)
	defer l.Close()
	const flushes = 200
	for range flushes {
		appendEven(t, l, 1, make([]byte, 1000))
	}
	if disk.measures > flushes/10 {
		t.Errorf("%d flushes measured the disk %d times", flushes, disk.measures)
	}
	disk.size -= disk.room() - limits.SpareBytes
	for err := error(nil); err == nil; err = l.Flush()() {
		l.Append(0, Entry{ID: l.Last().next(), Data: make([]byte, 1000)})
	}
	if disk.room() < limits.SpareBytes*31/32 {
		t.Errorf("%d bytes are left of the spare %d", disk.room(), limits.SpareBytes)
	}
}
