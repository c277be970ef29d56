//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// Each fault strikes when the giver has stopped pricing the zone, and the taker has yet to begin. No order is repeated.
func TestAHandoverOutlastsANewLife(t *testing.T) {
	orders := map[string]func(giver *region){
		"a move": func(giver *region) {
			giver.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(crowded.Zone())}}, func(error) {})
		},
		"a recorded move": func(giver *region) { giver.recordMove(crowded.Zone(), true) },
		"a new home": func(giver *region) {
			giver.run.prices.Move()
			giver.run.declare(giver.leader(), &registerpb.Declaration{What: &registerpb.Declaration_Settings{Settings: &apiv1.UpdateSettingsRequest{
				Settings: map[string]string{"zone-home": fmt.Sprint(crowded.Zone(), "=", giver.twin().id)}, RequestId: 1}}})
		},
	}
	cutPower := func(g *region) {
		for _, n := range g.nodes {
			n.LosePower()
			g.run.After(time.Second, n.start)
		}
	}
	faults := map[string]func(giver *region){
		"both lose power": func(giver *region) { cutPower(giver); cutPower(giver.twin()) },
		"the giver loses power first": func(giver *region) {
			heal := isolate(giver, 0)
			cutPower(giver)
			giver.run.pass(5 * time.Second)
			cutPower(giver.twin())
			heal()
		},
		"the taker loses power first": func(giver *region) {
			heal := isolate(giver, 0)
			cutPower(giver.twin())
			giver.run.pass(3 * time.Second)
			cutPower(giver)
			heal()
		},
	}
	for what, order := range orders {
		for how, strike := range faults {
			t.Run(what+", and "+how, func(t *testing.T) {
				scenario(t, 3, calmRegions(3, 6), func(r *run, _, _ *region) {
					giver := r.regions[r.shape.cluster.Home(crowded.Zone())]
					r.pass(5 * time.Second)
					giver.awaitPrice(crowded)
					order(giver)
					for end := r.Elapsed() + 10*time.Second; r.Elapsed() < end && r.err == nil; r.pass(ms) {
						if _, given := giver.priceNow(crowded); !given {
							break
						}
					}
					for _, g := range r.regions {
						if _, given := g.priceNow(crowded); given {
							r.fail(fmt.Errorf("no handover is under way: the %v prices the zone", g.id))
						}
					}
					strike(giver)
					r.askEveryNode(crowded, 15*time.Second)
					giver.twin().awaitPrice(crowded)
				})
			})
		}
	}
}
