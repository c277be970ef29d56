package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// accountant holds a leader's clients to the rule of package budget.
//
// The leader charges its own ledger at once, and the other replicas charge theirs from the log,
// so that a successor refuses the same clients.
//
// Cells, windows and checkpoints are filled through every shard of both regions. The ranges measure them, and
// they are divided among the clients by a budget.Survey. The measure is a second or two late, or a checkpoint
// late, and in that time a client can send more than a small node holds. So a leader takes each client to
// have just sent through every shard what it has sent here.
type accountant struct {
	*ledger.View
	config   Config
	began    time.Duration    // the leader's term, by its uptime
	messages []ledger.Message // for Stage.effects

	cells, windows budget.Room // at the node that has least, less what is kept for the twin
	allWindows     budget.Room // the same, with that
	escrows        escrows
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
	merged int64                               // the weight of the twin's events
}

type usage struct {
	charged       budget.Amounts
	events, cells int64 // cells counts each event that may be for a new one
}

func (u *usage) add(more usage) {
	u.charged.Add(more.charged)
	u.events += more.events
	u.cells += more.cells
}

func newCharges(since time.Duration) charges {
	return charges{since: since, due: map[admission.Client]budget.Amounts{}, usage: map[admission.Client]usage{}}
}

func newAccountant(view *ledger.View, config Config) accountant {
	a := accountant{View: view, config: config, began: view.Uptime(), cells: budget.Unlimited, windows: budget.Unlimited, allWindows: budget.Unlimited, checkpoints: budget.Unlimited, recent: newCharges(0),
		sinceMeasure: map[admission.Client]int64{}, found: map[admission.Client]budget.Findings{}, siblings: map[event.Shard]sibling{}}
	a.escrows.cells.Level = view.Applied.LevelUse().GetCells()
	a.escrows.windows.Level = view.Applied.LevelUse().GetWindowBytes()
	a.recallMakers()
	return a
}

// assessRoom takes in what the ranges have reported.
func (a *accountant) assessRoom(readers *feed.Tracker) {
	a.cells, a.windows = readers.Room()
	a.cells.Free = min(a.cells.Free, a.memory().ForCellSets(a.cells.Used).Free)
	a.allWindows = a.windows
	a.keepRoomForTwin()
	a.Applied.Survey().ExpireCells(a.Tip.Closed())
	measured := a.checkpoints.Used
	// The others carry a node that alone is short of disk.
	a.checkpoints = readers.RoomOnDisk(len(a.Plan.Local.Members) >= plan.Copies)
	if a.checkpoints != budget.Unlimited {
		a.checkpoints.Free -= a.Disk.KeptForTwin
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
		budget.Disk: a.Disk.ForEvents, budget.Checkpoints: a.checkpoints}
}

// holding returns how much of a store a client is taken to hold.
func (a *accountant) holding(store budget.Store, client admission.Client) int64 {
	if store == budget.Identities || store == budget.Disk {
		return a.Applied.Holdings()[store].Held(client)
	}
	if store != budget.Cells {
		return a.estimated(store, a.rooms()[store], client)
	}
	held := a.cellsOf(client)
	if a.theirs.GetMostCellsBy() == string(client) {
		// An event for a known cell is never refused, so a client could keep alive there what it has made here.
		held = max(held, a.theirs.GetMostCells())
	}
	return held
}

// estimated divides what the ranges have measured as the charges are. The bound spares a client
// the part that nobody is known to hold, such as that of an earlier release, or of a shard that is not heard.
func (a *accountant) estimated(store budget.Store, room budget.Room, client admission.Client) int64 {
	const mostError = 4
	held, all := a.Applied.Holdings().Of(client)
	charged := held.In(store)
	if charged == 0 {
		return 0
	}
	return min(int64(float64(charged)/float64(all.In(store))*float64(room.Used)), charged*mostError*(1+a.unheard()))
}

// leaders returns how many let events in at once.
func (a *accountant) leaders() int64 { return 2 * int64(a.Shards()) }

// savingRounds is how many times over the charges of a second or two may be spent before a checkpoint shows them.
func (a *accountant) savingRounds() int64 {
	return max(int64(cmp.Or(a.config.CheckpointEvery, timing.Checkpoint)/timing.Report), 2)
}

// quota is what one request has used, and what it may, while its spans are accepted.
type quota struct {
	client  admission.Client
	used    usage
	limit   [budget.Stores]int64
	refused error // why some events were left out
	cuts    int   // spans that were made for that
	// unchecked is the part of used.cells that is of ranges whose sets are missing.
	unchecked int64
	// unlisted are the cells that have been charged, and that their ranges' sets couldn't take.
	unlisted map[event.Cell]bool
	// newLeader says that a missing set may be on its way.
	newLeader bool

	refusedCells []event.Cell // those that refused lists
}

