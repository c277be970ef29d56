package board

import "github.com/twinsurge/twinsurge/internal/policy/rule"

// receipts holds a Board's in one block, which the collector needn't walk. Each is a byte for its room, one for its
// length, and then that room. Its place is where its length lies, so that zero can stand for none.
type receipts []byte

// maxReceiptBytes is far above the longest that a rule makes.
const maxReceiptBytes = 240

func (rs receipts) bytesAt(place uint32) []byte {
	if place == 0 {
		return nil
	}
	return rs[place+1:][:rs[place]]
}

func (rs receipts) at(place uint32) rule.Receipt { return rule.Receipt(rs.bytesAt(place)) }

// replace writes over the receipt at a place if there is room, and returns the new one's.
func (rs *receipts) replace(place uint32, r rule.Receipt) uint32 {
	if r == "" {
		return 0
	} else if place == 0 || int((*rs)[place-1]) < len(r) {
		const spare = 2
		place = uint32(len(*rs) + 1)
		*rs = append(append(*rs, byte(len(r)+spare), 0), make([]byte, len(r)+spare)...)
	}
	(*rs)[place] = byte(copy((*rs)[place+1:], r))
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
