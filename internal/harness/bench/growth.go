package bench

import (
	"context"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// promisedPause is the longest that a rescale may hold up a cell.
const promisedPause = 5 * time.Second

// playGrowth adds all the new nodes to the east at once.
func (r *run) playGrowth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.say("adding %d nodes to the east", r.Join)
	err := r.timed("adding", &r.record.Add, func() error {
		_, err := r.cluster.Add(ctx, event.East.String(), r.Join)
		return err
	})
	sleepUntil(ctx, time.Now().Add(worstOf)) // while leases and leaders go to them
	return err
}
