package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Reports are asked for at each date, when the holders' last check and its step are over.
	progressPeriod = time.Duration(board.Tick) * time.Millisecond
	// progressKept lets a follower that trails the holders by up to timing.Fresh find a report that it has caught up with.
	progressKept = int(timing.Fresh / progressPeriod)
	// A range that has had a step within steppingFor is expected to have another.
	steppingFor = progressPeriod + timing.Poll + timing.Beat
)

// Holders reaches the nodes that hold the ranges' leases, in either region.
type Holders interface {
	// Progress passes note the reports that come before ctx ends.
	Progress(ctx context.Context, region event.Region, ranges []event.Range, note func(event.Range, board.Progress))
	// Warrants does likewise, with warrants that the holders' logs have confirmed since the call began.
	Warrants(ctx context.Context, region event.Region, ranges []event.Range, note func(event.Range, board.Warrant))
	// HasLog reports whether this node is to have a replica of a log.
	HasLog(event.Shard) bool
}

// progress keeps the holders' latest reports. A log can't tell a range whose prices
// stand still from one whose holder is dead, so a follower's watermark rests on these unless every range keeps stepping.
//
// Only a log's replicas ask the holders of its leases. Other nodes get the reports with
// their tails' answers, so neither a holder's calls nor a follower's grow with the region.
type progress struct {
	// These are guarded by the hub's lock.
	polling  bool
	stepped  [][2]time.Time // by range and region: when its last whole step was delivered
	wantedAt [][2]time.Time // by shard and region: when another node's tail last asked for reports

	mu      sync.RWMutex
	reports [][2][]board.Progress // by range and region, the latest last
	heard   [][2]time.Time        // likewise: when that one came
}

func newProgress(cluster *settings.Cluster) *progress {
	return &progress{stepped: make([][2]time.Time, cluster.Ranges), wantedAt: make([][2]time.Time, cluster.Shards),
		reports: make([][2][]board.Progress, cluster.Ranges), heard: make([][2]time.Time, cluster.Ranges)}
}

// pollProgress asks for reports for as long as any are wanted. It is called with the hub's lock held.
func (h *Hub) pollProgress() {
	p := h.progress
	if p.polling {
		return
	}
	p.polling = true
	go func() {
		for due, wanted := h.rangesToPoll(); wanted; due, wanted = h.rangesToPoll() {
			for region := range event.Region(2) {
				if len(due[region]) == 0 {
					continue
				}
				go func() { // a round may outlast the period
					ctx, cancel := context.WithTimeout(h.Life, timing.Silence)
					defer cancel()
					h.Holders.Progress(ctx, region, due[region], func(r event.Range, report board.Progress) { p.note(r, region, report) })
					h.wakeFollowers()
				}()
			}
			select {
			case <-time.After(time.Until(time.Now().Truncate(progressPeriod).Add(progressPeriod))):
			case <-h.Life.Done():
				return
			}
		}
	}()
}

func (h *Hub) wakeFollowers() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.backlog.followers {
		signal(f.wake)
	}
}

// followedRanges also reports, by region, whether any of them is quiet. All are then asked about:
// it takes as many calls, and the others may be next. It is called with the hub's lock held.
func (h *Hub) followedRanges() (followed []bool, quiet [2]bool) {
	followed = make([]bool, h.cluster.Ranges)
	stepping := time.Now().Add(-steppingFor)
	for r := range followed {
		followed[r] = slices.ContainsFunc(h.backlog.followers, func(f *Follower) bool { return f.touches[r] })
		for region, at := range h.progress.stepped[r] {
			quiet[region] = quiet[region] || followed[r] && at.Before(stepping)
		}
	}
	return followed, quiet
}

