package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An event leaves the checkpoints this long after the history has passed it.
const savedLife = 16 * time.Minute

// accountant holds a leader's clients to the rule of package budget.
//
// It charges its own ledger at once, and the other replicas charge theirs from the log,
// so that a successor refuses the same clients.
//
// Cells, windows and checkpoints are filled through every shard of both regions. The ranges measure them, and
// they are divided among the clients by a budget.Survey. The measure is a second or two late, or a checkpoint
// late, and in that time a client can send more than a small node holds. So a leader takes each client to
// have just sent through every shard what it has sent here.
type accountant struct {
	*Shard
	cells, windows budget.Room // at the node that has least
	checkpoints    budget.Room
	known          knownCells
	sinceMeasure   map[admission.Client]int64 // what each has added to the checkpoints since their measure last changed

	recent, earlier charges // since charges were last written, and the time before

	found        map[admission.Client]budget.Findings // that the siblings have yet to hear of
	siblings     map[event.Shard]sibling
	ours, theirs *shardpb.Limits // this region's, and the twin's as last heard
	events       []event.Event   // scratch
}

// charges are what clients have sent since the leader last wrote such a record into the log.
type charges struct {
	since  time.Duration
	due    map[admission.Client]budget.Amounts // for the log
	usage  map[admission.Client]usage          // of this shard
	events int64                               // of all of them
}

type usage struct {
	charged       budget.Amounts
	events, cells int64 // cells counts each event that may be for a new one
}

func (u *usage) add(more usage) {
	u.charged.Add(more.charged)
	u.events, u.cells = u.events+more.events, u.cells+more.cells
}

func newCharges(since time.Duration) charges {
	return charges{since: since, due: map[admission.Client]budget.Amounts{}, usage: map[admission.Client]usage{}}
}

func newAccountant(s *Shard) accountant {
	return accountant{Shard: s, cells: budget.Unlimited, windows: budget.Unlimited, checkpoints: budget.Unlimited, recent: newCharges(0),
		sinceMeasure: map[admission.Client]int64{}, found: map[admission.Client]budget.Findings{}, siblings: map[event.Shard]sibling{}}
}

// holdings has the part of a ledger that says who holds each store.
type holdings [budget.Accounts]budget.Holdings

// of returns what a client holds, and what all do.
func (h *holdings) of(client admission.Client) (held, all budget.Amounts) {
	for account := range h {
		held[account], all[account] = h[account].Held(client), h[account].All()
	}
	return held, all
}

// largest returns the client that holds the most of a store, of those that lead in some account.
func (h *holdings) largest(store budget.Store) (largest admission.Client) {
	var most int64
	for account := range h {
		client, _ := h[account].Largest()
		if held, _ := h.of(client); held.In(store) > most {
			largest, most = client, held.In(store)
		}
	}
	return largest
}

func (s *Shard) memory() budget.Memory {
	if s.Memory == nil {
		return budget.Memory{}
	}
	return s.Memory()
}

// assessRoom takes in what the ranges have reported.
func (a *accountant) assessRoom(readers *feed.Tracker) {
	a.cells, a.windows = readers.Room()
	a.cells.Free = min(a.cells.Free, a.memory().ForCellSets(a.cells.Used).Free)
	measured := a.checkpoints.Used
	// The others carry a node that alone is short of disk.
	if a.checkpoints = readers.RoomOnDisk(len(a.view.Local.Members) >= plan.Copies); a.checkpoints != budget.Unlimited {
		a.checkpoints.Free -= a.keptForTwin
	}
	if a.checkpoints.Used != measured || a.checkpoints == budget.Unlimited {
		clear(a.sinceMeasure)
	}
	a.ours = a.limits()
	if a.watchCells(0) {
		a.tendCells()
	}
}

func (a *accountant) rooms() [budget.Stores]budget.Room {
	return [...]budget.Room{budget.Identities: a.identities(), budget.Cells: a.cells, budget.Windows: a.windows,
		budget.Disk: a.disk, budget.Checkpoints: a.checkpoints}
}

