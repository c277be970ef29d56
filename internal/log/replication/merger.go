package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	maxMergedPerEntry = 4 << 20
	maxQueuedBytes    = widestWindow + shipWindow
)

// Config holds the node's limits on merging.
type Config struct {
	// StepWork is how much looking up and comparing goes into one entry, in records of the dedupe table read.
	StepWork    int
	CopiesBytes int // of this log's spans that are cached, to compare with the twin's
	Busy        actor.Busy
}

// Merger queues the twin's entries and writes them into this log. It writes an entry's Merged, TwinClosed, TwinSaw and clashes.
//
// The twin's live traffic has the same standing as this region's: short of an overload,
// the twin's log is merged a little faster than time passes. A backlog gets what is left over on top.
//
// One of this log's entries is filled by Begin, then Next and Merge in turn, then End.
//
// Invariants:
//   - The queue continues the tip's TwinClosed without a gap, up to received.
//   - Each of the twin's entries is merged whole, in order, and only once its comparison is complete (asserted).
//   - An entry from this log's future, by more than timing.Ahead, is not merged.
//   - An empty queue counts no bytes (asserted).
type Merger struct {
	*ledger.View
	config     Config
	reconciler reconciler
	inbox
}

// inbox is the part of a Merger that a rebuild resets.
type inbox struct {
	queue       []*shardpb.Shipped // an empty one only moves the twin's closed time
	queuedBytes int
	received    event.Millis
	last        ledger.Latest // of what is received

	pace    event.Millis // the twin's entries up to here count as live
	backlog backlog
	merged  int // weight, in the present entry

	liveWeight float64 // of the live entries merged, fading over ledger.UsualSpan

	sender     actor.Addr // the twin's leader, as its shipments show
	shipmentAt time.Duration
	repliedAt  time.Duration
	replied    event.Millis
}

// NewMerger returns a Merger that goes on from the tip.
func NewMerger(view *ledger.View, config Config) *Merger {
	m := &Merger{View: view, config: config, inbox: inbox{received: view.Tip.TwinClosed()}}
	m.reconciler = reconciler{View: view, Config: config, inbox: &m.inbox}
	return m
}

// Reset empties the queue, as one of the two logs is to be rebuilt.
func (m *Merger) Reset(received event.Millis) {
	m.reconciler.forget()
	m.inbox = inbox{received: received}
}

// StartAt sets the offset from which a rebuild copies the twin's log.
func (m *Merger) StartAt(received event.Millis) { m.received = received }

// Received returns how far the twin's log has come in, merged or not.
func (m *Merger) Received() event.Millis { return m.received }

// Last returns the last of the twin's entries with content that this leader has received.
func (m *Merger) Last() ledger.Latest { return m.last }

// QueuedBytes returns the size of what has come in and is not merged.
func (m *Merger) QueuedBytes() int { return m.queuedBytes }

// EntriesRead counts the times that one of this log's entries was read whole, to be compared.
func (m *Merger) EntriesRead() int { return m.reconciler.entriesRead }

// Draining reports whether a backlog is being merged.
func (m *Merger) Draining() bool { return m.backlog.draining }

// DrainLeft returns how long the backlog will take at the recent speed, or zero.
func (m *Merger) DrainLeft() time.Duration { return m.backlog.timeLeft() }

// Enqueue takes a shipment, and reports whether the shipment follows on from the last.
func (m *Merger) Enqueue(s *shardpb.Shipment) bool {
	if event.Millis(s.After) > m.received || m.queuedBytes > maxQueuedBytes || len(m.queue) > 1<<16 || !ledger.WellFormed(s) {
		return false
	}
	for _, e := range append(slices.Clip(s.Entries), &shardpb.Shipped{Closed: s.Through, Saw: s.Saw}) {
		if event.Millis(e.Closed) > m.received {
			m.push(e)
			m.received = event.Millis(e.Closed)
			m.last.Note(m.received, len(e.Spans), len(e.Steps))
		}
	}
	return true
}

// EnqueueTail takes entries from the tail of a diverged twin. They leave the twin's offset where it is.
func (m *Merger) EnqueueTail(entries []*shardpb.Shipped) {
	for _, e := range entries {
		if !e.Salvaged || event.Millis(e.Closed) != m.received {
			panic("replication: a replayed tail would move the twin's offset")
		}
		m.push(e)
	}
}

func (m *Merger) push(e *shardpb.Shipped) {
	m.queue = append(m.queue, e)
	m.queuedBytes += Size(e)
}

// Size returns the bytes that one of the twin's entries takes in the queue, and on the disk.
func Size(e *shardpb.Shipped) int { return len(e.Spans) + ledger.WeighSteps(e.Steps) }

// Begin reports whether any of the twin's entries may go in e, which comes so long after the last entry.
// If not, Next and End must not be called. full says that the disks or the windows have no room.
func (m *Merger) Begin(e *shardpb.Entry, elapsed time.Duration, lag event.Millis, full bool) bool {
	m.backlog.short = false
	m.merged = 0
	m.reconciler.beginStep()
	m.reconciler.filling = event.Millis(e.Closed)
	if lag > timing.Backlog || full {
		return false
	}
	if len(m.queue) > 0 {
		m.pace = max(m.pace, event.Millis(m.queue[0].Closed)-timing.Lagging) // skips a gap, such as an outage leaves
	}
	m.pace = min(max(m.pace, m.Tip.TwinClosed())+ledger.Millis(elapsed)*9/8+1, m.received)
	if !m.backlog.draining && event.Millis(e.Closed)-m.Tip.TwinClosed() < timing.Backlog && lag <= timing.Lagging {
		m.pace = m.received
	}
	return true
}

