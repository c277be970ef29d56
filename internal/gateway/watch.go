package gateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

const (
	heartbeat = time.Second

	// maxZoneFeeds bounds the streams to each publisher. Subscribers to further
	// zones share the feed of every zone.
	maxZoneFeeds = 8

	// maxUnsentBytes is how much of a stream may wait in the kernel. Left alone, Linux takes
	// 4 MiB, which go stale there, and lets the writer on only once a third has been read.
	// A subscriber that takes longer than slowClientLimit over that would seem to have stopped.
	maxUnsentBytes = 32 << 10
)

var errStopping = refusal.New(refusal.Unavailable, "this node is stopping: watch at another")

// watch streams a zone's publications through send, calling it first with none.
func (g *Gateway) watch(ctx context.Context, req *apiv1.WatchMultipliersRequest, send func([]*apiv1.Multiplier) error) error {
	zone, err := parseZone(req.Zone)
	if err != nil {
		return err
	}
	if err := g.placed(); err != nil {
		return err
	}
	if conn, ok := ctx.Value(connKey{}).(net.Conn); ok {
		socket.LimitUnsent(conn, maxUnsentBytes)
	}
	guarded := func(messages []*apiv1.Multiplier) error {
		if err := visitOf(ctx).authorize(); err != nil { // the token may have run out, or been revoked
			return err
		}
		return send(messages)
	}
	if gatherers := g.gatherers(); gatherers != nil {
		return g.watchThrough(ctx, gatherers, zone, guarded)
	}
	return g.gather(ctx, zone, guarded)
}

// gather is watch from this node's own feeds.
func (g *Gateway) gather(ctx context.Context, zone event.Cell, send func([]*apiv1.Multiplier) error) error {
	s := newSubscriber(zone, g.watches.budget)
	f := g.watches.join(s)
	defer g.watches.leave(f, s)
	defer context.AfterFunc(g.life, func() { f.dismiss(errStopping) })()
	// Hold the headers back, so that a client that has them misses nothing.
	select {
	case <-f.connected:
	case <-ctx.Done():
	}
	return drain(ctx, s.wake, func() ([]quote, error) { return f.take(s) }, heartbeat, func(quotes []quote) error {
		now, messages := g.Clock.Now(), make([]*apiv1.Multiplier, len(quotes))
		for i := range quotes {
			messages[i] = quotes[i].message(now)
		}
		return send(messages)
	})
}

func parseZone(hex string) (event.Cell, error) {
	if hex == "" {
		return 0, nil
	}
	zone, err := event.ParseCell(hex)
	if err != nil {
		return 0, invalid("zone", "%v", err)
	}
	if zone.Zone() != zone {
		return 0, invalid("zone", "%v has resolution %d, and a zone has 3: try %v", zone, zone.Resolution(), zone.Zone())
	}
	return zone, nil
}

// publicationsHere passes on what this node publishes in a zone, until an error.
func (g *Gateway) publicationsHere(ctx context.Context, zone event.Cell, beat time.Duration, deliver func([]quote) error) error {
	box := newMailbox(zone, g.watches.budget)
	defer box.close(errStopping)
	defer context.AfterFunc(g.life, func() { box.close(errStopping) })()
	defer g.State.Subscribe(func(published []replica.Publication) {
		box.mu.Lock()
		defer box.mu.Unlock()
		for _, p := range published {
			box.putLocked(&quote{Publication: p, region: g.Region, node: g.Node})
		}
	})()
	return drain(ctx, box.wake, box.take, beat, deliver)
}

// hub shares feeds among this node's subscribers. Without any, it costs nothing.
type hub struct {
	gateway *Gateway
	budget  *budget

	mu    sync.Mutex
	feeds map[event.Cell]*feed // by zone; zero is every zone
}

func newHub(g *Gateway) *hub {
	return &hub{gateway: g, budget: newBudget(g.MaxBytesInFlight), feeds: map[event.Cell]*feed{}}
}

func (h *hub) join(s *subscriber) *feed {
	h.mu.Lock()
	defer h.mu.Unlock()
	zone := s.zone
	if h.feeds[zone] == nil && (h.feeds[0] != nil || len(h.feeds) >= maxZoneFeeds) {
		zone = 0
	}
	f, running := h.feeds[zone]
	if !running {
		f = newFeed(h.gateway, zone)
		h.feeds[zone] = f
	}
	f.mu.Lock()
	f.subscribers = append(f.subscribers, s)
	f.mu.Unlock()
	if !running {
		f.start()
	}
	return f
}

func (h *hub) leave(f *feed, s *subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	s.close(errStopping)
	f.subscribers = slices.DeleteFunc(f.subscribers, func(other *subscriber) bool { return other == s })
	if len(f.subscribers) == 0 {
		f.stop()
		delete(h.feeds, f.zone)
	}
}

func (h *hub) subscribers() (n int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.feeds {
		n += int64(len(f.subscribers)) // which changes only under both locks
	}
	return n
}

// follow brings every feed into line with the latest view.
func (h *hub) follow() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.feeds {
		f.follow(nil)
	}
}
