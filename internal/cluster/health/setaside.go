package health

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func withSetAside(known, more []*apiv1.SetAsideLog) []*apiv1.SetAsideLog {
	for _, log := range more {
		if !slices.ContainsFunc(known, func(k *apiv1.SetAsideLog) bool { return k.Node == log.Node && k.Files == log.Files }) {
			known = append(slices.Clip(known), log)
		}
	}
	return known
}

// checkSetAside names the files that may have the only copy of some events.
func (a *assessment) checkSetAside() {
	var sending, outdated []string
	for _, log := range a.status.SetAsideLogs() {
		switch {
		case log.Damaged:
			a.add(degraded, fmt.Sprintf("%s on %s may have events that no log has, and can't all be read", log.Files, log.Node),
				"have senders resend what lies in the gaps, then move those files elsewhere")
		case log.Sending:
			sending = append(sending, log.Node)
		case log.Outdated && log.EventsLeftOut == 0:
			outdated = append(outdated, log.Node)
		default:
			a.add(degraded, fmt.Sprintf("%s on %s has up to %d acknowledged events that the log has not taken back, as they are older than --max-age, or their identities or names were used again",
				log.Files, log.Node, log.EventsLeftOut), a.takeBack(log.Node)+" counts those that the log is sure to lack; move the files elsewhere to give up the rest")
		}
	}
	if slices.Sort(outdated); outdated != nil {
		outdated = slices.Compact(outdated)
		a.add(notice, "log/*/*.astray on "+list(outdated)+" has logs from before a rebuild or a restore, which are not taken back unasked",
			a.takeBack(outdated...)+" counts those of their events that the logs lack; or move the files elsewhere")
	}
	if slices.Sort(sending); sending != nil {
		a.add(degraded, "logs that were set aside are still being handed over by "+list(slices.Compact(sending)),
			"this passes once both regions take events, and the link is up; until then, keep those nodes and their disks")
	}
}

func (a *assessment) takeBack(nodes ...string) string {
	return fmt.Sprintf("`twinsurge region take-back %s --region %s`", strings.Join(nodes, " "), a.Region)
}
