package local

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/operator"
)

// found does what "twinsurge init" does, for a new directory. A failure shows as nodes that don't become ready.
func (c *Cluster) found(ctx context.Context) {
	east := operator.Region{URLs: c.URLs(event.East.String())}
	var name string // the nodes' flags may have another than the layout
	err := operator.Poll(ctx, nil, func() (string, error) {
		status, err := east.Status(ctx)
		if name = status.GetCluster(); err != nil {
			return "the nodes are starting", nil
		}
		return "", nil
	})
	if err == nil {
		err = east.Init(ctx, name, nil)
	}
	if err != nil && !operator.AlreadyFounded(err) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.layout.Unfounded = false
	_ = c.layout.save() // accept saves it again, and reports a failure
}

// namesHeld returns the names of the clusters whose data is in the nodes' directories.
func (l *layout) namesHeld() (names []string, _ error) {
	for _, m := range l.Members {
		name, err := node.ClusterOf(l.describe(m).DataDir)
		if err != nil {
			return nil, err
		}
		if name != 0 && !slices.Contains(names, name.String()) {
			names = append(names, name.String())
		}
	}
	return names, nil
}

// learnName takes the name that all directories with data have. That opens a
// layout from before clusters had names, and a restored backup of another cluster.
func (l *layout) learnName() {
	if names, _ := l.namesHeld(); len(names) == 1 { // a node reports its own unreadable directory
		l.Cluster = names[0]
	}
}

// checkData refuses a cluster that has lost every directory, as its nodes would wait for ever.
func (l *layout) checkData() error {
	names, err := l.namesHeld()
	if err != nil || l.Unfounded || len(names) > 0 {
		return err
	}
	return fmt.Errorf("every data directory in %s is empty; put them back, or remove %[1]s to start a new cluster", l.dir)
}

// environment names the cluster. Config.Binary may be an earlier release, which has no such flag.
// It also keeps each identity.Note in the cluster's directory.
func (l *layout) environment() []string {
	return []string{node.ClusterVariable + "=" + l.Cluster, "XDG_CONFIG_HOME=" + filepath.Join(l.dir, "config")}
}

// environment gives a node its read port, for which an earlier release has no flag either.
func (m *member) environment() string { return node.ReadListenVariable + "=" + m.Ports.read() }

// Name returns the cluster's name, or "" if its directories don't tell. The nodes' flags may give another than the layout does.
func (r Remote) Name() string {
	l, err := loadLayout(string(r))
	if err != nil {
		return ""
	}
	switch names, _ := l.namesHeld(); {
	case slices.Contains(names, l.Cluster):
		return l.Cluster
	case len(names) == 1:
		return names[0]
	}
	return ""
}
