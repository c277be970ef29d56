package formula

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A policy may have 16 targets, and the log's leader compiles them all between two heartbeats.
// Allocations stand in for time, which a busy machine would stretch.
func TestATargetIsQuickToCompileOrToRefuse(t *testing.T) {
	bug := known.Bug(t, "PRICE-5")
	const depth = 100
	text := "double(size(" + strings.Repeat("[", depth) + strings.Repeat("]", depth) + "))"
	if n := testing.AllocsPerRun(1, func() { Compile(text, false) }); n > 100_000 {
		bug.Errorf("a target of %d bytes took %.0f allocations", len(text), n)
	}
}
