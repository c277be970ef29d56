package shard

import (
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An event is in a window for eventLife. Its cell leaves memory at the first base piece after that.
const eventLife, cellLife = 15 * time.Minute, 25 * time.Minute

// accountant holds a leader's clients to the rule of package budget.
//
// It charges its own ledger at once, and the other replicas charge theirs from the log,
// so that a successor refuses the same clients.
//
// Cells and windows are filled through every shard of both regions, and measured at
// the ranges, a second or two late. In that time a client can send more than a small
// node holds. So a leader takes each client to be doing through every shard what it does
// here, and counts what it has just sent as if each event cost as much as one can.
type accountant struct {
	*Shard
	cells, windows budget.Room // at the node that has least
	known          knownCells

	recent, earlier charges // since charges were last written, and the time before
}

// charges are what clients have sent since the leader last wrote such a record into the log.
type charges struct {
	since  time.Duration
	usage  map[admission.Client]usage
	events int64 // of all of them
}

type usage struct {
	charged       budget.Amounts
	events, cells int64 // cells counts each event that may be for a new one
}

func newAccountant(s *Shard) accountant {
	return accountant{Shard: s, cells: budget.Unlimited, windows: budget.Unlimited, recent: charges{usage: map[admission.Client]usage{}}}
}

// holdings has the part of a ledger that says who holds each store.
type holdings [budget.Stores]budget.Holdings

func (s *Shard) memory() budget.Memory {
	if s.Memory == nil {
		return budget.Memory{}
	}
	return s.Memory()
}

// assessRoom takes in what the ranges have reported.
func (a *accountant) assessRoom(cells, windows budget.Room) {
	a.cells, a.windows = cells, windows
	a.cells.Free = min(a.cells.Free, a.memory().ForCellSets(a.cells.Used).Free)
	if a.watchCells(0) {
		a.tendCells()
	}
}

func (a *accountant) rooms() [budget.Stores]budget.Room {
	return [...]budget.Room{budget.Identities: a.memory().ForIdentities(int64(a.ledger.dedupe.Bytes()), a.replicasHere),
		budget.Cells: a.cells, budget.Windows: a.windows, budget.Disk: a.disk}
}

// holding returns how much of a store a client is taken to hold.
func (a *accountant) holding(store budget.Store, client admission.Client) int64 {
	h, shards := &a.ledger.holdings[store], int64(a.Cluster.Shards)
	switch charged := h.Held(client); {
	case store == budget.Cells:
		return min(charged*shards, a.cells.Used)
	case store == budget.Windows && charged > 0:
		// What an event costs depends on the others, so the windows are divided as the charges
		// are. The bound spares a client that has this shard to itself while another fills the rest.
		share := float64(charged) / float64(h.All())
		return min(int64(share*float64(a.windows.Used)), charged*shards*a.maxEventBytes()/budget.EventBytes)
	default:
		return charged
	}
}

func (a *accountant) maxEventBytes() int64 {
	if a.Cluster.PingLife > 0 {
		return budget.MaxEventBytes + budget.PingBytes
	}
	return budget.MaxEventBytes
}

// leaders returns how many let events in at once.
func (a *accountant) leaders() int64 { return 2 * int64(a.Cluster.Shards) }

// tab is what one request has used, and what it may, while its spans are accepted.
type tab struct {
	client      admission.Client
	used, limit usage
	refused     error // why some events were left out
	cuts        int   // spans that were made for that

	identitiesFree int64 // for all clients
}

func (a *accountant) openTab(client admission.Client) tab {
	t, rooms := tab{client: client}, a.rooms()
	left := func(store budget.Store) int64 {
		held := a.holding(store, client)
		return store.Allowance(rooms[store], held) - held
	}
	t.identitiesFree = rooms[budget.Identities].Free
	recent, earlier := a.recent.usage[client], a.earlier.usage[client]
	t.limit.charged = budget.Amounts{budget.Identities: left(budget.Identities), budget.Disk: left(budget.Disk)}
	t.limit.events = left(budget.Windows)/a.leaders()/a.maxEventBytes() - recent.events - earlier.events
	t.limit.cells = left(budget.Cells)/a.leaders() - recent.cells - earlier.cells
	return t
}

// These don't name other clients, as status does.
var (
	errNoIdentities = refusal.Exhausted("identities", "this client has used up its share of the memory for identities; "+
		"send fewer and larger batches, from fewer sources, with seqs that count up")
	errNoWindows = refusal.Exhausted("windows", "this client has used up its share of the memory for windows; resend later")
	errNoDisk    = refusal.New(refusal.DiskFull, "this client has used up its share of the log's disk; resend later, or to the other region")
)

// store adds a span of new events to an entry, as far as the tab allows. A resend of
// what is stored doesn't come here, and so is answered whatever its client holds.
func (a *accountant) store(p *proposal, t *tab, key dedupe.Key, s *event.Span) {
	used := &t.used
	add := func(s *event.Span) {
		p.Accepted, used.events = a.record(p.Accepted, t, key, s, event.Millis(p.Closed)), used.events+int64(s.Count)
		used.charged[budget.Windows] += int64(s.Count) * budget.EventBytes
	}
	switch {
	case !t.allowsSpan():
	case used.events >= t.limit.events:
		t.refused = errNoWindows
	case a.watchCells(used.events + int64(s.Count)):
		a.known.sift(t, s, add)
	default:
		used.cells += int64(s.Count)
		add(s)
	}
}

// reship adds a span of stored events to an entry, for the twin alone.
func (a *accountant) reship(p *proposal, t *tab, key dedupe.Key, s *event.Span) {
	p.Reshipped = a.record(p.Reshipped, t, key, s, event.Millis(p.Closed))
}

// record appends a span to an entry's spans, remembers its identities, and charges the tab for both.
func (a *accountant) record(spans []byte, t *tab, key dedupe.Key, s *event.Span, commit event.Millis) []byte {
	longer := appendSpan(spans, s)
	t.used.charged[budget.Identities] += int64(a.ledger.dedupe.Cost(key))
	t.used.charged[budget.Disk] += int64(len(longer) - len(spans))
	a.ledger.add(key, s, a.ledger.region, commit)
	return longer
}

// allowsSpan reports whether there is room to log one more, and notes the refusal if there isn't.
func (t *tab) allowsSpan() bool {
	switch {
	case t.used.charged[budget.Identities] >= t.limit.charged[budget.Identities]:
		t.refused = errNoIdentities
	case t.used.charged[budget.Disk] >= t.limit.charged[budget.Disk]:
		t.refused = errNoDisk
	default:
		return true
	}
	return false
}

// allowsRepeat is allowsSpan for a batch that is logged again. That is owed whatever the client holds, while there is any room at all.
func (t *tab) allowsRepeat() bool {
	return t.used.charged[budget.Identities] < t.identitiesFree || t.allowsSpan()
}

func (a *accountant) closeTab(t *tab, at event.Millis) {
	if t.used == (usage{}) {
		return
	}
	u := a.recent.usage[t.client]
	for store, amount := range t.used.charged {
		a.ledger.holdings[store].Charge(t.client, amount, at)
		u.charged[store] += amount
	}
	u.events, u.cells = u.events+t.used.events, u.cells+t.used.cells
	a.recent.usage[t.client], a.recent.events = u, a.recent.events+t.used.events
}

// chargeOthers accounts for the twin's events, so that clients here aren't taken to hold them.
func (a *accountant) chargeOthers(events uint64, at event.Millis) {
	a.closeTab(&tab{client: budget.Others, used: usage{charged: budget.Amounts{budget.Windows: int64(events) * budget.EventBytes}}}, at)
}

// writeCharges tells the other replicas, though not in every entry: a client's name is as long as a few events.
func (a *accountant) writeCharges(p *proposal) {
	if now := a.env.Uptime(); now-a.recent.since >= timing.Report {
		for _, client := range slices.Sorted(maps.Keys(a.recent.usage)) {
			p.Charges = append(p.Charges, &shardpb.Charge{Client: string(client), Amounts: new(a.recent.usage[client].charged)[:]})
		}
		a.earlier, a.recent = a.recent, charges{since: now, usage: map[admission.Client]usage{}}
	}
}

func (h *holdings) apply(e *shardpb.Entry) {
	for _, c := range e.Charges {
		for store, amount := range c.Amounts[:min(len(c.Amounts), len(h))] {
			h[store].Charge(admission.Client(c.Client), amount, event.Millis(e.Closed))
		}
	}
}

// forgetCharges follows what leaves each store.
func (l *ledger) forgetCharges() {
	for store, through := range [...]event.Millis{budget.Identities: l.horizon(l.cluster), budget.Cells: l.closed - millis(cellLife),
		budget.Windows: l.closed - millis(eventLife), budget.Disk: l.history.Extent().Trimmed} {
		l.holdings[store].Forget(through)
	}
}

func (h *holdings) snapshot() (periods []*shardpb.Holdings) {
	for store := range h {
		for _, p := range h[store].Periods() {
			saved := &shardpb.Holdings{Store: uint32(store), From: int64(p.From), Through: int64(p.Through)}
			for _, client := range slices.Sorted(maps.Keys(p.Charges)) {
				saved.Clients, saved.Amounts = append(saved.Clients, string(client)), append(saved.Amounts, p.Charges[client])
			}
			periods = append(periods, saved)
		}
	}
	return periods
}

func restoreHoldings(periods []*shardpb.Holdings) (h holdings) {
	for _, saved := range periods {
		p := budget.Period{From: event.Millis(saved.From), Through: event.Millis(saved.Through), Charges: map[admission.Client]int64{}}
		for i := range min(len(saved.Clients), len(saved.Amounts)) {
			p.Charges[admission.Client(saved.Clients[i])] = saved.Amounts[i]
		}
		if int(saved.Store) < len(h) {
			h[saved.Store].Restore(p)
		}
	}
	return h
}

func (a *accountant) describe() (budgets []*apiv1.BudgetStatus) {
	for i, room := range a.rooms() {
		if store := budget.Store(i); room.Free < budget.Unlimited.Free {
			client, _ := a.ledger.holdings[store].Largest()
			held := a.holding(store, client)
			budgets = append(budgets, &apiv1.BudgetStatus{Store: store.String(), Used: room.Used, Free: max(room.Free, 0),
				LargestClient: string(client), Held: held, Allowed: store.Allowance(room, held)})
		}
	}
	return budgets
}
