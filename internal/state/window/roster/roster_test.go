package roster

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/vector"
)

const testLife = 904

func stampAt(at event.Second) Stamp { return Stamp(at)<<CallerBits | 1 }

// The crowd comes and goes, so that parts split, spill, expire in place and shrink, and time passes a stamp's wrap.
func TestARosterEqualsAMap(t *testing.T) {
	defer func(had bool) { vector.AVX512 = had }(vector.AVX512)
	for _, vector.AVX512 = range []bool{vector.AVX512, false} {
		random := rand.New(rand.NewPCG(1, 2))
		var r Roster
		var c Claims
		want, largest := map[Key]event.Second{}, int64(0)
		for now := event.Second(stampSeconds - 300); now < 2*stampSeconds+1000; now++ {
			span, batches := Span{now, testLife}, 0
			if r.Tick(span); now < stampSeconds+1500 {
				batches = 1
			}
			if now == 2*stampSeconds-100 && r.Bytes() > largest/4 {
				t.Errorf("%d of %d bytes are held long after the crowd", r.Bytes(), largest)
			} else if now > 2*stampSeconds && now%10 == 0 {
				batches = 1
			}
			for range batches {
				keys := make([]Key, Batch-random.IntN(40))
				for i := range keys {
					keys[i] = Key{Actor: random.Uint64N(1+random.Uint64N(200_000)) << (32 * (random.IntN(4) / 3)), Slot: Slot(random.IntN(2) + random.IntN(9)/8*tableSlots)}
				}
				keys[len(keys)-1] = keys[0]
				r.Claim(keys, span, &c)
				for i, key := range keys {
					last, known := want[key]
					if got := *c.Stamps[i]; got.New() != (!known || last <= now-testLife) || !got.New() && got.Second(now) != last {
						t.Fatalf("at %d, %+v has stamp %x, and was last seen at %d", now, key, got, last)
					}
					want[key] = now - event.Second(random.IntN(3))
					*c.Stamps[i] = stampAt(want[key])
				}
			}
			largest = max(largest, r.Bytes())
		}
		if r.narrow[0].depth == 0 {
			t.Error("no part was split")
		}
		r.Free()
	}
}

func TestTheVectorLoopDoesWhatItsTwinDoes(t *testing.T) {
	if !vector.AVX512 {
		t.Skip("this processor has only the portable loop")
	}
	compareLoops[narrowBucket](t, true)
	compareLoops[narrowBucket](t, false)
	compareLoops[wideBucket](t, false)
}

func compareLoops[B bucket](t *testing.T, packed bool) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 3000 {
		now := event.Second(random.IntN(3 * stampSeconds))
		limits := Span{now, testLife}.limits()
		key := func() search {
			if packed {
				return search{low: random.Uint32N(40), flag: 1 << random.IntN(16)}
			}
			return search{low: random.Uint32N(4), high: random.Uint32N(2), slot: uint16(random.IntN(3)), flag: 1 << random.IntN(32)}
		}
		var buckets [2]B
		first := unsafe.Pointer(&buckets[0])
		noteSpill(first, packed, random.Uint32()&random.Uint32())
		for lane := range random.IntN(lanesOf(packed) + 1) {
			s, age := key(), event.Second([]int{0, 1, testLife - 1, testLife, random.IntN(stampSeconds)}[random.IntN(5)])
			if find[B](first, packed, &s, limits) == nil {
				put[B](first, packed, lane, &s, stampAt(now-age))
			}
		}
		buckets[1] = buckets[0]
		var searches [2][20 + lookAhead]search
		for i := range searches[0] {
			searches[0][i] = key()
			searches[1][i] = searches[0][i]
			searches[0][i].home, searches[1][i].home = first, unsafe.Pointer(&buckets[1])
		}
		claimAtHome[B](searches[0][:20], packed, limits)
		claimPortably[B](searches[1][:20], packed, limits)
		for i := range 20 {
			if a, b := searches[0][i].found, searches[1][i].found; (a == nil) != (b == nil) || a != nil && unsafe.Add(unsafe.Pointer(a), unsafe.Sizeof(buckets[0])) != unsafe.Pointer(b) {
				t.Fatalf("search %d ends at %p by vectors, and at %p in the next bucket", i, a, b)
			}
		}
		if buckets[0] != buckets[1] {
			t.Fatalf("the vector loop leaves\n%v, and its twin\n%v", buckets[0], buckets[1])
		}
	}
}

func TestFourStampsAreJudgedAsEachAloneIs(t *testing.T) {
	for _, now := range []event.Second{0, 5, testLife, stampSeconds / 2, stampSeconds - 1, 1_798_761_600} {
		limits := Span{now, testLife}.limits()
		for s := range uint64(1 << 16) {
			word := s | s*7%(1<<16)<<16 | ^s%(1<<16)<<32 | s<<48
			for shift := 0; shift < 64; shift += 16 {
				if got := limits.inForce(word)>>shift&0xffff == 0x8000; got != limits.holds(Stamp(word>>shift)) {
					t.Fatalf("at %d, stamp %x is in force: %v", now, Stamp(word>>shift), got)
				}
			}
		}
	}
}
