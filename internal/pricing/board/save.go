package board

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
)

// Snapshot quickly copies the Board, and returns what encodes that copy without the lock.
func (b *Board) Snapshot() (encode func() []byte) { return b.snapshot(b.entries, b.receipts) }

// Heading is a Snapshot without the quotes. They can be had from a Snapshot
// of the same Edition, and those of the later steps that published or restated any.
func (b *Board) Heading() (encode func() []byte) { return b.snapshot(nil, nil) }

// Edition changes when quotes do by any other way than those.
func (b *Board) Edition() int { return b.edition }

func (b *Board) snapshot(entries []entry, receipts receipts) (encode func() []byte) {
	entries, receipts = slices.Clone(entries), slices.Clone(receipts)
	bases := slices.Clone(b.bases)
	pb := &boardpb.Board{Labelled: b.labelled, Zones: lease.EncodeZones(b.zones), VersionFloor: b.floor, QuoteCount: uint32(len(entries)),
		Rings: b.Rings.encode(), Overruled: packList(b.listOverruled())}
	if len(b.spared) > 0 {
		pb.Spared = lease.EncodeZones(b.spared)
	}
	for r, l := range b.last {
		pb.Last = append(pb.Last, &boardpb.Board_Last{CommitMs: int64(l.commit), Term: l.term, Node: l.node, Followed: b.followed[r], KeptMs: convert[int64](b.Kept[r])})
	}
	return func() []byte {
		pb.Quotes = pack(len(entries), func(i int) (*numbers, group) {
			return &entries[i].numbers, group{Basis: bases[entries[i].basis], receipts: entries[i].receipt != 0}
		}, func(row []byte, i int) []byte { return appendReceipt(row, receipts.bytesAt(entries[i].receipt)) })
		saved, err := proto.Marshal(pb)
		if err != nil {
			panic(err)
		}
		return saved
	}
}

// Restore takes in an encoded Snapshot or Heading. It replaces all but the quotes, to which it adds.
func (b *Board) Restore(saved []byte) error {
	pb := new(boardpb.Board)
	if proto.Unmarshal(saved, pb) != nil || len(pb.Last) != len(b.last) {
		return errMalformed
	}
	b.zones, b.spared, b.floor = lease.DecodeZones(pb.Zones), lease.DecodeZones(pb.Spared), pb.VersionFloor
	b.labelled = pb.Labelled
	for r, l := range pb.Last {
		b.followed[r] = l.Followed
		b.last[r], b.Kept[r] = last{commit: event.Millis(l.CommitMs), term: l.Term, node: l.Node}, convert[event.Millis](l.KeptMs)
	}
	clear(b.overruled)
	b.reserve(min(int(pb.QuoteCount), len(saved)))
	return errors.Join(b.Rings.restore(pb.Rings), unpack(pb.Quotes, b.put), unpack(pb.Overruled, func(q *Dated) { b.noteOverruled(q.numbers) }))
}

func convert[To, From ~int64](times []From) (out []To) {
	for _, t := range times {
		out = append(out, To(t))
	}
	return out
}
