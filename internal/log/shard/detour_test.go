package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// narrowByTurns is narrow with a queue for each connection, so that a message on an idle one overtakes the others.
func (w *twins) narrowByTurns(rate int, broken func(from, to actor.Addr) bool) {
	const oneWay, turn, packet = 40 * time.Millisecond, 5 * time.Millisecond, 256
	type waiting struct {
		from, to actor.Addr
		msg      proto.Message
		bytes    int
	}
	var busy [2][][]waiting // by region, its connections that have something to send
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		if from.Region != to.Region && !w.cut && !broken(from, to) {
			queues, m := &busy[from.Region], waiting{from, to, msg, proto.Size(msg)}
			if i := slices.IndexFunc(*queues, func(q []waiting) bool { return q[0].from == from && q[0].to == to }); i >= 0 {
				(*queues)[i] = append((*queues)[i], m)
			} else {
				*queues = append(*queues, []waiting{m})
			}
		}
		return from.Region != to.Region
	}
	var serve func()
	serve = func() {
		for r := range busy {
			for room := rate / int(time.Second/turn); room > 0 && len(busy[r]) > 0; busy[r] = busy[r][1:] {
				q := busy[r][0]
				sent := min(q[0].bytes, packet)
				if room, q[0].bytes = room-sent, q[0].bytes-sent; q[0].bytes == 0 {
					m, n := q[0], w.nodes[q[0].to.Region][slices.Index(names, q[0].to.Node)]
					w.After(oneWay, func() { n.Receive(m.from, m.msg) })
					q = q[1:]
				}
				if len(q) > 0 {
					busy[r] = append(busy[r], q)
				}
			}
		}
		w.After(turn, serve)
	}
	serve()
}

// A shipment takes over a second to cross. The leaders used to take that for a break, change their way again and again, and fill the link with copies.
func TestASlowPathIsNotTakenForABrokenOne(t *testing.T) {
	const rate, share, cut = 200 << 10, 0.3, 20 * time.Second
	for _, broken := range []bool{false, true} {
		t.Run(fmt.Sprint("the leaders' path is broken: ", broken), func(t *testing.T) {
			w := newTwins(t, 1)
			var leaders []actor.Addr
			w.narrowByTurns(rate, func(from, to actor.Addr) bool {
				return broken && slices.Contains(leaders, from) && slices.Contains(leaders, to)
			})
			w.Run(5 * time.Second)
			leaders = []actor.Addr{w.leader(east).env.Self(), w.leader(west).env.Self()}
			w.steadyLoad(share * rate)
			w.Run(5 * time.Second)
			w.cut = true
			w.Run(cut)
			w.cut = false
			w.Run(cut) // twice what the backlog needs
			if age := w.Now() - min(w.leader(east).ledger.TwinClosed(), w.leader(west).ledger.TwinClosed()); age > 1000 {
				t.Errorf("the watermark is %d ms old", age)
			}
		})
	}
}
