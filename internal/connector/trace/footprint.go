package trace

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// MaxListed is the most events of one file that are marked one by one. See journal/repeated-records.md.
const MaxListed = 50_000

// second is one kind of event in one second. A replay's events are all in second 0, since a trace can span years.
type second struct {
	kind event.Kind
	unix int64
}

// spot is a second in one zone. Equal events have equal spots.
type spot struct {
	second
	zone event.Cell
}

// footprint is what Check keeps of a file's events, so that files which share some can find each other.
type footprint struct {
	replay     bool
	spots      map[spot]int  // how many events each has
	head, tail []event.Event // the first MaxListed/2, and at least as many of the last
	digest     uint64        // of all the events, in any order
}

func newFootprint(replay bool) *footprint {
	return &footprint{replay: replay, spots: map[spot]int{}}
}

func (f *footprint) spotOf(e event.Event) spot {
	if f.replay {
		e.Time = 0
	}
	return spot{second{e.Kind, int64(e.Time / 1000)}, e.Cell.Zone()}
}

func (f *footprint) add(e event.Event) {
	f.spots[f.spotOf(e)]++
	f.digest += uint64(event.Summarize(0, []event.Event{e}).Digest)<<32 + uint64(event.Summarize(1, []event.Event{e}).Digest)
	if len(f.head) < MaxListed/2 {
		f.head = append(f.head, e)
		return
	}
	if len(f.tail) == MaxListed {
		f.tail = slices.Delete(f.tail, 0, MaxListed/2)
	}
	f.tail = append(f.tail, e)
}

// since returns the spots from some time on, earliest first. A replay gives its events new times, so it has all.
func (f *footprint) since(t event.Millis) []spot {
	spots := slices.DeleteFunc(slices.Collect(maps.Keys(f.spots)), func(s spot) bool { return !f.replay && s.unix < int64(t/1000) })
	slices.SortFunc(spots, func(a, b spot) int { return cmp.Compare(a.unix, b.unix) })
	return spots
}

// listing is the events that are marked one by one, and the seconds of the others.
type listing struct {
	events   []event.Event
	unlisted map[second]int
}

// list divides the events of some spots, which are earliest first. If there are over most, it lists only the first and last second,
// which a file shares with its neighbours if a larger one was split. If those have over most too, it lists none.
func (f *footprint) list(spots []spot, most int) listing {
	all, total := map[second]int{}, 0
	for _, s := range spots {
		all[s.second] += f.spots[s]
		total += f.spots[s]
	}
	var listed []event.Event
	unlisted := maps.Clone(all)
	for _, e := range slices.Concat(f.head, f.tail) {
		s := f.spotOf(e).second
		if unlisted[s] > 0 && (total <= most || s.unix == spots[0].unix || s.unix == spots[len(spots)-1].unix) {
			listed = append(listed, e)
			unlisted[s]--
		}
	}
	maps.DeleteFunc(unlisted, func(_ second, left int) bool { return left == 0 })
	listed = slices.DeleteFunc(listed, func(e event.Event) bool { return unlisted[f.spotOf(e).second] > 0 })
	if len(listed) > most {
		return listing{unlisted: all}
	}
	return listing{listed, unlisted}
}
