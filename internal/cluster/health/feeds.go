package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/arrivals"
	"github.com/twinsurge/twinsurge/internal/event"
)

// checkFeeds names each kind of event that has stopped while others go on.
func (a *assessment) checkFeeds() {
	for _, f := range arrivals.Judge(a.Arrivals, a.Plan.OpenShards(), event.Millis(a.status.NowMs)) {
		kind := a.Signals.KindName(f.Kind)
		a.status.StoppedFeeds = append(a.status.StoppedFeeds, &apiv1.StoppedFeed{Kind: kind, SinceMs: int64(f.Since), EventsPerS: f.Rate, UsualPerS: f.Usual})
		events, change := kind+" events", "stopped"
		if f.OwnOnly {
			events += " sent to " + a.Region.String()
		}
		if f.Rate > 0 {
			change = "fell to " + humanize.CommafWithDigits(f.Rate, 1) + " a second"
		}
		ago := a.Now.Sub(time.UnixMilli(int64(f.Since))).Round(5 * time.Second)
		a.add(notice, fmt.Sprintf("%s %s about %v ago, from %s a second, while other kinds go on, so prices may be wrong", events, change, ago, humanize.CommafWithDigits(f.Usual, 1)),
			"mend their sender; meanwhile `twinsurge cap set 1.0` turns surge off (\"Prices are wrong\" in the runbook); if they were meant to end, this passes in two hours")
	}
}

// weighFeeds comes after every other check, so that `status --wait` can tell a stopped feed from a fault of the cluster.
func (a *assessment) weighFeeds() {
	if len(a.status.StoppedFeeds) > 0 && a.severity < degraded {
		a.severity = degraded
		a.status.OnlyFeedsStopped = true
	}
}
