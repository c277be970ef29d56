package register

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	maxLabelBytes, maxArms = 64, 32
	// At the start of each slot every cell is priced afresh.
	shortestSlot event.Millis = 1000
	// latestTime is in the year 9999, and keeps the arithmetic of slots from overflow.
	latestTime = 253_402_300_799_999
)

// weighRules counts each arm as a rule too.
func weighRules(rules []*apiv1.Rule) int {
	n := len(rules)
	for _, r := range rules {
		n += len(r.GetSwitchback().GetArms())
	}
	return n
}

// Bounded reports whether a rule begins or ends by itself.
func Bounded(r *apiv1.Rule) bool { return r.GetFromMs() != 0 || r.GetUntilMs() != 0 }

// ArmFields returns a rule with just the fields that an arm gives.
func ArmFields(arm *apiv1.Switchback_Arm) *apiv1.Rule {
	return &apiv1.Rule{Label: &arm.Label, Max: arm.Max, Min: arm.Min, Step: arm.Step, Tick: arm.Tick, Weights: arm.Weights, Cushion: arm.Cushion,
		Target: arm.Target, Deadband: arm.Deadband, Smoothing: arm.Smoothing}
}

// armRule returns the terms that an arm gives its rule.
func armRule(r *apiv1.Rule, arm *apiv1.Switchback_Arm) *apiv1.Rule {
	out := ArmFields(arm)
	out.Areas = r.Areas
	out.Max, out.Min, out.Step, out.Tick = cmp.Or(out.Max, r.Max), cmp.Or(out.Min, r.Min), cmp.Or(out.Step, r.Step), cmp.Or(out.Tick, r.Tick)
	out.Cushion, out.Deadband, out.Smoothing = cmp.Or(out.Cushion, r.Cushion), cmp.Or(out.Deadband, r.Deadband), cmp.Or(out.Smoothing, r.Smoothing)
	if len(out.Weights) == 0 {
		out.Weights = r.Weights
	}
	if out.Target == nil {
		out.Target = r.Target
	} else if *out.Target == "" {
		out.Target = nil
	}
	return out
}

// appendClauses adds a rule's one clause, or one for each of its arms.
func appendClauses(clauses []rule.Clause, in *apiv1.Rule, cluster *rule.Cluster, parse func(*apiv1.Rule) (rule.Clause, error)) ([]rule.Clause, error) {
	c, err := parse(in)
	if err == nil {
		c.Scope, err = parseScope(in.Areas, in.Product, cluster)
	}
	if err == nil {
		c.Schedule, err = parseSchedule(in)
	}
	if err != nil || in.Switchback == nil {
		return append(clauses, c), err
	}
	for i, given := range in.Switchback.Arms {
		if given.GetLabel() == "" {
			return nil, fmt.Errorf("switchback.arms[%d].label: each arm needs one", i)
		}
		arm, err := parse(armRule(in, given))
		if err != nil {
			return nil, fmt.Errorf("switchback.arms[%d].%w", i, err)
		} else if arm.Smoothing != c.Smoothing {
			return nil, fmt.Errorf("switchback.arms[%d].smoothing: an arm can't change it; give it to the rule, for all the arms", i)
		}
		arm.Scope, arm.Schedule = c.Scope, c.Schedule
		arm.Arm = i
		clauses = append(clauses, arm)
	}
	return clauses, nil
}

func parseSchedule(in *apiv1.Rule) (s rule.Schedule, _ error) {
	turns := in.Switchback
	s = rule.Schedule{From: event.Millis(in.GetFromMs()), Until: event.Millis(in.GetUntilMs()),
		Every: event.Millis(turns.GetEveryMs()), Seed: turns.GetSeed(), Arms: len(turns.GetArms())}
	unlikely := func(t event.Millis) bool { return t < 0 || t > latestTime || t/1e9 == 1 } // the last is in seconds
	switch {
	case unlikely(s.From):
		return s, fmt.Errorf("from_ms: %d is not a Unix time in milliseconds", s.From)
	case unlikely(s.Until):
		return s, fmt.Errorf("until_ms: %d is not a Unix time in milliseconds", s.Until)
	case s.Until != 0 && s.Until <= s.From:
		return s, errors.New("until_ms: it must be after from_ms, or the rule could never match")
	case turns != nil && (s.Every < shortestSlot || s.Every > latestTime):
		return s, fmt.Errorf("switchback.every_ms is %d: it must be the length of a slot in milliseconds, and at least %d", s.Every, shortestSlot)
	case turns != nil && (s.Arms == 0 || s.Arms > maxArms):
		return s, fmt.Errorf("switchback.arms: give from 1 to %d", maxArms)
	}
	return s, nil
}

func checkLabel(label string) error {
	if len(label) > maxLabelBytes || !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl) {
		return fmt.Errorf("label: it may have %d bytes of UTF-8, with no line breaks or other control characters", maxLabelBytes)
	}
	return nil
}

// checkSmoothing refuses valid rules of which one would change a cell's smoothing as it begins or ends. Neighbours announce
// their targets by the policy's version, so only a new policy can do that.
//
// Any two areas are apart, or one holds the other. So each area that a rule names, and the world, can stand for its cells that no finer one holds.
func checkSmoothing(rules []*apiv1.Rule, cluster *rule.Cluster) error {
	if !slices.ContainsFunc(rules, Bounded) || !slices.ContainsFunc(rules, smooths) {
		return nil
	}
	type scope struct {
		area    event.Cell // zero for the world
		product string
	}
	// Of a scope's rules only these matter: the first that is always in force, the first that isn't, and the next of those with other smoothing.
	lasting, bounded := map[scope]int{}, map[scope][]int{}
	areas, products := []event.Cell{0}, []string{""}
	for i, r := range rules {
		named, _ := parseAreas(r.Areas, cluster)
		if areas, products = append(areas, named...), append(products, r.Product); named == nil {
			named = []event.Cell{0}
		}
		for _, area := range named {
			s := scope{area, r.Product}
			if _, known := lasting[s]; !known && !Bounded(r) {
				lasting[s] = i
			} else if b := bounded[s]; !known && (len(b) == 0 || len(b) == 1 && rules[b[0]].GetSmoothing() != r.GetSmoothing()) {
				bounded[s] = append(b, i)
			}
		}
	}
	products = slices.Compact(slices.Sorted(slices.Values(products)))
	for _, area := range slices.Compact(slices.Sorted(slices.Values(areas))) {
		holders := []event.Cell{0}
		for resolution := 0; area != 0 && resolution <= area.Resolution(); resolution++ {
			holders = append(holders, area.Parent(resolution))
		}
		for _, product := range products {
			first, otherwise, earlier := len(rules), 0.0, []int(nil)
			for _, holder := range holders {
				for _, s := range [...]scope{{holder, ""}, {holder, product}} {
					if i, known := lasting[s]; known && i < first {
						first, otherwise = i, rules[i].GetSmoothing()
					}
					earlier = append(earlier, bounded[s]...)
				}
			}
			for _, i := range earlier {
				if i < first && rules[i].GetSmoothing() != otherwise {
					return fmt.Errorf("rules[%d].smoothing is %v, and some of its cells have %v while it doesn't match. A schedule can't change smoothing: "+
						"give the same to a later rule for those cells that has no from_ms or until_ms", i, rules[i].GetSmoothing(), otherwise)
				}
			}
		}
	}
	return nil
}
