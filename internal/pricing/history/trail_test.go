package history

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// dated is a publication under a zone term, so many seconds after the epoch.
type dated struct {
	term   zone.Term
	second event.Millis
}

// historyOf gives each publication a checkpoint of its own, or stores none.
func historyOf(t *testing.T, keep event.Millis, stored bool, steps ...[]dated) View {
	g := newRig(t, 1, keep, 0)
	for _, list := range steps {
		for _, d := range list {
			q := board.Dated{ZoneTerm: d.term}
			g.now = epoch + 1000*d.second
			q.Cell, q.Version, q.Value, q.Published = cellNumbered(0), uint64(d.second), 200, g.now
			g.add(&leasepb.Step{Region: uint32(d.term.Owner()), CommitMs: int64(g.now), Body: (&board.Step{Published: []board.Dated{q}}).Body()})
			if stored {
				g.checkpoint(true, func() {})
			}
		}
	}
	return g.View()
}

// readOn reads up to so many pages of one record.
func readOn(v View, cursor string, pages int) (next string, records int, _ error) {
	for more := true; more && pages > 0; pages-- {
		after, trail, ok := ParseCursor(cursor)
		if !ok {
			return "", 0, errors.New("malformed: " + cursor)
		}
		page, err := v.Next(Query{After: after, Trail: trail, To: math.MaxInt64, Limit: 1})
		if err != nil {
			return "", 0, err
		}
		cursor, records, more = FormatCursor(page.Next, page.Trail), records+len(page.Records), page.More
	}
	return cursor, records, nil
}

// moves has a zone change its owner every second.
func moves(first dated, count int) (list []dated) {
	for i := range count {
		list = append(list, dated{first.term + zone.Term(i), first.second + event.Millis(i)})
	}
	return list
}

func TestACursorIsRefusedOnlyIfItIsPastATermThatItsReaderNeverHad(t *testing.T) {
	kept := moves(dated{1, 1}, 20)
	for name, c := range map[string]struct {
		lost, since []dated
		astray      bool
	}{
		"the lost steps were ahead":         {[]dated{{19, 900}}, []dated{{101, 100}, {101, 1000}}, true},
		"and under a term of their time":    {[]dated{{901, 900}}, []dated{{101, 100}, {101, 1000}}, true},
		"the other region's term is higher": {[]dated{{19, 900}}, []dated{{101, 100}, {102, 100}}, true},
		"they were of the right time":       {[]dated{{19, 50}, {51, 51}}, []dated{{101, 100}, {102, 101}}, false},
		"and under very many terms":         {moves(dated{21, 21}, 40), []dated{{101, 100}, {102, 101}}, false},
		"the replica is only behind":        {moves(dated{21, 21}, 40), nil, false},
	} {
		for _, stored := range []bool{false, true} {
			cursor, _, _ := readOn(historyOf(t, 3_600_000, stored, kept, c.lost), "", 100)
			_, records, err := readOn(historyOf(t, 3_600_000, stored, kept, c.since), cursor, 100)
			if errors.Is(err, ErrAstray) != c.astray || !c.astray && (err != nil || records != len(c.since)) {
				t.Errorf("if %s, %s gets %d records, and %v", name, cursor, records, err)
			}
		}
	}
}

// rebuilt gives a history the gap of disks that were lost from second 20 to 99, and watermarks at another second.
func rebuilt(v View, second event.Millis) View {
	v.Losses = gaps.Lost(zone.Term(101).Owner(), epoch+20_000, epoch+99_000)
	v.Watermarks = replica.Watermarks{epoch + 1000*second, epoch + 1000*second}
	return v
}

