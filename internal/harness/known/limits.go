package known

import (
	"fmt"
	"strings"
	"testing"
)

// Limits judges the figures of an open bug that shows only in some runs, or only on some machines.
// A Mark can't expect such a bug. So its benchmark prints each figure beside its limit, and fails on a miss.
type Limits struct {
	t  testing.TB
	id string
}

// Measure returns the limits of the bug that journal/bugs has under id.
func Measure(t testing.TB, id string) Limits { return Limits{t, id} }

// Below requires figure < limit. The name gives the unit too, as in "ack p99 ms".
func (l Limits) Below(name string, figure, limit float64) {
	l.t.Helper()
	l.judge(name, figure, "below", limit, figure < limit)
}

// AtMost requires figure <= limit.
func (l Limits) AtMost(name string, figure, limit float64) {
	l.t.Helper()
	l.judge(name, figure, "at most", limit, figure <= limit)
}

// AtLeast requires figure >= limit.
func (l Limits) AtLeast(name string, figure, limit float64) {
	l.t.Helper()
	l.judge(name, figure, "at least", limit, figure >= limit)
}

func (l Limits) judge(name string, figure float64, relation string, limit float64, met bool) {
	l.t.Helper()
	if b, ok := l.t.(*testing.B); ok {
		b.ReportMetric(figure, strings.ReplaceAll(name, " ", "-"))
	}
	line := fmt.Sprintf("%s: %s is %.6g, and must be %s %.6g", l.id, name, figure, relation, limit)
	if met {
		l.t.Logf("met %s", line)
	} else {
		l.t.Errorf("MISSED %s", line)
	}
}
