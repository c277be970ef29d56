package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// unreadPeriod leaves a price that is kept at its own watermark the time to be read before it goes stale.
const unreadPeriod = timing.Fresh / 4

// Mirror returns one of some areas once it has their prices. It keeps trying until ctx ends; ctx has no effect on the Mirror after that.
func (c *Client) Mirror(ctx context.Context, areas []Area, o MirrorOptions) (*Mirror, error) {
	life, stop := c.bound(context.Background())
	m := newMirror(c, o)
	m.stop = stop
	c.mirrors.add(m)
	s := &mirrorStream{Mirror: m, request: &apiv1.MirrorMultipliersRequest{Area: slices.Clone(areas), Product: c.Grid().Products.Name(o.Product)},
		patience: timing.Failover, snapshots: make(chan struct{}, 1)}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		m.end(s.run(life))
	}()
	select {
	case <-s.snapshots:
	case <-ended:
		return nil, m.err
	case <-ctx.Done():
		m.Close()
		if failure := s.failure.Load(); failure != nil {
			return nil, explain(ctx.Err(), failure)
		}
		return nil, ctx.Err()
	}
	m.readUnread(ctx)
	go func() {
		for beat := time.Tick(unreadPeriod); ; m.readUnread(life) {
			select {
			case <-beat:
			case <-s.snapshots:
			case <-life.Done():
				return
			}
		}
	}()
	return m, nil
}

// Close ends the stream. The Mirror then fails with ErrClosed, as it does once its Client is closed.
func (m *Mirror) Close() { m.end(ErrClosed) }

func (m *Mirror) end(why error) {
	m.mu.Lock()
	if m.err == nil {
		m.err = why
	}
	m.mu.Unlock()
	m.stop()
	m.client.mirrors.remove(m)
}

// mirrorStream keeps a Mirror's stream open, at one node after another.
type mirrorStream struct {
	*Mirror
	request *apiv1.MirrorMultipliersRequest
	// patience is how long the watermark may stand still before another node is tried. The
	// node may be cut off from the holders. But in a cut no other is better off, so it doubles each time.
	patience  time.Duration
	snapshots chan struct{}
	failure   atomic.Pointer[Error] // the last
}

// run returns when ctx ends, or the request is refused for good.
func (s *mirrorStream) run(ctx context.Context) error {
	c := s.client
	var last *node
	for b := newBackoff(); ; {
		n := c.streamerAfter(last, b.failing())
		served, err := s.follow(ctx, n)
		if last = n; ctx.Err() != nil {
			return ErrClosed
		} else if served {
			b = newBackoff()
		}
		failure := c.streamFailed(ctx, n, err)
		s.failure.Store(failure)
		pause, again := b.after(failure)
		if !again {
			return failure
		} else if c.sleep(ctx, pause) != nil {
			return ErrClosed
		}
	}
}

// follow reads one stream, and reports whether it got as far as the end of the snapshot.
func (s *mirrorStream) follow(ctx context.Context, n *node) (served bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(timing.Stuck, cancel)
	defer silence.Stop()
	stream, err := apiv1connect.NewSurgeClient(n.streams, n.url, uncompressed).MirrorMultipliers(ctx, connect.NewRequest(s.request))
	if err != nil {
		return false, err
	}
	defer stream.Close()
	var roseAt time.Time
	for first := true; stream.Receive(); first = false {
		u := stream.Msg()
		if first {
			if err := s.begin(u.Area); err != nil {
				return false, err
			}
		}
		rose, err := s.apply(u)
		switch {
		case err != nil:
			return served, err
		case u.SnapshotDone:
			served = true
			roseAt = time.Now()
			select {
			case s.snapshots <- struct{}{}:
			default:
			}
		case rose:
			roseAt = time.Now()
			s.patience = timing.Failover
		case served && time.Since(roseAt) > s.patience:
			s.patience = min(2*s.patience, timing.Idle)
			return true, &Error{Reason: Unavailable, Node: n.url, Message: "the stream's watermark stands still"}
		}
		silence.Reset(max(timing.Silence, s.client.cfg.Patience))
	}
	return served, errors.Join(stream.Err(), io.EOF)
}

// mirrors are a Client's open ones.
type mirrors struct {
	changing sync.Mutex
	list     atomic.Pointer[[]*Mirror]
}

func (ms *mirrors) all() []*Mirror {
	if list := ms.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (ms *mirrors) add(m *Mirror) {
	ms.changing.Lock()
	defer ms.changing.Unlock()
	ms.list.Store(new(append(slices.Clone(ms.all()), m)))
}

func (ms *mirrors) remove(m *Mirror) {
	ms.changing.Lock()
	defer ms.changing.Unlock()
	ms.list.Store(new(slices.DeleteFunc(slices.Clone(ms.all()), func(other *Mirror) bool { return other == m })))
}

// record notes a multiplier that the Client is about to return, unless it is out of order.
func (c *Client) record(cell Cell, m *apiv1.Multiplier, via channel) verdict {
	v := c.seen.admit(cell, c.partitioner(), stamp{m.Epoch, m.Version}, via)
	if v == admitted {
		for _, mirror := range c.mirrors.all() {
			mirror.hear(cell, m)
		}
	}
	return v
}
