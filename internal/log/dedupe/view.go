package dedupe

import (
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// View is a table's records at one moment. It may be read from any goroutine.
type View []*block

// View captures the table, and copies only its draft.
func (t *Table) View() View {
	v := slices.Clone(t.archive.blocks)
	if t.draft.records > 0 {
		v = append(v, t.draft.block())
	}
	return v
}

// Encode writes the records with stamps in (after, through]. Past about limit
// bytes it stops between two stamps; it returns the stamp that it got to.
func (v View) Encode(w io.Writer, after, through event.Millis, limit int) (event.Millis, error) {
	for _, b := range v {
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

// between returns the part of a block with stamps in (after, through], or nil.
func (b *block) between(after, through event.Millis) *block {
	if after < b.oldest && b.newest <= through {
		return b
	}
	if b.newest <= after || through < b.oldest {
		return nil
	}
	part := draft{pages: map[Key]page{}}
	if part.addBlock(b, after, through); part.records == 0 {
		return nil
	}
	return part.block()
}

// Load adds the records that View.Encode wrote.
func (t *Table) Load(buf []byte) error {
	if len(buf) > 0 && buf[0] != blockMagic[0] {
		return t.loadVersion1(buf)
	}
	for len(buf) > 0 {
		b, err := parseBlock(buf)
		if err != nil {
			return err
		}
		t.seal()
		t.archive.push(b)
		t.stamp, buf = max(t.stamp, b.newest), buf[len(b.data):]
	}
	return nil
}

// loadVersion1 reads the snapshot of a node that has just been upgraded.
func (t *Table) loadVersion1(buf []byte) error {
	for in := (reader{rest: buf}); len(in.rest) > 0; {
		keyCount, count := in.unsigned(), in.unsigned()
		if in.failed || keyCount > uint64(len(in.rest)/keyBytes) {
			return ErrMalformed
		}
		keys, stamp := in.take(int(keyCount)*keyBytes), event.Millis(0)
		for range count {
			digest, key, first, more := binary.LittleEndian.Uint32(in.take(4)), in.signed(), in.signed(), in.signed()
			stamp += event.Millis(in.signed())
			latest := stamp + event.Millis(in.signed())
			earliest := latest - event.Millis(in.signed())
			if in.failed || uint64(key>>1) >= keyCount || min(first, more) < 0 || max(first, more, first+more) > math.MaxUint16 {
				return ErrMalformed
			}
			t.Add(Key(keys[int(key>>1)*keyBytes:]), Record{uint16(first), uint16(first + more), digest, earliest, latest, stamp, event.Region(key & 1)})
		}
	}
	return nil
}
