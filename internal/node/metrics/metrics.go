// Package metrics shows a node's status to Prometheus. It is read when it is
// scraped, so it costs the hot paths nothing, and can't disagree with
// "twinsurge status". Nothing is labelled by cell, source or range.
package metrics

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Node is what the metrics are read from.
type Node struct {
	Region event.Region
	Name   string
	Ranges int // in the cluster
	Clock  actor.Clock
	Report func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy)
	// Levels counts cells by their multipliers. It may be nil.
	Levels func() map[rule.Hundredths]uint64
	// The rest may be nil too.
	DroppedLogLines func() uint64
	TargetFailures  func() uint64
	Traffic         func() Traffic
	Feeds           func() map[string]Feed
}

// NewRegistry returns the node's metrics, with those of its process and of the Go runtime.
func NewRegistry(n Node) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	prometheus.WrapRegistererWith(prometheus.Labels{"region": n.Region.String(), "node": n.Name}, registry).MustRegister(
		collector{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

type collector struct{ Node }

// Describe describes nothing: which metrics there are depends on the node's roles at the time.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	node, shards, copies := c.Report()
	s := scrape{out: out, now: c.Clock.Now()}
	s.node(node, c.Ranges)
	for _, shard := range shards {
		s.by("shard", strconv.Itoa(int(shard.Shard))).shard(shard)
		if event.Shard(shard.Shard) == register.Shard {
			s.register(shard)
		}
		for _, b := range shard.Budgets {
			s.by("shard", strconv.Itoa(int(shard.Shard))).by("store", b.Store).budget(b)
		}
	}
	s.ranges(copies)
	if c.Traffic != nil {
		s.traffic(c.Traffic())
	}
	if c.Feeds != nil {
		s.feeds(c.Feeds())
	}
	if c.Levels != nil {
		s.levels(c.Levels())
	}
	if c.DroppedLogLines != nil {
		s.counter("dropped_log_lines_total", "Lines of the node's own log that were dropped, because the reader of standard error had stalled.", c.DroppedLogLines())
	}
	if c.TargetFailures != nil {
		s.counter("target_failures_total", "Times that a rule's target gave no number for a cell, whose multiplier then stayed as it was.", c.TargetFailures())
	}
}

// scrape writes metrics that have the same labels.
type scrape struct {
	out    chan<- prometheus.Metric
	now    event.Millis
	labels prometheus.Labels
}

func (s scrape) by(label, value string) scrape {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, s.labels)
	s.labels = labels
	return s
}

func (s scrape) write(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinsurge_"+name, help, nil, s.labels), kind, value)
}

func (s scrape) gauge(name, help string, value uint64) {
	s.write(prometheus.GaugeValue, name, help, float64(value))
}

func (s scrape) counter(name, help string, value uint64) {
	s.write(prometheus.CounterValue, name, help, float64(value))
}

func (s scrape) flag(name, help string, set bool) {
	var value uint64
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}

// age writes how old the oldest of some times is. Times that are unset are left out.
func (s scrape) age(name, help string, times ...int64) {
	if times = slices.DeleteFunc(times, func(ms int64) bool { return ms == 0 }); len(times) > 0 {
		s.write(prometheus.GaugeValue, name, help, float64(int64(s.now)-slices.Min(times))/1000)
	}
}

func (s scrape) node(n *apiv1.NodeStatus, ranges int) {
	s.gauge("cluster_ranges", "Ranges in the cluster. Each should have one lease and two serving replicas in each region.", uint64(ranges))
	s.gauge("disk_used_bytes", "Disk that this node's data takes.", n.GetDiskUsedBytes())
	s.gauge("disk_free_bytes", "Disk that is left for it.", n.GetDiskFreeBytes())
	s.counter("wan_sent_bytes_total", "Bytes sent to the other region.", n.GetWanSentBytes())
	for _, r := range n.GetRefusedClients() {
		s.labels = prometheus.Labels{"client": r.Client, "resource": r.Resource}
		s.counter("client_refusals_total", "Requests refused because a client had used up its share of a resource. Only the 16 most refused of the last five minutes are listed.", r.Refusals)
	}
}

