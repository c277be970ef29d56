package window

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// Packer (a trial) makes a piece of one range's events, without counting them.
type Packer struct {
	slots map[event.Cell]Slot
	ids   []event.Cell
	log   []logEntry
}

// Add takes one event.
func (p *Packer) Add(e *event.Event, origin event.Origin) {
	slot, known := p.slots[e.Cell]
	if !known {
		if p.slots == nil {
			p.slots = map[event.Cell]Slot{}
		}
		slot = Slot(len(p.ids))
		p.slots[e.Cell], p.ids = slot, append(p.ids, e.Cell)
	}
	at := storedSecond(e.Time.Second())
	p.log = append(p.log, logEntry{value: e.Actor, at: at, tag: makeTag(slot, origin, int(e.Kind))})
	if e.FareCents != 0 {
		p.log = append(p.log, logEntry{value: uint64(e.FareCents), at: at, tag: makeTag(slot, origin, piece.Fare)})
	}
}

// Finish returns the piece behind its note, and empties the Packer.
func (p *Packer) Finish(closed event.Second) []byte {
	if len(p.log) == 0 {
		return nil
	}
	data, meta := encodeLog([][]logEntry{p.log}, p.ids, piece.Meta{Closed: closed}).Finish()
	clear(p.slots)
	p.ids, p.log = p.ids[:0], p.log[:0]
	note := meta.Note()
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(note))), note, data)
}

// Absorb (a trial) adds what a Packer made to the windows, the totals and the record.
func (r *Range) Absorb(packed []byte, sum *digest.Sum) {
	meta, err := piece.ParseMeta(packed[1:][:packed[0]])
	if err != nil {
		panic(err)
	}
	data := bytes.Clone(packed[1+packed[0]:])
	s := stored{Piece{Size: int64(len(data))}, meta, data}
	r.catchUp()
	l := &loader{live: r.live, giveWay: func() {}, sum: sum, serving: r}
	if err := l.load(s.open(nil), true); err != nil {
		panic(err)
	}
	r.live.tidy()
	r.live.resettle()
	r.absorbed = append(r.absorbed, s)
}

// writeAbsorbed stores the absorbed pieces as they are, but for their place in the checkpoint.
func (c *Cut) writeAbsorbed(put putFunc) error {
	for _, s := range c.absorbed {
		next := c.nextMeta()
		data, meta := piece.Renumber(s.data, s.meta, next.Sequence, next.Floor)
		id, err := put(data)
		if err != nil {
			return err
		}
		c.pieces = append(c.pieces, stored{Piece{ID: id, Size: int64(len(data)), Meta: meta.Note()}, meta, nil})
	}
	return nil
}
