package rule

import (
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
)

// SignalVariable is one aggregate of a signal in one window, which a Formula may read.
type SignalVariable struct {
	Name   string // such as eta_mean_300
	Signal event.Signal
	Of     event.Keep // count and sum together stand for the mean
	Window int        // zero is the shortest
}

const mean = event.KeepCount | event.KeepSum

var (
	aggregates  = map[string]event.Keep{"count": event.KeepCount, "sum": event.KeepSum, "mean": mean, "distinct": event.KeepDistinct, "last": event.KeepLast}
	windowNames = []string{"60", "300", "900"}
)

// ParseSignalVariable returns the variable that a name would be, but for its Signal, and the name of that.
// It reads from the right, so no two signals can have a variable's name in common.
func ParseSignalVariable(name string) (v SignalVariable, signal string, ok bool) {
	words := strings.Split(name, "_")
	n := len(words)
	if n < 3 {
		return v, "", false
	}
	v = SignalVariable{Name: name, Of: aggregates[words[n-2]], Window: slices.Index(windowNames, words[n-1])}
	return v, strings.Join(words[:n-2], "_"), v.Of != 0 && v.Window >= 0
}

// From returns the variable's value, given its window's aggregates. An empty window gives zero.
func (v *SignalVariable) From(count, sum, distinct, last int64) float64 {
	switch v.Of {
	case event.KeepCount:
		return float64(count)
	case event.KeepSum:
		return float64(sum)
	case mean:
		return float64(sum) / float64(max(count, 1))
	case event.KeepDistinct:
		return float64(distinct)
	}
	return float64(last)
}
