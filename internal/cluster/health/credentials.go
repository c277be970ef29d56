package health

import (
	"fmt"
	"maps"
	"slices"
)

// checkCredentials is no mere notice, since a token that was meant to be revoked may still be good.
func (a *assessment) checkCredentials() {
	why := func(name string) string { return a.Reports[name].GetNode().GetUnreadCredentials() }
	if names := slices.DeleteFunc(slices.Sorted(maps.Keys(a.Reports)), func(name string) bool { return why(name) == "" }); len(names) > 0 {
		a.add(degraded, fmt.Sprintf("%s can't take up all of --certs: %s", list(names), why(names[0])),
			"mend that file; until then a token may not be revoked, and the node would not start again")
	}
}
