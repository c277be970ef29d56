package dedupe

import (
	"io"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// View is a table's records at one moment. It may be read from any goroutine.
type View struct {
	blocks []*block
	Spent  *Spent // the records that are no longer in those; nil gives up their times
}

// View captures the table, and copies only its draft.
func (t *Table) View() View {
	v := slices.Concat(t.spared.blocks, t.archive.blocks)
	if len(t.draft.records) > 0 {
		v = append(v, t.draft.block())
	}
	return View{v, new(t.spent)}
}

// Encode writes the records with stamps in (after, through]. Past about limit
// bytes it stops between two stamps; it returns the stamp that it got to.
func (v View) Encode(w io.Writer, after, through event.Millis, limit int) (event.Millis, error) {
	for _, b := range v.blocks {
		if b = b.between(after, through); b == nil {
			continue
		}
		if _, err := w.Write(b.data); err != nil {
			return through, err
		}
		if limit -= len(b.data); limit <= 0 {
			through = b.newest
		}
	}
	return through, nil
}

// between returns the part of a block with stamps in (after, through], or nil. Digests that are in no file of that very block are put into it.
func (b *block) between(after, through event.Millis) *block {
	if after < b.oldest && b.newest <= through && (b.annex == nil || b.annex.held.Load() == nil) {
		return b
	}
	if b.newest <= after || through < b.oldest {
		return nil
	}
	var part draft
	if part.addBlock(b, after, through); len(part.records) == 0 {
		return nil
	}
	return part.block()
}

// Load adds the records that View.Encode wrote.
func (t *Table) Load(buf []byte) error {
	for len(buf) > 0 {
		b, err := parseBlock(buf)
		if err != nil {
			return err
		}
		t.seal()
		t.slotsEnd = max(t.slotsEnd, b.slotsEnd)
		if b.annex == nil && t.keepsApart(b.digests) {
			t.draft.addBlock(b, math.MinInt64, b.newest)
			t.seal()
		} else {
			t.push(b)
		}
		t.crowded = directories{}
		t.stamp, buf = max(t.stamp, b.newest), buf[len(b.data):]
	}
	return nil
}
