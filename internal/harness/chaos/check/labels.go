package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// timedTerms are one rule's: its own, or each arm's, and when they hold.
type timedTerms struct {
	record.Rule
	arms []terms
}

func timedTermsOf(r record.Rule) *timedTerms {
	own := terms{cmp.Or(hundredths(r.Max), ceilingPrice), cmp.Or(hundredths(r.Step), maxStep), cmp.Or(r.Cushion, cushion), hundredths(r.Deadband),
		cmp.Or(hundredths(r.Tick), tenth), max(hundredths(r.Min), floorPrice), hundredths(r.Smoothing), r.Target, r.Label}
	if r.Switchback == nil {
		return &timedTerms{r, []terms{own}}
	}
	t := &timedTerms{Rule: r}
	for _, given := range r.Switchback.Arms {
		arm := own
		arm.label, arm.max = given.Label, cmp.Or(hundredths(given.Max), own.max)
		t.arms = append(t.arms, arm)
	}
	return t
}

// termsOf returns all that a cell has at one time or another.
func (p *policyState) termsOf(cell string) (all []terms) {
	for _, t := range p.cells[cell] {
		if all = append(all, t.arms...); t.FromMS == 0 && t.UntilMS == 0 {
			return all
		}
	}
	return append(all, defaultTerms)
}

func (p *policyState) termsAt(cell string, ms int64) terms {
	for _, t := range p.cells[cell] {
		if ms < t.FromMS || t.UntilMS != 0 && ms >= t.UntilMS {
			continue
		} else if t.Switchback == nil {
			return t.arms[0]
		}
		hash := sha256.Sum256(fmt.Appendf(nil, "%d:%d", t.Switchback.Seed, ms/t.Switchback.EveryMS))
		return t.arms[binary.BigEndian.Uint64(hash[:8])%uint64(len(t.arms))]
	}
	return defaultTerms
}

// termsFor returns those of a publication's date, and of the earlier dates from which a log may have postponed it.
func (p *policyState) termsFor(got record.Multiplier) (all []terms) {
	const longestPostponementMS = 4000
	if all = p.termsOf(got.Cell); len(all) == 1 || got.PublishedMS == 0 {
		return all
	}
	all = nil
	for ms := got.PublishedMS; ms >= got.PublishedMS-longestPostponementMS; ms -= grain.Milliseconds() {
		all = append(all, p.termsAt(got.Cell, ms))
	}
	return slices.Compact(all)
}

func publishedLabel(m record.Multiplier) string { return *cmp.Or(m.PublishedLabel, &m.Label) }

// checkLabel wants a read to have the label of its as_of_ms, and a price within that rule's max, by a policy that it may go by.
func (c *Checker) checkLabel(call *record.Call, got record.Multiplier) {
	if isStream(call) || got.AsOfMS <= got.PublishedMS || !c.steering.steered[got.Cell] && got.Label == "" {
		return
	}
	allowed := c.steering.allowed(call.End, func(h *change) bool { return c.binds(h, call, got) })
	spared := slices.ContainsFunc(allowed, func(p *policyState) bool { return hundredths(got.Multiplier) <= p.termsAt(got.Cell, got.AsOfMS).max })
	for _, p := range allowed {
		t := p.termsAt(got.Cell, got.AsOfMS)
		// A price may keep its own label above an arm's max only while a policy that spares it the drop is taking over.
		if above := hundredths(got.Multiplier) > t.max; t.label == got.Label && (t.label == "" || !above) || got.PublishedLabel == nil && above && spared {
			return
		}
	}
	c.blame(call, PolicyBroken, "%+v has the label of none of the %d policies that it may go by, or is above that label's max", got, len(allowed))
}

// mayRelabel reports whether a loss near a time may have taken an owner's word of which policy it followed. No publication need have gone with it.
func (c *Checker) mayRelabel(at record.Time) bool {
	return c.excuses.Grant("overruled", !c.timeline.throughout(at.Add(-lossSpan), at.Add(lossSpan), func(c record.Conditions) bool {
		return c.Overridden == "" && c.Wiped == "" && c.Lost == ""
	}))
}
