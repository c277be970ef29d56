package check

import (
	"iter"
	"math"
	"slices"
	"unique"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const never = math.MaxInt64

var kinds = []string{record.DriverAvailable, record.DriverBusy, record.RideRequest, record.TripCompleted}

type identity struct {
	source unique.Handle[string]
	seq    uint64
}

// An event is one content of one identity, with all that clients know of its
// fate. Pairs are by region, and hold the earliest value, or never.
type event struct {
	timeMS int64
	actor  uint32 // numbered within the cell
	fare   uint32
	kind   int
	value  int32 // of a signal

	sent    [2]record.Time // the start of a send that may have stored it
	ackedAt [2]record.Time
	ackMS   [2]int64 // the commit_ms of an ack
	tookMS  [2]int64 // the commit_ms of an ack that said it was new
}

func (e *event) acked() bool            { return e.ackMS != [2]int64{never, never} }
func (e *event) firstSent() record.Time { return min(e.sent[0], e.sent[1]) }

// A minute holds a cell's events of one minute of event time.
type minute struct {
	cell   *cellLedger
	events []event
	// settled, unless nil, spares reads of the totals a pass over events.
	settled *settled
}

type cellLedger struct {
	minutes map[int64]*minute
	actors  map[uint64]uint32
	signals [len(record.DeclaredSignals)]*cellLedger // each has that signal's events alone; nil if there are none
}

func newCellLedger() *cellLedger {
	return &cellLedger{minutes: map[int64]*minute{}, actors: map[uint64]uint32{}}
}

type eventRef struct {
	minute *minute
	index  int
}

func (r eventRef) get() *event { return &r.minute.events[r.index] }

// The ledger holds every event that may have been stored.
type ledger struct {
	cells map[string]*cellLedger
	// An identity has more than one version only if it was reused.
	versions map[identity][]eventRef
	// lastAckMS is each region's highest commit_ms.
	lastAckMS [2]int64
}

func newLedger() ledger {
	return ledger{cells: map[string]*cellLedger{}, versions: map[identity][]eventRef{}}
}

func eventsOf(send *record.Send) iter.Seq2[identity, record.Event] {
	return func(yield func(identity, record.Event) bool) {
		for _, batch := range send.Batches {
			source := unique.Make(batch.Source)
			for i, content := range batch.Events {
				if !yield(identity{source, batch.FirstSeq + uint64(i)}, content) {
					return
				}
			}
		}
	}
}

func sizeOf(send *record.Send) (size int) {
	for _, batch := range send.Batches {
		size += len(batch.Events)
	}
	return size
}

// add leaves out what can't have been stored, so any trace of that in a read is
// invented. known says whether the region surely had an event when the send began.
func (l *ledger) add(call *record.Call, known func(*event) bool) {
	send, r := call.Send, call.Region
	if send.Invalid || call.Status == 400 {
		return
	}
	allNew := send.Ack.Accepted == sizeOf(send)
	for id, content := range eventsOf(send) {
		ref := l.enter(id, content)
		if !call.OK() && l.hasRival(id, ref.get(), known) {
			continue
		}
		ref.minute.settled = nil
		e := ref.get()
		e.sent[r] = min(e.sent[r], call.Start)
		if !call.OK() {
			continue
		}
		e.ackedAt[r], e.ackMS[r] = min(e.ackedAt[r], call.End), min(e.ackMS[r], send.Ack.CommitMS)
		if allNew {
			e.tookMS[r] = min(e.tookMS[r], send.Ack.CommitMS)
		}
		l.lastAckMS[r] = max(l.lastAckMS[r], send.Ack.CommitMS)
	}
}

// hasRival reports whether the identity has a known version other than e.
func (l *ledger) hasRival(id identity, e *event, known func(*event) bool) bool {
	return slices.ContainsFunc(l.versions[id], func(ref eventRef) bool { return ref.get() != e && known(ref.get()) })
}

// enter finds this version of the identity, adding it if it is new.
func (l *ledger) enter(id identity, content record.Event) eventRef {
	cell := l.cell(content.Cell).ofSignal(content.Signal)
	actor, known := cell.actors[content.Actor]
	if !known {
		actor = uint32(len(cell.actors))
		cell.actors[content.Actor] = actor
	}
	kind := slices.Index(kinds, content.Kind)
	for _, ref := range l.versions[id] {
		e := ref.get()
		if ref.minute.cell == cell && e.timeMS == content.TimeMS && e.actor == actor && e.fare == content.FareCents && e.kind == kind && e.value == content.Value {
			return ref
		}
	}
	m := cell.minutes[content.TimeMS/minuteMS]
	if m == nil {
		m = &minute{cell: cell}
		cell.minutes[content.TimeMS/minuteMS] = m
	}
	m.events = append(m.events, event{
		timeMS: content.TimeMS, actor: actor, fare: content.FareCents, kind: kind, value: content.Value,
		sent: [2]record.Time{never, never}, ackedAt: [2]record.Time{never, never},
		ackMS: [2]int64{never, never}, tookMS: [2]int64{never, never},
	})
	ref := eventRef{m, len(m.events) - 1}
	l.versions[id] = append(l.versions[id], ref)
	return ref
}

func (l *ledger) cell(name string) *cellLedger {
	cell := l.cells[name]
	if cell == nil {
		cell = newCellLedger()
		l.cells[name] = cell
	}
	return cell
}

// census counts events, and identities with two acknowledged versions.
func (l *ledger) census() (acked, inDoubt, clashes int64) {
	for _, versions := range l.versions {
		before := acked
		for _, ref := range versions {
			if ref.get().acked() {
				acked++
			} else if ref.get().firstSent() != never {
				inDoubt++
			}
		}
		if acked-before > 1 {
			clashes++
		}
	}
	return acked, inDoubt, clashes
}
