package backtest

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// Files reads files of events on every core: Parquet by row group, and text by file.
type Files struct {
	Names       []string
	Open        func(name string) (*io.SectionReader, io.Closer, error)
	Mapping     *mapping.Mapping
	Grid        event.Grid
	DeadLetters io.Writer // if set, it takes each misfit as a line of JSON, and the rest count

	// These may be read at any time.
	Done, Misfits atomic.Int64

	writing sync.Mutex // to DeadLetters
}

// portion is as much of a file as one core reads.
type portion struct {
	file    string
	records iter.Seq2[trace.Record, error]
	done    func()
}

// ReadInto adds all the files' events.
func (f *Files) ReadInto(ctx context.Context, events *Events) error {
	if err := f.Mapping.CheckGrid(f.Grid); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	portions := make(chan portion)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			w := events.Writer()
			for p := range portions {
				if err := f.read(ctx, p, w); err != nil {
					return fmt.Errorf("%s: %w", p.file, err)
				}
			}
			return w.Flush()
		})
	}
	group.Go(func() error {
		defer close(portions)
		for _, name := range f.Names {
			if err := f.divide(ctx, name, portions); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// divide passes on a file's portions. The file is closed after the last has been read.
func (f *Files) divide(ctx context.Context, name string, portions chan<- portion) error {
	file, closer, err := f.Open(name)
	if err != nil {
		return err
	}
	all, err := f.portionsOf(file)
	var users atomic.Int64
	done := func() {
		if users.Add(-1) < 0 {
			closer.Close()
			f.Done.Add(1)
		}
	}
	defer done()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	for _, records := range all {
		users.Add(1)
		select {
		case portions <- portion{name, records, done}:
		case <-ctx.Done():
			done()
			return ctx.Err()
		}
	}
	return nil
}

func (f *Files) portionsOf(file *io.SectionReader) (all []iter.Seq2[trace.Record, error], _ error) {
	if !trace.IsParquet(file) {
		content, err := textfile.Unpack(file)
		if err != nil {
			return nil, err
		}
		return append(all, trace.Read(textfile.Decode(content), f.Mapping, f.Grid)), nil
	}
	p, err := trace.OpenParquet(file, f.Mapping)
	if err != nil {
		return nil, err
	}
	for group := range p.Groups() {
		all = append(all, p.Read(group, f.Grid))
	}
	return all, nil
}

func (f *Files) read(ctx context.Context, p portion, w *Writer) error {
	defer p.done()
	read := 0
	for record, err := range p.records {
		if err != nil {
			err = f.setAside(p.file, err)
		} else if record.Source == "" {
			err = w.Add(&record.Event, 0)
		} else {
			key := record.Key()
			err = w.Add(&record.Event, binary.LittleEndian.Uint64(key[:]))
		}
		if read++; err == nil && read%blockEvents == 0 {
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setAside returns an error as it is, unless it is a misfit and there is a place for those.
func (f *Files) setAside(file string, err error) error {
	misfit, ok := err.(*trace.Misfit)
	if !ok || f.DeadLetters == nil {
		return err
	}
	f.Misfits.Add(1)
	f.writing.Lock()
	defer f.writing.Unlock()
	return json.NewEncoder(f.DeadLetters).Encode(struct {
		File string `json:"file"`
		*trace.Misfit
	}{file, misfit})
}
