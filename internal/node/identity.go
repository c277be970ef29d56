package node

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/mesh"
)

// clusterPrefix starts the name of the empty file that says which cluster a data directory is of.
const clusterPrefix = "cluster."

// ClusterVariable is the environment's stand-in for the flag that gives Config.ClusterName.
const ClusterVariable = "TWINSURGE_CLUSTER"

// ClusterOf returns the name of the cluster that a data directory is of, or zero.
func ClusterOf(dir string) identity.Name {
	name, _ := storedName(vfs.Default, dir)
	return name
}

// storedName returns zero for a directory that has none yet.
func storedName(disk vfs.FS, dir string) (name identity.Name, err error) {
	files, err := disk.List(dir)
	for _, file := range files {
		digits, marks := strings.CutPrefix(file, clusterPrefix)
		found, bad := identity.ParseName(digits)
		if !marks || bad != nil || found.String() != digits {
			continue
		}
		if name != 0 {
			return 0, fmt.Errorf("%s has files of two clusters, %s and %s: start the node on an empty directory", dir, name, found)
		}
		name = found
	}
	return name, err
}

func storeName(disk vfs.FS, dir string, name identity.Name) error {
	if stored, err := storedName(disk, dir); err != nil || stored == name {
		return err
	}
	if err := touch(disk, disk.PathJoin(dir, clusterPrefix+name.String())); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

// peerHandler serves the peer port. Until the node follows a plan it can't tell whose
// messages are meant for it, so only the coordinator answers.
func (n *node) peerHandler() http.Handler {
	stages := http.NewServeMux()
	stages.Handle(mesh.Path, n.mesh)
	n.gateway.MountPeer(stages)
	mux := http.NewServeMux()
	n.coordinator.Mount(mux)
	mux.Handle("/", n.guard.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.view.Load() == nil {
			http.Error(w, "this node has yet to join its region", http.StatusServiceUnavailable)
			return
		}
		stages.ServeHTTP(w, r)
	}), nil))
	return mux
}