// holding returns how much of a store a client is taken to hold.
func (a *accountant) holding(store budget.Store, client admission.Client) int64 {
	if store == budget.Identities || store == budget.Disk {
		return a.ledger.holdings[store].Held(client)
	}
	held := a.estimated(store, a.rooms()[store], client)
	if store == budget.Cells && a.theirs.GetMostCellsBy() == string(client) {
		// An event for a known cell is never refused, so a client could keep alive there what it has made here.
		held = max(held, a.theirs.GetMostCells())
	}
	return held
}

// estimated divides what the ranges have measured as the charges are. The bound spares a client
// the part that nobody is known to hold, such as that of an earlier release, or of a shard that is not heard.
func (a *accountant) estimated(store budget.Store, room budget.Room, client admission.Client) int64 {
	const mostError = 4
	held, all := a.ledger.holdings.of(client)
	charged := held.In(store)
	if charged == 0 {
		return 0
	}
	return min(int64(float64(charged)/float64(all.In(store))*float64(room.Used)), charged*mostError*(1+a.unheard()))
}

// leaders returns how many let events in at once.
func (a *accountant) leaders() int64 { return 2 * int64(a.Cluster.Shards) }

// savingRounds is how many times over the charges of a second or two may be spent before a checkpoint shows them.
func (a *accountant) savingRounds() int64 {
	return max(int64(cmp.Or(a.CheckpointEvery, timing.Checkpoint)/timing.Report), 2)
}

// tab is what one request has used, and what it may, while its spans are accepted.
type tab struct {
	client  admission.Client
	used    usage
	limit   [budget.Stores]int64
	refused error // why some events were left out
	cuts    int   // spans that were made for that
}

func (a *accountant) openTab(client admission.Client) tab {
	t, rooms := tab{client: client}, a.rooms()
	left := func(store budget.Store) int64 {
		held := a.holding(store, client)
		return store.Allowance(rooms[store], held) - held
	}
	lately := a.recent.usage[client]
	lately.add(a.earlier.usage[client])
	t.limit = [...]int64{budget.Identities: left(budget.Identities), budget.Disk: left(budget.Disk),
		budget.Cells:       left(budget.Cells)/a.leaders() - lately.cells,
		budget.Windows:     left(budget.Windows)/a.leaders() - growth(lately.charged, budget.Windows),
		budget.Checkpoints: left(budget.Checkpoints)/a.leaders()/a.savingRounds() - growth(lately.charged, budget.Checkpoints)}
	// Any limit above zero lets a whole request in, so near its share a client could add one every second until the next checkpoint.
	t.limit[budget.Checkpoints] = min(t.limit[budget.Checkpoints], left(budget.Checkpoints)-a.sinceMeasure[client])
	return t
}

// growth returns what some charges may have added to a store. It leaves out cells, which have
// a limit of their own, and for which a new leader charges again though they add nothing.
func growth(charged budget.Amounts, store budget.Store) int64 {
	charged[budget.Cells] = 0
	return charged.In(store)
}

// spent reports whether the request may add no more to a store.
func (t *tab) spent(store budget.Store) bool { return growth(t.used.charged, store) >= t.limit[store] }

// These don't name other clients, as status does.
var (
	errNoIdentities = refusal.Exhausted("identities", "this client has used up its share of the memory for identities; "+
		"send fewer and larger batches, from fewer sources, with seqs that count up")
	errNoWindows     = refusal.Exhausted("windows", "this client has used up its share of the memory for windows; resend later")
	errNoDisk        = refusal.New(refusal.DiskFull, "this client has used up its share of the log's disk; resend later, or to the other region")
	errNoCheckpoints = refusal.New(refusal.DiskFull, "this client has used up its share of the disk for checkpoints; resend later")
)

