package backtest

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

var parquetOptions = []parquet.WriterOption{parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(1 << 20)}

// priceRow has the columns of the history's export that don't depend on a cluster.
type priceRow struct {
	Policy      string             `parquet:"policy,dict"`
	Cell        string             `parquet:"cell,dict"`
	Product     string             `parquet:"product,dict"`
	PublishedMs int64              `parquet:"published_ms,delta"`
	Multiplier  float64            `parquet:"multiplier,dict"`
	Previous    float64            `parquet:"previous,dict"`
	Demand      uint64             `parquet:"demand"`
	Supply      uint64             `parquet:"supply"`
	Inputs      map[string]float64 `parquet:"inputs"`
}

// WritePrices sets OnPrices to write one Parquet file, which is whole once the result is closed.
func (b *Backtest) WritePrices(out io.Writer) io.Closer {
	writer := parquet.NewGenericWriter[priceRow](out, parquetOptions...)
	var rows []priceRow
	b.OnPrices = func(published []Publication) error {
		rows = rows[:0]
		for i := range published {
			p := &published[i]
			rows = append(rows, priceRow{b.Policies[p.Of].Name, p.Cell.For(0).String(), b.Cluster.Products.Name(p.Cell.Product()),
				int64(p.Published), p.Value.Float(), p.Previous.Float(), p.Demand, p.Supply, p.Receipt.Values()})
		}
		_, err := writer.Write(rows)
		return err
	}
	return writer
}

// windowRow is one of a cell's windows, under the API's names.
type windowRow struct {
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

	Signals map[string]int64 `parquet:"signals"`
}

// WriteWindows is WritePrices for OnWindows.
func (b *Backtest) WriteWindows(out io.Writer) io.Closer {
	writer := parquet.NewGenericWriter[windowRow](out, parquetOptions...)
	var rows []windowRow
	b.OnWindows = func(readings []Reading) error {
		rows = rows[:0]
		for i := range readings {
			r := &readings[i]
			cell, product := r.Cell.For(0).String(), b.Cluster.Products.Name(r.Cell.Product())
			for n, w := range r.Windows {
				rows = append(rows, windowRow{cell, product, int64(r.End), int32(window.Lengths[n]), w.ByKind[event.DriverAvailable], w.ByKind[event.DriverBusy],
					w.ByKind[event.RideRequest], w.ByKind[event.TripCompleted], w.FareCents, w.Drivers, w.Riders, r.FreeDrivers, b.signalsIn(r, n)})
			}
		}
		_, err := writer.Write(rows)
		return err
	}
	return writer
}

// signalsIn returns what is kept of the signals that aren't all zero in one window, under names such as eta_sum.
func (b *Backtest) signalsIn(r *Reading, n int) (values map[string]int64) {
	for signal := range r.Signals.All {
		w, spec := signal.Windows[n], b.Cluster.Signals[signal.Signal-1]
		if w == (window.SignalWindow{}) {
			continue
		} else if values == nil {
			values = map[string]int64{}
		}
		for keep, value := range map[event.Keep]int64{event.KeepCount: w.Count, event.KeepSum: w.Sum, event.KeepDistinct: w.Distinct, event.KeepLast: w.Last} {
			if spec.Keep.Has(keep) {
				values[spec.Name+"_"+keep.String()] = value
			}
		}
	}
	return values
}
