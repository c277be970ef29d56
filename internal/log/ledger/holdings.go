package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
)

// An event leaves the checkpoints this long after the history has passed it.
const savedLife = 16 * time.Minute

// Holdings has the part of a ledger that says who holds each store.
type Holdings [budget.Accounts]budget.Holdings

// Of returns what a client holds, and what all do.
func (h *Holdings) Of(client admission.Client) (held, all budget.Amounts) {
	for account := range h {
		held[account] = h[account].Held(client)
		all[account] = h[account].All()
	}
	return held, all
}

// Largest returns the client that holds the most of a store, of those that lead in some account.
func (h *Holdings) Largest(store budget.Store) (largest admission.Client) {
	var most int64
	for account := range h {
		client, _ := h[account].Largest()
		if held, _ := h.Of(client); held.In(store) > most {
			largest = client
			most = held.In(store)
		}
	}
	return largest
}

func (h *Holdings) apply(e *shardpb.Entry) {
	for _, c := range e.Charges {
		for store, amount := range c.Amounts[:min(len(c.Amounts), len(h))] {
			h[store].Charge(admission.Client(c.Client), amount, event.Millis(e.Closed))
		}
	}
}

func (h *Holdings) snapshot() (periods []*shardpb.Holdings) {
	for store := range h {
		for _, p := range h[store].Periods() {
			saved := &shardpb.Holdings{Store: uint32(store), From: int64(p.From), Through: int64(p.Through)}
			for _, client := range slices.Sorted(maps.Keys(p.Charges)) {
				saved.Clients = append(saved.Clients, string(client))
				saved.Amounts = append(saved.Amounts, p.Charges[client])
			}
			periods = append(periods, saved)
		}
	}
	return periods
}

// ForgetCharges follows what leaves each store. Totals never do.
func (l *Ledger) ForgetCharges() {
	for store, through := range [budget.Accounts]event.Millis{budget.Identities: l.Horizon(l.cluster), budget.Cells: l.closed - budget.CellLife,
		budget.Digests: l.Horizon(l.cluster), budget.Windows: l.closed - budget.EventLife, budget.Disk: l.history.Extent().Trimmed,
		budget.Unsaved: l.closed - budget.UnsavedLife} {
		l.holdings[store].Forget(through)
	}
	for halvings := range budget.EarlyAccounts {
		l.holdings[int(budget.Early)+halvings].Forget(l.closed - Millis(l.cluster.MaxAhead>>halvings))
	}
	if l.cluster.Heard() { // or the history may be longer than the node knows
		l.holdings[budget.Checkpoints].Forget(l.closed - Millis(l.cluster.Current().History+savedLife))
	}
}

var errUnknownStore = errors.New("they are of an unknown store")

func restoreHoldings(periods []*shardpb.Holdings) (h Holdings) {
	for _, saved := range periods {
		p := budget.Period{From: event.Millis(saved.From), Through: event.Millis(saved.Through), Charges: map[admission.Client]int64{}}
		for i := range min(len(saved.Clients), len(saved.Amounts)) {
			p.Charges[admission.Client(saved.Clients[i])] = saved.Amounts[i]
		}
		if int(saved.Store) < len(h) {
			h[saved.Store].Restore(p)
		} else {
			impossible.Report("the clients' charges in a snapshot", errUnknownStore)
		}
	}
	return h
}

// Resalt starts the survey over if it has another salt. Cells are then charged for anew as they come.
func (l *State) Resalt(salt uint64) {
	if salt != l.survey.Salt() {
		l.survey = budget.NewSurvey(salt, l.cluster.PingLife, l.cluster.MaxAhead)
		l.holdings[budget.Totals] = budget.Holdings{}
	}
}

// recall takes in a leader's sample of the cells that were ever seen.
func (l *Ledger) recall(seen *shardpb.CellsSeen) {
	if seen != nil {
		l.Resalt(seen.Salt)
		l.survey.Recall(seen.Cells, seen.Level)
	}
}

func (l *Ledger) cellsSeen() *shardpb.CellsSeen {
	cells, level := l.survey.Seen()
	return &shardpb.CellsSeen{Salt: l.survey.Salt(), Level: level, Cells: cells}
}
