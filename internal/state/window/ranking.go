package window

import (
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	leastRanked = 64 // places in a ranking's first table
	rankedBatch = 64 // actors whose cache misses are taken together
	rankBits    = 21 // enough for a Moment within the longest window
	maxSets     = 1<<(32-rankBits) - 1
)

// RecountSpace bounds the memory in which a node counts the actors of past windows. It is shared by the node's ranges.
type RecountSpace struct {
	Each  int64 // bytes that any recount may take
	Large int64 // bytes for a recount that needs more, of which one runs at a time
	turn  sync.Mutex
}

// ranking is a hash table of bounded size that keeps each actor's highest rank, in each of up to maxSets sets.
// It takes only the actors of one part of the hashes, and goes through the parts in order.
type ranking struct {
	table []ranked // with open addressing, at most three quarters full
	used  int
	most  int // places
	space *RecountSpace
	large bool // it has the space's turn

	from       uint64 // the part's first hash
	depth      uint   // how many high bits the part's hashes share
	overflowed bool   // the part has too many actors, and some were left out

	queued int
	queue  [rankedBatch]ranked
}

// ranked takes 12 bytes. The zero ranked is an empty place.
type ranked struct {
	high, low uint32 // of the hash, which stands for the actor
	value     uint32 // one more than the set, and then the rank
}

func (r *ranked) hash() uint64 { return uint64(r.high)<<32 | uint64(r.low) }

// placesIn returns the size of the largest table that fits in so many bytes, with the tables that it has outgrown.
func placesIn(bytes int64) int {
	return max(int(bytes*3/4/int64(unsafe.Sizeof(ranked{}))), leastRanked)
}

func (t *ranking) begin(space *RecountSpace) {
	t.space = space
	t.most = placesIn(space.Each)
	t.table = make([]ranked, leastRanked)
}

func (t *ranking) end() {
	if t.table = nil; t.large {
		t.space.turn.Unlock()
	}
}

// raise takes effect by the next flush.
func (t *ranking) raise(set int, actor uint64, rank uint32) {
	x := spread(actor + uint64(set)<<48) // so that an actor who is in many sets doesn't crowd one place
	hash := (x ^ x>>32) * scatter        // a bijection for each set, which no sender can aim at one part
	if (hash^t.from)>>(64-t.depth) != 0 {
		return
	}
	t.queue[t.queued] = ranked{uint32(hash >> 32), uint32(hash), uint32(set+1)<<rankBits | rank}
	if t.queued++; t.queued == len(t.queue) {
		t.flush()
	}
}

func (t *ranking) flush() {
	queue := t.queue[:t.queued]
	t.queued = 0
	var places [rankedBatch]unsafe.Pointer
	for i := range queue {
		places[i] = unsafe.Pointer(&t.table[t.home(&queue[i])])
	}
	arena.Prefetch(places[:len(queue)])
	for i := 0; i < len(queue) && !t.overflowed; i++ {
		if t.put(&queue[i]); t.used > len(t.table)*3/4 {
			t.grow()
		}
	}
}

func (t *ranking) home(r *ranked) int {
	return int(r.hash() << t.depth >> 32 * uint64(len(t.table)) >> 32)
}

func (t *ranking) put(r *ranked) {
	for i := t.home(r); ; i++ {
		if i == len(t.table) {
			i = 0
		}
		if there := &t.table[i]; there.value == 0 {
			*there = *r
			t.used++
			return
		} else if there.hash() == r.hash() && (there.value^r.value)>>rankBits == 0 {
			there.value = max(there.value, r.value)
			return
		}
	}
}

// grow goes to the next of the sizes that lie a factor of four apart, and end with the most.
func (t *ranking) grow() {
	if len(t.table) == t.most && placesIn(t.space.Large) > t.most {
		t.space.turn.Lock()
		t.large = true
		t.most = placesIn(t.space.Large)
	}
	if t.overflowed = len(t.table) == t.most; t.overflowed {
		return
	}
	old, size := t.table, t.most
	for size/4 > len(old) {
		size /= 4
	}
	t.table = make([]ranked, size)
	t.used = 0
	for i := range old {
		if old[i].value != 0 {
			t.put(&old[i])
		}
	}
}

// all yields each actor's set and rank.
func (t *ranking) all(yield func(set int, rank uint32) bool) {
	for i := range t.table {
		if v := t.table[i].value; v != 0 && !yield(int(v>>rankBits)-1, v%(1<<rankBits)) {
			return
		}
	}
}

// halve empties the table for the first half of the part.
func (t *ranking) halve() {
	if t.depth++; t.depth > 64 {
		panic("window: one actor has filled a ranking")
	}
	t.empty()
}

// nextPart empties the table for the next part, and reports whether there is one.
func (t *ranking) nextPart() bool {
	if t.from += 1 << (64 - t.depth); t.from == 0 {
		return false
	}
	t.empty()
	return true
}

func (t *ranking) empty() {
	clear(t.table)
	t.used = 0
	t.overflowed = false
}
