package feed

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A response ends after the entry that takes it past either of these. Of an
	// entry that was split already, only the events that are asked for count.
	maxResponseEvents  = 128 << 10
	maxResponseEntries = 1024
	usualEntries       = 5
	// So many events are passed over for the cost of splitting one.
	siftGain = 4
	// Recent entries are kept split by range, for other nodes to share.
	// A reader that has fallen out of the cache costs as much as all the rest
	// together, and the more there are the likelier that is. So the cache has one
	// part for each membersPerPart nodes in the region, up to maxParts. Where every node
	// has a replica of its own there is none: it would fill only in an overload.
	eventsPerPart, entriesPerPart = 512 << 10, 128
	membersPerPart, maxParts      = 8, 12
)

// Log is a replica's committed entries. It may be read from any goroutine.
type Log interface {
	Extent() Extent
	// Next returns the first entry after a commit time, unless there is none yet
	// or some may have been trimmed.
	Next(after event.Millis) (Position, bool)
	// Read returns the events and the steps of the entry at a commit time.
	Read(closed event.Millis) ([]Batch, []*leasepb.Step, error)
}

// Extent says which positions a Log can go on from.
type Extent struct {
	Trimmed event.Millis
	Head    Position // zero if the replica has nothing to give yet
	// A rebuilt log starts as a copy of its twin's, so positions of that
	// Incarnation, up to that Closed, are positions in this log too.
	Borrowed   Position
	Rebuilding bool
	// Dated says that the replica has applied nothing of a living leader's since it started, so Head may be of any age.
	Dated bool
	// Seconded says that the log has no leader, but most of its replicas are of this one's history.
	Seconded bool
	// Whole says that the log is not known to have lost entries. A position that is none of its own is then of another
	// history, such as a restore has given up. Otherwise every copy of a range may be at one, and a rebuild is the cure.
	Whole bool
	// Generation rises whenever the replica's entries are replaced. Another history may have other entries at the same commit times.
	Generation uint64
	// GivenUp is the pairing's, and is not to be changed.
	GivenUp []*shardpb.Stretch

	Leader    string             // if known
	Register  *register.Register // as of Head
	Integrity Integrity          // likewise
}

func (e *Extent) continues(p Position) bool {
	return p.Closed >= e.Trimmed && (p == Position{} || p.Incarnation == e.Head.Incarnation ||
		p.Incarnation == e.Borrowed.Incarnation && (e.Rebuilding || p.Closed <= e.Borrowed.Closed))
}

// Batch is a block of events that one region took in. Unless Origin says that all
// are echoes, the block may mark some as such.
type Batch struct {
	Origin     event.Origin
	TwinClosed event.Millis // of the twin's entry that it came in; zero for our own, and for those that were salvaged
	LostAt     event.Millis // see event.Span
	Block      []byte
}

// hasRead reports whether a range at p has had a batch, in an entry that the log has since lost.
func (p *Position) hasRead(b Batch) bool {
	return b.TwinClosed != 0 && b.TwinClosed <= p.TwinClosed || b.LostAt != 0 && b.LostAt <= p.Counted[b.Origin.Region()]
}

// split is one entry's events in order of range.
type split struct {
	closed    event.Millis
	batches   []Batch
	steps     []*leasepb.Step
	notices   []Notices // by range, if there are any
	firstTwin event.Millis
	lastTwin  event.Millis
	givenBack bool // some batch has LostAt
	events    []event.Event
	starts    []uint32 // of each range, and then the end
	skipped   int      // events of ranges that were not wanted

	late     *split // only the twin's events from lateFrom on, once noteLate has needed them
	lateFrom event.Millis
}

// spareSplits holds the splits that no cache has, and that their readers have finished with.
var spareSplits spares[split]

// spareSplitters is shared by a node's Servers, which run one after another and so find it in the cache.
var spareSplitters spares[event.Splitter]

// Server is the actor that answers Pulls from one log replica. It is apart from
// the replica's own actor so that reading old entries delays no heartbeat.
type Server struct {
	env     actor.Env
	cluster *settings.Cluster
	log     Log
	hotPart int
	busy    actor.Busy

	incarnation  uint64
	generation   uint64
	cache        []*split // oldest first
	cachedEvents int
	cacheParts   int
	scratch      []reader
	shares       [][]event.Event // room for the readers' Events, kept while there are none
}

// NewServer serves log. It combines parts of hotPart events or more.
func NewServer(env actor.Env, cluster *settings.Cluster, log Log, hotPart int, busy actor.Busy) *Server {
	return &Server{env: env, cluster: cluster, log: log, hotPart: hotPart, busy: busy, cacheParts: 1}
}

