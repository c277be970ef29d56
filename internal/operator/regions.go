package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// MoveZone hands a zone to a region, and returns once that region prices it.
// The zone is a cell of resolution 3, or a region's name for all at home there.
func (c Cluster) MoveZone(ctx context.Context, zone string, to event.Region, progress Progress) error {
	giver, id := c[to.Twin()], rand.Uint64()|1
	var given int64
	fate := "The move was not ordered"
	err := Poll(ctx, progress, func() (string, error) {
		request := &apiv1.MoveZoneRequest{Zone: zone}
		if current, err := ask(ctx, giver, node.GetSettings, &apiv1.GetSettingsRequest{Dated: true}); err == nil {
			if given == 0 {
				given, fate = current.GetNowMs(), "If the move was recorded all the same, the logs will finish it, and 'twinsurge status' names it until then"
			}
			request.RequestId, request.GivenMs, request.ExpiresMs = id, given, current.GetNowMs()+timing.TryLasts(ctx).Milliseconds()
		} else if connect.CodeOf(err) == connect.CodeInvalidArgument { // the region has yet to be upgraded, and takes no guards
			fate = "Some logs may have moved the zone, so repeat the command"
		} else {
			return setback(err)
		}
		response, err := askWithin(ctx, timing.SlowCall, giver, node.MoveZone, request)
		if err != nil || response.Done {
			return setback(err)
		}
		if request.RequestId != 0 {
			fate = "The move is recorded, so the logs will finish it unasked"
		}
		return fmt.Sprintf("%s is handing over to %s, for which every log must run in both, and catch up over the link", to.Twin(), to), nil
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w. %s", err, fate)
	}
	return err
}

// TakeOver has the region price its twin's zones, on the word that the twin is dead.
// The term that it returns is beyond AfterTerm, which a region that has been down must be given.
// As in the next two, the request's Guard is that of the status which the operator has seen, and may be left out.
func (r Region) TakeOver(ctx context.Context, what *apiv1.TakeOverRequest, progress Progress) (term uint32, err error) {
	response, err := insist(ctx, r.newOrder(what.Guard), progress, node.TakeOver, func(guard string) *apiv1.TakeOverRequest {
		return &apiv1.TakeOverRequest{AfterTerm: what.AfterTerm, GiveUp: what.GiveUp, WitnessStopped: what.WitnessStopped, Guard: guard, NowMs: clockBeside(guard)}
	})
	return response.GetTerm(), err
}

// ResumePricing opens a region that was wholly down, on
// the word that its twin took nothing over meanwhile, and perhaps that its disks are the latest.
func (r Region) ResumePricing(ctx context.Context, what *apiv1.ResumePricingRequest, progress Progress) error {
	_, err := insist(ctx, r.newOrder(what.Guard), progress, node.ResumePricing, func(guard string) *apiv1.ResumePricingRequest {
		return &apiv1.ResumePricingRequest{LatestDisks: what.LatestDisks, WitnessStopped: what.WitnessStopped, Guard: guard, NowMs: clockBeside(guard)}
	})
	return err
}

// AwaitSupport reports whether every log of a region that has just been resumed may price, or comes to within a few seconds.
func (r Region) AwaitSupport(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Stuck)
	defer cancel()
	return Poll(ctx, nil, func() (string, error) {
		status, err := r.Status(ctx)
		if slices.ContainsFunc(status.GetShards(), func(s *apiv1.ShardStatus) bool { return s.Unsupported || s.Witness != "" && s.Dormant != "" }) {
			return "support", nil
		}
		return setback(err)
	}) == nil
}

// Abandon lets the logs that wait for these nodes or entries go on without them,
// and returns once the abandoned nodes can no longer go on by themselves.
//
// Their marks let them do so for timing.Lapse after they stopped, whatever has become of the survivors.
// So the wait is timed here: a survivor that the twin refuses, or that an operator resumes, shows none.
func (r Region) Abandon(ctx context.Context, what *apiv1.AbandonReplicasRequest, progress Progress) error {
	var ordered time.Time
	o := r.newOrder(what.Guard)
	request := func(guard string) *apiv1.AbandonReplicasRequest {
		return &apiv1.AbandonReplicasRequest{Nodes: what.Nodes, LostEntries: what.LostEntries, Guard: guard}
	}
	return o.poll(ctx, progress, func() (string, error) {
		if _, err := give(ctx, o, node.AbandonReplicas, request); connect.CodeOf(err) == connect.CodeAborted && !ordered.IsZero() {
			return "", errors.New("the abandon was begun, but a replica has restarted since, so it is not given again; " +
				"see 'twinsurge status', and repeat the command only if a log still waits for a node that is gone for good")
		} else if err != nil {
			return r.unfinishedAbandon(ctx, err)
		}
		if ordered.IsZero() {
			ordered = time.Now()
		}
		status, err := r.Status(ctx)
		if err != nil {
			return setback(err)
		}
		if shards := WaitingFor(status, what.Nodes, what.LostEntries); len(shards) > 0 {
			return fmt.Sprintf("log shards %v are still waiting", shards), nil
		}
		unsettled := func(s *apiv1.ShardStatus) bool { return s.Role != "leader" || s.Dormant == apiv1.DormantSettling }
		if time.Since(ordered) < timing.Lapse || slices.ContainsFunc(status.Shards, unsettled) {
			return "keep the abandoned nodes down for 30 s, after which they can no longer go on by themselves", nil
		}
		return "", nil
	})
}

