package window

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// encoder turns logged events into a piece. Its fields are scratch space.
type encoder struct {
	ends    []uint32   // by slot: where the cell's entries end in grouped
	grouped []logEntry // by cell, in the order of cells
	cells   []cellKey
	record  piece.Record
	seconds [4096]uint32 // by the low bits of a second: perhaps its place in the record
	runs    []uint32     // by an actor's hash: one more than the place of its run
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// encodeLog combines at most piece.MaxEntries entries by cell.
func encodeLog(log [][]logEntry, ids []event.Cell, meta piece.Meta) *piece.Writer {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	packing := e.survey(log, ids)
	e.group(log)
	w := piece.NewWriter(meta, packing, 2*len(e.grouped))
	start := uint32(0)
	for _, key := range e.cells {
		e.record.Reset(key.cell)
		entries := e.grouped[start:e.ends[key.index]]
		if meta.Pings {
			entries = e.takePings(entries, meta.Floor)
		}
		e.combine(entries, meta.Floor)
		w.Add(&e.record)
		start = e.ends[key.index]
	}
	return w
}

func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// survey counts each cell's entries, and finds how narrowly they can be packed.
func (e *encoder) survey(log [][]logEntry, ids []event.Cell) (packing piece.Packing) {
	e.ends = resized(e.ends, len(ids))
	clear(e.ends)
	var leastInverted, greatest [8]uint64 // by field
	for _, chunk := range log {
		arena.PrefetchAll(chunk)
		for i := range chunk {
			entry := &chunk[i]
			e.ends[entry.slot()]++
			if field := entry.field(); ^entry.value > leastInverted[field] || entry.value > greatest[field] {
				leastInverted[field], greatest[field] = max(leastInverted[field], ^entry.value), max(greatest[field], entry.value)
			}
		}
	}
	e.cells = e.cells[:0]
	for slot, n := range e.ends {
		if n > 0 {
			e.cells = append(e.cells, cellKey{ids[slot], uint32(slot)})
		}
	}
	sortCells(e.cells)
	packing.CellShift = uint(bits.TrailingZeros64(differingBits(e.cells))) % 64
	for role, kind := range sightedKinds {
		least := min(^leastInverted[kind], greatest[kind])
		packing.LeastActor[role], packing.ActorBits[role] = least, uint(bits.Len64(greatest[kind]-least))
	}
	least, most := ^max(leastInverted[event.DriverAvailable], leastInverted[event.DriverBusy]), max(greatest[event.DriverAvailable], greatest[event.DriverBusy])
	packing.LeastPinger, packing.PingerBits = min(least, most), uint(bits.Len64(most-min(least, most)))
	return packing
}

// sightedKinds holds the kind of event that shows an actor in each role.
var sightedKinds = [piece.Roles]event.Kind{drivers: event.DriverAvailable, riders: event.RideRequest}

// group is the rest of a counting sort.
func (e *encoder) group(log [][]logEntry) {
	total := uint32(0)
	for _, key := range e.cells {
		e.ends[key.index], total = total, total+e.ends[key.index]
	}
	e.grouped = resized(e.grouped, int(total))
	var places [runRows]unsafe.Pointer
	for _, chunk := range log {
		arena.PrefetchAll(chunk)
		for run := range slices.Chunk(chunk, runRows) {
			for i := range run {
				next := &e.ends[run[i].slot()]
				places[i], *next = unsafe.Pointer(&e.grouped[*next]), *next+1
			}
			arena.Prefetch(places[:len(run)])
			for i := range run {
				*(*logEntry)(places[i]) = run[i]
			}
		}
	}
}

// takePings fills in the record's pings, and returns one cell's entries without their Moments.
func (e *encoder) takePings(entries []logEntry, floor event.Second) []logEntry {
	rest := entries[:0]
	for _, entry := range entries {
		if entry.field() != momentField {
			rest = append(rest, entry)
		} else if event.Second(entry.at) >= floor {
			e.record.Pings = append(e.record.Pings, piece.Ping{Actor: rest[len(rest)-1].value, Moment: piece.Moment(entry.value)})
		}
	}
	return rest
}

// combine fills the record from one cell's entries. Those before the floor
// count only in the totals.
func (e *encoder) combine(entries []logEntry, floor event.Second) {
	record := &e.record
	sighted := 0
	for _, entry := range entries {
		field, amount := entry.adds()
		record.Totals[entry.origin().Region()][field] += amount
		if entry.origin().Echo() {
			record.Totals[piece.Both][field] += amount
		} else if at := event.Second(entry.at); at >= floor {
			e.second(at).Counts[field] += amount
			_, ok := entry.role()
			entries[sighted] = entry
			sighted += oneIf[int](ok)
		}
	}
	e.sortSeconds()
	e.joinRuns(entries[:sighted])
}

// second returns the record's entry for a second. If seconds collide in the
// table it makes a second entry, which sortSeconds merges.
func (e *encoder) second(at event.Second) *piece.Second {
	place, seconds := &e.seconds[uint64(at)%uint64(len(e.seconds))], e.record.Seconds
	if int(*place) >= len(seconds) || seconds[*place].At != at {
		*place = uint32(len(seconds))
		seconds = append(seconds, piece.Second{At: at})
		e.record.Seconds = seconds
	}
	return &seconds[*place]
}

func (e *encoder) sortSeconds() {
	seconds, ordered := e.record.Seconds, true
	for i := 1; i < len(seconds); i++ {
		ordered = ordered && seconds[i-1].At < seconds[i].At
	}
	if ordered {
		return
	}
	slices.SortFunc(seconds, func(a, b piece.Second) int { return cmp.Compare(a.At, b.At) })
	merged := seconds[:1]
	for _, s := range seconds[1:] {
		if last := &merged[len(merged)-1]; last.At == s.At {
			last.Counts.Add(&s.Counts)
		} else {
			merged = append(merged, s)
		}
	}
	e.record.Seconds = merged
}

// maxRunProbes bounds the search for an actor's run. Giving up only leaves the
// actor with two runs where one would do.
const maxRunProbes = 8

// joinRuns turns sightings into runs, in the order in which they start.
func (e *encoder) joinRuns(sightings []logEntry) {
	width := uint(bits.Len(uint(len(sightings))))
	e.runs = resized(e.runs, 1<<width+maxRunProbes)
	clear(e.runs)
	for i := range sightings {
		s := &sightings[i]
		role, _ := s.role()
		runs, at := e.record.Runs[role&1], event.Second(s.at)
		places := e.runs[spread(s.value+uint64(role)*math.MaxUint32)>>(64-width):][:maxRunProbes]
		place, run := findRun(places, runs, s.value)
		if run != nil && max(run.Last, at)-min(run.First, at) <= piece.MaxRun {
			run.First, run.Last = min(run.First, at), max(run.Last, at)
			continue
		}
		e.record.Runs[role&1] = append(runs, piece.Run{Actor: s.value, First: at, Last: at})
		*place = uint32(len(runs) + 1)
	}
}

// findRun returns the actor's latest run if it can, and where to note a new one.
func findRun(places []uint32, runs []piece.Run, actor uint64) (*uint32, *piece.Run) {
	for i, place := range places {
		if place == 0 {
			return &places[i], nil
		}
		if int(place) <= len(runs) && runs[place-1].Actor == actor {
			return &places[i], &runs[place-1]
		}
	}
	return &places[0], nil
}
