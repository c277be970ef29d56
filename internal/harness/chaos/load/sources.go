package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// An item is an event with its identity.
type item struct {
	source string
	seq    uint64
	record.Event
}

type source struct {
	name string
	next uint64
}

// sources hand out identities, each once.
type sources struct {
	mu        sync.Mutex
	run       string
	lasting   []*source
	shortLife int
}

func newSources(random *rand.Rand) sources {
	run := fmt.Sprintf("chaos-%x", random.Uint32())
	var lasting []*source
	for i := range 24 {
		name := fmt.Sprintf("%s-%d", run, i)
		switch i % 8 {
		case 0:
			name += strings.Repeat("x", 128-len(name))
		case 1:
			name += ` é/"雨`
		}
		starts := []uint64{0, 1<<16 - 500, 1<<32 - 500, 1<<63 - 500, math.MaxUint64 - 1<<40, random.Uint64() >> 1}
		lasting = append(lasting, &source{name, starts[i%len(starts)]})
	}
	return sources{run: run, lasting: lasting}
}

// name gives the events consecutive identities, sometimes after a gap.
func (s *sources) name(random *rand.Rand, events []record.Event) []item {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := pick(random, s.lasting)
	switch random.IntN(20) {
	case 0, 1:
		s.shortLife++
		from = &source{fmt.Sprintf("%s-once-%d", s.run, s.shortLife), random.Uint64N(1 << 17)}
	case 2:
		from.next += random.Uint64N(100)
	case 3:
		from.next |= 1<<16 - 4 // so that the batch straddles a round number
	}
	items := make([]item, len(events))
	for i, event := range events {
		items[i] = item{from.name, from.next, event}
		from.next++
	}
	return items
}

// batch packs items into as few batches as their identities allow, and with a
// random source, cuts and shuffles those.
func batch(items []item, random *rand.Rand) (batches []record.Batch) {
	for i, it := range items {
		follows := i > 0 && items[i-1].source == it.source && items[i-1].seq+1 == it.seq
		if !follows || random != nil && random.IntN(8) == 0 {
			batches = append(batches, record.Batch{Source: it.source, FirstSeq: it.seq})
		}
		last := &batches[len(batches)-1]
		last.Events = append(last.Events, it.Event)
	}
	if random != nil {
		random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	}
	return batches
}
