package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/mesh"
)

// clusterPrefix starts the name of the empty file that says which cluster a data directory is of.
const clusterPrefix = "cluster."

// ClusterVariable is the environment's stand-in for the flag that gives Config.ClusterName.
const ClusterVariable = "TWINSURGE_CLUSTER"

// ClusterOf returns the name of the cluster that a data directory is of, or zero if it holds no data.
func ClusterOf(dir string) (identity.Name, error) {
	name, err := storedName(vfs.Default, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return cmp.Or(name, migrate.ImpliedName(coordinator.EastLineage(vfs.Default, filepath.Join(dir, coordinatorDir)))), nil
}

// checkName refuses a node that lacks --cluster, or whose directory is another cluster's. It writes nothing.
// The directory's name is no default, since only a name kept apart from the data can show that the data is the wrong one.
func (c *Config) checkName() error {
	switch held, err := ClusterOf(c.Dir); {
	case err != nil:
		return err
	case c.ClusterName == 0 && held != 0:
		return fmt.Errorf("every node needs its cluster's name: if %s is this node's own directory, add --cluster %s", c.Dir, held)
	case c.ClusterName == 0:
		return errors.New("every node needs its cluster's name: add --cluster NAME, with the name that 'twinsurge status' shows, " +
			"or for a new cluster, one from 'twinsurge init --new-name'")
	case held != 0 && held != c.ClusterName:
		return fmt.Errorf("this node is meant for cluster %s, but %s is of cluster %s, so nothing was changed: "+
			"give the node its own directory or an empty one, or if this is its own, start it with --cluster %[3]s", c.ClusterName, c.Dir, held)
	}
	return nil
}

// hasData reports whether a data directory holds any log or checkpoint.
func hasData(dir string) bool {
	logs, _ := vfs.Default.List(filepath.Join(dir, logDir))
	checkpoints, _ := vfs.Default.List(filepath.Join(dir, checkpointDir))
	return len(logs)+len(checkpoints) > 0
}

// foundingNote says where an earlier process of this node has noted the founding, or returns "".
func (c *Config) foundingNote() string {
	if path := (identity.Note{Cluster: c.ClusterName, Node: c.Name}).Find(); path != "" {
		return path + " on " + c.Name
	}
	return ""
}

// noteFounding comes before the node follows its first plan, and so before it takes any event.
func (n *node) noteFounding() {
	if err := (identity.Note{Cluster: n.ClusterName, Node: n.Name}).Save(); err != nil {
		n.logger.Warn("without its volume, this node couldn't refuse a second 'twinsurge init'; set XDG_CONFIG_HOME to a directory on another disk", "error", err)
	}
}

// storedName returns zero for a directory that has none yet.
func storedName(disk vfs.FS, dir string) (name identity.Name, err error) {
	files, err := disk.List(dir)
	for _, file := range files {
		digits, marks := strings.CutPrefix(file, clusterPrefix)
		found, bad := identity.ParseName(digits)
		if !marks || bad != nil {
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
	if err := durable.Touch(disk, disk.PathJoin(dir, clusterPrefix+name.String())); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

// peerHandler serves the peer port. Until the node follows a plan it can't tell whose
// messages are meant for it, so only the coordinator and the public API answer.
func (n *node) peerHandler() http.Handler {
	stages := http.NewServeMux()
	stages.Handle(mesh.Path, n.mesh)
	n.gateway.MountPeer(stages)
	stages.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close") // the call may be for the other region, whose name led here
		http.NotFound(w, r)
	})
	mux := http.NewServeMux()
	n.coordinator.Mount(mux)
	path, api := n.gateway.ForTwin()
	mux.Handle(path, n.guard.Handler(api))
	mux.Handle("/", n.guard.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.view.Load() == nil {
			http.Error(w, "this node has yet to join its region", http.StatusServiceUnavailable)
			return
		}
		stages.ServeHTTP(w, r)
	})))
	return n.traffic.countCalls(mux)
}
