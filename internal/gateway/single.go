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

// share is the reads of a batch that are of one kind, and for one node.
type share struct {
	to         *forward.Peer
	multiplier bool
	cells      []event.Cell
	done       []func(proto.Message, *refusal.Error)
}

func (s *share) add(cell event.Cell, done func(proto.Message, *refusal.Error)) {
	s.cells = append(s.cells, cell)
	s.done = append(s.done, done)
}

func (s *share) decline() {
	for _, done := range s.done {
		done(nil, nil)
	}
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
		at := slices.IndexFunc(shares, func(s *share) bool {
			return s.to == to && s.multiplier == read.Multiplier && len(s.cells) < maxShareCells
		})
		if at < 0 {
			const usualSize = 8
			at, shares = len(shares), append(shares, &share{to, read.Multiplier, make([]event.Cell, 0, usualSize), make([]func(proto.Message, *refusal.Error), 0, usualSize)})
		}
		shares[at].add(cell, read.Done)
	}
	for _, s := range shares {
		if s.multiplier {
			go g.sharePrices(s, known)
		} else {
			go g.shareCells(s, known)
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

// inTime declines a share whose call takes longer than a search would wait before it asked another node.
// It reports whether the call was in time.
func (s *share) inTime(limit time.Duration, call func()) bool {
	var settled atomic.Bool
	late := time.AfterFunc(limit, func() {
		if !settled.Swap(true) {
			s.to.Doubt()
			s.decline()
		}
	})
	call()
	late.Stop()
	return !settled.Swap(true)
}

func (g *Gateway) shareCells(s *share, known *settings.Cluster) {
	now := g.Clock.Now()
	end := now.Second() + 1
	var readings []forward.Reading
	if s.to == g.peers.Self {
		readings = make([]forward.Reading, len(s.cells))
		for i, cell := range s.cells {
			readings[i].Refused = transport.RefusalOf(g.State.Read(cell, end, &readings[i].Reading))
		}
	} else {
		queries := make([]forward.Query, len(s.cells))
		for i, cell := range s.cells {
			queries[i] = forward.Query{Cell: cell, End: end}
		}
		if !s.inTime(readHedge, func() { readings, _ = s.to.Read("", queries, 0, timing.Silence) }) {
			return
		}
	}
	if readings == nil || g.Cluster.Current().Lost(known.LastDeclared()) {
		s.decline()
		return
	}
	messages, latest := make([]cellMessage, len(readings)), g.Latest()
	for i := range readings {
		r := &readings[i]
		if r.Refused != nil || r.Lacking || !current(&r.Reading, g.Region, now) {
			s.done[i](nil, nil)
		} else if answer, err := g.cellAnswer(&messages[i], s.cells[i], end, &r.Reading, latest); err != nil {
			s.done[i](nil, nil)
		} else {
			s.done[i](answer, nil)
		}
	}
}

// current reports whether a replica keeps up with its region's logs. The twin's watermark says nothing about that: in a cut it is old everywhere.
func current(r *replica.Reading, region event.Region, now event.Millis) bool {
	return now-r.Watermarks[region] < timing.Stale
}

func (g *Gateway) sharePrices(s *share, known *settings.Cluster) {
	var quotes []forward.Quote
	// A confirmation may take a trip to a witness.
	limit := readHedge + 2*min(g.confirmTime(g.leaseShards(s.cells[:1])), wanHedge)
	if g.Witnessed {
		limit = max(limit, wanHedge)
	}
	if !s.inTime(limit, func() {
		if s.to == g.peers.Self {
			quotes = g.quotesHere(context.Background(), s.cells)
		} else {
			quotes, _ = s.to.Quote(s.cells)
		}
	}) {
		return
	}
	if quotes == nil {
		s.decline()
		return
	}
	here, foreign := g.peers.Placement(g.Region), share{to: g.peers.Self}
	g.answerPrices(s, quotes, known, func(i int) {
		here.Learn(here.RangeOf(s.cells[i]), s.to, quotes[i].Refused)
		if quotes[i].Refused.Reason == refusal.NotOwner {
			foreign.add(s.cells[i], s.done[i])
		} else {
			s.done[i](nil, nil)
		}
	})
	if len(foreign.cells) > 0 {
		g.shareForeignPrices(&foreign, known)
	}
}

// shareForeignPrices asks the twin for the cells that this region has disowned.
func (g *Gateway) shareForeignPrices(s *share, known *settings.Cluster) {
	quotes, open := make([]forward.Quote, len(s.cells)), make([]int, len(s.cells))
	for i, cell := range s.cells {
		quotes[i].Cell, open[i] = cell, i
	}
	ctx, cancel := context.WithTimeout(g.life, 2*wanHedge)
	defer cancel()
	g.askRegion(ctx, g.Region.Twin(), quotes, open, false, wanHedge)
	g.answerPrices(s, quotes, known, func(i int) { s.done[i](nil, nil) })
}

func (g *Gateway) answerPrices(s *share, quotes []forward.Quote, known *settings.Cluster, refused func(i int)) {
	if g.Cluster.Current().Lost(known.LastDeclared()) {
		s.decline()
		return
	}
	messages, latest := make([]apiv1.Multiplier, len(quotes)), g.Latest()
	for i := range quotes {
		if quotes[i].Refused == nil {
			s.done[i](g.present(&messages[i], &quotes[i], latest), nil)
		} else {
			refused(i)
		}
	}
}
