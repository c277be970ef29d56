package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// takeover cuts a region's power, and has its twin price its zones. The region
// really is dead, so no promise is set aside, neither then nor when it returns.
func (n *nemesis) takeover() (func() error, error) {
	n.say("  of %s", n.region)
	survivor := twinOf(n.region)
	n.declare(func(c *record.Conditions) { c.Lost = n.region })
	start, err := n.cutPower(n.nodesOf(n.region)...)
	time.Sleep(n.between(0, 3*time.Second))
	err = errors.Join(err, eventually(confirmWithin, func(ctx context.Context) error {
		// A witness that runs on can do no harm, since the other region is dead.
		return n.orderAt(ctx, n.cluster.URLs(survivor)[0], "/v1/region:takeover", map[string]any{"witness_stopped": true})
	}))
	for _, zone := range n.load.Zones() {
		if owner, failure := n.ownerOf(survivor, zone.Cells[0]); owner != survivor {
			err = errors.Join(err, fmt.Errorf("%s doesn't price zone %s: %v", survivor, zone.Name, failure))
			break
		}
	}
	return func() error { return errors.Join(start(), n.handOver(survivor, n.region)()) }, err
}

func (n *nemesis) order(ctx context.Context, region, path string) error {
	return n.orderAt(ctx, n.cluster.URLs(region)[0], path, map[string]any{})
}

// orderAt gives an order against the node's present status.
func (n *nemesis) orderAt(ctx context.Context, url, path string, order map[string]any) error {
	s, err := n.status(ctx, url)
	if err != nil {
		return err
	}
	order["guard"] = s.Guard
	return n.load.Ask(ctx, url+path, order, nil)
}

// regionLoss wipes every disk of a region, and refills it from its twin. It
// first lets the twin take all that the region has acknowledged, since that
// would otherwise be the last copy.
func (n *nemesis) regionLoss() (func() error, error) {
	n.say("  of %s", n.region)
	n.declare(func(c *record.Conditions) { c.Lost, c.Wiped = n.region, n.region })
	nodes := n.nodesOf(n.region)
	if err := n.wipeOnceShipped(nodes...); err != nil {
		return n.starter(nodes...), err
	}
	return func() error { return errors.Join(n.starter(nodes...)(), eventually(patience, n.rebuild)) }, nil
}

// awaitTwin waits until the twin has all that the round's region has acknowledged.
func (n *nemesis) awaitTwin() error {
	now, twin := record.Now().MS(), twinOf(n.region)
	return eventually(confirmWithin, func(ctx context.Context) error {
		var got struct{ Cells []record.Cell }
		err := n.load.Ask(ctx, apiv1.RegionURL(n.cluster.URLs(twin)[0], twin)+"/v1/cells:read", load.ManyCells(n.cells()), &got)
		if slices.ContainsFunc(got.Cells, func(c record.Cell) bool { return c.WatermarkMS <= now }) {
			err = errors.New("the twin is behind")
		}
		return err
	})
}

// rebuild asks the twin to refill the round's region, until all its logs are paired.
func (n *nemesis) rebuild(ctx context.Context) error {
	s, err := n.status(ctx, n.cluster.URLs(n.region)[0])
	if err != nil || len(s.Shards) == 0 {
		if s.NeedsRebuild {
			err = n.order(ctx, twinOf(n.region), "/v1/region:rebuild-twin")
		}
		return errors.Join(errors.New("the empty region has no logs yet"), err)
	}
	if s.NeedsRebuild {
		err = errors.New("status still asks for a rebuild")
	}
	for _, shard := range s.Shards {
		if shard.Pairing == "refused" {
			return errors.Join(errors.New("a log is refused"), n.order(ctx, twinOf(n.region), "/v1/region:rebuild-twin"))
		} else if shard.Pairing != "paired" {
			err = fmt.Errorf("a log is %q", shard.Pairing)
		}
	}
	return err
}

// regionPowerLoss, in a cut, brings the region back while that lasts. It must acknowledge and publish nothing until an operator resumes it.
func (n *nemesis) regionPowerLoss() (func() error, error) {
	n.say("  in %s", n.region)
	start, err := n.cutPower(n.nodesOf(n.region)...)
	if err != nil || !n.now.Cut {
		return start, err
	}
	n.declare(func(c *record.Conditions) { c.Muted, c.Dormant = n.region, n.region })
	err = errors.Join(start(), eventually(patience, n.awaitsResume))
	time.Sleep(10 * time.Second)
	word := n.fork().IntN(3)
	if err != nil || word == 0 {
		return nothing, err
	}
	n.say("  which an operator resumes")
	n.declare(func(c *record.Conditions) { c.Muted, c.Dormant = "", "" })
	err = eventually(patience, func(ctx context.Context) error {
		return n.orderAt(ctx, n.cluster.URLs(n.region)[0], "/v1/region:resume", map[string]any{"latest_disks": word == 2})
	})
	return nothing, errors.Join(err, n.awaitResumed())
}

func (n *nemesis) awaitsResume(ctx context.Context) error {
	s, err := n.status(ctx, n.cluster.URLs(n.region)[0])
	if len(s.Shards) == 0 || slices.ContainsFunc(s.Shards, func(shard listedShard) bool { return shard.Dormant != "twin" || !shard.Resumable }) {
		return errors.Join(fmt.Errorf("%s doesn't say that it waits for its twin or an operator: %v", n.region, s.Problems), err)
	}
	return nil
}

// regionCrash kills a region's processes, and starts them at once. Their marks prove the disks, so in a cut a witness lets it price again.
func (n *nemesis) regionCrash() (func() error, error) {
	n.say("  in %s", n.region)
	var err error
	nodes := n.nodesOf(n.region)
	for _, node := range nodes {
		err = errors.Join(err, n.stop(node))
	}
	if n.now.Cut && !n.Witness {
		n.declare(func(c *record.Conditions) { c.Muted = n.region })
		n.hold += 10 * time.Second
	}
	if err = errors.Join(err, n.starter(nodes...)()); n.now.Cut && n.Witness {
		err = errors.Join(err, n.awaitResumed())
	}
	return nothing, err
}

// blackout cuts the power of both regions, whose logs must then admit each other.
func (n *nemesis) blackout() (func() error, error) { return n.cutPower(n.cluster.Nodes()...) }
