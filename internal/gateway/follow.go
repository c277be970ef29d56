package gateway

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A watch with a snapshot and a mirror's stream are the same, in two forms.

// maxUpdateBytes is about the most rows that one update for a mirror has. gRPC's libraries take 4 MiB, and a step may be large.
const maxUpdateBytes = 256 << 10

// longestUntold is how long a stream goes without telling its watermark, if that doesn't rise. Twice a second is promised.
const longestUntold = timing.Heartbeat + timing.Poll

// update is what a stream with a snapshot sends at one time, in this order.
type update struct {
	steps        []watch.Step
	snapshotDone bool
	watermark    event.Millis
	tells        bool    // the watermark
	unconfirmed  *string // goes with that: see unconfirmedRegion
	lacking      bool    // the snapshot that is done lacks the twin's surges
}

// follow streams an area's snapshot and then its steps through send.
func (g *Gateway) follow(ctx context.Context, area *event.Area, product event.Product, send func(update) error) error {
	const bytesPerRange = 64
	if err := transport.VisitOf(ctx).Hold(g.Cluster.Ranges * bytesPerRange); err != nil {
		return err
	}
	transport.LimitUnsent(ctx)
	f := g.watches.Follow(area, product)
	defer f.Close()
	awaitReports(ctx, f)
	if err := g.sendSnapshot(ctx, f, area, product, send); err != nil {
		return err
	}
	silence := time.NewTimer(longestUntold)
	defer silence.Stop()
	var told event.Millis
	for u := (update{snapshotDone: true, tells: true, lacking: f.Withholds(g.Region.Twin())}); ; {
		if watermark := f.Watermark(millis(timing.Poll)); u.tells || watermark > told {
			told = watermark
			u.tells = true
			u.watermark = g.presentWatermark(watermark)
			u.unconfirmed = g.unconfirmedRegion(f, area, u.watermark)
			silence.Reset(longestUntold)
			if err := transport.VisitOf(ctx).Authorize(); err != nil { // the token may have run out, or been revoked
				return err
			}
		}
		if u.tells || len(u.steps) > 0 {
			if err := send(u); err != nil {
				return err
			}
		}
		select {
		case <-f.Ready():
			u = update{}
		case <-silence.C:
			u = update{tells: true}
		case <-g.life.Done():
			return transport.ErrStopping
		case <-ctx.Done():
			return ctx.Err()
		}
		var err error
		if u.steps, err = f.Take(); err != nil {
			return err
		}
	}
}

// awaitReports gives the holders time to report before a snapshot is taken, which then has every step that the reports need.
// A quiet range is otherwise vouched for only by its last step, and a healthy region's stream would begin partial.
func awaitReports(ctx context.Context, f *watch.Follower) {
	ctx, cancel := context.WithTimeout(ctx, f.ReportsWithin())
	defer cancel()
	for !f.Reported() && ctx.Err() == nil {
		select {
		case <-f.Ready():
		case <-ctx.Done():
		}
	}
}

// sendSnapshot sends each range's once its holders have confirmed it. It waits out a failover, but not a cut.
// It fails if this region's own surges can't be confirmed.
func (g *Gateway) sendSnapshot(ctx context.Context, f *watch.Follower, area *event.Area, product event.Product, send func(update) error) error {
	var held int
	var waited time.Duration // since the last was sent
	var twinGivenUp bool
	defer func() { g.Admission.Memory.Give(transport.ClientIn(ctx), held) }()
	var unconfirmed []event.Range
	for outdated, first := f.Ranges(), true; ; first = false {
		if len(outdated) > 0 {
			start := time.Now()
			snapshots, size, err := g.snapshot(ctx, f, outdated, area, product)
			if !first {
				waited += time.Since(start)
			}
			g.Admission.Memory.Give(transport.ClientIn(ctx), min(size, held)) // they replace some that are charged
			held = max(held, size)
			for i := 0; i < len(outdated) && err == nil; i++ {
				err = f.Begin(outdated[i], snapshots[i].Steps, decodeZones(snapshots[i].Zones))
			}
			if err != nil {
				return err
			}
		}
		twinGivenUp = twinGivenUp || waited >= timing.Failover || g.cutOffFrom(f, area)
		open := append(unconfirmed, outdated...)
		unconfirmed, outdated = nil, nil
		for _, id := range open {
			switch steps, standing := f.Snapshot(id, g.Region.Twin(), twinGivenUp); {
			case standing == watch.Unconfirmed:
				unconfirmed = append(unconfirmed, id)
			case standing == watch.Outdated:
				outdated = append(outdated, id)
			case len(steps) > 0:
				if err := send(update{steps: steps}); err != nil {
					return err
				}
				waited = 0
			}
		}
		if len(unconfirmed)+len(outdated) == 0 {
			return nil
		} else if waited >= timing.Failover+wanHedge {
			return errUnconfirmedSnapshot
		}
		start := time.Now()
		select {
		case <-f.Ready():
		case <-time.After(timing.Beat):
		case <-ctx.Done():
			return ctx.Err()
		}
		waited += time.Since(start)
	}
}

