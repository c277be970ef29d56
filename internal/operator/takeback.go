package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// Keeper is a node that may have set logs aside.
type Keeper struct {
	Region Region
	Name   string
}

// TakeBack has the running logs take the events of the logs that some nodes have set aside.
// It returns the nodes whose files still hold something that could not be taken.
//
// The nodes are asked in turn, since a log that was added after a backup runs again only once every node that has it has obeyed.
func TakeBack(ctx context.Context, keepers []Keeper, progress Progress) (keeping []string, _ error) {
	id, done := rand.Uint64()|1, make([]bool, len(keepers))
	err := Poll(ctx, progress, func() (string, error) {
		var waits []string
		for i, k := range keepers {
			if done[i] {
				continue
			}
			response, err := give(ctx, k.Region.newOrder(""), node.TakeBack, func(guard string) *apiv1.TakeBackRequest {
				return &apiv1.TakeBackRequest{Node: k.Name, RequestId: id, Guard: guard}
			})
			switch wait, err := setback(err); {
			case err != nil:
				return "", err
			case wait != "":
				waits = append(waits, wait)
			case !response.Done:
				waits = append(waits, fmt.Sprintf("%s is sending its files, for which it must be up and have joined each of its logs, both regions must take events, and the link must work", k.Name))
			case response.Untaken > 0:
				keeping = append(keeping, k.Name)
			}
			done[i] = response.GetDone()
		}
		return strings.Join(slices.Compact(waits), "; "), nil
	})
	return keeping, err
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