// store adds a span of new events to an entry, as far as the tab allows. A resend of
// what is stored doesn't come here, and so is answered whatever its client holds.
func (a *accountant) store(p *proposal, t *tab, key dedupe.Key, s *event.Span) {
	used := &t.used
	add := func(s *event.Span) {
		p.Accepted, used.events = a.record(p.Accepted, t, key, s, event.Millis(p.Closed)), used.events+int64(s.Count)
		used.charged.Add(a.estimate(t.client, s, event.Millis(p.Closed)))
	}
	switch {
	case !t.allowsSpan():
	case t.spent(budget.Windows):
		t.refused = errNoWindows
	case t.spent(budget.Checkpoints):
		t.refused = errNoCheckpoints
	case a.watchCells(used.events + int64(s.Count)):
		a.known.sift(t, s, add)
	default:
		used.cells += int64(s.Count)
		add(s)
	}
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
	case t.spent(budget.Identities):
		t.refused = errNoIdentities
	case t.spent(budget.Disk):
		t.refused = errNoDisk
	default:
		return true
	}
	return false
}

func (a *accountant) closeTab(t *tab, at event.Millis) {
	if t.used == (usage{}) {
		return
	}
	u := a.recent.usage[t.client]
	u.add(t.used)
	a.recent.usage[t.client], a.recent.events = u, a.recent.events+t.used.events
	a.sinceMeasure[t.client] += growth(t.used.charged, budget.Checkpoints)
	a.charge(t.client, t.used.charged, at)
}

func (a *accountant) charge(client admission.Client, amounts budget.Amounts, at event.Millis) {
	if amounts == (budget.Amounts{}) {
		return
	}
	for account, amount := range amounts {
		a.ledger.holdings[account].Charge(client, amount, at)
	}
	amounts.Add(a.recent.due[client])
	a.recent.due[client] = amounts
}

// chargeOthers accounts for the twin's events in an entry, so that clients here aren't taken to hold them.
func (a *accountant) chargeOthers(p *proposal) {
	var amounts budget.Amounts
	for _, m := range p.Merged {
		_ = eachSpan(m.Fresh, func(s *event.Span) error {
			if !isReservation(s) {
				amounts.Add(a.estimate(budget.Others, s, event.Millis(p.Closed)))
			}
			return nil
		})
	}
	a.charge(budget.Others, amounts, event.Millis(p.Closed))
}

// writeCharges tells the other replicas, though not in every entry: a client's name is as long as a few events.
func (a *accountant) writeCharges(p *proposal) {
	now := a.env.Uptime()
	if now-a.recent.since < timing.Report {
		return
	}
	for _, client := range slices.Sorted(maps.Keys(a.recent.due)) {
		p.Charges = append(p.Charges, &shardpb.Charge{Client: string(client), Amounts: new(a.recent.due[client])[:]})
	}
	if cells, level := a.survey().NewlySeen(); cells != nil {
		p.CellsSeen = &shardpb.CellsSeen{Salt: a.survey().Salt(), Level: level, Cells: cells}
	}
	if limit := a.theirs.GetIdentityBytes(); limit != a.ledger.twinIdentityBytes {
		p.TwinIdentityBytes = limit
	}
	a.earlier, a.recent = a.recent, newCharges(now)
	a.tellSiblings()
}

func (h *holdings) apply(e *shardpb.Entry) {
	for _, c := range e.Charges {
		for store, amount := range c.Amounts[:min(len(c.Amounts), len(h))] {
			h[store].Charge(admission.Client(c.Client), amount, event.Millis(e.Closed))
		}
	}
}

// forgetCharges follows what leaves each store. Totals never do.
func (l *ledger) forgetCharges() {
	for store, through := range [budget.Accounts]event.Millis{budget.Identities: l.horizon(l.cluster), budget.Cells: l.closed - budget.CellLife,
		budget.Windows: l.closed - budget.EventLife, budget.Disk: l.history.Extent().Trimmed,
		budget.Checkpoints: l.closed - millis(l.cluster.History+savedLife), budget.Unsaved: l.closed - budget.UnsavedLife} {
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
			client := a.ledger.holdings.largest(store)
			held := a.holding(store, client)
			budgets = append(budgets, &apiv1.BudgetStatus{Store: store.String(), Used: room.Used, Free: max(room.Free, 0),
				LargestClient: string(client), Held: held, Allowed: store.Allowance(room, held)})
		}
	}
	return budgets
}
