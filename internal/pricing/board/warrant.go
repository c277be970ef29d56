package board

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// Warrant is a holder's word on which of its region's steps a stream may give. Its times are those of the range's log.
type Warrant struct {
	Term  uint64 // the range's
	Node  string
	Zones zone.Table

	Commit    event.Millis // of the region's last step
	Inherited event.Millis // of its last under an earlier Term
	// Capped is the commit time of a step from which on the prices obey every cap that is due before Until.
	Capped event.Millis

	Now, Until event.Millis
	// Present is the date up to which the holder's reads give publications.
	Present event.Millis
}

// Awaited reports whether a date has yet to come at a holder's present. One that a wrong clock has put far ahead is not waited for.
func Awaited(date, present event.Millis) bool { return present < date && date <= present+LongestLead }

// ConfirmedBy is Publication.ConfirmedBy for a region's Warrant, in an area.
func (w *Warrant) ConfirmedBy(c *lease.Confirmed, id event.Range, area *event.Area, r event.Region) bool {
	return c.CoversArea(id, w.Term, area, w.Zones, r) && c.Within(w.Until)
}
