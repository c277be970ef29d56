// Package traffic makes the benchmark's events.
//
// Every event is a pure function of a Spec and a Schedule. So any number of
// machines can each send a share without talking to one another, and the
// recount can make all the events again instead of storing billions of them.
package traffic

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The standard load, at scale 1.
const (
	StandardRate    = 2_000_000
	StandardCells   = 3_000_000
	StandardSources = 200
)

// Limits of a Spec.
const (
	minCells   = 2 * hottestChecked // of a city
	maxCells   = 300_000_000
	maxSources = 100_000
	maxParts   = 1000
)

// Spec is what is fixed before the first event.
type Spec struct {
	Seed     uint64
	Shape    string
	Rate     float64 // events a second, over both regions
	PeakRate float64 // the highest that the cities are laid out for, if it is above Rate
	Cells    int     // there are as many drivers, and 40 riders for every 3
	Sources  int
	Products int          // besides the default one
	Signals  float64      // the share of the ordinary events that are turned into signals'
	Parts    int          // machines that share the sending
	Stadium  bool         // the concert's crowd is spread over stadiumCells
	From     event.Millis // the time of the first events; in the past, to fill the windows
}

// Never stands for a time that isn't known yet.
const Never = event.Millis(math.MaxInt64 >> 20)

// Schedule is what is settled as the run goes. A change must concern only
// events that are not due yet.
type Schedule struct {
	Start   event.Millis // of the measurement and the probes
	End     event.Millis
	Crowd   event.Millis // when the concert begins
	Changes []RateChange // in order of time
}

// RateChange sets the rate to a multiple of Spec.Rate.
type RateChange struct {
	At     event.Millis
	Factor float64
}

// Factor returns the multiple of Spec.Rate that is due at t.
func (s *Schedule) Factor(t event.Millis) float64 {
	for _, change := range slices.Backward(s.Changes) {
		if change.At <= t {
			return change.Factor
		}
	}
	return 1
}

// Traffic is all the events of one run. It is safe for concurrent use.
type Traffic struct {
	Spec
	*Map
	shape    Shape
	sources  []*Source
	probers  []*Prober
	schedule atomic.Pointer[Schedule]
}

// New lays out the cells, people and sources of a run that has no Start yet.
func New(spec Spec) (*Traffic, error) {
	shape, ok := shapes[spec.Shape]
	switch {
	case !ok:
		return nil, fmt.Errorf("unknown shape %q: use one of %v", spec.Shape, Shapes())
	case spec.Cells < minCells || spec.Cells > maxCells:
		return nil, fmt.Errorf("there must be %d to %d cells, not %d", minCells, maxCells, spec.Cells)
	case spec.Parts < 1 || spec.Parts > maxParts || spec.Parts > 1 && spec.Parts%2 == 1:
		return nil, fmt.Errorf("there must be 1 part or an even number up to %d, half for each region", maxParts)
	case spec.Sources < max(4, spec.Parts) || spec.Sources > maxSources || spec.Sources%2 == 1:
		return nil, fmt.Errorf("there must be an even number of sources, from %d to %d", max(4, spec.Parts), maxSources)
	case !(spec.Signals >= 0 && spec.Signals <= 1):
		return nil, fmt.Errorf("the share of signals must be from 0 to 1, not %v", spec.Signals)
	case !(spec.Rate > 0):
		return nil, fmt.Errorf("the rate must be positive, not %v", spec.Rate)
	case spec.Cells/spec.cities() > maxCityCells:
		return nil, fmt.Errorf("at this rate there may be at most %d cells, not %d", maxCityCells*spec.cities(), spec.Cells)
	}
	t := &Traffic{Spec: spec, Map: newMap(spec.Seed, spec.Cells, spec.cities(), shape), shape: shape}
	t.Reschedule(Schedule{Start: Never, End: Never, Crowd: Never})
	t.addSources()
	t.addProbers()
	return t, nil
}

// Schedule returns the schedule now in force, which must not be changed.
func (t *Traffic) Schedule() *Schedule { return t.schedule.Load() }

// Reschedule replaces the schedule.
func (t *Traffic) Reschedule(s Schedule) { t.schedule.Store(&s) }

// Name is unique to the run, so that its sources never clash with another's.
func (t *Traffic) Name() string { return fmt.Sprintf("b%08x", uint32(hash(t.Seed, uint64(t.From)))) }

// SourcesOf returns the sources that a part sends. With more parts than one,
// the even ones send to the east and the odd ones to the west.
func (t *Traffic) SourcesOf(part int) []*Source {
	return slices.DeleteFunc(slices.Clone(t.sources), func(s *Source) bool { return s.Index%t.Parts != part })
}

// ProbersOf returns the probers that a part runs, one for each of its regions.
func (t *Traffic) ProbersOf(part int) []*Prober {
	return slices.DeleteFunc(slices.Clone(t.probers), func(p *Prober) bool { return p.index%t.Parts != part })
}

// Ticks is the ticks of a source from First to Last, both included.
type Ticks struct{ First, Last int64 }

// Replay returns every event up to the schedule's End, but for the ticks that
// each source skipped, in groups that have no actor in common. A group passes
// its events to visit in slices that it then reuses.
func (t *Traffic) Replay(skipped map[int][]Ticks) (groups []func(visit func([]event.Event))) {
	for fleet := range slices.Chunk(t.sources, 2) {
		groups = append(groups, func(visit func([]event.Event)) {
			for _, s := range fleet {
				s.replay(skipped[s.Index], visit)
			}
		})
	}
	for _, p := range t.probers {
		groups = append(groups, p.replay)
	}
	return groups
}

// Product draws one: the default for half of all people, and the others alike.
func (t *Traffic) Product(random uint64) event.Product {
	if t.Products == 0 || random&1 == 0 {
		return 0
	}
	return event.Product(1 + below(random, uint64(t.Products)))
}

// Checked returns the cells to recount: the hottest, samples of the warm and
// the cold, for each product; the concert's; and samples of the probes'.
func (t *Traffic) Checked() []event.Cell {
	cells := t.venue()
	for product := range event.Product(t.Products + 1) {
		for _, cell := range t.sample {
			cells = append(cells, cell.For(product))
		}
	}
	for _, p := range t.probers {
		cells = append(cells, p.Watched...)
		for i := range int64(max(1, 100/len(t.probers))) {
			_, burst := p.Burst(i * 7)
			cells = append(cells, burst[0].Cell)
		}
	}
	slices.SortFunc(cells, cmp.Compare)
	return slices.Compact(cells)
}

// Time converts a time in events to one on the clock.
func Time(t event.Millis) time.Time { return time.UnixMilli(int64(t)) }

// Millis is the inverse of Time.
func Millis(t time.Time) event.Millis { return event.Millis(t.UnixMilli()) }
