package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	readHedge = 150 * time.Millisecond

	// A past window is recounted, which takes about a second for each 10M people in
	// a cell. A second try would only compete with the first for the cores.
	recountRestraint, recountPatience = timing.Stuck, 2 * timing.SlowCall

	// A read waits up to watermarkWait for min_watermark_ms, in slices of
	// watermarkSlice at each replica, so that a stuck one can't use it all up.
	watermarkWait, watermarkSlice = timing.Fresh, timing.Poll

	bytesPerCell = 4 << 10 // a reading, its message and its JSON
)

var (
	cellMessages transport.Slabs[cellMessage]
	ownReadings  transport.Slabs[replica.Reading]
)

func (g *Gateway) getCell(ctx context.Context, req *apiv1.GetCellRequest) (*apiv1.Cell, error) {
	cell, refused := schema.Subject(req, g.grid())
	if refused != nil {
		return nil, refused
	}
	search := func() (*apiv1.Cell, error) {
		cells, err := g.answerCells(ctx, []event.Cell{cell}, req.WindowEndMs, req.MinWatermarkMs)
		if err != nil {
			return nil, err
		}
		return cells[0], nil
	}
	if req.WindowEndMs != 0 || req.MinWatermarkMs != 0 || g.State.Runs(g.Cluster.RangeOf(cell)) {
		return search()
	}
	return transport.Gather(ctx, transport.Single{Location: req.Cell, Product: req.Product}, search)
}

func (g *Gateway) readCells(ctx context.Context, req *apiv1.ReadCellsRequest) (*apiv1.ReadCellsResponse, error) {
	cells, err := g.parseCells(req)
	if err != nil {
		return nil, err
	}
	if err := g.holdCells(ctx, len(cells)); err != nil {
		return nil, err
	}
	answers, err := g.answerCells(ctx, cells, req.WindowEndMs, req.MinWatermarkMs)
	return &apiv1.ReadCellsResponse{Cells: answers}, err
}

// holdCells charges a request for the memory of so many cells' answers.
func (g *Gateway) holdCells(ctx context.Context, cells int) error {
	return transport.VisitOf(ctx).Hold(cells * (bytesPerCell + len(g.grid().Signals)*bytesPerSignal))
}

var errNegativeWatermark = schema.Invalid("min_watermark_ms", "give a time in Unix milliseconds, such as an ack's commit_ms")

func (g *Gateway) answerCells(ctx context.Context, cells []event.Cell, endMs, minWatermarkMs int64) ([]*apiv1.Cell, error) {
	end, err := g.windowEnd(event.Millis(endMs))
	if err != nil {
		return nil, err
	}
	if minWatermarkMs < 0 {
		return nil, errNegativeWatermark
	}
	start := time.Now()
	readings, err := g.read(ctx, cells, end, event.Millis(minWatermarkMs))
	if err != nil {
		return nil, err
	}
	transport.VisitOf(ctx).Resume(len(cells))
	now, waited := g.Latest(), time.Since(start)
	if slices.ContainsFunc(readings, func(r *replica.Reading) bool { return g.spoiledByOverload(r.Watermarks.Least(), now, waited) }) {
		return nil, errAgedInQueue
	}
	messages, answers := cellMessages.Borrow(ctx, len(cells)), make([]*apiv1.Cell, len(cells))
	for i, r := range readings {
		if answers[i], err = g.cellAnswer(&messages[i], cells[i], end, r, now); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// cellAnswer fills m with a reading, to which it may refer.
func (g *Gateway) cellAnswer(m *cellMessage, cell event.Cell, end event.Second, r *replica.Reading, now event.Millis) (*apiv1.Cell, error) {
	answer := m.fill(cell, end, r, now)
	if answer.Product = g.productOf(cell); g.Cluster.PingLife > 0 {
		answer.FreeDrivers = &r.FreeDrivers
	}
	return answer, fillSignals(answer, r.Signals, g.grid().Signals)
}

func (g *Gateway) windowEnd(end event.Millis) (event.Second, error) {
	now := g.Clock.Now()
	if end == 0 {
		return now.Second() + 1, nil
	}
	// The second in which the limit falls is allowed too, as "15 minutes ago" is seldom whole.
	history := g.Cluster.Current().History
	earliest := (now - millis(history+timing.Skew)).Second().Millis()
	latest := ((now + millis(timing.Skew)).Second() + 1).Millis()
	if end < earliest && !g.Cluster.Heard() {
		return 0, errUnheard
	}
	if end%1000 != 0 || end < earliest || end > latest {
		return 0, schema.Invalid("window_end_ms", "%d must be a whole second from %d to %d (%v ago until the end of the second now open)",
			end, earliest, latest, history)
	}
	return end.Second(), nil
}

var errNoReplica = refusal.New(refusal.Unavailable, "no replica of the cell's range answered in time: try again, or ask the other region")

// read returns a reading for each cell. It is the twin's if this region has lost entries or is behind, and the twin can do better.
func (g *Gateway) read(ctx context.Context, cells []event.Cell, end event.Second, minWatermark event.Millis) ([]*replica.Reading, error) {
	ours, err := g.readIn(ctx, g.Region, cells, end, minWatermark)
	lacking := func(r *replica.Reading) bool { return r.Lacking }
	lost := refusal.ReasonOf(err) == refusal.Unsound || slices.ContainsFunc(ours, lacking)
	if !lost && !g.takesDetour(ctx, cells, end, ours) || !g.reachesTwin(g.Cluster.RangeOf(cells[0])) {
		return ours, err
	}
	if !g.isPast(end) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, watermarkWait+wanHedge)
		defer cancel()
	}
	theirs, failed := g.readIn(ctx, g.Region.Twin(), cells, end, minWatermark)
	if failed != nil {
		return ours, err
	}
	if !lost && route.Whole(theirs[0].Watermarks.Least(), 0, g.Clock.Now()) {
		g.detour.TwinWasWhole()
	}
	for i, r := range ours {
		if r.Watermarks.Least() > theirs[i].Watermarks.Least() {
			theirs[i] = r
		}
	}
	return theirs, nil
}

