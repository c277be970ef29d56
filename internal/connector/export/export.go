// Package export writes the history of prices, or the cells' windows, as Parquet. It uses only the public API.
package export

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

const (
	rangesAtOnce = 4
	rowsPerGroup = 1 << 20
	pageTimeout  = time.Minute
	rangeTimeout = 2 * time.Minute // for one end of the windows
	// With the default lease, a publication is committed within this time of its published_ms. An older node doesn't say.
	commitMs = 4000
	// A watermark that is this old isn't waited for.
	partialAge = 2 * time.Second
)

// row is one publication, under the API's names.
type row struct {
	Cell          string             `parquet:"cell,dict"`
	Product       string             `parquet:"product,dict"`
	PublishedMs   int64              `parquet:"published_ms,delta"`
	Multiplier    float64            `parquet:"multiplier,dict"`
	Previous      float64            `parquet:"previous,dict"`
	Demand        uint64             `parquet:"demand"`
	Supply        uint64             `parquet:"supply"`
	Epoch         uint64             `parquet:"epoch,dict"`
	Version       uint64             `parquet:"version"`
	OwnerRegion   string             `parquet:"owner_region,dict"`
	OwnerNode     string             `parquet:"owner_node,dict"`
	WatermarkMs   int64              `parquet:"watermark_ms,delta"`
	Partial       bool               `parquet:"partial"`
	PolicyVersion uint64             `parquet:"policy_version,dict"`
	Cap           string             `parquet:"cap,optional,dict"`
	Inputs        map[string]float64 `parquet:"inputs"`
	ReaffirmedMs  int64              `parquet:"reaffirmed_ms,optional"`
	Label         string             `parquet:"label,dict"`
}

func rowOf(m *apiv1.Multiplier) row {
	return row{m.Cell, m.Product, m.PublishedMs, m.Multiplier, m.Previous, m.Demand, m.Supply, m.Epoch, m.Version,
		m.OwnerRegion, m.OwnerNode, m.WatermarkMs, m.Partial, m.PolicyVersion, m.Cap, m.Inputs, m.GetReaffirmedMs(), m.Label}
}

// Export is the publications from one time to another, both included.
type Export struct {
	Cluster  *client.Client
	From, To client.Millis // with no From, all that is kept
	Zone     client.Cell   // or 0 for all
	// OnProgress is called after each page, one call at a time.
	OnProgress func(Progress)

	mu       sync.Mutex
	writer   *parquet.GenericWriter[row]
	progress Progress
}

// Progress says how far an Export has come, and at its end what it may lack.
type Progress struct {
	Ranges, RangesDone int
	Rows               int64
	// Expired is the time before which some of what was asked for is gone, or zero.
	Expired client.Millis
	// Partial says that the cluster may still be missing some of the span, as in a cut.
	Partial bool
	// Gaps are the declared gaps that overlap the span. Publications that were committed in them may be missing.
	Gaps gaps.List
}

// Write writes one Parquet file. Its rows are in no order.
func (e *Export) Write(ctx context.Context, out io.Writer) (Progress, error) {
	e.writer = parquet.NewGenericWriter[row](out, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
	e.progress = Progress{Ranges: e.Cluster.Ranges()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangesAtOnce)
	for r := range uint32(e.progress.Ranges) {
		group.Go(func() error { return e.copyRange(ctx, r) })
	}
	if err := group.Wait(); err != nil {
		return e.progress, err
	}
	return e.progress, e.writer.Close()
}

func (e *Export) copyRange(ctx context.Context, r uint32) error {
	for cursor, done := "", false; !done; {
		req := &apiv1.ScanHistoryRequest{Range: r, Cursor: cursor, FromMs: int64(e.From), ToMs: int64(e.To)}
		if e.Zone != 0 {
			req.Zone = e.Zone.String()
		}
		asking, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := e.Cluster.ScanHistory(asking, req)
		if cancel(); err != nil {
			return err
		}
		complete := cmp.Or(page.FinalMs, page.WatermarkMs-commitMs) >= int64(e.To)
		cursor, done = page.Cursor, !page.More && (complete || time.Since(time.UnixMilli(page.WatermarkMs)) > partialAge)
		if err := e.add(page, done, complete); err != nil {
			return err
		}
		if !done && !page.More {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func (e *Export) add(page *apiv1.ScanHistoryResponse, done, complete bool) error {
	rows := make([]row, 0, len(page.Records))
	for _, r := range page.Records {
		if !r.Restated || r.Multiplier.ReaffirmedMs != nil { // else the publication itself is there too, and nothing has overruled it
			rows = append(rows, rowOf(r.Multiplier))
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	_, err := e.writer.Write(rows)
	p := &e.progress
	if p.Rows += int64(len(rows)); done {
		p.RangesDone, p.Partial = p.RangesDone+1, p.Partial || !complete
	}
	if e.From != 0 && int64(e.From) < page.FromMs {
		p.Expired = max(p.Expired, client.Millis(page.FromMs))
	}
	for _, gap := range gaps.Since(page.Gaps, e.From) {
		if gap.AfterMs < int64(e.To)+commitMs {
			p.Gaps = gaps.Union(p.Gaps, gaps.List{gap})
		}
	}
	e.OnProgress(*p)
	return err
}