// cutOffFrom reports whether the twin is out of reach, and prices part of a follower's area.
func (g *Gateway) cutOffFrom(f *watch.Follower, area *event.Area) bool {
	twin := g.Region.Twin()
	return g.twinOutOfReach(f.Ranges()) && (f.ClaimedBy(twin) || g.zonesHint().Shares(area, g.Cluster.Home, twin))
}

// twinOutOfReach reports whether that is known of all its replicas of some ranges.
func (g *Gateway) twinOutOfReach(ranges []event.Range) bool {
	twin := g.peers.Placement(g.Region.Twin())
	for _, id := range ranges {
		if twin.Plan != nil && slices.ContainsFunc(twin.Ranges[id].Planned, (*forward.Peer).Reachable) {
			return false
		}
	}
	return true
}

// unconfirmedRegion names the twin if a follower can't give its prices, or returns nil.
func (g *Gateway) unconfirmedRegion(f *watch.Follower, area *event.Area, watermark event.Millis) *string {
	if twin := g.Region.Twin(); partial(watermark, g.Latest()) && (f.Withholds(twin) || g.cutOffFrom(f, area)) {
		return new(twin.String())
	}
	return nil
}

// watchWithSnapshot sends publications, and between them messages without a cell: the end of the snapshot, and watermarks.
func (g *Gateway) watchWithSnapshot(ctx context.Context, area *event.Area, product event.Product, send func(iter.Seq[*apiv1.Multiplier]) error) error {
	return g.follow(ctx, area, product, func(u update) error {
		size := 0
		for _, step := range u.steps {
			size += step.MemoryBytes()
		}
		return transport.VisitOf(ctx).HoldWhile(size, func() error { return send(g.lines(u)) })
	})
}

func (g *Gateway) lines(u update) iter.Seq[*apiv1.Multiplier] {
	return func(yield func(*apiv1.Multiplier) bool) {
		for _, step := range u.steps {
			for p := range step.Publications {
				if !yield(g.streamed(&p)) {
					return
				}
			}
		}
		if u.snapshotDone && !yield(&apiv1.Multiplier{SnapshotDone: new(true)}) {
			return
		}
		if u.tells {
			yield(&apiv1.Multiplier{WatermarkMs: int64(u.watermark), Partial: partial(u.watermark, g.Latest()), UnconfirmedRegion: u.unconfirmed})
		}
	}
}

func (g *Gateway) mirror(ctx context.Context, req *apiv1.MirrorMultipliersRequest, send func(iter.Seq[*apiv1.MirrorUpdate]) error) error {
	product, refused := schema.Product("product", req.Product, g.grid())
	if refused != nil {
		return refused
	}
	area, refused := g.parseArea(ctx, req.Area)
	if refused != nil {
		return refused
	}
	old := transport.VisitOf(ctx).Library < firstWithHundredths
	if old {
		var release func()
		ctx, release = g.guardOldMirror(ctx, area, product)
		defer release()
	}
	parts := convert[uint64](area.Parts()) // until the first update is sent
	err := g.follow(ctx, area, product, func(u update) error {
		if old && (ctx.Err() != nil || slices.ContainsFunc(u.steps, func(s watch.Step) bool { return !s.InTenths() })) {
			return cmp.Or(ctx.Err(), error(errOldMirror))
		}
		if u.lacking { // a mirror would take those cells to be at par
			return errUnconfirmedSnapshot
		}
		updates, size := []*apiv1.MirrorUpdate{{Area: parts}}, 0 // of all their rows
		last := updates[0]
		for _, step := range u.steps {
			if size >= len(updates)*maxUpdateBytes {
				last = new(apiv1.MirrorUpdate)
				updates = append(updates, last)
			}
			for _, packed := range step.Packed() {
				packed.WatermarkMs = int64(g.presentWatermark(event.Millis(packed.WatermarkMs)))
				last.Steps = append(last.Steps, packed)
				size += len(packed.Rows) + len(packed.GetLabel())
			}
		}
		if last.SnapshotDone = u.snapshotDone; u.watermark != 0 {
			last.WatermarkMs = int64(u.watermark)
			last.AgeMs = int64(g.Latest() - u.watermark)
		}
		parts = nil
		return transport.VisitOf(ctx).HoldWhile(size+min(size, maxUpdateBytes)*transport.AnswerCopies, func() error { return send(slices.Values(updates)) })
	})
	if err != error(errOldMirror) && context.Cause(ctx) != error(errOldMirror) {
		return err
	} else if parts == nil {
		_ = send(slices.Values([]*apiv1.MirrorUpdate{g.lastUpdate()})) // the stream ends either way
	}
	return errOldMirror
}
