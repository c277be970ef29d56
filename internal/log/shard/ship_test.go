package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// narrow gives the link a rate each way, in bytes a second. A cut loses what is sent during it.
func (w *twins) narrow(rate time.Duration) {
	const oneWay = 40 * time.Millisecond
	var idleAt [2]time.Duration
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		if from.Region == to.Region {
			return false
		}
		if n, idle := w.nodes[to.Region][slices.Index(names, to.Node)], &idleAt[from.Region]; !w.cut {
			*idle = max(*idle, w.Uptime()) + time.Duration(proto.Size(msg))*time.Second/rate
			w.After(*idle-w.Uptime()+oneWay, func() { n.Receive(from, msg) })
		}
		return true
	}
}

// steadyLoad sends each region about that many bytes a second from now on, and returns how many it took so far.
func (w *twins) steadyLoad(bytes float64) (taken *int) {
	taken = new(int)
	events := make([]event.Event, int(bytes/8/20)) // of 8 bytes, 20 times a second
	var load func(seq uint64)
	load = func(seq uint64) {
		for _, n := range slices.Concat(w.nodes[:]...) {
			if n.leader == nil {
				continue
			}
			for i := range events {
				events[i] = event.Event{Time: w.Now(), Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
			}
			w.Tell(n.addr, &Append{Spans: []event.Span{event.NewSpan(n.addr.Region.String(), seq, events)}, Done: func(ack Ack, _ error) { *taken += ack.Accepted * 8 / 2 }})
		}
		w.After(50*time.Millisecond, func() { load(seq + 4096) })
	}
	load(0)
	return taken
}

// Each region's receipts wait behind its shipments. The other used to take that for a cut
// and ship its window again, and the link filled with copies.
func TestABacklogDrainsOverALinkWithRoomToSpare(t *testing.T) {
	const rate, cut = 512 << 10, 20 * time.Second
	for _, share := range []float64{0.3, 0.8} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			w := newTwins(t, 1)
			w.narrow(rate)
			w.Run(5 * time.Second)
			began, taken := w.Uptime(), w.steadyLoad(share*rate)
			age := func() event.Millis {
				return w.Now() - min(w.leader(east).ledger.TwinClosed(), w.leader(west).ledger.TwinClosed())
			}
			if w.Run(time.Minute); age() > 1000 {
				t.Fatalf("before the cut, the watermark is %d ms old", age())
			}
			w.cut = true
			w.Run(cut)
			w.cut = false
			fits := time.Duration(float64(cut) * share / (1 - share))
			if w.Run(fits*5/4 + 5*time.Second); age() > 1000 {
				t.Fatalf("the backlog fits through in %v, and well after that the watermark is %d ms old", fits, age())
			}
			if used := float64(*taken) / (w.Uptime() - began).Seconds() / rate; used < share*0.98 {
				t.Fatalf("the regions took only %.2f of the link's rate", used)
			}
		})
	}
}
