package audit

import (
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/excuses"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// Scope is the cells of a cap or a rule. The zero Scope has all.
type Scope struct {
	Area     event.Cell
	Products []event.Product
}

func (s Scope) covers(cell event.Cell) bool {
	return (s.Area == 0 || cell.Parent(s.Area.Resolution()) == s.Area) && (s.Products == nil || slices.Contains(s.Products, cell.Product()))
}

// Ack is a region's word that it has stored an order. The zero Ack is none.
type Ack struct {
	Commit event.Millis
	// MayBeLost reports whether the region has since given up entries that its twin lacked, and perhaps this one.
	MayBeLost func() bool
	// MayBeForgotten also holds if the twin has it, until the regions have been found equal.
	MayBeForgotten func() bool
}

// Cap is one that has been sent.
type Cap struct {
	ID  uint64
	Max rule.Hundredths
	Scope
	LiftSent    bool
	Set, Lifted Ack
}

// Rule has the terms that the judge goes by.
type Rule struct {
	Scope
	Min, Max, Step, Tick rule.Hundredths
	Cushion              uint32
	Smoothing            float64
	Label                string

	From, Until, Every event.Millis
	Seed               uint64
	Arms               []Rule // whole, but for their scopes and times
}

// Policy is one that has been sent.
type Policy struct {
	Rules   []Rule
	version uint64 // once it is acknowledged
	stored  Ack
}

// Steering holds each price to the caps and the rule of its own cell.
type Steering struct {
	Default Rule
	Excuses excuses.Tally

	caps     []*Cap
	policies []*Policy
}

// AddCap notes a cap that is about to be sent. The caller keeps it up to date.
func (s *Steering) AddCap(k *Cap) { s.caps = append(s.caps, k) }

// AddPolicy notes a policy that is about to be sent.
func (s *Steering) AddPolicy(p *Policy) { s.policies = append(s.policies, p) }

// Stored wants every copy of a request to be answered with one version.
func (s *Steering) Stored(p *Policy, version uint64, ack Ack) error {
	first, firstAck := p.version, p.stored
	if first == version {
		return nil
	}
	if p.version, p.stored = version, ack; first != 0 {
		return s.unlessLost(firstAck.MayBeForgotten, fmt.Errorf("obeyed twice: one policy was stored as %d and as %d", first, version))
	}
	return nil
}

func (s *Steering) unlessLost(lost func() bool, err error) error {
	if s.Excuses.Grant("lost_order", lost != nil && lost()) {
		return nil
	}
	return err
}

// Saw judges a price that was given out or logged.
func (s *Steering) Saw(got *board.Publication) error {
	isNew := got.AsOf == 0 && got.Published > got.Watermark // a price that is read or restated bears a later watermark than it was made by
	for _, k := range s.caps {
		var err error
		switch covers := k.covers(got.Cell); {
		case got.Cap == k.ID && !covers:
			return fmt.Errorf("wrong terms: %+v is held by %+v", got.Quote, *k)
		case got.Cap == k.ID && k.Lifted.Commit != 0 && got.Watermark >= k.Lifted.Commit && isNew:
			err = s.unlessLost(k.Lifted.MayBeLost, fmt.Errorf("obeyed twice: %+v is held by %+v, which was lifted", got.Quote, *k))
		case covers && k.Set.Commit != 0 && got.Watermark >= k.Set.Commit && !k.LiftSent && got.Value > k.Max:
			err = s.unlessLost(k.Set.MayBeLost, fmt.Errorf("cap broken: %+v is above %+v", got.Quote, *k))
		}
		if err != nil {
			return err
		}
	}
	if err := s.checkLabel(got); err != nil {
		return err
	}
	p := s.policy(got.Policy)
	if p == nil || got.Published == 0 {
		return nil
	}
	t := p.ruleOf(got.Cell, got.Published, s.Default)
	for date := got.Published; !t.explains(got) && date >= got.Published-longestPostponement; date -= board.Tick {
		t = p.ruleOf(got.Cell, date, s.Default)
	}
	if !t.explains(got) {
		return s.unlessLost(p.stored.MayBeLost, fmt.Errorf("wrong terms: %+v doesn't follow from %+v", got.Quote, p.ruleOf(got.Cell, got.Published, s.Default)))
	}
	return nil
}

// longestPostponement is how far past the date that it was made for a log may put a publication.
const longestPostponement = 4000

func (t Rule) explains(got *board.Publication) bool {
	ticks := (max(100*(got.Demand+uint64(t.Cushion))/(got.Supply+uint64(t.Cushion)), 100) - 100) / uint64(t.Tick)
	target := rule.Hundredths(min(max(100+ticks*uint64(t.Tick), uint64(t.Min)), uint64(t.Max)))
	dropped := got.Value < got.Previous && (got.Cap != 0 || got.Value == t.Max)
	toward := t.Smoothing != 0 || min(got.Previous, target) <= got.Value && got.Value <= max(got.Previous, target)
	return got.Label == t.Label && got.Value <= t.Max && (dropped || toward && distance(got.Value, got.Previous) <= t.Step)
}

// policy returns the one of a version, or nil if none has been acknowledged under it. Version 0 has no rules.
func (s *Steering) policy(version uint64) *Policy {
	if version == 0 {
		return new(Policy)
	}
	if i := slices.IndexFunc(s.policies, func(p *Policy) bool { return p.version == version }); i >= 0 {
		return s.policies[i]
	}
	return nil
}

func (p *Policy) ruleOf(cell event.Cell, at event.Millis, otherwise Rule) Rule {
	if i := slices.IndexFunc(p.Rules, func(t Rule) bool { return t.covers(cell) && t.From <= at && (t.Until == 0 || at < t.Until) }); i >= 0 {
		return p.Rules[i].armAt(at)
	}
	return otherwise
}

// lowestCeiling is the lowest cap or max that has been sent for a cell, of those that are at least floor.
func (s *Steering) lowestCeiling(cell event.Cell, floor rule.Hundredths) rule.Hundredths {
	ceilings := []rule.Hundredths{s.Default.Max, ^rule.Hundredths(0)}
	for _, k := range s.caps {
		if k.covers(cell) {
			ceilings = append(ceilings, k.Max)
		}
	}
	for _, p := range s.policies {
		for _, t := range p.Rules {
			if !t.covers(cell) {
				continue
			}
			for _, arm := range append([]Rule{t}, t.Arms...) {
				ceilings = append(ceilings, arm.Max)
			}
			if t.From == 0 && t.Until == 0 {
				break
			}
		}
	}
	return slices.Min(slices.DeleteFunc(ceilings, func(c rule.Hundredths) bool { return c < floor }))
}
