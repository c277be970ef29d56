package replica

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// A range's windows can't be saved while it follows a log that may yet be replaced, which can last for a whole cut.
// Its prices come from one log alone, which may lose them meanwhile. So the prices are still saved, beside the windows
// and the positions of the last checkpoint. Position.Foreseen says how far they go, and a replay passes over their steps.

// notePrices keeps pricesAt at a position of an admitted life that accounts for every step in the Prices, or else zero.
func (r *running) notePrices(frame *feed.Frame, part *feed.Part) {
	switch at := r.at[frame.Shard]; {
	case frame.Shard != r.leaseShard():
	case !frame.Dated && !at.PastHole && !at.Missed:
		r.pricesAt = at
	case len(part.Steps) > 0:
		r.pricesAt = feed.Position{}
	}
}

// Cut implements checkpoint.Live.
func (r *running) Cut(last *checkpoint.Manifest) checkpoint.Cut {
	r.feeding.Lock()
	defer r.feeding.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := last.At[r.leaseShard()]
	switch {
	case r.stopped:
	case !r.isTentative() && (!r.followsDormant() || r.mustSave):
		c := r.cutPrices(r.at, 0)
		c.windows = r.windows.Cut()
		return c
	case r.pricesAt.Incarnation == saved.Incarnation && r.pricesAt.Closed > max(saved.Closed, saved.Foreseen):
		c := r.cutPrices(last.At, r.pricesAt.Closed)
		c.savedWindows, _ = splitPieces(last.Pieces)
		return c
	}
	return nil
}

// cutPrices needs both locks. The feed has given the Prices no step after the positions, or else none after through.
func (r *running) cutPrices(at checkpoint.Positions, through event.Millis) *cut {
	at = slices.Clone(at)
	if leased, foreseen := &at[r.leaseShard()], max(through, r.prices.Foreseen()); foreseen > leased.Closed {
		leased.Foreseen = foreseen
	}
	return &cut{prices: r.prices.Cut(r.leastMark()), of: r, at: at}
}

type cut struct {
	windows      *window.Cut // nil if savedWindows stand in
	savedWindows []window.Piece
	prices       PricesCut
	of           *running
	at           checkpoint.Positions
}

func (c *cut) At() checkpoint.Positions { return c.at }

func (c *cut) Encode(put func([]byte) (window.PieceID, error)) (_ []window.Piece, err error) {
	windows := c.savedWindows
	if c.windows != nil {
		if windows, err = c.windows.Encode(put); err != nil {
			return nil, err
		}
	}
	prices, err := c.prices.Encode(put)
	return append(windows, prices...), err
}

func (c *cut) End(saved bool) {
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	c.prices.End(saved)
	switch {
	case c.windows == nil:
	case saved:
		c.of.windows.Saved(c.windows)
	default:
		c.of.windows.Abandon(c.windows)
	}
}
