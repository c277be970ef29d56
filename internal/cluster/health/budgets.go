package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
)

// warnShare of its allowance is where a client is named. The alert TwinsurgeBudgetRunningOut has the same.
const warnShare = 0.75

var budgetAdvice = [budget.Stores]struct{ what, refused, nextStep string }{
	budget.Identities:  {"memory for identities", "events", "have it send fewer and larger batches, from fewer sources, or give the nodes more memory"},
	budget.Cells:       {"memory for cells", "events for new cells", "check the cells that it sends, or add nodes"},
	budget.Windows:     {"memory for windows", "events", "have it send less, or add nodes"},
	budget.Disk:        {"log's disk", "events", "restore the link if it is cut, or grow the disks"},
	budget.Checkpoints: {"disk for checkpoints", "events", "have it send less, or grow the disks"},
}

// checkBudgets names who is using a store up. While only large holders are refused
// the region is doing its job, so the verdict changes only once nothing is free.
func (a *assessment) checkBudgets() {
	for store, advice := range budgetAdvice {
		var worst *apiv1.BudgetStatus
		_, named := a.shardsWhere(func(s *apiv1.ShardStatus) (tight bool) {
			for _, b := range s.Budgets {
				if b.Store == budget.Store(store).String() && float64(b.Held) >= warnShare*float64(b.Allowed) {
					if tight = true; worst == nil || b.Held-b.Allowed > worst.Held-worst.Allowed {
						worst = b
					}
				}
			}
			return tight
		})
		if worst == nil {
			continue
		}
		amount := func(n int64) string { return humanize.IBytes(uint64(n)) }
		if budget.Store(store) == budget.Cells {
			amount = humanize.Comma
		}
		holder := fmt.Sprintf("%s holds %s, and %s of %s are free", worst.LargestClient, amount(worst.Held), amount(worst.Free), amount(worst.Used+worst.Free))
		nextStep := advice.nextStep + "; see \"A budget is running out\" in docs/guides/runbook.md"
		if worst.Held == 0 {
			holder, nextStep = "no client of this region holds any", fmt.Sprintf("see who does in the status of %s, or whether other programs fill the machine", a.Region.Twin())
		}
		if worst.Free == 0 {
			a.add(degraded, fmt.Sprintf("%s: the %s is full, so every client's %s are refused: %s", named, advice.what, advice.refused, holder), nextStep)
		} else {
			a.add(notice, fmt.Sprintf("%s: a client has used %d%% of its share of the %s, at which its %s are refused: %s",
				named, min(100, 100*worst.Held/max(worst.Allowed, 1)), advice.what, advice.refused, holder), nextStep)
		}
	}
}
