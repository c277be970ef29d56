package window

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

func TestLayouts(t *testing.T) {
	got := []uintptr{unsafe.Sizeof(cellState{}), unsafe.Sizeof(restOfTotals{}), unsafe.Sizeof(indexEntry{}), unsafe.Sizeof(regularLine{}), unsafe.Sizeof(logEntry{})}
	if want := []uintptr{32, 40, 32, 64, 16}; !reflect.DeepEqual(got, want) {
		t.Errorf("sizes are %v, want %v", got, want)
	}
	if maxRun < 2*near || kept+maxAhead > wheelSeconds || maxFloorAge+near > piece.MaxRun || piece.MaxRun >= 1<<tagBits {
		t.Error("a stamp, the wheel or a run is too short")
	}
	for f := range fields {
		if place := f.place(5); f.family().field(place) != f || place>>f.family().shift() != 5 {
			t.Errorf("field %d is lost in its layer", f)
		}
	}
	if Lengths[0] != shortest || Lengths[len(Lengths)-1] != longest || piece.MaxRun > shortest {
		t.Error("the constants disagree with Lengths")
	}
}

// crowdAt returns n events around a second, most of them in cell 0.
func crowdAt(random *rand.Rand, at event.Second, n, cells, actors int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		e := event.Event{Time: (at - event.Second(random.IntN(3))).Millis(), Cell: testCell(0),
			Actor: spread(uint64(random.IntN(actors))), Kind: event.Kind(random.IntN(6) % 4 &^ random.IntN(2))}
		if random.IntN(4) == 0 {
			e.Cell, e.FareCents = testCell(random.IntN(cells)), random.Uint32()
		}
		if random.IntN(10) == 0 {
			e.Time -= event.Millis(random.IntN(1_000_000))
		}
		events[i] = e
	}
	return events
}

func checkCells(t *testing.T, r *Range, events []event.Event, cells int, ends ...event.Second) {
	t.Helper()
	for _, end := range ends {
		for n := range cells {
			if got, want := mustRead(t, r, testCell(n), end), bruteForce(events, testCell(n), end); got != want {
				t.Fatalf("cell %d at %d:\n got %+v\nwant %+v", n, end, got, want)
			}
		}
	}
}

// A crowd reaches what the model's few events don't: tables that split, tallies
// and totals that overflow, and sheets that are combined again.
func TestCrowd(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), newMemoryDisk()
	r := mustLoad(t, nil, disk)
	var events []event.Event
	now := testStart
	for _, step := range []event.Second{0, 1, 20, 45, 250, 620} {
		now += step
		r.Advance(now, now)
		batch := crowdAt(random, now+1, 60_000, 3000, 200_000)
		r.Apply(batch)
		events = append(events, batch...)
		mustSave(t, r, disk)
		checkCells(t, r, events, 2, now+1)
	}
	if r.live.actors[drivers].Held()[1] < 25_000 || r.live.cells.rests.At(uint32(r.Slot(testCell(0)))).low[0][0] == 0 {
		t.Error("the crowd was too small to split a table and carry a total")
	}
	checkCells(t, r, events, 2, now, now+2, now-600)
	checkCells(t, mustLoad(t, mustSave(t, r, disk), disk), events, 2, now+1, now-600)
}

// An entry holds only the low bits of a slot, and of a narrow id.
func TestActorsAreToldApartByAllOfSlotAndID(t *testing.T) {
	r := mustLoad(t, nil, newMemoryDisk())
	r.Advance(testStart, testStart)
	const tableSlots = 1 << 16 // of a roster
	var events []event.Event
	for n := range tableSlots + 3 {
		for _, actor := range []uint64{0, 1 << 32, 2 << 32, 0} {
			events = append(events, event.Event{Time: testStart.Millis(), Cell: testCell(n), Actor: actor})
		}
	}
	r.Apply(events)
	for _, present := range []event.Second{testStart, testStart + 70} {
		r.Advance(present, present)
		for _, n := range []int{0, 1, tableSlots - 2, tableSlots - 1, tableSlots, tableSlots + 1} {
			if got, want := mustRead(t, r, testCell(n), present+1), bruteForce(events, testCell(n), present+1); got != want {
				t.Fatalf("cell %d:\n got %+v\nwant %+v", n, got, want)
			}
		}
	}
}

