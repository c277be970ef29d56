package watch

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// surges has the cells whose last word to the streams was above par, at about 30 bytes each.
// It has no bound but those that surge in the watched zones, as a stream would miss the end of any that was left out.
type surges struct {
	cells map[event.Cell]map[event.Range]map[event.Cell]struct{} // by zone
}

func (s *surges) note(z event.Cell, r event.Range, q *board.Quote) {
	if q.Value != rule.Par {
		s.of(z, r)[q.Cell] = struct{}{}
		return
	}
	if delete(s.cells[z][r], q.Cell); len(s.cells[z][r]) == 0 { // a map keeps the room of its largest size
		delete(s.cells[z], r)
	}
	if len(s.cells[z]) == 0 {
		delete(s.cells, z)
	}
}

func (s *surges) of(z event.Cell, r event.Range) map[event.Cell]struct{} {
	if s.cells == nil {
		s.cells = map[event.Cell]map[event.Range]map[event.Cell]struct{}{}
	}
	if s.cells[z] == nil {
		s.cells[z] = map[event.Range]map[event.Cell]struct{}{}
	}
	if s.cells[z][r] == nil {
		s.cells[z][r] = map[event.Cell]struct{}{}
	}
	return s.cells[z][r]
}

func (s *surges) keepOnly(watched func(zone event.Cell) bool) {
	for z := range s.cells {
		if !watched(z) {
			delete(s.cells, z)
		}
	}
}

// endSurges comes before the delivery of a claim. After a takeover or an override, the claimant may never have heard of a
// cell whose surge the streams were given. It then prices the cell at par, and publishes nothing, so they are told here.
func (h *Hub) endSurges(r event.Range, claim *board.Step, overruled zone.Table) {
	named := map[event.Cell]bool{}
	for _, q := range slices.Concat(claim.Carried, claim.Restated, claim.Published) {
		named[q.Cell] = true
	}
	for z, ranges := range h.epochs {
		if _, heard := ranges[r]; !heard {
			continue
		}
		epoch, replaced := h.replaces(claim, z, r, overruled)
		if !replaced || !h.inOrder(z, r, epoch) {
			continue
		}
		for cell := range h.surges.cells[z][r] {
			if !named[cell] {
				h.announce(r, new(surgeEnded(cell, epoch, claim)))
			}
		}
	}
}

// surgeEnded returns what streams are told of a cell that a claim doesn't name.
func surgeEnded(cell event.Cell, epoch lease.Epoch, claim *board.Step) Publication {
	return Publication{Region: claim.Region, Node: claim.Node,
		Publication: board.Publication{Quote: board.Unpublished(cell), Epoch: epoch, Watermark: claim.Watermark, AsOf: claim.Commit}}
}

// replaces reports whether a claim replaces the quotes that were heard of a zone, as in board.Board.Yields, and under what epoch.
func (h *Hub) replaces(claim *board.Step, z event.Cell, r event.Range, overruled zone.Table) (lease.Epoch, bool) {
	home, heard := h.cluster.Home(z), h.epochs[z][r]
	term := claim.Claim.Term(z, home)
	epoch := lease.EpochOf(term, claim.Term)
	return epoch, term.Owner() == claim.Region && term >= overruled.Term(z, home) && epoch > heard && (term > heard.ZoneTerm() || claim.Afresh)
}
