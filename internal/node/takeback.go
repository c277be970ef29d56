package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func (a admin) TakeBack(ctx context.Context, r *connect.Request[apiv1.TakeBackRequest]) (*connect.Response[apiv1.TakeBackResponse], error) {
	status, err := a.node.coordinator.Status(ctx)
	if err != nil {
		return nil, err
	}
	what, err := planTakeBack(status, r.Msg)
	if err == nil {
		err = a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_CheckGuard{CheckGuard: true}})
	}
	if err != nil {
		return nil, err
	}
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_TakeBack{TakeBack: what}}}
	if err = a.node.command(command); errors.Is(err, shard.ErrUnfinished) {
		return respond(&apiv1.TakeBackResponse{}, nil)
	}
	return respond(&apiv1.TakeBackResponse{Done: true, Untaken: command.Untaken}, err)
}

// planTakeBack adds what no single log knows: which lost entries some range may have counted.
func planTakeBack(status *apiv1.Status, r *apiv1.TakeBackRequest) (*shardpb.TakeBack, error) {
	if !slices.ContainsFunc(status.Nodes, func(n *apiv1.NodeStatus) bool { return n.Name == r.Node }) {
		return nil, refusal.New(refusal.Invalid, "%s has no node %q", status.Region, r.Node)
	}
	if status.NeedsRebuild || slices.ContainsFunc(status.Shards, (*apiv1.ShardStatus).GetOnlyStrayed) {
		return nil, refusal.New(refusal.Conflict, "ranges of %s may have counted those events already; first do what 'twinsurge status' says about its lost entries", status.Region)
	}
	what := &shardpb.TakeBack{Node: r.Node, Id: cmp.Or(r.RequestId, rand.Uint64()|1)}
	for _, gap := range gaps.CountedTwice(status.Gaps) {
		what.CountedThrough = max(what.CountedThrough, gap.ThroughMs)
	}
	return what, nil
}

// setAsideByRetired lists the files that no replica is left to report.
func (a *Actors) setAsideByRetired() (logs []*apiv1.SetAsideLog) {
	for _, s := range a.Shards {
		logs = append(logs, s.Estate()...)
	}
	return logs
}
