package window_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// pieceStore keeps every piece that it was given.
type pieceStore [][]byte

func (s *pieceStore) Piece(id window.PieceID) io.ReaderAt {
	return bytes.NewReader((*s)[int(id[0])<<8|int(id[1])])
}

func (s *pieceStore) put(data []byte) (window.PieceID, error) {
	*s = append(*s, bytes.Clone(data))
	return window.PieceID{byte((len(*s) - 1) >> 8), byte(len(*s) - 1)}, nil
}

// The model's few events never fill a second's list, a block of a layer or a part of a roster. These do, for longer than the longest window.
func TestEveryShapeOfTrafficEqualsBruteForce(t *testing.T) {
	const start, seconds = event.Second(1_798_761_600), 1000
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.crowd /= 500
			traffic, byCell := newSeededTraffic(s, 0.0004, 1), map[event.Cell][]event.Event{}
			var store pieceStore
			var checkpoint []window.Piece
			var unsaved []event.Event
			load := func() *window.Range {
				r, err := window.Load(checkpoint, &store, window.Spans{History: 900}, func() {})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(r.Close)
				r.Apply(unsaved)
				return r
			}
			r := load()
			var standby *window.Range // passive from the first checkpoint until takeover, and from then on checked too
			const takeover = start + seconds - 50
			for now := start; now < start+seconds; now++ {
				if now%237 == 0 {
					r = load()
				}
				r.Advance(now, now)
				from := len(unsaved)
				for range traffic.rate + traffic.crowd {
					e := traffic.next(now.Millis() + 500)
					unsaved, byCell[e.Cell] = append(unsaved, e), append(byCell[e.Cell], e)
				}
				for part := range slices.Chunk(unsaved[from:], 300) {
					r.Apply(part)
				}
				copies := []*window.Range{r}
				if now == takeover {
					standby.Apply(unsaved[:from])
				}
				if now >= takeover {
					standby.Advance(now, now)
					standby.Apply(unsaved[from:])
					copies = append(copies, standby)
				}
				if now%15 == 0 {
					cut := r.Cut()
					checkpoint, _ = cut.Encode(store.put)
					r.Saved(cut)
					if unsaved = unsaved[:0]; standby == nil {
						standby = load()
					} else if now < takeover {
						if err := standby.Extend(checkpoint, func() {}); err != nil {
							t.Fatal(err)
						}
					}
				}
				if now%97 != 0 && now != start+seconds-1 {
					continue
				}
				for _, n := range []uint32{3, 40, 41, 700, uint32(now) % 1000, uint32(traffic.cells)} {
					for _, end := range []event.Second{now + 1, now, now + 3, now - 40} {
						want := window.BruteForce(byCell[cellID(n)], cellID(n), end)
						for i, r := range copies {
							var got window.Reading
							if finish := r.Read(cellID(n), end, &got); finish != nil {
								if err := finish(); err != nil {
									t.Fatal(err)
								}
							}
							if got != want {
								t.Fatalf("after %d s, copy %d of cell %d at present%+d:\n got %+v\nwant %+v", now-start, i, n, end-now, got, want)
							}
						}
					}
				}
			}
		})
	}
}
