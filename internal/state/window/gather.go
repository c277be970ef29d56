package window

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

// A piece goes by cell, and the wheel by second. This is how a loader turns the one into the other.

// bySecond has a list for each of the wheel's seconds. Most pieces fill only a few, so the lists' memory passes from one to the next.
type bySecond[T any] struct {
	lists   [wheelSeconds][]T
	seconds []event.Second // those with a list
	spare   [][]T
}

func (b *bySecond[T]) add(at event.Second, item T) {
	list := &b.lists[uint64(at)%wheelSeconds]
	if *list == nil {
		b.open(at)
	}
	*list = append(*list, item)
}

func (b *bySecond[T]) open(at event.Second) {
	if len(b.spare) == 0 {
		b.spare = append(b.spare, make([]T, 0, 16))
	}
	last := len(b.spare) - 1
	b.lists[uint64(at)%wheelSeconds] = b.spare[last]
	b.spare = b.spare[:last]
	b.seconds = append(b.seconds, at)
}

// drain yields every list, and empties it.
func (b *bySecond[T]) drain(yield func(event.Second, []T) bool) {
	for _, at := range slices.Backward(b.seconds) { // the first to open are the longest, and so are taken first again
		list := &b.lists[uint64(at)%wheelSeconds]
		yield(at, *list)
		b.spare = append(b.spare, (*list)[:0])
		*list = nil
	}
	b.seconds = b.seconds[:0]
}

// gathering has the tallies of the piece that is being read.
type gathering struct {
	small [families]bySecond[layer.Small]
	large [families]bySecond[layer.Tally]
	// maxSmall is the largest amount that the present group may add to small. A cell with groups to itself could overflow a Histogram, so it adds none.
	maxSmall uint64
}

// gather sorts a group's amounts by second.
func (l *loader) gather(amounts *piece.Items) {
	const uncounted = uint64(piece.Echo | piece.Cents)
	newest, small := uint64(l.live.present+near), &l.small[countsFamily]
	values, times, tags := amounts.Values[:len(amounts.Cells)], amounts.Times[:len(amounts.Cells)], amounts.Tags[:len(amounts.Cells)]
	for i, cell := range amounts.Cells {
		slot, at := l.slots[cell%piece.GroupCells], event.Second(times[i])
		if tags[i]&uncounted != 0 || values[i]-1 >= l.maxSmall || newest-times[i] >= kept+near {
			l.gatherAny(slot, at, piece.Label(tags[i]), int64(values[i]))
			continue
		}
		list := &small.lists[times[i]%wheelSeconds] // this is add, which is too long to be inlined
		if *list == nil {
			small.open(at)
		}
		*list = append(*list, layer.MakeSmall(uint32(slot)*event.Kinds+uint32(tags[i]%event.Kinds), uint32(values[i])))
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
		l.large[f.family()].add(at, t)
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

// seal puts what has been gathered on the sheets.
func (l *loader) seal() {
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	for f := range family(families) {
		places := f.places(len(l.live.cells.ids))
		for at, small := range l.small[f].drain {
			c.tallies[0] = c.events.SumSmall(c.tallies[0], small, places)
			l.write(at, f, c.tallies[0])
		}
		for at, tallies := range l.large[f].drain {
			l.write(at, f, c.amounts.Sum(tallies, places))
		}
	}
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
	loose := l.maxSmall == 0 || l.extending && role == drivers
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
