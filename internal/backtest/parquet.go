package backtest

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/connector/export"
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
	Label       string             `parquet:"label,dict"`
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
				int64(p.Published), p.Value.Float(), p.Previous.Float(), p.Demand, p.Supply, p.Receipt.Values(), p.Label})
		}
		_, err := writer.Write(rows)
		return err
	}
	return writer
}

// WriteWindows is WritePrices for OnWindows.
func (b *Backtest) WriteWindows(out io.Writer) io.Closer {
	writer := parquet.NewGenericWriter[export.WindowRow](out, parquetOptions...)
	var rows []export.WindowRow
	b.OnWindows = func(readings []Reading) error {
		rows = rows[:0]
		for i := range readings {
			r := &readings[i]
			cell, product := r.Cell.For(0).String(), b.Cluster.Products.Name(r.Cell.Product())
			for n, w := range r.Windows {
				rows = append(rows, export.WindowRow{Cell: cell, Product: product, WindowEndMs: int64(r.End), Seconds: int32(window.Lengths[n]),
					DriverAvailable: w.ByKind[event.DriverAvailable], DriverBusy: w.ByKind[event.DriverBusy], RideRequest: w.ByKind[event.RideRequest],
					TripCompleted: w.ByKind[event.TripCompleted], FareCents: w.FareCents, Drivers: w.Drivers, Riders: w.Riders,
					FreeDrivers: r.FreeDrivers, Signals: b.signalsIn(r, n)})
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
