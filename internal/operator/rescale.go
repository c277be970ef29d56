package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// StillJoining says what keeps new nodes from carrying their share, or returns
// "" once they do.
func (r Region) StillJoining(ctx context.Context, names []string) string {
	status, err := r.Status(ctx)
	if err != nil {
		return "no node answers: " + err.Error()
	}
	for _, name := range names {
		if !FindNode(status, name).GetUp() {
			return name + " has yet to join"
		}
	}
	if !status.Settled {
		return moves(status)
	}
	// With more nodes than replicas of ranges, some rightly get none. So do
	// those that a large region keeps for its logs and its planner.
	if len(status.Nodes) <= len(status.Ranges) {
		for _, name := range names {
			if len(FindNode(status, name).GetRoles()) == 0 {
				return name + " has no share yet"
			}
		}
	}
	return ""
}

// ErrNoSuchNode means that a region's planner neither has a node of that name, nor has removed one.
var ErrNoSuchNode = errors.New("nothing was removed")

// RemoveNode drains a node, and returns once the region no longer needs it.
func (r Region) RemoveNode(ctx context.Context, name string, progress Progress) error {
	ordered := false    // until then, a node that is not listed may be unknown, or only unknown to the one that answers
	var listedAt uint64 // the last plan that had it
	return Poll(ctx, progress, func() (string, error) {
		status, err := r.Status(ctx)
		if err != nil {
			return setback(err)
		}
		leaving := FindNode(status, name)
		if leaving != nil {
			listedAt = max(listedAt, status.PlanVersion)
		}
		switch {
		case leaving == nil && ordered && status.Node == name && listedAt != 0 && status.PlanVersion > listedAt:
			return "", nil
		case leaving == nil && (status.PlanVersion == 0 || FindNode(status, status.Node) == nil):
			// Such as the node that left, or one that has just started: ask another first.
			ways := r.ways()
			r = r.at(slices.Concat(ways[1:], ways[:1])...)
			return status.Node + " doesn't know the region's members", nil
		case leaving == nil && ordered:
			return "", nil
		case !leaving.GetDraining():
			request := &apiv1.RemoveNodeRequest{Name: name}
			if status.Guard != "" { // or else the region has yet to be upgraded
				request.PlanVersion, request.ExpiresMs = status.PlanVersion, status.NowMs+timing.TryLasts(ctx).Milliseconds()
			}
			_, err := ask(ctx, r, node.RemoveNode, request)
			if leaving == nil && connect.CodeOf(err) == connect.CodeInvalidArgument {
				return "", fmt.Errorf("%w: %w", ErrNoSuchNode, err)
			} else if err != nil {
				return setback(err)
			}
		}
		ordered = true
		return fmt.Sprintf("%s still serves %d ranges; %s", name, Serving(status, name), moves(status)), nil
	})
}

func moves(status *apiv1.Status) string {
	if len(status.Moves) == 0 {
		return "waiting for the planner"
	}
	return fmt.Sprintf("%d moves under way", len(status.Moves))
}

// FindNode returns nil if the region has no such node.
func FindNode(status *apiv1.Status, name string) *apiv1.NodeStatus {
	for _, n := range status.Nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Serving counts the ranges that a node answers reads for.
func Serving(status *apiv1.Status, name string) int {
	count := 0
	for _, r := range status.Ranges {
		if slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.Node == name && c.State == "serving" }) {
			count++
		}
	}
	return count
}
