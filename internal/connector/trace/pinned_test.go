package trace

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestNoRecordThatWasWrittenAfterTheCheckIsRead(t *testing.T) {
	for _, checked := range []string{
		"time_ms,cell,kind,actor\n" + strings.Repeat("1700000000000,892a100d2c3ffff,RIDE_REQUEST,5555\n", 9000),
		strings.Repeat(`{"time_ms":1700000000000,"cell":"892a100d2c3ffff","kind":"RIDE_REQUEST","actor":5555}`+"\n", 9000),
	} {
		half := len(checked) / 2
		for later, want := range map[string]error{
			checked[:half] + strings.ReplaceAll(checked[half:], "5555", "6666"): ErrChanged,
			checked[:half]:    ErrChanged,
			"":                ErrChanged,
			checked + checked: nil,
		} {
			path := filepath.Join(t.TempDir(), "rides")
			file := must(os.Create(path))
			defer file.Close()
			l := Load{Mapping: mapping.Native(), Grid: event.Grid{Resolution: 9}, DeadLetters: io.Discard}
			survey := must(l.Check(t.Context(), io.NewSectionReader(file, 0, int64(must(file.WriteString(checked))))))
			must(0, os.WriteFile(path, []byte(later), 0o600))
			var got error
			for e, err := range l.inFile(survey) {
				if got = err; err == nil && e.Actor != 5555 {
					t.Fatalf("line %d has the actor %d", e.Line, e.Actor)
				}
			}
			if !errors.Is(got, want) {
				t.Errorf("with %d bytes in place of %d the reading ends in %v, want %v", len(later), len(checked), got, want)
			}
		}
	}
}
