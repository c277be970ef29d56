package replica

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// shelf is a disk of a few pieces.
type shelf [][]byte

func (s *shelf) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader((*s)[id[0]]) }

func (s *shelf) put(data []byte) (window.PieceID, error) {
	*s = append(*s, bytes.Clone(data))
	return window.PieceID{byte(len(*s) - 1)}, nil
}

// The lock is let go within a large frame, but a cut must not get in there.
func TestACutHoldsWholeFrames(t *testing.T) {
	const frames, each = 10, 50 * sliceEvents
	frame := [][]event.Event{slices.Repeat([]event.Event{{Time: actortest.Epoch, Cell: stadium, Kind: event.DriverBusy}}, each)}
	windows, _ := window.Load(nil, new(shelf), window.Spans{History: 60}, func() {})
	r := &running{cluster: new(settings.Default()), windows: windows, prices: noPrices{}, at: make([]feed.Position, 1), integrity: make([]feed.Integrity, 1), tentative: make([]bool, 1)}
	defer r.stop()
	var feeder sync.WaitGroup
	defer feeder.Wait()
	feeder.Go(func() {
		for n := range event.Millis(frames) {
			r.apply(&feed.Frame{Through: feed.Position{Closed: actortest.Epoch, TwinClosed: n + 1}}, &feed.Part{Events: frame})
		}
	})
	for applied := uint64(0); applied < frames; {
		c, disk := r.Cut(&checkpoint.Manifest{At: make(checkpoint.Positions, len(r.at))}), new(shelf)
		applied = uint64(c.At()[0].TwinClosed)
		pieces, err := c.Encode(disk.put)
		if c.End(false); err != nil {
			t.Fatal(err)
		}
		loaded, err := window.Load(pieces, disk, window.Spans{History: 60}, func() {})
		if err != nil {
			t.Fatal(err)
		}
		var got window.Reading
		if finish := loaded.Read(stadium, actortest.Epoch.Second()+1, &got); finish != nil {
			err = finish()
		}
		loaded.Close()
		if total := got.Shards.Totals().ByKind[event.DriverBusy]; err != nil || total != applied*each {
			t.Fatalf("a cut after %d frames of %d events holds %d: %v", applied, each, total, err)
		}
	}
}
