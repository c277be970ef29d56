package trace

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// runEntries is how many entries are in memory at once.
const runEntries = 1 << 16

// schedule gives out the entries of an unsorted file as they fall due. It is an external sort whose runs are never
// merged: each is a stretch of the file, so the entries of one that are due together can go back into the file's
// order, and share batches. A replay that falls behind therefore sends larger batches, and catches up.
type schedule struct {
	spool Spool
	size  int64
	runs  []*run // none is used up
}

// run reads a stretch of the file's entries in order of time.
type run struct {
	head entry
	rest *bufio.Reader
}

func newSchedule(ctx context.Context, entries iter.Seq2[entry, error]) (*schedule, error) {
	s := new(schedule)
	if err := s.fill(ctx, entries); err != nil {
		s.spool.Close()
		return nil, err
	}
	return s, nil
}

func (s *schedule) fill(ctx context.Context, entries iter.Seq2[entry, error]) error {
	var stretch []entry
	for e, err := range entries {
		if err != nil {
			return err
		}
		if stretch = append(stretch, e); len(stretch) == runEntries {
			if err := cmp.Or(s.addRun(stretch), ctx.Err()); err != nil {
				return err
			}
			stretch = stretch[:0]
		}
	}
	return s.addRun(stretch)
}

func (s *schedule) addRun(stretch []entry) error {
	if len(stretch) == 0 {
		return nil
	}
	slices.SortFunc(stretch, func(a, b entry) int { return cmp.Compare(a.Time, b.Time) })
	packed := make([]byte, 0, len(stretch)*entryBytes)
	for i := range stretch {
		packed = stretch[i].pack(packed)
	}
	if _, err := s.spool.Write(packed); err != nil {
		return err
	}
	r := &run{rest: bufio.NewReader(io.NewSectionReader(&s.spool, s.size, int64(len(packed))))}
	s.size += int64(len(packed))
	s.runs = append(s.runs, r)
	return r.advance()
}

// entries yields every entry, and can be used once. In each round it yields those up to the time
// that due returns, or the earliest if there are none; the caller waits for any that is early.
func (s *schedule) entries(due func() event.Millis) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		var taken []entry
		for len(s.runs) > 0 {
			next := slices.MinFunc(s.runs, func(a, b *run) int { return cmp.Compare(a.head.Time, b.head.Time) }).head.Time
			for _, r := range s.runs {
				taken = taken[:0]
				for through := max(next, due()); r.rest != nil && r.head.Time <= through; {
					taken = append(taken, r.head)
					if err := r.advance(); err != nil {
						yield(entry{}, err)
						return
					}
				}
				slices.SortFunc(taken, func(a, b entry) int { return cmp.Compare(a.Place, b.Place) })
				for _, e := range taken {
					if !yield(e, nil) {
						return
					}
				}
			}
			s.runs = slices.DeleteFunc(s.runs, func(r *run) bool { return r.rest == nil })
		}
	}
}

// advance reads the next head, or sets rest to nil if there is none.
func (r *run) advance() error {
	packed, err := r.rest.Peek(entryBytes)
	if err == io.EOF {
		r.rest = nil
		return nil
	} else if err != nil {
		return err
	}
	r.head.unpack(packed)
	_, err = r.rest.Discard(entryBytes)
	return err
}

const entryBytes = 6*8 + 4 + 2

func (e *entry) pack(b []byte) []byte {
	for _, word := range [...]uint64{uint64(e.Time), uint64(e.Cell), e.Actor, uint64(e.Line), e.Place, e.ordinal} {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	b = binary.LittleEndian.AppendUint32(b, e.FareCents)
	if e.Doubted {
		return append(b, byte(e.Kind), 1)
	}
	return append(b, byte(e.Kind), 0)
}

func (e *entry) unpack(b []byte) {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	e.Time = event.Millis(word(0))
	e.Cell = event.Cell(word(1))
	e.Actor = word(2)
	e.Line = int(word(3))
	e.Place = word(4)
	e.ordinal = word(5)
	e.FareCents = binary.LittleEndian.Uint32(b[48:])
	e.Kind = event.Kind(b[52])
	e.Doubted = b[53] == 1
}
