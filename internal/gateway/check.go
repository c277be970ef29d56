package gateway

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var scratchEvents = sync.Pool{New: func() any { return new([]event.Event) }}

// countEvents counts a request's events without unpacking any.
func countEvents(req *apiv1.SendRequest) (int, error) {
	total := 0
	for b, batch := range req.Batches {
		total += len(batch.GetEvents())
		if len(batch.GetPacked()) > 0 {
			n, err := event.BlockLen(batch.Packed)
			if err != nil {
				return 0, schema.Within(schema.Invalid("packed", "%v", err), "batches[%d]", b)
			}
			total += n
		}
	}
	switch {
	case total > schema.MaxEvents || len(req.Batches) > schema.MaxEvents:
		return 0, schema.ErrTooManyEvents
	case total == 0 && !slices.ContainsFunc(req.Batches, (*apiv1.Batch).GetReserved):
		return 0, schema.Invalid("batches", "there are no events: send at least one batch with at least one of them")
	}
	return total, nil
}

// partsOf checks every event of a request, and cuts its batches into spans for each shard.
func (g *Gateway) partsOf(client admission.Client, req *apiv1.SendRequest) (parts []forward.Part, _ error) {
	scratch := scratchEvents.Get().(*[]event.Event)
	defer scratchEvents.Put(scratch)
	now := g.Clock.Now()
	grid := g.grid()
	add := func(b int, span event.Span, events []event.Event) {
		s := event.ShardOf(span.Source, span.FirstSeq, g.Cluster.Shards)
		i := slices.IndexFunc(parts, func(p forward.Part) bool { return p.Shard == s })
		if i < 0 {
			expected := 1 + (len(req.Batches)-b)*9/8/max(g.Cluster.Shards, int(s)+1)
			i, parts = len(parts), append(parts, forward.Part{Shard: s, Client: client, Spans: make([]event.Span, 0, expected)})
		}
		parts[i].Spans, parts[i].Batches = append(parts[i].Spans, span), append(parts[i].Batches, b)
		if len(grid.Products)+len(grid.Signals) > 0 {
			parts[i].Numbering += event.Numbering(grid, events)
		}
	}
	for b, batch := range req.Batches {
		events, err := g.eventsOf(batch, (*scratch)[:0], grid, now)
		if err != nil {
			return nil, schema.Within(err, "batches[%d]", b)
		}
		*scratch = events
		if batch.GetReserved() && len(events) == 0 {
			add(b, event.Span{Source: batch.Source, FirstSeq: batch.FirstSeq, Block: event.AppendBlock(nil, nil), Reserved: true}, nil)
		}
		for seq, page := range event.Pages(batch.FirstSeq, events) {
			span := event.Span{Source: batch.Source, FirstSeq: seq, Summary: event.Summarize(seq, page), Block: batch.Packed, Reserved: batch.GetReserved(), DigestEach: batch.DigestEach == nil || *batch.DigestEach}
			if len(span.Block) == 0 || len(page) < len(events) {
				span.Block = event.AppendBlock(nil, page)
			}
			add(b, span, page)
		}
	}
	return parts, nil
}

// eventsOf appends a batch's events to dst, if all is well with them.
func (g *Gateway) eventsOf(batch *apiv1.Batch, dst []event.Event, grid event.Grid, now event.Millis) ([]event.Event, *refusal.Error) {
	if err := g.checkSender(batch.GetSource()); err != nil {
		return nil, err
	}
	if len(batch.Packed) > 0 {
		if len(batch.Events) > 0 {
			return nil, schema.Invalid("packed", "give either events or packed, not both")
		}
		var err *refusal.Error
		if dst, err = unpack(dst, batch.Packed, grid, batch.GetNumbering()); err != nil {
			return nil, err
		}
	}
	for i, in := range batch.Events {
		e, err := schema.Event(in, grid)
		if err != nil {
			return nil, schema.Within(err, "events[%d]", i)
		}
		dst = append(dst, e)
	}
	if len(dst) > 0 && batch.FirstSeq > math.MaxUint64-uint64(len(dst)-1) {
		return nil, schema.Invalid("first_seq", "the seqs of %d events from %d don't fit in 64 bits: go on under a new source", len(dst), batch.FirstSeq)
	}
	return dst, g.checkAges(dst, now)
}

// checkSender is checkSource for a request that this node is to route: the source may be spread only over logs that there are.
func (g *Gateway) checkSender(source string) *refusal.Error {
	spread := event.SpreadOf(source)
	switch total := max(g.Cluster.Shards, g.Cluster.Current().TotalShards); {
	case spread <= g.Cluster.Shards || spread <= len(g.peers.Placement(g.Region).Shards):
		return checkSource(source)
	case spread <= total:
		return refusal.New(refusal.Unavailable, "source: the log shards that it is spread over are still being added: resend")
	default:
		return &refusal.Error{Reason: refusal.Invalid, Cause: event.ErrUndeclared, Message: fmt.Sprintf("source: its name spreads it over %d log shards, "+
			"and the cluster has %d: rename it, or run 'twinsurge settings set --total-shards %[1]d'", spread, total)}
	}
}

