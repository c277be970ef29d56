package dedupe

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The directories of 18 full pages don't fit in maxListed together, and a lookup must not build one only to throw another away.
func TestAResendAcrossManyFullPagesIsCheap(t *testing.T) {
	const pages, lookups = 18, 360
	table, keys := NewTable(), make([]Key, pages)
	for p := range keys {
		keys[p] = KeyOf(fmt.Sprint(p), 0)
	}
	one := func(seq int) *event.Span {
		return &event.Span{FirstSeq: uint64(seq), Summary: event.Summary{Count: 1, Earliest: 1, Latest: 1}}
	}
	for seq := range 1 << event.PageBits {
		for _, key := range keys {
			table.Add(key, RecordOf(one(seq), event.East, 1))
		}
	}
	resend := func(from int) {
		for i := from; i < from+lookups; i++ {
			if found := table.Overlaps(keys[i%pages], one(i/pages)); len(found) != 1 {
				t.Fatalf("found %v", found)
			}
		}
	}
	resend(0) // whatever is worth building has been built after this
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	resend(lookups)
	runtime.ReadMemStats(&after)
	// Memory stands in for time, which a busy machine would stretch.
	if each := (after.TotalAlloc - before.TotalAlloc) / lookups; each > 32<<10 {
		t.Fatalf("looking up one event allocated %d bytes", each)
	}
}

func TestFillingAPageOutOfOrderIsCheap(t *testing.T) {
	table, key := NewTable(), KeyOf("s", 0)
	for _, place := range rand.New(rand.NewPCG(1, 0)).Perm(1 << event.PageBits) {
		s := spanAt(uint16(place), 1)
		if found := table.Overlaps(key, s); found != nil {
			t.Fatalf("found %v", found)
		}
		table.Add(key, RecordOf(s, event.East, 1))
	}
	if each := table.Work() >> event.PageBits; each > 32 {
		t.Fatalf("a lookup read %d records", each)
	}
}
