package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A node's tails together ask tailsPerSecond times a second at most.
	tailsPerSecond = 100

	maxTailBytes = 1 << 20
	// maxHeld bounds the answers that are held back while a tail catches up, and so the wait for a log whose time is slow.
	maxHeld = 16
	// triesOfReplicas is how many polls it takes to have asked each of a log's.
	triesOfReplicas = 5
)

var errUnreadable = refusal.New(refusal.Unavailable, "this stream has missed publications that can't be read: watch again, and see 'twinsurge status'")

var errDeaf = refusal.New(refusal.Unavailable, "this node can't follow its region's logs: watch at another")

var errLogTrimmed = refusal.New(refusal.Unavailable, "this stream has missed publications that the log no longer holds: watch again")

// tail reads one of this region's log shards for a hub. The log has both regions' steps, whoever
// made them, so a lease or a zone can move without a stream's noticing. Any replica can answer,
// and keeps nothing about who asked.
type tail struct {
	*Hub
	shard   event.Shard
	attempt int // it moves on from a replica that fails or falls silent
	after   event.Millis
	branch  *relaypb.Branch // of the entry at after
	movedAt time.Time       // when after last did
	failed  int             // polls since then
	// seen has the commit time of each range's last step from each region. After an override the twin's may come twice.
	seen map[event.Range][2]event.Millis
	step board.Step // for its memory

	// held has the answers since the last delivery, which was at deliveredAt and went through delivered.
	held        []*relaypb.TailResponse
	delivered   event.Millis
	deliveredAt time.Time

	early []arrival // the first waits for its date, and the rest for their turn
}

// arrival is a step, and when it came by this node's timer and by the log's time.
type arrival struct {
	*leasepb.Step
	at      time.Time
	logTime event.Millis
}

func (h *Hub) tailPause() time.Duration {
	return max(timing.Poll, time.Duration(h.cluster.Shards)*time.Second/tailsPerSecond)
}

func (t *tail) run(life context.Context) {
	pause := t.tailPause()
	for t.movedAt = time.Now(); life.Err() == nil; {
		if more := t.poll(life); !more {
			select {
			case <-time.After(pause):
			case <-life.Done():
			}
		}
	}
}

// poll reads on, and reports whether the log has more already.
func (t *tail) poll(life context.Context) (more bool) {
	defer t.atOnce(life, t.deliverDue)
	zones, newcomers := t.wanted(t.shard)
	res := t.logs.Tail(t.attempt, &relaypb.TailRequest{Shard: uint32(t.shard), After: int64(t.after), Branch: t.branch, Zones: zones, ProgressOf: t.reportsWanted(t.shard)})
	t.hearReports(res.GetReports())
	through := event.Millis(res.GetThrough())
	if through <= t.after {
		if through == 0 || time.Since(t.movedAt) > timing.Silence/2 { // a log closes time far more often than that
			t.attempt++
		}
		if t.failed++; t.failed > triesOfReplicas && time.Since(t.movedAt) > timing.Stuck && t.deaf() {
			t.dismiss(life, errDeaf)
		}
		return false
	}
	if res.Trimmed {
		t.dismiss(life, errLogTrimmed)
		t.held = nil
		t.early = nil
		clear(t.seen)
	}
	from := PositionOn(res.Branch, cmp.Or(t.after, through))
	t.branch = res.Branch
	t.after, t.movedAt, t.failed = through, time.Now(), 0
	if t.held = append(t.held, res); !t.catchingUp() {
		for _, held := range t.held {
			for _, step := range held.Steps {
				t.early = append(t.early, arrival{step, t.movedAt, event.Millis(res.Head)})
			}
		}
		t.held, t.delivered, t.deliveredAt = nil, through, t.movedAt
	}
	t.welcome(t.shard, newcomers, from)
	return res.Through < res.Head
}

// catchingUp reports whether much less of the log has come than time has passed, as when the node wakes
// from a freeze and first hears its own replica. Leases may have moved since, which only the rest will show.
func (t *tail) catchingUp() bool {
	came := time.Duration(t.after-t.delivered) * time.Millisecond
	return t.delivered != 0 && len(t.held) < maxHeld && t.movedAt.Sub(t.deliveredAt)-came > timing.Silence
}

