package node

import (
	"runtime/debug"
	"testing"
)

func TestGarbageMayTakeOnlyWhatTheWindowsLeave(t *testing.T) {
	const limit = 1 << 30
	defer debug.SetMemoryLimit(goMemLimit)
	g := memoryGauge{told: limit}
	g.measure()
	first := g.read().Limit
	if g.measure(); g.read().Limit != first || debug.SetMemoryLimit(-1) >= limit {
		t.Errorf("the node's limit went from %d to %d, and Go's is %d", first, g.read().Limit, debug.SetMemoryLimit(-1))
	}
	if got := goMemoryLimit(limit, limit/2); got >= limit/2 {
		t.Errorf("beside windows of half the memory, Go may take %d", got)
	}
}
