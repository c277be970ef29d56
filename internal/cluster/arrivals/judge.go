package arrivals

import (
	"slices"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// Rates are compared over windows of 30 s, each made of three slices. All lengths are in steps.
	slice, window = 2, 6
	// A kind's usual rate is its median slice: of the last 2 minutes before a fall, or of the last 30 if that is lower.
	nearSpan, farSpan = 2 * stepsPerMinute, 30 * stepsPerMinute
	// Where only minutes are kept, a short burst may seem to fill two of them. There this takes the place of nearSpan.
	coarseSpan = 6 * stepsPerMinute
	// A fall is to a third or less, and by at least so many events in a window, so that chance can't explain it.
	fallFactor, leastFall = 3, 20
	// A kind with fewer events than this in a usual window is too rare to show that the others go on.
	leastWitness = 6
	// A region's events are judged only while the logs have them up to so many steps ago.
	maxLag = 3
)

// Fall is a kind of event that has stopped, or fallen sharply, while others go on.
type Fall struct {
	Kind  event.Kind
	Since event.Millis
	// Rate and Usual are in events a second.
	Rate, Usual float64
	// OwnOnly says that the rates are those of this region's senders, and not of both regions'.
	OwnOnly bool
}

// Judge finds the falls in the reports of a region's log replicas. It finds none unless every one of the shards is up to date.
//
// It looks at both regions' events together, which prices go by, and then at this region's alone, which are all that
// it has in a cut. A feed that has only moved to the other region is no fall.
func Judge(reports []*pb.Arrivals, shards int, now event.Millis) (falls []Fall) {
	own, twin := make(origin, shards), make(origin, shards)
	for _, r := range reports {
		if int(r.Shard) < shards {
			own[r.Shard] = append(own[r.Shard], r.Own)
			twin[r.Shard] = append(twin[r.Shard], r.Twin)
		}
	}
	last := own.lastWholeStep()
	if shards == 0 || last < stepOf(now)-maxLag {
		return nil
	}
	twinAge := max(last-twin.lastWholeStep(), 0)
	linked := twinAge < maxLag
	if linked {
		last -= twinAge
		twinAge = 0
	}
	here, there := own.through(last), twin.through(last)
	both := newTraffic()
	for kind := range both {
		if linked {
			both[kind] = slices.Clone(here[kind]).join(there[kind], plus)
		}
	}
	for kind := range event.Kind(len(here)) {
		f := both.findFall(kind)
		ownOnly := f == nil
		if ownOnly {
			f = here.findFall(kind)
		}
		if f == nil || ownOnly && there[kind].takesUp(f, int(twinAge)) {
			continue
		}
		const sliceSeconds, windowSeconds = slice * stepMs / 1000, window * stepMs / 1000
		falls = append(falls, Fall{Kind: kind, Since: event.Millis((last + 1 - int64(f.age)) * stepMs),
			Rate: f.latest / sliceSeconds, Usual: f.usual / windowSeconds, OwnOnly: ownOnly})
	}
	return falls
}

type fall struct {
	age    int     // how many steps it has lasted
	usual  float64 // events in a window before it
	latest float64 // events in the latest slice
}

// findFall looks for a moment since which every window of a kind has been far below the kind's usual, allowing for any fall in the other kinds.
// The usual rate is that before the moment, so a fall is found for as long as the series reaches back, and a slow decline never is.
func (t traffic) findFall(kind event.Kind) (found *fall) {
	s := t[kind]
	if len(s) == 0 {
		return nil
	}
	var busiest float64 // the fullest window since the moment
	highest := slices.Max(s) * window
	for age := window; age < len(s); age++ {
		busiest = max(busiest, s.sum(age-window, window))
		needed := fallFactor*busiest + leastFall
		if needed > highest {
			break
		}
		if !s.steady(age) || s.sum(age, nearSpan) < needed/2 {
			continue
		}
		run := t.runBefore(age)
		if usual := s.usual(age, run); usual >= needed && usual*t.othersGoOn(kind, age, run) >= needed {
			found = &fall{age, usual, s.sum(0, slice)}
		}
	}
	// The first window may begin with some usual steps, which are no part of the fall.
	for found != nil && found.age > slice && s[found.age-1]*window*fallFactor > found.usual {
		found.age--
	}
	return found
}

// runBefore returns for how many steps before an age there had been events of some kind in every slice, up to nearSpan.
func (t traffic) runBefore(age int) (steps int) {
	limit := nearSpan
	if age+nearSpan > keptSteps {
		limit = coarseSpan
	}
	for steps < limit && slices.ContainsFunc(t, func(s series) bool { return s.sum(age+steps, slice) > 0 }) {
		steps += slice
	}
	return steps
}

// steady reports whether each slice of the window before an age has events.
func (s series) steady(age int) bool {
	return s.sum(age, slice) > 0 && s.sum(age+slice, slice) > 0 && s.sum(age+2*slice, slice) > 0
}

// usual returns the events in a usual window before an age. The near median is zero for a kind
// that comes in bursts, such as a file. The far one keeps the end of a rush from being a fall.
func (s series) usual(age, run int) float64 {
	var near, far []float64
	for back := 0; back < farSpan; back += slice {
		events := s.sum(age+back, slice)
		if back < run {
			near = append(near, events)
		}
		if events > 0 {
			far = append(far, events)
		}
	}
	return min(lowMedian(near), lowMedian(far)) * window / slice
}

func lowMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// othersGoOn returns the largest share of its usual rate, up to 1, that another kind still has. That kind must have
// events in each of the last three slices, since one that catches up after an outage has them only in the last.
func (t traffic) othersGoOn(kind event.Kind, age, run int) (share float64) {
	for other, s := range t {
		if !s.steady(0) || event.Kind(other) == kind {
			continue
		}
		if usual := s.usual(age, run); usual >= leastWitness {
			share = max(share, min(s.sum(0, window)/usual, 1))
		}
	}
	return share
}

// takesUp reports whether the twin's series, which is known from an age back, rose by a good part of a fall just after it.
func (s series) takesUp(f *fall, knownFrom int) bool {
	after := max(f.age-2*window, knownFrom)
	if after >= f.age {
		return false
	}
	before := min(s.sum(f.age, window), s.sum(f.age+window, window))
	return s.sum(after, window)-before >= f.usual/3
}
