package admission

import (
	"context"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// AdmitAtOnce is Admit for a single read whose caller can't wait. If it reports false, nothing has been charged or refused.
func (c *Controller) AdmitAtOnce(f Flow) bool {
	p := &c.reads
	p.mu.Lock()
	defer p.unlock()
	free := p.credit > 0 && p.clients.Next() == nil
	if free {
		p.admit(f, requestCost)
	}
	return free
}

// AdmitMany is Admit for several single reads. It holds a refusal back for as long as a client is likely to wait,
// since one that ignores Retry-After would otherwise keep the node refusing.
func (c *Controller) AdmitMany(f Flow, reads int, patience time.Duration) *refusal.Error {
	start := time.Now()
	refused := c.AdmitWithin(context.Background(), f, time.Duration(reads-1)*requestCost, patience)
	if refused != nil {
		time.Sleep(longestHold - time.Since(start))
		for now := time.Now(); reads > 0; reads-- {
			c.Refusals.Count(f.Client, refused.Resource, now)
		}
	}
	return refused
}

// AdmitWithin is Admit, but a request that would be refused joins the queue again until it has waited for patience.
func (c *Controller) AdmitWithin(ctx context.Context, f Flow, cost, patience time.Duration) *refusal.Error {
	for start := time.Now(); ; {
		refused := c.Admit(ctx, f, cost)
		if refused == nil || time.Since(start)+2*pacedPatience > patience {
			return refused
		}
		select {
		case <-time.After(pacedPatience):
		case <-ctx.Done():
			return refused
		}
	}
}
