package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

func (t Rule) armAt(at event.Millis) Rule {
	if len(t.Arms) == 0 {
		return t
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d:%d", t.Seed, at/t.Every))
	return t.Arms[binary.BigEndian.Uint64(hash[:8])%uint64(len(t.Arms))]
}

// LabelOf returns the label that a client is given.
func LabelOf(got *board.Publication) string {
	if got.Relabel != nil {
		return *got.Relabel
	}
	return got.Label
}

// checkLabel wants a read to have the label of its as_of_ms, and a price within that rule's max, by a policy that its watermark allows.
func (s *Steering) checkLabel(got *board.Publication) error {
	if got.AsOf <= got.Published {
		return nil
	}
	var binding uint64
	for _, p := range s.policies {
		if p.version > binding && p.stored.Commit <= got.Watermark && !p.stored.MayBeForgotten() {
			binding = p.version
		}
	}
	allowed := slices.DeleteFunc(slices.Clone(s.policies), func(p *Policy) bool { return p.version != 0 && p.version < binding && !p.stored.MayBeForgotten() })
	if binding == 0 {
		allowed = append(allowed, new(Policy))
	}
	spared := slices.ContainsFunc(allowed, func(p *Policy) bool { return got.Value <= p.ruleOf(got.Cell, got.AsOf, s.Default).Max })
	for _, p := range allowed {
		t := p.ruleOf(got.Cell, got.AsOf, s.Default)
		// A price may keep its own label above an arm's max only while a policy that spares it the drop is taking over.
		if t.Label == LabelOf(got) && (t.Label == "" || got.Value <= t.Max) || got.Relabel == nil && got.Value > t.Max && spared {
			return nil
		}
	}
	return fmt.Errorf("wrong label: %+v was read as %q", *got, LabelOf(got))
}

// RuleAt returns a cell's label and max under a policy, unless that was never acknowledged.
func (s *Steering) RuleAt(version uint64, cell event.Cell, at event.Millis) (_ *rule.Rule, known bool) {
	if p := s.policy(version); p != nil && version != 0 {
		t := p.ruleOf(cell, at, s.Default)
		return &rule.Rule{Label: t.Label, Max: t.Max}, true
	}
	return nil, version == 0
}
