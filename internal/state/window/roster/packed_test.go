package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// checked is a Roster beside the map that it must equal. Nothing in it expires.
type checked struct {
	*testing.T
	Roster
	claims Claims
	want   map[Key]Stamp
}

var fixedSpan = Span{5000, testLife}

func newChecked(t *testing.T) *checked {
	c := &checked{T: t, want: map[Key]Stamp{}}
	t.Cleanup(c.Free)
	return c
}

func (c *checked) see(all []Key) {
	c.Helper()
	for keys := range slices.Chunk(all, Batch) {
		c.Claim(keys, fixedSpan, &c.claims)
		for i, key := range keys {
			got := c.claims.Stamps[i]
			if want, known := c.want[key]; got.New() == known || known && *got != want {
				c.Fatalf("%+v has stamp %x, not %x", key, *got, want)
			}
			*got = stampAt(fixedSpan.Newest - event.Second(len(c.want)%testLife))
			c.want[key] = *got
		}
	}
}

func TestShortKeysArePackedUntilLongOnesCome(t *testing.T) {
	random, c := rand.New(rand.NewPCG(5, 6)), newChecked(t)
	var all []Key
	add := func(n int, actorBits, slotBits uint) (bytesEach float64) {
		for range n {
			key := Key{Actor: random.Uint64N(1 << actorBits), Slot: Slot(random.IntN(1 << slotBits))}
			all = append(all, key, Key{Actor: key.Actor ^ 1<<random.UintN(actorBits), Slot: key.Slot}) // these may differ only in a bit that isn't stored
		}
		c.see(all)
		return float64(c.Bytes()) / float64(len(c.want))
	}
	for bits := uint(1); bits < 15; bits++ {
		add(500, 8+bits, bits)
	}
	packed := add(100_000, 23, 15)
	add(500, 24, 16)
	plain := add(5000, 32, 16)
	c.see(all)
	if packed > 9.5 || plain < packed*1.2 {
		t.Errorf("an entry takes %.1f bytes with short keys, and %.1f with long ones", packed, plain)
	}
}

func TestALongActorAndALongSlotComeInOneBatch(t *testing.T) {
	for actorBits := range 32 {
		for slotBits := range 16 {
			c := newChecked(t)
			keys := []Key{{Actor: 1 << actorBits}, {Slot: 1 << slotBits}}
			c.see(keys)
			c.see(keys)
		}
	}
}

// Keys that know the seed fill every bucket within reach of one home. Each has a twin with the same stored bits, whose home is just beyond.
func TestAKeyWithNoRoomWithinReachChangesOnlyTheSeed(t *testing.T) {
	for _, home := range []uint32{0, 100, 127} {
		c := newChecked(t)
		c.see([]Key{{Actor: 1<<24 - 1, Slot: 1<<10 - 1}})
		p := c.narrow[0].parts[0]
		seed, bytes := p.seed, c.Bytes()
		if !p.packed || p.reach() != minReach {
			t.Fatalf("the part has %+v", p.packing)
		}
		var keys []Key
		for actor := uint64(0); len(keys) < 2*(minReach*packedLanes+10); actor++ {
			if at, _ := p.locate(hashOf(1, actor), 1, actor, new(search)); at == home {
				keys = append(keys, Key{Actor: actor, Slot: 1}, Key{Actor: actor | 1<<22, Slot: 1})
			}
		}
		c.see(keys)
		c.see(keys)
		if p.seed == seed || c.Bytes() != bytes || c.Held()[0] != uint64(len(c.want)) {
			t.Errorf("seed %x became %x, and %d bytes %d; %d of %d keys are counted", seed, p.seed, bytes, c.Bytes(), c.Held()[0], len(c.want))
		}
	}
}