// deliverDue passes on the steps whose dates have come, so that a stream gives no price before a read would.
func (t *tail) deliverDue() {
	for len(t.held) == 0 && len(t.early) > 0 {
		next := t.early[0]
		r := event.Range(next.Range)
		if err := t.step.Parse(next.Step); err != nil {
			t.endAll(errUnreadable)
			impossible.Report("prices for a stream", err)
		} else if seen := t.seen[r]; t.step.Commit > seen[t.step.Region] {
			lead := min(t.step.Date()-next.logTime, board.LongestLead)
			if time.Since(next.at).Milliseconds() < int64(lead) {
				return
			}
			seen[t.step.Region] = t.step.Commit
			t.seen[r] = seen
			if t.step.Claims() {
				t.endSurges(r, &t.step, lease.DecodeZones(next.Overruled))
			}
			if t.deliver(r, &t.step); len(t.backlog.followers) > 0 {
				t.addToBacklog(next.Step, &t.step)
			}
		}
		t.early[0] = arrival{}
		t.early = t.early[1:]
	}
}

// History is the part of a *ledger.History that streams read.
type History interface {
	feed.Index
	Extent() feed.Extent
	Steps(after event.Millis, maxBytes int) (steps []*leasepb.Step, through event.Millis)
}

// PositionOn returns the position at a commit time in one history of a log.
func PositionOn(b *relaypb.Branch, closed event.Millis) feed.Position {
	return feed.Position{Incarnation: b.GetIncarnation(), Closed: closed, Overridden: event.Millis(b.GetOverriddenMs())}
}

// BranchOf names the history that a position is in.
func BranchOf(at feed.Position) *relaypb.Branch {
	return &relaypb.Branch{Incarnation: at.Incarnation, OverriddenMs: int64(at.Overridden)}
}

// Answer answers a tail from this node's replica of the log.
func Answer(log History, cluster *settings.Cluster, req *relaypb.TailRequest) *relaypb.TailResponse {
	extent := log.Extent()
	if req.After == 0 && extent.Dated { // a stream that began here would be given what was published before a crash
		return new(relaypb.TailResponse)
	}
	res := &relaypb.TailResponse{Head: int64(extent.Head.Closed), Through: int64(extent.Head.Closed), Branch: BranchOf(extent.Head)}
	if res.Trimmed = req.After != 0 && event.Millis(req.After) < extent.Trimmed; res.Trimmed || req.After == 0 {
		return res
	}
	steps, through := log.Steps(event.Millis(req.After), maxTailBytes)
	last, found := log.Next(through - 1)
	astray := extent.Disowns(log, PositionOn(req.Branch, event.Millis(req.After))) // after Steps, since the log may only just have passed the tail
	switch {
	case log.Extent().Generation != extent.Generation, astray && extent.Dated: // it may be this replica that is of a lost history
		return new(relaypb.TailResponse)
	case astray:
		res.Trimmed = true
		return res
	case !found && through > event.Millis(req.After): // trimmed meanwhile
		return new(relaypb.TailResponse)
	}
	res.Through = int64(through)
	res.Branch = BranchOf(last)
	wanted := map[event.Cell]bool{}
	for _, zone := range req.Zones {
		wanted[event.Cell(zone)] = true
	}
	var parsed board.Step
	for _, step := range steps {
		if wanted[everyZone] && step.Overruled == nil || parsed.Parse(step) != nil {
			res.Steps = append(res.Steps, lease.WithoutNotices(step))
		} else { // even one without a wanted quote tells who holds the range, and how far it has got
			sift(&parsed, cluster, wanted, step.Overruled)
			res.Steps = append(res.Steps, &leasepb.Step{Range: step.Range, Term: step.Term, Region: step.Region, CommitMs: step.CommitMs, Body: parsed.Body(), Overruled: step.Overruled})
		}
	}
	return res
}

// sift leaves in a step the quotes of the wanted zones that were in force.
// A claim keeps those of every zone, since it also speaks of the cells that it doesn't name.
func sift(s *board.Step, cluster *settings.Cluster, wanted map[event.Cell]bool, overruled *leasepb.Zones) {
	terms := lease.DecodeZones(overruled)
	unwanted := func(q board.Dated) bool {
		zone := q.Cell.Zone()
		return !wanted[zone] && !wanted[everyZone] && !s.Claims() || overruled != nil && q.ZoneTerm < terms.Term(zone, cluster.Home(zone))
	}
	s.Published, s.Restated = slices.DeleteFunc(s.Published, unwanted), slices.DeleteFunc(s.Restated, unwanted)
	if !s.Claims() {
		s.Carried = nil
	}
}
