package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The file is described in docs/formats/settings.md. Its name holds the settings'
// fingerprint, which damage to its content can't spoil.
const (
	settingsPrefix = "settings."
	settingsCopies = 3
)

// chooseSettings goes by the disk, else by other nodes, else by the flags and the defaults.
func (n *node) chooseSettings() (err error) {
	n.Cluster, err = storedSettings(vfs.Default, n.Dir, n.Insisted)
	if n.fixed = n.Cluster != nil; n.fixed || err != nil {
		return err
	}
	if implied := migrate.ImpliedSettings(vfs.Default, n.Dir); implied != nil {
		if conflicts := n.Insisted.Conflicts("in this node's flags", implied, "in "+n.Dir); conflicts != "" {
			return fmt.Errorf("the cluster has other settings: %s. %s", conflicts, settings.Advice)
		}
		maps.Copy(implied, n.Insisted)
		n.Insisted = implied
	}
	values := n.Insisted
	if n.adopted != nil {
		values = n.adopted.Insisted
	}
	n.Cluster, err = settings.Default().With(values)
	return err
}

// fixSettings starts the actors, which may touch the disk only under a name and settings that are there too.
func (n *node) fixSettings() error {
	if err := storeName(vfs.Default, n.Dir, n.ClusterName); err != nil {
		return err
	}
	err := storeSettings(vfs.Default, n.Dir, n.Cluster)
	if err == nil {
		n.runtime.Start()
	}
	return err
}

func settingsName(v settings.Values) string {
	return fmt.Sprintf("%s%016x", settingsPrefix, v.Fingerprint())
}

// storedSettings returns the settings that were fixed in dir, or nil if none
// were. It refuses flags that contradict them, and changes nothing.
func storedSettings(disk vfs.FS, dir string, flags settings.Values) (*settings.Cluster, error) {
	names, _ := disk.List(dir) // claimDir says what is wrong with a directory
	i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, settingsPrefix) })
	if i < 0 {
		return nil, nil
	}
	path := disk.PathJoin(dir, names[i])
	candidates := readSettings(disk, path)
	for _, defaults := range []settings.Cluster{settings.Default(), migrate.EarlierDefaults()} {
		if own, err := defaults.With(flags); err == nil {
			candidates = append(candidates, own.Values())
		}
	}
	found := slices.IndexFunc(candidates, func(v settings.Values) bool { return settingsName(v) == names[i] })
	if found < 0 {
		return nil, fmt.Errorf("%s is damaged: copy it from another node, or start the node once with the flags that the cluster was made with", path)
	}
	stored, err := migrate.EarlierDefaults().With(candidates[found])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if conflicts := flags.Binding().Conflicts("in this node's flags", stored.Values(), "in the cluster"); conflicts != "" {
		return nil, fmt.Errorf("the cluster has other settings: %s. %s", conflicts, settings.Advice)
	}
	return stored, nil
}

// readSettings returns the copies that can be parsed.
func readSettings(disk vfs.FS, path string) (copies []settings.Values) {
	f, err := disk.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	data, _ := io.ReadAll(f)
	for line := range bytes.Lines(data) {
		var v settings.Values
		if json.Unmarshal(line, &v) == nil {
			copies = append(copies, v)
		}
	}
	return copies
}

// storeSettings also mends a file that is damaged.
func storeSettings(disk vfs.FS, dir string, cluster *settings.Cluster) error {
	values := cluster.Values()
	path, aside := disk.PathJoin(dir, settingsName(values)), disk.PathJoin(dir, "new-settings")
	damaged := func(v settings.Values) bool { return !maps.Equal(v, values) }
	if copies := readSettings(disk, path); len(copies) == settingsCopies && !slices.ContainsFunc(copies, damaged) {
		return nil
	}
	line, _ := json.Marshal(values)
	f, err := disk.Create(aside, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(bytes.Repeat(append(line, '\n'), settingsCopies))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := disk.Rename(aside, path); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}
