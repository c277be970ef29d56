package dedupe

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The hashes are few, and crowd both ends of the index, so that searches collide and wrap around.
func TestAnIndexEqualsASet(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	hash := func(v int) uint32 { return uint32(v%23-11)<<27 | 1 }
	var x index[int]
	held := map[int]bool{}
	for range 50_000 {
		v := r.IntN(60)
		at := x.find(hash(v), func(other int) bool { return other == v })
		if at >= 0 != held[v] {
			t.Fatalf("%d is at %d, and the set says %v", v, at, held[v])
		}
		if held[v] = !held[v]; held[v] {
			x.add(hash(v), v)
		} else {
			x.remove(at)
		}
	}
}

func TestManyPagesAreFoundUntilTheyExpireOrAreTakenBack(t *testing.T) {
	const pages, records = 30_000, 50_000 // so some pages have two runs
	table := NewTable()
	table.SealAt(1000)
	key := func(i int) Key { return KeyOf("s", uint64(i%pages)<<event.PageBits) }
	for i := range records {
		table.Add(key(i), Record{First: uint16(i), Last: uint16(i), Stamp: event.Millis(i + 1), Earliest: event.Millis(i), Latest: event.Millis(i)})
	}
	table.Forget(10_000)
	table.TakeBack(35_500)
	for i := range records {
		if found := table.Overlaps(key(i), spanAt(uint16(i), 1)); len(found) == 1 != (10_000 <= i && i < 35_500) {
			t.Fatalf("record %d: found %v", i, found)
		}
	}
	if table.Forget(records); table.Bytes() != 0 {
		t.Fatalf("%d bytes are left", table.Bytes())
	}
}

func TestASealedBlockIsWhatItsBytesAreReadAs(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for _, apart := range []bool{false, true} {
		var d draft
		for i := range 3000 {
			s := event.NewSpan("s", r.Uint64N(1000)<<event.PageBits+r.Uint64N(60_000), slices.Repeat([]event.Event{{Time: event.Millis(r.IntN(9999))}}, 1+r.IntN(3)))
			s.DigestEach = r.IntN(2) == 0
			d.add(KeyOf(s.Source, s.FirstSeq), RecordOf(&s, event.Region(r.IntN(2)), event.Millis(100+i)))
		}
		sealed := d.sealed(apart)
		if apart {
			sealed.annex.held.Store(nil)
		}
		if read, err := parseBlock(sealed.data); err != nil || !reflect.DeepEqual(read, sealed) {
			t.Errorf("with digests apart %v, they differ: %v", apart, err)
		}
	}
}

func TestAReservationIsSuspectedAlsoAfterASnapshot(t *testing.T) {
	const slot = 225_000_000
	table := NewTable()
	add := func(seq uint64) {
		table.Add(KeyOf("s", seq), RecordOf(new(event.NewSpan("s", seq, []event.Event{{Time: slot * SlotMillis}})), event.East, 1))
	}
	if add(0); table.MayHaveReservations(0) {
		t.Error("an ordinary record is taken for a reservation")
	}
	add(slot)
	for _, table := range []*Table{table, reload(t, table.View(), 1)} {
		if !table.MayHaveReservations(slot) || table.MayHaveReservations(slot+1) {
			t.Errorf("the slots end at %d", table.slotsEnd)
		}
	}
}
