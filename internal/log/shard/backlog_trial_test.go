//go:build trial

package shard

// A trial of two ways to drain a backlog: see journal/backlog.md.
//
//	GOMAXPROCS=1 go test -tags trial ./internal/log/shard -run Backlog -v -cut 10m -scale 0.05

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

var (
	cutFor = flag.Duration("cut", time.Minute, "how long the cut lasts")
	scale  = flag.Float64("scale", 0.05, "of the standard load")
	shape  = flag.String("shape", "standard", "of the traffic")
	resent = flag.Int("resent", 1000, "one batch in this many also went to the west, cut in two")
)

const (
	trialShards     = 4
	checkpointTicks = int(10 * time.Second / traffic.Tick)
)

// backlog is what east accepted in a cut, and the part of it that west did too.
type backlog struct {
	entries [][trialShards][]byte // by tick
	events  int
	ranges  int
	end     event.Second
	cells   []event.Cell

	westIDs    []byte // as dedupe encodes them
	westCopies map[dedupe.Key]map[uint64]event.Event
	westEvents []event.Event
}

func newBacklog(t *testing.T) *backlog {
	load, err := traffic.New(traffic.Spec{Seed: 1, Shape: *shape, Rate: traffic.StandardRate * *scale, Parts: 1, From: actortest.Epoch,
		Cells: int(traffic.StandardCells * *scale), Sources: max(4, int(traffic.StandardSources**scale/2)*2)})
	if err != nil {
		t.Fatal(err)
	}
	b := &backlog{entries: make([][trialShards][]byte, *cutFor/traffic.Tick), ranges: max(16, int(128**scale)), cells: load.Checked(),
		end: (actortest.Epoch + millis(*cutFor)).Second(), westCopies: map[dedupe.Key]map[uint64]event.Event{}}
	ids, seqs, batches := dedupe.NewTable(), map[string]uint64{}, 0
	var events []event.Event
	for tick := range b.entries {
		for _, source := range load.SourcesOf(0) {
			if source.Region != east {
				continue
			}
			events = source.Append(events[:0], int64(tick))
			for seq, page := range event.Pages(seqs[source.Name], events) {
				entry := &b.entries[tick][event.ShardOf(source.Name, seq, trialShards)]
				*entry = appendSpan(*entry, new(event.NewSpan(source.Name, seq, page)))
				if batches++; batches%*resent == 0 && len(page) > 1 {
					b.resend(ids, source.Name, seq, page[:len(page)/2])
					b.resend(ids, source.Name, seq+uint64(len(page)/2), page[len(page)/2:])
				}
			}
			seqs[source.Name], b.events = seqs[source.Name]+uint64(len(events)), b.events+len(events)
		}
	}
	b.westIDs = encodeIDs(ids)
	return b
}

func (b *backlog) resend(ids *dedupe.Table, source string, seq uint64, events []event.Event) {
	key := dedupe.KeyOf(source, seq)
	ids.Add(key, dedupe.RecordOf(new(event.NewSpan(source, seq, events)), west, actortest.Epoch))
	if b.westCopies[key] == nil {
		b.westCopies[key] = map[uint64]event.Event{}
	}
	for i, e := range events {
		b.westCopies[key][seq+uint64(i)] = e
		e.Origin = event.From(west)
		b.westEvents = append(b.westEvents, e)
	}
}

func encodeIDs(ids *dedupe.Table) []byte {
	var buf bytes.Buffer
	ids.View().Encode(&buf, 0, math.MaxInt64, math.MaxInt)
	return buf.Bytes()
}

func loadIDs(into *dedupe.Table, records []byte) *dedupe.Table {
	must(into.Load(records))
	return into
}

