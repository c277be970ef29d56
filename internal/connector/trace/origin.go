package trace

import (
	"cmp"
	"iter"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// storedOrigin returns the time that an earlier run of this replay moved to Start, or own if no time gives what is stored.
//
// That run took the earliest record that it could read, and another release or mapping may read more or fewer. Under any
// other origin each event would have another time than its identity has in the cluster. The cluster keeps only digests,
// so the time of each record is tried: on a sample of the batches, and then on all.
func (l Load) storedOrigin(stored batches, entries iter.Seq2[entry, error], own event.Millis) (event.Millis, error) {
	sample, err := stored.sample(Load{Mapping: l.Mapping}.records(entries, byRecord, 0))
	if err != nil || sample.covered < len(stored) {
		return own, err
	}
	ruledOut := map[event.Millis]bool{}
	fits := func(origin event.Millis) (bool, error) {
		if origin > sample.limit || ruledOut[origin] || !sample.fits(func(t event.Millis) event.Millis { return l.shifted(t, origin) }) {
			return false, nil
		}
		ruledOut[origin] = true
		matching, _, err := stored.compare(l.records(entries, byRecord, origin))
		return matching == len(stored), err
	}
	if ok, err := fits(own); ok || err != nil {
		return own, err
	}
	for e, err := range entries {
		if err != nil {
			return own, err
		}
		if ok, err := fits(e.Time); ok || err != nil {
			return e.Time, err
		}
	}
	return own, nil
}

// sample is some stored batches, each with the file's events for its seqs at their own times.
type sample struct {
	batches batches
	events  [][]event.Event
	covered int          // how many of all the stored batches have a record for every seq
	limit   event.Millis // the origin is no later, since the first run stored nothing from before it
	scratch []event.Event
}

func (stored batches) sample(records iter.Seq2[Record, error]) (*sample, error) {
	s := new(sample)
	size := 0
	_, err := stored.cover(records, func(b storedBatch, events []event.Event) {
		s.covered++
		s.limit = max(s.limit, slices.MinFunc(events, func(a, b event.Event) int { return cmp.Compare(a.Time, b.Time) }).Time)
		if size < batchEvents {
			size += len(events)
			s.batches = append(s.batches, b)
			s.events = append(s.events, slices.Clone(events))
		}
	})
	return s, err
}

// fits reports whether the events give their batches' digests once their times are shifted.
func (s *sample) fits(shift func(event.Millis) event.Millis) bool {
	for i, b := range s.batches {
		s.scratch = append(s.scratch[:0], s.events[i]...)
		for j := range s.scratch {
			s.scratch[j].Time = shift(s.scratch[j].Time)
		}
		if !b.holds(s.scratch) {
			return false
		}
	}
	return true
}