// Next returns the twin's next entry if that may be merged into e now, or else nil. room is what the disks can spare.
func (m *Merger) Next(e *shardpb.Entry, room int64) (*shardpb.Shipped, error) {
	// A log takes only a part of the room before the disk is measured again. The node's other
	// logs draw on the room too, a follower's report is late, and the wal wants room for each write twice.
	fits := 4*int64(max(m.Disk.Replicas, 1))*m.Disk.MergedSince <= room
	if len(m.queue) == 0 || m.merged >= maxMergedPerEntry || !fits {
		return nil, nil
	}
	if event.Millis(m.queue[0].Closed-e.Closed) > timing.Ahead {
		return nil, nil // its time would stay in this region, and come back in every rebuild of the twin
	}
	if !m.live() && !m.backlog.allows() {
		return nil, nil
	}
	return m.compareNext()
}

func (m *Merger) live() bool { return event.Millis(m.queue[0].Closed) <= m.pace }

// HoldBack follows a Next whose entry the throttle refuses. Otherwise all that is held back would come at once afterwards.
func (m *Merger) HoldBack(e *shardpb.Entry) { m.pace = event.Millis(e.TwinClosed) }

// Spend charges the entry of Next, whose events have that weight, to the pace.
func (m *Merger) Spend(weight int) {
	size := weight + ledger.WeighSteps(m.queue[0].Steps)
	m.merged += size
	if m.live() {
		m.liveWeight += float64(size)
	} else {
		m.backlog.spend(size)
	}
}

// BeginCopying takes the place of Begin in a rebuild, which copies each of the twin's entries into one of its own, unpaced.
func (m *Merger) BeginCopying() { m.reconciler.beginStep() }

// NextCopy is Next for a rebuild. now is the time by this log's clocks.
func (m *Merger) NextCopy(now event.Millis) (*shardpb.Shipped, error) {
	if len(m.queue) == 0 || event.Millis(m.queue[0].Closed) > now+timing.Ahead {
		return nil, nil
	}
	return m.compareNext()
}

// compareNext returns the first entry of the queue, unless its comparison needs another step.
func (m *Merger) compareNext() (*shardpb.Shipped, error) {
	theirs := m.queue[0]
	// The twin would have refused a copy of any event of this log that it had merged by then.
	known := event.Millis(max(theirs.Saw, m.Tip.Pairing().ShadowFrom))
	if theirs.Salvaged { // its offset may be in another history of this log
		known = 0
	}
	if ready, err := m.reconciler.prepare(theirs, known); !ready {
		return nil, err
	}
	return theirs, nil
}

// Merge moves the entry that Next or NextCopy returned into e, with its steps as this log is to keep them.
func (m *Merger) Merge(e *shardpb.Entry, steps []*leasepb.Step) (merged *shardpb.Merged, clashed bool) {
	theirs := m.queue[0]
	if c := m.reconciler.comparison; c == nil || c.theirs != theirs || m.reconciler.busy {
		panic("replication: an entry is merged before its comparison is complete")
	}
	m.queue[0] = nil
	m.queue = m.queue[1:]
	m.queuedBytes -= Size(theirs)

	e.TwinClosed = theirs.Closed
	e.TwinSaw = max(e.TwinSaw, theirs.Saw)
	merged = &shardpb.Merged{Closed: theirs.Closed, Steps: steps}
	if theirs.Salvaged {
		merged.Closed = 0 // or a range that stands at the twin's offset would pass over it
	}
	if len(theirs.Spans)+len(steps) > 0 {
		e.Merged = append(e.Merged, merged)
	}
	clashes := e.Clashes
	m.reconciler.reconcile(e, merged)
	return merged, e.Clashes > clashes
}

// End follows the last Merge into e.
func (m *Merger) End(e *shardpb.Entry) {
	if len(m.queue) > 0 {
		return
	}
	if m.queuedBytes != 0 {
		panic(fmt.Sprintf("replication: an empty queue counts %d bytes", m.queuedBytes))
	}
	m.reconciler.forget()
	if m.backlog.draining && event.Millis(e.Closed-e.TwinClosed) < timing.Backlog {
		m.backlog.draining = false
		m.Logger().Info("the twin's backlog has drained")
	}
}

// Contended returns the identities of a comparison that has run out of work in this step, or nil.
// Accepting one would restart the comparison, so a sender could otherwise keep it from ever ending.
func (m *Merger) Contended() ledger.SeqSet {
	if rc := &m.reconciler; rc.busy && rc.comparison != nil {
		return rc.comparison.lookedUp()
	}
	return nil
}

// Proposed must be told of every entry, since this region's events in it may spoil a comparison.
func (m *Merger) Proposed(e *shardpb.Entry) { m.reconciler.noteProposed(e) }
