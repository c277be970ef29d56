package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// What the overload scenario has too much of.
const (
	OfReads  = "reads"
	OfEvents = "events"
)

const (
	// A ramp multiplies the load by rampGain in each slot, until under heldShare of it is served in time.
	rampGain, heldShare, maxRampSteps = 1.25, 0.97, 40
	// One slot can miss the checkpoints. A capacity that isn't held again is lowered by half a step, up to maxRetreats times.
	maxRetreats = 4
	// After an excess, the first slot is for recovering and the others must be steady.
	recoverySlots = 3
)

// Excess configures the overload scenario. A flood uses only Factors, which multiply the run's own reads.
type Excess struct {
	Of      []string  `json:"of,omitempty"`      // OfReads, OfEvents or both
	Factors []float64 `json:"factors,omitempty"` // multiples of the capacity, each offered for Load.FaultFor
	// The capacities, a second over both regions. A ramp finds one that is zero.
	Reads  float64 `json:"read_capacity,omitempty"`
	Events float64 `json:"event_capacity,omitempty"`
}

func (c *Config) checkExcess() error {
	switch e := c.Excess; {
	case !c.impatient():
		return nil
	case c.Parts > 1 || c.Reads == 0:
		return fmt.Errorf("%s runs on one machine, and needs reads", c.Scenario)
	case c.FaultFor < worstOf:
		return errors.New("an overload or a flood must last 10s or more")
	case c.Scenario == Overload && len(e.Of) == 0 || slices.ContainsFunc(e.Of, func(of string) bool { return of != OfReads && of != OfEvents }):
		return errors.New("--excess-of takes reads, events or both")
	case len(e.Factors) == 0 || slices.ContainsFunc(e.Factors, func(f float64) bool { return !(f > 0) }) || e.Reads < 0 || e.Events < 0:
		return errors.New("--excess and the capacities must be positive")
	}
	return nil
}

// Tally is what was due in one slot of the overload scenario, and what became of it.
type Tally struct {
	Events, Acked   [2]uint64 // by region; Acked counts only acks within giveUpAfter
	Reads, Answered uint64
	Prompt          uint64 // reads answered within giveUpAfter
	Asked, Cells    uint64 // cells in the reads, and in the answers
	Partial         uint64 // answers
}

func (t *Tally) add(u Tally) {
	for region := range t.Events {
		t.Events[region] += u.Events[region]
		t.Acked[region] += u.Acked[region]
	}
	t.Reads += u.Reads
	t.Answered += u.Answered
	t.Prompt += u.Prompt
	t.Asked += u.Asked
	t.Cells += u.Cells
	t.Partial += u.Partial
}

func (t Tally) acked() float64 { return float64(t.Acked[0] + t.Acked[1]) }

// held reports whether nearly all of the load was served in time. Wide reads are too few to show in the count of reads.
func (t Tally) held() bool {
	return t.acked() >= heldShare*float64(t.Events[0]+t.Events[1]) && float64(t.Prompt) >= heldShare*float64(t.Reads) &&
		float64(t.Cells) >= heldShare*float64(t.Asked) && t.Partial == 0
}

// Slots is a run of slots, of which To is not one.
type Slots struct{ From, To int }

func (s Slots) seconds() float64 { return float64(s.To-s.From) * slotLength.Seconds() }

// Trial is one excess, with the stretch at capacity before it.
type Trial struct {
	Of             string
	Factor         float64
	Before, During Slots
}

// afterwards returns the slots in which the cluster must have recovered.
func (t Trial) afterwards() Slots { return Slots{t.During.To + 1, t.During.To + recoverySlots} }

// Trials is the part of a Record that the overload and flood scenarios add.
type Trials struct {
	List    []Trial
	Tallies []Tally // by slot
}

func (t *Trials) sum(s Slots) (sum Tally) {
	for i := max(s.From, 0); i < min(s.To, len(t.Tallies)); i++ {
		sum.add(t.Tallies[i])
	}
	return sum
}

// pace is a slot's load, as multiples of the run's own.
type pace struct{ events, reads float64 }

var ownPace = pace{1, 1}

