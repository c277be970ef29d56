package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// These faults may cost the other nodes 5 s when they begin and 5 s when they end, and nothing in between.

// failureDomains is how many each region's nodes are spread over.
const failureDomains = 3

// costing makes a change to some nodes, and holds every other node to full service from check.MaxPause after it began.
func (n *nemesis) costing(nodes []local.Node, change func() error) error {
	n.impair(nodes)
	err := change()
	time.Sleep(n.now.SparedFrom.Sub(record.Now()))
	return err
}

// impair declares that some nodes change now, and so starts the others' 5 s.
func (n *nemesis) impair(nodes []local.Node) {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	n.declare(func(c *record.Conditions) { c.Impaired, c.SparedFrom = names, record.Now().Add(check.MaxPause) })
}

// spareTheOthers is costing for the round's victim, which has just been struck, and for the undo.
// A short run doesn't wait for the 5 s to pass, and is judged for as long as the fault and the recovery outlast them.
func (n *nemesis) spareTheOthers(undo func() error) func() error {
	victim := slices.DeleteFunc(n.cluster.Nodes(), func(node local.Node) bool { return !n.busy[node.Name] })
	if n.Duration < longRun {
		n.impair(victim)
		return func() error { n.impair(victim); return undo() }
	}
	_ = n.costing(victim, nothing)
	return func() error { return n.costing(victim, undo) }
}

func (n *nemesis) domainsOf(region string) map[string][]local.Node {
	domains := map[string][]local.Node{}
	for _, node := range n.nodesOf(region) {
		domains[node.Domain] = append(domains[node.Domain], node)
	}
	return domains
}

// lostDomain kills or freezes the largest failure domain of a region, which it first gives more nodes than domains.
// A run that has the time, or names this fault, keeps the domain away until it has been replaced.
func (n *nemesis) lostDomain() (func() error, error) {
	frozen, hold := n.random.IntN(2) == 0, n.between(3*time.Second, 10*time.Second)
	if n.Duration >= longRun || slices.Contains(n.Faults, "lost_domain") {
		hold += 90 * time.Second
	}
	for len(n.nodesOf(n.region)) <= failureDomains || len(n.domainsOf(n.region)) < failureDomains {
		if err := n.add(); err != nil {
			return nothing, err
		}
	}
	if err := eventually(patience, n.allHealthy); err != nil {
		return nothing, err
	}
	domains := n.domainsOf(n.region)
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(domains)), func(a, b string) int { return len(domains[a]) - len(domains[b]) })
	lost := domains[largest]
	n.say("  %s of %s, with %d nodes; frozen: %t", largest, n.region, len(lost), frozen)
	each := func(do func(local.Node) error) func() error {
		return func() (err error) {
			for _, node := range lost {
				err = errors.Join(err, do(node))
			}
			return err
		}
	}
	lose, restore := n.stop, func(node local.Node) error { return n.cluster.Start(node.Name) }
	if frozen {
		lose = func(node local.Node) error { return n.cluster.Stop(node.Name) }
		restore = func(node local.Node) error { return n.cluster.Continue(node.Name) }
	}
	n.hold = hold
	err := n.costing(lost, each(lose))
	return func() error { return n.costing(lost, each(restore)) }, errors.Join(err, n.awaitNamed(lost, "down: "))
}

// slowNode has one node stutter as in a throttled container, run a third of the time, or take 1 to 3 s over each sync.
func (n *nemesis) slowNode() (func() error, error) {
	victim := []local.Node{n.victimIn(n.region)}
	kind, stall, sync := n.random.IntN(3), n.between(250*time.Millisecond, 600*time.Millisecond), n.between(time.Second, 3*time.Second)
	var begin, end func() error
	switch kind {
	case 0:
		n.say("  it stands still for %v at a time", stall.Round(time.Millisecond))
		begin, end = n.stutter(victim[0], stall, 50*time.Millisecond)
	case 1:
		n.say("  it runs a third of the time")
		begin, end = n.stutter(victim[0], 300*time.Millisecond, 150*time.Millisecond)
	default:
		n.say("  each sync takes %v", sync.Round(time.Millisecond))
		begin = func() error {
			return afflict(victim[0], faults.DiskSlowed, func(f *faults.Faults) { f.SyncDelay = sync })
		}
		end = func() error { return control(victim[0]).Update(func(f *faults.Faults) { f.SyncDelay = 0 }) }
	}
	err := n.costing(victim, begin)
	return func() error { return n.costing(victim, end) }, errors.Join(err, n.awaitNamed(victim, "slow: "))
}

// stutter stops a node and lets it run by turns, from begin until end.
func (n *nemesis) stutter(node local.Node, stopped, running time.Duration) (begin, end func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	begin = func() error {
		go func() {
			var err error
			for more := true; more && err == nil; more = load.Sleep(ctx, running) {
				err = n.cluster.Stop(node.Name)
				load.Sleep(ctx, stopped)
				err = errors.Join(err, n.cluster.Continue(node.Name))
			}
			done <- err
		}()
		return nil
	}
	return begin, func() error { cancel(); return <-done }
}

// awaitNamed wants another node's status to name the nodes in a problem that begins so. Only its failure to answer is an error.
func (n *nemesis) awaitNamed(nodes []local.Node, prefix string) error {
	others := slices.DeleteFunc(n.nodesOf(n.region), func(other local.Node) bool {
		return slices.ContainsFunc(nodes, func(node local.Node) bool { return node.Name == other.Name })
	})
	var asked error
	err := eventually(check.MaxPause, func(ctx context.Context) error {
		var s status
		if s, asked = n.status(ctx, others[0].URL); asked != nil {
			return asked
		}
		for _, node := range nodes {
			if !slices.ContainsFunc(s.Problems, func(p struct{ What string }) bool {
				return strings.HasPrefix(p.What, prefix) && strings.Contains(p.What, node.Name)
			}) {
				return fmt.Errorf("%s says %s, and has no problem %q%s: %.600v", s.Node, s.Verdict, prefix, node.Name, fmt.Sprint(s.Problems))
			}
		}
		return nil
	})
	if err != nil && asked == nil {
		n.fail(Unnoticed, "%v", err)
	}
	return asked
}