func stampOf(tick int) event.Millis {
	return actortest.Epoch + event.Millis(tick+1)*millis(traffic.Tick)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// cpu adds the processor time that fn takes to a total.
func cpu(total *time.Duration, fn func()) {
	used := func() time.Duration {
		var u syscall.Rusage
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	start := used()
	fn()
	*total += used() - start
}

// state is one copy of every range, with its pieces in memory.
type state struct {
	ranges  []*window.Range
	sorted  [][]event.Event
	pieces  [][]window.Piece // by range
	stored  map[window.PieceID][]byte
	scratch []event.Event
}

func newState(b *backlog) *state {
	s := &state{sorted: make([][]event.Event, b.ranges), pieces: make([][]window.Piece, b.ranges), stored: map[window.PieceID][]byte{}}
	for range b.ranges {
		r, _ := window.Load(nil, s, 900)
		r.Advance(b.end, b.end)
		s.ranges = append(s.ranges, r)
	}
	return s
}

func (s *state) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(s.stored[id]) }

func (s *state) unpack(span *event.Span) []event.Event {
	var err error
	s.scratch, err = event.DecodeBlock(s.scratch[:0], span.Block)
	must(err)
	return s.scratch
}

func (s *state) sort(events []event.Event) {
	for _, e := range events {
		r := e.Cell.Range(len(s.sorted))
		s.sorted[r] = append(s.sorted[r], e)
	}
}

func (s *state) apply() {
	for r, events := range s.sorted {
		s.ranges[r].Apply(events)
		s.sorted[r] = events[:0]
	}
}

// cut packs all that was applied since the last cut into pieces, and returns their size.
func (s *state) cut(spent *time.Duration) (size int) {
	for i, r := range s.ranges {
		c := r.Cut()
		cpu(spent, func() {
			var err error
			s.pieces[i], err = c.Encode(func(data []byte) (id window.PieceID, _ error) {
				copy(id[:], fmt.Sprint(len(s.stored)))
				s.stored[id], size = slices.Clone(data), size+len(data)
				return id, nil
			})
			must(err)
		})
		r.Saved(c)
	}
	return size
}

// finish adds west's own events, reads the cells that bench would check, and frees the state.
func (s *state) finish(b *backlog) (readings []window.Reading) {
	s.sort(b.westEvents)
	s.apply()
	for _, cell := range b.cells {
		for _, end := range []event.Second{b.end + 1, b.end - 20} {
			var reading window.Reading
			if rest := s.ranges[cell.Range(b.ranges)].Read(cell, end, &reading); rest != nil {
				must(rest())
			}
			readings = append(readings, reading)
		}
	}
	s.close()
	return readings
}

func (s *state) close() {
	for _, r := range s.ranges {
		r.Close()
	}
}

// mergeSpans is west's part in a replay: as in merge.go and the feed, less Raft and the disk.
func (s *state) mergeSpans(b *backlog, ids *dedupe.Table, spans []byte, stamp event.Millis) {
	if !wellFormed(&shardpb.Shipment{Entries: []*shardpb.Shipped{{Spans: spans}}}) {
		panic("malformed spans")
	}
	must(eachSpan(spans, func(span *event.Span) error {
		key, events := dedupe.KeyOf(span.Source, span.FirstSeq), s.unpack(span)
		if ids.Overlaps(key, span) != nil {
			for i := range events {
				if b.westCopies[key][span.FirstSeq+uint64(i)] == events[i] {
					events[i].Origin = event.EchoFrom(east)
				}
			}
		}
		ids.Add(key, dedupe.RecordOf(span, east, stamp))
		s.sort(events)
		return nil
	}))
}

type cost struct {
	data, ids, contested     int           // bytes on the link
	sender, senderPacking    time.Duration // the second is part of the first
	receiver, receiverSaving time.Duration // likewise
}

func replay(b *backlog) (c cost, _ []window.Reading) {
	s, ids := newState(b), loadIDs(dedupe.NewTable(), b.westIDs)
	for first := 0; first < len(b.entries); first += 20 {
		var wires [trialShards][]byte
		cpu(&c.sender, func() {
			for shard := range wires {
				shipment := new(shardpb.Shipment)
				for tick := first; tick < first+20; tick++ {
					weighAll(b.entries[tick][shard])
					shipment.Entries = append(shipment.Entries, &shardpb.Shipped{Closed: int64(stampOf(tick)), Spans: b.entries[tick][shard]})
				}
				wires[shard] = marshal(shipment)
				c.data += len(wires[shard])
			}
		})
		cpu(&c.receiver, func() {
			for _, wire := range wires {
				shipment := new(shardpb.Shipment)
				must(proto.Unmarshal(wire, shipment))
				for _, e := range shipment.Entries {
					s.mergeSpans(b, ids, e.Spans, stampOf(first))
				}
				s.apply()
			}
			if (first+20)%checkpointTicks == 0 {
				s.cut(&c.receiverSaving)
			}
		})
	}
	return c, s.finish(b)
}

// deltas ships each group of shards' events merged by cell, a stretch at a time.
// A delta has no identities, so those go beside it; and it can't give an event
// back, so the spans that west also took, which east learns from west's
// identities, are left out of it and go as they are.
func deltas(b *backlog, stretch time.Duration, shardsTogether int) (c cost, _ []window.Reading) {
	packer, ids, theirs := newState(b), dedupe.NewTable(), loadIDs(dedupe.NewTable(), b.westIDs)
	var contested, records []byte
	pack := func(tick, shard int) {
		must(eachSpan(b.entries[tick][shard], func(span *event.Span) error {
			if key := dedupe.KeyOf(span.Source, span.FirstSeq); theirs.Overlaps(key, span) != nil {
				contested = appendSpan(contested, span)
			} else {
				ids.Add(key, dedupe.RecordOf(span, east, stampOf(tick)))
				packer.sort(packer.unpack(span))
			}
			return nil
		}))
	}
	cpu(&c.sender, func() {
		for first, ticks := 0, int(stretch/traffic.Tick); first < len(b.entries); first += ticks {
			for shard := range trialShards {
				for tick := first; tick < first+ticks; tick++ {
					if pack(tick, shard); tick%20 == 19 {
						packer.apply()
					}
				}
				if (shard+1)%shardsTogether == 0 {
					c.data += packer.cut(&c.senderPacking)
				}
			}
		}
		records = encodeIDs(ids)
	})
	packer.close()
	c.ids, c.contested = len(records), len(contested)

	s := &state{sorted: packer.sorted, stored: packer.stored}
	cpu(&c.receiver, func() {
		for _, pieces := range packer.pieces {
			for _, p := range pieces {
				s.check(p)
			}
			r, err := window.Load(pieces, s, 900)
			must(err)
			s.ranges = append(s.ranges, r)
		}
		s.mergeSpans(b, loadIDs(loadIDs(dedupe.NewTable(), b.westIDs), records), contested, stampOf(len(b.entries)))
		s.apply()
	})
	return c, s.finish(b)
}

// check is to a delta what wellFormed is to spans: nothing unsound may enter the log.
func (s *state) check(p window.Piece) {
	meta, err := piece.ParseMeta(p.Meta)
	must(err)
	reader, record := piece.Open(s.Piece(p.ID), p.Size, meta), new(piece.Record)
	for reader.Next() && reader.Decode(record) {
	}
	must(reader.Err())
}

func TestBacklog(t *testing.T) {
	b := newBacklog(t)
	report := func(way string, c cost) {
		per := func(total int64) float64 { return float64(total) / float64(b.events) }
		fmt.Printf("%-22s bytes/event %5.2f (identities %.3f, contested %.3f)  sender ns %5.1f (packing %5.1f)  receiver ns %5.1f (saving %5.1f)\n",
			way, per(int64(c.data+c.ids+c.contested)), per(int64(c.ids)), per(int64(c.contested)),
			per(int64(c.sender)), per(int64(c.senderPacking)), per(int64(c.receiver)), per(int64(c.receiverSaving)))
		runtime.GC()
	}
	c, want := replay(b)
	echoes := 0
	for _, r := range want {
		echoes += int(r.Shards.Both.ByKind[event.DriverAvailable])
	}
	fmt.Printf("%s, scale %v, cut %v: %d events, %d of them in both regions; %d readings compared\n", *shape, *scale, *cutFor, b.events, len(b.westEvents), len(want))
	if report("replay", c); echoes == 0 {
		t.Error("no cell that is compared has an event that both regions took")
	}
	for _, way := range []struct {
		stretch time.Duration
		shards  int
	}{{time.Second, 1}, {10 * time.Second, 1}, {time.Minute, 1}, {time.Minute, trialShards}, {10 * time.Minute, 1}} {
		if way.stretch > *cutFor {
			continue
		}
		c, got := deltas(b, way.stretch, way.shards)
		if report(fmt.Sprintf("%v, %d shard(s)", way.stretch, way.shards), c); !slices.Equal(got, want) {
			t.Error("the deltas give other readings than the replay")
		}
	}
}
