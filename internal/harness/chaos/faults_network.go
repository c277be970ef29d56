package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func (n *nemesis) cut() (func() error, error) {
	n.cluster.Cut()
	return n.heal, n.confirmCut(record.Regions[:]...)
}

// longCut outlasts the age limit, so that the backlog holds events that could
// no longer be sent.
func (n *nemesis) longCut() (func() error, error) {
	n.hold = max(n.hold, n.MaxAge+n.between(5*time.Second, 20*time.Second))
	return n.cut()
}

// narrowCut heals onto a link of which live traffic takes half, and wants the backlog to drain over that.
func (n *nemesis) narrowCut() (func() error, error) {
	widen := n.cluster.Narrow(5*time.Second, 0.5)
	n.hold = max(n.hold, 10*time.Second)
	heal, err := n.cut()
	return func() error {
		defer widen()
		return errors.Join(heal(), eventually(patience, n.allHealthy))
	}, err
}

// thinLink carries a quarter of the live traffic. That may hold up no more than a cut does.
func (n *nemesis) thinLink() (func() error, error) {
	widen := n.cluster.Narrow(2*time.Second, 4)
	return func() error { defer widen(); return n.heal() }, n.confirmLag(record.Regions[:]...)
}

func (n *nemesis) oneWayCut() (func() error, error) {
	from := record.Regions[n.random.IntN(2)]
	n.say("  from %s", from)
	return n.heal, errors.Join(n.cluster.CutFrom(from), n.confirmCut(twinOf(from)))
}

func (n *nemesis) flappingCut() (func() error, error) {
	n.cluster.Cut()
	err := n.awaitPartial(record.Regions[:]...)
	ctx, stop := context.WithCancel(context.Background())
	random, stopped := n.fork(), make(chan struct{})
	pause := func() bool { return load.Sleep(ctx, time.Duration(20+random.IntN(1200))*time.Millisecond) }
	go func() {
		defer close(stopped)
		for n.cluster.Heal(); pause(); n.cluster.Heal() {
			n.cluster.Cut()
			pause()
		}
	}()
	n.hold += 3 * time.Second
	return func() error {
		stop()
		<-stopped
		return nil
	}, err
}

func (n *nemesis) confirmCut(deaf ...string) error {
	n.declare(func(c *record.Conditions) { c.Cut = true })
	return n.confirmLag(deaf...)
}

// confirmLag waits until the deaf regions have noticed. From then on, a link that
// is the only fault must not hold anything up.
func (n *nemesis) confirmLag(deaf ...string) error {
	err := n.awaitPartial(deaf...)
	if n.alone {
		n.hold = max(n.hold, 7*time.Second)
		n.declare(func(c *record.Conditions) { c.Mode = record.OnlyCut })
	}
	return err
}

func (n *nemesis) awaitPartial(regions ...string) error {
	return eventually(confirmWithin, func(ctx context.Context) error {
		for _, region := range regions {
			var got record.Cell
			if err := n.load.Ask(ctx, n.cluster.URLs(region)[0]+"/v1/cells/"+n.load.Zones()[0].Cells[0], nil, &got); err != nil || !got.Partial {
				return errors.Join(fmt.Errorf("%s is not partial", region), err)
			}
		}
		return nil
	})
}

func (n *nemesis) heal() error {
	n.declare(func(c *record.Conditions) { c.Mode, c.Cut, c.Muted, c.Dormant = record.Faulty, false, "", "" })
	n.cluster.Heal()
	return nil
}

// partition parts a node from its region, or from one node of it, both ways or
// one. Clients and the other region still reach it.
func (n *nemesis) partition() (func() error, error) {
	node := n.victim()
	var others []local.Node
	var addresses []string
	fromOneOnly := n.random.IntN(4) == 0
	for _, other := range n.nodesOf(node.Region) {
		if other.Name != node.Name && !(fromOneOnly && len(others) > 0) {
			others, addresses = append(others, other), append(addresses, other.Peer)
		}
	}
	way := []struct{ mute, deaf bool }{{true, true}, {true, true}, {true, false}, {false, true}}[n.random.IntN(4)]
	n.say("  from %d nodes, %+v", len(others), way)
	var err error
	for _, other := range others {
		err = errors.Join(err, control(other).Update(dropping([]string{node.Peer}, way.deaf, way.mute)))
	}
	err = errors.Join(err, control(node).Update(dropping(addresses, way.mute, way.deaf)))
	all := append(others, node)
	return func() (err error) {
		for _, each := range all {
			err = errors.Join(err, control(each).Update(dropping(nil, true, true)))
		}
		return err
	}, errors.Join(err, awaitEffect(all, faults.TrafficHeld))
}

func dropping(addresses []string, to, from bool) func(*faults.Faults) {
	return func(f *faults.Faults) {
		if to {
			f.DropTo = addresses
		}
		if from {
			f.DropFrom = addresses
		}
	}
}

// awaitEffect waits until a fault has reached one of the nodes. Which ones it does
// depends on who dials whom.
func awaitEffect(nodes []local.Node, effect faults.Effect) error {
	ctx, cancel := context.WithTimeout(context.Background(), confirmWithin)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { results <- control(node).Await(ctx, effect) }()
	}
	return <-results
}
