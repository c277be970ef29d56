package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	auditGap = 10 * time.Millisecond // over all machines
	// auditLimit outlasts a freeze, to hear what an owner says as it wakes.
	auditLimit = 15 * time.Second
)

// auditEpochs reads multipliers from node after node, past the client library,
// which would hide a step back.
func (r *run) auditEpochs(ctx context.Context) {
	var nodes []apiv1connect.SurgeClient
	for _, url := range slices.Concat(r.URLs[:]...) {
		nodes = append(nodes, apiv1connect.NewSurgeClient(r.HTTP, url))
	}
	cells := []event.Cell{r.traffic.ProbersOf(r.Part)[0].Watched[0], r.traffic.ConcertCell()}
	h := newHistory()
	for next := r.start(); r.awaitTurn(ctx, next); next = next.Add(auditGap * time.Duration(r.Parts)) {
		cell := cells[rand.N(len(cells))]
		if burst := event.Cell(r.latestBurst.Load()); burst != 0 && rand.N(2) == 0 {
			cell = burst
		} else if rand.N(2) == 0 {
			cell = r.traffic.Popular(event.Region(rand.N(2)), rand.Uint64N(16)<<60)
		}
		node := nodes[rand.N(len(nodes))]
		r.tasks.Go(func() { r.auditRead(ctx, h, node, cell.String()) })
	}
}

func (r *run) auditRead(ctx context.Context, h *history, node apiv1connect.SurgeClient, cell string) {
	ctx, cancel := context.WithTimeout(ctx, auditLimit)
	defer cancel()
	floor := h.highest(cell)
	resp, err := node.GetMultiplier(ctx, connect.NewRequest(&apiv1.GetMultiplierRequest{Cell: cell}))
	if err != nil {
		return
	}
	newEpoch, err := h.add(floor, resp.Msg)
	if err != nil {
		r.violate("%v", err)
	}
	if newEpoch {
		r.note(func(record *Record) { record.EpochChanges++ })
	}
}

// history holds what has been read, to check each read against.
type history struct {
	mu     sync.Mutex
	latest map[string]publication // by cell
	owners map[publication]string // with no version
	values map[publication]float64
}

type publication struct {
	cell           string
	epoch, version uint64
}

func (p publication) below(q publication) bool {
	return p.epoch < q.epoch || p.epoch == q.epoch && p.version < q.version
}

func newHistory() *history {
	return &history{latest: map[string]publication{}, owners: map[publication]string{}, values: map[publication]float64{}}
}

func (h *history) highest(cell string) publication {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.latest[cell]
}

// add checks a read that began when floor had already been returned.
func (h *history) add(floor publication, m *apiv1.Multiplier) (newEpoch bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	got, term := publication{m.Cell, m.Epoch, m.Version}, publication{cell: m.Cell, epoch: m.Epoch}
	owner := m.OwnerRegion + "/" + m.OwnerNode
	if got.below(floor) {
		return false, fmt.Errorf("a multiplier went back from %+v to %+v", floor, got)
	}
	if first, seen := h.owners[term]; seen && first != owner {
		return false, fmt.Errorf("%+v was published by both %s and %s", term, first, owner)
	}
	if first, seen := h.values[got]; seen && first != m.Multiplier {
		return false, fmt.Errorf("%+v was both %v and %v", got, first, m.Multiplier)
	}
	h.owners[term], h.values[got] = owner, m.Multiplier
	if last, seen := h.latest[m.Cell]; !seen || last.below(got) {
		h.latest[m.Cell], newEpoch = got, seen && last.epoch < got.epoch
	}
	return newEpoch, nil
}
