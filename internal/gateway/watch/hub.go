// Package watch streams publications from the logs to a node's subscribers.
//
// A tail polls each log shard for the zones that are watched. The Hub keeps each cell's
// newest publication once, and a Subscriber only which cells it has yet to be sent.
// A Follower begins with a snapshot and skips nothing: followers share a backlog of packed steps.
package watch

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// everyZone stands for all zones in a subscription.
const everyZone event.Cell = 0

// maxZonesAsked is how many zones an area may have before the tails ask for all on its behalf.
const maxZonesAsked = 64

// maxWaitingCells bounds the cells whose publications wait for slow subscribers.
const maxWaitingCells = 1 << 22

// Hub shares the reading of the logs among a node's streams. It has one tail
// for each shard, which asks for the zones that any of them watches, and none if there are no streams.
type Hub struct {
	// Holders and Life must be set before it is used.
	Holders Holders
	Life    context.Context

	cluster  *settings.Cluster
	logs     Logs
	budget   *admission.Budget
	maxCells int // in latest
	// reserveBytes is how much of the budget may be in use for a subscriber to reserve a publication.
	reserveBytes int64

	mu          sync.Mutex
	subscribers []*Subscriber
	byZone      map[event.Cell][]*Subscriber
	backlog     backlog
	progress    *progress
	warrants    warrants
	stop        context.CancelFunc // ends the tails; nil if there are none
	latest      *latest
	// epochs has the highest seen for each zone and range. Within an epoch the log is in order,
	// but after a takeover the former owner's last steps may follow the new one's first.
	epochs map[event.Cell]map[event.Range]lease.Epoch
	reigns [2]map[event.Range]reign // of each region's last step, whichever zones that was for
	surges surges
	moved  map[event.Shard]time.Time // when each tail last got further
}

// reign is a range's term, the node that holds it, and the commit time of its last step.
type reign struct {
	term   uint64
	node   string
	commit event.Millis
}

// Logs reaches the replicas of this region's log shards.
type Logs interface {
	// Tail has Answer called at one of a shard's replicas, and returns nil if that fails.
	// Attempt 0 goes to the nearest, and each further one to the next.
	Tail(attempt int, req *relaypb.TailRequest) *relaypb.TailResponse
}

// Publication is a multiplier, and who published it.
type Publication struct {
	board.Publication
	Region event.Region
	Node   string
	Void   event.Millis // when a cap that it doesn't obey may be due

	since round // the first whose warrants speak for it
}

// NewHub returns a hub whose slow subscribers may hold maxBytes in all.
func NewHub(cluster *settings.Cluster, logs Logs, maxBytes int64) *Hub {
	return &Hub{cluster: cluster, logs: logs, budget: admission.NewBudget(streamMemory, maxBytes), maxCells: maxWaitingCells, reserveBytes: maxBytes / 2,
		warrants: warrants{byRange: make([][2]warrant, cluster.Ranges), heard: make(chan struct{}, 1)},
		progress: newProgress(cluster), backlog: backlog{maxBytes: maxBytes / 4}, byZone: map[event.Cell][]*Subscriber{}, moved: map[event.Shard]time.Time{}}
}

// Join opens a stream of one product in an area, of what is published from now on.
func (h *Hub) Join(area *event.Area, product event.Product, client admission.Client, now event.Millis) *Subscriber {
	s := &Subscriber{area: area, zones: zonesOf(area), product: product, client: client, budget: h.budget, wake: make(chan struct{}, 1), unsent: map[int]uint64{},
		parked: map[int][2]bool{}, reserved: map[event.Cell]reservation{}, opened: now, openedAt: time.Now()}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.start()
	s.unheard = map[event.Shard]bool{}
	for shard := range event.Shard(h.cluster.Shards) {
		s.unheard[shard] = true
	}
	h.subscribers = append(h.subscribers, s)
	for _, zone := range s.zones {
		h.byZone[zone] = append(h.byZone[zone], s)
	}
	return s
}

// zonesOf returns the zones that the tails must ask for on behalf of an area.
func zonesOf(area *event.Area) (zones []event.Cell) {
	for zone := range area.Zones {
		if zones = append(zones, zone); len(zones) > maxZonesAsked {
			return []event.Cell{everyZone}
		}
	}
	return zones
}

// start starts the tails, unless they are running.
func (h *Hub) start() {
	if h.stop != nil {
		return
	}
	var life context.Context
	life, h.stop = context.WithCancel(context.Background())
	h.latest, h.epochs, h.surges = newLatest(), map[event.Cell]map[event.Range]lease.Epoch{}, surges{}
	h.reigns = [2]map[event.Range]reign{{}, {}}
	for shard := range event.Shard(h.cluster.Shards) {
		go (&tail{Hub: h, shard: shard, seen: map[event.Range][2]event.Millis{}}).run(life)
	}
}

