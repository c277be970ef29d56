package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/operator"
)

// supervisor is a cluster's supervisor, in this process or another. The long
// waits are the caller's, so that it can show progress and give up.
type supervisor interface {
	status() (Status, error)
	grow(region string, count int) (names []string, err error)
	drop(name string) error
	accept() error
}

// WaitReady returns when every node's /readyz says so. It fails if one has
// crashed, and passes over one that has retired.
func (c *Cluster) WaitReady(ctx context.Context) error { return waitReady(ctx, c, nil) }

// Add starts new nodes in a region, and returns when they carry their share.
// It returns those that were started even if it then fails.
func (c *Cluster) Add(ctx context.Context, region string, count int) ([]Node, error) {
	return add(ctx, c, region, count, c.config.Progress)
}

// Remove drains a node, which may be dead or die meanwhile, then stops it and
// deletes its data. It is safe to repeat after a failure.
func (c *Cluster) Remove(ctx context.Context, name string) error {
	return remove(ctx, c, name, c.config.Progress)
}

// waitReady waits for the named nodes, or for all.
func waitReady(ctx context.Context, s supervisor, names []string) error {
	return operator.Poll(ctx, nil, func() (string, error) {
		status, err := s.status()
		if err != nil {
			return "", err
		}
		nodes := slices.DeleteFunc(status.named(names), func(n Node) bool { return n.Retired })
		if len(nodes) == 0 {
			return "", errors.New("the nodes have stopped")
		}
		if err := allRunning(nodes); err != nil {
			return "", err
		}
		for _, n := range nodes {
			if err := operator.Ready(ctx, n.URL); err != nil {
				return fmt.Sprintf("%s isn't ready: %v", n.Name, err), nil
			}
		}
		if names != nil {
			return "", nil
		}
		if err := s.accept(); err != nil || status.Witness == nil {
			return "", err
		}
		return status.witnessAwaited(ctx)
	})
}

// accept records that the nodes have become ready, so the cluster is founded and its flags are good.
func (c *Cluster) accept() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.layout.Unfounded = false
	if len(c.layout.trialFlags) > 0 {
		c.layout.NodeFlags = c.layout.trialFlags
	}
	return c.layout.save()
}

// named returns the nodes with those names, or all if there are no names.
func (s Status) named(names []string) []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return names != nil && !slices.Contains(names, n.Name) })
}

func allRunning(nodes []Node) error {
	for _, n := range nodes {
		if !n.Running {
			return fmt.Errorf("%s has exited; %s ends:\n%s", n.Name, n.Log, tail(n.Log, 20))
		}
	}
	return nil
}

func add(ctx context.Context, s supervisor, region string, count int, progress operator.Progress) ([]Node, error) {
	names, err := s.grow(region, count)
	if err != nil {
		return nil, err
	}
	var added []Node
	err = operator.Poll(ctx, progress, func() (string, error) {
		status, err := s.status()
		if err != nil {
			return "", err
		}
		added = status.named(names)
		if err := allRunning(added); err != nil {
			return "", err
		}
		return operator.Region{URLs: status.URLs(region)}.StillJoining(ctx, names), nil
	})
	if err != nil {
		return added, err
	}
	return added, waitReady(ctx, s, names)
}

func remove(ctx context.Context, s supervisor, name string, progress operator.Progress) error {
	status, err := s.status()
	if err != nil {
		return err
	}
	node, err := status.node(name)
	if err != nil {
		return err
	}
	if name == WitnessName {
		return errors.New("the witness holds nothing to drain; 'twinsurge cluster kill' stops it")
	}
	err = operator.Region{URLs: status.URLs(node.Region)}.RemoveNode(ctx, name, progress)
	if err != nil && !errors.Is(err, operator.ErrNoSuchNode) { // one that never joined has nothing to drain
		return err
	}
	return s.drop(name)
}

func (c *Cluster) status() (Status, error) { return c.Status(), nil }

func (c *Cluster) grow(region string, count int) ([]string, error) {
	r, err := event.ParseRegion(region)
	if err != nil {
		return nil, err
	}
	if count < 1 {
		return nil, errors.New("the number of nodes to add must be at least 1")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	members, err := c.enrol(r, count)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, m := range members {
		names, m.joined = append(names, m.Name), true
	}
	return names, c.start(members...)
}

// drop forgets a drained node. The link keeps its ports, so that a late call
// for it can't reach some other cluster.
func (c *Cluster) drop(name string) error {
	if err := c.Terminate(name); err != nil {
		return err
	}
	return c.withMember(name, func(m *member) error {
		m.process.kill() // in case it was started again meanwhile
		c.layout.removeMarks(m)
		c.layout.Members = slices.DeleteFunc(c.layout.Members, func(other *member) bool { return other == m })
		if err := c.layout.save(); err != nil {
			return err
		}
		return os.RemoveAll(c.layout.describe(m).DataDir)
	})
}
