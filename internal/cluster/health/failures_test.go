package health

import (
	"strings"
	"testing"
)

func TestStatusNamesALoopThatKeepsFailing(t *testing.T) {
	f := healthy()
	f.Reports["b"].Failures = []string{"could not trim the log: read-only file system"}
	if s := Assess(f); len(s.Problems) != 1 || !strings.Contains(s.Problems[0].What, "on b: could not trim the log: read-only") {
		t.Error(s.Problems)
	}
}

func TestStatusAdvisesNoSecondTakeover(t *testing.T) {
	f := healthy()
	for _, r := range f.Reports {
		for _, s := range r.Shards {
			s.TwinClosedMs, s.KeepsTwinZones = s.TwinClosedMs-30_000, true
		}
	}
	if s := Assess(f).String(); strings.Contains(s, "region takeover") || !strings.Contains(s, "restore the link") {
		t.Error(s)
	}
}
