package quorum

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// The survivors tick together, so in one election of eight they time out together too.
func TestOneTimeoutElectsALeader(t *testing.T) {
	for seed := range uint64(100) {
		w := newTrio(t, seed)
		w.Run(time.Second)
		w.cutPower(w.leader())
		if !w.RunUntil((2*electionTicks+2)*timing.Beat, func() bool { return w.leader() != nil }) {
			t.Errorf("seed %d: the vote was split", seed)
		}
	}
}
