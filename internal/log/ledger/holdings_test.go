package ledger_test

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
)

// REV-111.
func TestCheckpointsAreChargedForTheHistoryThatIsInForce(t *testing.T) {
	l := ledgertest.Open(t, event.East)
	l.Cluster.History = time.Hour
	*l.Cluster = *l.Cluster.ForNode()
	charges := &l.Applied.Holdings()[budget.Checkpoints]
	for _, age := range []time.Duration{3 * time.Hour, time.Hour} {
		charges.Charge("c", 1, l.Applied.Closed()-ledger.Millis(age))
	}
	l.Ledger.ForgetCharges() // as after a restart, before the node has heard of any change
	for i, history := range []time.Duration{4 * time.Hour, time.Hour, time.Minute} {
		changed := *l.Cluster
		changed.History, changed.ChangedAt = history, event.Millis(i+1)
		l.Cluster.Hear(&changed)
		if l.Ledger.ForgetCharges(); charges.Held("c") != int64(2-i) {
			t.Errorf("with a history of %v the client holds %d, want %d", history, charges.Held("c"), 2-i)
		}
	}
}
