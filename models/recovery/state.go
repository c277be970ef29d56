package recovery

import "fmt"

const (
	maxLogs = 2
	events  = 2 // event i belongs to log i modulo the number of logs
	zones   = 2 // one at home in each region
)

// The strides of a zone's term. They are half of the product's, so that terms fit in a byte.
const (
	borrowStride   = 4
	takeoverStride = 8
	renewalStride  = 16
)

// A term is a zone's. The east, which is region 0, owns the odd ones.
type term uint8

func (t term) owner() uint8 { return uint8(^t & 1) }

// next returns the first term of a region that is at least stride above t.
func (t term) next(stride term, region uint8) term {
	if t > 250-stride {
		panic("the bounds are too wide for a term to fit in a byte")
	}
	if t += stride; t.owner() != region {
		t++
	}
	return t
}

// A table is what a log knows of the zones.
type table struct {
	terms [zones]term
	floor term // the highest that either region has recorded for a life of its twin
}

func (t table) top() term { return max(t.terms[0], t.terms[1], t.floor) }

func (t table) allOwnedBy(region uint8) bool {
	return t.terms[0].owner() == region && t.terms[1].owner() == region
}

func (t *table) merge(other table) {
	for z := range t.terms {
		t.terms[z] = max(t.terms[z], other.terms[z])
	}
	t.floor = max(t.floor, other.floor)
}

// renew lifts every zone to a floor, and keeps its owner.
func (t *table) renew(floor term) {
	for z, was := range t.terms {
		t.terms[z] = max(was, floor.next(0, was.owner()))
	}
	t.floor = max(t.floor, floor)
}

// standing is what a life may do.
type standing uint8

const (
	refused  standing = iota // it has failed the twin's test, and stays so in later lives
	dormant                  // partial reads only
	resumed                  // by an operator: events and prices, with its watermark held
	attested                 // by an operator who vouched for the disks: its watermark moves too
	admitted                 // by the twin
)

// An entry is one bit, so a log's history is a set of them. Two sets of disks never draw the same bit.
type entry = uint8

// A disk is what a log has committed. Raft is taken as given, so it stands for all the replicas that agree.
type disk struct {
	history entry // zero if there is no such set of disks
	life    entry
	taken   [events]batch
	closed  uint8 // no later commit time is at or below this
	crossed uint8 // the commit time that the twin has confirmed

	standing   standing
	overridden bool // since it was last admitted
	lifeFloor  term // the floor at which it was last admitted

	merged             uint8 // the set of events that it has from the twin
	twinLife, twinLast entry
	twinClosed         uint8
	twinUnheard        bool // since its life was recorded, so it may have lifted the zones
	twinOutdated       bool // a refused life of the twin has handed over events that no other has

	table
	proposed   term // the last floor that it asked for
	seized     term // by an operator's takeover, until the regions meet
	passedOver bool // its range terms are beyond those of any later disks
	apart      bool // it has been dormant since it was last level with its twin
	exempt     bool // it needs no support to publish
	twinExempt bool
}

// A batch is an entry with an event.
type batch struct {
	entry  entry
	commit uint8
}

// takenAfter returns the set of events that the log took after a commit time.
func (d *disk) takenAfter(commit uint8) (set uint8) {
	for event, b := range d.taken {
		if b.commit > commit {
			set |= 1 << event
		}
	}
	return set
}

// lastBatch returns the newest at or before a commit time.
func (d *disk) lastBatch(commit uint8) entry {
	var last batch
	for _, b := range d.taken {
		if last.commit < b.commit && b.commit <= commit {
			last = b
		}
	}
	return last.entry
}

func (d *disk) events() uint8 { return d.takenAfter(0) | d.merged }

// progress is how far an admission has come.
type progress uint8

const (
	unasked progress = iota
	proposed
	recorded
)

// A request is a life's, to be admitted.
type request struct {
	progress progress
	renews   bool  // it will lift the zones to its floor, and not only the ranges' terms
	twinTime uint8 // as the twin's answer gave it
}

// A log is one set of disks, with the processes and the memory of its machines.
type log struct {
	disk
	running   bool
	recent    bool // it stopped under 30 s ago, and its machines may hold marks of its life
	muted     bool // it has restarted, and has not since learned whether it was taken over
	supported bool
	ghost     bool // it was replaced while paused with its clocks, and doesn't know
	request

	counted uint8 // the events in its region's ranges
	refuses bool  // the ranges have read entries that the log has lost

	// Known only to the judge.
	stale     bool        // the other set of disks has committed something that these lack
	minority  bool        // it went on without the nodes of the other set, and has not been admitted since
	forgotten [zones]term // it doesn't know the versions that were given under the terms up to this
}

func (l *log) open() bool { return l.running && l.standing > dormant }

// A pair is twin logs, with what the witness and the judge know of them.
type pair struct {
	logs  [2][2]log // by region and set of disks
	drawn [2]uint8  // how many entries each region has made
	now   uint8     // the highest commit time so far; a right clock is past it

	heard        [2]table // by the witness, from each region
	highestFloor [2]term  // of each region's lives that the witness has heard
	exempted     [2]bool  // by the witness

	printed term // by the last takeover, for the operator to carry

	verdicts
}

// draw returns a new entry of a region's log.
func (p *pair) draw(region uint8) entry {
	if p.drawn[region]++; p.drawn[region] > 7 {
		panic("the bounds are too wide for a history to fit in a byte")
	}
	return 1 << p.drawn[region]
}

// A world is one state of the model. Every field is made of single bytes: see Search.
type world struct {
	pairs                         [maxLogs]pair
	commits, copies, stops, moves uint8
}

func founded(logs int) (w world) {
	first := disk{history: 1, life: 1, twinLife: 1, standing: admitted, table: table{terms: [zones]term{1, 2}}}
	for shard := range logs {
		for region := range 2 {
			w.pairs[shard].logs[region][0] = log{disk: first, running: true, supported: true}
		}
	}
	return w
}

// A place names a set of disks.
type place struct{ shard, region, set uint8 }

func (p place) String() string {
	return fmt.Sprint([]string{"east", "west"}[p.region], p.shard, []string{"", "'"}[p.set])
}
