package board

import (
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var spareEntries = sync.Pool{New: func() any { return new([]entry) }}

// Snapshot quickly copies the Board, and returns what encodes that copy without the lock.
func (b *Board) Snapshot() (encode func() []byte) {
	loan := spareEntries.Get().(*[]entry)
	*loan = append((*loan)[:0], b.entries...)
	entries, bases, receipts, rings := *loan, slices.Clone(b.bases), slices.Clone(b.receipts), b.Rings.clone()
	pb := &boardpb.Board{Zones: lease.EncodeZones(b.zones), VersionFloor: b.floor}
	for _, l := range b.last {
		pb.Last = append(pb.Last, &boardpb.Board_Last{CommitMs: int64(l.commit), Term: l.term})
	}
	return sync.OnceValue(func() []byte {
		defer spareEntries.Put(loan)
		pb.Quotes = pack(len(entries), func(i int) (*numbers, group) {
			return &entries[i].numbers, group{Basis: bases[entries[i].basis], receipts: entries[i].receipt != 0}
		}, func(row []byte, i int) []byte { return appendReceipt(row, receipts.bytesAt(entries[i].receipt)) })
		pb.Rings = rings.pack()
		saved, err := proto.Marshal(pb)
		if err != nil {
			panic(err)
		}
		return saved
	})
}

// Restore returns the Board that a Snapshot encoded.
func Restore(cluster *settings.Cluster, saved []byte) (*Board, error) {
	b, pb := New(cluster), new(boardpb.Board)
	if proto.Unmarshal(saved, pb) != nil || len(pb.Last) != len(b.last) {
		return nil, errMalformed
	}
	b.zones, b.floor = lease.DecodeZones(pb.Zones), pb.VersionFloor
	for r, l := range pb.Last {
		b.last[r] = last{event.Millis(l.CommitMs), l.Term}
	}
	return b, errors.Join(b.Rings.unpack(pb.Rings), unpack(pb.Quotes, b.put))
}
