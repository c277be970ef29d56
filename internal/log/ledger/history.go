package ledger

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// History finds a replica's committed entries by commit time. It implements
// feed.Log, and may be read from any goroutine.
type History struct {
	region event.Region

	mu       sync.Mutex
	log      *wal.Log // nil while closed
	extent   feed.Extent
	lines    []line
	clashes  []clash // in those lines
	accepted Volume  // of this region's spans and steps in every line ever added
	damage   error

	// The latest entries, by index, which the feed would otherwise parse again. They are never changed.
	recent [recentEntries]*shardpb.Entry
}

// NewHistory returns an empty History.
func NewHistory(region event.Region) *History { return &History{region: region} }

const recentEntries = 8 // two pulls' worth, under a heavy load

// line locates one entry.
type line struct {
	closed, twinClosed event.Millis
	overridden         event.Millis
	index              uint64
	acceptedBefore     Volume
	empty, hasSteps    bool
	steps              []*leasepb.Step // only in the last recentStepEntries
}

// Attach empties the History, and reads from that log from now on. log is nil while the replica is closed.
func (h *History) Attach(log *wal.Log) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.log = log
	h.extent = feed.Extent{Dated: true, Generation: h.extent.Generation + 1}
	h.lines = nil
	h.clashes = nil
	h.damage = nil
	clear(h.recent[:])
}

func (h *History) reset(at *frontier) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.extent = feed.Extent{Trimmed: at.closed, Dated: h.extent.Dated, Generation: h.extent.Generation + 1}
	h.lines = nil
	h.clashes = nil
	clear(h.recent[:])
	h.moveHead(at)
}

func (h *History) add(c quorum.Committed, at *frontier, e *shardpb.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := e.Accepted
	steps := stepsOf(e)
	h.lines = append(h.lines, line{at.closed, at.twinClosed, at.overridden(), c.Index, h.accepted,
		len(spans)+len(e.Merged)+len(steps) == 0 && e.Register == nil, len(steps) > 0, steps})
	if old := len(h.lines) - 1 - recentStepEntries; old >= 0 {
		h.lines[old].steps = nil
	}
	h.accepted.Bytes += int64(len(spans) + WeighSteps(e.Steps))
	h.accepted.Steps += int64(len(e.Steps))
	h.accepted.Records += int64(proto.Size(register.ForTwinOf(h.region, e.Register)))
	weight, digests := measure(spans)
	h.accepted.Weight += int64(weight)
	h.accepted.Digests += digests
	for _, m := range e.Merged {
		h.accepted.Digests -= digestBytes(m.Fresh) + digestBytes(m.Echoes)
		h.accepted.Merged += int64(len(m.Fresh) + len(m.Echoes) + WeighSteps(m.Steps))
	}
	h.noteClashes(e)
	h.recent[c.Index%recentEntries] = e
	// On old disks, an election may commit a proposal that the true history replaced. Its commit time is
	// no watermark, so the ranges get it only with the election's own first entry, which says whether the life goes on.
	if !c.EarlierEra {
		h.moveHead(at)
	}
}

func (h *History) moveHead(at *frontier) {
	p := at.pairing
	h.extent.Register = at.register
	h.extent.Integrity = at.Integrity()
	h.extent.Integrity.Gaps = at.Gaps(h.region)
	h.extent.GivenUp = p.GetGivenUp()
	h.extent.Head = feed.Position{Incarnation: p.GetIncarnation(), Closed: at.closed, TwinClosed: at.twinClosed, Overridden: at.overridden()}
	h.extent.Trimmed = max(h.extent.Trimmed, event.Millis(p.GetShadowFrom()))
	h.extent.Rebuilding = p.GetPhase() == shardpb.Phase_PHASE_SHADOWING
	h.extent.Whole = at.recovery != nil && at.recovery.Stage != recoverypb.Stage_STAGE_REFUSED && p.GetPhase() == shardpb.Phase_PHASE_OPEN && p.OverriddenAt == 0 && p.MendedAt == 0
	if p.GetShadowFrom() != 0 {
		h.extent.Borrowed = feed.Position{Incarnation: p.TwinIncarnation, Closed: event.Millis(p.ShadowTo)}
	}
}

func (f *frontier) overridden() event.Millis {
	return cmp.Or(event.Millis(f.pairing.GetOverriddenAt()), feed.NeverOverridden)
}

// Trim forgets the entries up to a commit time.
func (h *History) Trim(through event.Millis) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.extent.Trimmed = max(h.extent.Trimmed, through)
	h.lines = slices.Clone(h.lines[h.after(through):])
	h.clashes = slices.DeleteFunc(h.clashes, func(c clash) bool { return c.with <= through })
}

// NoteCurrent follows an entry that the present leader wrote.
func (h *History) NoteCurrent() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.extent.Dated = false
}

// SetLeader tells the feed who leads.
func (h *History) SetLeader(node string, seconded bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.extent.Leader = node
	h.extent.Seconded = seconded
}

// Damaged returns the error of a read that failed on the disk.
func (h *History) Damaged() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.damage
}

// after returns the place of the first line after t.
func (h *History) after(t event.Millis) int {
	i, _ := slices.BinarySearchFunc(h.lines, t+1, func(l line, t event.Millis) int { return cmp.Compare(l.closed, t) })
	return i
}

// lineAt returns the line of the entry at a commit time. The caller holds mu.
func (h *History) lineAt(closed event.Millis) (line, bool) {
	i := h.after(closed - 1)
	if i == len(h.lines) || h.lines[i].closed != closed {
		return line{}, false
	}
	return h.lines[i], true
}

