package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// ruleScope is what a rule covers. An empty product stands for all products.
type ruleScope struct {
	cells   cellSet
	product string
	// It matches from the first time, and before the second.
	from, until int64
}

func scopeOf(r *apiv1.Rule) ruleScope {
	return ruleScope{cellSetOf(r.Areas), r.Product, r.GetFromMs(), cmp.Or(r.GetUntilMs(), math.MaxInt64)}
}

func (s ruleScope) covers(other ruleScope) bool {
	return s.coversPlace(other) && s.from <= other.from && other.until <= s.until
}

// coversPlace is covers, whatever the times.
func (s ruleScope) coversPlace(other ruleScope) bool {
	return (s.product == "" || s.product == other.product) && s.cells.covers(other.cells)
}

func (s ruleScope) equals(other ruleScope) bool { return s.covers(other) && other.covers(s) }

// overlap returns what both scopes cover, and whether that is anything.
func (s ruleScope) overlap(other ruleScope) (ruleScope, bool) {
	if s.product != "" && other.product != "" && s.product != other.product {
		return ruleScope{}, false
	}
	both := ruleScope{s.cells.intersect(other.cells), cmp.Or(s.product, other.product), max(s.from, other.from), min(s.until, other.until)}
	return both, len(both.cells) > 0 && both.from < both.until
}

// coverage is what a list of rules covers together at all times, by product.
type coverage map[string]cellSet

func (c coverage) add(s ruleScope) {
	if s.from != 0 || s.until != math.MaxInt64 {
		return
	}
	if c[s.product] == nil {
		c[s.product] = cellSet{}
	}
	c[s.product].addAll(s.cells)
}

// hides reports whether a rule with this scope would never match if it came next.
func (c coverage) hides(s ruleScope) bool {
	inScope := c[""].intersect(s.cells)
	inScope.addAll(c[s.product].intersect(s.cells))
	return inScope.covers(s.cells)
}

// hiddenRules returns the numbers of the rules whose every cell is matched by earlier rules.
func hiddenRules(rules []*apiv1.Rule) (hidden []int) {
	earlier := coverage{}
	for i, r := range rules {
		scope := scopeOf(r)
		if earlier.hides(scope) {
			hidden = append(hidden, i)
		}
		earlier.add(scope)
	}
	return hidden
}

func warnOfHiddenRules(out io.Writer, rules []*apiv1.Rule) {
	for _, i := range hiddenRules(rules) {
		fmt.Fprintf(out, "Rule %d (%s) can never match, because earlier rules cover all of its cells. Move it up, or remove it.\n",
			i, describeScope(rules[i].Areas, rules[i].Product))
	}
}

// setRule applies edit within the areas, product and time of target, and changes nothing else about any
// cell's price. It also returns the numbers of the narrower rules, which it leaves in force.
//
// The first rule that matches a cell prices it, and a rule inherits nothing from later ones. So
// each rule that prices a part of the target is one of these:
//
//  1. It has the target's scope. It is edited, and no later rule matters.
//  2. It is wider. An edited copy with the target's scope goes before it, and no later rule matters.
//  3. It is narrower, or its place is. It stays as it is.
//  4. It overlaps in part. An edited copy for the overlap goes before it.
func setRule(rules []*apiv1.Rule, target *apiv1.Rule, edit func(*apiv1.Rule)) (edited []*apiv1.Rule, narrower []int) {
	wanted := scopeOf(target)
	addCopy := func(of *apiv1.Rule, areas []string, scope ruleScope) {
		r := proto.CloneOf(of)
		r.Areas, r.Product, r.FromMs, r.UntilMs = areas, scope.product, nil, nil
		if scope.from != 0 {
			r.FromMs = &scope.from
		}
		if scope.until != math.MaxInt64 {
			r.UntilMs = &scope.until
		}
		edit(r)
		edited = append(edited, r)
	}
	earlier := coverage{}
	for i, r := range rules {
		scope := scopeOf(r)
		shared, overlaps := scope.overlap(wanted)
		switch {
		case scope.equals(wanted):
			addCopy(r, r.Areas, scope)
			return append(edited, rules[i+1:]...), narrower
		case scope.covers(wanted):
			addCopy(r, target.Areas, wanted)
			return append(edited, rules[i:]...), narrower
		case !overlaps || earlier.hides(shared):
			edited = append(edited, r)
		case !wanted.covers(scope) && (!wanted.coversPlace(scope) || scope.coversPlace(wanted)):
			addCopy(r, sharedAreas(r, target, shared), shared)
			edited = append(edited, r)
		default:
			narrower = append(narrower, len(edited))
			edited = append(edited, r)
		}
		earlier.add(scope)
	}
	addCopy(target, target.Areas, wanted)
	return edited, narrower
}

// sharedAreas lists the overlap of two rules, in the user's own spelling if one rule has just those areas.
func sharedAreas(a, b *apiv1.Rule, shared ruleScope) []string {
	for _, r := range []*apiv1.Rule{a, b} {
		if shared.cells.covers(cellSetOf(r.Areas)) {
			return r.Areas
		}
	}
	return shared.cells.areas()
}
