package ledger

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// clash is one of the twin's entries in which an identity had other content than in this log.
type clash struct {
	with       event.Millis // the twin needs its copies until it has merged this log that far
	twinBefore event.Millis // those copies are in the twin's entries after this commit time
}

// noteClashes is part of add, before the head moves. An earlier release didn't say where its clashes were.
func (h *History) noteClashes(e *shardpb.Entry) {
	known := len(h.clashes)
	before := h.extent.Head.TwinClosed
	for _, m := range e.Merged {
		if m.ClashesWith != 0 {
			h.clashes = append(h.clashes, clash{event.Millis(m.ClashesWith), max(event.Millis(m.Closed)-1, before)})
		}
	}
	if e.Clashes > 0 && len(h.clashes) == known {
		h.clashes = append(h.clashes, clash{event.Millis(e.Closed), before})
	}
}

// Unclashed returns how far the twin's log is merged without a clash with this log's entries after t.
func (h *History) Unclashed(t event.Millis) event.Millis {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range h.clashes {
		if c.with > t {
			return c.twinBefore
		}
	}
	return h.extent.Head.TwinClosed
}
