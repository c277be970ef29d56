package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	maxDifferences = 1000 // the cells that a Comparison names
	sampleCells    = 1000 // the cells whose windows are compared: one read's worth
	// Ranges are compared in groups of about this many cells, which bounds the memory.
	groupCells = 500_000
	// While a region catches up, the end of the windows may leave a short history. A later one is then taken.
	windowTries = 10
	// Twice the 250 ms by which clocks may differ.
	clockSlack = 500 * time.Millisecond
)

// Windows that ended just now show recent events; older ones get few late
// events, so they hold still and can be compared exactly even for a hot cell.
var windowAges = []time.Duration{2 * time.Second, 2 * time.Minute}

// Comparison says whether the regions agree.
type Comparison struct {
	Agree       bool         `json:"agree"`
	Totals      Tally        `json:"totals"`  // of every cell
	Windows     Tally        `json:"windows"` // of a sample of cells, at each of a few times
	Differences []Difference `json:"differences"`
	// HistoryTooShort says that the cluster keeps no window for long enough to compare it.
	HistoryTooShort bool `json:"history_too_short,omitempty"`

	products event.Products
	signals  event.Signals
}

// Tally counts the outcomes of a comparison.
type Tally struct {
	Equal int `json:"equal"`
	// Bounded ones took events meanwhile, and differ by no more than those.
	Bounded int `json:"bounded"`
	Differ  int `json:"differ"`
}

// Difference is the first counter of a cell in which west lies outside east's values.
type Difference struct {
	Cell       string `json:"cell"`
	Product    string `json:"product,omitempty"`
	Counter    string `json:"counter"`
	EastBefore uint64 `json:"east_before"`
	West       uint64 `json:"west"`
	EastAfter  uint64 `json:"east_after"`
}

// Compare checks that the regions agree, while traffic goes on.
//
// The regions never hold the same events at the same instant, but a cell's
// counter shards only grow, and so do the windows that end at a given second.
// So it reads east, then west once west's watermarks have passed the end of
// that read, then east again in the same way. Each of west's counters must lie
// between east's two, and for a cell that was idle that means equal.
//
// It can't see an error in a busy cell that is smaller than the cell's traffic
// between the reads, one that both regions made, or one in the replica of a
// range that didn't answer. Clocks that are far apart can cause a false alarm.
func (c Cluster) Compare(ctx context.Context, progress Progress) (*Comparison, error) {
	status, err := c[event.East].Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("east: %w", err)
	}
	if len(status.Ranges) == 0 {
		return nil, errors.New("east has no ranges yet; see 'twinsurge status'")
	}
	first, err := scanRange(ctx, c[event.East], 0, 0) // cells are hashed, so the ranges are alike
	if err != nil {
		return nil, fmt.Errorf("reading east: %w", err)
	}
	routes, err := ask(ctx, c[event.East], node.GetRoutes, new(apiv1.GetRoutesRequest))
	if err != nil {
		return nil, fmt.Errorf("east: %w", err)
	}
	result := &Comparison{Differences: []Difference{}, products: routes.Products}
	for _, s := range routes.Signals {
		result.signals = append(result.signals, event.SignalSpec{Name: s.Name})
	}
	var sample []event.Cell
	group, done := max(1, groupCells/(1+len(first))), 0
	for ranges := range slices.Chunk(status.Ranges, group) {
		reads, err := c.sandwich(ctx, scanRanges(ranges))
		if err != nil {
			return nil, err
		}
		reads.judge(result, &result.Totals, result.shardCounter)
		sample = append(sample, reads.sample(max(1, sampleCells*len(ranges)/len(status.Ranges)))...)
		if done += len(ranges); progress != nil {
			progress(fmt.Sprintf("compared %d of %d ranges", done, len(status.Ranges)))
		}
	}
	if err := c.compareWindows(ctx, sample[:min(len(sample), sampleCells)], int(routes.Resolution), result); err != nil && len(result.Differences) == 0 {
		return nil, err // else the totals have answered, and may be why no windows are given
	}
	result.Agree = len(result.Differences) == 0
	return result, nil
}

