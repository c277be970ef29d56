package identity

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// With every volume unmounted, the data directories of a cluster are those of a new one. So each node, and
// whoever runs init, notes the founding in an empty file in the user's configuration directory.

// A Note records that a cluster has been founded.
type Note struct {
	Cluster Name
	Node    string // empty for the operator's
}

func (n Note) path() (string, error) {
	dir, err := os.UserConfigDir()
	file := "founded." + n.Cluster.String()
	if n.Node != "" {
		file += "." + n.Node
	}
	return filepath.Join(dir, "twinsurge", file), err
}

// Save writes the note.
func (n Note) Save() error {
	path, err := n.path()
	if err != nil || n.Find() != "" {
		return err
	}
	if err := durable.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	if err := durable.Touch(vfs.Default, path); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

// Find returns the note's path, or "" if it was never saved.
func (n Note) Find() string {
	path, err := n.path()
	if err == nil {
		_, err = os.Stat(path)
	}
	if err != nil {
		return ""
	}
	return path
}

// FoundedBefore tells an operator why init founds nothing beside a note. where says which note.
func FoundedBefore(cluster Name, where string) string {
	return fmt.Sprintf("cluster %s is already founded, as %s records, so nothing was changed; mount the volumes, start a node that has data, "+
		"or restore a backup; for a new cluster, start the nodes with a name from 'twinsurge init --new-name'", cluster, where)
}
