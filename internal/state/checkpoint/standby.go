package checkpoint

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An active standby counts every event, as the publisher does. A passive one copies the publisher's checkpoints,
// and replays the log from the last when it is needed. The plan doesn't tell them apart: a standby is passive
// only while the lease's holder keeps telling it that it may be, so a failover needs no planner.
// No answer depends on this. A mistake either way costs time or CPU (journal/passive-standby.md).
const (
	// DefaultPassiveFrom is the rate of events on a node from which active standbys cost enough to matter.
	DefaultPassiveFrom = 20_000

	// A standby counts silence in its own beats, so a pause of its own wakes nothing.
	silentBeats = int(timing.Silence / timing.Heartbeat)
	// A node counts as busy for this many intervals after it was, and a standby that was needed stays active for that many.
	busyIntervals, neededIntervals = 20, 2
	// turningAtOnce bounds the ranges that have stopped counting and have yet to preload. Each would need a whole load to take over.
	turningAtOnce = 4
)

// heartbeat is the node's timer for both sides of this.
type heartbeat struct {
	at        time.Duration
	quick     bool // it sends or expects a Heartbeat at every timing.Heartbeat
	busyUntil time.Duration
	late      bool          // Config.Late, at the last beat
	calmFrom  time.Duration // after a pause, the node counts as late until then
}

// standby is what a replica knows of the other replica of its range.
type standby struct {
	publisher   string
	beatsLeft   int  // until the publisher counts as silent
	starved     bool // the publisher keeps being late
	activeUntil time.Duration
	preloaded   bool // the state actor has loaded a checkpoint since the range turned passive
	woken       bool // it saves as soon as it runs, as the publisher may have missed its turn

	aloneBeats int // at the publisher: until the standby no longer counts as passive
}

// beat tells standbys that they may stay passive, and counts the silence of this node's publishers.
func (c *Manager) beat() {
	b, now := &c.heartbeat, c.env.Uptime()
	if c.cfg.Publishes == nil || !c.due(b.at) {
		return
	}
	if c.cfg.Busy() {
		b.busyUntil = now + busyIntervals*c.cfg.Interval
	}
	b.quick = now < b.busyUntil
	if b.at != 0 && now-b.at > timing.Silence { // the heartbeats that have queued up meanwhile are old news
		b.calmFrom = now + timing.Stuck
	}
	b.late = c.cfg.Late() || now < b.calmFrom
	starved := c.cfg.Starved()
	messages := map[string]*pb.Heartbeat{}
	to := func(node string) *pb.Heartbeat {
		messages[node] = cmp.Or(messages[node], &pb.Heartbeat{Late: starved})
		return messages[node]
	}
	for _, h := range c.holdings {
		h.standby.beatsLeft = max(h.standby.beatsLeft-1, 0)
		h.standby.aloneBeats = max(h.standby.aloneBeats-1, 0)
		b.quick = b.quick || h.standby.beatsLeft+h.standby.aloneBeats > 0
		if h.role == Passive && h.attempt == 0 && h.adoptedAt > h.advancedAt {
			m := to(h.standby.publisher)
			m.Following = append(m.Following, uint32(h.id))
		}
		if h.role != Replica || !c.cfg.Publishes(h.id) {
			continue
		}
		h.standby.activeUntil = now + neededIntervals*c.cfg.Interval
		if now >= b.busyUntil || !c.savesFor(h) {
			continue
		}
		size := c.cfg.Footprint(h.id)
		for _, node := range c.view.Local.Ranges[h.id].Replicas {
			m := to(node)
			m.Publishing = append(m.Publishing, uint32(h.id))
			m.Footprints = append(m.Footprints, &pb.Footprint{Cells: size.Cells, Bytes: size.Bytes})
		}
	}
	delete(messages, c.env.Self().Node)
	for _, node := range slices.Sorted(maps.Keys(messages)) {
		c.env.Send(c.env.Self().At(node), messages[node])
	}
	period := timing.Report
	if b.quick {
		period = timing.Heartbeat
	}
	b.at = now + actor.UntilBeat(c.env, period)
	c.due(b.at)
}

// savesFor reports whether the range's other copies can rely on this node's checkpoints.
func (c *Manager) savesFor(h *holding) bool {
	return h.advancing() && !h.damaged && !h.noRoom && c.env.Uptime()-h.advancedAt < 2*c.cfg.Interval+c.patience
}

func (c *Manager) hearHeartbeat(from actor.Addr, m *pb.Heartbeat) {
	if c.cfg.Publishes == nil || from.Region != c.env.Self().Region {
		return
	}
	for i, r := range m.Publishing {
		if h := c.holding(event.Range(r)); h != nil {
			if i < len(m.Footprints) {
				c.cfg.Reserve(h.id, Footprint{m.Footprints[i].Cells, m.Footprints[i].Bytes})
			}
			h.standby.publisher = from.Node
			h.standby.beatsLeft = silentBeats
			h.standby.starved = m.Late
		}
	}
	for _, r := range m.Following {
		if h := c.holding(event.Range(r)); h != nil {
			h.standby.aloneBeats = silentBeats
		}
	}
	if b := &c.heartbeat; !b.quick {
		b.quick = true
		b.at = c.env.Uptime() + timing.Heartbeat
	}
}

// whyActive says why a replica must count events. It is empty if the replica has a sound publisher, and is not meant to take its place.
func (c *Manager) whyActive(h *holding) string {
	switch placed, self := c.view.Local.Ranges[h.id], c.env.Self().Node; {
	case placed.Replicas[0] == self || placed.Goal != nil && placed.Goal[0] == self:
		return "the plan prefers this node"
	case c.unfit[h.standby.publisher] || c.unfit[placed.Replicas[0]]:
		return "the publisher is down or slow"
	case h.standby.beatsLeft == 0:
		return "the publisher's heartbeats have stopped"
	// In an overload every node is late, and waking would add to it. A node on probation wouldn't get the lease.
	// During moves a late publisher is feeding copies, and a replay would be one more.
	case h.standby.starved && !c.heartbeat.late && !c.unfit[self] && !c.view.Local.Moving():
		return "the publisher keeps being late"
	case h.stuck.rebuiltFrom != 0:
		return "the region is being rebuilt"
	}
	return ""
}

// chooseStandbys wakes the passive replicas that are needed, and turns passive those that aren't.
func (c *Manager) chooseStandbys() {
	now := c.env.Uptime()
	var turning, woken int
	var why string
	for _, h := range c.holdings {
		switch {
		case h.role != Passive:
		case c.whyActive(h) != "":
			why = c.whyActive(h)
			woken++
			h.standby.woken = true
			h.assume(Replica)
			h.standby.activeUntil = now + neededIntervals*c.cfg.Interval
		case !h.standby.preloaded:
			turning++
		}
	}
	if woken > 0 {
		c.env.Logger().Info("waking passive standbys", "ranges", woken, "why", why)
	}
	for _, h := range c.holdings {
		// A range that has yet to read the log has nothing to lose, so a false alarm that ends soon costs little.
		if h.role == Replica && c.whyActive(h) == "" && (h.live == nil || now >= h.standby.activeUntil && turning < turningAtOnce) {
			h.assume(Passive)
			turning++
		}
	}
}
