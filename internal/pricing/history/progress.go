package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Records can join a history behind a Cursor: old disks return them, or a resumed region uses its commit times again.
// But what a replica lacks of one holder's steps is always the end. So a reader keeps how far it has read each holder's,
// and is given the rest before it goes on.

// maxPlaces is how many places in each region a reader keeps.
const maxPlaces = 32

// progress is how much of one region's records behind a Cursor its reader has passed.
type progress struct {
	settled event.Millis // up to here, all
	places  []place      // and those of some holders further, the earliest first
}

type place struct {
	term    uint32
	through event.Millis
	begun   Begun
	earlier uint32 // it also stands for so many terms below
}

func (p progress) isZero() bool { return p.settled == 0 && len(p.places) == 0 }

// lastTerm returns that of the last step that was passed, or zero.
func (p progress) lastTerm() uint32 {
	if len(p.places) == 0 {
		return 0
	}
	return p.places[len(p.places)-1].term
}

func (p progress) of(term uint32) place {
	at := place{term: term}
	if i := slices.IndexFunc(p.places, func(at place) bool { return at.term == term }); i >= 0 {
		at = p.places[i]
	}
	for _, later := range p.places {
		if later.term > term && later.term-term <= later.earlier {
			at.through = max(at.through, later.through)
		}
	}
	at.through = max(at.through, p.settled)
	return at
}

func inPlaceOrder(a, b place) int {
	return cmp.Or(cmp.Compare(a.through, b.through), cmp.Compare(a.term, b.term))
}

func (p *progress) set(at place) {
	p.places = slices.DeleteFunc(slices.Clone(p.places), func(old place) bool { return old.term == at.term })
	i, _ := slices.BinarySearchFunc(p.places, at, inPlaceOrder)
	p.places = slices.Insert(p.places, i, at)
}

// advance notes that the reader has had all that a View has of a region up to a commit time.
func (p *progress) advance(hs holders, region event.Region, to, expired event.Millis) {
	for h, t := range hs {
		if through := min(t.last, to); h.region == region && t.first <= to && through > p.of(h.term).through {
			p.set(place{term: h.term, through: through})
		}
	}
	p.settled = max(p.settled, min(expired, to))
	for len(p.places) > maxPlaces && p.joinClosest() {
	}
	for len(p.places) > maxPlaces || len(p.places) > 1 && p.places[0].through <= p.settled {
		p.settled, p.places = max(p.settled, p.places[0].through), p.places[1:]
	}
}

// joinClosest has one place stand for two successive holders. A replica that has the later one's steps has all of the earlier's,
// if they are of one life of the log. Terms leap between lives, so it takes the two whose terms are closest.
func (p *progress) joinClosest() bool {
	best, least := 0, uint32(math.MaxUint32)
	for i := 1; i < len(p.places); i++ {
		before, first := p.places[i-1], p.places[i].term-p.places[i].earlier
		if before.term < first && first-before.term < least && before.begun == (Begun{}) {
			best, least = i, first-before.term
		}
	}
	if best == 0 {
		return false
	}
	earlier := p.places[best].earlier + least + p.places[best-1].earlier
	p.places = slices.Delete(slices.Clone(p.places), best-1, best)
	p.places[best-1].earlier = earlier
	return true
}

// overtaken returns the earliest holder that has records behind a Cursor which its reader has not passed.
func (hs holders) overtaken(q *Query) (earliest holder, found bool) {
	for h, t := range hs {
		behind := q.After[h.region]
		if t.first <= behind && min(t.last, behind) > q.Trail.progress[h.region].of(h.term).through && (!found || hs.before(h, earliest)) {
			earliest, found = h, true
		}
	}
	return earliest, found
}

func (hs holders) before(a, b holder) bool {
	return cmp.Or(cmp.Compare(hs[a].first, hs[b].first), cmp.Compare(a.region, b.region), cmp.Compare(a.term, b.term)) < 0
}

// catchUp returns a page of a holder's records behind a Cursor.
func (v View) catchUp(q Query, h holder, t tenure) (Page, error) {
	at := q.Trail.progress[h.region].of(h.term)
	late := q
	late.only, late.through = &h, min(t.last, q.After[h.region])
	late.After, late.Trail.Begun = Cursor{math.MaxInt64, math.MaxInt64}, [2]Begun{}
	late.After[h.region], late.Trail.Begun[h.region] = at.through, at.begun
	page, err := v.page(late)
	if page.More && page.Next[h.region] < late.through {
		at.through, at.begun = page.Next[h.region], page.Trail.Begun[h.region]
	} else {
		at.through, at.begun = late.through, Begun{}
	}
	trail := q.Trail
	trail.progress[h.region].set(at)
	return Page{Records: page.Records, Next: q.After, Trail: trail, More: true, Skipped: v.base().after(late.After)}, err
}

const placeFormat, begunPlaceFormat = "%d.%d", "%d.%d.%d.%d"

const earlierMark = "n"

func (p progress) appendTo(text []byte) []byte {
	text = fmt.Appendf(text, "%d", p.settled)
	for _, at := range p.places {
		if at.begun == (Begun{}) {
			text = fmt.Appendf(text, "_"+placeFormat, at.term, at.through)
		} else {
			text = fmt.Appendf(text, "_"+begunPlaceFormat, at.term, at.through, at.begun.Commit, uint64(at.begun.Through))
		}
		if at.earlier > 0 {
			text = fmt.Appendf(text, earlierMark+"%d", at.earlier)
		}
	}
	return text
}

func parseProgress(text string) (p progress, ok bool) {
	fields := strings.SplitN(text, "_", maxPlaces*maxPlaces) // a reader that is catching up keeps more
	for _, field := range fields[1:] {
		var at place
		field, earlierOK := CutMarked(field, earlierMark, "%d", &at.earlier)
		if !earlierOK || !scanWhole(field, placeFormat, &at.term, &at.through) &&
			!scanWhole(field, begunPlaceFormat, &at.term, &at.through, &at.begun.Commit, &at.begun.Through) {
			return progress{}, false
		}
		p.set(at)
	}
	ok = scanWhole(fields[0], "%d", &p.settled)
	return p, ok
}
