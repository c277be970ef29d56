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
