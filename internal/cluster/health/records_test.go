package health

import (
	"strings"
	"testing"
)

func TestStatusNamesRecordsThatHaveNoEffect(t *testing.T) {
	f := healthy()
	f.Reports["a"].LostProducts = []string{"moto"}
	if s := Assess(f); s.Verdict != "healthy" || len(s.Problems) != 1 || !strings.Contains(s.Problems[0].What, "moto") {
		t.Error(s.Verdict, s.Problems)
	}
	f.Reports["b"].Unreadable = "the prices of range 7"
	if s := Assess(f); s.Verdict == "healthy" || !strings.Contains(s.Problems[0].What, "range 7") {
		t.Error(s.Verdict, s.Problems)
	}
}

func TestStatusAdvisesNoTakeoverAfterOne(t *testing.T) {
	for _, taken := range []bool{false, true} {
		f := healthy()
		f.Reports["a"].Shards[0].TwinClosedMs -= 30_000
		f.Reports["a"].Shards[0].KeepsTwinZones = taken
		for _, r := range f.Reports {
			r.Ranges[0].Watermarks.West -= 30_000
		}
		if said := Assess(f).String(); !strings.Contains(said, "link is cut") || strings.Contains(said, "region takeover") == taken {
			t.Error(taken, said)
		}
	}
}
