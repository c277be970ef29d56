package recovery

import (
	"cmp"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Resend is what a leader makes of a Handover. See package debt.
type Resend struct {
	Spans   []event.Span // to be accepted like a sender's
	LeftOut uint64       // events that the log may lack, and can't take
	// Outdated says that a restore, or a rebuild other than that of this very log, has come since. To take anything could undo that, or count events twice, so that needs an order.
	Outdated bool
	Amends   bool // its caps and policies are to be merged
}

// TakeHandover sorts the events that a log of some region held for this one, and declares a gap for those that are left out.
// shared reports whether this log has applied that very entry. The Handover is not usable while its names are awaited.
func (s *Stage) TakeHandover(of event.Region, h *shardpb.Handover, shared func(*shardpb.Held) bool) (r Resend, usable bool) {
	ours := &memory{oldest: s.Tip.Closed() - ledger.Millis(s.Cluster.MaxAge) - ledger.AgeSlack*2/3, settings: s.Cluster.Current(), tailNames: h.Numbers}
	ours.names = catalog.JoinNumbers(catalog.NumbersOf(ours.settings, 0, 0), s.names.ofLogZero)
	if s.awaitsNames(ours, h.Pairing.GetIncarnation()) {
		return r, false
	}
	p := s.Tip.Pairing()
	own, before, twin := p.Incarnation, p.Predecessor, p.TwinIncarnation
	if of != s.Region {
		own, before, twin = twin, p.TwinPredecessor, own
	}
	sameLog, sameTwin := h.Pairing.GetIncarnation() == own, h.Pairing.GetTwinIncarnation() == twin
	outdated := !sameTwin || !sameLog && h.Pairing.GetIncarnation() != before
	if h.Settings != s.settings || outdated && h.Order == nil {
		return Resend{Outdated: true}, true
	}
	if h.Order != nil {
		ours.spared, ours.byName = s.Applied.Dedupe().Outlined(), true
	}
	r.Amends = h.Register != nil && !outdated
	latest := s.Tip.Closed() + ledger.Millis(s.Cluster.MaxAhead) + ledger.AgeSlack
	var first int64 // commit time with events left out
	for _, e := range h.Entries {
		ours.declaredBy = event.Millis(e.Closed) + timing.Ahead
		if outdated && h.Numbers == nil { // as in TakeTail
			ours.declaredBy = min(ours.declaredBy, event.Millis(h.Confirmed)+timing.Ahead)
		}
		ours.leftOut = 0
		if ledger.EachSpan(e.Spans, func(span *event.Span) error {
			events, err := event.DecodeBlock(nil, span.Block)
			switch unfit := span.Latest > latest || e.Closed <= h.Order.GetCountedThrough(); {
			case err != nil || ledger.IsReservation(span) && unfit:
			case unfit:
				ours.leftOut += uint64(len(events))
			default:
				span.LostAt = event.Millis(e.Closed)
				r.Spans = append(r.Spans, ours.resendable(span, events)...)
			}
			return err
		}) != nil {
			return Resend{}, false
		}
		// A log starts over only once the twin has taken all that it can, and has declared the rest.
		drained := func() bool { return sameLog || h.Pairing.GetLeftOut() == 0 || !s.inGap(e.Closed) }
		had := sameTwin && h.Pairing.TwinForgot != shardpb.Loss_LOSS_EVENTS && (of != s.Region || e.Closed <= h.Confirmed) || of == s.Region && shared(e) && drained()
		if h.Order != nil { // a restore may have taken out what either region had confirmed, and leaves one of them its incarnation
			had = of == s.Region && sameLog && shared(e)
		}
		if ours.leftOut > 0 && !had {
			r.LeftOut += ours.leftOut
			if first = cmp.Or(first, e.Closed); !outdated { // a rebuild has declared its own gap
				s.GiveUp(first, e.Closed)
			}
		}
	}
	return r, true
}

func (m *memory) resendable(span *event.Span, events []event.Event) (spans []event.Span) {
	for i := range events {
		events[i].Origin = 0 // it may mark an echo
	}
	verdicts := m.sift(span, events, make([]dedupe.Verdict, len(events)))
	for from, to := range dedupe.Runs(verdicts) {
		if verdicts[from] != dedupe.Duplicate {
			part := span.Part(events, from, to)
			part.Reserved = true // it was let into its page once
			spans = append(spans, part)
		}
	}
	return spans
}

func (s *Stage) inGap(commit int64) bool {
	return slices.ContainsFunc(s.life.State().Gaps, func(g *apiv1.Gap) bool {
		return g.Region == s.Region.String() && g.AfterMs < commit && commit <= g.ThroughMs
	})
}

// GiveUp declares a gap for this region's commit times from first to last.
func (s *Stage) GiveUp(first, last int64) {
	s.life.Declare(gaps.Of(s.Region, event.Millis(first)-1, min(event.Millis(last), s.Tip.Closed()+timing.Ahead)))
}