// reachesTwin reports whether one of the twin's replicas of a range may answer.
func (g *Gateway) reachesTwin(id event.Range) bool {
	twin := g.peers.Placement(g.Region.Twin())
	return twin.Plan != nil && slices.ContainsFunc(twin.Ranges[id].Planned, (*forward.Peer).Reachable)
}

// readIn returns one region's reading for each cell: the first that is fresh and has
// reached minWatermark, or else the freshest that the replicas have.
func (g *Gateway) readIn(ctx context.Context, region event.Region, cells []event.Cell, end event.Second, minWatermark event.Millis) ([]*replica.Reading, error) {
	start, now := time.Now(), g.Clock.Now()
	good := func(r *replica.Reading) bool {
		return r.Watermarks.Least() >= minWatermark && current(r, region, now)
	}
	live := end >= now.Second() // and so in memory
	if (len(cells) <= transport.FewCells || routed(ctx)) && live && region == g.Region {
		if readings := g.readAtOnce(ctx, cells, end, good); readings != nil {
			return readings, nil
		}
	}

	wide := wideRead{began: start, persists: live && len(cells) > transport.FewCells && !routed(ctx)}
	if wide.persists && g.needsBacklogged(region, cells) {
		return nil, errBacklogged
	}
	defer wide.end()

	queries, best := make([]forward.Query, len(cells)), make([]*replica.Reading, len(cells))
	for i, cell := range cells {
		queries[i] = forward.Query{Cell: cell, End: end}
	}
	var refused *refusal.Error
	twin := standIn{g: g, region: region}
	s := search[forward.Query, forward.Reading]{Questions: queries, Hedge: readHedge, Patience: timing.Stuck,
		Nodes: func(q forward.Query) []*forward.Peer {
			id := g.Cluster.RangeOf(q.Cell)
			return twin.after(g.replicas(region, id), id)
		},
		Ask: func(to *forward.Peer, queries []forward.Query, done func([]forward.Reading, error)) {
			g.askRead(ctx, to, queries, live, minWatermark, wide.counting(to, done))
		},
		Settle: func(i int, from *forward.Peer, r *forward.Reading) bool {
			if twin.is(from) { // this region will soon give a whole answer, so only such a one will do
				if r.Refused == nil && !r.Lacking && route.Whole(r.Watermarks.Least(), minWatermark, g.Clock.Now()) {
					best[i] = &r.Reading
				}
				return best[i] == &r.Reading
			}
			if r.Refused != nil {
				fromStandby := r.Refused.Reason == refusal.Passive || r.Refused.Reason == refusal.Waking
				if fromStandby && live {
					twin.noteStandby(g.Cluster.RangeOf(cells[i]), r.Refused.Reason)
				}
				if fromStandby || r.Refused.Reason == refusal.Elsewhere {
					return false
				}
				if refused = r.Refused; refused.Reason == refusal.Overloaded {
					wide.refusedBy(from)
				}
				return !resendable(refused.Reason) && refused.Reason != refusal.Unsound // the other replica may not have strayed
			}
			if good(&r.Reading) || best[i] == nil || fresher(region, r.Watermarks, best[i].Watermarks, minWatermark) {
				best[i] = &r.Reading
			}
			return good(best[i])
		}}
	if region != g.Region {
		s.Hedge = wanHedge
	}
	past := g.isPast(end)
	if past {
		s.Restraint, s.Patience = recountRestraint, recountPatience
	}
	s.Enough = func(i int) bool {
		switch overloaded := refused != nil && refused.Reason == refusal.Overloaded; { // asking again would add to it
		case best[i] == nil && overloaded && wide.asksAgain():
			return false
		case best[i] == nil && s.Expecting():
			return overloaded && !past
		case best[i] == nil:
			unsound := refused != nil && refused.Reason == refusal.Unsound
			return overloaded || unsound || time.Since(start) >= timing.Stuck || g.peers.Placement(region).RangeOf(cells[i]).Cold
		case best[i].Lacking && region == g.Region && g.reachesTwin(g.Cluster.RangeOf(cells[0])):
			return true // its watermark won't move
		}
		// A replica that is merely slow is worth more than a hedge if ours is far behind.
		wanting := best[i].Watermarks.Least() < minWatermark || partial(best[i].Watermarks[region], now) && s.Expecting()
		return !wanting || time.Since(start) >= watermarkWait
	}
	run(ctx, g, &s)
	for i, r := range best {
		if r == nil && refused == nil && g.peers.Placement(region).RangeOf(cells[i]).Cold {
			return nil, transport.ErrLoading
		} else if r == nil {
			return nil, cmp.Or(refused, errNoReplica)
		}
	}
	return best, nil
}

