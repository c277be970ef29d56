// Package plain is the client that a service would write from the schema alone. It
// talks to one node until that fails it, and does no routing, packing or gathering.
package plain

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Protocol is what a Client speaks.
type Protocol int

// The protocols.
const (
	JSON        Protocol = iota // over HTTP/1.1, with another connection whenever all are busy
	GRPCCalls                   // on one connection
	GRPCStreams                 // likewise, with one stream for sends and one for reads
)

const (
	// patience is longer than a node searches for a leader or a replica.
	patience = 6 * time.Second
	// retryPause is the most that a retry waits, unless it was told to wait longer.
	retryPause = 100 * time.Millisecond
	// maxUnanswered batches are ten seconds of a source. Beyond that, sending blocks.
	maxUnanswered = 200
)

// Config describes a Client.
type Config struct {
	Protocol Protocol
	URLs     []string
	First    int // which of URLs to begin with, modulo their number
	Token    string
	TLS      *tls.Config
	Products event.Products // the cluster's
	Signals  event.Signals
	Retrying func(error) // as in client.Config
	Once     bool        // it makes one attempt at each request
}

// node makes one attempt at each request. A refusal is a *client.Error.
type node interface {
	send(context.Context, client.Batch) (client.Ack, error)
	cell(ctx context.Context, cell, product string) (Answer, error)
	multiplier(ctx context.Context, cell, product string) (Answer, error)
	cells(ctx context.Context, cells, products []string) (Answer, error)
	multipliers(ctx context.Context, cells, products []string) (Answer, error)
}

// Answer is what the benchmark keeps of the answer to a read.
type Answer struct {
	Partial     bool  // any of its cells was
	WatermarkMs int64 // set only for a single multiplier
}

// CellsAnswer sums up the windows of some cells.
func CellsAnswer(cells ...*apiv1.Cell) Answer {
	return Answer{Partial: slices.ContainsFunc(cells, (*apiv1.Cell).GetPartial)}
}

// MultiplierAnswer sums up a single multiplier.
func MultiplierAnswer(m *apiv1.Multiplier) Answer {
	return Answer{Partial: m.GetPartial(), WatermarkMs: m.GetWatermarkMs()}
}

// Client is safe for concurrent use. Its reads take the whole answer, and keep little or none of it.
type Client struct {
	nodes      []func() node // dialled on first use
	products   event.Products
	retrying   func(error)
	once       bool
	at         atomic.Int64
	unanswered chan struct{}
}

// New returns a Client whose connections last until life ends.
func New(life context.Context, cfg Config) *Client {
	c := &Client{products: cfg.Products, retrying: cfg.Retrying, once: cfg.Once, unanswered: make(chan struct{}, maxUnanswered)}
	c.at.Store(int64(cfg.First))
	for _, url := range cfg.URLs {
		c.nodes = append(c.nodes, sync.OnceValue(func() node {
			switch cfg.Protocol {
			case GRPCCalls:
				return dialGRPC(life, url, cfg)
			case GRPCStreams:
				return newStreams(life, dialGRPC(life, url, cfg))
			}
			return dialJSON(life, url, cfg)
		}))
	}
	return c
}

// retry makes a request until it is answered, is refused for good, or ctx ends.
func (c *Client) retry(ctx context.Context, attempt func(context.Context, node) error) error {
	for {
		at := c.at.Load()
		limited, cancel := context.WithTimeout(ctx, patience)
		err := attempt(limited, c.nodes[at%int64(len(c.nodes))]())
		cancel()
		refused, wasRefused := errors.AsType[*client.Error](err)
		pause := rand.N(retryPause)
		switch {
		case err == nil || c.once || ctx.Err() != nil || wasRefused && (!refused.Retriable() || refused.Reason == client.NotOwner):
			return err
		case wasRefused:
			pause += refused.RetryAfter
		default:
			c.at.CompareAndSwap(at, at+1)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

// Send stores a batch.
func (c *Client) Send(ctx context.Context, b client.Batch) (ack client.Ack, err error) {
	err = c.retry(ctx, func(ctx context.Context, n node) (err error) {
		ack, err = n.send(ctx, b)
		if refused, ok := errors.AsType[*client.Error](err); ok && refused.Retriable() && c.retrying != nil {
			c.retrying(err)
		}
		return err
	})
	return ack, err
}

// SendAsync is Send without the wait. Unless it returns an error, it calls done once.
func (c *Client) SendAsync(ctx context.Context, b client.Batch, done func(client.Ack, error)) error {
	select {
	case c.unanswered <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	b.Events = slices.Clone(b.Events)
	go func() {
		done(c.Send(ctx, b))
		<-c.unanswered
	}()
	return nil
}

func (c *Client) read(ctx context.Context, attempt func(context.Context, node) (Answer, error)) (answer Answer, err error) {
	err = c.retry(ctx, func(ctx context.Context, n node) (err error) {
		answer, err = attempt(ctx, n)
		return err
	})
	return answer, err
}

// ReadCell reads a cell's windows.
func (c *Client) ReadCell(ctx context.Context, cell event.Cell) (Answer, error) {
	return c.read(ctx, func(ctx context.Context, n node) (Answer, error) {
		return n.cell(ctx, cell.String(), c.products.Name(cell.Product()))
	})
}

// ReadMultiplier reads a cell's multiplier.
func (c *Client) ReadMultiplier(ctx context.Context, cell event.Cell) (Answer, error) {
	return c.read(ctx, func(ctx context.Context, n node) (Answer, error) {
		return n.multiplier(ctx, cell.String(), c.products.Name(cell.Product()))
	})
}

// ReadCells reads several cells' windows in one request.
func (c *Client) ReadCells(ctx context.Context, cells []event.Cell) (Answer, error) {
	names, products := c.named(cells)
	return c.read(ctx, func(ctx context.Context, n node) (Answer, error) { return n.cells(ctx, names, products) })
}

// ReadMultipliers reads several cells' multipliers in one request, which it repeats whole if any is refused.
func (c *Client) ReadMultipliers(ctx context.Context, cells []event.Cell) (Answer, error) {
	names, products := c.named(cells)
	return c.read(ctx, func(ctx context.Context, n node) (Answer, error) { return n.multipliers(ctx, names, products) })
}

// multipliersAnswer sums up a read of multipliers, which has failed if any cell is missing.
func multipliersAnswer(res *apiv1.ReadMultipliersResponse, err error) (Answer, error) {
	if err == nil && len(res.GetRefused()) > 0 {
		err = refused(res.Refused[0].Reason, "no multiplier for "+res.Refused[0].Cell, 0)
	}
	return Answer{Partial: slices.ContainsFunc(res.GetMultipliers(), (*apiv1.Multiplier).GetPartial)}, err
}

func (c *Client) named(cells []event.Cell) (names, products []string) {
	names = make([]string, len(cells))
	for i, cell := range cells {
		if names[i] = cell.String(); len(c.products) > 0 {
			products = append(products, c.products.Name(cell.Product()))
		}
	}
	return names, products
}

func refused(reason, message string, retryAfterSeconds int) *client.Error {
	return &client.Error{Reason: client.Reason(reason), Message: message, RetryAfter: time.Duration(retryAfterSeconds) * time.Second}
}
