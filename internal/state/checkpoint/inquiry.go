package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
)

const (
	rangesPerAsk = 64
	// strangersPerAsk is how many members are asked at once that the plan doesn't name.
	strangersPerAsk = 8
)

// inquiry is a question to some peers about one range. Inquiries that start
// together make a survey, which costs one message for each peer.
type inquiry struct {
	survey   uint64
	deadline time.Duration
	pending  []actor.Addr
	answered []actor.Addr
	offers   []offer
}

type offer struct {
	*Manifest
	from        actor.Addr
	planVersion uint64
	assigned    bool
	advancing   bool
}

// expireInquiries goes on without the peers that haven't answered in time.
func (c *Manager) expireInquiries() {
	for _, h := range c.holdings {
		if h.inquiry != nil && c.due(h.inquiry.deadline) {
			c.conclude(h)
		}
	}
}

// inquire starts the inquiries that are due.
func (c *Manager) inquire() {
	var due []*holding
	for _, h := range c.holdings {
		if h.idle() && h.needsPeers() && c.due(h.askAt) {
			due = append(due, h)
		}
	}
	for group := range slices.Chunk(due, rangesPerAsk) {
		c.survey(group)
	}
}

func (c *Manager) survey(group []*holding) {
	id, now, strangers := c.env.Rand().Uint64(), c.env.Uptime(), c.strangers()
	var order []actor.Addr
	asks := map[actor.Addr]*pb.Ask{}
	for _, h := range group {
		h.inquiry = &inquiry{survey: id, deadline: now + c.patience, pending: c.peers(h, strangers)}
		h.askAt = now + c.cfg.Interval + c.patience // in case a hint is lost
		for _, peer := range h.inquiry.pending {
			if asks[peer] == nil {
				asks[peer], order = &pb.Ask{Survey: id}, append(order, peer)
			}
			if h.role == Leaving {
				asks[peer].Leaving = append(asks[peer].Leaving, c.savedOrEmpty(h).summary())
			} else {
				asks[peer].Wanted = append(asks[peer].Wanted, uint32(h.id))
			}
		}
	}
	for _, peer := range order {
		c.env.Send(peer, asks[peer])
	}
	c.due(now + c.patience)
}

func (c *Manager) savedOrEmpty(h *holding) *Manifest { return cmp.Or(h.saved, c.empty(h.id)) }

// empty is the checkpoint of a range before any event.
func (c *Manager) empty(r event.Range) *Manifest {
	return &Manifest{Range: r, At: make(Positions, c.cfg.Cluster.Shards)}
}

// strangers returns the next few members in turn: the plan may be stale, or
// may have been lost with etcd, so a checkpoint can be anywhere.
func (c *Manager) strangers() (names []string) {
	members := c.view.Local.Members
	for range min(strangersPerAsk, len(members)) {
		c.stranger = (c.stranger + 1) % len(members)
		names = append(names, members[c.stranger].Name)
	}
	return names
}

