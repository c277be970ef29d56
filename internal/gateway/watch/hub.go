// Package watch streams publications from the logs to a node's subscribers.
//
// A tail polls each log shard for the zones that are watched. The Hub keeps each cell's
// newest publication once, and a Subscriber only which cells it has yet to be sent.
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
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// everyZone stands for all zones in a subscription.
const everyZone event.Cell = 0

// maxWaitingCells bounds the cells whose publications wait for slow subscribers.
const maxWaitingCells = 1 << 22

// Hub shares the reading of the logs among a node's streams. It has one tail
// for each shard, which asks for the zones that any of them watches, and none if there are no streams.
type Hub struct {
	cluster  *settings.Cluster
	logs     Logs
	budget   *admission.Budget
	maxCells int // in latest

	mu     sync.Mutex
	byZone map[event.Cell][]*Subscriber
	stop   context.CancelFunc // ends the tails
	latest *latest
	// epochs has the highest seen for each zone and range. Within an epoch the log is in order,
	// but after a takeover the former owner's last steps may follow the new one's first.
	epochs map[event.Cell]map[event.Range]lease.Epoch
	reigns [2]map[event.Range]reign // of each region's last step, whichever zones that was for
	surges surges
	moved  map[event.Shard]time.Time // when each tail last got further
}

// reign is a range's term, and the node that holds it.
type reign struct {
	term uint64
	node string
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
}

// NewHub returns a hub whose slow subscribers may hold maxBytes in all.
func NewHub(cluster *settings.Cluster, logs Logs, maxBytes int64) *Hub {
	return &Hub{cluster: cluster, logs: logs, budget: admission.NewBudget(streamMemory, maxBytes), maxCells: maxWaitingCells,
		byZone: map[event.Cell][]*Subscriber{}, moved: map[event.Shard]time.Time{}}
}

// Join opens a stream of one product in a zone, or in all if zone is zero.
func (h *Hub) Join(zone event.Cell, product event.Product, client admission.Client) *Subscriber {
	s := &Subscriber{zone: zone, product: product, client: client, budget: h.budget, wake: make(chan struct{}, 1), unsent: map[int]uint64{}}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.byZone) == 0 {
		var life context.Context
		life, h.stop = context.WithCancel(context.Background())
		h.latest, h.epochs, h.surges = newLatest(), map[event.Cell]map[event.Range]lease.Epoch{}, surges{}
		h.reigns = [2]map[event.Range]reign{{}, {}}
		for shard := range event.Shard(h.cluster.Shards) {
			go (&tail{Hub: h, shard: shard, seen: map[event.Range][2]event.Millis{}}).run(life)
		}
	}
	s.unheard = map[event.Shard]bool{}
	for shard := range event.Shard(h.cluster.Shards) {
		s.unheard[shard] = true
	}
	h.byZone[zone] = append(h.byZone[zone], s)
	return s
}

// Leave ends a stream.
func (h *Hub) Leave(s *Subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.close(context.Canceled)
	if h.byZone[s.zone] = slices.DeleteFunc(h.byZone[s.zone], func(other *Subscriber) bool { return other == s }); len(h.byZone[s.zone]) > 0 {
		return
	}
	delete(h.byZone, s.zone)
	maps.DeleteFunc(h.epochs, func(zone event.Cell, _ map[event.Range]lease.Epoch) bool { return !h.watched(zone) })
	h.surges.keepOnly(h.watched)
	if len(h.byZone) == 0 {
		h.stop()
		h.latest = nil
	}
}

func (h *Hub) watched(zone event.Cell) bool {
	return h.byZone[zone] != nil || h.byZone[everyZone] != nil
}

func (h *Hub) all(yield func(*Subscriber) bool) {
	for _, list := range h.byZone {
		for _, s := range list {
			if !yield(s) {
				return
			}
		}
	}
}

// HeldBytes returns what slow subscribers hold of their budget.
func (h *Hub) HeldBytes() int64 { return h.budget.Used() }

