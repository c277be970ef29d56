package trace

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A record's place is its seq, so a file that is sent under both mappings must have the same under each.
func TestAHeadingThatBeginsWithADigitTakesNoPlace(t *testing.T) {
	bug := known.Bug(t, "EDGE-4")
	const settings = "{time: {from: at, format: unix_s}, cell: h3, actor: {from: who}, kind: {from: type, values: {ride: RIDE_REQUEST}}"
	const file = "at,h3,who,type,2nd stop\n1798761600,892a100d2c3ffff,8,ride,\n"
	placeUnder := func(columns string) uint64 {
		m, err := mapping.Parse([]byte(settings + columns + "}"))
		if err != nil {
			t.Fatal(err)
		}
		for record, err := range Read(strings.NewReader(file), m, event.Grid{Resolution: 9}) {
			if err == nil {
				return record.Place
			}
		}
		t.Fatal("the file has no event")
		return 0
	}
	if without, with := placeUnder(""), placeUnder(", columns: [at, h3, who, type, stop]"); with != without {
		bug.Errorf("the record's place is %d without columns, and %d with them", without, with)
	}
}
