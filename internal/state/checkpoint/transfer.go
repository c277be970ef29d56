package checkpoint

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const (
	fetchBytes      = 512 << 10 // small enough not to hold up live traffic on the same link
	fetchParts      = 64
	fetchesInFlight = 4
	stagedBytes     = 32 << 20 // fetched pieces that wait in memory for a commit
	queuedFetches   = 256
	fetchPatience   = 3 // a Fetch waits on a disk and a queue, so it is given longer than an Ask
)

// transfer fetches the pieces of one manifest that the store lacks. If it
// fails, what it fetched stays pinned in the store for the next one.
type transfer struct {
	manifest *Manifest
	missing  []window.Piece
	partial  []byte       // the start of missing[0]
	sources  []actor.Addr // the first is asked, and goes to the back when it can't help
	misses   int          // in a row
	asking   bool
	floor    int64 // it goes on only while the disk has this much free
}

func (t *transfer) done() bool { return len(t.missing) == 0 }

// fetcher is the receiving side of all transfers.
type fetcher struct {
	requests []*request
	staged   []stagedPiece
	size     int64
}

// stagedPiece has been fetched, and waits for a commit.
type stagedPiece struct {
	data      []byte
	transient bool
}

// request is a Fetch that awaits its answer.
type request struct {
	*pb.Fetch
	to       actor.Addr
	deadline time.Duration
	owners   []*transfer // of each part
	size     int64
}

// startTransfer fetches m if the disk has room for it. The offers are what other nodes hold of its range.
func (c *Manager) startTransfer(h *holding, m *Manifest, sources []actor.Addr, offers []offer) {
	missing := c.store.lacking(m)
	floor, found := c.findRoom(h, m, sizeOf(missing), offers)
	if floor == c.cfg.DiskReserve { // a move can wait
		h.awaits = 0
	} else if !found {
		c.writer.cramped, h.awaits = true, sizeOf(missing)
	}
	if !found {
		c.makeRoom(h, offers)
		return
	}
	h.pinned, h.transfer = m, &transfer{manifest: m, missing: missing, sources: sources, floor: floor}
}

func (c *Manager) failTransfer(h *holding) {
	h.transfer = nil
	h.askBy(c.env.Uptime() + c.patience/2)
}

func (c *Manager) expireRequests() {
	for f := &c.fetcher; len(f.requests) > 0 && c.due(f.requests[0].deadline); {
		c.settle(0, nil)
	}
}

// fetch keeps a few requests in flight. It stops while stagedBytes wait for a commit,
// and as commits give way to live work, so does copying.
func (c *Manager) fetch() {
	f := &c.fetcher
	for len(f.requests) < fetchesInFlight && f.size < stagedBytes {
		ready := c.readyTransfers()
		if len(ready) == 0 {
			return
		}
		r := &request{Fetch: &pb.Fetch{Request: c.env.Rand().Uint64()}, to: ready[0].sources[0],
			deadline: c.env.Uptime() + fetchPatience*c.patience}
		for _, t := range ready {
			if t.sources[0] == r.to {
				r.add(t)
			}
		}
		f.requests = append(f.requests, r)
		c.env.Send(r.to, r.Fetch)
		c.due(r.deadline)
	}
}

// readyTransfers puts first those that a range is waiting to run on.
func (c *Manager) readyTransfers() (ready []*transfer) {
	for _, role := range [...]Role{Replica, Passive, Keeper} {
		for _, h := range c.holdings {
			if t := h.transfer; h.role == role && t != nil && !t.asking && !t.done() {
				ready = append(ready, t)
			}
		}
	}
	return ready
}

// add asks for as much of t as there is room for.
func (r *request) add(t *transfer) {
	offset := int64(len(t.partial))
	for _, p := range t.missing {
		if r.size == fetchBytes || len(r.Parts) == fetchParts {
			return
		}
		length := min(p.Size-offset, fetchBytes-r.size)
		r.Parts = append(r.Parts, &pb.Fetch_Part{Piece: p.ID[:], Offset: offset, Length: length})
		r.owners, r.size, t.asking, offset = append(r.owners, t), r.size+length, true, 0
	}
}

func (c *Manager) takeFetched(from actor.Addr, reply *pb.Fetched) {
	i := slices.IndexFunc(c.fetcher.requests, func(r *request) bool { return r.Request == reply.Request && r.to == from })
	if i >= 0 {
		c.settle(i, reply.Parts)
	}
}

// settle ends the i-th request with what came back. The bytes need no checking
// here: the store names a piece by its hash, so wrong ones fill no manifest.
func (c *Manager) settle(i int, parts [][]byte) {
	f := &c.fetcher
	r := f.requests[i]
	f.requests = slices.Delete(f.requests, i, i+1)
	var missed *transfer
	for i, t := range r.owners {
		t.asking = false
		switch {
		case t == missed:
		case i < len(parts) && int64(len(parts[i])) == r.Parts[i].Length:
			f.take(t, parts[i])
		default:
			missed, t.misses, t.sources = t, t.misses+1, append(t.sources[1:], t.sources[0])
		}
	}
	for _, h := range c.holdings {
		if t := h.transfer; t != nil && t.misses >= 2*len(t.sources) {
			c.failTransfer(h)
		}
	}
}

func (f *fetcher) take(t *transfer, data []byte) {
	if t.misses = 0; t.partial == nil { // most pieces come whole
		t.partial = slices.Clip(data)
	} else {
		t.partial = append(t.partial, data...)
	}
	if size := t.missing[0].Size; int64(len(t.partial)) == size {
		f.staged, f.size = append(f.staged, stagedPiece{t.partial, t.missing[0].Transient}), f.size+size
		t.partial, t.missing = nil, t.missing[1:]
	}
}

// server answers peers' Fetches, one at a time, so that however many nodes copy
// from this one, they take one core at most.
type server struct {
	queue []queuedFetch
	busy  bool
}

type queuedFetch struct {
	*pb.Fetch
	from    actor.Addr
	expires time.Duration
}

func (c *Manager) queueFetch(from actor.Addr, fetch *pb.Fetch) {
	if !c.verified || len(c.server.queue) == queuedFetches || len(fetch.Parts) > fetchParts {
		return
	}
	var size int64
	for _, part := range fetch.Parts {
		if len(part.GetPiece()) != len(window.PieceID{}) || part.Length < 0 || part.Length > fetchBytes-size {
			return
		}
		size += part.Length
	}
	c.server.queue = append(c.server.queue, queuedFetch{fetch, from, c.env.Uptime() + fetchPatience*c.patience})
}

func (c *Manager) serve() {
	s, now := &c.server, c.env.Uptime()
	s.queue = slices.DeleteFunc(s.queue, func(q queuedFetch) bool { return q.expires < now })
	if s.busy || len(s.queue) == 0 {
		return
	}
	q, reply := s.queue[0], &pb.Fetched{Request: s.queue[0].Request}
	s.queue, s.busy = slices.Delete(s.queue, 0, 1), true
	c.background(func() {
		for _, part := range q.Parts {
			data := make([]byte, part.Length)
			if _, err := c.store.Piece(window.PieceID(part.Piece)).ReadAt(data, part.Offset); err != nil {
				data = nil
			}
			reply.Parts = append(reply.Parts, data)
		}
	}, func() {
		s.busy = false
		c.env.Send(q.from, reply)
	})
}
