package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

const (
	mostNodes = 5
	// A rescale may have to wait out the round's other faults.
	rescaleWithin = 4 * time.Minute
)

// rescale runs beside the round's other faults. Alone, it must hold nothing up.
func (n *nemesis) rescale(change func() error, leaving string) (await func() error) {
	if n.alone {
		var staying []string
		for _, node := range n.cluster.Nodes() {
			if node.Name != leaving {
				staying = append(staying, node.Name)
			}
		}
		n.declare(func(c *record.Conditions) {
			c.Mode = record.Rescaling
			c.Staying = staying
		})
	}
	done := make(chan error, 1)
	go func() { done <- change() }()
	return func() error { return <-done }
}

func (n *nemesis) add() error {
	ctx, cancel := context.WithTimeout(context.Background(), rescaleWithin)
	defer cancel()
	_, err := n.cluster.Add(ctx, n.region, 1)
	return err
}

func (n *nemesis) remove(node local.Node) error {
	ctx, cancel := context.WithTimeout(context.Background(), rescaleWithin)
	defer cancel()
	return n.cluster.Remove(ctx, node.Name)
}

func (n *nemesis) addNode() (func() error, error) {
	n.say("  in %s", n.region)
	if len(n.nodesOf(n.region)) >= mostNodes {
		if err := n.remove(n.victimIn(n.region)); err != nil {
			return nothing, err
		}
	}
	return n.rescale(n.add, ""), nil
}

// removeNode sometimes kills the node in the middle of its draining.
func (n *nemesis) removeNode() (func() error, error) {
	node := n.victimIn(n.region)
	dies, after := n.random.IntN(3) == 0, n.between(0, 2*time.Second)
	if len(n.nodesOf(n.region)) == local.DefaultNodes {
		if err := n.add(); err != nil {
			return nothing, err
		}
	}
	remove := func() error { return n.remove(node) }
	if !dies {
		return n.rescale(remove, node.Name), nil
	}
	n.say("  which dies after %v", after)
	n.alone = false
	await := n.rescale(remove, node.Name)
	time.Sleep(after)
	_ = n.cluster.Kill(node.Name) // It may have gone by then.
	removing, removed := context.WithCancel(context.Background())
	n.attend = func() {
		if restarted := n.restartedBeside(node); restarted || n.filledBeside(node) {
			go n.reviveIfAwaited(removing, node, restarted)
		}
	}
	return func() error {
		defer removed()
		return await()
	}, nil
}

// restartedBeside reports whether another node of its region has restarted in this round.
func (n *nemesis) restartedBeside(node local.Node) bool {
	return slices.ContainsFunc(n.nodesOf(node.Region), func(other local.Node) bool {
		pid, veteran := n.veterans[other.Name]
		return veteran && other.Name != node.Name && other.PID != pid
	})
}

func (n *nemesis) filledBeside(node local.Node) bool {
	return n.filled != node.Name && slices.ContainsFunc(n.nodesOf(node.Region), func(other local.Node) bool { return other.Name == n.filled })
}

// reviveIfAwaited does what status tells an operator to. If a second replica
// restarted while the leaving node was dead, their log may rightly wait for it.
// A full disk alone is no excuse for a log of four nodes, two of which still run.
func (n *nemesis) reviveIfAwaited(ctx context.Context, node local.Node, restarted bool) {
	for load.Sleep(ctx, 5*time.Second) {
		for _, url := range n.cluster.URLs(node.Region) {
			if s, err := n.status(ctx, url); err == nil && s.waitsFor(node.Name) == nil && (restarted || !s.fourWaitFor(node.Name)) {
				n.say("  a log waits for %s; starting it: %v", node.Name, n.cluster.Start(node.Name))
				return
			}
		}
	}
}

// moveZone starts a handover, which the round's other faults then interrupt.
func (n *nemesis) moveZone() (func() error, error) {
	zones := n.load.Zones()
	zone := zones[n.random.IntN(len(zones))]
	from, err := n.ownerOf(n.region, zone.Cells[0])
	if err != nil {
		return nothing, err
	}
	n.say("  %s from %s", zone.Name, from)
	n.declare(func(c *record.Conditions) { c.Moves++ })
	finish := n.handOver(from, zone.Name)
	time.Sleep(n.between(0, 300*time.Millisecond))
	return func() error {
		if err := finish(); err != nil {
			return err
		}
		for _, cell := range zone.Cells {
			if owner, err := n.ownerOf(n.region, cell); err != nil || owner == from {
				return errors.Join(fmt.Errorf("%s has not moved from %s", cell, from), err)
			}
		}
		return nil
	}, nil
}

// handOver asks a region to give a zone away. finish asks again until it has.
func (n *nemesis) handOver(from, zone string) (finish func() error) {
	move := func(ctx context.Context) error {
		var answer struct{ Done bool }
		err := n.load.Ask(ctx, n.cluster.URLs(from)[0]+"/v1/zones:move", map[string]string{"zone": zone}, &answer)
		if err == nil && !answer.Done {
			return fmt.Errorf("%s has not finished moving %s", from, zone)
		}
		return err
	}
	first := make(chan error, 1)
	go func() { first <- move(context.Background()) }()
	return func() error {
		<-first
		return eventually(patience, move)
	}
}

// ownerOf asks a region which one prices a cell.
func (n *nemesis) ownerOf(region, name string) (string, error) {
	cell, product := record.Split(name)
	var got record.Multiplier
	err := eventually(confirmWithin, func(ctx context.Context) error {
		return n.load.Ask(ctx, n.cluster.URLs(region)[0]+"/v1/cells/"+cell+"/multiplier?product="+product, nil, &got)
	})
	return got.OwnerRegion, err
}