// replicas returns whom to ask about a range, best first. A passive standby's refusal would cost the search a wave.
func (g *Gateway) replicas(region event.Region, id event.Range) []*forward.Peer {
	planned := g.peers.Placement(region).Ranges[id].Planned
	if !g.State.Runs(id) {
		return planned
	}
	return g.peers.SelfFirst(planned)
}

// readAtOnce spares a read the search, if this node has a good reading of every cell.
func (g *Gateway) readAtOnce(ctx context.Context, cells []event.Cell, end event.Second, good func(*replica.Reading) bool) []*replica.Reading {
	if slices.ContainsFunc(cells, func(cell event.Cell) bool { return !g.State.Runs(g.Cluster.RangeOf(cell)) }) {
		return nil
	}
	slab := ownReadings.Borrow(ctx, len(cells))
	readings := make([]*replica.Reading, len(cells))
	for i, cell := range cells {
		readings[i] = &slab[i]
		if g.State.Read(cell, end, readings[i]) != nil || !good(readings[i]) {
			return nil
		}
	}
	return readings
}

// fresher reports whether a is at least as good as b. Reaching the wanted
// watermark counts for most, and then that of the region which was asked.
func fresher(region event.Region, a, b replica.Watermarks, wanted event.Millis) bool {
	return cmp.Or(cmp.Compare(min(a.Least(), wanted), min(b.Least(), wanted)),
		cmp.Compare(a[region], b[region]), cmp.Compare(a.Least(), b.Least())) >= 0
}

// askRead shares a call only among reads that wait for nothing.
func (g *Gateway) askRead(ctx context.Context, to *forward.Peer, queries []forward.Query, live bool, minWatermark event.Millis, done func([]forward.Reading, error)) {
	switch client := transport.ClientIn(ctx); {
	case to == g.peers.Self:
		go func() {
			done(g.readHere(transport.WithoutVisit(ctx), client, admission.Resumed, queries, minWatermark), nil)
		}()
	case live && minWatermark == 0:
		to.Reads.Ask(queries, done)
	default:
		if refused := to.Reserve(client); refused != nil {
			done(slices.Repeat([]forward.Reading{{Refused: refused}}, len(queries)), nil)
			return
		}
		limit := recountPatience
		if deadline, ok := ctx.Deadline(); ok {
			limit = min(limit, time.Until(deadline))
		}
		go func() {
			defer to.Release(client)
			done(to.Read(client, queries, minWatermark, limit))
		}()
	}
}

