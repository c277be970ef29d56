package transport

import (
	"context"
	"iter"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// costPerMessage is about what a stream spends on one publication.
const costPerMessage = 3 * time.Microsecond

// paced has a stream share the rate of reads. In an overload it is refused at its start, or waits for a turn
// after each write, and so writes less often. One that gets no turn while its prices are fresh ends with the refusal.
func paced[Req, M any](run Streamer[Req, M]) Streamer[Req, M] {
	return func(ctx context.Context, req *Req, send func(iter.Seq[*M]) error) error {
		v := VisitOf(ctx)
		controller, flow := v.port.Admission, admission.Flow{Client: v.Client, Priority: admission.Stream}
		if refused := controller.Admit(ctx, flow, 0); refused != nil {
			return refused
		}
		return run(ctx, req, func(messages iter.Seq[*M]) error {
			var cost time.Duration
			err := send(func(yield func(*M) bool) {
				for m := range messages {
					if cost += costPerMessage; !yield(m) {
						return
					}
				}
			})
			for start := time.Now(); err == nil; time.Sleep(timing.Poll) {
				refused := controller.Admit(ctx, flow, cost)
				if refused == nil {
					return nil
				} else if time.Since(start) > timing.Fresh {
					return refused
				}
				err = ctx.Err()
			}
			return err
		})
	}
}
