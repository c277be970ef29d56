package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file holds each of the relay's calls as its caller sees it, next to the
// encoding of its answer.

func encodeParts(parts []part) *relaypb.AppendRequest {
	req := &relaypb.AppendRequest{Client: string(parts[0].client)}
	for _, from := range parts {
		to := &relaypb.AppendRequest_Part{}
		for _, span := range from.spans {
			to.Spans = append(to.Spans, &relaypb.AppendRequest_Span{Source: span.Source, FirstSeq: span.FirstSeq, Block: span.Block, Reserved: span.Reserved})
		}
		req.Parts = append(req.Parts, to)
	}
	return req
}

func decodeReceipts(res *relaypb.AppendResponse) []receipt {
	receipts := make([]receipt, len(res.Receipts))
	for i, r := range res.Receipts {
		ack := shard.Ack{Commit: event.Millis(r.CommitMs), Accepted: int(r.Accepted), Duplicates: int(r.Duplicates), DuplicatesBySpan: r.DuplicatesBySpan}
		receipts[i] = receipt{ack, decodeRefusal(r.Refusal)}
	}
	return receipts
}

func encodeReceipts(index int, receipts []receipt) *relaypb.AppendResponse {
	res := &relaypb.AppendResponse{Index: uint32(index)}
	for _, r := range receipts {
		res.Receipts = append(res.Receipts, &relaypb.AppendResponse_Receipt{Refusal: encodeRefusal(r.refused),
			CommitMs: int64(r.Commit), Accepted: uint32(r.Accepted), Duplicates: uint32(r.Duplicates), DuplicatesBySpan: r.DuplicatesBySpan})
	}
	return res
}

func (p *peer) read(client admission.Client, queries []query, minWatermark event.Millis, limit time.Duration) ([]reading, error) {
	req := &relaypb.ReadRequest{Client: string(client), Cells: make([]uint64, len(queries)), Ends: make([]int64, len(queries)), MinWatermarkMs: int64(minWatermark)}
	for i, q := range queries {
		req.Cells[i], req.Ends[i] = uint64(q.cell), int64(q.end)
	}
	res, err := call(p, limit, req, express.Prefer(p.express, express.RelayRead, p.relay.Read))
	if err != nil || len(res.Numbers) != len(queries)*numbersPerReading {
		return nil, cmp.Or(err, errBadAnswer)
	}
	readings := make([]reading, len(queries))
	for i := range readings {
		r, numbers := &readings[i], res.Numbers[i*numbersPerReading:]
		r.Watermarks = replica.Watermarks{event.Millis(numbers[0]), event.Millis(numbers[1])}
		r.Lives = [2]uint32{uint32(numbers[2]), uint32(numbers[3])}
		r.Gaps = res.Gaps
		for at, count := range countsOf(&r.Reading.Reading) {
			*count = numbers[4+at]
		}
		r.refused = decodeRefusal(res.Refusals[uint32(i)])
		_, r.Lacking = slices.BinarySearch(res.Lacking, uint32(i))
	}
	return readings, nil
}

func encodeReadings(readings []reading) *relaypb.ReadResponse {
	res := &relaypb.ReadResponse{Numbers: make([]uint64, 0, len(readings)*numbersPerReading), Refusals: map[uint32]*relaypb.Refusal{}}
	for i := range readings {
		r := &readings[i]
		res.Numbers = append(res.Numbers, uint64(r.Watermarks[0]), uint64(r.Watermarks[1]), uint64(r.Lives[0]), uint64(r.Lives[1]))
		res.Gaps = gaps.Union(res.Gaps, r.Gaps)
		for _, count := range countsOf(&r.Reading.Reading) {
			res.Numbers = append(res.Numbers, *count)
		}
		if r.refused != nil {
			res.Refusals[uint32(i)] = encodeRefusal(r.refused)
		}
		if r.Lacking {
			res.Lacking = append(res.Lacking, uint32(i))
		}
	}
	return res
}

const (
	countsPerReading  = len(window.Lengths)*(event.Kinds+3) + 3*(event.Kinds+1) + 1
	numbersPerReading = 4 + countsPerReading // the watermarks and their lives come first
)