// rangesToPoll returns them by region. Once nobody wants any, it ends the polling.
func (h *Hub) rangesToPoll() (due map[event.Region][]event.Range, wanted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	due = map[event.Region][]event.Range{}
	followed, quiet := h.followedRanges()
	for r := range event.Range(len(followed)) {
		s := r.LeaseShard(h.cluster.Shards)
		for region := range event.Region(2) {
			if followed[r] && quiet[region] && h.Holders.HasLog(s) || time.Since(h.progress.wantedAt[s][region]) < timing.Silence {
				due[region] = append(due[region], r)
			}
		}
	}
	h.progress.polling = len(due)+len(h.backlog.followers) > 0
	return due, h.progress.polling
}

// reportsWanted returns the regions whose reports a shard's tail is to bring.
func (h *Hub) reportsWanted(s event.Shard) (regions []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.backlog.followers) == 0 || h.Holders.HasLog(s) {
		return nil
	}
	_, quiet := h.followedRanges()
	for region := range uint32(len(quiet)) {
		if quiet[region] {
			regions = append(regions, region)
		}
	}
	return regions
}

// Reports returns those that another node's tail asks for, and keeps them coming.
func (h *Hub) Reports(req *relaypb.TailRequest) (reports []*relaypb.TailResponse_Report) {
	p := h.progress
	for region := range uint32(2) {
		if !slices.Contains(req.ProgressOf, region) {
			continue
		}
		h.mu.Lock()
		p.wantedAt[req.Shard][region] = time.Now()
		h.pollProgress()
		h.mu.Unlock()

		p.mu.RLock()
		for r := range event.Range(len(p.reports)) {
			if kept := p.reports[r][region]; time.Since(p.heard[r][region]) < steppingFor && r.LeaseShard(h.cluster.Shards) == event.Shard(req.Shard) {
				last := kept[len(kept)-1]
				reports = append(reports, &relaypb.TailResponse_Report{Range: uint32(r), Region: region, Progress: &relaypb.ProgressResponse_Progress{
					Zones: lease.EncodeZones(last.Zones), CommitMs: int64(last.Commit), WatermarkMs: int64(last.Watermark)}})
			}
		}
		p.mu.RUnlock()
	}
	return reports
}

// hearReports takes those that a tail has brought.
func (h *Hub) hearReports(reports []*relaypb.TailResponse_Report) {
	for _, r := range reports {
		if m := r.Progress; int(r.Range) < h.cluster.Ranges && r.Region <= uint32(event.West) && m != nil {
			h.progress.note(event.Range(r.Range), event.Region(r.Region),
				board.Progress{Zones: lease.DecodeZones(m.Zones), Commit: event.Millis(m.CommitMs), Watermark: event.Millis(m.WatermarkMs)})
		}
	}
	if len(reports) > 0 {
		h.wakeFollowers()
	}
}

func (p *progress) note(r event.Range, region event.Region, report board.Progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := p.reports[r][region]
	if n := len(kept); n > 0 && kept[n-1].Commit == report.Commit && kept[n-1].Watermark == report.Watermark {
		kept = kept[:n-1] // a tail brings each several times
	} else if n == progressKept {
		kept = slices.Delete(kept, 0, 1)
	}
	p.reports[r][region] = append(kept, report)
	p.heard[r][region] = time.Now()
}

// ReportsWithin returns how long a healthy cluster takes to have Reported: a tail's poll that asks, a round of the holders, and a poll that fetches.
func (f *Follower) ReportsWithin() time.Duration {
	return progressPeriod + timing.Beat + 2*f.hub.tailPause()
}

// Reported reports whether both regions have lately spoken for each of the follower's ranges, by a report or a step.
func (f *Follower) Reported() bool {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	p := f.progress
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, r := range f.ranges {
		for region, heard := range p.heard[r] {
			if min(time.Since(heard), time.Since(p.stepped[r][region])) > steppingFor {
				return false
			}
		}
	}
	return true
}

// within returns the freshest report that needs no step past a commit time. With none, its Watermark is zero.
func (p *progress) within(r event.Range, region event.Region, commit event.Millis) (freshest board.Progress) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, report := range p.reports[r][region] {
		if report.Commit <= commit && report.Watermark >= freshest.Watermark {
			freshest = report
		}
	}
	return freshest
}
