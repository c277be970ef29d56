package replica

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Prices is what a range keeps of the steps in the log. The Host feeds it, locks
// it and checkpoints it with the windows, and knows nothing else about it.
type Prices interface {
	Apply(*leasepb.Step)
	Hear(feed.Notices)
	// Foreseen returns the commit time of the last step that came from the log's leader and not from the feed, or zero.
	Foreseen() event.Millis
	// Cut is called under the range's lock, and must be quick.
	Cut(watermark event.Millis) PricesCut
	MemoryBytes() int64
}

// PricesCut is the Prices' part of a checkpoint in the making.
type PricesCut interface {
	// Encode is as window.Cut.Encode, and marks its pieces as Prices.
	Encode(put func([]byte) (window.PieceID, error)) ([]window.Piece, error)
	// End is called once, under the range's lock.
	End(saved bool)
}

// LoadPrices restores a range's Prices from the pieces that a PricesCut returned, or starts them if there are none.
type LoadPrices func(pieces []window.Piece, disk window.Disk) (Prices, error)

func splitPieces(pieces []window.Piece) (windows, prices []window.Piece) {
	isPrices := func(p window.Piece) bool { return p.Prices }
	isWindows := func(p window.Piece) bool { return !p.Prices }
	return slices.DeleteFunc(slices.Clone(pieces), isPrices), slices.DeleteFunc(slices.Clone(pieces), isWindows)
}

// Locked is a range that is being served, from Host.Lock until Unlock.
type Locked struct{ r *running }

// Lock returns a range, unless it isn't being served here. It may be called from any goroutine.
func (h *Host) Lock(id event.Range) (_ Locked, served bool) {
	r := h.lockServing(id)
	return Locked{r}, r != nil
}

// LockLoaded is Lock for a range that need not be level with every log.
func (h *Host) LockLoaded(id event.Range) (_ Locked, loaded bool) {
	r := h.slots[id].Load()
	if r == nil {
		return Locked{}, false
	}
	if r.mu.Lock(); r.stopped {
		r.mu.Unlock()
		return Locked{}, false
	}
	return Locked{r}, true
}

// Unlock ends the use of all that the other methods have returned.
func (l Locked) Unlock() { l.r.mu.Unlock() }

// Windows hold at least the events up to At.
func (l Locked) Windows() *window.Range { return l.r.windows }

// Prices have been given every step up to At.
func (l Locked) Prices() Prices { return l.r.prices }

// CountRead counts a client's read of a multiplier, or of an area.
func (l Locked) CountRead() { l.r.reads++ }

// At returns how far the range has read each shard.
func (l Locked) At() checkpoint.Positions { return l.r.at }

// LeaseLogDormant reports whether the range last read the log of its lease in a life that is dormant or refused.
func (l Locked) LeaseLogDormant() bool { return l.r.integrity[l.r.leaseShard()].Unconfirmed }

// Watermark returns the older of the range's two.
func (l Locked) Watermark() event.Millis {
	if l.r.missed() {
		return 1
	}
	return l.r.watermark()
}

// Retired reports whether the range has moved away, and is served only until routes catch up.
func (l Locked) Retired() bool { return l.r.retired }