func TestLongLogIsSplitIntoPieces(t *testing.T) {
	disk := newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.Advance(testStart, testStart)
	batch := make([]event.Event, 1<<16)
	for i := range batch {
		batch[i] = event.Event{Time: testStart.Millis(), Cell: testCell(1), Kind: event.RideRequest, Actor: uint64(i), FareCents: 1<<32 - 1}
	}
	const n = maxPieceEntries/2 + 1<<16
	for range n / len(batch) {
		r.Apply(batch)
	}
	checkpoint := mustSave(t, r, disk)
	got := mustRead(t, mustLoad(t, checkpoint, disk), testCell(1), testStart+1).Windows[0]
	if len(checkpoint) != 2 || got.ByKind[event.RideRequest] != n || got.Riders != uint64(len(batch)) || got.FareCents != n*(1<<32-1) {
		t.Errorf("%d pieces hold %+v", len(checkpoint), got)
	}
}

func TestACheckpointHoldsAnyNumberOfRepeats(t *testing.T) {
	for _, times := range []uint32{1 << 20, math.MaxUint32} {
		disk := newMemoryDisk()
		r := mustLoad(t, nil, disk)
		r.Advance(testStart, testStart)
		e := event.Event{Time: testStart.Millis(), Cell: testCell(1), Kind: event.RideRequest}
		const parts = 5
		for range parts {
			r.Apply([]event.Event{e})
			r.ApplyRepeats([]event.Repeat{{Of: e, Times: times}})
		}
		loaded := mustLoad(t, mustSave(t, r, disk), disk)
		for _, r := range []*Range{r, loaded} {
			for _, end := range []event.Second{testStart + 1, testStart + 30} {
				r.Advance(end+10*(end-testStart-1), end)
				if got := mustRead(t, r, e.Cell, end).Windows[0].ByKind[e.Kind]; got != parts*(uint64(times)+1) {
					t.Errorf("%d parts with %d repeats each count as %d", parts, times, got)
				}
			}
		}
	}
}

func TestACellThatIsSavedBeforeItsFirstEventCountsFromZero(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(5, 6)), newMemoryDisk()
	r, now := mustLoad(t, nil, disk), testStart
	r.Advance(now, now)
	events := crowdAt(random, now, 100, 1, 10)
	r.Apply(events)
	r.Admit(testCell(1))
	var checkpoint []Piece
	for ; r.Slot(testCell(1)) != 0; now += 15 {
		r.Advance(now, now)
		checkpoint = mustSave(t, r, disk)
	}
	later := crowdAt(random, now, 100, 2, 10)
	for _, r := range []*Range{r, mustLoad(t, checkpoint, disk)} {
		checkCells(t, r, events, 2, now)
		r.Apply(later)
		checkCells(t, r, append(later, events...), 2, now+1)
	}
}

func TestIdleCellsLeaveMemoryAndOldPiecesLeaveTheDisk(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(3, 4)), newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.Advance(testStart, testStart)
	events := crowdAt(random, testStart, 100_000, 500, 1e9)
	r.Apply(events)
	mustSave(t, r, disk)
	busy, now := r.MemoryBytes(), testStart
	var checkpoint []Piece
	for ; now < testStart+3600; now += 15 {
		r.Advance(now, now)
		checkpoint = mustSave(t, r, disk)
	}
	if idle := r.MemoryBytes(); r.live.cells.count() != 0 || idle > busy/4 {
		t.Errorf("after an idle hour %d cells and %d of %d bytes remain", r.live.cells.count(), idle, busy)
	}
	if len(checkpoint) > 2 {
		t.Errorf("after an idle hour the checkpoint has %d pieces", len(checkpoint))
	}
	checkCells(t, r, events, 20, now)
	if finish := mustLoad(t, checkpoint, disk).Read(testCell(0), testStart+1, new(Reading)); !errors.Is(finish(), ErrForgotten) {
		t.Error("a loaded range answered from pieces that are gone")
	}

	const unknown = 10_000
	disk.opened = 0
	for n := range unknown {
		mustRead(t, r, testCell(1000+n), now)
	}
	if disk.opened > unknown/100 {
		t.Errorf("%d of %d reads of unknown cells went to the disk", disk.opened, unknown)
	}
}

