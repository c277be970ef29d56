package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/route"
)

var errBacklogged = refusal.Exhausted("CPU", "a node that has some of these cells has more reads than it has CPU for: wait a moment and ask again")

// wideRead is one request's part in its nodes' route.Arrears. It persists if it is a plain
// client's, for the latest windows of many cells. The Go client does the same by itself.
type wideRead struct {
	began    time.Time
	persists bool
	owing    map[*forward.Peer]func()
}

func routed(ctx context.Context) bool {
	v := transport.VisitIn(ctx)
	return v != nil && v.Routed
}

// needsBacklogged reports whether some cell's preferred replica is backlogged.
func (g *Gateway) needsBacklogged(region event.Region, cells []event.Cell) bool {
	there := g.peers.Placement(region)
	return slices.ContainsFunc(cells, func(cell event.Cell) bool {
		planned := there.RangeOf(cell).Planned
		return len(planned) > 0 && planned[0].Backlogged()
	})
}

// counting returns done, made to count a node's answer as a part that the node has served.
func (w *wideRead) counting(p *forward.Peer, done func([]forward.Reading, error)) func([]forward.Reading, error) {
	if !w.persists {
		return done
	}
	return func(readings []forward.Reading, err error) {
		if len(readings) > 0 && readings[0].Refused == nil {
			p.Served()
		}
		done(readings, err)
	}
}

func (w *wideRead) refusedBy(p *forward.Peer) {
	if w.owing == nil {
		w.owing = map[*forward.Peer]func(){}
	}
	if _, known := w.owing[p]; !known {
		w.owing[p] = nil
	}
}

// asksAgain is called for a cell that no replica has answered for. Only then do the nodes that refused owe anything.
func (w *wideRead) asksAgain() bool {
	if !w.persists || time.Since(w.began) >= route.PartPatience {
		return false
	}
	for p, settle := range w.owing {
		if settle == nil {
			w.owing[p] = p.Owe()
		}
	}
	return true
}

func (w *wideRead) end() {
	for _, settle := range w.owing {
		if settle != nil {
			settle()
		}
	}
}
