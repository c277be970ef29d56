// Package inodes has a disk that runs out of files behave as one that runs out of bytes: it counts as nearly full, and gives up a ballast.
package inodes

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastFiles empty files are given up a few at a time, so that a program which takes every free inode doesn't get all at once.
	ballastFiles, releasedAtOnce = 256, 16
	// A disk with fewer free is low, and so stays low once its ballast is gone.
	lowBelow = 2 * ballastFiles
)

// Disk is a file system whose free bytes are at most BytesWhenLow while it is low on inodes.
type Disk struct {
	vfs.FS
	Dir          string // the ballast goes in a folder of this one
	BytesWhenLow uint64
	Free         func(dir string) uint64 // as the function of that name
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.cuts(usage) {
		usage.AvailBytes = d.BytesWhenLow
	}
	return usage, err
}

// Low reports whether it is inodes that the disk lacks, and not bytes.
func (d *Disk) Low() bool {
	usage, _ := d.FS.GetDiskUsage(d.Dir)
	return d.cuts(usage)
}

func (d *Disk) cuts(usage vfs.DiskUsage) bool {
	return usage.AvailBytes > d.BytesWhenLow && d.Scarce()
}

// Scarce reports whether few inodes are free, however many bytes are.
func (d *Disk) Scarce() bool { return d.Free(d.Dir) < lowBelow }

// Run tends the ballast until ctx ends.
func (d *Disk) Run(ctx context.Context, logger *slog.Logger) {
	for failed := false; ; {
		err := d.tend()
		if err != nil && !failed {
			logger.Warn("can't resize the ballast of inodes", "err", err)
		}
		failed = err != nil
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

func (d *Disk) tend() (err error) {
	folder := d.PathJoin(d.Dir, "inodes")
	held, _ := d.List(folder)
	switch free := d.Free(d.Dir); {
	case free < releasedAtOnce:
		for _, name := range held[:min(len(held), releasedAtOnce)] {
			err = errors.Join(err, d.Remove(d.PathJoin(folder, name)))
		}
	case len(held) < ballastFiles && free > 2*lowBelow && free != Unlimited:
		err = d.MkdirAll(folder, 0o700)
		for n := 0; n < ballastFiles && err == nil; n++ {
			var file vfs.File
			if file, err = d.Create(d.PathJoin(folder, strconv.Itoa(n)), vfs.WriteCategoryUnspecified); err == nil {
				err = file.Close()
			}
		}
	}
	return err
}

// Unlimited is how many inodes are free where that can't be told, or the file system makes them as it goes.
const Unlimited = 1<<64 - 1
