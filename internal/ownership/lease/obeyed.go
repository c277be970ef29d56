package lease

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// maxObeyed is how many notes of the operators' orders a table keeps. An order has one or two.
const maxObeyed = 128

// Obeyed returns the highest zone term as it was after an order, if the log remembers carrying that out.
func (t *Table) Obeyed(key uint64) (_ zone.Term, found bool) {
	if i := slices.IndexFunc(t.obeyed, func(o *leasepb.Obeyed) bool { return o.Key == key }); i >= 0 {
		return zone.Term(t.obeyed[i].Term), true
	}
	return 0, false
}

func (t *Table) noteObeyed(keys []uint64) {
	for _, key := range keys {
		if _, found := t.Obeyed(key); !found {
			kept := slices.Clip(t.obeyed[max(len(t.obeyed)+1-maxObeyed, 0):]) // snapshots share the list
			t.obeyed = append(kept, &leasepb.Obeyed{Key: key, Term: uint32(t.TopZoneTerm())})
		}
	}
}