// ClosedAt returns the commit time of the last entry up to an index, or zero if that is trimmed.
func (h *History) ClosedAt(index uint64) event.Millis {
	h.mu.Lock()
	defer h.mu.Unlock()
	i, _ := slices.BinarySearchFunc(h.lines, index+1, func(l line, index uint64) int { return cmp.Compare(l.index, index) })
	if i == 0 {
		return 0
	}
	return h.lines[i-1].closed
}

// AcceptedAfter returns the size of what this region accepted after t.
func (h *History) AcceptedAfter(t event.Millis) int64 { return h.VolumeAfter(t).Bytes }

// AcceptedWithin narrows (after, through] to the entries with events or steps of this region. If there are none, it returns zeros.
func (h *History) AcceptedWithin(after, through event.Millis) (event.Millis, event.Millis) {
	rest := h.AcceptedAfter(through)
	all := h.AcceptedAfter(after)
	if all <= rest {
		return 0, 0
	}
	firstWithAtMost := func(bytes int64) event.Millis {
		return after + event.Millis(sort.Search(int(through-after), func(i int) bool { return h.AcceptedAfter(after+event.Millis(i)) <= bytes }))
	}
	return firstWithAtMost(all-1) - 1, firstWithAtMost(rest)
}

// VolumeAfter measures the entries after t.
func (h *History) VolumeAfter(t event.Millis) Volume {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := h.after(t); i < len(h.lines) {
		before := h.lines[i].acceptedBefore
		return Volume{h.accepted.Bytes - before.Bytes, h.accepted.Weight - before.Weight, h.accepted.Merged - before.Merged,
			h.accepted.Steps - before.Steps, h.accepted.Records - before.Records, h.accepted.Digests - before.Digests}
	}
	return Volume{}
}

// Lacks reports whether the log has no entry at a commit time that it has not trimmed.
func (h *History) Lacks(closed event.Millis) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := h.after(closed - 1)
	return closed > h.extent.Trimmed && (i == len(h.lines) || h.lines[i].closed != closed)
}

// Extent implements feed.Log.
func (h *History) Extent() feed.Extent {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.extent
}

// Next implements feed.Log.
func (h *History) Next(after event.Millis) (feed.Position, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := h.after(after)
	if after < h.extent.Trimmed || i == len(h.lines) {
		return feed.Position{}, false
	}
	l := &h.lines[i]
	return feed.Position{Incarnation: h.extent.Head.Incarnation, Closed: l.closed, TwinClosed: l.twinClosed, Overridden: l.overridden}, true
}

// Entry returns at least the events, steps, caps and policies of the entry at a commit time.
func (h *History) Entry(closed event.Millis) (*shardpb.Entry, error) {
	h.mu.Lock()
	log := h.log
	line, found := h.lineAt(closed)
	recent := h.recent[line.index%recentEntries]
	h.mu.Unlock()
	if !found {
		return nil, wal.ErrTrimmed
	}
	if event.Millis(recent.GetClosed()) == closed {
		return recent, nil
	}
	e := new(shardpb.Entry)
	if line.empty {
		return e, nil
	}
	stored, err := log.Entry(line.index)
	if err == nil {
		err = wire.Unmarshal(stored.Data, e)
	}
	if err == nil && event.Millis(e.Closed) != closed {
		return nil, wal.ErrTrimmed // the log was started again meanwhile
	}
	if err != nil && !errors.Is(err, wal.ErrTrimmed) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.log == log {
			h.damage = err
		}
	}
	return e, err
}

// BytesAt returns up to size bytes of the entry at a commit time, as it is stored. The caller must check them.
func (h *History) BytesAt(closed event.Millis, at, size int) ([]byte, error) {
	h.mu.Lock()
	log := h.log
	line, found := h.lineAt(closed)
	h.mu.Unlock()
	if !found {
		return nil, wal.ErrTrimmed
	}
	return log.Peek(line.index, at, size)
}

// Read implements feed.Log.
func (h *History) Read(closed event.Millis) (batches []feed.Batch, _ []*leasepb.Step, _ error) {
	e, err := h.Entry(closed)
	if err != nil {
		return nil, nil, err
	}
	collect := func(spans []byte, origin event.Origin, twinClosed int64) {
		event.Touch(spans)
		err = errors.Join(err, EachSpan(spans, func(s *event.Span) error {
			if len(batches) == cap(batches) {
				batches = slices.Grow(batches, len(batches)) // append alone grows a long list by only a quarter
			}
			if !IsReservation(s) {
				batches = append(batches, feed.Batch{Origin: origin, TwinClosed: event.Millis(twinClosed), LostAt: s.LostAt, Block: s.Block})
			}
			return nil
		}))
	}
	for _, m := range e.Merged {
		collect(m.Fresh, event.From(h.region.Twin()), m.Closed)
		collect(m.Echoes, event.EchoFrom(h.region.Twin()), m.Closed)
	}
	collect(e.Accepted, event.From(h.region), 0)
	return batches, stepsOf(e), err
}

// Volume measures a stretch of the log.
type Volume struct {
	Bytes   int64 // of this region's spans and steps
	Weight  int64 // of this region's spans, as the throttle counts them
	Merged  int64 // bytes of the twin's spans and steps
	Steps   int64 // the number of this region's
	Records int64 // bytes of the caps and policies for the twin
	Digests int64 // bytes of the digests of this region's events, less those of the twin's
}

// Shipped returns the bytes that cross the link.
func (v Volume) Shipped() int64 { return v.Bytes + v.Records }

// LastBy returns the last entry at or before a commit time, or zeros.
func (h *History) LastBy(t event.Millis) (index uint64, closed event.Millis) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := h.after(t); i > 0 {
		return h.lines[i-1].index, h.lines[i-1].closed
	}
	return 0, 0
}
