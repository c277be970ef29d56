// Package excuses counts the times that a judge lets pass what it would otherwise fail.
// docs/reference/excuses.md lists every excuse, with the assumption that it stands for.
package excuses

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Tally counts the uses of each excuse, by name.
type Tally map[string]int

// Grant returns applies, and counts a use if that is true. The name must be a
// string literal, so that a test can find it. Call Grant last in a condition.
func (t Tally) Grant(name string, applies bool) bool {
	if applies {
		t[name]++
	}
	return applies
}

// String lists the excuses that were used, with their counts.
func (t Tally) String() string {
	if len(t) == 0 {
		return "none"
	}
	var uses []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		uses = append(uses, fmt.Sprintf("%s %d", name, t[name]))
	}
	return strings.Join(uses, ", ")
}
