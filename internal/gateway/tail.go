package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A node's tails together ask tailsPerSecond times a second, and none more often than tailEvery.
	tailEvery      = timing.Poll
	tailsPerSecond = 100

	maxTailBytes = 1 << 20
)

var errLogTrimmed = refusal.New(refusal.Unavailable, "this stream has missed publications that the log no longer holds: watch again")

// tail reads one of this region's log shards for a hub. The log has both regions' steps, whoever
// made them, so a lease or a zone can move without a stream's noticing. Any replica can answer,
// and keeps nothing about who asked.
type tail struct {
	*hub
	shard   event.Shard
	replica int // which to ask; it moves on from one that fails or falls silent
	after   event.Millis
	movedAt time.Time // when after last did
	// seen has the commit time of each range's last step from each region. After an override the twin's may come twice.
	seen map[event.Range][2]event.Millis
	step board.Step // for its memory
}

func (t *tail) run(life context.Context) {
	g := t.gateway
	pause := max(tailEvery, time.Duration(g.Cluster.Shards)*time.Second/tailsPerSecond)
	replicas := g.placement(g.Region).shards[t.shard].planned
	if t.replica, t.movedAt = slices.Index(replicas, g.self), time.Now(); t.replica < 0 {
		t.replica = rand.N(max(len(replicas), 1))
	}
	for life.Err() == nil {
		if more := t.poll(life); !more {
			sleep(life, pause)
		}
	}
}

// poll reads on, and reports whether the log has more already.
func (t *tail) poll(life context.Context) (more bool) {
	zones, newcomers := t.wanted(t.shard)
	res := t.ask(&relaypb.TailRequest{Shard: uint32(t.shard), After: int64(t.after), Zones: zones})
	through := event.Millis(res.GetThrough())
	if through <= t.after {
		if res == nil || time.Since(t.movedAt) > heartbeat/2 { // a log closes time far more often than that
			t.replica++
		}
		return false
	}
	if res.Trimmed {
		t.dismiss(life, errLogTrimmed)
	}
	t.after, t.movedAt = through, time.Now()
	for _, step := range res.Steps {
		r := event.Range(step.Range)
		if seen := t.seen[r]; t.step.Parse(step) == nil && t.step.Commit > seen[t.step.Region] {
			seen[t.step.Region] = t.step.Commit
			t.seen[r] = seen
			t.deliver(life, r, &t.step)
		}
	}
	t.welcome(t.shard, newcomers)
	return res.Through < res.Head
}

func (t *tail) ask(req *relaypb.TailRequest) *relaypb.TailResponse {
	g := t.gateway
	replicas := g.placement(g.Region).shards[t.shard].planned
	if len(replicas) == 0 {
		return nil
	}
	p := replicas[t.replica%len(replicas)]
	if p == g.self {
		return g.tailHere(req)
	}
	res, _ := call(p, quickCallLimit, req, p.relay.Tail)
	return res
}

// tailHere answers a tail from this node's replica of the log.
func (g *Gateway) tailHere(req *relaypb.TailRequest) *relaypb.TailResponse {
	log := g.Log.History(event.Shard(req.Shard))
	extent := log.Extent()
	res := &relaypb.TailResponse{Head: int64(extent.Head.Closed), Through: int64(extent.Head.Closed)}
	if res.Trimmed = req.After != 0 && event.Millis(req.After) < extent.Trimmed; res.Trimmed || req.After == 0 {
		return res
	}
	steps, through := log.Steps(event.Millis(req.After), maxTailBytes)
	res.Through = int64(through)
	wanted := map[event.Cell]bool{}
	for _, zone := range req.Zones {
		wanted[event.Cell(zone)] = true
	}
	var parsed board.Step
	for _, step := range steps {
		if wanted[everyZone] && step.Overruled == nil {
			res.Steps = append(res.Steps, lease.WithoutNotices(step))
		} else if parsed.Parse(step) == nil && g.sift(&parsed, wanted, step.Overruled) {
			res.Steps = append(res.Steps, &leasepb.Step{Range: step.Range, Term: step.Term, Region: step.Region, CommitMs: step.CommitMs, Body: parsed.Body()})
		}
	}
	return res
}

// sift leaves in a step the quotes of the wanted zones that were in force, and reports whether there are any.
func (g *Gateway) sift(s *board.Step, wanted map[event.Cell]bool, overruled *leasepb.Zones) bool {
	terms := lease.DecodeZones(overruled)
	unwanted := func(q board.Dated) bool {
		zone := q.Cell.Zone()
		return !wanted[zone] && !wanted[everyZone] || overruled != nil && q.ZoneTerm < terms.Term(zone, g.Cluster.Home(zone))
	}
	s.Published, s.Restated = slices.DeleteFunc(s.Published, unwanted), slices.DeleteFunc(s.Restated, unwanted)
	s.Carried = nil
	return len(s.Published)+len(s.Restated) > 0
}
