package dedupe

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

type keyed struct {
	key Key
	Record
}

func spanAt(first uint16, count int) *event.Span {
	return &event.Span{FirstSeq: uint64(first), Summary: event.Summary{Count: count}}
}

func sorted(records []Record) []Record {
	return slices.SortedFunc(slices.Values(records), func(a, b Record) int { return cmp.Compare(a.Digest, b.Digest) })
}

// The table against a plain list, through adds in any order, take-backs,
// expiry, and snapshots taken in pages.
func TestTableEqualsAList(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		table, list := NewTable(), []keyed(nil)
		stamp, horizon, next := event.Millis(1000), event.Millis(0), map[Key]uint16{}
		draw := func() (Key, *event.Span) {
			key := KeyOf(fmt.Sprint(r.IntN(1+int(seed))), 0)
			first := next[key]
			if r.IntN(4) < int(seed%3) {
				first = uint16(r.Uint32())
			}
			return key, spanAt(first, min(1+r.IntN(300), 1<<16-int(first)))
		}
		for range 6000 {
			table.sealAt = []int{blockRecords, 700, 40, 1}[seed%4]
			switch op := r.IntN(1000); {
			case op < 2:
				stamp -= event.Millis(r.IntN(50))
				table.TakeBack(stamp)
				list = slices.DeleteFunc(list, func(k keyed) bool { return k.Stamp > stamp })
				stamp++
			case op < 4:
				horizon = max(horizon, stamp-1500)
				table.Forget(horizon)
			case op < 6:
				table = reload(t, table.View(), stamp)
			case op < 700:
				key, s := draw()
				stamp += event.Millis(r.IntN(3))
				s.Digest, s.Latest = r.Uint32(), stamp-event.Millis(r.IntN(100))
				s.Earliest, next[key] = s.Latest-event.Millis(r.IntN(100)), uint16(s.FirstSeq)+uint16(s.Count)
				list = append(list, keyed{key, RecordOf(s, event.Region(r.IntN(2)), stamp)})
				table.Add(key, list[len(list)-1].Record)
			default:
				key, s := draw()
				s.FirstSeq -= min(s.FirstSeq, r.Uint64N(2000))
				var want []Record
				for _, k := range list {
					if from, to := k.Within(s.FirstSeq, s.Count); k.key == key && from < to && k.Latest >= horizon {
						want = append(want, k.Record)
					}
				}
				got := slices.DeleteFunc(table.Overlaps(key, s), func(r Record) bool { return r.Latest < horizon })
				if !slices.Equal(sorted(got), sorted(want)) {
					t.Fatalf("seed %d: got %v, want %v", seed, got, want)
				}
			}
		}
	}
}

func reload(t *testing.T, view View, through event.Millis) *Table {
	table := NewTable()
	for at := event.Millis(0); at < through; {
		var page bytes.Buffer
		at, _ = view.Encode(&page, at, through, 5000)
		if err := table.Load(page.Bytes()); err != nil {
			t.Fatal(err)
		}
	}
	return table
}

func TestForgettingFreesEverything(t *testing.T) {
	table := NewTable()
	for i := range 5000 {
		table.Add(KeyOf(fmt.Sprint(i), 0), Record{Stamp: event.Millis(i + 1), Latest: 10})
	}
	if table.Forget(10); table.Bytes() == 0 {
		t.Fatal("forgot events that are not before the horizon")
	}
	if table.Forget(11); table.Bytes() != 0 {
		t.Fatalf("%d bytes are left", table.Bytes())
	}
}

// Identities are all that grows for a whole hour, so their size is a promise.
func TestASteadySendersBatchTakesTenBytes(t *testing.T) {
	const sources, batches = 50, 10_000
	r, table := rand.New(rand.NewPCG(1, 0)), NewTable()
	var seqs [sources]uint64
	for i := range sources * batches {
		now, seq := event.Millis(1_800_000_000_000+i/sources*50), &seqs[i%sources]
		s := spanAt(uint16(*seq), min(40+r.IntN(20), 1<<16-int(uint16(*seq))))
		s.Digest, s.Latest = r.Uint32(), now-event.Millis(r.IntN(50))
		if s.Earliest = s.Latest - 50; r.IntN(5) < 2 {
			s.Earliest -= event.Millis(r.IntN(60_000))
		}
		table.Add(KeyOf(fmt.Sprint(i%sources), *seq), RecordOf(s, event.East, now))
		*seq += uint64(s.Count)
	}
	if each := float64(table.Bytes()) / (sources * batches); each > 11 {
		t.Fatalf("a batch takes %.1f bytes", each)
	}
}

