package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// ruleColumn shows one field of a rule, as "" if it is left out.
type ruleColumn struct {
	heading  string
	text     func(*apiv1.Rule) string
	optional bool // it is shown only if some rule has the field
}

var ruleColumns = []ruleColumn{
	{"FROM", func(r *apiv1.Rule) string { return showGiven(r.FromMs, dateAndTime) }, true},
	{"UNTIL", func(r *apiv1.Rule) string { return showGiven(r.UntilMs, dateAndTime) }, true},
	{"LABEL", (*apiv1.Rule).GetLabel, true},
	{"MAX", func(r *apiv1.Rule) string { return showGiven(r.Max, rule.Show) }, false},
	{"MIN", func(r *apiv1.Rule) string { return showGiven(r.Min, rule.Show) }, true},
	{"STEP", func(r *apiv1.Rule) string { return showGiven(r.Step, rule.Show) }, false},
	{"TICK", func(r *apiv1.Rule) string { return showGiven(r.Tick, rule.Show) }, true},
	{"WEIGHTS", func(r *apiv1.Rule) string { return either(r.Weights != nil, fmt.Sprint(r.Weights), "") }, false},
	{"CUSHION", func(r *apiv1.Rule) string { return either(r.Cushion != nil, fmt.Sprint(r.GetCushion()), "") }, false},
	{"DEADBAND", func(r *apiv1.Rule) string { return showGiven(r.Deadband, rule.Show) }, false},
	{"SMOOTHING", func(r *apiv1.Rule) string { return either(r.Smoothing != nil, fmt.Sprint(r.GetSmoothing()), "") }, false},
	{"TARGET", func(r *apiv1.Rule) string { return strings.Join(strings.Fields(r.GetTarget()), " ") }, false},
}

func showGiven[T any](field *T, show func(T) string) string {
	if field == nil {
		return ""
	}
	return show(*field)
}

func printRules(out io.Writer, rules []*apiv1.Rule) {
	var rows []*apiv1.Rule
	var heads [][]any
	for i, r := range rules {
		rows, heads = append(rows, r), append(heads, []any{i, describeScope(r.Areas, r.Product)})
		for _, arm := range r.Switchback.GetArms() {
			rows = append(rows, register.ArmFields(arm))
			heads = append(heads, []any{"", fmt.Sprintf("an arm, by turns of %v", time.Duration(r.Switchback.EveryMs)*time.Millisecond)})
		}
	}
	columns := slices.DeleteFunc(slices.Clone(ruleColumns), func(c ruleColumn) bool {
		return c.optional && !slices.ContainsFunc(rows, func(r *apiv1.Rule) bool { return c.text(r) != "" })
	})
	headings := []any{"RULE", "WHERE"}
	for _, c := range columns {
		headings = append(headings, c.heading)
	}
	t := newTable(out, headings...)
	for i, r := range rows {
		row := heads[i]
		for _, c := range columns {
			row = append(row, cmp.Or(c.text(r), "-"))
		}
		t.row(row...)
	}
	t.flush()
}
