//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// overrideInVain abandons the first log's nodes but one, while they are frozen. They wake, and their log goes on beside the survivor's,
// which reaches neither them nor the twin, and stays dormant. Other nodes reach both. In the end the survivor gets an empty disk, as the runbook says.
func (g *region) overrideInVain() (end func()) {
	survivor, heal := g.overrideApart()
	return func() {
		survivor.restore(diskCopy{})
		survivor.start()
		heal()
		g.run.pass(10 * time.Second)
		g.unattended = false
	}
}

// overrideApart begins overrideInVain, and leaves the region unattended.
func (g *region) overrideApart() (survivor *server, heal func()) {
	const frozenFor = 10 * time.Second
	r, log := g.run, g.plan.LogNodes(0)
	survivor, frozen := g.find(log[2]), log[:2]
	unreached := func(m *world.Machine) bool { return m.Region != g.id || slices.Contains(frozen, m.Name) }
	heal = r.Network.Sever(func(from, to *world.Machine) bool {
		return from == survivor.Machine && unreached(to) || to == survivor.Machine && unreached(from)
	})
	g.unattended = true
	g.forfeit()
	for _, name := range frozen {
		g.find(name).Freeze(frozenFor)
	}
	r.pass(4 * time.Second)
	for range 10 { // some go to a frozen node
		g.order(&shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: frozen}}}, func(error) {})
		r.pass(200 * ms)
	}
	r.pass(frozenFor)
	return survivor, heal
}

// fedByTheOverride returns a cell whose lease is in a shard, and its range's two replicas. Only the first reads the first log from the survivor.
func (g *region) fedByTheOverride(cells []event.Cell, s event.Shard) (_ event.Cell, misled, other *server) {
	reads := func(name string, id event.Range) bool {
		locked, served := g.find(name).State.Lock(id)
		if !served {
			return false
		}
		defer locked.Unlock()
		return locked.At()[0].Overridden > feed.NeverOverridden
	}
	for _, cell := range cells {
		id := g.rangeOf(cell)
		replicas := g.plan.Ranges[id].Replicas
		if id.LeaseShard(g.run.shape.cluster.Shards) == s && !slices.Contains(g.plan.LogNodes(0), replicas[0]) && reads(replicas[0], id) && !reads(replicas[1], id) {
			return cell, g.find(replicas[0]), g.find(replicas[1])
		}
	}
	panic("no range's preferred replica reads the override")
}

// hideDormancy has the feeds' frames read as those of a log that an operator has resumed. It loses no message.
func hideDormancy(msg any) bool {
	if frame, ok := msg.(interface {
		GetIntegrity() *feedpb.Integrity
		GetRegister() *registerpb.Update
	}); ok {
		cmp.Or(frame.GetIntegrity(), new(feedpb.Integrity)).Unconfirmed = false
		cmp.Or(frame.GetRegister(), new(registerpb.Update)).Dormant = false
	}
	return false
}

func keepAll(any) bool { return false }

// PROM-32
func TestAHolderThatReadsADormantOverrideGivesNoPriceAboveACap(t *testing.T) {
	capBesideAnOverride(t, keepAll)
}

func TestAHolderThatReadsAnOpenOverrideGivesNoPriceAboveACap(t *testing.T) {
	capBesideAnOverride(t, hideDormancy)
}

func capBesideAnOverride(t *testing.T, network func(any) bool) {
	steered(t, func(s *shape) { calmRegions(9, 32)(s); s.cluster.Shards = 2; s.witness = false }, func(r *run, east *region, cells []event.Cell) {
		for _, cell := range cells {
			r.crowd(east, cell, event.RideRequest)
			r.pass(ms)
		}
		r.pass(3 * time.Second)
		defer east.overrideInVain()()
		cell, misled, other := east.fedByTheOverride(cells, 1)
		other.Kill()
		defer other.start()
		r.pass(4 * time.Second)
		if got, err := misled.Prices.Multiplier(cell); err != nil || got.Value == rule.Par {
			r.fail(fmt.Errorf("before the cap, the holder gives %v, and %v", got.Value, err))
		}
		r.Network.Lose = network
		defer func() { r.Network.Lose = nil }()
		east.acknowledge(capOrder(1))
		r.pass(timing.Fresh)
		misled.expectOnlyPar(cell, r.Now(), 2*time.Second)
	})
}

// PROM-32. The holder's renewals are answered by the log that runs.
func TestAHolderThatReadsADormantOverrideGivesNoEarlierPrice(t *testing.T) {
	handOverBesideAnOverride(t, keepAll)
}

func TestAHolderThatReadsAnOpenOverrideGivesNoEarlierPrice(t *testing.T) {
	handOverBesideAnOverride(t, hideDormancy)
}

func handOverBesideAnOverride(t *testing.T, network func(any) bool) {
	steered(t, func(s *shape) { calmRegions(7, 32)(s); s.witness = false }, func(r *run, east *region, cells []event.Cell) {
		var silenced string
		r.Network.Lose = func(msg any) bool {
			grant, _ := msg.(*leasepb.Grant)
			renewal, renews := msg.(*leasepb.Renewal)
			return grant.GetMuted() || renews && renewal.Node == silenced
		}
		defer east.overrideInVain()()
		defer func() { r.Network.Lose = nil }()
		cell, misled, other := east.fedByTheOverride(cells, 0)
		silenced = misled.Name
		r.pass(4 * time.Second)
		for range 4 { // some go to the survivor
			r.crowd(east, cell, event.RideRequest)
			r.pass(time.Second)
		}
		last, err := other.Prices.Multiplier(cell)
		if err != nil || last.Value == rule.Par {
			r.fail(errors.Join(errors.New("the standby gives no surge"), err))
		}
		silenced = other.Name
		lose := r.Network.Lose
		r.Network.Lose = func(msg any) bool { return network(msg) || lose(msg) }
		for range 100 {
			r.pass(50 * ms)
			if got, err := misled.Prices.Multiplier(cell); err == nil && got.Version < last.Version {
				r.fail(fmt.Errorf("%v of version %d was followed by %v of version %d", last.Value, last.Version, got.Value, got.Version))
			}
		}
	})
}
