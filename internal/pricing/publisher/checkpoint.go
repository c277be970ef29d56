package publisher

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// snapshot is a stored copy of a whole Board.
//
// The history stores the latest steps as they came, so most checkpoints need no new one.
// They keep the last, and add a board.Heading. A new one is made whenever the history
// rewrites any steps, or the Board has changed in a way that those don't tell.
type snapshot struct {
	window.Piece
	edition int
}

// Loader returns what a replica.Host needs to keep a range's prices for a Publisher.
func Loader(cluster *settings.Cluster, region event.Region, share *history.Share, logger *slog.Logger) replica.LoadPrices {
	return func(pieces []window.Piece, disk window.Disk) (_ replica.Prices, err error) {
		r := &priced{Board: board.New(cluster), cluster: cluster, region: region, partitioner: cluster.Partitioner(), logger: logger}
		boards := slices.DeleteFunc(slices.Clone(pieces), history.Owns)
		segments := slices.DeleteFunc(slices.Clone(pieces), func(p window.Piece) bool { return !history.Owns(p) })
		if r.history, err = history.Load(segments, disk, priceHistory(cluster), share); err == nil {
			err = r.restore(boards, disk)
		}
		if err != nil {
			return nil, fmt.Errorf("loading a checkpoint's prices: %w", err)
		}
		r.Rings.KeepFor(region)
		return r, nil
	}
}

// AfterVersion4 adapts a Loader for a node that was upgraded from version 4 or earlier without
// running version 5. It passes over the steps that version 4 did. No read was given those, and a
// replica whose checkpoint is later than such a step can't get it back.
func AfterVersion4(load replica.LoadPrices) replica.LoadPrices {
	return func(pieces []window.Piece, disk window.Disk) (replica.Prices, error) {
		prices, err := load(pieces, disk)
		if err == nil {
			prices.(*priced).skippedVersion5 = true
		}
		return prices, err
	}
}

// restore reads a snapshot, and if a heading follows it, the steps between them and then that.
func (r *priced) restore(boards []window.Piece, disk window.Disk) error {
	for i, piece := range boards {
		if i == 0 {
			r.stored = &snapshot{piece, r.Edition()}
		} else if err := r.history.Replay(r.replay); err != nil {
			return err
		}
		saved := make([]byte, piece.Size)
		if _, err := disk.Piece(piece.ID).ReadAt(saved, 0); err != nil {
			return err
		}
		if err := r.Restore(saved); err != nil {
			return err
		}
	}
	return nil
}

func (r *priced) replay(step *leasepb.Step) error {
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	err := parsed.Parse(step)
	if err == nil && !r.Has(parsed.Region, parsed.Commit) {
		r.Board.Apply(parsed)
	}
	return err
}

// Cut implements replica.Prices.
func (r *priced) Cut(watermark event.Millis) replica.PricesCut {
	r.history.KeepFor(priceHistory(r.cluster))
	c := &cut{of: r, history: r.history.Cut(watermark), edition: r.Edition()}
	if r.stored != nil && r.stored.edition == c.edition && !c.history.Rewrites {
		c.snapshot, c.board = r.stored, r.Heading()
	} else {
		c.board = r.Snapshot()
	}
	return c
}

type cut struct {
	of       *priced
	history  *history.Cut
	board    func() []byte
	edition  int
	snapshot *snapshot // nil until Encode, if board makes a new one
}

func (c *cut) Encode(put func([]byte) (window.PieceID, error)) ([]window.Piece, error) {
	pieces, err := c.history.Encode(put)
	if err != nil {
		return nil, err
	}
	saved := c.board()
	id, err := put(saved)
	fresh := window.Piece{ID: id, Size: int64(len(saved)), Meta: binary.AppendUvarint(nil, uint64(format.Prices.Newest)), Prices: true, Transient: true}
	if c.snapshot != nil {
		return append(pieces, c.snapshot.Piece, fresh), err
	}
	c.snapshot = &snapshot{fresh, c.edition}
	return append(pieces, fresh), err
}

func (c *cut) End(saved bool) {
	if c.history.End(saved); saved {
		c.of.stored = c.snapshot
	}
}
