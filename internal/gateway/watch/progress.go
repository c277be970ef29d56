package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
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
}

// progress keeps the holders' latest reports. A log can't tell a range whose prices
// stand still from one whose holder is dead, so a follower's watermark rests on these unless every range keeps stepping.
type progress struct {
	stop    context.CancelFunc
	stepped [][2]time.Time // by range and region: when its last whole step was delivered. It is guarded by the hub's lock

	mu      sync.RWMutex
	reports [][2][]board.Progress // by range and region, the latest last
	heard   [][2]time.Time        // likewise: when that one came
}

// pollProgress asks for reports on the followers' ranges until it is stopped.
func (h *Hub) pollProgress() *progress {
	life, stop := context.WithCancel(context.Background())
	p := &progress{stop: stop, stepped: make([][2]time.Time, h.cluster.Ranges), reports: make([][2][]board.Progress, h.cluster.Ranges),
		heard: make([][2]time.Time, h.cluster.Ranges)}
	go func() {
		for life.Err() == nil {
			ranges, quiet := h.followedRanges(p)
			for region := range event.Region(2) {
				if !quiet[region] {
					continue
				}
				go func() { // a round may outlast the period
					ctx, cancel := context.WithTimeout(life, timing.Silence)
					defer cancel()
					h.Holders.Progress(ctx, region, ranges, func(r event.Range, report board.Progress) { p.note(r, region, report) })
					h.wakeFollowers()
				}()
			}
			select {
			case <-time.After(time.Until(time.Now().Truncate(progressPeriod).Add(progressPeriod))):
			case <-life.Done():
			}
		}
	}()
	return p
}

func (h *Hub) wakeFollowers() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.backlog.followers {
		signal(f.wake)
	}
}

// followedRanges also reports, by region, whether any of them is quiet. All are then asked about: it takes as many calls, and the others may be next.
func (h *Hub) followedRanges(p *progress) (ranges []event.Range, quiet [2]bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for r := range event.Range(h.cluster.Ranges) {
		if slices.ContainsFunc(h.backlog.followers, func(f *Follower) bool { return f.touches[r] }) {
			ranges = append(ranges, r)
			for region, at := range p.stepped[r] {
				quiet[region] = quiet[region] || time.Since(at) > steppingFor
			}
		}
	}
	return ranges, quiet
}

func (p *progress) note(r event.Range, region event.Region, report board.Progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := p.reports[r][region]
	if len(kept) == progressKept {
		kept = slices.Delete(kept, 0, 1)
	}
	p.reports[r][region] = append(kept, report)
	p.heard[r][region] = time.Now()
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
