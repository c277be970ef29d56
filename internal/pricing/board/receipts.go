package board

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// receipts holds a Board's in one block, which the collector needn't walk. Each is a varint for its room, and in that room a
// varint for its length and its bytes, so none is too long. Its place is one more than its offset, so that zero can stand for none.
type receipts []byte

// counted returns the bytes that a leading varint counts.
func counted(b []byte) []byte {
	n, size := binary.Uvarint(b)
	return b[size:][:n]
}

func (rs receipts) bytesAt(place uint32) []byte {
	if place == 0 {
		return nil
	}
	return counted(counted(rs[place-1:]))
}

func (rs receipts) at(place uint32) rule.Receipt { return rule.Receipt(rs.bytesAt(place)) }

// replace writes over the receipt at a place if there is room, and returns the new one's.
func (rs *receipts) replace(place uint32, r rule.Receipt) uint32 {
	if r == "" {
		return 0
	}
	if size := protowire.SizeBytes(len(r)); place == 0 || len(counted((*rs)[place-1:])) < size {
		room := size + 2 + size/16 // the next one's numbers may be longer
		place = uint32(len(*rs) + 1)
		*rs = append(binary.AppendUvarint(*rs, uint64(room)), make([]byte, room)...)
	}
	appendReceipt(counted((*rs)[place-1:])[:0], r)
	return place
}

// compact keeps only the receipts of some entries.
func (rs *receipts) compact(entries []entry) {
	var kept receipts
	for i := 0; i < len(entries) && len(*rs) > 0; i++ {
		entries[i].receipt = kept.replace(0, rs.at(entries[i].receipt))
	}
	*rs = kept
}
