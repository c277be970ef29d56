package trace

import (
	"os"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The street is "Main St,east", so riders 17 and 18 are both read as "east".
func TestAStrayCommaInTextThatIsReadShiftsNoColumn(t *testing.T) {
	const settings = "time: {from: at, format: unix_s}, kind: {always: RIDE_REQUEST}, actor: {from: who, format: string}, where: [{from: street, not_in: [test]}]"
	bug := known.Bug(t, "REC-18")
	if got := outcomeOf(settings, "at,cell,street,who,x\n_,Main St,east,17,\n_,Main St,east,18,\n"); got == "2 events of 1 actors" {
		bug.Errorf("two riders' rows are read as %s", got)
	}
}

// fastparquet 2026.11 wrote the file's three rows, with times="int96".
func TestFastparquetsInt96TimesAreRead(t *testing.T) {
	const settings = "{time: {from: at, format: timestamp}, lat: lat, lng: lng, actor: {from: who}, kind: {always: RIDE_REQUEST}}"
	bug := known.Bug(t, "REV-110")
	p := must(openTrips(must(os.ReadFile("testdata/fastparquet-int96.parquet")), settings))
	for record, err := range p.Read(0, event.Grid{Resolution: 9}) {
		if err != nil && strings.Contains(err.Error(), "INT96") {
			bug.Errorf("%v", err)
		} else if err != nil || record.Time != event.Millis(1801420200000+record.Line-1) {
			t.Errorf("row %d gives %+v, %v", record.Line, record.Event, err)
		}
	}
}
