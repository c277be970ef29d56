package sim

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// The judges excuse what a loss or an operator's false word can explain, and only until the regions agree again.

// A loss is one time that a region was wiped, restored or abandoned.
type loss struct {
	at   event.Millis // the true time
	kept event.Millis // the twin had the region's entries up to this commit time
}

func (g *region) noteLoss(kept event.Millis) {
	g.lost = append(g.lost, loss{g.run.Now(), kept})
	g.twinPrices = nil
}

// disorder is called when a zone may get two owners, and lets epochs go back until the regions have met.
func (r *run) disorder() {
	r.falseWord = true
	r.unsettle()
	r.prices.Disorder(r.Elapsed())
}

// unsettle has noteAgreement wait for a comparison of the regions that is later than now.
func (r *run) unsettle() { r.healthyAt = nil }

// noteAgreement ends those excuses once both regions have stayed healthy until a comparison found them equal.
func (r *run) noteAgreement() {
	east, west := r.regions[event.East], r.regions[event.West]
	if !east.unmended && !west.unmended && !r.prices.Disordered(r.Elapsed(), r.Elapsed()) {
		return
	}
	switch {
	case r.storm.unfinished > 0 || r.unhealthy() != nil:
		r.unsettle()
	case r.healthyAt == nil:
		r.healthyAt = &replica.Watermarks{east.closed(), west.closed()}
	case r.uncompared(*r.healthyAt) == nil && r.behind(*r.healthyAt) == nil:
		r.Note("the regions agree again")
		r.Reached["excuses ended"]++
		r.prices.Order(r.Elapsed())
		east.unmended = false
		west.unmended = false
	}
}
