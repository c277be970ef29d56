package replica

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func (g *rig) room() *feedpb.Room {
	g.host.cfg.Memory = func() budget.Memory { return budget.Memory{Limit: 1 << 30, Available: 1 << 30} }
	return (*sink)(g.host).Room()
}

func TestAPublisherTellsItsStandbyHowLargeItsRangesAre(t *testing.T) {
	g := newRig(t)
	g.publishes = true
	g.start().ready(2 * time.Second).Run(5 * time.Second)
	room := g.room()
	var told *checkpointpb.Heartbeat
	g.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		if beat, ok := msg.(*checkpointpb.Heartbeat); ok {
			told = beat
		}
		return false
	}
	g.Run(timing.Report)
	var cells, bytes int64
	for _, size := range told.GetFootprints() {
		cells += size.Cells
		bytes += size.Bytes
	}
	if bytes == 0 || cells != room.Cells || bytes != room.Bytes {
		t.Errorf("the node has %v, and its heartbeat is %v", room, told)
	}
}

// NEW-5
func TestAPassiveStandbyTakesItsPublishersRoomUntilItServes(t *testing.T) {
	for _, coldLoad := range []time.Duration{time.Microsecond, time.Second} {
		g := newRig(t)
		g.coldLoad = coldLoad
		silence := g.restartPassive()
		expect := func(when string, cells, bytes int64) {
			if room := g.room(); room.GetCells() != cells || room.GetBytes() != bytes {
				t.Errorf("with a cold load of %v, %s: the node reports %v, not %d cells and %d bytes", coldLoad, when, room, cells, bytes)
			}
		}
		sizes := []*checkpointpb.Footprint{{}, {}, {}}
		crowded := sizes[cluster.RangeOf(stadium)]
		for range 3 { // with no checkpoint between
			crowded.Cells += 100
			crowded.Bytes += 50 << 20
			g.Start(addr(actor.State).At("b"), func(env actor.Env) actor.Actor {
				env.Send(addr(actor.Checkpoints), &checkpointpb.Heartbeat{Publishing: []uint32{0, 1, 2}, Footprints: sizes})
				return g
			})
			g.Run(timing.Heartbeat)
			expect("in a flood", crowded.Cells, crowded.Bytes)
		}
		silence()
		g.speed = 0
		g.Run(1100 * time.Millisecond)
		expect("in the replay", crowded.Cells, crowded.Bytes)
		g.speed = 1000
		g.ready(time.Second)
		expect("once it serves", 1, g.host.memoryBytes())
	}
}
