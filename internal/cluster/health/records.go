package health

import (
	"fmt"
	"maps"
	"slices"
)

// checkRecords names what is stored, and has no effect.
func (a *assessment) checkRecords() {
	var unread, lost []string
	for _, name := range slices.Sorted(maps.Keys(a.Reports)) {
		if lost = append(lost, a.Reports[name].GetLostProducts()...); a.Reports[name].GetUnreadable() != "" {
			unread = append(unread, name)
		}
	}
	if len(unread) > 0 {
		a.add(degraded, fmt.Sprintf("%s can't read what the cluster has stored: %s", list(unread), a.Reports[unread[0]].Unreadable),
			"this is a bug: take a backup, and report it with those nodes' logs; what depends on the record is refused or partial")
	}
	if slices.Sort(lost); len(lost) > 0 {
		a.add(notice, "rules or caps match no cell, as their products are not declared: "+list(slices.Compact(lost)),
			"a restore has taken those back: declare them with `twinsurge product add`, or change the policy and lift the caps")
	}
}
