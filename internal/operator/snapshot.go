package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	scanPage     = 10_000
	scansAtOnce  = 16
	catchUpLimit = 30 * time.Second
	// A node may take 20 s to recount the past windows of a crowd.
	recountTimeout = 21 * time.Second
)

// snapshot holds counters that only grow. A cell that is left out has zeros.
type snapshot map[event.Cell][]uint64

// reader takes a snapshot that holds all that was committed up to a time.
type reader func(ctx context.Context, r Region, upToMs int64) (snapshot, error)

var (
	shardNames    = []string{"east", "west", "both"}
	windowSeconds = []int{60, 300, 900}
	countNames    = []string{"driver_available", "driver_busy", "ride_request", "trip_completed", "fare_cents"}
	windowNames   = append(slices.Clone(countNames), "drivers", "riders")
)

func appendCounts(to []uint64, all ...*apiv1.Counts) []uint64 {
	to = slices.Grow(to, len(all)*len(countNames))
	for _, c := range all {
		to = append(to, c.GetDriverAvailable(), c.GetDriverBusy(), c.GetRideRequest(), c.GetTripCompleted(), c.GetFareCents())
	}
	return to
}

func (c *Comparison) shardCounter(signal event.Signal, i int) string {
	if signal != 0 {
		return c.signals.Name(signal) + "." + shardNames[i/2] + "." + signalCounterNames[i%2]
	}
	return "shards." + shardNames[i/len(countNames)] + "." + countNames[i%len(countNames)]
}

func (c *Comparison) windowCounter(i int, endMs int64) string {
	if i >= len(windowSeconds)*len(windowNames) {
		i -= len(windowSeconds) * len(windowNames)
		window := i / len(signalCounterNames)
		return fmt.Sprintf("%s.%s in the %d s before %d", c.signals[window/len(windowSeconds)].Name, signalCounterNames[i%len(signalCounterNames)], windowSeconds[window%len(windowSeconds)], endMs)
	}
	return fmt.Sprintf("%s in the %d s before %d", windowNames[i%len(windowNames)], windowSeconds[i/len(windowNames)], endMs)
}

func scanRanges(ranges []*apiv1.RangeStatus) reader {
	return func(ctx context.Context, r Region, upToMs int64) (snapshot, error) {
		parts := make([]snapshot, len(ranges))
		scans, ctx := errgroup.WithContext(ctx)
		scans.SetLimit(scansAtOnce)
		for i, which := range ranges {
			scans.Go(func() (err error) {
				parts[i], err = scanRange(ctx, r, which.Range, upToMs)
				return err
			})
		}
		all, err := make(snapshot), scans.Wait()
		for _, part := range parts {
			maps.Copy(all, part)
		}
		return all, err
	}
}

// scanRange checks the watermarks of each page, since each may come from another replica.
func scanRange(ctx context.Context, r Region, which uint32, upToMs int64) (snapshot, error) {
	cells := make(snapshot)
	for after := ""; ; {
		page, err := caughtUp(ctx, callTimeout, r, node.ScanRange, &apiv1.ScanRangeRequest{Range: which, After: after, Limit: scanPage, Signals: true}, upToMs,
			func(page *apiv1.ScanRangeResponse) int64 {
				return max(page.ReadThroughMs, min(page.Watermarks.GetEast(), page.Watermarks.GetWest())) // an older node gives only those
			})
		if err != nil || len(page.Rows) == 0 {
			return cells, err
		}
		for _, row := range page.Rows {
			if row.Signal != nil {
				cells[event.Cell(row.Cell)] = signalShards(row.Signal)
			} else {
				cells[event.Cell(row.Cell)] = appendCounts(nil, row.Shards.GetEast(), row.Shards.GetWest(), row.Shards.GetBoth())
			}
		}
		after = strconv.FormatUint(page.Rows[len(page.Rows)-1].Cell, 16)
	}
}

func readWindows(cells []event.Cell, products event.Products, signals event.Signals, endMs int64) reader {
	return func(ctx context.Context, r Region, upToMs int64) (snapshot, error) {
		request := &apiv1.ReadCellsRequest{WindowEndMs: endMs, MinWatermarkMs: upToMs}
		for _, cell := range cells {
			request.Cells, request.Products = append(request.Cells, cell.String()), append(request.Products, products.Name(cell.Product()))
		}
		response, err := caughtUp(ctx, recountTimeout, r, node.ReadCells, request, upToMs, func(response *apiv1.ReadCellsResponse) int64 {
			least := upToMs
			for _, cell := range response.Cells {
				least = min(least, cell.WatermarkMs)
			}
			return least
		})
		if err != nil {
			return nil, err
		}
		if len(response.Cells) != len(cells) {
			return nil, fmt.Errorf("asked for %d cells and got %d", len(cells), len(response.Cells))
		}
		windows := make(snapshot)
		for i, cell := range cells {
			for _, w := range response.Cells[i].Windows {
				windows[cell] = append(appendCounts(windows[cell], w.Counts), w.Drivers, w.Riders)
			}
			for _, signal := range signals {
				windows[cell] = appendSignalWindows(windows[cell], response.Cells[i], signal.Name)
			}
		}
		return windows, nil
	}
}

// caughtUp repeats a read until its watermark has reached upToMs. The timeout is for each call.
func caughtUp[Request, Response any](ctx context.Context, timeout time.Duration, r Region, call method[Request, Response], request *Request,
	upToMs int64, watermark func(*Response) int64) (response *Response, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, catchUpLimit, errors.New("the regions can't be compared in a cut, or while one is far behind"))
	defer cancel()
	err = Poll(ctx, nil, func() (string, error) {
		if response, err = askWithin(ctx, timeout, r, call, request); err != nil {
			return setback(err)
		}
		if behind := upToMs - watermark(response); behind > 0 {
			return fmt.Sprintf("its watermark is %d ms short", behind), nil
		}
		return "", nil
	})
	return response, err
}
