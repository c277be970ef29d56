package node

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
)

// checkVersions refuses a data directory in which anything has an unknown version. It writes nothing.
func checkVersions(disk vfs.FS, dir string) error {
	var labels []format.Label
	if mark, ok := migrate.Version(disk, dir); ok {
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

// otherVersions also goes by the twin's plan, since a peer that was refused may not call this node again after its upgrade.
func (n *node) otherVersions() []string {
	var upgraded []string
	if view := n.view.Load(); view != nil && view.Twin != nil {
		for _, m := range view.Twin.Members {
			if !m.Down && m.Reads >= format.Base {
				upgraded = append(upgraded, m.Name)
			}
		}
	}
	return n.versions.Refusals(upgraded...)
}