func (a *accountant) openQuota(client admission.Client) quota {
	t := quota{client: client, newLeader: a.Uptime()-a.began < timing.Stuck}
	rooms := a.rooms()
	rooms[budget.Windows].Free = max(a.windows.Free, a.allWindows.Overdraft())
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
func (t *quota) spent(store budget.Store) bool {
	return growth(t.used.charged, store) >= t.limit[store]
}

// These don't name other clients, as status does.
var (
	errNoIdentities = refusal.Exhausted("identities", "this client has used up its share of the memory for identities; "+
		"send fewer and larger batches, from fewer sources, with seqs that count up")
	errNoWindows     = refusal.Exhausted("windows", "this client has used up its share of the memory for windows; resend later")
	errNoDisk        = refusal.New(refusal.DiskFull, "this client has used up its share of the log's disk; resend later, or to the other region")
	errNoDigests     = refusal.New(refusal.DiskFull, "this client has used up its share of the disk for digests of events; resend later, or vouch for sources that are never reused")
	errNoCheckpoints = refusal.New(refusal.DiskFull, "this client has used up its share of the disk for checkpoints; resend later")
)

// store adds a span of new events to an entry, as far as the quota allows. A resend of
// what is stored doesn't come here, and so is answered whatever its client holds.
func (a *accountant) store(e *shardpb.Entry, t *quota, key dedupe.Key, s *event.Span) {
	used := &t.used
	add := func(s *event.Span) {
		e.Accepted = a.record(e.Accepted, t, key, s, event.Millis(e.Closed))
		used.events += int64(s.Count)
		used.charged.Add(a.estimate(t.client, s, event.Millis(e.Closed)))
	}
	switch {
	case !t.allowsSpan():
	case dedupe.DigestsCost(s) > 0 && !a.mayKeepDigests(t.client):
		t.refused = errNoDigests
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

// mayKeepDigests takes the client to hold as much in the disk's other logs as in this one.
func (a *accountant) mayKeepDigests(client admission.Client) bool {
	return budget.MayKeepDigests(a.Disk.ForEvents, a.Applied.Holdings()[budget.Digests].Held(client)*int64(a.Disk.Replicas))
}

// record appends a span to an entry's spans, remembers its identities, and charges the quota for both.
func (a *accountant) record(spans []byte, t *quota, key dedupe.Key, s *event.Span, commit event.Millis) []byte {
	longer := ledger.AppendSpan(spans, s)
	t.used.charged[budget.Identities] += int64(a.Applied.Dedupe().Cost(key))
	t.used.charged[budget.Digests] += int64(dedupe.DigestsCost(s))
	t.used.charged[budget.Disk] += int64(len(longer) - len(spans))
	a.Applied.Add(key, s, a.Region, commit)
	return longer
}

// allowsSpan reports whether there is room to log one more, and notes the refusal if there isn't.
func (t *quota) allowsSpan() bool {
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

func (a *accountant) closeQuota(t *quota, at event.Millis) {
	if t.used == (usage{}) {
		return
	}
	// A new leader lacks the sets for seconds. Each request is held to the worst case, but the next only
	// to what the survey has found since, or a steady client would soon be refused for cells that exist.
	t.used.cells -= max(t.unchecked-t.used.charged[budget.Cells], 0)
	u := a.recent.usage[t.client]
	u.add(t.used)
	a.recent.usage[t.client] = u
	a.recent.events += t.used.events
	a.sinceMeasure[t.client] += growth(t.used.charged, budget.Checkpoints)
	a.charge(t.client, t.used.charged, at)
}

func (a *accountant) charge(client admission.Client, amounts budget.Amounts, at event.Millis) {
	if amounts == (budget.Amounts{}) {
		return
	}
	for account, amount := range amounts {
		a.Applied.Holdings()[account].Charge(client, amount, at)
	}
	amounts.Add(a.recent.due[client])
	a.recent.due[client] = amounts
}

// chargeOthers accounts for the twin's events in an entry, so that clients here aren't taken to hold them.
func (a *accountant) chargeOthers(e *shardpb.Entry) {
	var amounts budget.Amounts
	for _, m := range e.Merged {
		_ = ledger.EachSpan(m.Fresh, func(s *event.Span) error {
			if !ledger.IsReservation(s) {
				amounts.Add(a.estimate(budget.Others, s, event.Millis(e.Closed)))
			}
			return nil
		})
	}
	a.charge(budget.Others, amounts, event.Millis(e.Closed))
}

// writeCharges tells the other replicas, though not in every entry: a client's name is as long as a few events.
func (a *accountant) writeCharges(e *shardpb.Entry) {
	now := a.Uptime()
	if now-a.recent.since < timing.Report {
		return
	}
	for _, client := range slices.Sorted(maps.Keys(a.recent.due)) {
		e.Charges = append(e.Charges, &shardpb.Charge{Client: string(client), Amounts: new(a.recent.due[client])[:]})
	}
	if cells, level := a.survey().NewlySeen(); cells != nil {
		e.CellsSeen = &shardpb.CellsSeen{Salt: a.survey().Salt(), Level: level, Cells: cells}
	}
	if limit := a.theirs.GetIdentityBytes(); limit != a.Applied.TwinIdentityBytes() {
		e.TwinIdentityBytes = limit
	}
	a.writeMakers(e)
	a.writeLevelUse(e)
	a.earlier = a.recent
	a.recent = newCharges(now)
	a.tellSiblings()
}

func (a *accountant) describe() (budgets []*apiv1.BudgetStatus) {
	for i, room := range a.rooms() {
		if store := budget.Store(i); room.Free < budget.Unlimited.Free {
			client := a.largest(store)
			held := a.holding(store, client)
			budgets = append(budgets, &apiv1.BudgetStatus{Store: store.String(), Used: room.Used, Free: max(room.Free, 0),
				LargestClient: string(client), Held: held, Allowed: store.Allowance(room, held)})
		}
	}
	return budgets
}

func (a *accountant) memory() budget.Memory {
	if a.config.Memory == nil {
		return budget.Memory{}
	}
	return a.config.Memory()
}

func (a *accountant) send(to actor.Addr, body proto.Message) {
	a.messages = append(a.messages, ledger.Message{To: to, Body: body})
}