func (s scrape) shard(r *apiv1.ShardStatus) {
	s.flag("shard_leader", "1 if this replica leads its log.", r.Role == "leader")
	s.flag("shard_voter", "1 if this replica counts toward its log's quorum.", r.Role == "leader" || r.Role == "follower")
	s.gauge("shard_awaited_nodes", "Nodes that must return before the log can go on.", uint64(len(r.WaitingFor)))
	s.flag("shard_paired", "1 if the log is paired with its twin.", r.Pairing == "paired")
	s.flag("shard_refusing", "1 if the log is refusing events.", r.Refusing != "" && !(r.Adding && r.Role == "leader"))
	s.flag("shard_dormant", "1 if the log acknowledges nothing until its twin admits it, or an operator acts.", r.Dormant != "")
	s.flag("shard_pricing_muted", "1 if the region was wholly down, and won't price until it hears from its twin.", r.PricingMuted)
	s.flag("shard_unsupported", "1 if the leader publishes nothing, as neither its twin nor the witness answers.", r.Unsupported)
	s.flag("shard_witness_not_ready", "1 if the leader has a witness, and yet a dead region might not be taken over.", r.Witness != "" && r.Witness != "ready")
	s.flag("shard_borrowed_zones", "1 if the leader's log has taken over the twin's zones, until the twin is back.", r.BorrowedZones)
	s.flag("shard_region_away", "1 if the leader's log has one region price all the other's zones.", slices.ContainsFunc(r.ZonesAway, func(z *apiv1.ZoneAway) bool { return z.Zone == z.Home }))
	s.age("shard_closed_age_seconds", "Age of the log's closed time.", r.ClosedMs)
	s.age("shard_twin_closed_age_seconds", "Age of the twin's closed time, as far as it is merged.", r.TwinClosedMs)
	s.gauge("shard_differing_ranges", "Ranges, of those whose leases the log keeps, in which the regions' totals differ.", uint64(len(r.DifferingRanges)))
	s.age("shard_compared_age_seconds", "Age of the commit time up to which those ranges have been compared.", r.ComparedMs)
	s.flag("shard_lost_events", "1 if the log or its twin has lost events or prices that only a rebuild brings back.", r.Pairing == "stranded" || len(r.Forgetful)+len(r.LackingPrices) > 0)
	s.flag("shard_damaged", "1 if this replica has found damage on its disk, and has yet to mend it.", len(r.DamagedOn) > 0)
	s.gauge("shard_scrub_age_seconds", "How long ago this replica began its last finished pass over its files.", uint64(r.ScrubAgeMs/1000))
	s.gauge("shard_log_bytes", "Size of the log.", r.LogBytes)
	s.gauge("shard_backlog_bytes", "What the other region has yet to take from the log.", r.BacklogBytes)
	s.gauge("shard_dedupe_bytes", "Size of the table of identities.", r.DedupeBytes)
	s.counter("shard_identity_clashes_total", "Identities that the regions accepted with different content.", r.IdentityClashes)
	s.counter("shard_events_accepted_total", "Events from this region's clients that this replica has applied.", r.EventsAccepted)
	s.counter("shard_events_merged_total", "Events from the other region that this replica has applied.", r.EventsMerged)
}

func (s scrape) register(r *apiv1.ShardStatus) {
	s.gauge("caps_in_force", "Caps that hold multipliers down. Only the replicas of log shard 0 have it.", uint64(r.CapsInForce))
	s.gauge("policy_version", "Version of the price policy.", r.PolicyVersion)
	s.flag("policy_conflict", "1 if the policy has overruled one that its author had not seen.", r.PolicyConflict != "")
}

func (s scrape) budget(b *apiv1.BudgetStatus) {
	s.gauge("budget_used", "How much of a store is used, as a log's leader sees it: cells, or bytes of the other stores.", uint64(b.Used))
	s.gauge("budget_free", "How much of that store is free.", uint64(b.Free))
	if b.Held > 0 {
		s = s.by("client", b.LargestClient)
		s.gauge("budget_held", "How much of a store its largest holder has.", uint64(b.Held))
		s.gauge("budget_allowed", "How much of a store its largest holder may have before it is refused.", uint64(b.Allowed))
	}
}

func (s scrape) levels(cells map[rule.Hundredths]uint64) {
	for _, bound := range []rule.Hundredths{100, 120, 150, 200, 300, 500, math.MaxUint32} {
		var atOrBelow uint64
		for level, n := range cells {
			if level <= bound {
				atOrBelow += n
			}
		}
		label := bound.String()
		if bound == math.MaxUint32 {
			label = "+Inf"
		}
		s.by("at_most", label).gauge("cells_priced", "Cells whose multiplier is no higher than `at_most`, in the ranges whose leases this node holds. A region's nodes add up to all the active cells of both regions' zones.", atOrBelow)
	}
}

func (s scrape) ranges(copies []*apiv1.RangeCopy) {
	states := map[string]uint64{"serving": 0}
	var leases, memory, stored, history uint64
	var expired int64
	var east, west, checkpoints []int64
	for _, c := range copies {
		states[c.State]++
		history, expired = history+c.HistoryBytes, max(expired, c.HistoryExpiredMs)
		leases, memory, stored = leases+min(c.PublisherTerm, 1), memory+c.MemoryBytes, stored+c.CheckpointBytes
		if c.State == "serving" {
			east, west = append(east, c.Watermarks.GetEast()), append(west, c.Watermarks.GetWest())
			checkpoints = append(checkpoints, c.CheckpointMs)
		}
	}
	for state, n := range states {
		s.by("state", state).gauge("range_copies", "This node's copies of ranges.", n)
	}
	s.gauge("range_leases", "Ranges whose multipliers this node publishes.", leases)
	s.gauge("range_memory_bytes", "Memory that this node's windows take.", memory)
	s.gauge("checkpoint_bytes", "Size of this node's checkpoints.", stored)
	s.gauge("price_history_bytes", "The part of that which is the history of prices, in the ranges served here.", history)
	s.age("price_history_span_seconds", "How far back that history goes, once any of it has expired.", expired)
	s.age("checkpoint_age_seconds", "Age of the oldest checkpoint among the ranges served here.", checkpoints...)
	const watermarkHelp = "Age of the oldest watermark among the ranges served here, by the region that took the events in."
	s.by("origin", "east").age("watermark_age_seconds", watermarkHelp, east...)
	s.by("origin", "west").age("watermark_age_seconds", watermarkHelp, west...)
}
