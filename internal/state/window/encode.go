package window

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// encoder turns some of the unsaved log into a piece. Memory goes by slot, and a piece by cell, so that any node can use it.
// A cell's rank is its place among the piece's. The fields are scratch space.
type encoder struct {
	floor  uint32
	cells  []CellKey // by rank
	ranks  []uint32  // by slot
	starts []uint32  // the first rank of each group, and then the end

	// next is by set and slot: at first how many entries the cell has, and later where its next goes in sorted.
	next   [piece.Sets][]uint32
	sorted [piece.Sets][]logEntry

	group  piece.Group
	joined []uint32 // by hash: one more than the place of an entry that a later one may join
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func encodeLog(log contents, ids []event.Cell, meta piece.Meta) *piece.Writer {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.floor = uint32(meta.Floor)
	e.survey(log, ids)
	entries := e.sort(log)
	w := piece.NewWriter(meta, 4*entries)
	var done [piece.Sets]uint32
	for i, from := range e.starts[:len(e.starts)-1] {
		cells := e.cells[from:e.starts[i+1]]
		e.group.Cells = e.group.Cells[:0]
		for _, key := range cells {
			e.group.Cells = append(e.group.Cells, key.Cell)
		}
		for set := range piece.Sets {
			end := e.next[set][cells[len(cells)-1].Index]
			e.fillItems(set, e.sorted[set][done[set]:end], from)
			done[set] = end
		}
		w.Add(&e.group)
	}
	return w
}

func resized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// survey ranks the cells, and divides them into groups.
func (e *encoder) survey(log contents, ids []event.Cell) {
	e.ranks = resized(e.ranks, len(ids))
	totals := e.ranks // until the ranks are known
	clear(totals)
	for set, chunks := range log {
		counts := resized(e.next[set], len(ids))
		clear(counts)
		for _, chunk := range chunks {
			for i := range chunk {
				counts[chunk[i].slot()]++
			}
		}
		for slot, n := range counts {
			totals[slot] += n
		}
		e.next[set] = counts
	}
	e.cells = resized(e.cells, len(ids)+1)
	n := 0
	for slot, total := range totals {
		e.cells[n].Index = uint32(slot)
		n += oneIf[int](total != 0)
	}
	e.cells = e.cells[:n]
	for i := range e.cells {
		e.cells[i].Cell = ids[e.cells[i].Index]
	}
	SortCells(e.cells)

	e.starts = e.starts[:0]
	cells, items := 0, 0
	for rank, key := range e.cells {
		more := int(totals[key.Index])
		if rank == 0 || !piece.Fits(cells, items, more) {
			e.starts, cells, items = append(e.starts, uint32(rank)), 0, 0
		}
		cells++
		items += more
		e.ranks[key.Index] = uint32(rank)
	}
	e.starts = append(e.starts, uint32(n))
}

// sort is the rest of a counting sort. It returns the number of entries.
func (e *encoder) sort(log contents) (entries int) {
	for set, next := range e.next {
		total := uint32(0)
		for _, key := range e.cells {
			next[key.Index], total = total, total+next[key.Index]
		}
		sorted := resized(e.sorted[set], int(total))
		clear(sorted) // brings it into the cache in order, for less than the scattered writes would
		for _, chunk := range log[set] {
			for i := range chunk {
				place := &next[chunk[i].slot()]
				sorted[*place] = chunk[i]
				*place++
			}
		}
		e.sorted[set] = sorted
		entries += len(sorted)
	}
	return entries
}

// fillItems gives the group, whose first cell has that rank, one of its sets. What is before the floor counts only in the totals.
func (e *encoder) fillItems(set int, entries []logEntry, first uint32) {
	items := &e.group.Items[set]
	switch set {
	case piece.Pings:
		items.Reset()
		for i := 0; i < len(entries); i += 2 {
			if entries[i].at >= e.floor {
				items.Add(int(e.ranks[entries[i].slot()]-first), entries[i].value, entries[i+1].value, 0)
			}
		}
		return
	case piece.Sums:
	case piece.Singles, piece.Fares:
		entries = e.joinAmounts(entries)
	default:
		entries = e.joinRuns(entries)
	}
	items.Resize(len(entries))
	cells, values, times, tags := items.Cells[:len(entries)], items.Values[:len(entries)], items.Times[:len(entries)], items.Tags[:len(entries)]
	for i := range entries {
		entry := &entries[i]
		cells[i], values[i], times[i], tags[i] = uint64(e.ranks[entry.slot()]-first), entry.value, uint64(entry.at), uint64(entry.length())
	}
}

// joinProbes bounds the search for an entry to join. Giving up only leaves two entries where one would do.
const joinProbes = 6

// beginJoin empties the table for so many entries, and returns the shift that makes a hash a place in it.
func (e *encoder) beginJoin(entries int) (shift uint) {
	width := uint(bits.Len(uint(entries))) + 2
	e.joined = resized(e.joined, 1<<width+joinProbes)
	clear(e.joined)
	return 64 - width
}

// joinAmounts adds up those of one cell, second and label.
func (e *encoder) joinAmounts(amounts []logEntry) []logEntry {
	shift, n := e.beginJoin(len(amounts)), uint32(0)
next:
	for _, amount := range amounts {
		if amount.at < e.floor {
			amount.at = e.floor - 1
		}
		at := spread(uint64(amount.tag)<<32|uint64(amount.at)) >> (shift % 64)
		for end := at + joinProbes; at < end && e.joined[at] != 0; at++ {
			if other := &amounts[e.joined[at]-1]; other.tag == amount.tag && other.at == amount.at {
				other.value += amount.value
				continue next
			}
		}
		amounts[n] = amount
		n++
		e.joined[at] = n
	}
	return amounts[:n]
}

// joinRuns makes one run of an actor's that lie close together, and drops those that end before the floor.
// In whatever order its sightings came, an actor is left with its first run and one for each minute, which is what its sender is charged for.
func (e *encoder) joinRuns(runs []logEntry) []logEntry {
	shift, n := e.beginJoin(len(runs)), uint32(0)
next:
	for _, run := range runs {
		if run.at < e.floor {
			continue
		}
		hash := spread(run.value ^ uint64(run.slot())<<38)
		var at uint64
		for byMinute := range 2 {
			at = hash >> (shift % 64)
			end := at + joinProbes
			for ; at < end && e.joined[at] != 0; at++ {
				if other := &runs[e.joined[at]-1]; other.value == run.value && other.slot() == run.slot() {
					if other.join(run) {
						continue next
					} else if byMinute == 0 {
						break
					}
				}
			}
			if at < end && e.joined[at] == 0 {
				break
			}
			hash = spread(hash ^ uint64(run.at/piece.MaxRun))
		}
		runs[n] = run
		n++
		e.joined[at] = n
	}
	return runs[:n]
}

// join widens a run to take in another, unless it would be too long.
func (e *logEntry) join(run logEntry) bool {
	first, last := min(run.at-run.length(), e.at-e.length()), max(run.at, e.at)
	if last-first > piece.MaxRun {
		return false
	}
	e.at, e.tag = last, e.tag-e.length()+last-first
	return true
}