func (c Cluster) compareWindows(ctx context.Context, cells []event.Cell, resolution int, result *Comparison) error {
	for i, key := range cells {
		cells[i], _ = event.SplitKey(key)
	}
	slices.Sort(cells)
	cells = slices.Compact(cells)
	// Early releases took cells of any resolution. Those keep their totals, but can't be read.
	cells = slices.DeleteFunc(cells, func(cell event.Cell) bool { return cell.Resolution() != resolution })
	if len(cells) == 0 {
		return nil
	}
	for i, age := range windowAges {
		err := c.compareWindowsAt(ctx, age, cells, result)
		if i > 0 && final(err) {
			break // the cluster keeps less history than this
		}
		for try := 1; try < windowTries && expired(err); try++ {
			err = c.compareWindowsAt(ctx, age, cells, result)
		}
		if result.HistoryTooShort = expired(err) && c.historyTooShort(ctx); result.HistoryTooShort {
			break
		} else if expired(err) {
			return fmt.Errorf("the totals agree, but the windows leave the history before both regions can be read; try again when neither lags: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c Cluster) historyTooShort(ctx context.Context) bool {
	current, _ := ask(ctx, c[event.East], node.GetSettings, new(apiv1.GetSettingsRequest))
	history, err := time.ParseDuration(current.GetSettings()["history"])
	return err == nil && history < windowAges[0]+timing.Failover
}

func (c Cluster) compareWindowsAt(ctx context.Context, age time.Duration, cells []event.Cell, result *Comparison) error {
	now, err := c.now(ctx)
	if err != nil {
		return err
	}
	end := (now - age.Milliseconds()) / 1000 * 1000
	reads, err := c.sandwich(ctx, readWindows(cells, result.products, result.signals, end))
	if err == nil {
		reads.judge(result, &result.Windows, func(_ event.Signal, i int) string { return result.windowCounter(i, end) })
	}
	return err
}

// expired reports whether a read was refused for the end of its windows.
func expired(err error) bool { return final(err) && strings.Contains(err.Error(), "window_end_ms") }

// sandwich is a snapshot of west between two of east.
type sandwich struct{ before, west, after snapshot }

func (c Cluster) sandwich(ctx context.Context, read reader) (sandwich, error) {
	var snapshots [3]snapshot
	var upTo int64
	for i, region := range []event.Region{event.East, event.West, event.East} {
		if i > 0 {
			now, err := c.now(ctx)
			if err != nil {
				return sandwich{}, err
			}
			upTo = now + clockSlack.Milliseconds()
		}
		var err error
		if snapshots[i], err = read(ctx, c[region], upTo); err != nil {
			return sandwich{}, fmt.Errorf("reading %s: %w", region, err)
		}
	}
	return sandwich{snapshots[0], snapshots[1], snapshots[2]}, nil
}

// now returns the time by the cluster's clocks. Commit times never go back, so
// after a clock has, they are ahead of it.
func (c Cluster) now(ctx context.Context) (ms int64, _ error) {
	for r, region := range c {
		status, err := region.Status(ctx)
		if err != nil {
			return 0, fmt.Errorf("%s: %w", event.Region(r), err)
		}
		ms = max(ms, status.NowMs)
		for _, s := range status.Shards {
			ms = max(ms, s.ClosedMs)
		}
	}
	return ms, nil
}

func (s sandwich) cells() []event.Cell {
	cells := slices.Concat(slices.Collect(maps.Keys(s.before)), slices.Collect(maps.Keys(s.west)), slices.Collect(maps.Keys(s.after)))
	slices.Sort(cells)
	return slices.Compact(cells)
}

func (s sandwich) judge(result *Comparison, tally *Tally, counter func(event.Signal, int) string) {
	for _, cell := range s.cells() {
		width := max(len(s.before[cell]), len(s.west[cell]), len(s.after[cell]))
		before, west, after := padded(s.before[cell], width), padded(s.west[cell], width), padded(s.after[cell], width)
		switch i := firstOutside(before, west, after); {
		case i >= 0:
			tally.Differ++
			if len(result.Differences) < maxDifferences {
				cell, signal := event.SplitKey(cell)
				result.Differences = append(result.Differences, Difference{cell.String(), result.products.Name(cell.Product()),
					counter(signal, i), before[i], west[i], after[i]})
			}
		case slices.Equal(before, after):
			tally.Equal++
		default:
			tally.Bounded++
		}
	}
}

func padded(counters []uint64, width int) []uint64 {
	return append(counters, make([]uint64, width-len(counters))...)
}

func firstOutside(low, values, high []uint64) int {
	for i, v := range values {
		if v < low[i] || v > high[i] {
			return i
		}
	}
	return -1
}

// sample picks the cells whose totals moved most, which say least about
// themselves, and as many spread evenly over the rest.
func (s sandwich) sample(n int) []event.Cell {
	cells := s.cells()
	if len(cells) <= n {
		return cells
	}
	moved := make(map[event.Cell]uint64, len(cells))
	for _, cell := range cells {
		moved[cell] = events(cell, s.after[cell]) - events(cell, s.before[cell])
	}
	slices.SortStableFunc(cells, func(a, b event.Cell) int { return cmp.Compare(moved[b], moved[a]) })
	picked, rest := slices.Clone(cells[:n/2]), cells[n/2:]
	for i := range n - n/2 {
		picked = append(picked, rest[i*len(rest)/(n-n/2)])
	}
	return picked
}

// events sums the counter shards of a cell or a signal's key, leaving out the fares and values.
func events(key event.Cell, shards []uint64) (sum uint64) {
	_, signal := event.SplitKey(key)
	for i, n := range shards {
		if signal == 0 && i%len(countNames) < event.Kinds || signal != 0 && i%2 == 0 {
			sum += n
		}
	}
	return sum
}
