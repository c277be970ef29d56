package window

import (
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

// A piece goes by cell, and the wheel by second. This is how a loader turns the one into the other.

// maxGathered is how many bytes of tallies a loader holds before it seals them all, even if pieces
// that it has yet to read add to the same seconds. One group of a piece may go beyond it.
const maxGathered = 32 << 20

// This fails to compile unless the sum of all small tallies fits a count of gathering.histogram.
const _ = uint32(2 * maxGathered / unsafe.Sizeof(layer.Small(0)) * layer.MaxSmall)

// runBytes is what a second's list grows by.
const runBytes = 512

// bySecond has a list for each of the wheel's seconds. It cuts their runs from whole pages, and
// uses them again: to take each from the arena would have a node's loaders queue for its lock.
type bySecond[T ~uint32 | ~uint64] struct {
	open    [wheelSeconds][]T   // each list's last run
	full    [wheelSeconds][][]T // and the others
	seconds []event.Second      // those whose lists aren't empty
	bytes   int64               // in the lists

	pages arena.Pad[T]
	spare [][]T
}

func (b *bySecond[T]) add(at event.Second, word T) {
	run := &b.open[uint64(at)%wheelSeconds]
	if len(*run) == cap(*run) {
		b.extend(at)
	}
	*run = append(*run, word)
}

func (b *bySecond[T]) extend(at event.Second) {
	i := uint64(at) % wheelSeconds
	if b.open[i] == nil {
		b.seconds = append(b.seconds, at)
	} else {
		b.full[i] = append(b.full[i], b.open[i])
	}
	if len(b.spare) == 0 {
		page := b.pages.AddPage()
		b.spare = slices.AppendSeq(b.spare, slices.Chunk(page, len(page)*runBytes/arena.PageBytes))
	}
	last := len(b.spare) - 1
	b.open[i], b.spare = b.spare[last][:0], b.spare[:last]
	arena.PrefetchAll(b.open[i][:cap(b.open[i])])
	b.bytes += runBytes
}

// drainAfter passes fn the runs of each second that is later than last, and empties that list.
func (b *bySecond[T]) drainAfter(last event.Second, fn func(at event.Second, runs [][]T)) {
	b.seconds = slices.DeleteFunc(b.seconds, func(at event.Second) bool {
		if at <= last {
			return false
		}
		i := uint64(at) % wheelSeconds
		runs := append(b.full[i], b.open[i])
		fn(at, runs)
		b.spare = append(b.spare, runs...)
		b.bytes -= int64(len(runs)) * runBytes
		b.open[i], b.full[i] = nil, runs[:0]
		return true
	})
}

// free gives the pages back. Every list must be empty.
func (b *bySecond[T]) free() {
	b.pages.Free()
	b.spare = b.spare[:0]
}

// gathering holds the tallies that have been read from pieces and are in no layer yet.
type gathering struct {
	small     [families]bySecond[layer.Small]
	large     [families]bySecond[uint64] // two words for each tally: its place, then its amount
	histogram layer.Histogram[uint32]
}

func (g *gathering) bytes() (total int64) {
	for f := range families {
		total += g.small[f].bytes + g.large[f].bytes
	}
	return total
}

func (g *gathering) free() {
	for f := range families {
		g.small[f].free()
		g.large[f].free()
	}
}

// gather sorts a group's amounts by second.
func (l *loader) gather(amounts *piece.Items) {
	const uncounted = uint64(piece.Echo | piece.Cents)
	newest, small := uint64(l.live.present+near), &l.small[countsFamily]
	values, times, tags := amounts.Values[:len(amounts.Cells)], amounts.Times[:len(amounts.Cells)], amounts.Tags[:len(amounts.Cells)]
	for i, cell := range amounts.Cells {
		slot, at := l.slots[cell%piece.GroupCells], event.Second(times[i])
		if tags[i]&uncounted != 0 || values[i]-1 >= layer.MaxSmall || newest-times[i] >= kept+near {
			l.gatherAny(slot, at, piece.Label(tags[i]), int64(values[i]))
			continue
		}
		run := &small.open[times[i]%wheelSeconds] // this is add, which is too long to be inlined
		if len(*run) == cap(*run) {
			small.extend(at)
		}
		*run = append(*run, layer.MakeSmall(uint32(slot)*event.Kinds+uint32(tags[i]%event.Kinds), uint32(values[i])))
	}
}

func (l *loader) gatherAny(slot Slot, at event.Second, label piece.Label, amount int64) {
	present, f := l.live.present, field(label.Field())
	if at <= present-kept || label.Origin().Echo() {
		return
	}
	if at > present+near {
		l.noteEarly(slot, at)
	}
	if t := (layer.Tally{Place: f.place(slot), Amount: amount}); l.live.onWheel(at) {
		l.large[f.family()].add(at, uint64(t.Place))
		l.large[f.family()].add(at, uint64(t.Amount))
	} else {
		waiting := &l.live.waitingFor(at).layers[f.family()]
		*waiting = append(*waiting, t)
	}
}

// noteEarly records that a cell has something beyond the seconds that are near.
func (l *loader) noteEarly(slot Slot, at event.Second) {
	entry := l.live.cells.entry(slot)
	entry.latest = max(entry.latest, uint32(at))
}

// seal puts all that has been gathered on the sheets.
func (l *loader) seal() { l.sealAfter(math.MinInt64) }

// sealAfter does the same for the seconds that are later than last.
func (l *loader) sealAfter(last event.Second) {
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	for f := range family(families) {
		places := f.places(len(l.live.cells.ids))
		l.small[f].drainAfter(last, func(at event.Second, runs [][]layer.Small) {
			l.write(at, f, l.sumSmall(c, runs, places))
		})
		l.large[f].drainAfter(last, func(at event.Second, runs [][]uint64) {
			c.tallies[0] = c.tallies[0][:0]
			for _, words := range runs {
				for i := 0; i < len(words); i += 2 {
					c.tallies[0] = append(c.tallies[0], layer.Tally{Place: uint32(words[i]), Amount: int64(words[i+1])})
				}
			}
			l.write(at, f, c.amounts.Sum(c.tallies[0], places))
		})
	}
}

// sumSmall adds up a list's tallies, in order of place.
func (g *gathering) sumSmall(c *scratch, runs [][]layer.Small, places int) []layer.Tally {
	n := (len(runs)-1)*len(runs[0]) + len(runs[len(runs)-1])
	if c.tallies[0] = c.tallies[0][:0]; layer.Few(n, places) {
		for _, some := range runs {
			for _, t := range some {
				c.tallies[0] = append(c.tallies[0], t.Tally())
			}
		}
		return c.amounts.Sum(c.tallies[0], places)
	}
	g.histogram.Begin(places)
	for i, some := range runs {
		arena.PrefetchAll(runs[min(i+1, len(runs)-1)])
		g.histogram.Add(some)
	}
	c.tallies[0] = g.histogram.Drain(c.tallies[0], min(n, places))
	return c.tallies[0]
}

// write puts a layer on its sheet, and adds any amounts to the windows. A whole load adds them only to the shortest that holds them: see widen.
func (l *loader) write(at event.Second, f family, tallies []layer.Tally) {
	l.giveWay()
	l.live.write(at, f, tallies)
	for w, length := range Lengths {
		if f != endsFamily && uint64(l.live.present-at) < uint64(length) {
			if l.live.addLayer(f, w, tallies, 1); !l.extending {
				return
			}
		}
	}
}

// sight takes in a group's runs. A run that began before the seconds that are near has no edges, so it needs only a stamp and a tally,
// unless the actor has a run that began within them. The others take the usual way.
func (l *loader) sight(role int, runs *piece.Items) {
	keys, lengths := resized(l.keys, len(runs.Cells)+1), resized(l.lengths, len(runs.Cells)+1)
	l.keys, l.lengths = keys, lengths
	present, n := l.live.present, 0
	for i, cell := range runs.Cells {
		last, length, s := event.Second(runs.Times[i]), event.Second(runs.Tags[i]), &keys[n]
		s.Actor, s.Slot, s.At = runs.Values[i], l.slots[cell%piece.GroupCells], uint32(last)
		lengths[n] = length
		if last-length > present-near || last > present+near {
			l.addRecent(*s, length)
		} else {
			n += oneIf[int](last > present-kept)
		}
	}
	for from := 0; from < n; from += roster.Batch {
		l.stamp(role, keys[from:min(from+roster.Batch, n)], lengths[from:])
	}
	if len(l.recent) > 0 {
		l.sightRecent(role)
	}
}

func (l *loader) stamp(role int, keys []sighting, lengths []event.Second) {
	live, present, states := l.live, l.live.present, l.live.cells.states.View()
	live.actors[role].Claim(keys, live.span(), &l.claims)
	// Most drivers are in the next piece too, whose tally cancels one that is still loose.
	loose := l.extending && role == drivers
	for i := range keys {
		s, seen := &keys[i], l.claims.Stamps[i]
		at, last := event.Second(s.At), never
		if !seen.New() {
			if last = lastOf(*seen, present); last-runOf(*seen) > present-near {
				l.addRecent(*s, lengths[i])
				continue
			} else if at <= last {
				continue
			}
			live.record(last, actorTally(s.Slot, role, -1))
		}
		if *seen = makeStamp(at, lengths[i]); loose {
			live.record(at, actorTally(s.Slot, role, 1))
		} else {
			l.small[endsFamily].add(at, layer.MakeSmall(uint32(s.Slot)<<1|uint32(role), 1))
		}
		distinct := &states.At(uint32(s.Slot)).distinct[role&1]
		for w := range distinct {
			distinct[w] += oneIf[uint32](present-at < Lengths[w]) - oneIf[uint32](present-last < Lengths[w])
		}
		live.cells.changed.add(s.Slot)
	}
}

func (l *loader) addRecent(last sighting, length event.Second) {
	if event.Second(last.At) > l.live.present+near {
		l.noteEarly(last.Slot, event.Second(last.At))
	}
	if first := last; length > 0 {
		first.At -= uint32(length)
		l.recent = append(l.recent, first)
	}
	l.recent = append(l.recent, last)
}

// sightRecent makes no driver a regular, whose stamp would be stale.
func (l *loader) sightRecent(role int) {
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	for sightings := range slices.Chunk(l.recent, roster.Batch) {
		b.again = b.again[:0]
		l.live.sight(b, role, sightings)
	}
	l.recent = l.recent[:0]
}
