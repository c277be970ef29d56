package piece

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

const testClosed = 1_798_761_600

// record is what a piece has of one cell.
type record struct {
	totals Totals
	items  [Sets][][3]uint64
}

func randomRecord(random *rand.Rand, items int) (r record) {
	number := func() uint64 { return random.Uint64()>>1>>random.IntN(63) | 1 }
	r.totals[random.IntN(3)][random.IntN(Fare+1)] = number()
	for range items {
		set, time, length := random.IntN(Sets), uint64(testClosed-random.IntN(2000)), uint64(random.IntN(MaxRun+1))
		if set == Pings {
			time, length = uint64(MomentOf(event.Second(time), random.Uint64N(1000), random.IntN(2) == 0)), 0
		}
		r.items[set] = append(r.items[set], [3]uint64{number() * 3, time, length})
	}
	return r
}

// write makes a piece of so many cells, of which every hundredth has a crowd.
func write(random *rand.Rand, cells, crowd int) (data []byte, meta Meta, all map[event.Cell]record) {
	w, all := NewWriter(Meta{Sequence: 3, Pings: true, Closed: testClosed, Actors: [Roles][2]uint64{{1, 2}, {3, 4}}}, 0), map[event.Cell]record{}
	var g Group
	flush := func() {
		w.Add(&g)
		g.Reset()
	}
	cell, items := event.Cell(0x89280000003ffff), 0
	for i := range cells {
		more := random.IntN(20)
		if i%100 == 50 {
			more = crowd
		}
		if !Fits(len(g.Cells), items, more) {
			flush()
			items = 0
		}
		cell += event.Cell(1+random.IntN(1000)) << 18
		r := randomRecord(random, more)
		all[cell], items = r, items+more
		g.Totals = r.totals.AppendTo(g.Totals, len(g.Cells))
		for set, items := range r.items {
			for _, item := range items {
				g.Items[set].Add(len(g.Cells), item[0], item[1], item[2])
			}
		}
		g.Cells = append(g.Cells, cell)
	}
	if cells > 0 {
		flush()
	}
	data, meta = w.Finish()
	return data, meta, all
}

func read(reader *Reader, cell event.Cell) (r record) {
	for group, to := reader.GroupsOf(cell); group < to; group++ {
		i, found := slices.BinarySearch(reader.Cells(group), cell)
		if !found || !reader.Read(group) {
			continue
		}
		for _, t := range reader.Totals() {
			if CellOf(t.Place) == i {
				*r.totals.At(t.Place) += uint64(t.Amount)
			}
		}
		for set := range r.items {
			items := reader.Items(set)
			for j, of := range items.Cells {
				if int(of) == i {
					r.items[set] = append(r.items[set], [3]uint64{items.Values[j], items.Times[j], items.Tags[j]})
				}
			}
		}
	}
	return r
}

type countingReader struct {
	*bytes.Reader
	total, largest int
}

func (c *countingReader) ReadAt(p []byte, at int64) (int, error) {
	c.total, c.largest = c.total+len(p), max(c.largest, len(p))
	return c.Reader.ReadAt(p, at)
}

func TestEveryCellReadsBackWithoutItsCrowdedNeighbours(t *testing.T) {
	const crowd = 60_000
	for _, cells := range []int{0, 1, 700} {
		data, meta, all := write(rand.New(rand.NewPCG(1, uint64(cells))), cells, crowd)
		if parsed, err := ParseMeta(meta.Note()); err != nil || parsed != meta || meta.Empty() != (cells == 0) {
			t.Fatalf("%+v came back as %+v: %v", meta, parsed, err)
		}
		for cell, want := range all {
			file := &countingReader{Reader: bytes.NewReader(data)}
			reader := new(Reader).Open(file, int64(len(data)), meta)
			if got := read(reader, cell); reader.Err() != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("cell %v of %d: error %v, or another record", cell, cells, reader.Err())
			}
			if quiet := len(want.items[0]) < 100; quiet && file.total > 64<<10 || file.largest > maxReadAhead {
				t.Fatalf("cell %v took %d bytes to read, %d at once", cell, file.total, file.largest)
			}
			if got := read(reader, cell+1); !reflect.DeepEqual(got, record{}) {
				t.Fatalf("a cell that isn't there has %+v", got)
			}
		}
	}
}

func TestACursorSeeksForward(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	data, meta, all := write(random, 2000, 0)
	var cells []event.Cell
	for cell := range all {
		cells = append(cells, cell)
	}
	slices.Sort(cells)
	var c Cursor
	c.Open(bytes.NewReader(data), int64(len(data)), meta)
	for i := 0; i < len(cells); i += 1 + random.IntN(1+random.IntN(300)) {
		if c.Find(cells[i]-1) || !c.Find(cells[i]) || c.Totals() != all[cells[i]].totals {
			t.Fatalf("cell %d was not found as it was written: %v", i, c.Err())
		}
	}
	if c.Seek(cells[len(cells)-1]+1) || c.Err() != nil {
		t.Errorf("there is a cell after the last: %v", c.Err())
	}
}

func TestAPieceThatIsCutShortIsAnError(t *testing.T) {
	data, meta, _ := write(rand.New(rand.NewPCG(3, 3)), 200, 0)
	for size := range len(data) {
		if new(Reader).Open(bytes.NewReader(data[:size]), int64(len(data)), meta).Err() == nil {
			t.Fatalf("%d of %d bytes opened", size, len(data))
		}
	}
}

// Stored pieces outlive the program that wrote them. This is the example in docs/formats/piece.md.
func TestFormatIsStable(t *testing.T) {
	g := Group{Cells: []event.Cell{0x892a100d2c3ffff}}
	g.Items[0].Add(0, 42, testClosed-1, 3)
	for _, at := range []uint64{testClosed - 4, testClosed - 1} {
		g.Items[Sums].Add(0, 1, at, uint64(LabelOf(event.From(event.East), int(event.DriverAvailable))))
	}
	w := NewWriter(Meta{Sequence: 3, Closed: testClosed, Floor: testClosed - 1860}, 0)
	w.Add(&g)
	data, _ := w.Finish()
	const want = "00010000002a0000ffd8dbd9060000030000000002000000010000fcd8dbd90600020c00000000000002030080d9dbd906bccadbd906fcd8dbd906ffd8dbd9062900000000ffff8f968da0a8c9080128"
	if got := hex.EncodeToString(data); got != want {
		t.Errorf("the piece is\n%s\nwant\n%s", got, want)
	}
}

func FuzzReader(f *testing.F) {
	data, meta, _ := write(rand.New(rand.NewPCG(4, 4)), 3, 0)
	f.Add(data, meta.Note())
	f.Fuzz(func(t *testing.T, data, note []byte) {
		meta, err := ParseMeta(note)
		if err != nil {
			return
		}
		var c Cursor
		reader := new(Reader).Open(bytes.NewReader(data), int64(len(data)), meta)
		for c.Open(bytes.NewReader(data), int64(len(data)), meta); c.Next(); {
			cell := c.Cell()
			c.Totals()
			read(reader, cell)
		}
	})
}
