package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// A rebuild or a restore takes back the commit times of logs that had run ahead, and then uses them again. A Cursor
// from before would pass over all that is published until its time. But a rebuild also gives every zone a term beyond
// any that is left. So a reader keeps the terms that it has passed, and a history that has another behind its Cursor refuses it.
// If only later steps were lost, as with right clocks, the reader has had all that is left, and goes on.
// A Trail may lack terms that its reader has passed. A history gives it the benefit of that doubt only if no disks were given up since.

// ErrAstray means that a Cursor is past records that its reader was never given.
var ErrAstray = errors.New("the cursor is of a history that was given up")

// trailTerms is how many of each region's a Trail keeps.
const trailTerms = 8

// Trail is the zone terms that a reader has passed, and all else that goes with its Cursor.
type Trail struct {
	Since event.Millis // it may lack those that were in use by then; zero if it says nothing
	Terms []zone.Term  // in rising order
	// Losses is the gaps.Digest of the View.Losses that the Cursor has been checked against.
	Losses uint32
	Begun  [2]Begun // by region

	progress [2]progress // by region
}

// Begun is the step after a Cursor, if a page has ended within it.
type Begun struct {
	Commit  event.Millis
	Through event.Cell
}

// progressMarks are each followed by a region's progress, unless the Cursor says as much.
var progressMarks = [2]string{"-e", "-w"}

// begunMark is followed by a Trail's Begun, unless both are zero.
const begunMark, begunFormat = "-p", "%d.%d.%d.%d"

// lossesMark is followed by a Trail's Losses, unless that is zero.
const lossesMark = "-g"

// of returns a region's terms.
func (t Trail) of(region event.Region) []zone.Term {
	return slices.DeleteFunc(slices.Clone(t.Terms), func(term zone.Term) bool { return term.Owner() != region })
}

// mayHavePassed reports whether a term is listed, or may have made way for higher ones.
func (t Trail) mayHavePassed(term zone.Term) bool {
	kept := t.of(term.Owner())
	return slices.Contains(kept, term) || len(kept) >= trailTerms && term < kept[0]
}

// FormatCursor gives a reader its place.
func FormatCursor(c Cursor, t Trail) string {
	text := fmt.Appendf(nil, "%d-%d-%d", c[0], c[1], t.Since)
	for _, term := range t.Terms {
		text = fmt.Appendf(text, "-%d", term)
	}
	if t.Losses != 0 {
		text = fmt.Appendf(text, "%s%d", lossesMark, t.Losses)
	}
	for region, p := range t.progress {
		if len(p.places) > 0 || p.settled != 0 && p.settled != c[region] {
			text = p.appendTo(append(text, progressMarks[region]...))
		}
	}
	if b := t.Begun; b != [2]Begun{} {
		text = fmt.Appendf(text, begunMark+begunFormat, b[0].Commit, uint64(b[0].Through), b[1].Commit, uint64(b[1].Through))
	}
	return string(text)
}

// CutMarked scans the end of a cursor from a mark on, if it has that mark, and returns the rest.
func CutMarked(cursor, mark, format string, into ...any) (rest string, ok bool) {
	rest, end, marked := strings.Cut(cursor, mark)
	return rest, !marked || scanWhole(end, format, into...)
}

func scanWhole(text, format string, into ...any) bool {
	_, err := fmt.Sscanf(text+"\n", format+"\n", into...)
	return err == nil
}

// ParseCursor takes what FormatCursor gave, or an older program, or nothing.
func ParseCursor(text string) (c Cursor, t Trail, ok bool) {
	numbers, begunOK := CutMarked(text, begunMark, begunFormat, &t.Begun[0].Commit, &t.Begun[0].Through, &t.Begun[1].Commit, &t.Begun[1].Through)
	if !begunOK {
		return Cursor{}, Trail{}, false
	}
	for region, mark := range slices.Backward(progressMarks[:]) {
		if rest, end, marked := strings.Cut(numbers, mark); marked {
			if t.progress[region], ok = parseProgress(end); !ok {
				return Cursor{}, Trail{}, false
			}
			numbers = rest
		}
	}
	numbers, losses, marked := strings.Cut(numbers, lossesMark)
	if marked {
		digest, err := strconv.ParseUint(losses, 10, 32)
		if err != nil {
			return Cursor{}, Trail{}, false
		}
		t.Losses = uint32(digest)
	}
	fields := strings.SplitN(numbers, "-", 4+2*trailTerms)
	times := [...]*event.Millis{&c[0], &c[1], &t.Since}
	for i, field := range fields {
		n, err := strconv.ParseUint(field, 10, 63)
		switch {
		case err != nil:
			return Cursor{}, Trail{}, text == ""
		case i < len(times):
			*times[i] = event.Millis(n)
		default:
			t.Terms = append(t.Terms, zone.Term(n))
		}
	}
	return c, t, len(fields) >= len(c)
}

