package digest

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
)

// maxOpenMarks bounds the marks that some log has reached and another hasn't, as in a cut.
const maxOpenMarks = 8

// Meter follows one copy of a range. A mark's digest is what the range was loaded
// with, and what each shard had fed it from each region on reaching that mark.
//
// An event that both regions took counts in Both when the twin's copy does. If the
// copies lie either side of a mark, the regions' Both differ there, and rightly.
// But then one region's changes by the next mark, provided that the other merged
// up to the first in time. A sample is settled if it shows no sign of either.
type Meter struct {
	id     event.Range
	region event.Region
	loaded Sum
	fed    []Sum   // by shard
	open   []tally // in order of mark
	last   tally   // the latest that was completed
}

type tally struct {
	mark     event.Millis
	sum      Sum
	parts    int          // two for each shard complete it
	mergedBy event.Millis // our commit time by which the twin's logs were merged up to the mark
}

// Step is one stretch of a shard's log, as a range applied it.
type Step struct {
	Shard event.Shard
	// How far the range had read what each region committed, before and after.
	From, To [2]event.Millis
	All      Sum
	Late     Sum // of the events that were committed from MarkAfter(From) on
}

// NewMeter starts from the digest of a range's checkpoint.
func NewMeter(id event.Range, region event.Region, shards int, loaded Sum) *Meter {
	return &Meter{id: id, region: region, loaded: loaded, fed: make([]Sum, shards)}
}

// Extend is for a range that now reads so many logs.
func (m *Meter) Extend(shards int) { m.fed = append(m.fed, make([]Sum, shards-len(m.fed))...) }

// Take adds a step, and returns a sample if that completes one.
func (m *Meter) Take(s Step) (sample *digestpb.Sample) {
	m.fed[s.Shard].Add(s.All)
	for origin := range event.Region(2) {
		mark := MarkAfter(s.From[origin])
		if s.To[origin] < mark {
			continue
		}
		i, found := slices.BinarySearchFunc(m.open, mark, func(t tally, mark event.Millis) int { return cmp.Compare(t.mark, mark) })
		if !found {
			m.open = slices.Insert(m.open, i, tally{mark: mark, sum: m.loaded})
		}
		t := &m.open[i]
		t.sum.Add(m.fed[s.Shard].minus(s.Late).From(origin, m.region))
		if t.parts++; origin != m.region {
			t.mergedBy = max(t.mergedBy, s.To[m.region])
		}
		if t.parts == 2*len(m.fed) {
			sample, m.last = m.sample(*t), *t
			m.open = slices.Delete(m.open, 0, i+1)
		}
		m.open = slices.Delete(m.open, 0, max(0, len(m.open)-maxOpenMarks))
	}
	return sample
}

// sample returns nil unless the mark before t's was completed too.
func (m *Meter) sample(t tally) *digestpb.Sample {
	if m.last.mark != t.mark-Period {
		return nil
	}
	return &digestpb.Sample{Range: uint32(m.id), MarkMs: int64(t.mark), East: t.sum[event.East], West: t.sum[event.West],
		Both: t.sum[Both], Settled: t.sum[Both] == m.last.sum[Both] && m.last.mergedBy <= t.mark}
}
