package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// TakeBack has the running logs take the events of the logs that a node has set aside.
// It returns how many of those logs still hold something that could not be taken.
func (r Region) TakeBack(ctx context.Context, name string, progress Progress) (untaken uint32, _ error) {
	id := rand.Uint64() | 1
	err := Poll(ctx, progress, func() (string, error) {
		response, err := give(ctx, r.newOrder(""), node.TakeBack, func(guard string) *apiv1.TakeBackRequest {
			return &apiv1.TakeBackRequest{Node: name, RequestId: id, Guard: guard}
		})
		if untaken = response.GetUntaken(); err != nil || response.Done {
			return setback(err)
		}
		return fmt.Sprintf("%s is sending its files, for which it must be up and have joined each of its logs, both regions must take events, and the link must work", name), nil
	})
	return untaken, err
}

// SetAsideOn returns the patterns of a node's files that may have the only copy of some events.
func SetAsideOn(status *apiv1.Status, name string) (files []string) {
	for _, log := range status.SetAsideLogs() {
		if log.Node == name && log.Files != "" && !slices.Contains(files, log.Files) {
			files = append(files, log.Files)
		}
	}
	return files
}
