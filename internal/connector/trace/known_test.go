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
