package node

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
)

// versionPrefix starts the name of the empty file that gives a data directory's version.
// Programs of version 1 look for no such mark, but refuse what seems to be another owner's.
const versionPrefix = ownerPrefix + "version-"

// checkVersions refuses a data directory in which anything has an unknown version. It writes nothing.
func checkVersions(disk vfs.FS, dir string) error {
	var labels []format.Label
	if mark, ok := versionMark(disk, dir); ok {
		labels = append(labels, mark)
	}
	shards, _ := disk.List(disk.PathJoin(dir, logDir))
	for _, s := range shards {
		labels = append(labels, wal.Labels(disk, disk.PathJoin(dir, logDir, s))...)
	}
	labels = append(labels, checkpoint.Labels(disk, disk.PathJoin(dir, checkpointDir))...)
	labels = append(labels, coordinator.Labels(disk, disk.PathJoin(dir, coordinatorDir))...)
	if err := format.Check(labels); err != nil {
		return fmt.Errorf("%w; nothing in %s was changed", err, dir)
	}
	return nil
}

// versionMark returns the highest mark in a data directory.
func versionMark(disk vfs.FS, dir string) (mark format.Label, found bool) {
	names, _ := disk.List(dir)
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, versionPrefix)
		if v, err := strconv.ParseUint(digits, 10, 32); ok && err == nil && format.Version(v) >= mark.Version {
			mark, found = format.Label{Path: disk.PathJoin(dir, name), Format: format.Directory, Version: format.Version(v), Proven: true}, true
		}
	}
	return mark, found
}

// raiseVersion durably marks a data directory as at least version v, so that older programs refuse it.
func raiseVersion(disk vfs.FS, dir string, v format.Version) (err error) {
	path := disk.PathJoin(dir, fmt.Sprint(versionPrefix, v))
	if mark, found := versionMark(disk, dir); !found {
		err = touch(disk, path)
	} else if mark.Version < v {
		err = disk.Rename(mark.Path, path)
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}
