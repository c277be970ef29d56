package event

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"
)

func randomCell(r *rand.Rand) Cell {
	return Cell(h3.LatLngToCell(h3.NewLatLng(r.Float64()*180-90, r.Float64()*360-180), r.IntN(16)))
}

func TestCellsAgreeWithTheH3Library(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	valid := 0
	for range 200_000 {
		c := randomCell(r)
		if r.IntN(4) == 0 { // pentagons have rules of their own
			c = Cell(h3.Pentagons(r.IntN(16))[r.IntN(12)])
		}
		for range r.IntN(3) {
			c ^= 1 << r.IntN(64)
		}
		if c.Valid() != h3.Cell(c).IsValid() {
			t.Fatalf("%v: Valid is %v", c, c.Valid())
		}
		if !c.Valid() {
			continue
		}
		valid++
		want := h3.Cell(c).CenterChild(zoneResolution)
		if c.Resolution() >= zoneResolution {
			want = h3.Cell(c).Parent(zoneResolution)
		}
		if c.Zone() != Cell(want) {
			t.Fatalf("%v: Zone is %v, not %v", c, c.Zone(), want)
		}
	}
	if valid < 50_000 || valid > 190_000 {
		t.Fatalf("%d valid cells: the test isn't reaching both sides", valid)
	}
}

// Stored data depends on these.
func TestRoutingNeverChanges(t *testing.T) {
	got := []uint32{uint32(Partitioner{Ranges: 128}.Range(0x892a100d2c3ffff)), uint32(ShardOf("api-17", 1200, 64)), uint32(ShardOf("api-17", 1<<16, 64)),
		Summarize(7, []Event{{Time: 1, Cell: 2, Actor: 3, FareCents: 4, Kind: TripCompleted}}).Digest}
	if want := []uint32{0x32, 0x0, 0x3f, 0x97c3237e}; !slices.Equal(got, want) {
		t.Fatalf("got %#v, want %#v", got, want)
	}
}

func TestBlocksRoundTripAtEveryWidth(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for width := range 65 {
		for _, n := range []int{0, 1, 2, 7, 64, 65, 1000} {
			base, shift := r.Uint64()>>width, r.IntN(65-width)
			events := make([]Event, n)
			for i := range events {
				v := base + r.Uint64()>>(64-width)<<shift
				events[i] = Event{Millis(v), Cell(^v), v, uint32(v) * r.Uint32N(2), Kind(r.IntN(Kinds)), Origin(r.IntN(4))}
			}
			got, err := DecodeBlock(nil, AppendBlock(nil, events))
			if err != nil || !slices.Equal(got, events) {
				t.Fatalf("width %d, %d events: error %v", width, n, err)
			}
			checkScatter(t, AppendBlock(nil, events), events)
		}
	}
}

func checkScatter(t *testing.T, block []byte, all []Event) {
	t.Helper()
	p := Partitioner{Ranges: 5}
	var want []Event
	wantStarts := []uint32{0, 0}
	for r := Range(1); r < 5; r++ { // the block twice, without range 0
		for _, e := range slices.Concat(all, all) {
			if e.Origin |= 1; p.Range(e.Cell) == r {
				want = append(want, e)
			}
		}
		wantStarts = append(wantStarts, uint32(len(want)))
	}
	var s Splitter
	s.Begin(p, []bool{false, true, true, true, true})
	err := errors.Join(s.Add(block, 1), s.Add(block, 1))
	got, starts, skipped := s.Sort(slices.Repeat([]Event{{FareCents: 9}}, len(want)), []uint32{7})
	if err != nil || !slices.Equal(got, want) || !slices.Equal(starts, wantStarts) || skipped != 2*len(all)-len(want) {
		t.Fatalf("splitting gave %v at %v and skipped %d, not %v at %v: error %v", got, starts, skipped, want, wantStarts, err)
	}
}

func TestPagesEndAtTheBoundary(t *testing.T) {
	var got []uint64
	for seq, part := range Pages(1<<PageBits-2, make([]Event, 1<<PageBits+5)) {
		got = append(got, seq, uint64(len(part)))
	}
	if want := []uint64{65534, 2, 65536, 65536, 131072, 3}; !slices.Equal(got, want) {
		t.Fatal(got)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(AppendBlock(nil, []Event{{1, 2, 3, 4, TripCompleted, 0}, {5, 6, 1 << 63, 0, DriverBusy, 0}}))
	f.Fuzz(func(t *testing.T, block []byte) {
		events, err := DecodeBlock(nil, block)
		if checked := CheckBlock(block); checked != err {
			t.Fatalf("CheckBlock says %v, and DecodeBlock %v", checked, err)
		}
		if err != nil {
			var s Splitter
			s.Begin(Partitioner{Ranges: 1}, nil)
			_ = s.Add(block, 0)
			return
		}
		checkScatter(t, block, events)
		if again, err := DecodeBlock(nil, AppendBlock(nil, events)); err != nil || !slices.Equal(again, events) {
			t.Fatal("what was decoded doesn't survive a round trip")
		}
	})
}

func BenchmarkBlock(b *testing.B) {
	r := rand.New(rand.NewPCG(3, 3))
	events := make([]Event, 500)
	for i := range events {
		cell := h3.LatLngToCell(h3.NewLatLng(30+r.Float64()*15, -120+r.Float64()*45), 9)
		events[i] = Event{Time: 1_800_000_000_000 - Millis(r.IntN(60_000)), Cell: Cell(cell), Actor: r.Uint64N(40e6), Kind: Kind(r.IntN(Kinds))}
	}
	block := AppendBlock(nil, events)
	run := func(name string, fn func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				fn()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
			b.ReportMetric(float64(len(block))/float64(len(events)), "B/event")
		})
	}
	run("encode", func() { block = AppendBlock(block[:0], events) })
	run("decode", func() { events, _ = DecodeBlock(events[:0], block) })
	run("check", func() { _ = CheckBlock(block) })
	run("summarize", func() { Summarize(0, events) })
}

func TestAProductRidesInACellOfAnyResolutionThatHasRoom(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		bare := randomCell(r)
		product := Product(r.IntN(MaxProducts(bare.Resolution()) + 1))
		c := bare.For(product)
		if c.Product() != product || c.For(0) != bare || c.String() != bare.String() || c.Zone() != bare.Zone() || c.Valid() != (product == 0) {
			t.Fatalf("%v for product %d is %x", bare, product, uint64(c))
		}
		if !(Grid{Products: make(Products, product)}).Holds(c) || product > 0 && (Grid{Products: make(Products, product-1)}).Holds(c) {
			t.Fatalf("%v for product %d is in the wrong grids", bare, product)
		}
	}
}
