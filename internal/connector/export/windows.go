package export

import (
	"context"
	"io"
	"sync"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

// WindowRow is one of a cell's windows, under the API's names. A backtest writes the same rows.
type WindowRow struct {
	Cell            string `parquet:"cell,dict"`
	Product         string `parquet:"product,dict"`
	WindowEndMs     int64  `parquet:"window_end_ms,delta"`
	Seconds         int32  `parquet:"seconds,dict"`
	DriverAvailable uint64 `parquet:"driver_available"`
	DriverBusy      uint64 `parquet:"driver_busy"`
	RideRequest     uint64 `parquet:"ride_request"`
	TripCompleted   uint64 `parquet:"trip_completed"`
	FareCents       uint64 `parquet:"fare_cents"`
	Drivers         uint64 `parquet:"drivers"`
	Riders          uint64 `parquet:"riders"`
	FreeDrivers     uint64 `parquet:"free_drivers"`

	// Signals has what is kept of each signal that isn't all zero in the window, under names such as eta_sum.
	Signals map[string]int64 `parquet:"signals"`
}

func appendWindowRows(rows []WindowRow, cell *apiv1.Cell) []WindowRow {
	for _, w := range cell.Windows {
		c := w.Counts
		rows = append(rows, WindowRow{cell.Cell, cell.Product, cell.WindowEndMs, int32(w.Seconds), c.GetDriverAvailable(), c.GetDriverBusy(),
			c.GetRideRequest(), c.GetTripCompleted(), c.GetFareCents(), w.Drivers, w.Riders, cell.GetFreeDrivers(), signalValues(w.Signals)})
	}
	return rows
}

func signalValues(signals map[string]*apiv1.SignalWindow) (values map[string]int64) {
	for name, s := range signals {
		if s.GetCount() == 0 && s.GetSum() == 0 && s.GetDistinct() == 0 && s.GetLast() == 0 {
			continue
		} else if values == nil {
			values = map[string]int64{}
		}
		putKept(values, name+"_count", s.Count)
		putKept(values, name+"_sum", s.Sum)
		putKept(values, name+"_distinct", s.Distinct)
		putKept(values, name+"_last", s.Last)
	}
	return values
}

func putKept[N uint64 | int64 | int32](values map[string]int64, name string, value *N) {
	if value != nil {
		values[name] = int64(*value)
	}
}

// Windows is the windows of every cell and product that has an event in one, at each of some ends.
type Windows struct {
	Cluster *client.Client
	Ends    []client.Millis // whole seconds, the oldest first, since those expire first
	Areas   []client.Area   // none for everywhere
	// OnProgress is called after each page, one call at a time. A range counts once for each end and product.
	OnProgress func(Progress)

	mu       sync.Mutex
	writer   *parquet.GenericWriter[WindowRow]
	progress Progress
}

// Write writes one Parquet file. Its rows are in no order.
func (w *Windows) Write(ctx context.Context, out io.Writer) (Progress, error) {
	w.writer = parquet.NewGenericWriter[WindowRow](out, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
	products := len(w.Cluster.Grid().Products) + 1
	w.progress = Progress{Ranges: w.Cluster.Ranges() * products * len(w.Ends)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangesAtOnce)
	for _, end := range w.Ends {
		for product := range client.Product(products) {
			for r := range uint32(w.Cluster.Ranges()) {
				group.Go(func() error { return w.copyRange(ctx, r, product, end) })
			}
		}
	}
	if err := group.Wait(); err != nil {
		return w.progress, err
	}
	return w.progress, w.writer.Close()
}

func (w *Windows) copyRange(ctx context.Context, r uint32, product client.Product, end client.Millis) error {
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	var rows []WindowRow
	for page, err := range w.Cluster.RangeCells(ctx, r, w.Areas, product, w.readOptions(end)) {
		if err != nil {
			return err
		}
		rows = rows[:0]
		for _, cell := range page.Cells {
			rows = appendWindowRows(rows, cell)
		}
		if err := w.add(page, rows); err != nil {
			return err
		}
	}
	return nil
}

// readOptions stops waiting for the other region once one wait has failed, since in a cut every range would wait at every end.
func (w *Windows) readOptions(end client.Millis) client.ReadOptions {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.progress.Partial {
		return client.ReadOptions{WindowEnd: end}
	}
	return client.ReadOptions{WindowEnd: end, MinWatermark: end}
}

func (w *Windows) add(page *apiv1.ListCellsResponse, rows []WindowRow) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := w.writer.Write(rows)
	p := &w.progress
	if p.Rows += int64(len(rows)); page.Next == "" {
		p.RangesDone++
	}
	p.Partial = p.Partial || page.WatermarkMs < page.WindowEndMs
	p.Gaps = gaps.Union(p.Gaps, page.Gaps)
	w.OnProgress(*p)
	return err
}
