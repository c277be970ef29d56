//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// keptPolicies returns the versions that a region lists.
func (g *region) keptPolicies() (versions []uint64) {
	search := &registerpb.Request{Have: new(registerpb.Have), Call: &registerpb.Request_SearchArchive{SearchArchive: new(registerpb.ArchiveQuery)}}
	n, failure := g.anyNode(), errors.New("the policies have not been listed")
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: search}}, Timeout: time.Minute, Done: func(err error) { failure = err }}
	n.Post(n.addr(actor.Orders, 0), command)
	g.run.await(func() error { return failure })
	policies, err := register.WithArchivedPolicies(command.Reply.GetUpdate().GetRecords().GetPolicies(), command.Reply.GetArchived())
	g.run.fail(err)
	for _, p := range policies {
		versions = append(versions, p.Version)
	}
	return versions
}

// expectPoliciesKept fails the run if either region lacks the policy of a publication that any replica gives for the cells.
func (r *run) expectPoliciesKept(cells ...event.Cell) {
	for _, g := range r.regions {
		kept := g.keptPolicies()
		for _, n := range r.nodes() {
			for _, cell := range cells {
				v, _, err := n.Prices.PriceHistory(g.rangeOf(cell))
				if err != nil {
					continue
				}
				start := r.Now() - event.Millis(r.shape.cluster.PriceHistory.Milliseconds())
				records, _ := v.Between(cell, start, r.Now(), 1000)
				if first, _ := v.At(cell, r.shape.cluster.Home(cell.Zone()), start); first != nil {
					records = append(records, *first)
				}
				for _, record := range records {
					if !slices.Contains(kept, record.Policy) {
						r.fail(fmt.Errorf("the %s lacks the policy of %+v, which %s gives", g.id, record, n.Name))
					}
				}
			}
		}
	}
}

// Each policy moves one price. Two others rest: the east's under the first policy, and the west's under one that lost in a cut.
func TestExactlyThePoliciesThatPricesNameAreKeptForGood(t *testing.T) {
	const inRegister = 4
	bend := func(s *shape) {
		calmRegions(3, 4)(s)
		s.witness = false
		s.cluster.PriceHistory = 2 * time.Minute // longer than the grace of an unnamed policy
		s.sendEvery = 24 * time.Hour             // or other cells' prices would name policies too
	}
	steered(t, bend, func(r *run, east *region, cells []event.Cell) {
		west, resting, moving := east.twin(), cells[0], cells[1]
		_, western := r.border()
		request := uint64(0)
		put := func(g *region) {
			request++
			g.acknowledge(policyOrder(request,
				&apiv1.Rule{Areas: slices.Repeat([]string{moving.String()}, 25_000), Max: new(2 + float64(request%2)/2)}, &apiv1.Rule{Max: new(1.5)}))
			r.pass(2 * time.Second)
		}
		put(east)
		r.crowd(east, resting, event.RideRequest)
		r.pass(time.Second)
		r.crowd(east, moving, event.RideRequest)
		r.pass(4 * time.Second)

		heal := cutRegions(east, 0)
		put(west)
		r.crowd(west, western, event.RideRequest)
		r.pass(4 * time.Second)
		for range inRegister + 1 {
			put(west)
			put(east)
		}
		r.pass(2 * time.Minute)
		heal()
		healedAt := r.Now()
		r.await(func() error {
			for _, g := range r.regions {
				if _, marks, _ := g.holderOf(resting).Prices.PriceHistory(g.rangeOf(resting)); marks[g.id.Twin()] < healedAt {
					return fmt.Errorf("the %s has not merged the backlog", g.id)
				}
			}
			return nil
		})
		r.expectPoliciesKept(resting, moving, western)

		east.reboot()
		r.await(r.unhealthy)
		for range 2 * inRegister {
			put(east)
		}
		for range 24 {
			r.expectPoliciesKept(resting, moving, western)
			r.pass(13 * time.Second)
		}
		want := []uint64{west.awaitPrice(western).Policy, east.awaitPrice(resting).Policy}
		for _, g := range r.regions {
			if kept := g.keptPolicies(); len(kept) < inRegister || !slices.Equal(kept[inRegister:], want) {
				r.fail(fmt.Errorf("the %s keeps %v; want the latest %d and %v", g.id, kept, inRegister, want))
			}
		}
	})
}
