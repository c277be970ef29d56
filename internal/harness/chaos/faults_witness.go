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
	takeoverWithin = 10 * time.Second
	// inTurn is far enough apart for the loss of the link and of the witness not to count as one moment.
	inTurn = 3 * time.Second
)

func (n *nemesis) killWitness() (func() error, error) {
	return n.loseWitness(n.cluster.Kill, n.cluster.Start, local.WitnessName)
}

// killWitnessLate follows any cut of its round, which has lasted 2 s by the time that it is confirmed.
func (n *nemesis) killWitnessLate() (func() error, error) {
	time.Sleep(inTurn - 2*time.Second)
	return n.killWitness()
}

func (n *nemesis) freezeWitness() (func() error, error) {
	return n.loseWitness(n.cluster.Stop, n.cluster.Continue, local.WitnessName)
}

func (n *nemesis) cutFromWitness() (func() error, error) {
	return n.loseWitness(n.cluster.CutFromWitness, n.cluster.HealWitness, n.region)
}

// loseWitness leaves everything owed that is owed in calm, unless the round has other faults.
func (n *nemesis) loseWitness(lose, restore func(string) error, whom string) (func() error, error) {
	if len(n.drawn) == 1 {
		n.declare(func(c *record.Conditions) { c.Mode = record.Calm })
	}
	began, err := time.Now(), lose(whom)
	err = errors.Join(err, eventually(confirmWithin, func(ctx context.Context) error {
		if s, err := n.status(ctx, n.cluster.URLs(n.region)[0]); s.Witness != "unreachable" {
			return errors.Join(fmt.Errorf("%s has the witness as %q", n.region, s.Witness), err)
		}
		return nil
	}))
	time.Sleep(inTurn - time.Since(began))
	return func() error { return restore(whom) }, err
}

func (n *nemesis) regionDeath() (func() error, error) {
	return n.silenceRegion(func(nodes []local.Node) (func() error, error) { return n.cutPower(nodes...) })
}

func (n *nemesis) regionFreeze() (func() error, error) {
	signal := func(nodes []local.Node, send func(string) error) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, send(node.Name))
		}
		return err
	}
	return n.silenceRegion(func(nodes []local.Node) (func() error, error) {
		return func() error { return signal(nodes, n.cluster.Continue) }, signal(nodes, n.cluster.Stop)
	})
}

func (n *nemesis) regionIsolation() (func() error, error) {
	return n.silenceRegion(func([]local.Node) (func() error, error) { return n.heal, n.cluster.Isolate(n.region) })
}

// silenceRegion wants the twin to price every cell in time, with no operator, and the zones to go home afterwards.
func (n *nemesis) silenceRegion(silence func([]local.Node) (undo func() error, err error)) (func() error, error) {
	n.say("  of %s", n.region)
	n.declare(func(c *record.Conditions) { c.Lost = n.region })
	undo, err := silence(n.nodesOf(n.region))
	began, survivor := time.Now(), twinOf(n.region)
	late := eventually(patience, func(ctx context.Context) error {
		return n.pricedAs(ctx, survivor, func(string) string { return survivor })
	})
	took := time.Since(began)
	n.say("  %s prices every cell after %.1fs", survivor, took.Seconds())
	if n.report.LongestTakeoverMS = max(n.report.LongestTakeoverMS, took.Milliseconds()); took > takeoverWithin {
		n.fail(SlowTakeover, "%s took %v to price the zones of %s: %v", survivor, took, n.region, late)
	}
	return func() error {
		return errors.Join(undo(), eventually(patience, func(ctx context.Context) error {
			return n.pricedAs(ctx, survivor, func(cell string) string { return n.homes[cell] })
		}))
	}, err
}

// pricedAs reads every cell in a region. It fails unless each has that owner, where owner names one.
func (n *nemesis) pricedAs(ctx context.Context, region string, owner func(cell string) string) error {
	owners, err := n.owners(ctx, region)
	for _, cell := range n.cells() {
		if want := owner(cell); err == nil && want != "" && owners[cell] != want {
			err = fmt.Errorf("%s has %s priced by %q, not by %s", region, cell, owners[cell], want)
		}
	}
	return err
}

// owners gives up soon, since a region passes a read on to a twin that may be frozen.
func (n *nemesis) owners(ctx context.Context, region string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second/2)
	defer cancel()
	var got struct{ Multipliers []record.Multiplier }
	err := n.load.Ask(ctx, n.cluster.URLs(region)[0]+"/v1/multipliers:read", load.ManyCells(n.cells()), &got)
	owners := map[string]string{}
	for _, m := range got.Multipliers {
		owners[record.Join(m.Cell, m.Product)] = m.OwnerRegion
	}
	return owners, err
}

func (n *nemesis) cells() (cells []string) {
	for _, zone := range n.load.Zones() {
		cells = append(cells, zone.Cells...)
	}
	return cells
}

// learnHomes must come before any zone has moved.
func (n *nemesis) learnHomes() {
	err := eventually(patience, func(ctx context.Context) (err error) {
		if n.homes, err = n.owners(ctx, record.Regions[0]); err == nil && len(n.homes) < len(n.cells()) {
			err = errors.New("not every cell is priced")
		}
		return err
	})
	if err != nil {
		n.fail(Stuck, "at the start: %v", err)
	}
}

// awaitResumed wants every cell priced again by one region or the other, in a cut.
func (n *nemesis) awaitResumed() error {
	return eventually(patience, func(ctx context.Context) error {
		theirs, err := n.owners(ctx, twinOf(n.region))
		return errors.Join(err, n.pricedAs(ctx, n.region, func(cell string) string {
			if theirs[cell] != "" {
				return ""
			}
			return n.region
		}))
	})
}

// mayStopALog reports whether a round may rightly end in a new life of a log, or with a witness in a takeover.
func (n *nemesis) mayStopALog() bool {
	return slices.ContainsFunc(n.drawn, func(name string) bool { return !kinds[name].sparesLogs && !kinds[name].witness })
}
