package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// surgeLasts is how long after its date a streamed surge is sure to obey every cap that is due.
const surgeLasts = time.Second

// Watch yields the default product's publications in a zone (an H3 cell of resolution 3), or of
// every zone if it is 0, never with a lower (epoch, version) than this Client
// has returned before. It reconnects by itself, and may then repeat a
// publication or skip some. It ends by yielding an error, when ctx ends or the
// request is refused for good.
//
// A surge that is over a second old when its turn comes is replaced by a read of its cell, since a cap may bind by then.
// That too may repeat a publication or skip some.
func (c *Client) Watch(ctx context.Context, zone Cell) iter.Seq2[*apiv1.Multiplier, error] {
	return c.WatchProduct(ctx, zone, 0)
}

// WatchProduct is Watch for any one product.
func (c *Client) WatchProduct(ctx context.Context, zone Cell, product Product) iter.Seq2[*apiv1.Multiplier, error] {
	req := &apiv1.WatchMultipliersRequest{Product: c.Grid().Products.Name(product)}
	if zone != 0 {
		req.Zone = zone.String()
	}
	return c.watch(ctx, req)
}

// WatchArea is WatchProduct for some areas. To know all of their prices, use a [Mirror].
func (c *Client) WatchArea(ctx context.Context, areas []Area, product Product) iter.Seq2[*apiv1.Multiplier, error] {
	return c.watch(ctx, &apiv1.WatchMultipliersRequest{Area: slices.Clone(areas), Product: c.Grid().Products.Name(product)})
}

func (c *Client) watch(ctx context.Context, req *apiv1.WatchMultipliersRequest) iter.Seq2[*apiv1.Multiplier, error] {
	return func(yield func(*apiv1.Multiplier, error) bool) {
		ctx, cancel := c.bound(ctx)
		defer cancel()
		received := make(chan *apiv1.Multiplier, maxRequestCells)
		var failure error
		go func() {
			defer close(received)
			failure = c.subscribe(ctx, req, received)
		}()
		if c.relay(ctx, received, yield) {
			yield(nil, failure)
		}
	}
}

// relay yields what is in order, until received closes or, if it returns
// false, the caller has had enough.
func (c *Client) relay(ctx context.Context, received <-chan *apiv1.Multiplier, yield func(*apiv1.Multiplier, error) bool) bool {
	var doubted, unread []Cell
	retry := time.NewTimer(surgeLasts)
	defer retry.Stop()
	for {
		select {
		case m, open := <-received:
			if !open {
				return true
			}
			if cell, err := c.CellOf(m); err == nil {
				switch c.admitStreamed(cell, m) {
				case admitted:
					if !yield(m, nil) {
						return false
					}
				case unsure:
					doubted = append(doubted, cell)
				}
			}
		case <-retry.C:
			doubted = append(doubted, unread...)
			unread = nil
		}
		if len(doubted) == 0 || len(received) > 0 && len(doubted) < maxRequestCells {
			continue
		}
		failed, more := c.relayReads(ctx, distinct(doubted), yield)
		if !more {
			return false
		}
		if len(unread) == 0 {
			retry.Reset(surgeLasts)
		}
		unread = distinct(append(unread, failed...))
		doubted = nil
	}
}

// relayReads yields a read of each cell, and returns the cells that can't be read now. Those may never publish again, so they can't be skipped.
func (c *Client) relayReads(ctx context.Context, cells []Cell, yield func(*apiv1.Multiplier, error) bool) (failed []Cell, more bool) {
	for len(cells) > 0 {
		began := time.Now()
		prices, err := c.Multipliers(ctx, cells)
		if err != nil {
			return append(failed, cells...), true
		}
		ended := time.Now()
		var aged []Cell
		for i, p := range prices {
			switch {
			case p.Err != nil:
				failed = append(failed, cells[i])
			// A slow read's parts differ in age, which only their dates tell.
			case time.Since(ended) > surgeLasts, ended.Sub(began) > surgeLasts && len(cells) > 1 && isOldSurge(p.Multiplier, p.AsOfMs):
				aged = append(aged, cells[i])
			case c.admit(cells[i], p.Multiplier) && !yield(p.AsPublished(), nil):
				return nil, false
			}
		}
		if len(aged) == len(cells) { // the read was too slow, and a smaller one may not be
			failed = append(failed, aged[len(aged)/2:]...)
			aged = aged[:len(aged)/2]
		}
		cells = aged
	}
	return failed, true
}

func isOldSurge(m *apiv1.Multiplier, dateMs int64) bool {
	return m.Multiplier > 1 && time.Since(time.UnixMilli(dateMs)) > surgeLasts
}

func distinct(cells []Cell) []Cell {
	slices.Sort(cells)
	return slices.Compact(cells)
}

func (c *Client) admitStreamed(cell Cell, m *apiv1.Multiplier) verdict {
	if isOldSurge(m, m.PublishedMs) || m.Multiplier > 1 && m.VoidMs != nil && time.Now().UnixMilli() >= *m.VoidMs {
		return unsure
	}
	m.Partial = m.Partial || time.Since(time.UnixMilli(m.WatermarkMs)) >= timing.Fresh
	return c.record(cell, m, fromStream)
}

// subscribe keeps a stream open, at one node after another.
func (c *Client) subscribe(ctx context.Context, req *apiv1.WatchMultipliersRequest, into chan<- *apiv1.Multiplier) error {
	var n *node
	for b := newBackoff(); ; {
		n = c.streamerAfter(n, b.failing())
		heard, err := c.stream(ctx, n, req, into)
		if ctx.Err() != nil {
			return c.whyEnded(ctx)
		}
		if heard {
			b = newBackoff()
		}
		failure := c.streamFailed(ctx, n, err)
		pause, again := b.after(failure)
		if !again {
			return failure
		}
		if err := c.sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// streamerAfter returns the node for a stream's next attempt. The last one may answer probes, and yet be cut off from its region.
func (c *Client) streamerAfter(last *node, failing time.Duration) *node {
	targets := c.plan(anyRoute, failing)
	if i := slices.IndexFunc(targets, func(t target) bool { return t.node == last }); i >= 0 {
		if next := targets[(i+1)%len(targets)]; next.region == targets[0].region && next.trusted() {
			return next.node
		}
	}
	return targets[0].node
}

func (c *Client) stream(ctx context.Context, n *node, req *apiv1.WatchMultipliersRequest, into chan<- *apiv1.Multiplier) (heard bool, err error) {
	if n.proxied {
		return c.streamLines(ctx, n, req, into)
	}
	stream, err := apiv1connect.NewSurgeClient(n.streams, n.url, uncompressed).WatchMultipliers(ctx, connect.NewRequest(req))
	if err != nil {
		return false, err
	}
	defer stream.Close()
	for ; stream.Receive(); heard = true {
		select {
		case into <- stream.Msg():
		case <-ctx.Done():
			return heard, ctx.Err()
		}
	}
	return heard, errors.Join(stream.Err(), io.EOF)
}
