package volatile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// longestStep is more than a leap second, and less than it takes to save a machine and restore it.
const longestStep = 2 * time.Second

// Open returns size bytes. They are zero unless this very file was last opened with the same label, since the machine booted.
//
// They are also zero if the time of day has since been stepped. That is all that shows of a machine's being restored with its memory.
func Open(path string, label []byte, size int) (*File, error) {
	return open(path, label, size, time.Now().Add(-SinceBoot()))
}

func open(path string, label []byte, size int, booted time.Time) (*File, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	var system unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &system); err != nil || system.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is not a directory on tmpfs, as /run and /dev/shm are", filepath.Dir(path))
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &info); err != nil {
		file.Close()
		return nil, err
	}
	header := binary.LittleEndian.AppendUint64(slices.Concat(bootID, label), info.Ino) // a container's restore copies its tmpfs
	mapped, err := claim(int(file.Fd()), &info, len(header)+8+size)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	lastBooted := time.UnixMilli(int64(binary.LittleEndian.Uint64(mapped[len(header):])))
	if !bytes.HasPrefix(mapped, header) || booted.Sub(lastBooted).Abs() > longestStep {
		clear(mapped)
		copy(mapped, header)
	}
	binary.LittleEndian.PutUint64(mapped[len(header):], uint64(booted.UnixMilli()))
	return &File{Bytes: mapped[len(header)+8:], mapped: mapped, file: file}, nil
}

// claim locks and maps a file. Its pages are reserved first, as a write to a full tmpfs would end the process.
func claim(fd int, info *unix.Stat_t, size int) ([]byte, error) {
	if int(info.Uid) != os.Geteuid() || info.Mode&0o002 != 0 || info.Nlink > 1 {
		return nil, errors.New("another user could have written it; delete it")
	}
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("in use by another process: %w", err)
	}
	if err := unix.Fallocate(fd, 0, 0, int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// SinceBoot returns how long the machine has been up, by the clock behind Go's own monotonic time.
func SinceBoot() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err) // every kernel that Go runs on has this clock
	}
	return time.Duration(now.Nano())
}