func checkSource(source string) *refusal.Error {
	if len(source) == 0 || len(source) > event.MaxSourceBytes || !utf8.ValidString(source) {
		return schema.Invalid("source", "it must be 1 to %d bytes of UTF-8, and has %d", event.MaxSourceBytes, len(source))
	}
	return nil
}

// unpack appends a block's events to dst, and checks what the format can't. A numbering of zero is not checked.
func unpack(dst []event.Event, block []byte, grid event.Grid, numbering uint64) ([]event.Event, *refusal.Error) {
	dst, err := event.DecodeBlock(dst, block)
	if err != nil {
		return nil, schema.Invalid("packed", "%v", err)
	}
	if numbering != 0 && numbering != event.Numbering(grid, dst) {
		return nil, &refusal.Error{Reason: refusal.Invalid, Cause: event.ErrUndeclared, Message: "numbering: the cluster lacks a product or signal " +
			"of this batch, or has another number for it, as after a restore: declare any that are missing, and restart the sender"}
	}
	for i := range dst {
		if err := dst[i].Check(grid); err != nil {
			return nil, schema.Within(&refusal.Error{Reason: refusal.Invalid, Message: err.Error(), Cause: err}, "events[%d]", i)
		}
	}
	return dst, nil
}

func (g *Gateway) checkAges(events []event.Event, now event.Millis) *refusal.Error {
	for i := range events {
		if t := events[i].Time; !g.timely(t, now) {
			return g.refuseAge(i, t, now)
		}
	}
	return nil
}

// refuseAge refuses an event for good only if it is mistimed by every time that it may be.
// Clients leave out all events beyond the limit that it names, so that too must hold by every one.
func (g *Gateway) refuseAge(i int, t, now event.Millis) *refusal.Error {
	times := []event.Millis{now}
	if g.Rivals != nil {
		times = append(times, g.Rivals()...)
	}
	since := now
	if g.Earliest != nil {
		since = min(now, g.Earliest())
	}
	times = append(times, min(max(t, since), now), since)
	const between = "events[%d].time_ms: %d is far from now (%d), and from each other time that it may be while this node's clock is in doubt: leave the event out"
	switch earliest, latest := slices.Min(times), slices.Max(times); {
	case slices.ContainsFunc(times, func(rival event.Millis) bool { return g.timely(t, rival) }):
		if g.Doubted != nil {
			g.Doubted(t)
		}
		return refusal.New(refusal.Unavailable, "events[%d].time_ms: %d is far from now (%d), but this node's clock is in doubt: resend later, or to the other region", i, t, now)
	case t < earliest:
		return mistimed(refusal.TooOld, i, t, g.Cluster.MaxAge, "before", earliest)
	case t > latest:
		return mistimed(refusal.TooNew, i, t, g.Cluster.MaxAhead, "after", latest)
	case t < now:
		return refusal.New(refusal.TooOld, between, i, t, now)
	}
	return refusal.New(refusal.TooNew, between, i, t, now)
}

func (g *Gateway) timely(t, now event.Millis) bool {
	return t >= now-millis(g.Cluster.MaxAge) && t <= now+millis(g.Cluster.MaxAhead)
}

// mistimed has a wording that the clients read.
func mistimed(reason refusal.Reason, i int, t event.Millis, limit time.Duration, side string, now event.Millis) *refusal.Error {
	return refusal.New(reason, "events[%d].time_ms: %d is more than %v %s now (%d): leave the event out, or check the sender's clock and units",
		i, t, limit, side, now)
}

// manyCells is a request about several.
type manyCells interface {
	GetCells() []string
	GetProduct() string
	GetProducts() []string
}

func (g *Gateway) parseCells(req manyCells) ([]event.Cell, error) {
	hexes, products := req.GetCells(), req.GetProducts()
	product, refused := schema.Product("product", req.GetProduct(), g.grid())
	if refused != nil {
		return nil, refused
	}
	if len(products) > 0 && (len(products) != len(hexes) || req.GetProduct() != "") {
		return nil, schema.Invalid("products", "give one for each of the %d cells, or else one product for all", len(hexes))
	}
	if len(hexes) > schema.MaxCells {
		return nil, refusal.New(refusal.TooLarge, "cells: a request may name at most %d, and this one has %d: split it", schema.MaxCells, len(hexes))
	}
	cells := make([]event.Cell, len(hexes))
	for i, hex := range hexes {
		var err *refusal.Error
		if cells[i], err = schema.Location("", hex, g.Cluster.Resolution); err != nil {
			return nil, refusal.New(err.Reason, "cells[%d]%v", i, err)
		}
		if len(products) > 0 {
			if product, err = schema.Product("", products[i], g.grid()); err != nil {
				return nil, schema.Because(fmt.Sprintf("products[%d]", i), err.Cause)
			}
		}
		cells[i] = cells[i].For(product)
	}
	return cells, nil
}

func (g *Gateway) productOf(cell event.Cell) string {
	return g.Cluster.Current().Products.Name(cell.Product())
}

// invalid refuses a field. Its message starts with the field's name.
