package planner

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Lag is measured between commit times, each less the planner's own time when it was
// reported. So no node's clock matters, and a report that is late counts as lag.

const unknownLead = time.Duration(math.MinInt64)

func duration(ms event.Millis) time.Duration { return time.Duration(ms) * time.Millisecond }

// lead returns how far a commit time in a report is past the planner's time.
func (h *heard) lead(ms int64) time.Duration {
	if ms == 0 {
		return unknownLead
	}
	return duration(event.Millis(ms)) - h.at
}

// measureReplicas sets each node's trail, and returns the least lead of any trusted node's replica in its own region's logs.
// Nobody waits for a node on probation.
func (r *round) measureReplicas() (least time.Duration) {
	type replica struct {
		node *node
		lead time.Duration
	}
	var running []replica
	behind := make([][]time.Duration, len(r.nodes))
	var alone []replica // those whose standbys are passive, and so are held against the foremost replica of any range
	foremost := unknownLead
	least = math.MaxInt64
	for i, g := range r.current.Ranges {
		running = running[:0]
		best := unknownLead
		for _, name := range g.Replicas {
			n := r.byName[name]
			if n == nil || n.report == nil || n.report.copies[i].GetState() != serving {
				continue
			}
			marks := n.report.copies[i].GetWatermarks()
			if lead := n.report.lead([...]int64{event.East: marks.GetEast(), event.West: marks.GetWest()}[r.cfg.Region]); lead != unknownLead {
				running = append(running, replica{n, lead})
				best = max(best, lead)
			}
		}
		foremost = max(foremost, best)
		hasPassive := slices.ContainsFunc(g.Replicas, func(name string) bool { return r.copyOn(name, i).GetState() == passive })
		for _, each := range running {
			if hasPassive {
				alone = append(alone, each)
			} else {
				behind[each.node.index] = append(behind[each.node.index], best-each.lead)
			}
			if each.node.Slow == "" {
				least = min(least, each.lead)
			}
		}
	}
	for _, each := range alone {
		behind[each.node.index] = append(behind[each.node.index], foremost-each.lead)
	}
	for i, each := range behind {
		if slices.Sort(each); len(each) > 0 {
			r.nodes[i].trail = each[len(each)/2]
		}
	}
	return least
}

// logTrail returns how far the worst of a node's voters is behind its log's leader. A node with a log may have no range to show a lag by.
func (r *round) logTrail(n *node) (worst time.Duration) {
	for _, other := range r.open {
		for _, led := range other.report.Shards {
			for _, own := range n.report.Shards {
				if leading(led) && led.GetShard() == own.GetShard() && own.GetRole() != joining && min(led.GetClosedMs(), own.GetClosedMs()) != 0 {
					worst = max(worst, other.report.lead(led.GetClosedMs())-n.report.lead(own.GetClosedMs()))
				}
			}
		}
	}
	return worst
}

// allowing adds to a lag what the region's size explains: the more nodes, the less often each reads the logs.
func (r *round) allowing(lag event.Millis) time.Duration {
	return duration(lag) + time.Duration(min(len(r.nodes)/12, 4))*timing.Poll
}

// judgeLag finds whether one log trails another, or a replica the logs.
func (r *round) judgeLag() {
	replicas := r.measureReplicas()
	slowest, quickest := time.Duration(math.MaxInt64), unknownLead
	for _, n := range r.open {
		for _, s := range n.report.Shards {
			if lead := n.report.lead(s.GetClosedMs()); lead != unknownLead && leading(s) {
				slowest, quickest = min(slowest, lead), max(quickest, lead)
			}
		}
	}
	if quickest != unknownLead && (quickest-slowest > duration(timing.Stale) || replicas < slowest-r.allowing(timing.Late)) {
		r.window.calmFrom = r.now + 2*Interval(len(r.nodes))
	}
	r.lagging = r.now < r.window.calmFrom
}

// leading leaves out a dormant log, whose watermarks wait for something that no placement changes.
func leading(s *apiv1.ShardStatus) bool { return s.GetRole() == leader && s.GetDormant() == "" }
