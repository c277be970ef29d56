package checkpoint

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const maxDeadEnds = 16

// holding is what a Manager knows of one range.
type holding struct {
	id   event.Range
	role Role

	saved   *Manifest // in the store's catalog
	savedAt event.Millis
	added   int64
	// advancedAt is when saved last changed, or the range began to run here.
	advancedAt time.Duration

	damaged  bool  // the store lacks some of saved's pieces
	noRoom   bool  // the last one made here didn't fit on the disk
	awaits   int64 // the size of a copy that restores this one, once it has had to wait for room
	inCommit bool  // saved may be about to change
	reported Report

	attempt uint64 // the Load that the state actor is running, or zero
	live    Live
	hurry   bool // somebody is waiting for its next checkpoint
	stuck   stuck
	standby standby
	bereft  bool // see Report

	askAt       time.Duration // when next to ask peers, if there is reason to
	inquiry     *inquiry
	transfer    *transfer
	pinned      *Manifest  // being fetched, perhaps over several transfers
	source      actor.Addr // the replica of this region that a keeper or a passive standby follows
	adoptedAt   time.Duration
	repairTried bool
}

// stuck is what has been tried in vain since the range last ran here.
type stuck struct {
	since       time.Duration
	deadEnds    []Positions  // the log can't carry on from these, nor from before them
	zeroTried   bool         // nor from its start
	rebuiltFrom event.Millis // see Lost
}

func (s *stuck) deadEnd(at Positions) bool {
	return slices.ContainsFunc(s.deadEnds, func(end Positions) bool { return end.sameLogs(at) && end.covers(at) })
}

func (s *stuck) addDeadEnd(at Positions) {
	s.deadEnds = append(s.deadEnds[max(0, len(s.deadEnds)+1-maxDeadEnds):], at)
}

// sound reports whether a replica could start from the checkpoint here, as far as is known.
func (h *holding) sound() bool { return h.saved != nil && !h.damaged && !h.stuck.deadEnd(h.saved.At) }

// improvedBy reports whether a peer's checkpoint should replace the one here.
// Logs are trimmed behind a sound one, so that never gives way to a lower.
func (h *holding) improvedBy(m *Manifest) bool {
	if h.sound() {
		return m.At.covers(h.saved.At) && (!h.saved.At.covers(m.At) || m.At.foreseen() > h.saved.At.foreseen())
	}
	return !h.stuck.deadEnd(m.At)
}

// setBackBy reports whether an offer is earlier than the checkpoint here, with nothing
// to show that the log goes on from it. A dead end may be only a stale log
// replica's word, and this checkpoint one of the last copies of the totals.
func (h *holding) setBackBy(o offer) bool {
	return h.saved != nil && !h.damaged && !o.advancing && h.saved.At.covers(o.At)
}

// needsPeers reports whether there is anything to ask other nodes.
func (h *holding) needsPeers() bool {
	return h.role == Leaving || h.follows() || h.role == Replica && (h.attempt == 0 || h.damaged || h.noRoom)
}

// follows reports whether this node copies another's checkpoints of the range.
func (h *holding) follows() bool { return h.role == Keeper || h.role == Passive }

// assume changes the role.
func (h *holding) assume(role Role) {
	h.role, h.askAt, h.inquiry, h.bereft = role, 0, nil, false
	h.standby.preloaded = false
}

func (h *holding) idle() bool { return h.inquiry == nil && h.transfer == nil && !h.inCommit }

// advancing reports whether this node makes checkpoints of the range. A leaving
// one doesn't, so that the others have a fixed position to reach.
func (h *holding) advancing() bool { return h.role == Replica && h.live != nil }

func (h *holding) askBy(t time.Duration) { h.askAt = min(h.askAt, t) }

// install records a committed manifest.
func (h *holding) install(m *Manifest, now event.Millis) {
	had := map[window.PieceID]bool{}
	if h.saved != nil {
		for _, p := range h.saved.Pieces {
			had[p.ID] = true
		}
	}
	h.saved, h.savedAt, h.added, h.pinned, h.noRoom, h.awaits = m, now, 0, nil, false, 0
	for _, p := range m.Pieces {
		if !had[p.ID] {
			h.added += p.Size
		}
	}
}
