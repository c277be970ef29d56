package window

import (
	"io"
	"runtime"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// PieceID names an immutable run of checkpoint bytes. It is a hash of them.
type PieceID [16]byte

// Piece is one link of a checkpoint. Meta is this package's own short note on
// what the piece holds; a store keeps it and hands it back.
type Piece struct {
	ID   PieceID
	Size int64
	Meta []byte
	// Prices marks a piece that is saved with the windows, and isn't this package's.
	Prices bool
	// Transient marks a piece that is expected to be replaced within a few checkpoints. It only tells the store where to put the piece.
	Transient bool
}

// Disk reads stored pieces. It may be used from any goroutine. It never
// returns damaged bytes: it returns an error.
type Disk interface {
	Piece(PieceID) io.ReaderAt
}

// stored is a Piece with its note parsed.
type stored struct {
	Piece
	meta piece.Meta
}

func (s *stored) open(r *piece.Reader, disk Disk) *piece.Reader {
	return r.Open(disk.Piece(s.ID), s.Size, s.meta)
}

// cursor opens a base, which may be nil.
func (s *stored) cursor(disk Disk) *piece.Cursor {
	c := new(piece.Cursor)
	if s != nil {
		s.open(&c.Reader, disk)
	}
	return c
}

// basePeriod is how often, in seconds of closed time, the totals are written
// anew, and idle cells then leave memory.
const basePeriod = 600

// Cut is a checkpoint in the making. It shares nothing with the Range that
// either of them changes.
type Cut struct {
	number        uint32
	closed, floor event.Second
	disk          Disk
	ids           []event.Cell
	log           excerpt
	pings         bool // the log has their Moments
	actors        [piece.Roles][2]uint64
	partial       []Slot
	held          []heldTotals // all of memory's totals, if a new base is due
	before        []stored
	oldBase       *stored

	// What Encode leaves for Saved.
	encoded bool
	pieces  []stored
	fetched []piece.Totals // from the old base, for each of partial
	cells   cellFilter     // of the new base
}

// Cut marks, quickly, everything applied so far for a checkpoint. One Cut is
// open at a time: it ends with Saved, or with Abandon.
func (r *Range) Cut() *Cut {
	defer runtime.KeepAlive(r)
	r.catchUp()
	r.live.logAll()
	r.live.sweepRegulars(r.live.present-regularGap, r.live.present)
	r.live.unsaved.seal()
	cells := &r.live.cells
	c := &Cut{number: r.cuts, closed: r.closed, floor: r.floor, disk: r.disk, ids: cells.ids,
		log: r.live.unsaved.excerpt(), pings: r.live.fleet != nil, partial: slices.Clone(r.partial), before: r.pieces, oldBase: r.base.stored}
	for role := range c.actors {
		c.actors[role] = r.live.actors[role].Held()
	}
	r.cuts++
	if r.baseIsDue() {
		cells.touched.each(func(s Slot) { cells.aside(s).cut = c.number })
		clear(cells.touched)
		c.held = make([]heldTotals, 0, cells.count())
		cells.used.each(func(s Slot) { c.held = append(c.held, cells.held(s)) })
	}
	return c
}

// baseIsDue reports whether a period has ended since the first totals that the
// base lacks. Each range's periods start at a moment that its cells decide, so
// a node's ranges don't all write their bases in one round.
func (r *Range) baseIsDue() bool {
	for _, p := range r.pieces[afterBase(r.pieces):] {
		if !p.meta.Empty() && r.live.cells.count() > 0 {
			offset := event.Second(spread(uint64(r.live.cells.ids[1])) >> 32 % basePeriod)
			return (p.meta.Closed+offset)/basePeriod < (r.closed+offset)/basePeriod
		}
	}
	return false
}

// afterBase returns the index of the first piece whose totals no base holds.
func afterBase(pieces []stored) int {
	return slices.IndexFunc(pieces, func(p stored) bool { return p.meta.Base }) + 1
}

// Encode runs without the lock, and may read the disk. It passes each new
// piece to put, which returns its ID, and returns the whole checkpoint: the new
// pieces, and the old ones that are still needed.
func (c *Cut) Encode(put func([]byte) (PieceID, error)) ([]Piece, error) {
	c.pieces = slices.Clone(c.before)
	for _, stage := range []func(putFunc) error{c.fetchPartial, c.writeLog, c.writeBase, c.dropExpired} {
		if err := stage(put); err != nil {
			return nil, err
		}
	}
	c.encoded = true
	checkpoint := make([]Piece, len(c.pieces))
	for i, p := range c.pieces {
		checkpoint[i] = p.Piece
	}
	return checkpoint, nil
}

type putFunc = func([]byte) (PieceID, error)

func (c *Cut) nextMeta() piece.Meta {
	meta := piece.Meta{Closed: c.closed, Floor: c.floor, Actors: c.actors}
	if len(c.pieces) > 0 {
		meta.Sequence = c.pieces[len(c.pieces)-1].meta.Sequence + 1
	}
	return meta
}

func (c *Cut) store(w *piece.Writer, put putFunc) error {
	data, meta := w.Finish()
	id, err := put(data)
	if err == nil {
		c.pieces = append(c.pieces, stored{Piece{ID: id, Size: int64(len(data)), Meta: meta.Note()}, meta})
	}
	return err
}

// fetchPartial reads the totals of cells that have come back into memory.
func (c *Cut) fetchPartial(putFunc) error {
	if len(c.partial) == 0 {
		return nil
	}
	order := make([]CellKey, len(c.partial))
	for i, slot := range c.partial {
		order[i] = CellKey{c.ids[slot], uint32(i)}
	}
	SortCells(order)
	c.fetched = make([]piece.Totals, len(order))
	base := c.oldBase.cursor(c.disk)
	for _, key := range order {
		if base.Find(key.Cell) {
			c.fetched[key.Index] = base.Totals()
		}
	}
	return base.Err()
}

// maxPieceEntries bounds the entries of one piece, and so the memory in which they are sorted.
const maxPieceEntries = 1 << 21

// writeLog writes the unsaved log: one piece, unless it is very long.
func (c *Cut) writeLog(put putFunc) error {
	defer runtime.KeepAlive(c)
	for rest := c.log.chunks; slices.ContainsFunc(rest[:], func(chunks [][]logEntry) bool { return len(chunks) > 0 }); {
		part, room := rest, maxPieceEntries
		for list, chunks := range part {
			n := 0
			for ; n < len(chunks) && room > 0; n++ {
				room -= len(chunks[n])
			}
			part[list], rest[list] = chunks[:n], chunks[n:]
		}
		meta := c.nextMeta()
		meta.Pings = c.pings
		if err := c.store(encodeLog(part, c.ids, meta), put); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cut) writeBase(put putFunc) error {
	if c.held == nil {
		return nil
	}
	meta := c.nextMeta()
	meta.Base = true
	w := piece.NewWriter(meta, 24*len(c.held))
	var cells []event.Cell
	var group piece.Group
	err := mergeTotals(c.held, c.oldBase, c.disk, 0, func(cell event.Cell, totals *piece.Totals) bool {
		if len(group.Cells) == piece.GroupCells {
			w.Add(&group)
			group.Reset()
		}
		group.Totals = totals.AppendTo(group.Totals, len(group.Cells))
		group.Cells = append(group.Cells, cell)
		cells = append(cells, cell)
		return true
	})
	if err != nil {
		return err
	}
	if len(group.Cells) > 0 {
		w.Add(&group)
	}
	c.cells = newCellFilter(cells)
	if err := c.store(w, put); err != nil {
		return err
	}
	replaced := slices.DeleteFunc(slices.Clone(c.pieces[:len(c.pieces)-1]), func(p stored) bool { return p.meta.Base })
	c.pieces = append(replaced, c.pieces[len(c.pieces)-1])
	return nil
}

// dropExpired leaves out the pieces that no read and no restart needs. The last
// piece must then tell of the floor, so an idle range writes an empty one.
func (c *Cut) dropExpired(put putFunc) error {
	if len(c.pieces) == 0 {
		return nil
	}
	uncovered, last := c.pieces[min(afterBase(c.pieces), len(c.pieces)-1)].meta, c.pieces[len(c.pieces)-1].meta
	expired := func(p stored) bool {
		totalsKept := p.meta.Sequence < uncovered.Sequence || p.meta.Empty()
		return !p.meta.Base && p.meta.Sequence < last.Sequence && totalsKept && !p.meta.Overlaps(c.floor, 1<<32)
	}
	if !slices.ContainsFunc(c.pieces, func(p stored) bool { return expired(p) && !p.meta.Empty() }) {
		return nil
	}
	if last.Floor < c.floor {
		if err := c.store(piece.NewWriter(c.nextMeta(), 0), put); err != nil {
			return err
		}
		last = c.pieces[len(c.pieces)-1].meta
	}
	c.pieces = slices.DeleteFunc(c.pieces, expired)
	return nil
}

// Saved says that the Cut's pieces can now be read from the Disk.
func (r *Range) Saved(c *Cut) {
	defer runtime.KeepAlive(r)
	defer c.log.release()
	if r.cuts == 0 {
		return
	}
	if !c.encoded || c.number != r.cuts-1 {
		panic("saved a Cut that is not the open, encoded one")
	}
	c.encoded, r.pieces = false, c.pieces
	r.live.unsaved.drop(len(c.log.volumes))
	for i, slot := range c.partial {
		r.live.cells.addTotals(slot, &c.fetched[i])
		r.live.cells.aside(slot).partial = false
	}
	r.partial = slices.Clone(r.partial[len(c.partial):])
	if c.held != nil {
		r.base = base{stored: &r.pieces[afterBase(r.pieces)-1], cells: c.cells, cut: c.number}
	}
	if c.held != nil || r.closed-r.swept >= 2*basePeriod {
		r.evictIdle()
	}
}

// evictIdle frees the cells that are in no window, and whose totals the base has.
func (r *Range) evictIdle() {
	r.catchUp()
	r.swept = r.closed
	r.live.cells.evict(func(slot Slot) bool {
		cells := &r.live.cells
		if cells.touched.has(slot) || cells.aside(slot).cut > r.base.cut {
			return false
		}
		idle := r.live.present-event.Second(cells.entry(slot).latest) >= kept
		return idle && r.released(slot)
	})
}

// Abandon says that the Cut could not be stored. The next one covers it, as
// the Range lets go of nothing before Saved.
func (r *Range) Abandon(c *Cut) { c.log.release() }