// Subscribers returns the number of open streams.
func (h *Hub) Subscribers() (n int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, list := range h.byZone {
		n += int64(len(list))
	}
	return n
}

// wanted returns the zones that a shard's tail is to ask for next, and the subscribers that wait for it to.
func (h *Hub) wanted(shard event.Shard) (zones []uint64, newcomers []*Subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for zone := range h.byZone {
		zones = append(zones, uint64(zone))
	}
	for s := range h.all {
		if s.unheard[shard] {
			newcomers = append(newcomers, s)
		}
	}
	return zones, newcomers
}

// welcome tells subscribers that from here on a shard's tail misses nothing of theirs.
func (h *Hub) welcome(shard event.Shard, newcomers []*Subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.moved[shard] = time.Now()
	for _, s := range newcomers {
		delete(s.unheard, shard)
		s.rouse()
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

// atOnce runs deliveries, unless the tail that read their steps has been stopped. No subscriber takes
// anything meanwhile, since it might be what a later step has replaced.
func (h *Hub) atOnce(life context.Context, deliveries func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if life.Err() == nil {
		deliveries()
	}
}

// deliver passes a step on to the subscribers. It is called within atOnce.
func (h *Hub) deliver(r event.Range, step *board.Step) {
	if h.reigns[step.Region][r].term != step.Term {
		h.reigns[step.Region][r] = reign{step.Term, strings.Clone(step.Node)} // or it would keep its whole step
	}
	for _, list := range [][]board.Dated{step.Restated, step.Published} {
		for i := range list {
			q, zone := Publication{Publication: step.Publication(&list[i]), Region: step.Region, Node: step.Node}, list[i].Cell.Zone()
			q.AsOf = max(q.Published, step.Commit)
			if h.watched(zone) && h.inOrder(zone, r, q.Epoch) {
				h.mark(zone, q.Cell.Product(), h.latest.keep(&q))
				h.surges.note(zone, r, &q.Quote)
			}
		}
	}
	if len(h.latest.slots) > h.maxCells {
		h.makeRoom()
	}
}

// makeRoom keeps only the cells that are waited for, and ends the streams that are furthest behind if those would fill half the hub.
func (h *Hub) makeRoom() {
	full, behind := h.latest, map[*Subscriber]int{}
	for s := range h.all {
		behind[s] = s.behind()
	}
	h.latest = newLatest()
	for _, s := range slices.SortedFunc(h.all, func(a, b *Subscriber) int { return behind[a] - behind[b] }) {
		if len(h.latest.slots)+behind[s] > h.maxCells/2 {
			s.close(errFellBehind)
		}
		var waiting []Publication
		for len(s.queue) > 0 {
			some, _ := s.take(full)
			waiting = append(waiting, some...)
		}
		for i := range waiting {
			s.mark(h.latest.keep(&waiting[i]))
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

// inherit gives a cell's newest publication the epoch of a later holder that has gone on from it, as a read does.
// To skip it would leave the stream with an older price for good.
func (h *Hub) inherit(q *Publication) {
	now := h.reigns[q.Region][q.Cell.Range(h.cluster.Ranges)]
	if epoch := lease.EpochOf(q.Epoch.ZoneTerm(), now.term); epoch.Succeeds(q.Epoch) {
		q.Epoch, q.Node = epoch, now.node
	}
}

func (h *Hub) mark(zone event.Cell, product event.Product, slot int) {
	for _, list := range [][]*Subscriber{h.byZone[zone], h.byZone[everyZone]} {
		for _, s := range list {
			if s.product == product {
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
	quotes, err := s.take(h.latest)
	for i := range quotes {
		h.inherit(&quotes[i])
	}
	if len(h.latest.slots) > 0 && h.budget.Used() == 0 {
		h.latest = newLatest()
	}
	return quotes, err
}

// dismiss ends every stream with err, unless the tail that asks has been stopped.
func (h *Hub) dismiss(life context.Context, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if life.Err() != nil {
		return
	}
	for s := range h.all {
		s.close(err)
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
