package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

// A stream stays open for between these times, and then another opens.
const shortestStream, longestStream = 15 * time.Second, time.Minute

// startStreams keeps this part's share of the streams open, each on one zone at any node of either region.
func (r *run) startStreams(ctx context.Context) {
	if r.Streams == 0 {
		return
	}
	var urls []string
	for region := range event.Region(2) {
		status, err := r.region(region).Status(ctx)
		if len(status.GetNodes()) == 0 {
			r.fail("can't list the nodes to watch at: %v", err)
			return
		}
		for _, node := range status.Nodes {
			urls = append(urls, node.Url)
		}
	}
	for i := r.Part; i < r.Streams; i += r.Parts {
		r.tasks.Go(func() {
			for next := r.start().Add(rand.N(shortestStream)); r.awaitTurn(ctx, next); next = time.Now().Add(idlePoll) {
				r.stream(ctx, urls[rand.N(len(urls))])
			}
		})
	}
}

// stream times how long each publication takes to come, and checks that a cell's only rise.
func (r *run) stream(ctx context.Context, url string) {
	ctx, cancel := context.WithTimeout(ctx, min(shortestStream+rand.N(longestStream-shortestStream), time.Until(r.end())))
	defer cancel()
	zone := r.traffic.Popular(event.Region(rand.N(2)), rand.Uint64()).Zone()
	stream, err := apiv1connect.NewSurgeClient(cmp.Or(r.HTTP, http.DefaultClient), url).WatchMultipliers(ctx, connect.NewRequest(&apiv1.WatchMultipliersRequest{Zone: zone.String()}))
	if err != nil {
		return
	}
	defer stream.Close()
	type stamp struct{ epoch, version uint64 }
	for seen := map[string]stamp{}; stream.Receive(); {
		m := stream.Msg()
		if m.UnconfirmedRegion != nil {
			continue
		}
		if last := seen[m.Cell]; m.Epoch < last.epoch || m.Epoch == last.epoch && m.Version <= last.version {
			r.violate("a stream at %s gave %v after (%d, %d)", url, m, last.epoch, last.version)
		}
		seen[m.Cell] = stamp{m.Epoch, m.Version}
		r.meter.record(streamTime, time.Now(), time.Since(time.UnixMilli(m.PublishedMs)))
	}
}
