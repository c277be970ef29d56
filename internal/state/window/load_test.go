package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

// checkLoaded compares a whole load of a checkpoint, and a standby that has only its first piece so far, with brute force.
func checkLoaded(t *testing.T, checkpoint []Piece, disk Disk, events []event.Event, cells int, now event.Second) {
	t.Helper()
	standby := mustLoad(t, checkpoint[:1], disk)
	if err := standby.Extend(checkpoint, func() {}); err != nil {
		t.Fatal(err)
	}
	for _, r := range []*Range{mustLoad(t, checkpoint, disk), standby} {
		if got, want := r.Loaded(), digest.Of(events); got != want {
			t.Fatalf("the checkpoint has digest %x, and its events %x", got, want)
		}
		for _, later := range []event.Second{0, 30, 61, 301, 700, 901} { // so that every layer comes off every window
			r.Advance(now+later, now+later)
			checkCells(t, r, events, cells, now+later+1)
		}
	}
}

// One cell's requests, and its riders, add up to more than 16 bits hold in one second.
func TestASecondInManyPiecesLoadsAsOneLayer(t *testing.T) {
	const pieces, each = 40, 2000
	random, disk := rand.New(rand.NewPCG(5, 6)), newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.Advance(testStart, testStart)
	var events []event.Event
	var checkpoint []Piece
	for range pieces {
		batch := crowdAt(random, testStart-20, 300, 4, 500)
		for i := range each {
			batch = append(batch, event.Event{Time: (testStart - 20).Millis(), Cell: testCell(1), Kind: event.RideRequest, Actor: uint64(len(events) + i)})
		}
		r.Apply(batch)
		events = append(events, batch...)
		checkpoint = mustSave(t, r, disk)
	}
	checkLoaded(t, checkpoint, disk, events, 4, testStart)
	if layers := len(mustLoad(t, checkpoint, disk).live.sheet(testStart - 20).chunks); layers > 2*families {
		t.Errorf("a second that is in %d pieces has %d layers", pieces, layers)
	}
}

func TestALoadOfMoreThanItMayGatherEqualsBruteForce(t *testing.T) {
	const cells, seconds, pieces = 500, 880, 5
	disk := newMemoryDisk()
	r := mustLoad(t, nil, disk)
	r.Advance(testStart, testStart)
	var batch, sample []event.Event
	for n := range cells {
		for age := range event.Second(seconds) {
			batch = append(batch, event.Event{Time: (testStart - age).Millis(), Cell: testCell(n), Kind: event.DriverBusy, FareCents: 1 + uint32(age)})
		}
	}
	if gathered := pieces * len(batch) * int(unsafe.Sizeof(layer.Small(0))+unsafe.Sizeof(layer.Tally{})); gathered < maxGathered*5/4 {
		t.Fatalf("a load would gather only %d bytes", gathered)
	}
	var checkpoint []Piece
	for range pieces {
		r.Apply(batch)
		sample = slices.Concat(sample, batch[:seconds], batch[len(batch)-seconds:])
		checkpoint = mustSave(t, r, disk)
	}
	loaded := mustLoad(t, checkpoint, disk)
	for _, now := range []event.Second{testStart, testStart + 45, testStart + 500} {
		loaded.Advance(now, now)
		for _, cell := range []event.Cell{testCell(0), testCell(cells - 1)} {
			if got, want := mustRead(t, loaded, cell, now+1), bruteForce(sample, cell, now+1); got != want {
				t.Fatalf("cell %v at %d:\n got %+v\nwant %+v", cell, now, got, want)
			}
		}
	}
}
