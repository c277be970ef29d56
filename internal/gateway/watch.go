package gateway

import (
	"context"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	heartbeat = timing.Report

	// maxUnsentBytes is how much of a stream may wait in the kernel. Left alone, Linux takes
	// 4 MiB, which go stale there, and lets the writer on only once a third has been read.
	// A subscriber that takes longer than slowClientLimit over that would seem to have stopped.
	maxUnsentBytes = 32 << 10
)

var errStopping = refusal.New(refusal.Unavailable, "this node is stopping: go to another")

// watch streams a zone's publications through send, calling it first with none.
// After each heartbeat of silence it sends none again, so that the receiver can tell quiet from dead.
func (g *Gateway) watch(ctx context.Context, req *apiv1.WatchMultipliersRequest, send func([]*apiv1.Multiplier) error) error {
	zone, err := parseZone(req.Zone)
	if err != nil {
		return err
	}
	product, refused := schema.Product("product", req.Product, g.grid)
	if refused != nil {
		return refused
	}
	if err := g.placed(); err != nil {
		return err
	}
	if conn, ok := connectionOf(ctx); ok {
		socket.LimitUnsent(conn.Conn, maxUnsentBytes)
	}
	s := g.watches.join(zone, product, visitOf(ctx).client)
	defer g.watches.leave(s)
	quiet := time.NewTimer(quickCallLimit) // the headers are held back until the hub wakes s, so that a client that has them misses nothing
	defer quiet.Stop()
	for {
		select {
		case <-s.wake:
		case <-quiet.C:
		case <-g.life.Done():
			return errStopping
		case <-ctx.Done():
			return ctx.Err()
		}
		quotes, err := g.watches.take(s)
		if err != nil {
			return err
		}
		if err := visitOf(ctx).authorize(); err != nil { // the token may have run out, or been revoked
			return err
		}
		now, messages := g.Clock.Now(), make([]*apiv1.Multiplier, len(quotes))
		for i := range quotes {
			messages[i] = g.message(&quotes[i], now)
		}
		if err := send(messages); err != nil {
			return err
		}
		quiet.Reset(heartbeat)
	}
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
