package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// checkFailures gives causes. The other checks judge what follows from them.
func (a *assessment) checkFailures() {
	failures := func(name string) []string { return a.Reports[name].GetFailures() }
	if names := slices.DeleteFunc(slices.Sorted(maps.Keys(a.Reports)), func(name string) bool { return len(failures(name)) == 0 }); len(names) > 0 {
		a.add(notice, fmt.Sprintf("errors have recurred for over a minute on %s; on %s: %s", list(names), names[0], strings.Join(failures(names[0]), "; ")),
			"mend the cause, which those nodes' logs have in full; they keep trying")
	}
}
