package roster

import (
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	lanes = 15 // entries in a bucket
	// lookAhead is how many searches before its turn a bucket starts loading. A list of searches has that many to spare.
	lookAhead = 24
)

// narrowBucket is two cache lines, laid out for the vector loop.
type narrowBucket struct {
	lows [lanes]uint32
	// spilled has the flag of each key that has passed over this bucket since the part was rebuilt. A search for any other ends here.
	spilled uint32
	slots   [lanes + 1]uint16
	stamps  [lanes + 1]Stamp // the last stays zero
}

type wideBucket struct {
	narrowBucket
	highs [lanes + 1]uint32
}

type bucket interface{ narrowBucket | wideBucket }

func isWide[B bucket]() bool { return unsafe.Sizeof(*new(B)) > unsafe.Sizeof(narrowBucket{}) }

// search is one key on its way through a Claim. The vector loop knows its layout.
type search struct {
	home      unsafe.Pointer
	found     *Stamp
	low, high uint32
	flag      uint32
	slot      uint16
}

// look returns the lane that has a key, and the first that is free. Either may be lanes, for none.
func look[B bucket](at unsafe.Pointer, s *search, limits limits) (match, free int) {
	b := (*narrowBucket)(at)
	free = lanes
	for i := lanes - 1; i >= 0; i-- {
		held := limits.holds(b.stamps[i])
		if b.lows[i] == s.low && held && b.slots[i] == s.slot && (!isWide[B]() || (*wideBucket)(at).highs[i] == s.high) {
			return i, lanes
		}
		if !held {
			free = i
		}
	}
	return lanes, free
}

func put[B bucket](at unsafe.Pointer, lane int, s *search, stamp Stamp) *Stamp {
	b := (*narrowBucket)(at)
	b.lows[lane], b.slots[lane], b.stamps[lane] = s.low, s.slot, stamp
	if isWide[B]() {
		(*wideBucket)(at).highs[lane] = s.high
	}
	return &b.stamps[lane]
}

// claimPortably finds or makes the entries that need no other bucket than their home. It leaves found nil for the rest.
func claimPortably[B bucket](searches []search, limits limits) {
	for i := range searches {
		prefetchAhead[B](searches, i)
		s := &searches[i]
		b := (*narrowBucket)(s.home)
		switch match, free := look[B](s.home, s, limits); {
		case match < lanes:
			s.found = &b.stamps[match]
		case free < lanes && b.spilled&s.flag == 0:
			s.found = put[B](s.home, free, s, limits.claimed)
		default:
			s.found = nil
		}
	}
}

func prefetchAhead[B bucket](searches []search, i int) {
	from := i + lookAhead
	if i == 0 {
		from = 0
	}
	for j := from; j < min(i+lookAhead+1, len(searches)); j++ {
		arena.PrefetchLines(searches[j].home, unsafe.Sizeof(*new(B))/64)
	}
}