func TestRangesWriteTheirBasesAtDifferentTimes(t *testing.T) {
	const ranges = 128
	basesAt := map[event.Second]int{}
	for n := range ranges {
		disk := newMemoryDisk()
		r := mustLoad(t, nil, disk)
		now := testStart
		for ; r.base.stored == nil && now <= testStart+basePeriod+15; now += 15 {
			r.Advance(now, now)
			r.Apply([]event.Event{{Time: now.Millis(), Cell: testCell(n)}})
			mustSave(t, r, disk)
		}
		if basesAt[now]++; r.base.stored == nil || basesAt[now] > ranges/10 {
			t.Fatalf("range %d: base %v, one of %d in its round", n, r.base.stored, basesAt[now])
		}
	}
}

func TestSameCallsGiveSameBytes(t *testing.T) {
	first := runModel(t, 7, map[string]int{})
	defer func(old uint64) { scatter = old }(scatter)
	scatter = seeded.Rand.Uint64() | 1
	if second := runModel(t, 7, map[string]int{}); len(first) == 0 || !reflect.DeepEqual(first, second) {
		t.Errorf("two runs gave\n%v\n%v", first, second)
	}
}

// So many cells collide in the index, and where they do differs from run to run.
func TestSameCallsOnManyCellsGiveSameBytes(t *testing.T) {
	defer func(old uint64) { scatter = old }(scatter)
	var checkpoints [2][]Piece
	for i := range checkpoints {
		scatter = seeded.Rand.Uint64() | 1
		random, disk := rand.New(rand.NewPCG(1, 2)), newMemoryDisk()
		r := mustLoad(t, nil, disk)
		for now := testStart; now < testStart+10; now++ {
			r.Advance(now, now)
			r.Apply(crowdAt(random, now, 5000, 1000, 50))
		}
		checkpoints[i] = mustSave(t, r, disk)
	}
	if !reflect.DeepEqual(checkpoints[0], checkpoints[1]) {
		t.Errorf("two runs gave\n%v\n%v", checkpoints[0], checkpoints[1])
	}
}

// The race detector checks that what runs without the lock shares nothing with
// what runs under it.
func TestDiskWorkRunsBesideTheRange(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(5, 6)), newMemoryDisk()
	r := mustLoad(t, nil, disk)
	var events []event.Event
	apply := func(now event.Second) {
		r.Advance(now, now)
		batch := crowdAt(random, now, 1000, int(now-testStart+1), 100)
		r.Apply(batch)
		events = append(events, batch...)
		r.Changed(func([]Change) {})
	}
	for now := testStart; now < testStart+3000; now += 200 {
		apply(now)
		var got Reading
		want, finish, cut := bruteForce(events, testCell(0), now-5), r.Read(testCell(0), now-5, &got), r.Cut()
		var readErr, encodeErr error
		var background sync.WaitGroup
		background.Go(func() {
			readErr = finish()
			_, encodeErr = cut.Encode(disk.put)
		})
		apply(now + 100)
		if background.Wait(); readErr != nil || encodeErr != nil || got != want {
			t.Fatalf("errors %v, %v\n got %+v\nwant %+v", readErr, encodeErr, got, want)
		}
		r.Saved(cut)
	}
}

func TestMissingPieceIsAnError(t *testing.T) {
	disk := newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.Advance(testStart, testStart)
	r.Apply([]event.Event{{Time: (testStart - 40).Millis(), Cell: testCell(1)}})
	checkpoint := mustSave(t, r, disk)
	disk.keepOnly(nil)
	if err := r.Read(testCell(1), testStart-30, new(Reading))(); err == nil {
		t.Error("a read did without its piece")
	}
	if _, err := Load(checkpoint, disk, Spans{History: testHistory}, func() {}); err == nil {
		t.Error("a load did without its piece")
	}
}

