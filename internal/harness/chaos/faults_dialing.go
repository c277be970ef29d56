package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// givesWayWithin is how soon a node that takes no new connections must have given up its duties.
const givesWayWithin = 10 * time.Second

// usesNames reports whether the run's nodes advertise a host name, which failingResolver needs.
func (r *run) usesNames() bool {
	return slices.Contains(r.Faults, "failing_resolver") || len(r.Faults) == 0 && r.Duration >= longRun
}

func (n *nemesis) drawFailure() faults.Failure {
	failure := []faults.Failure{faults.Refuses, faults.Silent}[n.random.IntN(2)]
	n.say("  failure: %s", failure)
	return failure
}

// failingResolver breaks every node's lookups at once. By itself that may cost nothing, so a round
// with no other fault is judged as calm.
func (n *nemesis) failingResolver() (func() error, error) {
	failure, nodes := n.drawFailure(), n.cluster.Nodes()
	var err error
	for _, node := range nodes {
		err = errors.Join(err, control(node).Update(func(f *faults.Faults) { f.Resolver = failure }))
	}
	err = errors.Join(err, awaitEffect(nodes, faults.LookupFailed))
	if len(n.drawn) == 1 {
		n.hold += 10 * time.Second
		n.declare(func(c *record.Conditions) { c.Mode = record.Calm })
	}
	return func() (err error) {
		for _, node := range nodes {
			err = errors.Join(err, control(node).Update(func(f *faults.Faults) { f.Resolver = "" }))
		}
		return err
	}, err
}

// noNewConnections has a node turn away the connections that others open to its peer port, while
// the established ones go on. The node must give way, and then cost the others nothing.
func (n *nemesis) noNewConnections() (func() error, error) {
	node, failure := n.victimIn(n.region), n.drawFailure()
	victim := []local.Node{node}
	end := func() error { return control(node).Update(func(f *faults.Faults) { f.NewConnections = "" }) }
	undo := func() error { return n.costing(victim, end) }
	if err := afflict(node, faults.ConnectionTurnedAway, func(f *faults.Faults) { f.NewConnections = failure }); err != nil {
		return undo, err
	}
	if err := eventually(givesWayWithin, func(ctx context.Context) error { return n.hasGivenWay(ctx, node) }); err != nil {
		n.fail(Stuck, "%v after %s took its last new connection: %v", givesWayWithin, node.Name, err)
	}
	n.hold += 5 * time.Second
	return undo, n.costing(victim, nothing)
}

func (n *nemesis) hasGivenWay(ctx context.Context, node local.Node) error {
	if n.load.Ask(ctx, node.URL+"/readyz", nil, nil) == nil {
		return errors.New("it is ready")
	}
	s, err := n.status(ctx, node.URL)
	for _, shard := range s.Shards {
		if shard.Leader == node.Name {
			return fmt.Errorf("it leads log %d", shard.Shard)
		}
	}
	return err
}
