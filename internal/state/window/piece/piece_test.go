package piece

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

const closed event.Second = 1_798_761_600

// anySize returns numbers of every length up to bits.
func anySize(random *rand.Rand, bits int) uint64 {
	return random.Uint64() >> (64 - random.IntN(bits+1))
}

func randomRecords(random *rand.Rand, n int, packing Packing) []Record {
	records, cell := make([]Record, n), event.Cell(5)
	for i := range records {
		r := &records[i]
		cell += event.Cell(1+anySize(random, 30)) << packing.CellShift
		r.Cell = cell
		for range 4 {
			r.Totals[random.IntN(3)][random.IntN(5)] = anySize(random, 64)
		}
		at := closed - event.Second(anySize(random, 12)) + 100
		for range random.IntN(5) {
			at += 1 + event.Second(anySize(random, 8))
			r.Seconds = append(r.Seconds, Second{at, Counts{anySize(random, 7), anySize(random, 3), 1, 0, anySize(random, 34)}})
			role := random.IntN(Roles)
			actor := packing.LeastActor[role] + anySize(random, int(packing.ActorBits[role]))
			r.Runs[role] = append(r.Runs[role], Run{actor, max(r.Seconds[0].At, at-event.Second(random.IntN(MaxRun+1))), at})
		}
	}
	return records
}

func write(records []Record, packing Packing) ([]byte, Meta) {
	w := NewWriter(Meta{Sequence: 3, Closed: closed, Floor: closed - 1860}, packing, 0)
	for i := range records {
		w.Add(&records[i])
	}
	return w.Finish()
}

func open(data []byte, meta Meta) *Reader { return Open(bytes.NewReader(data), int64(len(data)), meta) }

func TestRoundTrip(t *testing.T) {
	for seed := range uint64(70) {
		random := rand.New(rand.NewPCG(seed, 0))
		packing := Packing{CellShift: uint(seed % 19), LeastActor: [Roles]uint64{0, 1000}, ActorBits: [Roles]uint{uint(seed % 65), 26}}
		records := randomRecords(random, int(anySize(random, 12)), packing)
		data, meta := write(records, packing)
		if parsed, err := ParseMeta(meta.Note()); err != nil || parsed != meta {
			t.Fatalf("seed %d: note of %+v read as %+v, %v", seed, meta, parsed, err)
		}
		walker, seeker := open(data, meta), open(data, meta)
		var got Record
		for i, want := range records {
			if !walker.Next() || !walker.Decode(&got) || fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("seed %d, record %d: %v\n got %v\nwant %v", seed, i, walker.Err(), got, want)
			}
			if random.IntN(1+int(seed*seed)/10) > 0 {
				continue
			}
			absent := want.Cell - 1
			picker, misser := open(data, meta), open(data, meta)
			if !picker.Pick(want.Cell) || !picker.Decode(&got) || fmt.Sprint(got) != fmt.Sprint(want) ||
				misser.Pick(absent) != (i > 0 && records[i-1].Cell == absent) || misser.Err() != nil {
				t.Fatalf("seed %d: picking record %d: %v, %v", seed, i, picker.Err(), misser.Err())
			}
			if seeker.Find(absent) != (i > 0 && records[i-1].Cell == absent && seeker.Cell() == absent) ||
				!seeker.Find(want.Cell) || seeker.Totals() != want.Totals {
				t.Fatalf("seed %d: seeking record %d: %v", seed, i, seeker.Err())
			}
		}
		if walker.Next() || seeker.Seek(math.MaxUint64) || walker.Err() != nil || seeker.Err() != nil {
			t.Fatalf("seed %d: at the end: %v, %v", seed, walker.Err(), seeker.Err())
		}
	}
}

// meter counts the bytes that are read of a piece.
type meter struct {
	io.ReaderAt
	read int
}

func (m *meter) ReadAt(into []byte, at int64) (int, error) {
	m.read += len(into)
	return m.ReaderAt.ReadAt(into, at)
}

func TestACrowdIsNotReadForItsNeighbours(t *testing.T) {
	const crowded, people = 20, 100_000
	records := []Record{{Cell: 10}, {Cell: crowded, Seconds: []Second{{closed - 1, Counts{people}}}}, {Cell: 30}}
	for actor := range uint64(people) {
		records[1].Runs[0] = append(records[1].Runs[0], Run{actor, closed - 1, closed - 1})
	}
	data, meta := write(records, Packing{ActorBits: [Roles]uint{64}})
	for cell := event.Cell(5); cell <= 35; cell += 5 {
		file := &meter{ReaderAt: bytes.NewReader(data)}
		r, got := Open(file, int64(len(data)), meta), new(Record)
		if found := r.Pick(cell) && r.Decode(got); found != (cell%10 == 0) || r.Err() != nil {
			t.Errorf("cell %d: found is %v: %v", cell, found, r.Err())
		}
		if cell == crowded && len(got.Runs[0]) != people {
			t.Errorf("the crowd has %d people, want %d", len(got.Runs[0]), people)
		} else if cell != crowded && file.read > 3*blockBytes {
			t.Errorf("cell %d took %d bytes to read, of %d", cell, file.read, len(data))
		}
	}
}

// Stored pieces outlive the program that wrote them. This is the example in
// docs/formats/piece.md.
func TestFormatIsStable(t *testing.T) {
	record := Record{Cell: 0x892a100d2c3ffff, Totals: Totals{{2, 0, 0, 0, 0}},
		Seconds: []Second{{closed - 4, Counts{1}}, {closed - 1, Counts{1}}},
		Runs:    [Roles][]Run{{{Actor: 42, First: closed - 4, Last: closed - 1}}}}
	data, _ := write([]Record{record}, Packing{LeastActor: [Roles]uint64{42}})
	const want = "0007feff8dd05baf1f01030080d9dbd906bccadbd906fcd8dbd906ffd8dbd90609002a000000ffff8f968da0a8c90800"
	if got := hex.EncodeToString(data); got != want {
		t.Errorf("the piece is\n%s\nwant\n%s", got, want)
	}
}

func FuzzReader(f *testing.F) {
	packing := Packing{CellShift: 18, ActorBits: [Roles]uint{22, 64}}
	for _, n := range []int{0, 3, 150} {
		data, meta := write(randomRecords(rand.New(rand.NewPCG(1, 1)), n, packing), packing)
		f.Add(data, meta.Note(), uint64(1<<45))
	}
	f.Fuzz(func(t *testing.T, data, note []byte, cell uint64) {
		meta, err := ParseMeta(note)
		if err != nil {
			return
		}
		open(data, meta).Seek(event.Cell(cell))
		open(data, meta).Pick(event.Cell(cell))
		var record Record
		for r, first := open(data, meta), true; r.Next(); first = false {
			if !first && r.Cell() <= record.Cell {
				t.Fatalf("cell %v follows %v", r.Cell(), record.Cell)
			}
			r.Totals()
			r.Decode(&record)
		}
	})
}