// ConfirmDestroyed says that some of the Unheard nodes will never run on their disks again.
func (r Region) ConfirmDestroyed(ctx context.Context, nodes []string, guard string, progress Progress) error {
	o := r.newOrder(guard)
	request := func(guard string) *apiv1.AbandonReplicasRequest {
		return &apiv1.AbandonReplicasRequest{Nodes: nodes, Destroyed: true, Guard: guard}
	}
	return o.poll(ctx, progress, func() (string, error) {
		if _, err := give(ctx, o, node.AbandonReplicas, request); err != nil {
			return setback(err)
		}
		return "", nil
	})
}

// Unheard returns the nodes for which a gap of the region is growing.
func Unheard(status *apiv1.Status) (nodes []string) {
	for _, s := range status.Shards {
		nodes = append(nodes, s.Unheard...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// unfinishedAbandon is setback, and names the logs that hold the order up. One that was wholly on the abandoned nodes does so for good.
func (r Region) unfinishedAbandon(ctx context.Context, cause error) (waitingFor string, err error) {
	if waitingFor, err = setback(cause); err != nil {
		return "", err
	}
	status, _ := r.Status(ctx)
	var leaderless []uint32
	for _, s := range status.GetShards() {
		if s.Role != "leader" {
			leaderless = append(leaderless, s.Shard)
		}
	}
	if leaderless == nil {
		return waitingFor, nil
	}
	return fmt.Sprintf("log shards %v have no leader; one that was wholly on the abandoned nodes needs them back, "+
		"or a rebuild: 'twinsurge status' gives the next step (%s)", leaderless, waitingFor), nil
}

// WaitingFor returns the log shards that can't go on without one of the nodes,
// and if lostEntries is set, those that lack entries which no replica holds, a range's checkpoint, or a copy of it that has not read lost entries.
func WaitingFor(status *apiv1.Status, nodes []string, lostEntries bool) (shards []uint32) {
	for _, s := range status.Shards {
		if lostEntries && (s.LostEntries || s.AheadAlone != "" || s.OnlyStrayed) || slices.ContainsFunc(s.WaitingFor, func(name string) bool { return slices.Contains(nodes, name) }) {
			shards = append(shards, s.Shard)
		}
	}
	return shards
}

// Rebuild refills a region from its twin, if its status asks for that, and returns
// once it has caught up. One that still has data starts over first. Zone terms then lie beyond after.
func (c Cluster) Rebuild(ctx context.Context, lost event.Region, after uint32, progress Progress) error {
	region, refill := c[lost], c[lost.Twin()].newOrder("")
	begun := false // the region has dropped data, or been told to
	return Poll(ctx, progress, func() (string, error) {
		status, err := region.Status(ctx)
		if err != nil {
			return setback(err)
		}
		pairing, overridden, differ := make(map[string]int), int64(0), len(status.DifferingRanges) > 0
		for _, s := range status.Shards {
			pairing[s.Pairing]++
			overridden, differ = max(overridden, s.OverriddenMs), differ || len(s.Forgetful) > 0 || slices.Contains(s.LackingPrices, lost.Twin().String())
		}
		if !status.NeedsRebuild && pairing["rebuilding"] == 0 && status.Partial { // the node may be cut off from the rest, as an abandoned one is
			region = region.rotated()
		}
		if status.NeedsRebuild && Emptied(status) {
			refill.guard = nil // each try is decided anew, by this status
			_, err = give(ctx, refill, node.RebuildTwin, func(guard string) *apiv1.RebuildTwinRequest {
				return &apiv1.RebuildTwinRequest{AfterTerm: after, Guard: guard, NowMs: clockBeside(guard)}
			})
		} else if status.NeedsRebuild {
			_, err = give(ctx, region.upIn(status).newOrder(status.Guard), node.StartOver, func(guard string) *apiv1.StartOverRequest {
				return &apiv1.StartOverRequest{Guard: guard}
			})
		}
		begun = begun || status.NeedsRebuild || pairing["rebuilding"] > 0
		paired := pairing["paired"]
		twinLacks := !status.NeedsRebuild && (differ && paired == len(status.Shards) || pairing["twin_lost"] > 0)
		switch {
		case connect.CodeOf(err) == connect.CodeAborted: // the order met another life than the status did, as on an abandoned node
			region = region.rotated()
			return "a log is not as the last status had it; asking again", nil
		case err != nil:
			return setback(err)
		case twinLacks && begun:
			return "", fmt.Errorf("%s has been emptied, to be refilled from %s, but %[2]s has lost data too; see 'twinsurge status' for what is missing and the next step", lost, lost.Twin())
		case twinLacks:
			return "", fmt.Errorf("it is %s that lost data, and this would drop the last copy of it; rebuild %[1]s instead", lost.Twin())
		case status.NeedsRebuild || paired == 0 || paired < len(status.Shards):
			return fmt.Sprintf("%d of %d log shards are paired, and %d are being refilled", paired, len(status.Shards), pairing["rebuilding"]), nil
		case status.Partial || status.Verdict == Unavailable:
			return fmt.Sprintf("the logs are paired, and %d of %d ranges are served; catching up", Served(status), len(status.Ranges)), nil
		case status.ComparedMs < overridden:
			return "comparing the regions, which takes two replicas of every range in each", nil
		}
		return "", nil
	})
}

// Emptied reports whether every log has lost or given up its data. Until then none is
// refilled, since no range could go on from both the twin's checkpoints and an old log.
func Emptied(status *apiv1.Status) bool {
	return !slices.ContainsFunc(status.Shards, func(s *apiv1.ShardStatus) bool {
		if s.Adding && s.Pairing == "both_empty" { // it waits for its turn to pair
			return false
		}
		return s.Superseded || s.Pairing != "refused" && s.Pairing != "pairing" && s.Pairing != "rebuilding"
	})
}

// Served counts the ranges that some node answers reads for.
func Served(status *apiv1.Status) int {
	count := 0
	for _, r := range status.Ranges {
		if slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" }) {
			count++
		}
	}
	return count
}
