// Package migrate brings the data directory of an earlier release to today's version, when a node starts on it.
//
// Logs have only gained fields, so none is rewritten; the windows' checkpoints are. A conversion is safe against
// a crash because each step is atomic and can be repeated. The earlier release can read the directory until the last
// two steps, which commit the new checkpoints and raise its version.
package migrate

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// VersionPrefix starts the name of the empty file that gives a data directory's version.
// Programs of version 1 look for no such file, but refuse what seems to be another owner's.
const VersionPrefix = "owner.version-"

// Convert brings dir to at least format.Base, after which earlier releases refuse it. The caller holds
// the directory's lock. Convert changes nothing if it returns an *UnfinishedError.
func Convert(disk vfs.FS, dir string) error {
	label, _ := Version(disk, dir)
	if label.Version < 4 {
		if err := checkRepairs(disk, dir); err != nil {
			return err
		}
	}
	if label.Version < 2 {
		if err := dropGatherers(disk, dir); err != nil {
			return fmt.Errorf("upgrading the cached plans in %s: %w", dir, err)
		}
	}
	if label.Version < 5 { // its logs list no nodes, and only these plans say where they ran
		if err := coordinator.KeepEarlierPlans(disk, disk.PathJoin(dir, "coordinator")); err != nil {
			return fmt.Errorf("copying the cached plans in %s: %w", dir, err)
		}
	}
	if err := convertCheckpoints(disk, disk.PathJoin(dir, "checkpoints")); err != nil {
		return fmt.Errorf("upgrading the checkpoints in %s, which takes room for a second copy of them; they are as they were: %w", dir, err)
	}
	if 0 < label.Version && label.Version < 5 {
		if err := errors.Join(durable.Touch(disk, disk.PathJoin(dir, skippedVersion5)), durable.SyncDir(disk, dir)); err != nil {
			return err
		}
	}
	return Raise(disk, dir, format.Base)
}

// skippedVersion5 is the name of an empty file in a data directory.
const skippedVersion5 = "skipped-version-5"

// SkippedVersion5 reports whether a directory was upgraded straight from one of versions 2 to 4.
// Version 1 stored no prices, so its directories are not marked.
func SkippedVersion5(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, skippedVersion5))
	return err == nil
}

// dropGatherers removes a role that only version 1 had. A plan's hash covers it, so the plan would seem damaged.
func dropGatherers(disk vfs.FS, dir string) error {
	return coordinator.RewriteCache(disk, disk.PathJoin(dir, "coordinator"), func(m *clusterpb.Member) { m.ProtoReflect().SetUnknown(nil) })
}

// Version returns a data directory's version. An empty directory has none, and nor has one of version 1.
func Version(disk vfs.FS, dir string) (label format.Label, found bool) {
	names, _ := disk.List(dir)
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, VersionPrefix)
		if v, err := strconv.ParseUint(digits, 10, 32); ok && err == nil && format.Version(v) >= label.Version {
			label = format.Label{Path: disk.PathJoin(dir, name), Format: format.Directory, Version: format.Version(v), Proven: true}
			found = true
		}
	}
	return label, found
}

// Raise durably gives a data directory at least version v.
func Raise(disk vfs.FS, dir string, v format.Version) (err error) {
	path := disk.PathJoin(dir, fmt.Sprint(VersionPrefix, v))
	if label, found := Version(disk, dir); !found {
		err = durable.Touch(disk, path)
	} else if label.Version < v {
		err = disk.Rename(label.Path, path)
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

// OwnerOfVersion1 returns what version 1 called the file that is now called owner. The file keeps
// that name, which is the only record of those two settings until the cluster has fixed them all.
func OwnerOfVersion1(owner string, c *settings.Cluster) string {
	return fmt.Sprintf("%s.%d-shards.%d-ranges", owner, c.Shards, c.Ranges)
}

var layoutOfVersion1 = regexp.MustCompile(`^owner\..*\.(\d+)-shards\.(\d+)-ranges$`)

// ImpliedSettings returns the settings by which a directory of version 1 is laid out, or nil for any other directory.
func ImpliedSettings(disk vfs.FS, dir string) settings.Values {
	names, _ := disk.List(dir)
	for _, name := range names {
		if match := layoutOfVersion1.FindStringSubmatch(name); match != nil {
			return settings.Values{"shards": match[1], "ranges": match[2], "range-resolution": ""}
		}
	}
	return nil
}

// EarlierDefaults returns the default settings of versions 1 to 3. A stored file that lacks a setting means the value here.
func EarlierDefaults() settings.Cluster {
	c := settings.Default()
	c.Shards = 4
	c.RangeResolution = 0
	return c
}

// ImpliedName returns the cluster's name for a directory of version 1 or 2, which stores none, or zero without
// a lineage. Version 3 named a cluster by this hash, so every directory of a cluster gives the same name.
func ImpliedName(eastLineage uint64) identity.Name {
	if eastLineage == 0 {
		return 0
	}
	return identity.Name(xxhash.Sum64(fmt.Append(nil, eastLineage)) | 1)
}
