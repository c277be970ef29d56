package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// abandon has a region go on from C alone, which was down while A and B acknowledged.
// Their disks are wiped only once the twin has it all, so every event is owed in the end.
func (n *nemesis) abandon() (func() error, error) {
	if err := n.shrink(); err != nil {
		return nothing, err
	}
	a, b, c := n.victimIn(n.region), n.victimIn(n.region), n.victimIn(n.region)
	err := n.stop(c)
	time.Sleep(n.between(2*time.Second, 4*time.Second))
	if err = errors.Join(err, n.wipeOnceShipped(a, b)); err != nil {
		return n.starter(a, b, c), err
	}
	n.declare(func(c *record.Conditions) { c.Overridden = n.region })
	err = errors.Join(n.starter(c)(), eventually(patience, func(ctx context.Context) error {
		if err := n.orderAt(ctx, c.URL, "/v1/region:abandon", map[string]any{"nodes": []string{a.Name, b.Name}}); err != nil {
			return err
		}
		s, err := n.status(ctx, c.URL)
		if err == nil && slices.ContainsFunc(s.Shards, func(shard listedShard) bool { return len(shard.Voters) != 1 }) {
			err = errors.New("a log has not gone on")
		}
		return err
	}))
	return func() error {
		defer n.declare(func(c *record.Conditions) { c.Overridden = "" })
		return errors.Join(n.starter(a, b)(), eventually(patience, n.startOver), eventually(patience, n.rebuild))
	}, err
}

// wipeOnceShipped destroys nodes' disks at a moment when the twin has all that the round's region acknowledged.
func (n *nemesis) wipeOnceShipped(nodes ...local.Node) error {
	defer n.load.Divert(slices.Index(record.Regions[:], n.region))()
	err := n.awaitTwin()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		err = errors.Join(err, n.stop(node), os.RemoveAll(node.DataDir), control(node).ForgetUnsynced())
	}
	return err
}

// startOver begins a rebuild of the round's region, once its status asks for one.
func (n *nemesis) startOver(ctx context.Context) error {
	s, err := n.status(ctx, n.cluster.URLs(n.region)[0])
	if s.Verdict == "healthy" {
		n.fail(Unnoticed, "%s says healthy, though its region lost events that the twin has", s.Node)
	}
	if err != nil || !s.NeedsRebuild {
		return errors.Join(errors.New("status doesn't ask for a rebuild"), err)
	}
	return n.order(ctx, n.region, "/v1/region:start-over")
}

// watchAlarms asks both regions for their status every second, which records any alarm.
func (n *nemesis) watchAlarms() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for turn := 0; load.Sleep(ctx, time.Second/2); turn++ {
			urls := n.cluster.URLs(record.Regions[turn%2])
			_, _ = n.status(ctx, urls[turn/2%len(urls)]) // It may be down.
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// awaitComparison makes sure that the lack of an alarm means something.
func (n *nemesis) awaitComparison() {
	now := record.Now().MS()
	for _, region := range record.Regions {
		err := eventually(patience, func(ctx context.Context) error {
			s, err := n.status(ctx, n.cluster.URLs(region)[0])
			if err == nil && s.ComparedMS < now {
				err = fmt.Errorf("only up to %v", record.FromMS(s.ComparedMS))
			}
			return err
		})
		if err != nil {
			n.fail(Stuck, "%s has not compared the regions: %v", region, err)
		}
	}
}