// firstUses has the commit time of each term's first record. Only a region's own log has its terms.
type firstUses map[zone.Term]event.Millis

func keepEarliest[T comparable](f map[T]event.Millis, term T, commit event.Millis) {
	if first, known := f[term]; !known || commit < first {
		f[term] = commit
	}
}

// passed returns a region's terms that begin by a Cursor, in rising order.
func (f firstUses) passed(c Cursor, region event.Region) []zone.Term {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(t zone.Term) bool { return t.Owner() != region || f[t] > c[region] })
}

// astray goes by each region's highest term. A lower one may have joined the history late, from disks that returned.
func (f firstUses) astray(c Cursor, t Trail, losses gaps.List) bool {
	if t.Losses == gaps.Digest(losses) {
		losses = nil
	}
	for region := range event.Region(len(c)) {
		passed := f.passed(c, region)
		if len(passed) == 0 {
			continue
		}
		top := slices.Max(passed)
		plausible := t.Since == 0 || f[top] <= t.Since || t.mayHavePassed(top)
		afterLoss := slices.ContainsFunc(losses, func(loss *apiv1.Gap) bool { return int64(f[top]) > loss.AfterMs })
		if !slices.Contains(t.Terms, top) && (afterLoss || !plausible) {
			return true
		}
	}
	return false
}

// extend returns the Trail of a reader that has gone on to a Cursor. It keeps the terms that this replica has yet to see.
func (f firstUses) extend(t Trail, c Cursor) Trail {
	next := Trail{Since: t.Since, Losses: t.Losses, Begun: t.Begun, progress: t.progress}
	for region := range event.Region(len(c)) {
		terms := slices.Compact(slices.Sorted(slices.Values(append(t.of(region), f.passed(c, region)...))))
		for ; len(terms) > trailTerms; terms = terms[1:] {
			next.Since = max(next.Since, f[terms[0]])
		}
		next.Terms = append(next.Terms, terms...)
	}
	slices.Sort(next.Terms)
	return next
}

// termIndex is shared by a History's Views. Scans fill it, so that a step still costs nothing as it comes.
type termIndex struct {
	mu       sync.Mutex
	uses     firstUses
	holders  holders
	read     extent
	returned map[extent]holders
}

func newTermIndex() *termIndex {
	return &termIndex{uses: firstUses{}, holders: holders{}, returned: map[extent]holders{}}
}

// firstUses reads only what no View has read before.
func (v View) firstUses() (firstUses, holders, error) {
	x := v.terms
	if x == nil {
		return nil, nil, nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range v.segments {
		if s := &v.segments[i]; s.after(x.read.last) {
			if err := v.noteTerms(s, notes{x.uses, x.holders}); err != nil {
				return nil, nil, err
			}
			x.read.join(s.extent)
		}
	}
	for i := range v.returned {
		if s := &v.returned[i]; x.returned[s.extent] == nil {
			page := holders{}
			if err := v.noteTerms(s, notes{x.uses, page}); err != nil {
				return nil, nil, err
			}
			x.returned[s.extent] = page
		}
	}
	for _, u := range v.unsaved {
		if u.after(x.read.last) {
			if err := eachInSteps([]*leasepb.Step{u.Step}, anyCell, notes{x.uses, x.holders}.noteRecord); err != nil {
				return nil, nil, err
			}
			x.read.join(u.extent)
		}
	}
	return maps.Clone(x.uses), x.holdersOf(v), nil
}

// holdersOf leaves out what only later Views have.
func (x *termIndex) holdersOf(v View) holders {
	var own extent
	for i := range v.segments {
		own.join(v.segments[i].extent)
	}
	for i := range v.unsaved {
		own.join(v.unsaved[i].extent)
	}
	hs := holders{}
	for h, t := range x.holders {
		if end := own.last[h.region]; t.first <= end {
			hs[h] = tenure{t.first, min(t.last, end)}
		}
	}
	for i := range v.returned {
		for h, t := range x.returned[v.returned[i].extent] {
			hs.note(h, t)
		}
	}
	return hs
}

// notes is where the terms of some records go.
type notes struct {
	uses    firstUses
	holders holders
}

func (x notes) noteRecord(r *Record) { x.note(r.Region, r.Epoch, r.Commit) }

func (x notes) note(region event.Region, epoch lease.Epoch, commit event.Millis) {
	keepEarliest(x.uses, epoch.ZoneTerm(), commit)
	x.holders.note(holder{region, uint32(epoch)}, tenure{commit, commit})
}

// noteTerms needs only the index of a segment that has been rewritten.
func (v View) noteTerms(s *segment, x notes) error {
	if s.level == 0 || s.data != nil {
		return s.each(v.disk, anyCell, x.noteRecord)
	}
	index, _, err := s.readIndex(v.disk.Piece(s.ID))
	if err != nil {
		return err
	}
	origins, err := unpackOrigins(index)
	for _, o := range origins {
		x.note(o.region, o.epoch, o.commit)
	}
	return err
}
