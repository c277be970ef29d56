//go:build !race

package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
)

// record returns the catalog as soon as it has a declaration.
func (g *region) record(d *registerpb.Declaration) (agreed *registerpb.Catalog) {
	r := g.run
	r.prices.Move()
	for tries := 0; agreed == nil; tries++ {
		if tries == 20 {
			r.fail(fmt.Errorf("%v is never recorded", d))
			return nil
		}
		request := &registerpb.Request{Call: &registerpb.Request_Declare{Declare: d}, Have: new(registerpb.Have)}
		command, n := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: request}}, Timeout: orderTimeout}, g.anyNode()
		command.Done = func(error) { agreed = command.Reply.GetUpdate().GetRecords().GetAgreement().GetAgreed() }
		n.Post(n.addr(actor.Orders, 0), command)
		for end := r.Elapsed() + 2*orderTimeout; agreed == nil && r.Elapsed() < end; {
			r.pass(10 * ms)
		}
	}
	return agreed
}

// recordMove does what a call of MoveZone does, but may be interrupted before any log is told.
func (g *region) recordMove(z event.Cell, interrupted bool) {
	move := &registerpb.Move{Zone: uint64(z), To: uint32(g.id.Twin()), RequestId: g.run.Rand.Uint64()}
	recorded := catalog.FindMove(g.record(&registerpb.Declaration{What: &registerpb.Declaration_Move{Move: move}}), move.RequestId)
	if !interrupted {
		g.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(z)}, MovedMs: recorded.GetCommitMs()}, func(error) {})
	}
}

func TestTheLastOfAZonesMovesAndHomesWins(t *testing.T) {
	scenario(t, 3, calmRegions(3, 6), func(r *run, east, west *region) {
		z := crowded.Zone()
		home := r.regions[r.shape.cluster.Home(z)]
		ownerOfAll := map[*region]*region{east: east, west: west}
		for range 6 {
			var last *region
			for range 3 {
				if last = world.Pick(r.World, east, west); last != home && r.Chance(0.5) {
					home = last
					last.record(&registerpb.Declaration{What: &registerpb.Declaration_Settings{Settings: &apiv1.UpdateSettingsRequest{
						Settings: map[string]string{"zone-home": fmt.Sprint(z, "=", home.id)}, RequestId: r.Rand.Uint64()}}})
					last = ownerOfAll[home]
				} else if r.Chance(0.3) {
					ownerOfAll[home] = last
					last.twin().recordMove(zone.AllOf(home.id), r.Chance(0.5))
				} else {
					last.twin().recordMove(z, r.Chance(0.5))
				}
			}
			r.pass(10 * time.Second)
			last.awaitPrice(crowded)
			r.await(r.unhealthy)
		}
	})
}

func TestAMoveThatIsHeldUpIsNamedAndThenFinished(t *testing.T) {
	scenario(t, 1, calmRegions(3, 6), func(r *run, _, _ *region) {
		giver := r.regions[r.shape.cluster.Home(crowded.Zone())]
		giver.recordMove(crowded.Zone(), true)
		restore := losePowerEverywhere(giver, 0)
		if r.pass(10 * time.Second); !strings.Contains(fmt.Sprint(giver.twin().status().Problems), crowded.Zone().String()) {
			r.fail(errors.New("status doesn't name the move"))
		}
		restore()
		giver.twin().awaitPrice(crowded)
	})
}

func TestAMoveOfAFoundingHomeLeavesAMovedZoneWhereItIs(t *testing.T) {
	scenario(t, 3, calmRegions(3, 6), func(r *run, _, _ *region) {
		z := crowded.Zone()
		founding := r.regions[r.shape.cluster.Home(z)]
		home := founding.twin()
		home.recordMove(zone.AllOf(home.id), false)
		home.record(&registerpb.Declaration{What: &registerpb.Declaration_Settings{Settings: &apiv1.UpdateSettingsRequest{
			Settings: map[string]string{"zone-home": fmt.Sprint(z, "=", home.id)}, RequestId: 1}}})
		founding.recordMove(z, false)
		r.pass(5 * time.Second)
		founding.recordMove(zone.AllOf(founding.id), false)
		if r.pass(10 * time.Second); home.priced(crowded) == 0 {
			r.fail(errors.New("the zone has left"))
		}
	})
}
