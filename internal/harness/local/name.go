package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// watchForName does what an operator should: it notes the cluster's name, for every node that starts later.
func (c *Cluster) watchForName() {
	for !c.noteName() {
		time.Sleep(timing.Poll)
	}
}

// noteName reports whether there is no more to wait for.
func (c *Cluster) noteName() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopping {
		return true
	}
	if c.layout.learnName(); c.layout.Cluster != "" {
		_ = c.layout.save() // every start saves it again
	}
	return c.layout.Cluster != ""
}

// learnName takes a name that no directory contradicts. So it outlasts empty directories, and gives way
// only once none has it and some have another: to a backup of another cluster, that is.
func (l *layout) learnName() {
	var names []string
	for _, m := range l.Members {
		if name := node.ClusterOf(l.describe(m).DataDir); name != 0 {
			names = append(names, name.String())
		}
	}
	if names = slices.Compact(names); len(names) == 1 {
		l.Cluster = names[0]
	}
}

// checkData refuses a cluster that has lost every directory, as its nodes would wait for ever for one that has the name.
func (l *layout) checkData() error {
	hasData := func(m *member) bool {
		files, err := os.ReadDir(l.describe(m).DataDir)
		return len(files) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	overrules := func(flag string) bool { return strings.HasPrefix(flag, "--cluster") }
	if l.Cluster == "" || slices.ContainsFunc(l.Members, hasData) || slices.ContainsFunc(l.NodeFlags, overrules) {
		return nil
	}
	return fmt.Errorf("every data directory of cluster %s is empty; put them back, or remove %s to start a new cluster", l.Cluster, l.dir)
}

// environment names the cluster. A flag would stop the nodes of an earlier release.
func (l *layout) environment() []string { return []string{node.ClusterVariable + "=" + l.Cluster} }
