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

// Cap is one that has been sent.
type Cap struct {
	ID  uint64
	Max rule.Tenths
	Scope
	LiftSent    bool
	Set, Lifted event.Millis // the commit times, once they are acknowledged
}

// Rule has the terms that the judge goes by.
type Rule struct {
	Scope
	Max, Step rule.Tenths
	Cushion   uint32
	Smoothing float64
}

// Policy is one that has been sent.
type Policy struct {
	Rules   []Rule
	version uint64 // once it is acknowledged
}

// Steering holds each price to the caps and the rule of its own cell.
type Steering struct {
	Default Rule
	// Lost reports whether a region has lost entries, and so perhaps a cap, a lifting or a policy.
	Lost    func() bool
	Excuses excuses.Tally

	caps     []*Cap
	policies []*Policy
}

// AddCap notes a cap that is about to be sent. The caller keeps it up to date.
func (s *Steering) AddCap(k *Cap) { s.caps = append(s.caps, k) }

// AddPolicy notes a policy that is about to be sent.
func (s *Steering) AddPolicy(p *Policy) { s.policies = append(s.policies, p) }

// Stored wants every copy of a request to be answered with one version.
func (s *Steering) Stored(p *Policy, version uint64) error {
	first := p.version
	if p.version = version; first != 0 && first != version {
		return s.unlessLost(fmt.Errorf("obeyed twice: one policy was stored as %d and as %d", first, version))
	}
	return nil
}

func (s *Steering) unlessLost(err error) error {
	if s.Excuses.Grant("lost_order", s.Lost()) {
		return nil
	}
	return err
}

// Saw judges a price that was given out or logged.
func (s *Steering) Saw(got *board.Publication) error {
	isNew := got.AsOf == 0 && got.Published > got.Watermark // a price that is read or restated bears a later watermark than it was made by
	for _, k := range s.caps {
		switch covers := k.covers(got.Cell); {
		case got.Cap == k.ID && !covers:
			return fmt.Errorf("wrong terms: %+v is held by %+v", got.Quote, *k)
		case got.Cap == k.ID && k.Lifted != 0 && got.Watermark >= k.Lifted && isNew:
			return s.unlessLost(fmt.Errorf("obeyed twice: %+v is held by %+v, which was lifted", got.Quote, *k))
		case covers && k.Set != 0 && got.Watermark >= k.Set && !k.LiftSent && got.Value > k.Max:
			return s.unlessLost(fmt.Errorf("cap broken: %+v is above %+v", got.Quote, *k))
		}
	}
	t, known := s.ruleOf(got)
	if !known || got.Published == 0 {
		return nil
	}
	target := rule.Tenths(min(max(10*(got.Demand+uint64(t.Cushion))/(got.Supply+uint64(t.Cushion)), 10), uint64(t.Max)))
	dropped := got.Value < got.Previous && (got.Cap != 0 || got.Value == t.Max)
	toward := t.Smoothing != 0 || min(got.Previous, target) <= got.Value && got.Value <= max(got.Previous, target)
	if got.Value > t.Max || !dropped && (!toward || distance(got.Value, got.Previous) > t.Step) {
		return s.unlessLost(fmt.Errorf("wrong terms: %+v doesn't follow from %+v", got.Quote, t))
	}
	return nil
}

// ruleOf returns the cell's rule in the policy that a price names.
func (s *Steering) ruleOf(got *board.Publication) (_ Rule, known bool) {
	i := slices.IndexFunc(s.policies, func(p *Policy) bool { return p.version == got.Policy })
	if got.Policy == 0 || i < 0 {
		return s.Default, got.Policy == 0
	}
	return s.policies[i].ruleOf(got.Cell, s.Default), true
}

func (p *Policy) ruleOf(cell event.Cell, otherwise Rule) Rule {
	if i := slices.IndexFunc(p.Rules, func(t Rule) bool { return t.covers(cell) }); i >= 0 {
		return p.Rules[i]
	}
	return otherwise
}

// lowestCeiling is the lowest cap or max that has been sent for a cell, of those that are at least floor.
func (s *Steering) lowestCeiling(cell event.Cell, floor rule.Tenths) rule.Tenths {
	ceilings := []rule.Tenths{s.Default.Max, ^rule.Tenths(0)}
	for _, k := range s.caps {
		if k.covers(cell) {
			ceilings = append(ceilings, k.Max)
		}
	}
	for _, p := range s.policies {
		ceilings = append(ceilings, p.ruleOf(cell, s.Default).Max)
	}
	return slices.Min(slices.DeleteFunc(ceilings, func(c rule.Tenths) bool { return c < floor }))
}
