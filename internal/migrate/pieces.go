package migrate

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// convertCheckpoints rewrites the windows' pieces of version 1, which data directories of versions 1 to 3 hold.
// Every node makes the same bytes of a piece, so copies go on sharing them.
//
// It goes by the catalogs and not by the directory's version, so a start that falls back on an earlier catalog converts that too.
func convertCheckpoints(disk vfs.FS, dir string) error {
	isOld := func(l format.Label) bool { return l.Format == format.Piece && l.Version == 1 }
	if !slices.ContainsFunc(checkpoint.Labels(disk, dir), isOld) {
		return nil
	}
	return checkpoint.Rewrite(disk, dir, func(p window.Piece) bool { return !p.Prices && piece.VersionOf(p.Meta) == 1 }, convertPiece)
}

func convertPiece(data, note []byte) (newData, newNote []byte, err error) {
	old, err := openPiece1(data, note)
	if err != nil {
		return nil, nil, err
	}
	g := grouper{writer: piece.NewWriter(old.meta, len(data))}
	if err := old.each(g.add); err != nil {
		return nil, nil, err
	}
	g.flush()
	newData, meta := g.writer.Finish()
	return newData, meta.Note(), nil
}

// grouper gathers records into the groups of today's pieces.
type grouper struct {
	writer *piece.Writer
	group  piece.Group
	items  int
}

func (g *grouper) add(r *record1) {
	for _, s := range r.seconds {
		for field, n := range s.counts {
			if set := [...]int{piece.Sums, piece.Fares}[field/piece.Fare]; n != 0 {
				r.items[set] = append(r.items[set], item1{n, uint64(s.at), uint64(piece.LabelOf(0, field) | piece.Untotalled)})
			}
		}
	}
	items := 0
	for _, set := range r.items {
		items += len(set)
	}
	if !piece.Fits(len(g.group.Cells), g.items, items) {
		g.flush()
	}
	i := len(g.group.Cells)
	g.group.Cells = append(g.group.Cells, r.cell)
	g.group.Totals = r.totals.AppendTo(g.group.Totals, i)
	g.items += items
	for set, items := range r.items {
		for _, item := range items {
			g.group.Items[set].Add(i, item.value, item.time, item.tag)
		}
	}
}

func (g *grouper) flush() {
	if len(g.group.Cells) == 0 {
		return
	}
	g.writer.Add(&g.group)
	g.group.Reset()
	g.items = 0
}
