package health

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// Unpaired reports whether a replica is of an added log that has yet to pair. Nothing depends on such a log while the plan has it as being added.
func Unpaired(s *apiv1.ShardStatus) bool {
	return s.Pairing == "" || s.Pairing == "pairing" || s.Pairing == "both_empty"
}

// unbegun reports whether a log that is being added is left out of the status: it holds nothing, and waits for no operator.
func unbegun(s *apiv1.ShardStatus) bool {
	return Unpaired(s) && (len(s.WaitingFor) == 0 || len(s.Voters) == 0) && !s.LostEntries && len(s.LaterHistoryOn) == 0
}

func (a *assessment) checkGrowth() {
	wanted := len(a.Plan.Shards)
	for _, s := range a.status.Shards {
		wanted = max(wanted, int(s.WantedShards))
	}
	if open := a.Plan.OpenShards(); open < wanted {
		a.add(notice, fmt.Sprintf("log shards are being added: %d of %d take events", open, wanted),
			"wait: each takes about a second, given the link, and at most two nodes down in each region; start or remove any others")
	}
}
