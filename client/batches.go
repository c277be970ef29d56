package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	pagesPerRequest = 1024
	maxListsAtOnce  = 8
)

// ListBatches returns what a region remembers of one page of a source's seqs.
// It fails with Conflict while the other region has yet to be upgraded from cluster version 1 or 2.
func (c *Client) ListBatches(ctx context.Context, source string, page uint64) (*apiv1.ListBatchesResponse, error) {
	return c.listBatches(ctx, &apiv1.ListBatchesRequest{Source: source, Page: page})
}

// ListBatchesAt is ListBatches for those that overlap count seqs from firstSeq, which must all be in one page.
func (c *Client) ListBatchesAt(ctx context.Context, source string, firstSeq uint64, count int) (*apiv1.ListBatchesResponse, error) {
	return c.listBatches(ctx, &apiv1.ListBatchesRequest{
		Source: source, Page: firstSeq >> event.PageBits, Skip: uint32(firstSeq % (1 << event.PageBits)), Count: uint32(count)})
}

// WhichReserved reports whether each of some pages of a source is reserved. They must all be in one log.
func (c *Client) WhichReserved(ctx context.Context, source string, pages ...uint64) ([]bool, error) {
	var reserved []bool
	for some := range slices.Chunk(pages, pagesPerRequest) {
		res, err := c.listBatches(ctx, &apiv1.ListBatchesRequest{Source: source, Page: some[0], Count: 1, MorePages: some[1:]})
		found := append([]bool{res.GetReserved()}, res.GetMoreReserved()...)
		if ReasonOf(err) == Invalid || err == nil && len(found) != len(some) { // nodes of version 5 know no more_pages
			found, err = c.whichReservedSingly(ctx, source, some)
		}
		if err != nil {
			return nil, err
		}
		reserved = append(reserved, found...)
	}
	return reserved, nil
}

func (c *Client) whichReservedSingly(ctx context.Context, source string, pages []uint64) ([]bool, error) {
	reserved := make([]bool, len(pages))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxListsAtOnce)
	for i, page := range pages {
		asking.Go(func() error {
			res, err := c.ListBatchesAt(ctx, source, page<<event.PageBits, 1)
			reserved[i] = res.GetReserved()
			return err
		})
	}
	return reserved, asking.Wait()
}

func (c *Client) listBatches(ctx context.Context, req *apiv1.ListBatchesRequest) (*apiv1.ListBatchesResponse, error) {
	shard := event.ShardOf(req.Source, req.Page<<event.PageBits, c.Shards())
	return askLog(ctx, c, int(shard), func(ctx context.Context, n *node) (*apiv1.ListBatchesResponse, error) {
		return message(n.api().ListBatches(ctx, connect.NewRequest(req)))
	})
}

// Reserve has the cluster refuse new events among a source's first seqs, unless their Batch is Reserved. That lasts
// for as long as an event that is sent in the next 20 s could be sent again.
func (c *Client) Reserve(ctx context.Context, source string, seqs uint64) error {
	var pages []uint64
	for page := uint64(0); page<<event.PageBits < seqs; page++ {
		pages = append(pages, page)
	}
	return c.ReservePages(ctx, source, pages...)
}

// ReservePages is Reserve for any pages of a source's seqs.
func (c *Client) ReservePages(ctx context.Context, source string, pages ...uint64) error {
	var batches []*apiv1.Batch
	for _, page := range pages {
		batches = append(batches, &apiv1.Batch{Source: source, FirstSeq: page << event.PageBits, Reserved: new(true)})
	}
	for some := range slices.Chunk(batches, pagesPerRequest) {
		shard := event.ShardOf(source, some[0].FirstSeq, c.Shards())
		if _, err := askLog(ctx, c, int(shard), func(ctx context.Context, n *node) (*apiv1.SendResponse, error) {
			return message(n.api().Send(ctx, connect.NewRequest(&apiv1.SendRequest{Batches: some})))
		}); err != nil {
			return err
		}
	}
	return nil
}

// askLog is ask for lists and reservations, which come in long chains. Once one has waited out the own region's turn,
// the next ones begin with the twin's, for as long as a node may hold a request.
func askLog[T any](ctx context.Context, c *Client, shard int, do call[T]) (value T, err error) {
	until := &c.twinFirstUntil[shard%len(c.twinFirstUntil)]
	var skipped time.Duration
	if end := until.Load(); end != nil && time.Now().Before(*end) {
		skipped = twinAfter
	}
	err = c.retry(ctx, func(failing time.Duration) (err error) {
		var from target
		value, from, err = race(ctx, c, c.plan(shardRoute(shard), skipped+failing), 0, do)
		if err == nil && from.region == c.Region() {
			until.Store(nil)
		} else if err == nil && failing >= twinAfter {
			until.Store(new(time.Now().Add(timing.Stuck)))
		}
		return err
	})
	return value, err
}