// readHere answers from this node's replicas, waiting one watermarkSlice for minWatermark.
func (g *Gateway) readHere(ctx context.Context, client admission.Client, priority admission.Priority, queries []forward.Query, minWatermark event.Millis) []forward.Reading {
	if minWatermark > 0 {
		waiting, cancel := context.WithTimeout(ctx, watermarkSlice)
		for i := 0; i < len(queries) && waiting.Err() == nil; i++ {
			g.State.Await(waiting, g.Cluster.RangeOf(queries[i].Cell), minWatermark)
		}
		cancel()
	}
	if slices.ContainsFunc(queries, func(q forward.Query) bool { return g.isPast(q.End) }) {
		return g.recountHere(ctx, client, queries)
	}
	permit, refused := g.Admission.CPU.Join(client, priority)
	if refused != nil {
		return slices.Repeat([]forward.Reading{{Refused: refused}}, len(queries))
	}
	defer permit.End()
	readings := make([]forward.Reading, len(queries))
	for i, q := range queries {
		if ctx.Err() != nil {
			readings[i].Refused = errNoReplica
			continue
		}
		readings[i].Refused = transport.RefusalOf(g.State.Read(q.Cell, q.End, &readings[i].Reading))
	}
	return readings
}

// isPast reports whether a window that ends then has to be recounted.
func (g *Gateway) isPast(end event.Second) bool { return end < g.Clock.Now().Second()-1 }

// cellMessage holds the messages of an apiv1.Cell in one allocation.
type cellMessage struct {
	cell       apiv1.Cell
	watermarks apiv1.Watermarks
	lives      apiv1.Lives
	list       [len(window.Lengths)]*apiv1.Window
	windows    [len(window.Lengths)]apiv1.Window
	counts     [len(window.Lengths)]apiv1.Counts
	totals     apiv1.Counts
	shards     shardsMessage
}

func (m *cellMessage) fill(cell event.Cell, end event.Second, r *replica.Reading, now event.Millis) *apiv1.Cell {
	for i := range r.Windows {
		from, w := &r.Windows[i], &m.windows[i]
		w.Seconds, w.Drivers, w.Riders = uint32(window.Lengths[i]), from.Drivers, from.Riders
		w.Counts, m.list[i] = fillCounts(&m.counts[i], from.Counts), w
	}
	c := &m.cell
	c.Cell, c.WindowEndMs = cell.String(), int64(end.Millis())
	c.WatermarkMs, c.Partial = int64(r.Watermarks.Least()), partial(r.Watermarks.Least(), now)
	c.Watermarks = fillWatermarks(&m.watermarks, r.Watermarks)
	c.Lives = fillLives(&m.lives, r.Lives)
	c.Gaps = r.Gaps
	c.Windows, c.Totals, c.Shards = m.list[:], fillCounts(&m.totals, r.Shards.Totals()), m.shards.fill(&r.Shards)
	return c
}

type shardsMessage struct {
	shards           apiv1.Shards
	east, west, both apiv1.Counts
}

func (m *shardsMessage) fill(s *window.Shards) *apiv1.Shards {
	m.shards.East = fillCounts(&m.east, s.ByRegion[event.East])
	m.shards.West = fillCounts(&m.west, s.ByRegion[event.West])
	m.shards.Both = fillCounts(&m.both, s.Both)
	return &m.shards
}

func fillCounts(m *apiv1.Counts, c window.Counts) *apiv1.Counts {
	m.DriverAvailable, m.DriverBusy = c.ByKind[event.DriverAvailable], c.ByKind[event.DriverBusy]
	m.RideRequest, m.TripCompleted = c.ByKind[event.RideRequest], c.ByKind[event.TripCompleted]
	m.FareCents = c.FareCents
	return m
}

func fillWatermarks(m *apiv1.Watermarks, w replica.Watermarks) *apiv1.Watermarks {
	m.East, m.West = int64(w[event.East]), int64(w[event.West])
	return m
}

func fillLives(m *apiv1.Lives, lives [2]uint32) *apiv1.Lives {
	m.East, m.West = lives[event.East], lives[event.West]
	return m
}