// Receive implements actor.Actor.
func (s *Server) Receive(from actor.Addr, msg any) {
	if view, ok := msg.(*plan.View); ok {
		if s.cacheParts = min(1+len(view.Local.Members)/membersPerPart, maxParts); len(view.Local.Members) <= plan.Copies {
			s.cacheParts, s.cache, s.cachedEvents = 0, nil, 0
		}
	}
	pull, ok := msg.(*feedpb.Pull)
	if !ok || from.Region != s.env.Self().Region {
		return
	}
	local := from.Node == s.env.Self().Node
	if answer := s.answer(pull, !local && s.cacheParts > 0); local {
		s.env.Send(from, answer)
	} else {
		s.env.Send(from, answer.marshal(s.hotPart))
		answer.release()
	}
}

// reader is one range's place in a Pull.
type reader struct {
	at Position
	Part
}

func (s *Server) answer(pull *feedpb.Pull, keep bool) *response {
	extent := s.log.Extent()
	answer := &response{id: pull.Id, head: extent.Head.Closed, leader: extent.Leader, dated: extent.Dated, integrity: extent.Integrity}
	answer.register = extent.Register.UpdateFor(pull.Register, extent.Head.Closed, extent.Head.TwinClosed)
	if answer.register != nil {
		answer.register.Dormant = extent.Integrity.Unconfirmed
		if extent.Head.Overridden != NeverOverridden {
			answer.register.OverriddenMs = int64(extent.Head.Overridden)
		}
	}
	if extent.Rebuilding {
		answer.rebuiltFrom = extent.Trimmed
	}
	replays := func(c *feedpb.Cursor) bool { return positionOf(c.At).Closed < answer.head-timing.Overloaded }
	if extent.Head.behindTwin() || slices.ContainsFunc(pull.Cursors, replays) {
		answer.busy = float32(s.busy.Share())
	}
	if extent.Dated && !extent.Seconded { // its last entries may be of a history that was given up
		answer.head = 0
	}
	if answer.head == 0 {
		return answer
	}
	if s.incarnation != extent.Head.Incarnation || s.generation != extent.Generation {
		s.generation = extent.Generation
		s.incarnation, s.cache, s.cachedEvents = extent.Head.Incarnation, nil, 0
	}
	readers := s.readers(pull, &extent, answer)
	if len(readers) == 0 {
		return answer
	}
	defer clear(readers)
	if len(s.shares) < usualEntries*len(readers) {
		s.shares = make([][]event.Event, usualEntries*len(readers))
	}
	for i := range readers {
		readers[i].Events = s.shares[usualEntries*i:][:0:usualEntries]
	}
	wanted := s.wanted(readers)
	from := slices.MinFunc(readers, func(a, b reader) int { return cmp.Compare(a.at.Closed, b.at.Closed) }).at.Closed
	for entries, events := 0, 0; entries < maxResponseEntries && events < maxResponseEvents; entries++ {
		next, ok := s.log.Next(max(from, answer.through.Closed))
		if !ok || next.Incarnation != s.incarnation || next.Closed > answer.head { // the extent says nothing of a later entry
			break
		}
		if i, cached := s.find(next.Closed); cached {
			answer.through, events = next, events+s.deal(s.cache[i], readers)
			continue
		}
		// A range that has just been loaded replays many seconds of every log, which no
		// other node wants. To unpack all of that for it would fill every follower's machine.
		only := wanted
		if keep && (next.Closed >= extent.Head.Closed-timing.Overloaded || 4*len(readers) > s.cluster.Ranges) {
			only = nil
		}
		entry, err := s.read(next.Closed, only == nil, only)
		if err != nil {
			s.env.Logger().Debug("cannot read the log for a range", "error", err)
			break
		}
		if only == nil {
			s.keep(entry)
		} else {
			answer.borrowed = append(answer.borrowed, entry)
		}
		s.deal(entry, readers)
		answer.through, events = next, events+len(entry.events)+entry.skipped/siftGain
	}
	if s.log.Extent().Generation != extent.Generation { // the entries may be of two histories
		answer.through = Position{}
		answer.stranded = nil
		return answer
	}
	// A range that was saved at the last entry would otherwise not learn that it is of this log until there is a leader.
	confirming := answer.through.Closed == 0 && extent.Dated
	if confirming {
		answer.through = extent.Head
	} else if answer.through.Closed == 0 {
		return answer
	}
	answer.integrity = answer.integrity.forReaderAt(answer.through.Closed)
	answer.room = spareParts.take()
	*answer.room = slices.Grow(*answer.room, len(readers))
	answer.parts = *answer.room
	for _, r := range readers {
		if len(r.Events) > 0 {
			s.shares = nil // they leave with the answer
		} else {
			r.Events = nil
		}
		if confirming && r.at.is(extent.Head) || !confirming && r.at.Closed < answer.through.Closed {
			answer.parts = append(answer.parts, r.Part)
		}
	}
	return answer
}

