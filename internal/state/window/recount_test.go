package window

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// crowded returns a range with so many events of one cell, each of one of so many people. All but the last quarter are in pieces.
func crowded(t testing.TB, events, people int) (*Range, []event.Event) {
	random, disk := rand.New(rand.NewPCG(7, 8)), newMemoryDisk()
	r := mustLoadWith(t, nil, disk, 120)
	r.Advance(testStart, testStart)
	all := make([]event.Event, events)
	for i := range all {
		all[i] = event.Event{Cell: testCell(0), Time: testStart.Millis() - event.Millis(random.Int64N(1_000_000)), Kind: event.Kind(random.IntN(event.Kinds)), Actor: spread(uint64(random.IntN(people)))}
	}
	for quarter := range 4 {
		if r.Apply(all[quarter*events/4:][:events/4]); quarter < 3 {
			mustSave(t, r, disk)
		}
	}
	return r, all
}

func TestAPastWindowOfACrowdIsCountedExactlyInItsShareOfMemory(t *testing.T) {
	const end, limit, buffers = testStart - 30, 1 << 20, 4 << 20
	r, events := crowded(t, 1_000_000, 300_000)
	want := bruteForce(events, testCell(0), end)
	want.FreeDrivers = freeByBruteForce(events, testCell(0), end, 120)
	space := &RecountSpace{Each: limit / 8, Large: limit}
	r.LimitRecounts(space)
	var got Reading
	finish := r.Read(testCell(0), end, &got)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := finish()
	runtime.ReadMemStats(&after)
	if err != nil || got != want {
		t.Errorf("%v\n got %+v\nwant %+v", err, got, want)
	}
	if took := after.TotalAlloc - before.TotalAlloc; took > limit+buffers {
		t.Errorf("it took %d bytes, with a limit of %d", took, limit)
	}
	if !space.turn.TryLock() {
		t.Error("it has kept its turn")
	}
}

func BenchmarkRecount(b *testing.B) {
	for name, size := range map[string][2]int{"quiet": {40, 20}, "busy": {40_000, 5000}, "concert": {12_000_000, 750_000}, "all_new": {12_000_000, 1 << 40}} {
		b.Run(name, func(b *testing.B) {
			r, _ := crowded(b, size[0], size[1])
			b.ReportAllocs()
			for b.Loop() {
				mustRead(b, r, testCell(0), testStart-30)
			}
		})
	}
}
