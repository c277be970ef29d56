package window

import "github.com/twinsurge/twinsurge/internal/state/window/piece"

// Absorb counts what another copy of the range has just saved. It is a trial: it doesn't
// adopt the piece, and takes no account of cells that were evicted with totals in the base.
func (r *Range) Absorb(p Piece, disk Disk) error {
	meta, err := piece.ParseMeta(p.Meta)
	if err != nil || meta.Base {
		return err
	}
	r.catchUp()
	l := &loader{live: r.live, giveWay: func() {}, sum: &r.loaded}
	err = l.load((&stored{p, meta}).open(disk), true)
	r.live.tidy()
	r.live.resettle()
	return err
}
