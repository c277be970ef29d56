package dedupe

import "github.com/twinsurge/twinsurge/internal/event"

// SlotMillis is the length of a slot of time. A reservation of a page is logged as one event at the start of a slot, with the slot's number as its seq.
const SlotMillis event.Millis = 8000

// slotAfter returns the number of the next slot if the record could be a reservation's, and otherwise zero.
func (r *Record) slotAfter() uint64 {
	if slot := r.Latest / SlotMillis; r.Latest%SlotMillis == 0 && r.First == uint16(slot) && slot >= 0 {
		return uint64(slot) + 1
	}
	return 0
}

// MayHaveReservations is false if the table has none from a slot on. Few logs have any, and a search for one costs as much as that for a span.
func (t *Table) MayHaveReservations(fromSlot uint64) bool { return fromSlot < t.slotsEnd }
