package trace

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// rides returns rows in order of time, 100 to a second.
func rides(from, to int) (rows []string) {
	for n := from; n < to; n++ {
		rows = append(rows, fmt.Sprintf("%d,892a100d2c3ffff,RIDE_REQUEST,%d", 1801402200000+10*n, 1e6+n))
	}
	return rows
}

func repeatsOf(t *testing.T, source string, rows []string) repeats {
	l := Load{Source: source, Mapping: mapping.Native(), Grid: event.Grid{Resolution: 9}}
	survey := must(l.Check(t.Context(), fileOf("time_ms,cell,kind,actor\n"+strings.Join(rows, "\n")+"\n")))
	return repeats{l, l.source(survey), survey.picks}
}

func TestAFileThatSharesRecordsWithAnotherIsFound(t *testing.T) {
	const n = 30_000
	sent := rides(0, n)
	reversed := slices.Clone(sent)
	slices.Reverse(reversed)
	var thinned, elsewhere []string
	for i, row := range sent {
		if elsewhere = append(elsewhere, strings.Replace(row, "2c3ffff", "2c7ffff", 1)); i%5 == 2 {
			thinned = append(thinned, row)
		}
	}
	cluster, first := &forgetful{until: map[uint64]int{}}, repeatsOf(t, "", sent)
	must(0, first.claim(t.Context(), cluster))
	for name, c := range map[string]struct {
		source       string
		rows         []string
		found, named bool
	}{
		"gains a line":                {"", rides(0, n+1), true, true},
		"gains a line and a --source": {"rides", rides(0, n+1), true, true},
		"gains a first line":          {"", rides(-1, n), true, true},
		"is saved with CRLF":          {"", strings.Split(strings.Join(sent, "\r\n"), "\n"), true, true},
		"loses its first line":        {"", sent[1:], true, false},
		"is reversed":                 {"", reversed, true, false},
		"is filtered":                 {"", thinned, true, false},
		"is two minutes of it":        {"", sent[7000:19000], true, false},
		"begins with its last line":   {"", rides(n-1, 2*n), true, false},
		"ends with its first line":    {"", rides(-n, 1), true, true},
		"is the same":                 {"", sent, false, false},
		"grows under its source":      {first.file, rides(0, n+1), false, false},
		"follows it":                  {"", rides(n, 2*n), false, false},
		"has other cells":             {"", elsewhere, false, false},
	} {
		err := repeatsOf(t, c.source, c.rows).find(t.Context(), cluster)
		if repeated, found := errors.AsType[*Repeated](err); found != c.found || c.named && repeated.Source != first.file {
			t.Errorf("a file that %s: got %v", name, err)
		}
	}
}

func TestOnlyTwoChosenSourcesMayShareRecords(t *testing.T) {
	cluster := &forgetful{until: map[uint64]int{}}
	must(0, repeatsOf(t, "monday", rides(0, 20)).claim(t.Context(), cluster))
	if err := repeatsOf(t, "again", rides(0, 20)).find(t.Context(), cluster); err != nil {
		t.Errorf("under another --source: %v", err)
	}
	if err := repeatsOf(t, "", rides(7, 8)).find(t.Context(), cluster); err == nil {
		t.Error("one of its lines is taken without a --source")
	}
}
