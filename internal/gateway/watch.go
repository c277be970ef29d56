package gateway

import (
	"context"
	"iter"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const bytesPerTaken = int(unsafe.Sizeof(watch.Publication{}))

// watch streams an area's publications through send, calling it first with none.
// After each timing.Report of silence it sends none again, so that the receiver can tell quiet from dead.
func (g *Gateway) watch(ctx context.Context, req *apiv1.WatchMultipliersRequest, send func(iter.Seq[*apiv1.Multiplier]) error) error {
	area, refused := g.parseWatched(ctx, req)
	if refused != nil {
		return refused
	}
	product, refused := schema.Product("product", req.Product, g.grid())
	if refused != nil {
		return refused
	}
	if req.Snapshot {
		return g.watchWithSnapshot(ctx, area, product, send)
	}
	transport.LimitUnsent(ctx)
	s := g.watches.Join(area, product, transport.VisitOf(ctx).Client, g.Clock.Now())
	defer g.watches.Leave(s)
	quiet := time.NewTimer(timing.Silence) // the headers are held back until the hub wakes s, so that a client that has them misses nothing
	defer quiet.Stop()
	var noticed time.Time
	for due := true; ; {
		select {
		case <-s.Ready():
		case <-quiet.C:
			due = true
		case <-g.life.Done():
			return transport.ErrStopping
		case <-ctx.Done():
			return ctx.Err()
		}
		published, err := g.watches.Take(s)
		if err != nil {
			return err
		} else if len(published) == 0 && !due {
			continue
		}
		if err := transport.VisitOf(ctx).Authorize(); err != nil { // the token may have run out, or been revoked
			return err
		}
		if err := transport.VisitOf(ctx).HoldWhile(cap(published)*bytesPerTaken, func() error { return send(g.messages(published)) }); err != nil {
			return err
		}
		if time.Since(noticed) >= timing.Report {
			noticed = time.Now()
			if err := send(g.noticeOfCut(area)); err != nil {
				return err
			}
		}
		due = false
		quiet.Reset(timing.Report)
	}
}

// messages makes each only when it is to be sent, since a stream that isn't read would keep them all.
func (g *Gateway) messages(published []watch.Publication) iter.Seq[*apiv1.Multiplier] {
	return func(yield func(*apiv1.Multiplier) bool) {
		for _, p := range published {
			if !yield(g.streamed(&p)) {
				return
			}
		}
	}
}

func (g *Gateway) streamed(p *watch.Publication) *apiv1.Multiplier {
	m := g.present(new(apiv1.Multiplier), &forward.Quote{Publication: p.Publication, Region: p.Region, Node: p.Node}, g.Latest())
	m.VoidMs = new(int64(p.Void))
	return m
}

// noticeOfCut yields one if a stream's area is cut off from its owner. Only a call that fails shows that, so it makes one for the next time.
// It asks this region too, since in a cut no other can say who owns a quiet zone.
func (g *Gateway) noticeOfCut(area *event.Area) iter.Seq[*apiv1.Multiplier] {
	twin, sample := g.Region.Twin(), []event.Range{0}
	for region := range event.Region(2) {
		go holders{g}.Progress(g.life, region, sample, func(event.Range, board.Progress) {})
	}
	return func(yield func(*apiv1.Multiplier) bool) {
		if g.twinOutOfReach(sample) && g.zonesHint().Shares(area, g.Cluster.Home, twin) {
			yield(&apiv1.Multiplier{Partial: true, UnconfirmedRegion: new(twin.String())})
		}
	}
}

// logReplicas implements watch.Logs.
type logReplicas struct{ *Gateway }

func (g logReplicas) Tail(attempt int, req *relaypb.TailRequest) *relaypb.TailResponse {
	replicas := g.peers.Placement(g.Region).Shards[req.Shard].Planned
	if len(replicas) == 0 {
		return nil
	}
	nearest := slices.Index(replicas, g.peers.Self)
	if nearest < 0 {
		nearest = int(xxhash.Sum64String(g.Node) >> 48) // so that nodes spread over the replicas
	}
	p := replicas[(nearest+attempt)%len(replicas)]
	if p == g.peers.Self {
		return g.tailHere(req)
	}
	req = proto.CloneOf(req) // hedges share it
	req.DeclaredMs = p.Declared()
	res, _ := forward.Call(p, timing.Silence, req, p.Relay.Tail)
	return res
}

func (g *Gateway) tailHere(req *relaypb.TailRequest) *relaypb.TailResponse {
	res := watch.Answer(g.Log.History(event.Shard(req.Shard)), g.Cluster, req)
	res.Reports = g.watches.Reports(req)
	return res
}

func (g *Gateway) parseWatched(ctx context.Context, req *apiv1.WatchMultipliersRequest) (*event.Area, *refusal.Error) {
	if req.Zone == "" {
		return g.parseArea(ctx, req.Area)
	} else if len(req.Area) > 0 {
		return nil, schema.Invalid("zone", "give either zone or area, not both")
	}
	zone, err := g.parseZone(req.Zone)
	if err != nil {
		return nil, transport.RefusalOf(err)
	}
	return g.parseArea(ctx, []string{zone.Parent(min(zone.Resolution(), g.Cluster.Resolution)).String()})
}

func (g *Gateway) parseZone(hex string) (event.Cell, error) {
	if hex == "" {
		return 0, nil
	} else if strings.Contains(hex, ",") {
		cell, refused := schema.Location("zone", hex, g.Cluster.Resolution)
		if refused != nil {
			return 0, refused
		}
		return cell.Zone(), nil
	}
	zone, err := event.ParseCell(hex)
	if err != nil {
		return 0, schema.Invalid("zone", "%v", err)
	}
	if zone.Zone() != zone {
		return 0, schema.Invalid("zone", "%v has resolution %d, and a zone has 3: try %v", zone, zone.Resolution(), zone.Zone())
	}
	return zone, nil
}