// FuzzLoad takes any bytes for a checkpoint of one piece, and uses the result.
func FuzzLoad(f *testing.F) {
	disk := newMemoryDisk()
	r := mustLoad(f, nil, disk)
	for now := testStart; now < testStart+2*basePeriod; now += basePeriod {
		r.Advance(now, now)
		r.Apply(crowdAt(rand.New(rand.NewPCG(7, 8)), now+3, 12, 3, 3))
		for _, p := range mustSave(f, r, disk) {
			f.Add(disk.pieces[p.ID], p.Meta)
		}
	}
	f.Fuzz(func(t *testing.T, data, meta []byte) {
		disk := newMemoryDisk()
		id, _ := disk.put(data)
		r, err := Load([]Piece{{ID: id, Size: int64(len(data)), Meta: meta}}, disk, Spans{History: testHistory}, func() {})
		if err != nil {
			return
		}
		defer r.Close()
		for _, end := range []event.Second{r.due, r.due - 100} {
			if finish := r.Read(testCell(0), end, new(Reading)); finish != nil {
				_ = finish()
			}
		}
		_, _ = r.Scan(0, 10)()
		r.Advance(r.due+basePeriod, r.due+basePeriod)
		_, _ = r.Cut().Encode(disk.put)
	})
}

func TestUnsavedEventsOutlastTheirRangeForThoseWhoBorrowedThem(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 1)), newMemoryDisk()
	filled := func() (*Range, []event.Event) {
		r, events := mustLoad(t, nil, disk), crowdAt(random, testStart, 20_000, 10, 500)
		r.Advance(testStart, testStart)
		r.Apply(events)
		return r, events
	}
	r, events := filled()
	var got Reading
	finish, cut := r.Read(testCell(0), testStart-100, &got), r.Cut()
	r.Close()
	filled() // would take their memory, if it were free
	checkpoint, err := cut.Encode(disk.put)
	r.Saved(cut)
	filled()
	want := bruteForce(events, testCell(0), testStart-100)
	if err := errors.Join(err, finish()); err != nil || got != want {
		t.Errorf("the read gave %v:\n got %+v\nwant %+v", err, got, want)
	}
	if got := mustRead(t, mustLoad(t, checkpoint, disk), testCell(0), testStart-100); got != want {
		t.Errorf("the checkpoint holds\n     %+v\nwant %+v", got, want)
	}
}

func TestAScanIsNotCutShortByCellsThatWereOnlyAdmitted(t *testing.T) {
	const admitted, counted = 100, 300
	r := mustLoad(t, nil, newMemoryDisk())
	r.Advance(testStart, testStart)
	for n := range admitted + counted {
		if r.Admit(testCell(n)); n >= admitted {
			r.Apply([]event.Event{{Time: testStart.Millis(), Cell: testCell(n)}})
		}
	}
	if rows, err := r.Scan(0, 200)(); err != nil || len(rows) != 200 {
		t.Errorf("a page of 200 has %d of %d rows: %v", len(rows), counted, err)
	}
}

// STATE-102. The publisher lets a slot go only once it has looked at the cell.
func TestCellsWithNoRiderOrDriverLeaveAWatchedRange(t *testing.T) {
	disk := newMemoryDisk()
	r, seen := mustLoad(t, nil, disk), map[Slot]bool{}
	r.Advance(testStart, testStart)
	r.Watch(func(slot Slot) bool { return seen[slot] })
	events := crowdAt(rand.New(rand.NewPCG(3, 4)), testStart, 2000, 500, 1e9)
	for i := range events {
		events[i].Kind = []event.Kind{event.DriverBusy, event.TripCompleted}[i%2]
	}
	r.Apply(events)
	for now := testStart; now < testStart+3600; now += 15 {
		r.Advance(now, now)
		r.Changed(func(changes []Change) {
			for _, c := range changes {
				seen[c.Slot] = true
			}
		})
		mustSave(t, r, disk)
	}
	if left := r.live.cells.count(); left != 0 {
		t.Errorf("after an idle hour %d cells remain", left)
	}
}