func TestSift(t *testing.T) {
	events := make([]event.Event, 6)
	for i := range events {
		events[i] = event.Event{Time: event.Millis(100 + i), Actor: uint64(i)}
	}
	stored := func(events []event.Event) Record {
		return RecordOf(new(event.NewSpan("s", 12, events[2:4])), event.East, 1)
	}
	otherActor, otherTime := slices.Clone(events), slices.Clone(events)
	otherActor[3].Actor, otherTime[3].Time = 99, 500
	for name, c := range map[string]struct {
		first  uint64
		events []event.Event
		known  []Record
		want   []Verdict
	}{
		"a wider resend":                  {10, events, []Record{stored(events)}, []Verdict{New, New, Duplicate, Duplicate, New, New}},
		"the same bounds, other content":  {12, otherActor[2:4], []Record{stored(events)}, []Verdict{Reused, Reused}},
		"other bounds, a time outside":    {13, otherTime[3:5], []Record{stored(events)}, []Verdict{Reused, New}},
		"either side of a clash is known": {12, otherActor[2:4], []Record{stored(otherActor), stored(events)}, []Verdict{Duplicate, Duplicate}},
	} {
		if got := Sift(c.first, c.events, c.known); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func FuzzLoad(f *testing.F) {
	table := NewTable()
	table.Add(KeyOf("a", 0), Record{First: 1, Last: 5, Digest: 77, Earliest: 90, Latest: 95, Stamp: 100, Region: event.West})
	var buf bytes.Buffer
	table.View().Encode(&buf, 0, 100, math.MaxInt)
	f.Add(buf.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		table := NewTable()
		table.Load(data)
		table.Overlaps(KeyOf("a", 0), spanAt(0, 1<<16))
		table.View().Encode(new(bytes.Buffer), 0, math.MaxInt64, 100)
		table.TakeBack(50)
		table.Forget(math.MaxInt64)
	})
}

// BenchmarkBatch is the cost of one batch of a sender that counts upward.
func BenchmarkBatch(b *testing.B) {
	table, sources := NewTable(), make([]string, 200)
	for i := range sources {
		sources[i] = fmt.Sprint("source-", i)
	}
	for i := 0; b.Loop(); i++ {
		s := &event.Span{FirstSeq: uint64(i / len(sources) * 512), Summary: event.Summary{Count: 512}}
		if key := KeyOf(sources[i%len(sources)], s.FirstSeq); table.Overlaps(key, s) == nil {
			table.Add(key, RecordOf(s, event.East, 1))
		}
	}
	b.ReportMetric(float64(table.Bytes())/float64(b.N), "B/batch")
}

func TestSparedRecordsOutliveTheLaterOnes(t *testing.T) {
	table, key := NewTable(), KeyOf("s", 0)
	table.SealAt(1)
	for i := range 10 {
		at := event.Millis(100 * (i + 1))
		table.Add(key, Record{First: uint16(i), Last: uint16(i), Earliest: at, Latest: at, Stamp: at})
	}
	held := func(table *Table) (places []uint16) {
		for _, r := range table.Overlaps(key, &event.Span{Summary: event.Summary{Count: 10}}) {
			places = append(places, r.First)
		}
		slices.Sort(places)
		return places
	}
	table.Forget(850, Stretch{200, 300})
	var stored bytes.Buffer
	loaded := NewTable()
	if _, err := table.View().Encode(&stored, 0, 1000, math.MaxInt); err != nil || loaded.Load(stored.Bytes()) != nil {
		t.Fatal("the table can't be stored", err)
	}
	if want := []uint16{1, 2, 8, 9}; !slices.Equal(held(table), want) || !slices.Equal(held(loaded), want) {
		t.Errorf("it holds %v, and %v once stored", held(table), held(loaded))
	}
	if table.Forget(850); !slices.Equal(held(table), []uint16{8, 9}) {
		t.Errorf("with nothing to spare it holds %v", held(table))
	}
}

// BenchmarkSourceForEachEvent is what a follower spends on a record that has an identity by id, once as many expire as arrive.
func BenchmarkSourceForEachEvent(b *testing.B) {
	const held = 1 << 21
	table := NewTable()
	add := func(i int) {
		at := event.Millis(i)
		table.Add(KeyOf("rides", uint64(i)<<event.PageBits), Record{Earliest: at, Latest: at, Stamp: at})
		if i%blockRecords == 0 {
			table.Forget(at - held)
			table.BoundSpent(func() []Stretch { return nil })
		}
	}
	for i := range held {
		add(i)
	}
	for i := held; b.Loop(); i++ {
		add(i)
	}
}
