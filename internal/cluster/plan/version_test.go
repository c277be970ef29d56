package plan

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/platform/format"
)

func TestTheClusterVersionWaitsForEveryNodeOfBothRegions(t *testing.T) {
	const old, next = format.Base, format.Base + 1
	behind, upgraded, marked := Member{Reads: old, Marked: old}, Member{Reads: next, Marked: old}, Member{Reads: next, Marked: next}
	region := func(members ...Member) *Plan { return &Plan{Members: members} }
	for name, c := range map[string]struct {
		view                   View
		required, toMark, ripe format.Version
	}{
		"one node is behind":      {View{region(upgraded, behind), region(upgraded)}, old, old, old},
		"the twin is behind":      {View{region(upgraded), region(upgraded, behind)}, old, old, old},
		"the twin is unknown":     {View{region(upgraded), nil}, old, old, 0},
		"all are upgraded":        {View{region(upgraded), region(upgraded)}, old, next, old},
		"one was rolled back":     {View{region(marked), region(behind)}, next, next, old},
		"all have marked":         {View{region(marked), region(marked)}, next, next, next},
		"a rebuilt region begins": {View{region(upgraded), &Plan{Raised: next}}, next, next, old},
	} {
		if v := c.view; v.Required() != c.required || v.ToMark() != c.toMark || v.Ripe() != c.ripe || v.Allows(next) || !v.Allows(old) {
			t.Errorf("%s: required %d, to mark %d, ripe %d", name, v.Required(), v.ToMark(), v.Ripe())
		}
	}
	if raised := (View{Local: &Plan{Raised: next}}); !raised.Allows(next) || raised.Allows(next+1) {
		t.Error("a raised version is not what is allowed")
	}
}
