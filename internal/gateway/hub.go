package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// everyZone stands for all zones in a subscription.
const everyZone event.Cell = 0

// maxWaitingCells bounds the cells whose publications wait for slow subscribers.
const maxWaitingCells = 1 << 22

// hub shares the reading of the logs among a node's streams. It has one tail
// for each shard, which asks for the zones that any of them watches, and none if there are no streams.
type hub struct {
	gateway  *Gateway
	budget   *admission.Budget
	maxCells int // in latest

	mu     sync.Mutex
	byZone map[event.Cell][]*subscriber
	stop   context.CancelFunc // ends the tails
	latest *latest
	// epochs has the highest seen for each zone and range. Within an epoch the log is in order,
	// but after a takeover the former owner's last steps may follow the new one's first.
	epochs map[event.Cell]map[event.Range]lease.Epoch
}

func newHub(g *Gateway) *hub {
	return &hub{gateway: g, budget: admission.NewBudget(streamMemory, g.MaxBytesInFlight), maxCells: maxWaitingCells,
		byZone: map[event.Cell][]*subscriber{}}
}

func (h *hub) join(zone event.Cell, product event.Product, client admission.Client) *subscriber {
	s := &subscriber{zone: zone, product: product, client: client, budget: h.budget, wake: make(chan struct{}, 1), unsent: map[int]uint64{}}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.byZone) == 0 {
		var life context.Context
		life, h.stop = context.WithCancel(h.gateway.life)
		h.latest, h.epochs = newLatest(), map[event.Cell]map[event.Range]lease.Epoch{}
		for shard := range event.Shard(h.gateway.Cluster.Shards) {
			go (&tail{hub: h, shard: shard, seen: map[event.Range][2]event.Millis{}}).run(life)
		}
	}
	s.unheard = map[event.Shard]bool{}
	for shard := range event.Shard(h.gateway.Cluster.Shards) {
		s.unheard[shard] = true
	}
	h.byZone[zone] = append(h.byZone[zone], s)
	return s
}

func (h *hub) leave(s *subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.close(errStopping)
	if h.byZone[s.zone] = slices.DeleteFunc(h.byZone[s.zone], func(other *subscriber) bool { return other == s }); len(h.byZone[s.zone]) > 0 {
		return
	}
	delete(h.byZone, s.zone)
	maps.DeleteFunc(h.epochs, func(zone event.Cell, _ map[event.Range]lease.Epoch) bool { return !h.watched(zone) })
	if len(h.byZone) == 0 {
		h.stop()
		h.latest = nil
	}
}

func (h *hub) watched(zone event.Cell) bool {
	return h.byZone[zone] != nil || h.byZone[everyZone] != nil
}

func (h *hub) all(yield func(*subscriber) bool) {
	for _, list := range h.byZone {
		for _, s := range list {
			if !yield(s) {
				return
			}
		}
	}
}

func (h *hub) subscribers() (n int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, list := range h.byZone {
		n += int64(len(list))
	}
	return n
}

// wanted returns the zones that a shard's tail is to ask for next, and the subscribers that wait for it to.
func (h *hub) wanted(shard event.Shard) (zones []uint64, newcomers []*subscriber) {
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
func (h *hub) welcome(shard event.Shard, newcomers []*subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range newcomers {
		delete(s.unheard, shard)
		s.rouse()
	}
}

// deliver passes a step on to the subscribers, unless the tail that read it has been stopped.
func (h *hub) deliver(life context.Context, r event.Range, step *board.Step) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if life.Err() != nil {
		return
	}
	for _, list := range [][]board.Dated{step.Restated, step.Published} {
		for i := range list {
			q, zone := quote{Publication: step.Publication(&list[i]), region: step.Region, node: step.Node}, list[i].Cell.Zone()
			if h.watched(zone) && h.inOrder(zone, r, q.Epoch) {
				h.mark(zone, q.Cell.Product(), h.latest.keep(&q))
			}
		}
	}
	if len(h.latest.slots) > h.maxCells {
		h.makeRoom()
	}
}

// makeRoom keeps only the cells that are waited for, and ends the streams that are furthest behind if those would fill half the hub.
func (h *hub) makeRoom() {
	full, behind := h.latest, map[*subscriber]int{}
	for s := range h.all {
		behind[s] = s.behind()
	}
	h.latest = newLatest()
	for _, s := range slices.SortedFunc(h.all, func(a, b *subscriber) int { return behind[a] - behind[b] }) {
		if len(h.latest.slots)+behind[s] > h.maxCells/2 {
			s.close(errFellBehind)
		}
		var waiting []quote
		for len(s.queue) > 0 {
			some, _ := s.take(full)
			waiting = append(waiting, some...)
		}
		for i := range waiting {
			s.mark(h.latest.keep(&waiting[i]))
		}
	}
}

func (h *hub) inOrder(zone event.Cell, r event.Range, epoch lease.Epoch) bool {
	if h.epochs[zone] == nil {
		h.epochs[zone] = map[event.Range]lease.Epoch{}
	}
	h.epochs[zone][r] = max(h.epochs[zone][r], epoch)
	return epoch == h.epochs[zone][r]
}

func (h *hub) mark(zone event.Cell, product event.Product, slot int) {
	for _, list := range [][]*subscriber{h.byZone[zone], h.byZone[everyZone]} {
		for _, s := range list {
			if s.product == product {
				s.mark(slot)
			}
		}
	}
}

// take returns a subscriber's next publications. Whenever nobody waits for any, the hub forgets them all.
func (h *hub) take(s *subscriber) ([]quote, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.unheard = nil // it has stopped waiting for a shard that is out of reach
	quotes, err := s.take(h.latest)
	if len(h.latest.slots) > 0 && h.budget.Used() == 0 {
		h.latest = newLatest()
	}
	return quotes, err
}

// dismiss ends every stream with err, unless the tail that asks has been stopped.
func (h *hub) dismiss(life context.Context, err error) {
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
