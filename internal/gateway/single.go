package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file answers the port's batches of single reads. It asks each cell's first choice of node, once, and gives only
// a good answer that has come in time. Every other read goes on to getCell or getMultiplier, which search.

// maxShareCells bounds the reads that one goroutine answers, and so spreads a large batch over the cores.
const maxShareCells = 128

// asked is some reads of one kind.
type asked struct {
	cells []event.Cell
	done  []func(proto.Message, *refusal.Error)
}

func (a *asked) add(cell event.Cell, done func(proto.Message, *refusal.Error)) {
	if a.cells == nil {
		const usualSize = 8
		a.cells, a.done = slices.Grow(a.cells, usualSize), slices.Grow(a.done, usualSize)
	}
	a.cells = append(a.cells, cell)
	a.done = append(a.done, done)
}

func (a *asked) decline() {
	for _, done := range a.done {
		done(nil, nil)
	}
}

// share is the reads of a batch that are for one node.
type share struct {
	*Gateway
	to              *forward.Peer
	windows, prices asked
	known           *settings.Cluster // when the batch began
	began           event.Millis
}

// readGap is the time between batches.
func (g *Gateway) readGap() time.Duration {
	if !g.peers.HasView() {
		return route.ReadGap(0)
	}
	return route.ReadGap(len(g.peers.Placement(g.Region).Members))
}

// serveSingles doesn't wait.
func (g *Gateway) serveSingles(batch []transport.Single) {
	known := g.Cluster.Current()
	grid := known.Grid()
	var shares []*share
	for _, read := range batch {
		cell, refused := schema.Location("cell", read.Location, grid.Resolution)
		if refused == nil {
			cell, refused = schema.For(cell, "product", read.Product, grid)
		}
		var to *forward.Peer
		if refused == nil {
			to = g.firstChoice(cell, read.Multiplier)
		}
		if to == nil {
			read.Done(nil, nil)
			continue
		}
		at := slices.IndexFunc(shares, func(s *share) bool { return s.to == to && len(s.windows.cells)+len(s.prices.cells) < maxShareCells })
		if at < 0 {
			at, shares = len(shares), append(shares, &share{Gateway: g, to: to, known: known, began: g.Clock.Now()})
		}
		if read.Multiplier {
			shares[at].prices.add(cell, read.Done)
		} else {
			shares[at].windows.add(cell, read.Done)
		}
	}
	for _, s := range shares {
		if s.to == g.peers.Self {
			go s.askSelf()
		} else {
			go s.askPeer()
		}
	}
}

// firstChoice returns nil if the search should choose.
func (g *Gateway) firstChoice(cell event.Cell, multiplier bool) *forward.Peer {
	id := g.Cluster.RangeOf(cell)
	if !multiplier && g.State.Runs(id) {
		return g.peers.Self
	}
	choice := &g.peers.Placement(g.Region).Ranges[id]
	nodes := choice.Planned
	if multiplier {
		nodes = choice.LeaderFirst()
	}
	if len(nodes) == 0 || nodes[0].Suspect() || choice.Cold {
		return nil
	}
	return nodes[0]
}

func (s *share) end() event.Second { return s.began.Second() + 1 }

func (s *share) askSelf() {
	readings := make([]forward.Reading, len(s.windows.cells))
	for i, cell := range s.windows.cells {
		readings[i].Refused = transport.RefusalOf(s.State.Read(cell, s.end(), &readings[i].Reading))
	}
	s.answerWindows(readings)
	if len(s.prices.cells) > 0 {
		s.settlePrices(s.quotesHere(context.Background(), s.prices.cells))
	}
}

func (s *share) askPeer() {
	queries := make([]forward.Query, len(s.windows.cells))
	for i, cell := range s.windows.cells {
		queries[i] = forward.Query{Cell: cell, End: s.end()}
	}
	patience := readHedge // after which a search would ask another node
	if s.Witnessed {
		patience = wanHedge
	}
	var settled atomic.Bool
	giveUp := func() {
		if !settled.Swap(true) {
			s.to.Doubt()
			s.windows.decline()
			s.prices.decline()
		}
	}
	late := time.AfterFunc(patience, giveUp)
	readings, quotes, err := s.to.ReadAndQuote(queries, s.prices.cells)
	if late.Stop(); err != nil {
		giveUp()
	} else if !settled.Swap(true) {
		s.answerWindows(readings)
		s.settlePrices(quotes)
	}
}

// namesLost reports whether the cluster has lost a declaration that the batch may have gone by.
func (s *share) namesLost() bool { return s.Cluster.Current().Lost(s.known.LastDeclared()) }

func (s *share) answerWindows(readings []forward.Reading) {
	messages, now, lost := make([]cellMessage, len(readings)), s.Latest(), s.namesLost()
	for i, done := range s.windows.done {
		r := &readings[i]
		if lost || r.Refused != nil || r.Lacking || !current(&r.Reading, s.Region, s.began) {
			done(nil, nil)
		} else if s.behind(&r.Reading, now) && s.twinIsAhead(s.windows.cells[i], s.end()) {
			done(nil, nil)
		} else if answer, err := s.cellAnswer(&messages[i], s.windows.cells[i], s.end(), &r.Reading, now); err != nil {
			done(nil, nil)
		} else {
			done(answer, nil)
		}
	}
}

// current reports whether a replica keeps up with its region's logs. The twin's watermark says nothing about that: in a cut it is old everywhere.
func current(r *replica.Reading, region event.Region, now event.Millis) bool {
	return now-r.Watermarks[region] < timing.Stale
}

// settlePrices answers with this region's quotes, and asks the twin for the cells that those disown.
func (s *share) settlePrices(quotes []forward.Quote) {
	here, foreign := s.peers.Placement(s.Region), new(asked)
	s.answerPrices(&s.prices, quotes, func(i int) {
		cell := s.prices.cells[i]
		here.Learn(here.RangeOf(cell), s.to, quotes[i].Refused)
		if quotes[i].Refused.Reason == refusal.NotOwner {
			foreign.add(cell, s.prices.done[i])
		} else {
			s.prices.done[i](nil, nil)
		}
	})
	if len(foreign.cells) == 0 {
		return
	}
	quotes, open := make([]forward.Quote, len(foreign.cells)), make([]int, len(foreign.cells))
	for i, cell := range foreign.cells {
		quotes[i].Cell, open[i] = cell, i
	}
	ctx, cancel := context.WithTimeout(context.Background(), wanHedge)
	defer cancel()
	s.askRegion(ctx, s.Region.Twin(), quotes, open, false, wanHedge)
	s.answerPrices(foreign, quotes, func(i int) { foreign.done[i](nil, nil) })
}

// answerPrices leaves the refused reads to its caller.
func (s *share) answerPrices(a *asked, quotes []forward.Quote, refused func(i int)) {
	if s.namesLost() {
		a.decline()
		return
	}
	messages, now := make([]apiv1.Multiplier, len(quotes)), s.Latest()
	for i := range quotes {
		if quotes[i].Refused == nil {
			a.done[i](s.present(&messages[i], &quotes[i], now), nil)
		} else {
			refused(i)
		}
	}
}
