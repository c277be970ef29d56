package bench

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/recount"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/operator"
)

const (
	// claimLimit bounds the wait for the other parts, the last backlog and the final answers.
	claimLimit = 10 * time.Minute
	// pastWindowBy puts the explicit window's end inside the run, with events on both sides of it.
	pastWindowBy = 3 * time.Second
	scanPage     = 10_000
	scanners     = 32
)

// The parts of a run share no files, so they leave word in a cell of the
// cluster: a request when they begin, and a trip when all their events are in.
func (r *run) leaveWord(ctx context.Context, kind event.Kind) error {
	var words []event.Event
	for _, cell := range r.traffic.MeetingCells() {
		words = append(words, event.Event{Time: traffic.Millis(time.Now()), Cell: cell, Kind: kind, FareCents: r.password()})
	}
	source, region := fmt.Sprintf("%s-m%d", r.traffic.Name(), r.Part), r.traffic.ProbersOf(r.Part)[0].Region
	_, err := r.senders[region][0].Send(ctx, client.Batch{Source: source, FirstSeq: uint64(kind) * traffic.Areas, Events: words})
	return err
}

func (r *run) password() uint32 { return crc32.ChecksumIEEE([]byte(r.traffic.Name())) }

// announce refuses to go on in cells that an earlier run has counted in.
func (r *run) announce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	answers, err := r.pinned[r.Part%2].Cells(ctx, r.traffic.MeetingCells(), client.ReadOptions{})
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if words := answer.GetTotals(); words.GetFareCents() != words.GetRideRequest()*uint64(r.password()) {
			return fmt.Errorf("an earlier run used this seed's cells: use a seed that differs modulo %d", traffic.Areas)
		}
	}
	return r.leaveWord(ctx, event.RideRequest)
}

// conclude has part 0 take the final answers of both regions, once they have everything.
func (r *run) conclude(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, claimLimit)
	defer cancel()
	err := r.leaveWord(ctx, event.TripCompleted)
	if err == nil && r.Part == 0 {
		r.say("reading the final answers")
		err = r.takeClaims(ctx)
	}
	if err != nil {
		r.fail("no final answers: %v", err)
	}
}