// peers returns whom to ask about h.
func (c *Manager) peers(h *holding, strangers []string) (peers []actor.Addr) {
	following := h.follows() && h.sound() && h.source.Node != ""
	if following && c.env.Uptime()-h.adoptedAt < 2*c.cfg.Interval {
		return []actor.Addr{h.source}
	}
	self := c.env.Self()
	names := c.view.Local.Holders(h.id)
	searching := h.role == Replica && h.stuck.zeroTried
	if searching {
		names = append(names, strangers...)
	}
	for _, name := range names {
		if peer := self.At(name); peer != self && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	if twin := c.view.Twin; h.role == Replica && h.stuck.rebuiltFrom != 0 && twin != nil && int(h.id) < len(twin.Ranges) {
		self.Region = self.Region.Twin()
		for _, name := range twin.Holders(h.id) {
			peers = append(peers, self.At(name))
		}
	}
	return peers
}

// answer says nothing until the store is verified: silence means "ask again".
func (c *Manager) answer(from actor.Addr, ask *pb.Ask) {
	if !c.verified || c.view == nil || len(ask.Wanted)+len(ask.Leaving) > rangesPerAsk {
		return
	}
	reply := &pb.Offers{Survey: ask.Survey, PlanVersion: c.view.Local.Version}
	add := func(r event.Range, encode func(*Manifest) *pb.Manifest) {
		if h := c.holding(r); h != nil && h.sound() {
			reply.Offers = append(reply.Offers, &pb.Offers_Offer{
				Manifest: encode(h.saved), Assigned: h.role > Leaving, Advancing: h.advancing()})
		}
	}
	for _, r := range ask.Wanted {
		add(event.Range(r), (*Manifest).proto)
	}
	for _, in := range ask.Leaving {
		if m, err := parseManifest(in, c.cfg.Cluster); err == nil {
			add(m.Range, (*Manifest).summary)
			c.hurryPast(m)
		}
	}
	c.env.Send(from, reply)
}

// hurryPast spares a leaving node the wait for our next checkpoint.
func (c *Manager) hurryPast(m *Manifest) {
	if h := c.holding(m.Range); h != nil && !(h.sound() && h.saved.At.covers(m.At)) {
		h.hurry = h.advancing()
		h.askBy(c.env.Uptime() + c.patience)
	}
}

func (c *Manager) sourceAdvanced(from actor.Addr) {
	for _, h := range c.holdings {
		if h.follows() && (h.source == from || h.source.Node == "") {
			h.askAt = 0
		}
	}
}

func (c *Manager) takeOffers(from actor.Addr, reply *pb.Offers) {
	offers := map[event.Range]offer{}
	for _, in := range reply.Offers {
		if m, err := parseManifest(in.GetManifest(), c.cfg.Cluster); err == nil {
			offers[m.Range] = offer{m, from, reply.PlanVersion, in.Assigned, in.Advancing}
		}
	}
	for _, h := range c.holdings {
		q := h.inquiry
		if q == nil || q.survey != reply.Survey || !slices.Contains(q.pending, from) {
			continue
		}
		q.pending = slices.DeleteFunc(q.pending, func(peer actor.Addr) bool { return peer == from })
		q.answered = append(q.answered, from)
		if o, ok := offers[h.id]; ok {
			q.offers = append(q.offers, o)
		}
		if len(q.pending) == 0 {
			c.conclude(h)
		}
	}
}

// conclude acts on what the peers said.
func (c *Manager) conclude(h *holding) {
	q := h.inquiry
	h.inquiry = nil
	switch {
	case !h.needsPeers() || h.inCommit:
		h.askAt = 0
	case h.role == Leaving:
		c.leaveIfSpare(h, q.offers)
	case h.noRoom && h.advancing():
		c.makeRoom(h, q.offers)
	case h.damaged && !h.repairTried && len(q.answered) > 0:
		// Mending our own is cheapest, and works even if every copy is damaged somewhere.
		h.repairTried = true
		c.startTransfer(h, h.saved, q.answered, q.offers)
	default:
		c.takeBest(h, q)
	}
}

func (c *Manager) leaveIfSpare(h *holding, offers []offer) {
	at, copies := c.savedOrEmpty(h).At, 0
	for _, o := range offers {
		if o.assigned && o.planVersion >= c.view.Local.Version && o.At.covers(at) {
			copies++
		}
	}
	if copies < plan.Copies {
		h.askBy(c.env.Uptime() + c.patience)
		return
	}
	c.drop(h)
}

func (c *Manager) drop(h *holding) {
	c.unload(h)
	c.store.drop(h.id)
	h.saved, h.damaged, h.noRoom = nil, false, false
}

func (c *Manager) abroad(o offer) bool { return o.from.Region != c.env.Self().Region }

func (c *Manager) takeBest(h *holding, q *inquiry) {
	best, found := c.best(h, slices.Clone(q.offers))
	if len(q.answered) > 0 {
		h.source = actor.Addr{}
	}
	if best.advancing && !c.abroad(best) { // the twin's checkpoints are positions in the twin's logs, and count as no copy here
		h.source = best.from
	}
	if !found {
		best, found = c.fallBack(h, q.offers)
	}
	switch {
	case found && h.improvedBy(best.Manifest):
		others := slices.DeleteFunc(q.answered, func(peer actor.Addr) bool { return peer == best.from })
		c.startTransfer(h, best.Manifest, slices.Insert(others, 0, best.from), q.offers)
	case h.role == Replica:
		c.makeDo(h, !slices.ContainsFunc(q.pending, c.awaits))
	case !best.advancing:
		h.repairTried = false
		h.askBy(c.env.Uptime() + 3*c.patience)
	}
}

// best chooses among the offers that aren't far behind the newest. Two replicas
// cut at different times and so share few pieces; preferring the fewest bytes
// to fetch is what keeps a keeper with one of them.
func (c *Manager) best(h *holding, offers []offer) (best offer, found bool) {
	// A region that is rebuilt from a strayed copy comes to agree with that copy, which would then pass for sound.
	if !c.twinHasOnlyStrayed(h, offers) {
		offers = slices.DeleteFunc(offers, func(o offer) bool { return c.abroad(o) && o.At.strayed() })
	}
	offers = slices.DeleteFunc(offers, func(o offer) bool { return h.stuck.deadEnd(o.At) || h.setBackBy(o) })
	if h.role != Replica && h.sound() { // a keeper can't ask the logs whether they go on from a checkpoint that no replica has taken up
		offers = slices.DeleteFunc(offers, func(o offer) bool { return !o.advancing })
	}
	if slices.ContainsFunc(offers, func(o offer) bool { return !c.abroad(o) }) {
		offers = slices.DeleteFunc(offers, c.abroad)
	}
	if len(offers) == 0 {
		return offer{}, false
	}
	byAge := func(a, b offer) int { return cmp.Compare(a.At.Least(), b.At.Least()) }
	stale := slices.MaxFunc(offers, byAge).At.Least() - event.Millis(3*c.cfg.Interval.Milliseconds()/2)
	offers = slices.DeleteFunc(offers, func(o offer) bool { return o.At.Least() < stale })
	if slices.ContainsFunc(offers, func(o offer) bool { return o.advancing }) {
		offers = slices.DeleteFunc(offers, func(o offer) bool { return !o.advancing })
	} else if h.sound() { // nothing newer is coming, so only the newest is of use
		return slices.MaxFunc(offers, byAge), true
	}
	cost := func(o offer) int64 { return sizeOf(c.store.lacking(o.Manifest)) }
	if h.saved == nil && h.pinned == nil { // nothing to build on
		cost = func(offer) int64 { return 0 }
	}
	return slices.MinFunc(offers, func(a, b offer) int { return cmp.Or(cmp.Compare(cost(a), cost(b)), byAge(b, a)) }), true
}

// fallBack is for a replica whose checkpoint the logs have long refused. That may be of another history, and an earlier one
// still be good. If there is an earlier one, and a keeper has the same as this node, it drops its own and returns the latest such.
func (c *Manager) fallBack(h *holding, offers []offer) (earlier offer, found bool) {
	if h.role != Replica || h.attempt != 0 || h.saved == nil || !h.stuck.deadEnd(h.saved.At) || !h.stuck.zeroTried ||
		h.stuck.rebuiltFrom != 0 || c.env.Uptime()-h.stuck.since <= c.cfg.Interval {
		return offer{}, false
	}
	kept := false
	for _, o := range offers {
		switch {
		case c.abroad(o) || !o.assigned || !o.At.sameLogs(h.saved.At):
		case o.At.covers(h.saved.At):
			kept = kept || slices.Contains(c.view.Local.Ranges[h.id].Keepers, o.from.Node)
		case !found || o.At.Least() > earlier.At.Least():
			earlier, found = o, true
		}
	}
	if found = found && kept; found {
		c.drop(h)
		h.stuck = stuck{since: c.env.Uptime(), zeroTried: true}
	}
	return earlier, found
}

// twinHasOnlyStrayed reports whether every replica of the range in the other region has offered a strayed copy.
func (c *Manager) twinHasOnlyStrayed(h *holding, offers []offer) bool {
	if c.view.Twin == nil || int(h.id) >= len(c.view.Twin.Ranges) {
		return false
	}
	return !slices.ContainsFunc(c.view.Twin.Ranges[h.id].Replicas, func(node string) bool {
		return !slices.ContainsFunc(offers, func(o offer) bool { return c.abroad(o) && o.from.Node == node && o.At.strayed() })
	})
}

// awaits reports whether a silent peer may yet offer a checkpoint. A node that an operator has removed is not waited for:
// the plan lists it until its ranges have moved, and a range without a checkpoint never moves.
func (c *Manager) awaits(peer actor.Addr) bool {
	member, _ := c.view.Local.Member(peer.Node)
	return !member.Draining
}

// makeDo is for a replica to which nobody offered anything of use.
func (c *Manager) makeDo(h *holding, allAnswered bool) {
	now := c.env.Uptime()
	h.repairTried = false
	h.askBy(now + c.patience/2)
	switch {
	case h.attempt != 0:
		h.askAt = now + c.cfg.Interval // it runs, so there is no rush
	case !h.stuck.zeroTried:
		// Always safe: a log that has been trimmed will refuse.
		h.stuck.zeroTried = true
		c.load(h, c.empty(h.id))
	case now-h.stuck.since > c.cfg.Interval:
		h.bereft = allAnswered && h.stuck.rebuiltFrom == 0
		// The refusals may have come from log replicas that have since been replaced.
		h.stuck = stuck{since: now, rebuiltFrom: h.stuck.rebuiltFrom}
	}
}
