// Package known marks a test as showing a bug that is still open.
//
// Such a test runs like any other, and reports the bug's symptom to its Mark and not
// to its testing.T. So it still fails if its set-up breaks, and it also fails once the
// symptom is gone, which is when the mark must go. For a bug that shows only in some runs, see Measure.
package known

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// Mark takes the failures that an open bug is expected to cause.
type Mark struct {
	t     testing.TB
	id    string
	shown atomic.Bool
}

// Bug expects the test to show the bug that journal/bugs has under id.
func Bug(t testing.TB, id string) *Mark {
	m := &Mark{t: t, id: id}
	t.Cleanup(func() {
		if !m.shown.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("%s did not show. If it is fixed, take out this test's mark and its line in docs/known-issues.md", id)
		}
	})
	return m
}

// Errorf records that the bug has shown.
func (m *Mark) Errorf(format string, args ...any) {
	m.t.Helper()
	m.shown.Store(true)
	m.t.Logf("known bug %s: %s", m.id, fmt.Sprintf(format, args...))
}

// Fatalf records that the bug has shown, and ends the test. Only the test's own goroutine may call it.
func (m *Mark) Fatalf(format string, args ...any) {
	m.t.Helper()
	m.Errorf(format, args...)
	m.t.SkipNow()
}