// playOverload offers too many reads, and then too many events.
func (r *run) playOverload(ctx context.Context) error {
	defer collectLessOften()()
	for _, of := range r.Excess.Of {
		times := func(factor float64) pace { return pace{factor, 1} }
		capacity := r.Excess.Events / r.rate()
		if of == OfReads {
			times = func(factor float64) pace { return pace{1, factor} }
			capacity = r.Excess.Reads / r.readRate()
		}
		ramped := capacity == 0
		if ramped {
			if capacity = r.ramp(ctx, times); capacity == 0 {
				return errors.New("the cluster held no more than the run's own load: lower --scale")
			}
			r.offer(ctx, ownPace, recoverySlots)
			r.awaitLevel(ctx, 0, patience)
		}
		for i, factor := range r.Excess.Factors {
			if of == OfEvents { // a shard's intake grows by steps
				r.offer(ctx, times(math.Sqrt(capacity)), 1)
				r.offer(ctx, times(capacity), 1)
			}
			trial := Trial{Of: of, Factor: factor}
			trial.Before = r.offer(ctx, times(capacity), int(worstOf/slotLength))
			for tries := 0; ramped && i == 0 && tries < maxRetreats && !r.holding(trial.Before) && ctx.Err() == nil; tries++ {
				capacity /= math.Sqrt(rampGain)
				r.offer(ctx, times(capacity), 1)
				trial.Before = r.offer(ctx, times(capacity), int(worstOf/slotLength))
			}
			trial.During = r.offer(ctx, times(capacity*factor), int(r.FaultFor/slotLength))
			r.offer(ctx, ownPace, recoverySlots)
			r.note(func(record *Record) { record.Trials.List = append(record.Trials.List, trial) })
		}
	}
	return nil
}

// holding reports whether a stretch that is about to end will count as held in the report.
func (r *run) holding(s Slots) bool {
	t := r.tallied(s)
	return t.acked() >= heldShare*float64(t.Events[0]+t.Events[1]) && float64(t.Answered) >= heldShare*float64(t.Reads)
}

// ramp returns the greatest factor at which the load was held, or zero.
// A step's outcome is known only during the next, so it goes one step too far.
func (r *run) ramp(ctx context.Context, times func(float64) pace) (held float64) {
	factor := rampGain
	for step := r.offer(ctx, times(factor), 1); factor < math.Pow(rampGain, maxRampSteps) && ctx.Err() == nil; factor *= rampGain {
		next := r.offer(ctx, times(factor*rampGain), 1)
		if !r.tallied(step).held() {
			break
		}
		held, step = factor, next
	}
	return held
}

// offer sets the load of the next slots that have none yet, and returns shortly before they end.
func (r *run) offer(ctx context.Context, p pace, slots int) (span Slots) {
	r.note(func(*Record) {
		for soonest := int((time.Since(r.start()) + notice) / slotLength); len(r.paces) <= soonest; {
			r.paces = append(r.paces, ownPace)
		}
		span = Slots{len(r.paces), len(r.paces) + slots}
		r.paces = append(r.paces, slices.Repeat([]pace{p}, slots)...)
	})
	s := *r.traffic.Schedule()
	s.Changes = append(slices.Clip(s.Changes), traffic.RateChange{At: traffic.Millis(r.slotStart(span.From)), Factor: p.events})
	r.traffic.Reschedule(s)
	for slot := span.From; slot < span.To; slot++ {
		sleepUntil(ctx, r.slotStart(slot+1).Add(-2*notice))
		t, seconds := r.tallied(Slots{slot - 1, slot}), slotLength.Seconds()
		r.say("from %3.0f s: of %.0f events/s, %.0f + %.0f acknowledged in time; of %.0f reads/s, %.0f answered (%.0f cells/s), %d partial", float64(slot-1)*seconds,
			float64(t.Events[0]+t.Events[1])/seconds, float64(t.Acked[0])/seconds, float64(t.Acked[1])/seconds,
			float64(t.Reads)/seconds, float64(t.Answered)/seconds, float64(t.Cells)/seconds, t.Partial)
	}
	return span
}

func (r *run) slotStart(slot int) time.Time { return r.start().Add(time.Duration(slot) * slotLength) }

// paceAt returns the load at a moment.
func (r *run) paceAt(t time.Time) pace {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slot := int(t.Sub(r.start()) / slotLength); !t.Before(r.start()) && slot < len(r.paces) {
		return r.paces[slot]
	}
	return ownPace
}

// tally counts something that was due then.
func (r *run) tally(due time.Time, t Tally) {
	if due.Before(r.start()) {
		return
	}
	slot := int(due.Sub(r.start()) / slotLength)
	r.note(func(record *Record) {
		for len(record.Trials.Tallies) <= slot {
			record.Trials.Tallies = append(record.Trials.Tallies, Tally{})
		}
		record.Trials.Tallies[slot].add(t)
	})
}

func (r *run) tallied(s Slots) (t Tally) {
	r.note(func(record *Record) { t = record.Trials.sum(s) })
	return t
}
