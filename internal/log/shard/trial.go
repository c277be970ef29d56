package shard

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"strconv"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Two other ways to drain a backlog, on trial. TWINSURGE_TRIAL chooses one:
//
//   - "pieces" merges each packSpan of the log by cell, and ships a piece for each range.
//   - "owner" ships the events of the cells that the receiver prices ahead of the rest.
//
// In both the receiver first says which identities it took in the cut, and spans
// that meet those go as they always did. Neither survives an override, and "owner"
// survives no change of leader and has the digests differ while it lasts.
var (
	trialName    = os.Getenv("TWINSURGE_TRIAL")
	spanGiven, _ = strconv.Atoi(os.Getenv("TWINSURGE_TRIAL_SECONDS"))
	packSpan     = event.Millis(1000 * cmp.Or(spanGiven, 10))
)

// aheadStride is how much further the receiver's own cells go with each entry of the rest.
const aheadStride = 2000

type trial struct {
	cluster *settings.Cluster
	theirs  *dedupe.Table
	through event.Millis // of theirs

	packers []window.Packer
	events  []event.Event

	from, ahead event.Millis // the receiver's own cells of the entries in between have been sent
	sent        map[event.Millis]*shardpb.Shipped
}

func (l *leader) identitiesOfCut(restart bool) ([]byte, int64) {
	if trialName == "" || !restart || !l.open() || l.ledger.twinClosed == 0 || l.ledger.closed-l.ledger.twinClosed < 15_000 {
		return nil, 0
	}
	if l.ledger.closed-l.toldAt < 1000 { // a heal delivers all the probes of the cut
		return nil, 0
	}
	l.toldAt = l.ledger.closed
	var records bytes.Buffer
	l.ledger.dedupe.View().Encode(&records, l.ledger.twinSaw, l.ledger.closed, math.MaxInt)
	return records.Bytes(), int64(l.ledger.closed)
}

func (l *leader) beginTrial(r *shardpb.Receipt) {
	if l.trial != nil && l.acked > max(l.trial.through, l.trial.ahead) {
		l.trial = nil
	}
	if r.IdentitiesThrough == 0 || l.trial != nil && trialName == "owner" {
		return
	}
	t := &trial{cluster: l.Cluster, theirs: dedupe.NewTable(), through: event.Millis(r.IdentitiesThrough) - 2000,
		packers: make([]window.Packer, l.Cluster.Ranges), from: event.Millis(r.Received), ahead: event.Millis(r.Received), sent: map[event.Millis]*shardpb.Shipped{}}
	if t.theirs.Load(r.Identities) == nil {
		l.trial = t
	}
}

// contested reports whether we have taken some of a bulk's identities since we told the twin of ours.
func (l *leader) contested(b *shardpb.Bulk) (found bool) {
	_ = eachSpan(b.GetStubs(), func(s *event.Span) error {
		found = found || l.ledger.dedupe.Overlaps(dedupe.KeyOf(s.Source, s.FirstSeq), s) != nil
		return nil
	})
	if found {
		l.env.Logger().Info("a bulk is contested")
	}
	return found
}

func weighBulk(b *shardpb.Bulk) (bytes int) {
	for _, piece := range b.GetPieces() {
		bytes += len(piece)
	}
	for _, block := range b.GetBlocks() {
		bytes += len(block)
	}
	return bytes + len(b.GetStubs())
}

func (t *trial) packs(through event.Millis) bool {
	return t != nil && trialName == "pieces" && through <= t.through
}

func (t *trial) fill(h *History, s *shardpb.Shipment, from event.Millis) {
	next, ok := h.Next(from)
	end := (next.Closed/packSpan + 1) * packSpan
	switch {
	case !ok:
	case t.packs(end) && from < end-packSpan:
		t.pack(h, s, from, end)
	case t.packs(end + packSpan):
		h.fill(s, from, end)
	default:
		if h.fill(s, from, math.MaxInt64); t != nil && trialName == "owner" {
			for i, e := range s.Entries {
				s.Entries[i] = t.ownersFirst(h, e)
			}
		}
	}
}

// part passes fn the events of the spans that the twin has no part of, and returns their stubs and the other spans.
func (t *trial) part(spans, stubs, loose []byte, fn func([]event.Event)) (_, _ []byte) {
	_ = eachSpan(spans, func(s *event.Span) error {
		if t.theirs.Overlaps(dedupe.KeyOf(s.Source, s.FirstSeq), s) != nil {
			loose = appendSpan(loose, s)
			return nil
		}
		t.events, _ = event.DecodeBlock(t.events[:0], s.Block)
		fn(t.events)
		stub := *s
		stub.Block = append(s.Block[:0:0], byte(s.Count)|0x80, byte(s.Count>>7)|0x80, byte(s.Count>>14))
		stubs = appendSpan(stubs, &stub)
		return nil
	})
	return stubs, loose
}

func (t *trial) pack(h *History, s *shardpb.Shipment, from, end event.Millis) {
	all := &shardpb.Shipped{Bulk: new(shardpb.Bulk)}
	for next, ok := h.Next(from); ok && next.Closed < end; next, ok = h.Next(next.Closed) {
		e, err := h.entry(next.Closed)
		if err != nil {
			panic(err)
		}
		all.Closed, all.Saw, all.Steps = int64(next.Closed), cmp.Or(all.Saw, int64(next.TwinClosed)), append(all.Steps, e.Steps...)
		all.Bulk.Stubs, all.Spans = t.part(e.Accepted, all.Bulk.Stubs, all.Spans, func(events []event.Event) {
			for i := range events {
				t.packers[events[i].Cell.Range(len(t.packers))].Add(&events[i], event.From(h.region))
			}
		})
	}
	for i := range t.packers {
		all.Bulk.Pieces = append(all.Bulk.Pieces, t.packers[i].Finish(end.Second()))
	}
	s.Entries, s.Through, s.Saw = []*shardpb.Shipped{all}, all.Closed, all.Saw
}

// ownersFirst takes from an entry the events that have gone ahead, and sends more ahead with it.
func (t *trial) ownersFirst(h *History, e *shardpb.Shipped) *shardpb.Shipped {
	closed := event.Millis(e.Closed)
	if again := t.sent[closed]; again != nil {
		return again
	}
	b, kept := new(shardpb.Bulk), []event.Event(nil)
	keep := func(theirs bool) func([]event.Event) {
		return func(events []event.Event) {
			for _, e := range events {
				if (t.cluster.Home(e.Cell.Zone()) != h.region) == theirs {
					kept = append(kept, e)
				}
			}
		}
	}
	if closed > t.from && closed <= t.ahead {
		if closed <= t.through {
			b.Stubs, e.Spans = t.part(e.Spans, nil, nil, keep(false))
		}
	} else if closed > t.through {
		return e
	} else {
		t.from, t.ahead = closed, closed
	}
	until := min(t.ahead+aheadStride, t.through)
	for next, ok := h.Next(t.ahead); ok && next.Closed <= until; next, ok = h.Next(next.Closed) {
		later, err := h.entry(next.Closed)
		if err != nil {
			panic(err)
		}
		t.part(later.Accepted, nil, nil, keep(true))
	}
	t.ahead = until
	for ; len(kept) > 0; kept = kept[min(len(kept), 2048):] {
		b.Blocks = append(b.Blocks, event.AppendBlock(nil, kept[:min(len(kept), 2048)]))
	}
	e.Bulk, b.AheadThrough = b, int64(t.ahead)
	if len(t.sent) < 400 { // for the rewinds with which a heal begins
		t.sent[closed] = e
	}
	return e
}
