package cli

import (
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAnAbandonThatAcceptsStrayedCopiesSaysSo(t *testing.T) {
	status := &apiv1.Status{Shards: []*apiv1.ShardStatus{{Role: "leader", OnlyStrayed: true}, {Shard: 1, LostEntries: true}}}
	for _, lostEntries := range []bool{false, true} {
		if risk := riskOfAbandoning(status, lostEntries); strings.Contains(risk, "COUNT TWICE") != lostEntries {
			t.Errorf("with lost entries %t, the risk is %q", lostEntries, risk)
		}
	}
}
