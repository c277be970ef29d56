package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The ranges are filled through every shard, and a sender can choose its shards. A leader that knew only its own would
// blame the clients that it sees for what another sends through the rest. So a region's leaders tell each other what
// their surveys find, and each charges for all of it. They survey by the salt of shard 0, so that a cell or a driver
// that comes through many shards counts once. A message that is lost makes an estimate a little low.

// siblingSilence is how long another shard's leader is taken to lead after it was last heard.
const siblingSilence = 3 * timing.Report

// sibling is the leader of another of the region's shards.
type sibling struct {
	node    string
	heardAt time.Duration
}

// survey returns the ledger's, which a log that has yet to hear of shard 0's salt begins with its own.
func (a *accountant) survey() *budget.Survey {
	if a.Applied.Survey().Salt() == 0 {
		a.Applied.Resalt(a.Applied.Pairing().GetIncarnation())
	}
	return a.Applied.Survey()
}

// estimate returns what a span adds to the ranges.
func (a *accountant) estimate(client admission.Client, s *event.Span, at event.Millis) budget.Amounts {
	a.events, _ = event.DecodeBlock(a.events[:0], s.Block)
	found := a.found[client]
	found.Client = client
	survey := a.survey()
	survey.Signals = a.Cluster.Current().Signals
	amounts := survey.Take(a.events, at, &found)
	a.found[client] = found
	return amounts
}

// tellSiblings passes on what has been found since the last time. It does so even if that is nothing, so that they know who leads.
func (a *accountant) tellSiblings() {
	defer clear(a.found)
	if a.memory().Limit == 0 {
		return
	}
	told := &shardpb.Survey{Salt: a.survey().Salt(), Levels: a.survey().Levels()}
	for _, client := range slices.Sorted(maps.Keys(a.found)) {
		told.Findings = append(told.Findings, &shardpb.Findings{Client: string(client), Items: a.found[client].Items, Counted: new(a.found[client].Counted)[:]})
	}
	for i, placed := range a.Plan.Local.Shards {
		shard := event.Shard(i)
		nodes := placed.Nodes
		if shard == a.Self().Shard {
			continue
		}
		if s := a.siblings[shard]; a.hears(s) {
			nodes = []string{s.node}
		}
		for _, node := range nodes {
			a.send(a.Self().Sibling(actor.Log, shard).At(node), told)
		}
	}
}

func (a *accountant) hears(s sibling) bool {
	return s.node != "" && a.Uptime()-s.heardAt < siblingSilence
}

// unheard counts the other shards whose findings are missing.
func (a *accountant) unheard() int64 {
	n := int64(a.Shards()) - 1
	for shard, s := range a.siblings {
		if a.hears(s) && int(shard) < a.Shards() {
			n--
		}
	}
	return n
}

func (a *accountant) hearSibling(from actor.Addr, told *shardpb.Survey, at event.Millis) {
	if from.Shard == a.Self().Shard || at == 0 {
		return
	}
	if from.Shard == 0 {
		a.Applied.Resalt(told.Salt)
	}
	if told.Salt != a.survey().Salt() {
		return
	}
	a.siblings[from.Shard] = sibling{from.Node, a.Uptime()}
	for _, f := range told.Findings {
		found := budget.Findings{Client: admission.Client(f.Client), Items: f.Items}
		copy(found.Counted[:], f.Counted)
		a.charge(found.Client, a.survey().Hear(found, told.Levels, at), at)
	}
}

// limits returns what the twin must know to keep its clients within this region's room.
func (a *accountant) limits() *shardpb.Limits {
	if a.memory().Limit == 0 {
		return nil
	}
	limits := &shardpb.Limits{IdentityBytes: a.memory().IdentityLimit(a.Disk.Replicas)}
	if a.cells.Used >= a.cells.Free {
		client := a.largest(budget.Cells)
		limits.MostCellsBy = string(client)
		limits.MostCells = a.cellsOf(client)
	}
	return limits
}

// identities returns the room in the smaller of the regions' tables. Both hold all identities, and the merge can't refuse any.
func (a *accountant) identities() budget.Room {
	room := a.memory().ForIdentities(int64(a.Applied.Dedupe().Bytes()), a.Disk.Replicas)
	if limit := cmp.Or(a.theirs.GetIdentityBytes(), a.Applied.TwinIdentityBytes()); limit > 0 {
		room.Free = min(room.Free, limit-room.Used)
	}
	return room
}
