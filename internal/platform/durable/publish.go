package durable

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrHalfDone means that a file has been replaced, though what should have followed has failed.
var ErrHalfDone = errors.New("a file is half replaced")

// Publish replaces a file in one step: written aside, synced, renamed.
func Publish(disk vfs.FS, path string, write func(io.Writer) error) (size int64, err error) {
	dir, err := disk.OpenDir(disk.PathDir(path)) // first, so that a want of descriptors changes nothing
	if err != nil {
		return 0, err
	}
	defer dir.Close()
	aside := path + ".new"
	file, err := disk.Create(aside, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	err = errors.Join(write(file), file.Sync())
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr, file.Close()); err == nil {
		size, err = info.Size(), disk.Rename(aside, path)
	}
	if err != nil {
		disk.Remove(aside)
		return 0, err
	}
	if err := dir.Sync(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrHalfDone, err)
	}
	return size, nil
}
