package control

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
)

// survey is what a leader has heard of the numbers that signals and products use. Its log can have lost a declaration
// only before its term, so one report from each range is enough, and a range that fails later holds nothing up.
type survey struct {
	from     event.Millis // the term's first commit time
	complete bool         // every range has reported, having read that far
	own      *registerpb.Numbers
	twin     *registerpb.Numbers // nil unless the twin's survey is complete
}

// inBothRegions returns nil until both surveys are complete.
func (s *survey) inBothRegions() *registerpb.Numbers {
	if !s.complete || s.twin == nil {
		return nil
	}
	return catalog.JoinNumbers(s.own, s.twin)
}

func (r *Registrar) surveyNumbers(commit event.Millis) {
	if s := &r.numbers; !s.complete && r.Self().Shard == register.Shard {
		s.from = cmp.Or(s.from, commit)
		s.complete = r.Readers.NumbersReported(s.from, r.Uptime())
	}
}

// HearNumbers takes a node's report, which may be nil.
func (r *Registrar) HearNumbers(numbers *registerpb.Numbers) {
	if numbers != nil {
		r.numbers.own = catalog.JoinNumbers(r.numbers.own, numbers)
	}
}

// HearTwinNumbers takes the twin's NumbersForTwin.
func (r *Registrar) HearTwinNumbers(numbers *registerpb.Numbers) { r.numbers.twin = numbers }

// NumbersForTwin returns a greeting's numbers.
func (r *Registrar) NumbersForTwin() *registerpb.Numbers {
	switch {
	case !r.numbers.complete:
		return nil
	case catalog.Lacks(r.Applied.Register().Catalog(), r.numbers.own, r.Cluster):
		return r.numbers.own
	}
	return new(registerpb.Numbers)
}
