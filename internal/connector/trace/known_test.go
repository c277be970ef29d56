package trace

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestARunThatStoredNothingBarsNoOtherWay(t *testing.T) {
	bug, cluster, heard := known.Bug(t, "CONN-1455"), &forgetful{until: map[uint64]int{}}, func() error { return nil }
	must(0, wayOf("").propose(t.Context(), heard, cluster))
	if err := wayOf("identity: {name: rides, id: id}").propose(t.Context(), heard, cluster); err != nil {
		bug.Errorf("%v", err)
	}
}

// The street is "Main St,east", so riders 17 and 18 are both read as "east".
func TestAStrayCommaInTextThatIsReadShiftsNoColumn(t *testing.T) {
	const settings = "time: {from: at, format: unix_s}, kind: {always: RIDE_REQUEST}, actor: {from: who, format: string}, where: [{from: street, not_in: [test]}]"
	bug := known.Bug(t, "REC-18")
	if got := outcomeOf(settings, "at,cell,street,who,x\n_,Main St,east,17,\n_,Main St,east,18,\n"); got == "2 events of 1 actors" {
		bug.Errorf("two riders' rows are read as %s", got)
	}
}