func (h *Hub) stopIfIdle() {
	if len(h.subscribers)+len(h.backlog.followers) == 0 {
		h.stop()
		h.stop = nil
		h.latest = nil
	}
}

// Leave ends a stream.
func (h *Hub) Leave(s *Subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.close(context.Canceled)
	leaving := func(other *Subscriber) bool { return other == s }
	h.subscribers = slices.DeleteFunc(h.subscribers, leaving)
	watched := len(h.byZone)
	for _, zone := range s.zones {
		if h.byZone[zone] = slices.DeleteFunc(h.byZone[zone], leaving); len(h.byZone[zone]) == 0 {
			delete(h.byZone, zone)
		}
	}
	if len(h.byZone) < watched {
		maps.DeleteFunc(h.epochs, func(zone event.Cell, _ map[event.Range]lease.Epoch) bool { return !h.watched(zone) })
		h.surges.keepOnly(h.watched)
	}
	h.stopIfIdle()
}

func (h *Hub) watched(zone event.Cell) bool {
	return h.byZone[zone] != nil || h.byZone[everyZone] != nil
}

// HeldBytes returns what slow streams hold.
func (h *Hub) HeldBytes() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.budget.Used() + h.backlog.bytes
}

// Subscribers returns the number of open streams.
func (h *Hub) Subscribers() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(len(h.subscribers) + len(h.backlog.followers))
}

// newcomers are the streams that wait for a shard's tail to ask for their zones.
type newcomers struct {
	subscribers []*Subscriber
	followers   []*Follower
}

// wanted returns the zones that a shard's tail is to ask for next.
func (h *Hub) wanted(shard event.Shard) (zones []uint64, waiting newcomers) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for zone := range h.byZone {
		zones = append(zones, uint64(zone))
	}
	for _, s := range h.subscribers {
		if s.unheard[shard] {
			waiting.subscribers = append(waiting.subscribers, s)
		}
	}
	for _, f := range h.backlog.followers {
		for _, zone := range f.zones {
			zones = append(zones, uint64(zone))
		}
		if f.from[shard].Closed == 0 {
			waiting.followers = append(waiting.followers, f)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones), waiting
}

// welcome tells streams that after a position a shard's tail misses nothing of theirs.
func (h *Hub) welcome(shard event.Shard, waiting newcomers, from feed.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.moved[shard] = time.Now()
	for _, s := range waiting.subscribers {
		delete(s.unheard, shard)
		s.rouse()
	}
	for _, f := range waiting.followers {
		f.from[shard] = from
		signal(f.wake)
	}
}

// Following reports whether every log has just been heard from, so that a stream's quiet means that nothing was published.
func (h *Hub) Following() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for shard := range event.Shard(h.cluster.Shards) {
		if time.Since(h.moved[shard]) > timing.Fresh {
			return false
		}
	}
	return true
}

// deaf reports whether no log has been heard from for timing.Stuck.
func (h *Hub) deaf() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, at := range h.moved {
		if time.Since(at) < timing.Stuck {
			return false
		}
	}
	return true
}

// atOnce runs deliveries, unless the tail that read their steps has been stopped. No subscriber takes
// anything meanwhile, since it might be what a later step has replaced.
func (h *Hub) atOnce(life context.Context, deliveries func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if life.Err() == nil {
		deliveries()
		h.backlog.announce()
	}
}

// deliver passes a step on to the subscribers. It is called within atOnce.
func (h *Hub) deliver(r event.Range, step *board.Step) {
	last := h.reigns[step.Region][r]
	if last.commit = step.Commit; last.term != step.Term {
		last.term, last.node = step.Term, strings.Clone(step.Node) // or it would keep its whole step
	}
	h.reigns[step.Region][r] = last
	for _, list := range [][]board.Dated{step.Restated, step.Published} {
		for i := 0; i < len(list) && len(h.subscribers) > 0; i++ {
			zone := list[i].Cell.Zone()
			if !h.watched(zone) {
				continue
			}
			if q := publicationOf(step, &list[i]); h.inOrder(zone, r, q.Epoch) {
				h.announce(r, &q)
			}
		}
	}
	if len(h.latest.slots) > h.maxCells {
		h.makeRoom()
	}
}

// announce makes a publication its cell's latest. It takes the turn of one that still waits for
// a warrant, or a cell that publishes faster than those come would never be sent.
func (h *Hub) announce(r event.Range, q *Publication) {
	q.since = h.warrants.next()
	if slot, known := h.latest.slots[q.Cell]; known {
		if old := h.latest.word(slot); old.epoch == q.Epoch && old.since > h.warrants.byRange[r][q.Region].round {
			q.since = old.since
		}
	}
	h.mark(q.Cell, h.latest.keep(q))
	h.surges.note(q.Cell.Zone(), r, &q.Quote)
}

