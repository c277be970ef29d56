package kafka

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/serde"
	"github.com/twinsurge/twinsurge/internal/event"
)

// decoded is what some records make. Each slice is by record.
type decoded struct {
	records []*kgo.Record
	shapes  []column // one for each of the mapping's
	// These are the records' own identities, if the mapping has those.
	sources []string
	seqs    []uint64
	others  []otherName

	sourcesExpected int
}

// otherName is the source that a record has under the other reading, if that is another.
type otherName struct {
	source string
	shared bool // see mapping.Identity.SharesFormerName
}

// column is what one shape makes of some records. An event that comes with an error is what an earlier release may have made of the record.
type column struct {
	events []event.Event
	errs   []error // mapping.ErrSkipped for a record that is meant to make no event
}

// recordsAWorker is enough that a goroutine of their own pays.
const recordsAWorker = 2048

// decode waits for the records' schemas, and then reads the records on every core.
// In the hour that repeats, a record's timestamp decides its time only if byTimestamp is set.
func (s *session) decode(ctx context.Context, records []*kgo.Record, byTimestamp bool) (*decoded, error) {
	if err := s.awaitSchemas(ctx, records); err != nil {
		return nil, err
	}
	d := s.decoder.decode(records, s.Cluster.Grid(), byTimestamp)
	if !d.anyUndeclared() {
		return d, nil
	}
	grid, err := s.Cluster.FreshGrid(ctx) // the product or signal may have been added a moment ago
	if err != nil {
		return nil, err
	}
	return s.decoder.decode(records, grid, byTimestamp), nil
}

func (d *decoded) anyUndeclared() bool {
	return slices.ContainsFunc(d.shapes, func(c column) bool {
		return slices.ContainsFunc(c.errs, func(err error) bool { return err != nil && errors.Is(err, event.ErrUndeclared) })
	})
}

func (s *session) awaitSchemas(ctx context.Context, records []*kgo.Record) error {
	for {
		err := s.decoder.fetchSchemas(ctx, records)
		if err == nil || ctx.Err() != nil || errors.Is(err, serde.ErrRefused) {
			return err
		}
		s.Logger.Warn("waiting for the schema registry", "error", err)
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
}

func (d *decoder) decode(records []*kgo.Record, grid event.Grid, byTimestamp bool) *decoded {
	out := &decoded{records: records}
	for range d.Shapes {
		out.shapes = append(out.shapes, column{make([]event.Event, len(records)), make([]error, len(records))})
	}
	if d.Identity != nil {
		out.sources = make([]string, len(records))
		out.others = make([]otherName, len(records))
		out.seqs = make([]uint64, len(records))
	}
	if d.Identity != nil && d.Identity.ID != nil {
		out.sourcesExpected = len(records)
	}
	var working sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), 1+len(records)/recordsAWorker)
	for n := range workers {
		working.Go(func() {
			w := worker{decoder: d, out: out, grid: grid, byTimestamp: byTimestamp, values: d.NewRecord(), interned: map[string]string{}}
			for i := n * len(records) / workers; i < (n+1)*len(records)/workers; i++ {
				if err := w.decodeRecord(i); err != nil {
					for _, c := range out.shapes {
						c.errs[i] = err
					}
				}
			}
		})
	}
	working.Wait()
	return out
}

// worker decodes some of the records of one decoded.
type worker struct {
	*decoder
	out         *decoded
	grid        event.Grid
	byTimestamp bool

	values   mapping.Record
	source   []byte
	interned map[string]string
}

// decodeRecord returns an error if the record can make no event in any shape.
func (w *worker) decodeRecord(i int) (err error) {
	r := w.out.records[i]
	switch {
	case r.Value == nil || r.Attrs.IsControl(): // a tombstone, or a transaction's marker
		return mapping.ErrSkipped
	case w.isEvent(r):
		w.out.shapes[0].events[i], err = w.format.decodeEvent(r.Value, w.grid)
		return w.explain(r, err)
	}
	doubt := w.read(r, w.values)
	if doubt != nil && !mapping.IsDoubt(doubt) {
		return w.explain(r, doubt)
	}
	var written time.Time
	if w.byTimestamp {
		written = r.Timestamp
	}
	unnamed := w.identify(i)
	for n, shape := range w.Shapes {
		e := &w.out.shapes[n].events[i]
		err := shape.Fill(e, w.values, &w.grid, written)
		if err == nil {
			err = e.Check(w.grid) // or it would fail its whole run before it is sent
		}
		if err != nil || doubt != nil || unnamed != nil {
			w.out.shapes[n].errs[i] = mapping.Gravest(doubt, err, unnamed)
		}
	}
	return nil
}

func (w *worker) identify(i int) (err error) {
	if w.Identity == nil {
		return nil
	}
	w.source, w.out.seqs[i], err = w.Identity.Of(w.values, w.source)
	source, known := w.interned[string(w.source)]
	if !known {
		source = string(w.source)
		if w.Identity.ID == nil {
			w.interned[source] = source
		}
	}
	w.out.sources[i] = source
	if err == nil && !w.Identity.SpeltAlike(w.values) {
		if w.source = w.Identity.OtherSource(w.values, w.source); string(w.source) != source {
			w.out.others[i] = otherName{string(w.source), w.Identity.SharesFormerName(w.values)}
		}
	}
	return err
}

// explain adds the likely cause to the error for a value that can't be read at all.
func (d *decoder) explain(r *kgo.Record, err error) error {
	if err != nil && d.value.registry == nil {
		if _, _, framed := serde.Unframe(r.Value, nil); framed {
			return fmt.Errorf("%w; the value seems to have a schema registry's framing, which needs --schema-registry", err)
		}
	}
	return err
}
