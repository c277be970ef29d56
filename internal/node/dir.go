package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// The folders of a data directory.
const (
	logDir         = "log"
	checkpointDir  = "checkpoints"
	coordinatorDir = "coordinator"
)

const ownerPrefix = "owner."

// claimDir locks the data directory, makes sure that it is this node's and that this
// program can read it, converts it if an earlier release wrote it, and makes all of it durable.
func claimDir(disk vfs.FS, c *Core) (io.Closer, error) {
	if err := checkVersions(disk, c.Dir); err != nil { // first, since even the lock is a write
		return nil, err
	}
	if err := durable.MakeDir(disk, c.Dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(c.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another process: %w", c.Dir, err)
	}
	if err = markOwner(disk, c); err == nil {
		err = migrate.Convert(disk, c.Dir)
	}
	if err == nil {
		err = syncFound(disk, c.Dir)
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	c.earlierPlans = coordinator.EarlierPlans(disk, disk.PathJoin(c.Dir, coordinatorDir), c.Cluster)
	return lock, nil
}

// markOwner refuses a directory that was made for another node, whose contents would be
// misread. The mark is a file's name, which a flipped bit or a torn write can't spoil.
func markOwner(disk vfs.FS, c *Core) error {
	want := fmt.Sprintf("%s%s.%s", ownerPrefix, c.Region, c.Name)
	first := migrate.OwnerOfVersion1(want, c.Cluster)
	names, err := disk.List(c.Dir)
	if err != nil {
		return err
	}
	another := func(name string) bool {
		return strings.HasPrefix(name, ownerPrefix) && !strings.HasPrefix(name, migrate.VersionPrefix) && name != want && name != first
	}
	if i := slices.IndexFunc(names, another); i >= 0 {
		return fmt.Errorf("%s was made as %s, not %s; use the same flags as then, or an empty directory", c.Dir, names[i], first)
	}
	if slices.Contains(names, want) || slices.Contains(names, first) {
		return nil
	}
	return durable.Touch(disk, disk.PathJoin(c.Dir, want))
}

// syncFound comes before anything is read. The node will tell others that it holds these
// logs and checkpoints, and they trim their own on its word; but if the directory
// was put here by a plain copy, all of it may be only in the page cache.
func syncFound(disk vfs.FS, dir string) error {
	err := durable.SyncTrees(disk, disk.PathJoin(dir, logDir), disk.PathJoin(dir, checkpointDir), disk.PathJoin(dir, coordinatorDir))
	if err = errors.Join(err, durable.SyncDir(disk, dir)); err != nil {
		return fmt.Errorf("%s can't be made durable; mend the disk, and start the node on an empty directory: %w", dir, err)
	}
	_ = durable.SyncDir(disk, disk.PathJoin(dir, "..")) // the node may have no right to read it
	return nil
}

// closeToOthers keeps the machine's other users from the events, which say who was where.
// It leaves the group's rights alone, as a backup or a Kubernetes volume may need them.
func closeToOthers(dir string) error {
	info, err := os.Stat(dir)
	if err != nil || info.Mode()&0o007 == 0 {
		return err
	}
	return os.Chmod(dir, info.Mode()&^0o007)
}
