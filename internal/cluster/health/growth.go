package health

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// Unpaired reports whether a replica is of an added log that has yet to pair. Nothing depends on such a log while the plan has it as being added.
func Unpaired(s *apiv1.ShardStatus) bool {
	return s.Pairing == "" || s.Pairing == "pairing" || s.Pairing == "both_empty"
}

// unbegun reports whether a log that is being added is left out of the status: it holds nothing, or no order can help it.
func unbegun(s *apiv1.ShardStatus) bool {
	waits := !led(s) && (len(s.WaitingFor) > 0 && len(s.Voters) > 0 || len(s.LaterHistoryOn) > 0)
	return s.LostEntries || Unpaired(s) && !waits
}

func (a *assessment) checkGrowth() {
	wanted := len(a.Plan.Shards)
	for _, s := range a.status.Shards {
		wanted = max(wanted, int(s.WantedShards))
	}
	if open := a.Plan.OpenShards(); open < wanted {
		a.add(notice, fmt.Sprintf("log shards are being added: %d of %d take events", open, wanted),
			"wait: each takes a second or two, given the link, and at most two nodes down in each region; start or remove any others")
	}
}

// Uncounted reports whether a replica has opened, and can't go on as it was, in a log that the ranges don't read. The log was
// added after the backup that its cluster has been restored from. first is the status of log 0.
func Uncounted(replica, first *apiv1.ShardStatus) bool {
	unread := first.CountedShards != 0 && replica.Shard >= first.CountedShards
	return replica.Pairing == "after_backup" || unread && (replica.LostEntries || replica.Pairing == "twin_lost" && replica.TrimmedMs != 0)
}

// checkUncounted keeps such a log out of the status, which would otherwise advise going on from it.
func (a *assessment) checkUncounted(log *apiv1.ShardStatus, replicas []*apiv1.ShardStatus) bool {
	if log.Shard == 0 {
		return false
	}
	if first := a.status.Shards[0]; !Uncounted(log, first) { // a log 0 that is stopped by the wrong disks can't tell yet
		return log.Added && log.Pairing == "twin_lost" && !led(first) && (first.LostEntries || len(first.LaterHistoryOn) > 0)
	}
	var nodes []string
	for _, s := range replicas {
		if len(s.Voters) > 0 {
			nodes = append(nodes, s.Node)
		}
	}
	keep := a.takeBack(nodes...) + " counts its events, or to give them up,"
	if led(log) { // its replicas set nothing aside
		keep = "have senders resend what they sent since the backup, and"
	}
	a.add(degraded, fmt.Sprintf("shard %d: the log on %s is none of those that this cluster reads, as on a disk from after the backup that was restored", log.Shard, list(nodes)),
		fmt.Sprintf("if there was a restore, %s stop all those nodes, move log/%d out of their data directories, and start them; "+
			"otherwise start every node on its own disk", keep, log.Shard))
	return true
}