func publicationOf(step *board.Step, q *board.Dated) Publication {
	p := Publication{Publication: step.Publication(q), Region: step.Region, Node: step.Node}
	p.AsOf = max(p.Published, step.Commit)
	return p
}

// makeRoom keeps only the cells that are waited for, and ends the streams that are furthest behind if those would fill half the hub.
func (h *Hub) makeRoom() {
	full, behind := h.latest, map[*Subscriber]int{}
	for _, s := range h.subscribers {
		behind[s] = s.behind()
	}
	h.latest = newLatest()
	for _, s := range slices.SortedFunc(slices.Values(h.subscribers), func(a, b *Subscriber) int { return behind[a] - behind[b] }) {
		if len(h.latest.slots)+behind[s] > h.maxCells/2 {
			s.close(errFellBehind)
		}
		for slot := range s.forget() {
			s.mark(h.latest.keep(new(full.at(slot))))
		}
	}
}

func (h *Hub) inOrder(zone event.Cell, r event.Range, epoch lease.Epoch) bool {
	if h.epochs[zone] == nil {
		h.epochs[zone] = map[event.Range]lease.Epoch{}
	}
	h.epochs[zone][r] = max(h.epochs[zone][r], epoch)
	return epoch == h.epochs[zone][r]
}

// judge decides on a cell's newest publication, which it may give a later epoch.
func (h *Hub) judge(s *Subscriber, q *Publication, now time.Time) verdict {
	r := h.cluster.RangeOf(q.Cell)
	if heard := h.epochs[q.Cell.Zone()][r]; q.Value == rule.Par && heard > q.Epoch && !heard.Succeeds(q.Epoch) {
		owner := heard.ZoneTerm().Owner() // its claim doesn't name the cell, and the stream has yet to hear that the surge is over
		claimant := h.reigns[owner][r]
		*q = surgeEnded(q.Cell, heard, &board.Step{Region: owner, Node: claimant.node, Commit: claimant.commit, Watermark: q.Watermark})
	}
	return h.judgeAsOf(s, q, h.reigns[q.Region][r], now)
}

// judgeAsOf decides on a publication that was its cell's newest when last was its region's last step.
func (h *Hub) judgeAsOf(s *Subscriber, q *Publication, last reign, now time.Time) verdict {
	w := h.warrant(h.cluster.RangeOf(q.Cell), q.Region, max(q.since, 1), now)
	if w == nil {
		return wait
	} else if last.commit < max(w.Inherited, w.Capped, w.Commit-timing.Partial) { // a backlog belongs in the history
		return outdated
	}
	q.inherit(last.term, last.node)
	q.inherit(w.Term, w.Node)
	switch term := q.Epoch.ZoneTerm(); {
	case q.AsOf < min(s.opened, w.timeAt(s.openedAt)): // either clock may be ahead
		return omit
	case q.Epoch < lease.EpochOf(term, w.Term) || h.outdated(w.Zones, q.Cell, term):
		return outdated
	case board.Awaited(q.Published, w.Present):
		return early
	}
	q.Void = w.Until
	return give
}

// inherit gives a cell's newest publication the epoch of a later holder that has gone on from it, as a read does.
// To skip it would leave the stream with an older price for good.
func (q *Publication) inherit(term uint64, node string) {
	if epoch := lease.EpochOf(q.Epoch.ZoneTerm(), term); epoch.Succeeds(q.Epoch) {
		q.Epoch, q.Node = epoch, node
	}
}

func (h *Hub) mark(cell event.Cell, slot int) {
	product := cell.Product()
	for _, list := range [][]*Subscriber{h.byZone[cell.Zone()], h.byZone[everyZone]} {
		for _, s := range list {
			if s.product == product && s.area.Contains(cell) {
				s.mark(slot)
			}
		}
	}
}

// Take returns a subscriber's next publications. Whenever nobody waits for any, the hub forgets them all.
func (h *Hub) Take(s *Subscriber) ([]Publication, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.unheard = nil // it has stopped waiting for a shard that is out of reach
	s.unpark(h.warrants.news)
	now := time.Now()
	quotes, err := s.take(h.latest, func(q *Publication) verdict { return h.choose(s, q, now) })
	if len(h.latest.slots) > 0 && h.budget.Used() == 0 {
		h.latest = newLatest()
	}
	return quotes, err
}

// dismiss ends every stream with err, unless the tail that asks has been stopped.
func (h *Hub) dismiss(life context.Context, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if life.Err() == nil {
		h.endAll(err)
	}
}

// endAll is called with the hub's lock held.
func (h *Hub) endAll(err error) {
	for _, s := range h.subscribers {
		s.close(err)
	}
	for _, f := range h.backlog.followers {
		f.fail(err)
	}
	h.latest = newLatest()
}

// signal leaves a token in a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