func TestACursorThatLacksTermsOutlastsARebuildOnlyIfItsTimeWasRight(t *testing.T) {
	kept := moves(dated{1, 1}, 20)
	since := []dated{{101, 100}, {101, 1000}}
	for _, first := range []dated{{21, 21}, {901, 900}} {
		manyTerms, _, _ := readOn(historyOf(t, 3_600_000, true, kept, moves(first, 40)), "", 100)
		at := epoch + 1000*first.second
		for name, cursor := range map[string]string{
			"has passed many terms":         manyTerms,
			"began after its terms expired": FormatCursor(Cursor{at, at}, Trail{Since: at}),
			"is of version 2":               fmt.Sprintf("%d-%d", at, at),
		} {
			early, _, err := readOn(rebuilt(historyOf(t, 3_600_000, true, kept), 99), cursor, 100)
			if err != nil {
				t.Fatalf("before any new publication, %s gets %v", cursor, err)
			}
			for _, cursor := range []string{cursor, early} {
				_, records, err := readOn(rebuilt(historyOf(t, 3_600_000, true, kept, since), 1000), cursor, 100)
				if ahead := first.second > 99; errors.Is(err, ErrAstray) != ahead || !ahead && records != len(since) {
					t.Errorf("%s, which %s, gets %d records, and %v", cursor, name, records, err)
				}
			}
		}
	}
}

func TestACursorFromAfterARebuildGoesOnAtAReplicaThatIsManyTermsBehind(t *testing.T) {
	since := moves(dated{101, 100}, 40)
	cursor, _, _ := readOn(rebuilt(historyOf(t, 3_600_000, true, since), 140), "", 100)
	if _, _, err := readOn(rebuilt(historyOf(t, 3_600_000, true, since[:2]), 101), cursor, 100); err != nil || cursor == "" {
		t.Errorf("%q gets %v", cursor, err)
	}
}

func TestAMalformedDigestOfLossesIsRefused(t *testing.T) {
	for _, cursor := range []string{"-g1", "1-g1", "1-2-3-g", "1-2-3-gx", "1-2-3-g1-4", "1-2-3-g4294967296"} {
		if _, _, ok := ParseCursor(cursor); ok {
			t.Errorf("%s is taken", cursor)
		}
	}
}

func TestACursorGoesOnAtAReplicaThatHasKeptMoreOrLess(t *testing.T) {
	steps := moves(dated{1, 1}, 60)
	views := [...]View{historyOf(t, 3_600_000, true, steps), historyOf(t, 10_000, true, steps)}
	for pages := range len(steps) {
		for i := range views {
			cursor, _, _ := readOn(views[i], "", pages)
			for turn := range 4 {
				var err error
				if cursor, _, err = readOn(views[(i+turn+1)%2], cursor, 1); err != nil {
					t.Fatalf("after %d pages at replica %d, and %d turns: %v", pages, i, turn, err)
				}
			}
		}
	}
}

func TestCursorsPassBetweenThisProgramAndAnOlderOne(t *testing.T) {
	cursor, records, err := readOn(historyOf(t, 3_600_000, true, moves(dated{1, 1}, 20)), fmt.Sprintf("%d-%d", epoch+9000, epoch+10_000), 100)
	if err != nil || records != 10 {
		t.Errorf("the older one's gets %d records, and %v", records, err)
	}
	var c Cursor
	if _, err := fmt.Sscanf(cursor, "%d-%d", &c[0], &c[1]); err != nil || c != (Cursor{epoch + 19_000, epoch + 20_000}) {
		t.Errorf("the older one takes %s for %v (%v)", cursor, c, err)
	}
}

// The reader was at an older program's node in one region, and turns to the other, which has yet to hear of a takeover.
func TestAnOlderProgramsCursorGoesOnThroughAReplicaThatIsBehind(t *testing.T) {
	before, takeover := moves(dated{1, 1}, 2), []dated{{102, 10}, {102, 11}}
	cursor, _, _ := readOn(historyOf(t, 3_600_000, true, before), fmt.Sprintf("%d-%d", epoch+1000, epoch+10_000), 100)
	if _, records, err := readOn(historyOf(t, 3_600_000, true, before, takeover), cursor, 100); err != nil || records != 1 {
		t.Errorf("%s gets %d records, and %v", cursor, records, err)
	}
}

// The replica's highest term has left the trail, and seems to have begun later there, as its first records have expired.
func TestACursorGoesOnAtAReplicaThatIsManyTermsBehindAndHasKeptLess(t *testing.T) {
	var long []dated
	for second := range event.Millis(60) {
		long = append(long, dated{1, 1 + second})
	}
	cursor, _, _ := readOn(historyOf(t, 3_600_000, true, long, moves(dated{3, 61}, 2*trailTerms)), "", 100)
	if _, _, err := readOn(historyOf(t, 10_000, true, long), cursor, 100); err != nil {
		t.Errorf("%s gets %v", cursor, err)
	}
}
