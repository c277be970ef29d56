package shard

import (
	"io"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log keeps its entries of a cut until it has merged the twin's whole backlog, to compare the two. Disks that
// the cut has filled can't hold both. But the twin makes the same comparison, and where it has found no clash,
// our dedupe records give the verdicts that our copies would: whatever overlaps one is an echo.
//
// So the twin releases what it has merged without a clash, and a replica that is short of room trims that.
// Each region's merging then makes room for the other's. To get this going, a log that is cut off rests
// before it has taken the last of its room.

// clash is an entry of the twin's in which some were found.
type clash struct {
	with       event.Millis // the twin needs its copies until it has merged this log that far
	twinBefore event.Millis // they are in its entries after this
}

// noteClashes is part of add, before the head moves. An earlier release didn't say where its clashes were.
func (h *History) noteClashes(e *shardpb.Entry) {
	known, before := len(h.clashes), h.extent.Head.TwinClosed
	for _, m := range e.Merged {
		if m.ClashesWith != 0 {
			h.clashes = append(h.clashes, clash{event.Millis(m.ClashesWith), max(event.Millis(m.Closed)-1, before)})
		}
	}
	if e.Clashes > 0 && len(h.clashes) == known {
		h.clashes = append(h.clashes, clash{event.Millis(e.Closed), before})
	}
}

// unclashed returns how far the twin's log is merged without a clash with this log's entries after t.
func (h *History) unclashed(t event.Millis) event.Millis {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.clashes {
		if c.with > t {
			return c.twinBefore
		}
	}
	return h.extent.Head.TwinClosed
}

// release returns how far the twin can do without its log, or zero.
func (l *leader) release() event.Millis {
	if !l.agreesWithTwin() {
		return 0
	}
	return l.history.unclashed(l.acked)
}

// agreesWithTwin reports whether each log is known to hold all that the other has merged of it. Otherwise one's comparison doesn't stand for the other's.
func (l *leader) agreesWithTwin() bool {
	return l.open() && l.linked() && l.discord == ""
}

// recordRelease tells the other replicas, if it is the twin that keeps them from trimming.
func (l *leader) recordRelease(p *proposal) {
	if l.agreesWithTwin() && min(int64(l.twinReleased), p.Checkpointed) > p.TwinSaw {
		p.Released = int64(l.twinReleased)
	}
}

// trimReleased is trim for a replica that is short of room. It goes by no mark, as those are too few to
// make room a little at a time, and there are none from before a restart.
func (s *Shard) trimReleased() {
	limit := min(s.ledger.checkpointed-millis(s.TrimSlack), s.ledger.released)
	if limit <= s.ledger.twinSaw {
		return
	}
	index, closed := s.history.lastBy(limit)
	_, freed, snapshot := s.log.Bytes(index)
	// A new snapshot is written beside the old, so it is begun while those of all the node's logs still fit.
	short := s.free < s.DiskReserve+2*int64(s.replicasHere)*snapshot
	if !short || freed <= snapshot/2 || snapshot > s.free {
		return
	}
	then, view := bareLedger{newLedger(s.ledger.region, s.Cluster, new(History))}, s.ledger.dedupe.View()
	s.group.TrimUnmarked(index, then, func(w io.Writer) error { return writeSnapshot(w, then.snapshot(), view) }, s.forgetting(closed))
}

// lastBy returns the last entry at or before a commit time, or zeros.
func (h *History) lastBy(t event.Millis) (index uint64, closed event.Millis) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := h.after(t); i > 0 {
		return h.lines[i-1].index, h.lines[i-1].closed
	}
	return 0, 0
}

// bareLedger is a ledger without its identities, which would take their memory twice.
type bareLedger struct{ *ledger }

// Restore implements quorum.State.
func (l bareLedger) Restore(snapshot []byte) error {
	_, err := l.restoreHead(snapshot)
	return err
}

// Apply implements quorum.State.
func (l bareLedger) Apply(c quorum.Committed) error {
	e := new(shardpb.Entry)
	if err := wire.Unmarshal(c.Data, e); err != nil {
		return err
	}
	l.recall(e.CellsSeen)
	l.holdings.apply(e)
	_, err := l.enter(c, e)
	return err
}

// commitOrRest begins a rest just after an entry, so that nothing waits through it.
func (l *leader) commitOrRest() {
	if !l.resting {
		l.commit()
	}
	l.resting = l.mustRest()
}

// mustRest reports whether the log is cut off with no more room than it will need to begin its drain. It then commits nothing,
// as it soon couldn't anyway. A short log goes on: something else has filled the disks, and a trim would not help.
func (l *leader) mustRest() bool {
	return l.group.Free() < l.DiskReserve/2 && l.disk.Used*int64(l.replicasHere) > l.DiskReserve/2 &&
		l.env.Uptime()-max(l.heardAt, l.ledAt) > timing.Stuck
}
