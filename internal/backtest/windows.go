package backtest

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// saveAt is how much memory a range's unsaved events may take.
const saveAt = 8 << 20

// windows is a range whose checkpoint is kept in memory. A range lets go of its events only once those are in a checkpoint.
type windows struct {
	*window.Range
	pieces map[window.PieceID][]byte
	made   uint64 // pieces so far
}

func newWindows(cluster *settings.Cluster) (_ *windows, err error) {
	w := &windows{pieces: map[window.PieceID][]byte{}}
	w.Range, err = window.Load(nil, w, window.Spans{PingLife: event.Second(cluster.PingLife / time.Second)}, func() {})
	if err == nil {
		w.SetSignals(cluster.Signals)
	}
	return w, err
}

// Piece implements window.Disk.
func (w *windows) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(w.pieces[id]) }

func (w *windows) save() error {
	cut := w.Cut()
	checkpoint, err := cut.Encode(func(piece []byte) (id window.PieceID, _ error) {
		w.made++
		binary.LittleEndian.PutUint64(id[:], w.made)
		w.pieces[id] = bytes.Clone(piece)
		return id, nil
	})
	if err != nil {
		return err
	}
	w.Saved(cut)
	maps.DeleteFunc(w.pieces, func(id window.PieceID, _ []byte) bool {
		return !slices.ContainsFunc(checkpoint, func(p window.Piece) bool { return p.ID == id })
	})
	return nil
}

// appendReadings adds those of the cells that have any event in a window.
func (w *windows) appendReadings(readings []Reading, end event.Millis) ([]Reading, error) {
	cells := w.Cells()
	for i, key := range cells {
		cells[i], _ = event.SplitKey(key)
	}
	slices.Sort(cells)
	for _, cell := range slices.Compact(cells) {
		readings = append(readings, Reading{Cell: cell, End: end})
		r := &readings[len(readings)-1]
		if finish := w.Read(cell, end.Second(), &r.Reading); finish != nil {
			if err := finish(); err != nil {
				return nil, err
			}
		}
		if r.empty() {
			readings = readings[:len(readings)-1]
		}
	}
	return readings, nil
}

func (r *Reading) empty() bool {
	const longest = len(window.Lengths) - 1
	for signal := range r.Signals.All {
		if signal.Windows[longest] != (window.SignalWindow{}) {
			return false
		}
	}
	return r.Windows[longest] == window.Window{}
}
