package lease

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// Voucher is a holder's promise that a range's epochs will stand for a while, so
// that another node may repeat its prices. Nothing can end it early:
//
//   - It runs out no later than the lease.
//   - Until then its holder doesn't release the range, and ignores any grant of
//     that shard that would change an epoch. To the shard both look like a slow network.
//   - A zone leaves only once every session has heard, and the other node is one too.
type Voucher struct {
	Term  uint64        // zero if nothing is promised
	Zones uint64        // the digest of the zone tables
	Until time.Duration // an Uptime of the node that has it
}

// Vouch promises r's epochs for as much as it can of the time until then.
// It may be called from any goroutine.
func (h *Holder) Vouch(r event.Range, load uint64, until time.Duration) Voucher {
	t := &h.shards[r.LeaseShard(len(h.shards))]
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.standing.Load()
	term := h.term(s, r, load)
	if term == 0 || h.env.Uptime() < t.vouchAgain {
		return Voucher{}
	}
	v := Voucher{term, s.digest, min(until, s.until)}
	t.vouched[r], t.lastVouched = max(t.vouched[r], v.Until), max(t.lastVouched, v.Until)
	return v
}

// Redeem returns the epoch under which another node's voucher lets this one give
// out a zone's prices now, or zero. It is the fence: call it after reading the
// price. It may be called from any goroutine.
func (h *Holder) Redeem(r event.Range, v Voucher, z event.Cell) Epoch {
	s := h.standing(r)
	if s.digest != v.Zones || h.env.Uptime() >= min(v.Until, s.until) {
		return 0
	}
	return h.right(s, v.Term, z).Epoch
}

// bound reports whether a change must wait for vouchers that run until then.
// If so no more are given until it has had time to be made.
func (h *Holder) bound(t *tenancy, until time.Duration) bool {
	if h.env.Uptime() >= until {
		return false
	}
	t.vouchAgain = max(t.vouchAgain, until+h.cluster.Lease/renewalsPerLease)
	return true
}

// keepVouched puts back into wanted the ranges that it is too early to release.
// Each waits for its own voucher only: one with a new load is not being published meanwhile.
func (h *Holder) keepVouched(t *tenancy, wanted Candidacy) {
	for r, held := range t.standing.Load().holdings {
		if wanted[r].Load == held.Load || !h.bound(t, t.vouched[r]) {
			continue
		}
		if wanted[r] = h.candidacy[r]; wanted[r].Load != held.Load {
			wanted[r] = t.bids[r].Candidate
		}
	}
}

// upsets reports whether next would end a holding of last, or give it another epoch.
func (h *Holder) upsets(last, next *standing) bool {
	for r, held := range last.holdings {
		if next.holdings[r].GetTerm() != held.Term {
			return true
		}
	}
	if last.digest == next.digest {
		return false
	}
	zones := slices.Concat(last.zones.Zones(), next.zones.Zones(), []event.Cell{zone.AllOf(event.East), zone.AllOf(event.West)})
	return slices.ContainsFunc(zones, func(z event.Cell) bool {
		was, is := last.zones.Term(z, homeOf(h.cluster, z)), next.zones.Term(z, homeOf(h.cluster, z))
		return was != is && was.Owner() == h.env.Self().Region && is.Owner() == was.Owner()
	})
}