// countsOf lists a reading's counts in the order in which they travel.
func countsOf(r *window.Reading) (all [countsPerReading]*uint64) {
	list := all[:0]
	add := func(c *window.Counts) {
		list = append(list, &c.ByKind[0], &c.ByKind[1], &c.ByKind[2], &c.ByKind[3], &c.FareCents)
	}
	for i := range r.Windows {
		add(&r.Windows[i].Counts)
		list = append(list, &r.Windows[i].Drivers, &r.Windows[i].Riders)
	}
	add(&r.Shards.ByRegion[event.East])
	add(&r.Shards.ByRegion[event.West])
	add(&r.Shards.Both)
	all[len(list)] = &r.FreeDrivers
	return all
}

func (p *peer) quote(cells []event.Cell) ([]quote, error) {
	req := &relaypb.QuoteRequest{Cells: make([]uint64, len(cells))}
	for i, cell := range cells {
		req.Cells[i] = uint64(cell)
	}
	res, err := call(p, timing.Silence, req, express.Prefer(p.express, express.RelayQuote, p.relay.Quote))
	if err != nil {
		return nil, err
	}
	quotes, err := decodeQuotes(res, p.region)
	if err != nil || len(quotes) != len(cells) {
		return nil, errBadAnswer
	}
	return quotes, nil
}

const numbersPerQuote = 13

func encodeQuotes(quotes []quote, node string) *relaypb.Quotes {
	res := &relaypb.Quotes{Numbers: make([]uint64, 0, len(quotes)*numbersPerQuote), Refusals: map[uint32]*relaypb.Refusal{}, Node: node}
	for i := range quotes {
		q := &quotes[i]
		res.Numbers = append(res.Numbers, uint64(q.Cell), uint64(q.Value), uint64(q.Previous), q.Demand, q.Supply, uint64(q.Epoch), q.Version,
			uint64(q.Published), uint64(q.Watermark), q.Policy, q.Cap, uint64(q.AsOf), uint64(len(q.Receipt)))
		res.Receipts = append(res.Receipts, q.Receipt...)
		if q.refused != nil {
			res.Refusals[uint32(i)] = encodeRefusal(q.refused)
		}
	}
	return res
}

func decodeQuotes(res *relaypb.Quotes, region event.Region) ([]quote, error) {
	if len(res.Numbers)%numbersPerQuote != 0 {
		return nil, errBadAnswer
	}
	quotes, receipts := make([]quote, len(res.Numbers)/numbersPerQuote), rule.Receipt(res.Receipts)
	for i := range quotes {
		q, n := &quotes[i], res.Numbers[i*numbersPerQuote:]
		q.Cell = event.Cell(n[0])
		q.Value, q.Previous = rule.Tenths(n[1]), rule.Tenths(n[2])
		q.Demand, q.Supply = n[3], n[4]
		q.Epoch, q.Version = lease.Epoch(n[5]), n[6]
		q.Published, q.Watermark = event.Millis(n[7]), event.Millis(n[8])
		q.Policy, q.Cap = n[9], n[10]
		q.AsOf = event.Millis(n[11])
		if n[12] > uint64(len(receipts)) {
			return nil, errBadAnswer
		}
		q.Receipt, receipts = receipts[:n[12]], receipts[n[12]:]
		q.region, q.node = region, res.Node
		q.refused = decodeRefusal(res.Refusals[uint32(i)])
	}
	return quotes, nil
}

func encodeRefusal(r *refusal.Error) *relaypb.Refusal {
	if r == nil {
		return nil
	}
	return &relaypb.Refusal{Reason: string(r.Reason), Message: refusal.Printable(r.Message), TryNode: r.TryNode, NoRoom: r.NoRoom, Dormant: r.Dormant, Resource: r.Resource}
}

func decodeRefusal(r *relaypb.Refusal) *refusal.Error {
	if r == nil {
		return nil
	}
	return &refusal.Error{Reason: refusal.Reason(r.Reason), Message: r.Message, TryNode: r.TryNode, NoRoom: r.NoRoom, Dormant: r.Dormant, Resource: r.Resource}
}
