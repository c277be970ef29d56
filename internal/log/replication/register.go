package replication

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// registerPush sends the twin changes of the register ahead of a backlog, so that a cap doesn't wait for a drain.
//
// Safety doesn't rest on it: a shipment also carries the changes in its own entries, so the twin merges this log up to no
// commit time without the changes up to then. A change therefore crosses the link twice at most, however late the twin's answers are.
//
// The zero registerPush starts with the whole register, which also gives back any records that the twin has lost.
type registerPush struct {
	sent    *register.Register // what the twin has, once it has merged the log up to through; nil if that is unknown
	through event.Millis
	calmAt  time.Duration // since when neither register has been seen to change
	theirs  uint64        // the digest of the twin's register since then
}

// next returns what to add to a shipment that ends at a commit time. theirs is the digest of the twin's register.
func (b *registerPush) next(ours *register.Register, theirs uint64, region event.Region, through event.Millis, now time.Duration) *registerpb.Records {
	before := b.sent
	if ours.Digest() == before.Digest() {
		return nil
	}
	*b = registerPush{sent: ours, through: through, calmAt: now, theirs: theirs}
	if before != nil {
		return register.ForTwinOf(region, ours.Since(before))
	}
	return ours.LackedBy(theirs)
}

// audit starts over if the registers still differ though nothing is on its way in either direction.
// The whole register can go missing without a rewind, if a late copy of an older shipment fills the gap.
func (b *registerPush) audit(theirs uint64, acked event.Millis, levelWithTwin bool, now time.Duration) {
	switch {
	case theirs != b.theirs || acked < b.through || !levelWithTwin:
		b.theirs = theirs
		b.calmAt = now
	case theirs != b.sent.Digest() && now-b.calmAt >= timing.Stuck:
		*b = registerPush{}
	}
}

// lending answers the twin's Receipt.wanted, with one answer on its way at a time.
type lending struct {
	wanted  *registerpb.Names
	through event.Millis // of the shipment with the last answer
}

// next returns what to add to a shipment that ends at a commit time.
func (n *lending) next(archive *register.Archive, acked, through event.Millis) []*registerpb.Archived {
	wanted := n.wanted
	n.wanted = nil
	if wanted == nil || acked < n.through {
		return nil
	}
	n.through = through
	return archive.Find(wanted, ledger.MaxShipmentBytes)
}