func (s *Server) readers(pull *feedpb.Pull, extent *Extent, answer *response) []reader {
	readers := s.scratch[:0]
	for _, cursor := range pull.Cursors {
		at := positionOf(cursor.At)
		astray, stranded := extent.locate(s.log, at)
		if at.Foreseen = 0; astray {
			at.Counted = at.Astray(s.env.Self().Region)
		}
		for _, r := range cursor.Ranges {
			switch {
			case int(r) >= s.cluster.Ranges || len(readers) >= s.cluster.Ranges:
			case stranded:
				if !extent.Dated || at == (Position{}) { // or it may be this disk that is wrong, and a sound checkpoint would be given up
					answer.stranded = append(answer.stranded, r)
				}
			case at.Incarnation != s.incarnation:
				readers = append(readers, reader{Position{Closed: at.Closed, Counted: at.Counted}, Part{Range: event.Range(r)}})
			default:
				readers = append(readers, reader{at, Part{Range: event.Range(r), Astray: astray, Skipped: astray && extent.openedBefore(at)}})
			}
		}
	}
	s.scratch = readers
	return readers
}

// wanted marks the readers' ranges.
func (s *Server) wanted(readers []reader) []bool {
	wanted := make([]bool, s.cluster.Ranges)
	for _, r := range readers {
		wanted[r.Range] = true
	}
	return wanted
}

// deal gives each reader its share of one entry, and returns how many events that was.
func (s *Server) deal(whole *split, readers []reader) (dealt int) {
	for i := range readers {
		r, share := &readers[i], whole
		if r.at.Closed >= whole.closed {
			continue
		}
		for _, step := range whole.steps {
			if step.Range == uint32(r.Range) {
				r.Steps = append(r.Steps, step)
			}
		}
		if whole.notices != nil {
			r.Notices = append(r.Notices, whole.notices[r.Range]...)
		}
		// If an override lost entries that the range had read, the twin's events
		// in them are merged a second time, and a disk may give back the rest. The range must not see them again.
		if whole.firstTwin != 0 && whole.firstTwin <= r.at.TwinClosed || whole.givenBack && slices.ContainsFunc(whole.batches, r.at.hasRead) {
			share = s.split(new(split), slices.DeleteFunc(slices.Clone(whole.batches), r.at.hasRead), nil)
			share.closed = whole.closed
		}
		if events := share.events[share.starts[r.Range]:share.starts[r.Range+1]]; len(events) > 0 {
			r.Events, dealt = append(r.Events, events), dealt+len(events)
			s.noteLate(r, share, events)
		}
	}
	return dealt
}

// find returns an entry's place in the cache, and whether it is there.
func (s *Server) find(closed event.Millis) (int, bool) {
	return slices.BinarySearchFunc(s.cache, closed, func(e *split, t event.Millis) int { return cmp.Compare(e.closed, t) })
}

func (s *Server) keep(entry *split) {
	i, _ := s.find(entry.closed)
	s.cache, s.cachedEvents = slices.Insert(s.cache, i, entry), s.cachedEvents+len(entry.events)
	for len(s.cache) > s.cacheParts*entriesPerPart || s.cachedEvents > s.cacheParts*eventsPerPart {
		s.cachedEvents -= len(s.cache[0].events)
		s.cache = slices.Delete(s.cache, 0, 1)
	}
}

// read returns an entry of the log, split by range. One to keep gets memory of its
// own size: a borrowed split may have room for far more than the cache reckons with.
func (s *Server) read(closed event.Millis, keep bool, only []bool) (*split, error) {
	batches, steps, err := s.log.Read(closed)
	if err != nil {
		return nil, err
	}
	entry := new(split)
	if !keep {
		entry = spareSplits.take()
	}
	s.split(entry, batches, only)
	entry.closed, entry.steps = closed, steps
	s.address(entry, only)
	return entry, nil
}

// split unpacks batches and sorts their events by range, by counting. It fills and returns entry.
// Unless only is nil, it leaves out the ranges that are not marked there.
func (s *Server) split(entry *split, batches []Batch, only []bool) *split {
	*entry = split{batches: batches, events: entry.events, starts: entry.starts}
	splitter := spareSplitters.take()
	defer spareSplitters.give(splitter)
	splitter.Begin(s.cluster.Partitioner(), only)
	for _, b := range batches {
		mustBeSound(splitter.Add(b.Block, b.Origin))
		entry.givenBack = entry.givenBack || b.LostAt != 0
		entry.firstTwin, entry.lastTwin = cmp.Or(entry.firstTwin, b.TwinClosed), max(entry.lastTwin, b.TwinClosed)
	}
	entry.events, entry.starts, entry.skipped = splitter.Sort(entry.events, entry.starts)
	return entry
}

func mustBeSound(err error) {
	if err != nil {
		panic("feed: a committed block is malformed") // it was checked on the way in, and has been checksummed since
	}
}
