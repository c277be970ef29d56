package timing

import (
	"context"
	"time"
)

// TryLasts returns for how long a log may begin an order that is sent now. That ends by the caller's deadline.
func TryLasts(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(SlowCall, time.Until(deadline))
	}
	return SlowCall
}
