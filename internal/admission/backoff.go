package admission

import (
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Backoffs holds ErrTooManyReads with each Retry-After that Backoff may choose, from one second up.
var Backoffs = func() (errs [timing.Stuck / time.Second]*refusal.Error) {
	for i := range errs {
		err := *ErrTooManyReads
		err.Wait = time.Duration(i) * time.Second
		errs[i] = &err
	}
	return errs
}()

// backoff chooses how long readers stay away: a second, and one more for each read that is refused for one admitted.
//
// Readers who come at their own pace and retry each second for ten make ten refusals of each read. Those
// cost what an answer does, so after any stall a node would go on refusing a load that it could serve.
type backoff struct {
	admitted, turnedAway float64 // both fade over settling; guarded by Controller.mu
	level                atomic.Int32
}

func (b *backoff) observe(u usage, period time.Duration) {
	fade := max(1-period.Seconds()/settling.Seconds(), 0)
	b.admitted = b.admitted*fade + float64(u.admitted)
	b.turnedAway = b.turnedAway*fade + float64(u.turnedAway)
	b.level.Store(int32(min(b.turnedAway/(b.admitted+leastPaced), float64(len(Backoffs)-1))))
}

// Backoff returns the index in Backoffs of the refusal for a read that Shed has turned away.
func (c *Controller) Backoff() int { return int(c.backoff.level.Load()) }
