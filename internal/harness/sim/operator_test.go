//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// The order waits in a paused region, which wakes behind a cut.
func TestATakeoverThatIsObeyedLateMayMissPrices(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
		home := r.regions[r.shape.cluster.Home(quiet.Zone())]
		taker := home.twin()
		_, release := home.holdStill()
		defer release()
		taker.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(zone.AllOf(home.id))}}, func(error) {})
		r.pass(time.Second)
		for _, n := range taker.nodes {
			n.Suspend(12 * time.Second)
			r.After(12*time.Second, func() { n.ClockError -= 12 * time.Second })
			r.After(25*time.Second, func() { n.ClockError += 12 * time.Second })
		}
		takeOverByMistake(taker, 0)
		r.pass(11 * time.Second)
		defer cutRegions(home, 0)()
		r.pass(1300 * ms)
		r.crowdAt(home, quiet, event.RideRequest, r.Now()-20_000)
		r.askEveryNode(quiet, 15*time.Second)
		if was, is := home.awaitPrice(quiet), taker.awaitPrice(quiet); is.Epoch>>32 < was.Epoch>>32+16 || was.Version == 0 || is.Version != 0 {
			r.fail(fmt.Errorf("the taker gives %+v, and its twin %+v", is, was))
		}
	})
}

// An override's winner dies before its one elector, which was empty, has had an entry. The node that was abandoned returns with the only log.
func TestALogGoesOnWithoutALaterHistoryThatHasNoEntries(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		abandoned, winner, elector := east.nodes[0], east.nodes[1], east.nodes[2]
		winner.Kill()
		r.pass(3 * time.Second)
		east.forfeit()
		abandoned.Kill()
		abandoned.givenUp = true
		elector.restore(diskCopy{})
		elector.start()
		winner.start()
		r.Network.Tap = func(msg any) {
			if e, ok := msg.(*quorumpb.Envelope); ok && e.GetLineage().GetOverrides() > 0 {
				r.Network.Tap, abandoned.givenUp, winner.givenUp = r.noteMade, false, true
				r.After(2*ms, winner.Kill)
			}
		}
		r.await(func() error {
			if winner.Running() {
				return errors.New("no override")
			}
			return nil
		})
		abandoned.start()
		stopped := false // the operator starts the elector again as soon as the command has ended
		r.expect(20*time.Second, func() error {
			stopped = stopped || !elector.Running()
			return east.leaderless()
		})
		if east.leader() != abandoned || !stopped {
			r.fail(fmt.Errorf("the log did not go on from the only disk that has it: %v", east.shards()))
		}
		winner.givenUp = false
		winner.start()
	})
}

// Each node has a history of its own, and the latest is empty. Only a rebuild can join them, and stopping the other two would hold that up.
func TestNoNodeIsAbandonedForALogThatHasALeader(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		first, second, empty := east.nodes[0], east.nodes[1], east.nodes[2]
		east.spared = true
		second.Kill()
		r.pass(3 * time.Second)
		startOthers := second.goOnAlone()
		second.start()
		r.pass(10 * time.Second)
		empty.restore(diskCopy{})
		startAll := empty.goOnAlone()
		startOthers()
		first.givenUp = true
		second.Reboot()
		r.pass(10 * time.Second)
		r.fail(east.leaderless())
		startAll()
		r.pass(10 * time.Second)
		if !first.holdsOut(0) || !second.holdsOut(0) || r.Reached["a node is stopped to be abandoned"] > 0 {
			r.fail(fmt.Errorf("the nodes of the earlier histories were not left running: %v", east.shards()))
		}
		east.spared = false
	})
}
