package forward

import (
	"encoding/binary"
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

func encodeParts(parts []Part) *relaypb.AppendRequest {
	req := &relaypb.AppendRequest{Client: string(parts[0].Client)}
	for _, from := range parts {
		to := &relaypb.AppendRequest_Part{ForwardTo: from.ForwardTo, Numbering: from.Numbering}
		for _, span := range from.Spans {
			to.Spans = append(to.Spans, &relaypb.AppendRequest_Span{Source: span.Source, FirstSeq: span.FirstSeq, Block: span.Block, Reserved: span.Reserved, DigestEach: span.DigestEach})
		}
		req.Parts = append(req.Parts, to)
	}
	return req
}

func decodeReceipts(res *relaypb.AppendResponse) []Receipt {
	receipts := make([]Receipt, len(res.Receipts))
	for i, r := range res.Receipts {
		ack := shard.Ack{Commit: event.Millis(r.CommitMs), Accepted: int(r.Accepted), Duplicates: int(r.Duplicates), DuplicatesBySpan: r.DuplicatesBySpan}
		receipts[i] = Receipt{ack, DecodeRefusal(r.Refusal)}
	}
	return receipts
}

// EncodeReceipts answers the request at that index of a shared call.
func EncodeReceipts(index int, receipts []Receipt) *relaypb.AppendResponse {
	res := &relaypb.AppendResponse{Index: uint32(index)}
	for _, r := range receipts {
		res.Receipts = append(res.Receipts, &relaypb.AppendResponse_Receipt{Refusal: EncodeRefusal(r.Refused),
			CommitMs: int64(r.Commit), Accepted: uint32(r.Accepted), Duplicates: uint32(r.Duplicates), DuplicatesBySpan: r.DuplicatesBySpan})
	}
	return res
}

// Read makes one call for readings.
func (p *Peer) Read(client admission.Client, queries []Query, minWatermark event.Millis, limit time.Duration) ([]Reading, error) {
	req := p.readRequest(queries)
	req.Client, req.MinWatermarkMs = string(client), int64(minWatermark)
	res, err := Call(p, limit, req, express.Prefer(p.express, express.RelayRead, p.Relay.Read))
	if err != nil {
		return nil, err
	}
	return decodeReadings(res, len(queries))
}

func (p *Peer) readRequest(queries []Query) *relaypb.ReadRequest {
	req := &relaypb.ReadRequest{Cells: make([]uint64, len(queries)), Ends: make([]int64, len(queries)), DeclaredMs: p.Declared()}
	for i, q := range queries {
		req.Cells[i], req.Ends[i] = uint64(q.Cell), int64(q.End)
	}
	return req
}

// ReadAndQuote makes one call for both readings and quotes. The peer must be of this node's region.
func (p *Peer) ReadAndQuote(queries []Query, cells []event.Cell) (readings []Reading, quotes []Quote, _ error) {
	req := p.readRequest(queries)
	req.QuotedCells = numbersOf(cells)
	res, err := Call(p, timing.Silence, req, express.Prefer(p.express, express.RelayRead, p.Relay.Read))
	if err == nil {
		readings, err = decodeReadings(res, len(queries))
	}
	if err == nil && len(cells) > 0 {
		quotes, err = p.takeQuotes(res.Quotes, len(cells))
	}
	return readings, quotes, err
}

func numbersOf(cells []event.Cell) []uint64 {
	numbers := make([]uint64, len(cells))
	for i, cell := range cells {
		numbers[i] = uint64(cell)
	}
	return numbers
}

func decodeReadings(res *relaypb.ReadResponse, n int) ([]Reading, error) {
	readings, rest := make([]Reading, n), res.Numbers
	var numbers [numbersPerReading]uint64
	for i := range readings {
		for at := range numbers {
			var size int
			if numbers[at], size = binary.Uvarint(rest); size <= 0 {
				return nil, ErrBadAnswer
			}
			rest = rest[size:]
		}
		r := &readings[i]
		r.Watermarks = replica.Watermarks{event.Millis(numbers[0]), event.Millis(numbers[1])}
		r.Lives = [2]uint32{uint32(numbers[2]), uint32(numbers[3])}
		r.Gaps = res.Gaps
		r.Signals = window.SignalReadings(res.Signals[uint32(i)])
		for at, count := range countsOf(&r.Reading.Reading) {
			*count = numbers[4+at]
		}
		r.Refused = DecodeRefusal(res.Refusals[uint32(i)])
		_, r.Lacking = slices.BinarySearch(res.Lacking, uint32(i))
	}
	if len(rest) > 0 {
		return nil, ErrBadAnswer
	}
	return readings, nil
}

// EncodeReadings answers Peer.Read.
func EncodeReadings(readings []Reading) *relaypb.ReadResponse {
	res := &relaypb.ReadResponse{Numbers: make([]byte, 0, 2*len(readings)*numbersPerReading), Refusals: map[uint32]*relaypb.Refusal{}}
	for i := range readings {
		r := &readings[i]
		for _, n := range [...]uint64{uint64(r.Watermarks[0]), uint64(r.Watermarks[1]), uint64(r.Lives[0]), uint64(r.Lives[1])} {
			res.Numbers = binary.AppendUvarint(res.Numbers, n)
		}
		res.Gaps = gaps.Union(res.Gaps, r.Gaps)
		for _, count := range countsOf(&r.Reading.Reading) {
			res.Numbers = binary.AppendUvarint(res.Numbers, *count)
		}
		if r.Refused != nil {
			res.Refusals[uint32(i)] = EncodeRefusal(r.Refused)
		}
		if r.Signals != "" {
			if res.Signals == nil {
				res.Signals = map[uint32][]byte{}
			}
			res.Signals[uint32(i)] = []byte(r.Signals)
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

// Quote makes one call for quotes.
func (p *Peer) Quote(cells []event.Cell) ([]Quote, error) {
	req := &relaypb.QuoteRequest{Cells: numbersOf(cells), DeclaredMs: p.Declared()}
	res, err := Call(p, timing.Silence, req, express.Prefer(p.express, express.RelayQuote, p.Relay.Quote))
	if err != nil {
		return nil, err
	}
	return p.takeQuotes(res, len(cells))
}

func (p *Peer) takeQuotes(res *relaypb.Quotes, n int) ([]Quote, error) {
	if res == nil {
		return nil, ErrBadAnswer
	}
	if res.Overloaded {
		p.overload.Note()
	}
	quotes, err := DecodeQuotes(res, p.Region)
	if err != nil || len(quotes) != n {
		return nil, ErrBadAnswer
	}
	return quotes, nil
}

const numbersPerQuote = 15

// EncodeQuotes answers Peer.Quote.
func EncodeQuotes(quotes []Quote, node string) *relaypb.Quotes {
	res := &relaypb.Quotes{Numbers: make([]uint64, 0, len(quotes)*numbersPerQuote), Refusals: map[uint32]*relaypb.Refusal{}, Node: node}
	var places map[string]uint64
	place := func(label string) uint64 {
		if places[label] == 0 {
			if res.Labels = append(res.Labels, label); places == nil {
				places = map[string]uint64{}
			}
			places[label] = uint64(len(res.Labels))
		}
		return places[label]
	}
	for i := range quotes {
		q := &quotes[i]
		var label, relabel uint64
		if q.Label != "" {
			label = place(q.Label)
		}
		if q.Relabel != nil {
			relabel = place(*q.Relabel)
		}
		res.Numbers = append(res.Numbers, uint64(q.Cell), uint64(q.Value), uint64(q.Previous), q.Demand, q.Supply, uint64(q.Epoch), q.Version,
			uint64(q.Published), uint64(q.Watermark), q.Policy, q.Cap, uint64(q.AsOf), uint64(len(q.Receipt)), label, relabel)
		res.Receipts = append(res.Receipts, q.Receipt...)
		if q.Refused != nil {
			res.Refusals[uint32(i)] = EncodeRefusal(q.Refused)
		}
	}
	return res
}

// DecodeQuotes is the inverse of EncodeQuotes, for a node of that region.
func DecodeQuotes(res *relaypb.Quotes, region event.Region) ([]Quote, error) {
	if len(res.Numbers)%numbersPerQuote != 0 {
		return nil, ErrBadAnswer
	}
	quotes, receipts := make([]Quote, len(res.Numbers)/numbersPerQuote), rule.Receipt(res.Receipts)
	for i := range quotes {
		q, n := &quotes[i], res.Numbers[i*numbersPerQuote:]
		q.Cell = event.Cell(n[0])
		q.Value, q.Previous = rule.Hundredths(n[1]), rule.Hundredths(n[2])
		q.Demand, q.Supply = n[3], n[4]
		q.Epoch, q.Version = lease.Epoch(n[5]), n[6]
		q.Published, q.Watermark = event.Millis(n[7]), event.Millis(n[8])
		q.Policy, q.Cap = n[9], n[10]
		q.AsOf = event.Millis(n[11])
		if n[12] > uint64(len(receipts)) || max(n[13], n[14]) > uint64(len(res.Labels)) {
			return nil, ErrBadAnswer
		}
		if n[13] != 0 {
			q.Label = res.Labels[n[13]-1]
		}
		if n[14] != 0 {
			q.Relabel = &res.Labels[n[14]-1]
		}
		q.Receipt, receipts = receipts[:n[12]], receipts[n[12]:]
		q.Region, q.Node = region, res.Node
		q.Refused = DecodeRefusal(res.Refusals[uint32(i)])
	}
	return quotes, nil
}

// EncodeRefusal returns nil for nil.
func EncodeRefusal(r *refusal.Error) *relaypb.Refusal {
	if r == nil {
		return nil
	}
	return &relaypb.Refusal{Reason: string(r.Reason), Message: refusal.Printable(r.Message), TryNode: r.TryNode, NoRoom: r.NoRoom, Dormant: r.Dormant, Resource: r.Resource}
}

// DecodeRefusal is the inverse of EncodeRefusal.
func DecodeRefusal(r *relaypb.Refusal) *refusal.Error {
	if r == nil {
		return nil
	}
	return &refusal.Error{Reason: refusal.Reason(r.Reason), Message: r.Message, TryNode: r.TryNode, NoRoom: r.NoRoom, Dormant: r.Dormant, Resource: r.Resource}
}
