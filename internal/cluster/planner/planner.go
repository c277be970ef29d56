// Package planner decides where a region's shards and ranges should live.
//
// It does no I/O and reads no clock. The next plan is a function of the current
// plan, the nodes' reports and the time. Every move in progress is written in
// the plan itself, so a new planner carries on where a dead one stopped.
package planner

import (
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// DefaultReplaceAfter outlasts a restart, so that one causes no copying.
const DefaultReplaceAfter = 2 * timing.Restart

// diskFullFrom is the ReserveUsed from which a node takes no copies. Neither events nor a backlog fill a disk that far.
const diskFullFrom = 7.0 / 8

// Config is what a planner is told once.
type Config struct {
	Region         event.Region
	Shards, Ranges int
	Expect         int           // nodes to wait for before the first plan; at least plan.Copies
	ReplaceAfter   time.Duration // how long a node may be silent, slow or unable to save, and keep its share
	LogReplicas    int           // of each log, while there are nodes enough; zero to go by the region's size
	Self           string        // the node that the planner runs on, if any
}

// Report is what a node says of itself.
type Report struct {
	Member   plan.Member // its name, addresses, domain and versions
	Version  uint64      // of the plan that it was following; zero if it has none
	Cores    int
	Busy     float64 // the share of its cores' time that was not idle, whoever used it
	Stopping bool    // it is about to stop for a while, and should lead nothing
	// ReserveUsed is how much of its disk's reserve is taken: 0 while that is whole, and 1 once the disk is full.
	ReserveUsed float64
	RunDelay    time.Duration // how long its timers have lately waited to run
	SlowSync    time.Duration // the quickest of its latest syncs, if all were slow
	Unreachable bool          // other nodes can't open connections to it
	Streams     int
	Shards      []*apiv1.ShardStatus
	Ranges      []*apiv1.RangeCopy
}

// Planner holds the latest reports. Times are offsets on any one monotonic clock.
type Planner struct {
	cfg     Config
	since   time.Duration // nobody is blamed for silence before this
	swept   time.Duration // when old reports were last dropped
	watched time.Duration // since when the machines' effort has been summed
	heard   map[string]*heard
	loads   []load // by range

	window   window
	pardoned time.Duration // when a probation last ended
}

// heard is a report, indexed.
type heard struct {
	Report
	effort
	record
	at      time.Duration
	savedAt time.Duration // when it could last save, as far as this planner has heard
	copies  map[int]*apiv1.RangeCopy
	reads   readRates
}

// New returns a planner that has heard from nobody.
func New(cfg Config, now time.Duration) *Planner {
	cfg.Expect = max(cfg.Expect, plan.Copies)
	if cfg.ReplaceAfter == 0 {
		cfg.ReplaceAfter = DefaultReplaceAfter
	}
	return &Planner{cfg: cfg, since: now, swept: now, watched: now, heard: map[string]*heard{}, loads: make([]load, cfg.Ranges),
		window: window{size: leastWindow, resized: now, admitted: now}}
}

// Pace is the least time between one node's reports, and between plans. It
// grows with the region, so that the planner's message rate does not: 100 a second
// while its node may have other work, and 333 in the largest regions.
func Pace(members int) time.Duration {
	each := time.Duration(members) * time.Millisecond
	return max(timing.Heartbeat, min(10*each, timing.Report), 3*each)
}

// Interval is the time between one node's reports while nothing is moving.
func Interval(members int) time.Duration { return max(timing.Report, Pace(members)) }

// DownAfter is the silence after which a node is marked down.
func DownAfter(members int) time.Duration { return Interval(members) * 5 / 2 }

// Observe records a report.
func (pl *Planner) Observe(r Report, now time.Duration) {
	h := &heard{Report: r, effort: effort{restless: now}, record: record{slowSince: now, ailedAt: now}, at: now, savedAt: now,
		copies: make(map[int]*apiv1.RangeCopy, len(r.Ranges))}
	last := pl.heard[r.Member.Name]
	for _, c := range r.Ranges {
		if i := int(c.GetRange()); i < len(pl.loads) {
			h.copies[i] = c
			pl.loads[i].observe(c, now)
		}
	}
	if last != nil {
		h.record = last.record
		h.reads = countReads(last, h)
		h.effort = last.effort.next(h, now-last.at)
		if h.cannotSave() || pl.unable(last) && h.ReserveUsed > 0 {
			h.savedAt = last.savedAt
		}
	}
	pl.heard[r.Member.Name] = h
	if now-pl.swept > pl.cfg.ReplaceAfter {
		pl.swept = now
		maps.DeleteFunc(pl.heard, func(_ string, h *heard) bool { return now-h.at > pl.cfg.ReplaceAfter+DownAfter(len(pl.heard)) })
	}
}

// Next returns the plan that should follow current, or current itself if
// nothing should change. Given nil it makes the region's first plan, or returns
// nil if too few nodes have reported; the caller must be sure that the region
// never had one. Settled means that no move is in progress or due.
func (pl *Planner) Next(current *plan.Plan, now time.Duration) (next *plan.Plan, settled bool) {
	if current == nil {
		return pl.first(now), false
	}
	r := pl.newRound(current, now)
	r.rateMachines()
	r.judgeLoad()
	r.chooseCoordinators()
	r.addShards()
	r.advanceShards()
	r.advanceRanges()
	r.place()
	r.dismissDrained()
	r.closeWindow()
	if !samePlacement(current, r.next) {
		return r.next, false
	}
	return current, r.settled()
}

func (pl *Planner) first(now time.Duration) *plan.Plan {
	r := pl.newRound(&plan.Plan{Shards: make([]plan.Shard, pl.cfg.Shards), Ranges: make([]plan.Range, pl.cfg.Ranges)}, now)
	if len(r.open) < pl.cfg.Expect {
		return nil
	}
	r.chooseCoordinators()
	r.place()
	return r.next
}

// Remove returns a plan in which the node is draining or gone, or a refusal.
func (pl *Planner) Remove(current *plan.Plan, name string, now time.Duration) (*plan.Plan, error) {
	i := slices.IndexFunc(current.Members, func(m plan.Member) bool { return m.Name == name })
	if slices.Contains(current.Removed, name) || i >= 0 && current.Members[i].Draining {
		return current, nil
	}
	if i < 0 {
		return nil, refusal.New(refusal.Invalid, "this region has no node named %q: `twinsurge status` lists its nodes", name)
	}
	remaining := 0
	for _, m := range current.Members {
		if m.Name != name && !m.Draining && !m.Down { // one that is down may never return, and a removal can't be called off
			remaining++
		}
	}
	if remaining < plan.Copies {
		return nil, refusal.New(refusal.Invalid,
			"removing %s would leave %d working nodes, too few replicas: everything is kept on %d, so add a node first", name, remaining, plan.Copies)
	}
	next := current.Successor()
	next.Members[i].Draining = true
	return next, nil
}

// dead reports whether a member has been silent for long enough to be replaced.
func (pl *Planner) dead(m plan.Member, now time.Duration) bool {
	last := pl.since
	if h := pl.heard[m.Name]; h != nil {
		last = h.at
	}
	return m.Down && now-last > pl.cfg.ReplaceAfter
}

// cannotSave reports whether the node's disk is all but full, or has stopped one of its logs.
func (r *Report) cannotSave() bool {
	return r.ReserveUsed > diskFullFrom || slices.ContainsFunc(r.Shards, stopped)
}

// unable reports whether a node has been unable to save for long enough to be replaced. It stays so
// until its reserve is whole, or it would be given back each copy that it had made room by dropping.
func (pl *Planner) unable(h *heard) bool { return h != nil && h.at-h.savedAt > pl.cfg.ReplaceAfter }

func samePlacement(a, b *plan.Plan) bool {
	return a.UnderLoad == b.UnderLoad && a.Adding == b.Adding && slices.Equal(a.Members, b.Members) && slices.Equal(a.Removed, b.Removed) &&
		slices.EqualFunc(a.Shards, b.Shards, plan.Shard.Equal) && slices.EqualFunc(a.Ranges, b.Ranges, plan.Range.Equal)
}
