package event

import (
	"math"
	"slices"
)

// Splitter sorts the events of some blocks by range. It reads each block once, and passes over the ranges that aren't wanted.
// It keeps its memory from one use to the next.
type Splitter struct {
	partitioner Partitioner
	wanted      []uint8  // by range: one or zero
	counts      []uint32 // by range
	events      []Event  // the wanted ones, as they came
	ranges      []Range  // of those
	skipped     int

	unpacker unpacker
	hashed   [chunkEvents]Range
	picked   [chunkEvents]uint8 // places in the chunk
}

// Begin forgets all events. Unless only is nil, it says which ranges are wanted.
func (s *Splitter) Begin(p Partitioner, only []bool) {
	s.partitioner = p
	s.events, s.ranges, s.skipped = s.events[:0], s.ranges[:0], 0
	s.counts = append(s.counts[:0], make([]uint32, p.Ranges)...)
	s.wanted = append(s.wanted[:0], make([]uint8, p.Ranges)...)
	for r := range s.wanted {
		if only == nil || only[r] {
			s.wanted[r] = 1
		}
	}
}

// Add takes the events of a checked block, with origin added to their own.
func (s *Splitter) Add(block []byte, origin Origin) error {
	var single Event
	if readSingle(block, &single) {
		single.Origin |= origin
		s.addSingle(&single)
		return nil
	}
	u := &s.unpacker
	defer u.forget()
	if !u.open(block) {
		return ErrBadBlock
	}
	n, withFare := len(s.events), 0
	events, ranges := slices.Grow(s.events, u.n)[:n+u.n], slices.Grow(s.ranges, u.n)[:n+u.n]
	for from := 0; from < u.n; from += chunkEvents {
		size := u.load(from)
		s.partitioner.rangesOf(s.hashed[:size], u.chunk.cells[:size])
		var picked int
		picked, withFare = s.pick(size, n, withFare)
		for j, i := range s.picked[:picked] {
			u.get(&events[n+j], int(i), origin)
			ranges[n+j] = s.hashed[i]
			s.counts[s.hashed[i]]++
		}
		n += picked
	}
	s.skipped += len(events) - n
	s.events, s.ranges = events[:n], ranges[:n]
	if !u.setFares(s.events, withFare) {
		return ErrBadBlock
	}
	return nil
}

func (s *Splitter) addSingle(e *Event) {
	if r := s.partitioner.Range(e.Cell); s.wanted[r] != 0 {
		s.events, s.ranges = append(s.events, *e), append(s.ranges, r)
		s.counts[r]++
	} else {
		s.skipped++
	}
}

// pick lists the wanted events of the chunk, which follow so many, and adds the places of those with fares to the unpacker's.
// The loop has no branch, which the processor would guess wrong for every third event.
func (s *Splitter) pick(size, before, faresBefore int) (picked, withFare int) {
	wanted, fared, tags := s.wanted, s.unpacker.fared, &s.unpacker.chunk.tags
	withFare = faresBefore
	for i, r := range s.hashed[:size] {
		isWanted := uint32(wanted[r])
		s.picked[uint8(picked)] = uint8(i)
		fared[withFare] = uint32(before+picked) | (isWanted + math.MaxUint32)
		picked += int(isWanted)
		withFare += int(tags[uint8(i)] / tagHasFare & 1)
	}
	return picked, withFare
}

// Touch brings blocks into the cache in order, which costs less than a miss at the start of each block and column.
//
//go:noinline
func Touch(blocks []byte) (sum byte) {
	for i := 0; i < len(blocks); i += 64 {
		sum += blocks[i]
	}
	return sum
}

// Sort returns the wanted events in order of range, where each range's start and then the end, and how many were
// passed over. Those of one range keep their order. It reuses the memory of events and starts.
func (s *Splitter) Sort(events []Event, starts []uint32) (_ []Event, _ []uint32, skipped int) {
	next := s.counts
	starts = append(starts[:0], 0)
	for r, n := range next {
		next[r] = starts[r]
		starts = append(starts, starts[r]+n)
	}
	events = slices.Grow(events[:0], len(s.events))[:len(s.events)]
	clear(events) // brings them into the cache in order, for less than the scattered writes would
	for i, r := range s.ranges {
		events[next[r]] = s.events[i]
		next[r]++
	}
	return events, starts, s.skipped
}