func (r *run) takeClaims(ctx context.Context) error {
	level, err := r.awaitParts(ctx)
	if err != nil {
		return err
	}
	var claims [2]recount.Claims
	reads, ctx := errgroup.WithContext(ctx)
	for region := range event.Region(2) {
		reads.Go(func() error {
			// readChecked goes first, and waits out any backlog. Polling by scans would take the cores that a drain needs.
			if err := r.readChecked(ctx, region, level, &claims[region]); err != nil {
				return err
			}
			return r.sumAll(ctx, region, level, &claims[region])
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	r.record.Claims = &claims
	return nil
}

// awaitParts returns a watermark that covers every ack of every part.
func (r *run) awaitParts(ctx context.Context) (level event.Millis, err error) {
	err = operator.Poll(ctx, r.waiting, func() (string, error) {
		answer, err := r.pinned[event.East].Cell(ctx, r.traffic.MeetingCell(), client.ReadOptions{MinWatermark: traffic.Millis(time.Now())})
		if done := answer.GetTotals().GetTripCompleted(); err != nil || done < uint64(r.Parts) {
			return fmt.Sprintf("%d of %d parts are done", done, r.Parts), err
		}
		return "", nil
	})
	const clockSlack = time.Second
	return traffic.Millis(time.Now().Add(clockSlack)), err
}

func (r *run) waiting(what string) { r.say("%s", what) }

// readChecked reads the windows now open, which come from memory, and ones that end within the run.
func (r *run) readChecked(ctx context.Context, region event.Region, level event.Millis, into *recount.Claims) error {
	cells := r.traffic.Checked()
	for _, end := range []event.Millis{0, traffic.Millis(r.end().Add(-pastWindowBy).Truncate(time.Second))} {
		var answers []*apiv1.Cell
		err := operator.Poll(ctx, nil, func() (_ string, err error) {
			answers, err = r.pinned[region].Cells(ctx, cells, client.ReadOptions{WindowEnd: end, MinWatermark: level})
			for _, a := range answers {
				if event.Millis(a.WatermarkMs) < level {
					return fmt.Sprintf("the %s is still catching up", region), nil
				}
			}
			return "", err
		})
		if err != nil {
			return err
		}
		for i, a := range answers {
			if end != 0 && event.Millis(a.WindowEndMs) != end || a.Cell != cells[i].String() || a.Product != r.products().Name(cells[i].Product()) {
				r.violate("asked for cell %s at %d, the %s answered for %s at %d", cells[i], end, region, a.Cell, a.WindowEndMs)
			}
			answer := answerFrom(cells[i], a)
			if r.PingLife != 0 {
				answer.FreeDrivers = a.GetFreeDrivers()
			}
			for s, signal := range r.signals() {
				answer.Signals[s] = signalFrom(a, signal.Name)
			}
			into.Answers = append(into.Answers, answer)
		}
	}
	return nil
}

func answerFrom(cell event.Cell, from *apiv1.Cell) recount.Answer {
	a := recount.Answer{Question: recount.Question{Cell: cell, End: event.Millis(from.WindowEndMs)}, Shards: shardsFrom(from.Shards)}
	a.Totals = countsFrom(from.Totals)
	for i, w := range from.Windows[:min(len(from.Windows), len(a.Windows))] {
		a.Windows[i] = recount.Window{Counts: countsFrom(w.Counts), Drivers: w.Drivers, Riders: w.Riders}
	}
	return a
}

func shardsFrom(s *apiv1.Shards) recount.Shards {
	return recount.Shards{East: countsFrom(s.GetEast()), West: countsFrom(s.GetWest()), Both: countsFrom(s.GetBoth())}
}

func countsFrom(c *apiv1.Counts) recount.Counts {
	return recount.Counts{c.GetDriverAvailable(), c.GetDriverBusy(), c.GetRideRequest(), c.GetTripCompleted(), c.GetFareCents()}
}

// sumAll adds up every cell of a region; on a cluster that others may have used, those of the run's area.
func (r *run) sumAll(ctx context.Context, region event.Region, level event.Millis, into *recount.Claims) error {
	var status *apiv1.Status
	if err := operator.Poll(ctx, r.waiting, func() (_ string, err error) {
		if status, err = r.region(region).Status(ctx); err != nil {
			return err.Error(), nil
		}
		if len(status.Nodes) == 0 || len(status.Ranges) == 0 {
			return fmt.Sprintf("the %s's status lists no ranges", region), nil
		}
		return "", nil
	}); err != nil {
		return err
	}
	var mu sync.Mutex
	add := func(row *apiv1.ScanRangeResponse_Row) {
		key, shards := event.Cell(row.Cell), shardsFrom(row.Shards)
		if cell, _ := event.SplitKey(key); !slices.Contains(r.traffic.MeetingCells(), cell) && (r.cluster != nil || r.traffic.Contains(cell)) {
			mu.Lock()
			defer mu.Unlock()
			into.All.Add(cell, shards.Totals())
			into.East.Add(cell, shards.East)
			into.West.Add(cell, shards.West)
			into.All.AddSignal(key, row.Signal.GetTotals().GetCount(), row.Signal.GetTotals().GetSum())
			into.East.AddSignal(key, row.Signal.GetEast().GetCount(), row.Signal.GetEast().GetSum())
			into.West.AddSignal(key, row.Signal.GetWest().GetCount(), row.Signal.GetWest().GetSum())
		}
	}
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(scanners)
	for i := range uint32(len(status.Ranges)) {
		scans.Go(func() error { return r.scan(ctx, status.Nodes, i, level, add) })
	}
	return scans.Wait()
}

func (r *run) scan(ctx context.Context, nodes []*apiv1.NodeStatus, keyRange uint32, level event.Millis, add func(*apiv1.ScanRangeResponse_Row)) error {
	req, turn := &apiv1.ScanRangeRequest{Range: keyRange, Limit: scanPage, Signals: true}, int(keyRange)
	return operator.Poll(ctx, nil, func() (string, error) {
		turn++
		admin := apiv1connect.NewAdminClient(r.HTTP, nodes[turn%len(nodes)].Url)
		for {
			limited, cancel := context.WithTimeout(ctx, readLimit)
			resp, err := admin.ScanRange(limited, connect.NewRequest(req))
			cancel()
			if err != nil {
				return fmt.Sprintf("scanning range %d: %v", keyRange, err), nil
			}
			if marks := resp.Msg.Watermarks; event.Millis(min(marks.GetEast(), marks.GetWest())) < level {
				return fmt.Sprintf("range %d is still catching up", keyRange), nil
			}
			if len(resp.Msg.Rows) == 0 {
				return "", nil
			}
			for _, row := range resp.Msg.Rows {
				add(row)
				req.After = strconv.FormatUint(row.Cell, 16)
			}
		}
	})
}
