//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

func TestLengthenedHistoriesOutlastARestartUntilTheyAreShortened(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		s.cluster.History = 5 * time.Second
		s.cluster.PriceHistory = 5 * time.Second
	}, func(r *run, east, west *region) {
		version := uint64(0)
		keepFor := func(span string) {
			r.declare(west.anyNode(), &registerpb.Declaration{What: &registerpb.Declaration_Settings{
				Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{"history": span, "price-history": span}, RequestId: r.Rand.Uint64(), IfVersion: new(version)}}})
			version++
		}
		keepFor("1h")
		r.pass(5 * time.Second)
		then, cell := r.Now(), r.clients.cells[0]
		expect := func(kept bool) {
			asked := 0
			for _, n := range r.nodes() {
				err := n.State.Read(cell, then.Second(), new(replica.Reading))
				if refusal.ReasonOf(err) == refusal.Elsewhere {
					continue
				}
				asked++
				if prices, _, _ := n.Prices.PriceHistory(r.shape.cluster.RangeOf(cell)); (err == nil) != kept || (prices.Start() <= then) != kept {
					r.fail(fmt.Errorf("%s should have kept %d: %v; its prices start at %d, and its windows give %v", n.Name, then, kept, prices.Start(), err))
				}
			}
			if asked < 2 {
				r.fail(fmt.Errorf("only %d nodes answer", asked))
			}
		}
		r.pass(80 * time.Second)
		r.strike(fault{"power loss in a region", losePowerEverywhere}, east, 5*time.Second)
		r.pass(10 * time.Second)
		r.await(r.unhealthy)
		expect(true)
		keepFor("5s")
		r.pass(30 * time.Second)
		expect(false)
	})
}
