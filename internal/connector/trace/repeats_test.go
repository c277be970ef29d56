package trace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// region keeps reservations. If it has a twin, the two are cut off, and a sender reaches both.
type region struct {
	pages sync.Map
	time  event.Millis
	twin  *region
}

func (*region) Shards() int { return 1 }

func (r *region) WhichReserved(_ context.Context, _ string, pages ...uint64) (reserved []bool, _ error) {
	for _, page := range pages {
		_, found := r.pages.Load(page)
		reserved = append(reserved, found)
	}
	return reserved, nil
}

func (r *region) ReservePages(_ context.Context, _ string, pages ...uint64) error {
	for _, page := range pages {
		r.pages.Store(page, true)
	}
	return nil
}

func (r *region) now(context.Context) (event.Millis, error) { return r.time, nil }

func (r *region) meet(context.Context) ([]stored.Cluster, bool, error) {
	if r.twin != nil {
		return []stored.Cluster{r, r.twin}, true, nil
	}
	return []stored.Cluster{r}, false, nil
}

// rides returns rows in order of time, 100 to a second.
func rides(from, to int) (rows []string) {
	for n := from; n < to; n++ {
		rows = append(rows, fmt.Sprintf("%d,892a100d2c3ffff,RIDE_REQUEST,%d", 1801402200000+10*n, 1e6+n))
	}
	return rows
}

func replaced(rows []string, old, with string) []string {
	return strings.Split(strings.ReplaceAll(strings.Join(rows, "\n"), old, with), "\n")
}

func runOf(t *testing.T, cluster *region, source string, rows []string) *repeats {
	l := Load{Source: source, Mapping: mapping.Native(), Grid: event.Grid{Resolution: 9}}
	survey := must(l.Check(t.Context(), fileOf("time_ms,cell,kind,actor\n"+strings.Join(rows, "\n")+"\n")))
	return l.newRepeats(cluster, l.source(survey), survey, 0)
}

func admit(t *testing.T, r *repeats) error {
	if err := r.look(t.Context()); err != nil {
		return err
	}
	return r.claim(t.Context())
}

func isRepeated(err error) bool {
	_, repeated := errors.AsType[*Repeated](err)
	return repeated
}

func TestAFileThatSharesRecordsWithAnotherIsFound(t *testing.T) {
	const n = 3000
	sent, cluster := rides(0, n), new(region)
	reversed := slices.Clone(sent)
	slices.Reverse(reversed)
	first := runOf(t, cluster, "", sent)
	must(0, admit(t, first))
	cluster.time += 100 * arrivalPeriod
	for name, c := range map[string]struct {
		source       string
		rows         []string
		found, named bool
	}{
		"gains a line":                {"", rides(0, n+1), true, true},
		"gains a line and a --source": {"rides", rides(0, n+1), true, true},
		"gains a first line":          {"", rides(-1, n), true, true},
		"is saved with CRLF":          {"", replaced(sent, "\n", "\r\n"), true, true},
		"loses its first line":        {"", sent[1:], true, false},
		"is reversed":                 {"", reversed, true, false},
		"begins with its last line":   {"", rides(n-1, 2*n), true, false},
		"has one line among others":   {"", slices.Insert(replaced(sent, "2c3ffff", "2c7ffff"), 1500, sent[1234]), true, false},
		"is the same":                 {"", sent, false, false},
		"grows under its source":      {first.file, rides(0, n+1), false, false},
		"follows it":                  {"", rides(n, 2*n), false, false},
		"has other cells":             {"", replaced(sent, "2c3ffff", "2c7ffff"), false, false},
		"has other riders":            {"", replaced(sent, "REQUEST,1", "REQUEST,2"), false, false},
	} {
		err := runOf(t, cluster, c.source, c.rows).look(t.Context())
		if repeated, found := errors.AsType[*Repeated](err); found != c.found || c.named && repeated.Source != first.file {
			t.Errorf("a file that %s: got %v", name, err)
		}
	}
	for line := 0; line < n; line += 97 {
		if err := runOf(t, cluster, "", sent[line:][:1]).look(t.Context()); !isRepeated(err) {
			t.Errorf("line %d alone: got %v", line, err)
		}
	}
}

func TestAFileThatIsTooLargeToListBarsItsSecondsInItsZone(t *testing.T) {
	const from, to = 50, 2*MaxListed + 50
	cluster := new(region)
	must(0, admit(t, runOf(t, cluster, "", rides(from, to))))
	for name, c := range map[string]struct {
		rows  []string
		found bool
	}{
		"is one line of it":            {rides(MaxListed, MaxListed+1), true},
		"is its last line":             {rides(to-1, to), true},
		"is the next part of a split":  {rides(to, to+500), false},
		"is the part before":           {rides(from-500, from), false},
		"has another kind in its time": {replaced(rides(7000, 7500), "RIDE_REQUEST", "DRIVER_AVAILABLE"), false},
		"has another city in its time": {replaced(rides(7000, 7500), "892a100d2c3ffff", "8928308280fffff"), false},
	} {
		if err := runOf(t, cluster, "", c.rows).look(t.Context()); isRepeated(err) != c.found {
			t.Errorf("a file that %s: got %v", name, err)
		}
	}
}

func TestOfTwoFilesAtOnceThatShareARecordOneIsRefused(t *testing.T) {
	for _, cut := range []bool{false, true} {
		east := new(region)
		west := east
		if cut {
			west = &region{twin: east}
			east.twin = west
		}
		runs := []*repeats{runOf(t, east, "", rides(0, 500)), runOf(t, west, "", rides(499, 900)), runOf(t, west, "", rides(500, 900))}
		for _, r := range runs {
			must(0, r.look(t.Context()))
		}
		for i, r := range runs { // the third overlaps only the second, which has withdrawn
			if err := r.claim(t.Context()); isRepeated(err) != (i == 1) {
				t.Errorf("cut: %v; file %d: got %v", cut, i, err)
			}
			east.time, west.time = east.time+5*arrivalPeriod, east.time+5*arrivalPeriod
		}
		if err := admit(t, runOf(t, west, "", rides(499, 900))); !isRepeated(err) {
			t.Errorf("cut: %v; the refused file, sent again: got %v", cut, err)
		}
	}
}

func TestOnlyTwoChosenSourcesMayShareRecords(t *testing.T) {
	cluster := new(region)
	must(0, admit(t, runOf(t, cluster, "monday", rides(0, 20))))
	if err := admit(t, runOf(t, cluster, "again", rides(0, 20))); err != nil {
		t.Errorf("under another --source: %v", err)
	}
	if err := admit(t, runOf(t, cluster, "", rides(7, 8))); !isRepeated(err) {
		t.Errorf("one of its lines, without a --source: got %v", err)
	}
}

func TestManyFilesLeaveFewMarksAndAreStillFound(t *testing.T) {
	const files, n = 12, 20_050 // so each shares a second with the next
	cluster, pages := new(region), 0
	for i := range files {
		must(0, admit(t, runOf(t, cluster, "", rides(i*n, (i+1)*n))))
		cluster.time += 100 * arrivalPeriod
	}
	for range cluster.pages.Range {
		pages++
	}
	if pages > 300_000 {
		t.Errorf("%d events left %d pages", files*n, pages)
	}
	for i := range files {
		if err := runOf(t, cluster, "", rides(i*n+n/2, i*n+n/2+1)).look(t.Context()); !isRepeated(err) {
			t.Errorf("a line of file %d: got %v", i, err)
		}
	}
}
