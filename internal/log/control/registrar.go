package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const maxRequestsWaiting = 1024

// Registrar is a leader's part in keeping the caps, the policy and the catalog, and the earlier ones that prices still name.
// It writes an entry's Register and Archive.
//
// Invariants:
//   - draft is the tip's register and what the next entry adds.
//   - No new signal or product is proposed until both regions' leaders know every number that their ranges use,
//     and, if a declaration may have been lost, that any member remembers.
//   - A record that leaves the draft is archived by the same entry.
//   - A request is answered only after an entry that was proposed after the request came (asserted as far as it has been carried out).
//     That holds for a read too, since nothing else proves that this replica still leads.
type Registrar struct {
	*ledger.View
	draft    *register.Register
	requests []*Request
	// timedOut has, by order ID, when each declaration came that was lately refused for its wait.
	// A repeat can cross that refusal, and must not begin a new wait.
	timedOut map[uint64]event.Millis

	numbers survey

	archivist *register.Archivist
	censusDue time.Duration
	wanted    *registerpb.Names // for the next receipt
}

// Request is an order for the register that waits for an entry.
type Request struct {
	from  actor.Addr
	order *shardpb.Order
	came  event.Millis // to the node that gives it

	reply *registerpb.Reply // once it has been carried out
	due   time.Duration     // the Uptime from which it may be answered
}

// NewRegistrar returns the Registrar of a new leader.
func NewRegistrar(view *ledger.View) *Registrar {
	return &Registrar{View: view, draft: view.Tip.Register(), timedOut: map[uint64]event.Millis{}, numbers: newSurvey(),
		archivist: register.NewArchivist(view.Applied.Archive(), catalog.Settings(view.Tip.Register(), view.Cluster).ForPolicy())}
}

// Digest returns that of the register as the next entry will leave it.
func (r *Registrar) Digest() uint64 { return r.draft.Digest() }

// redraft makes next the draft, and archives whatever that drops, or leaves out of some incoming records.
func (r *Registrar) redraft(next *register.Register, incoming *registerpb.Records) {
	r.archivist.Keep(r.draft, incoming, next, r.Tip.Closed()+1)
	if next.Catalog() != r.draft.Catalog() {
		r.archivist.Follow(catalog.Settings(next, r.Cluster).ForPolicy())
	}
	r.draft = next
}

// Merge takes in the twin's records.
func (r *Registrar) Merge(theirs *registerpb.Records) { r.merge(theirs, theirs) }

func (r *Registrar) merge(taken, all *registerpb.Records) {
	r.redraft(r.draft.Merge(taken), all)
	if len(taken.GetPolicies()) > 0 {
		r.redraft(r.archivist.AfterMerge(r.draft, taken.Policies), nil)
	}
}

// MergeTail takes in the records of a life of the twin that is being replaced, or that a rebuild has superseded.
// A policy that is left out is only archived, for the tail's prices.
func (r *Registrar) MergeTail(tail *shardpb.Shipment, superseded bool) {
	theirs := tail.Register
	if superseded {
		theirs = catalog.Superseded(r.draft, theirs, r.Region.Twin(), event.Millis(tail.After))
	}
	r.merge(catalog.Salvaged(r.draft, theirs, r.Cluster), tail.Register)
	if tail.Greeting.GetDraining() { // only one log drains, so the two don't outdate each other in turn
		r.redraft(catalog.Outdate(r.draft, tail.Register), nil)
	}
}

// AddArchived takes in earlier records that the twin has lent.
func (r *Registrar) AddArchived(records []*registerpb.Archived) { r.archivist.Add(records...) }

// Wants reports whether there is room for an order, and it is no repeat of one that is waiting.
func (r *Registrar) Wants(order *shardpb.Order) bool {
	return len(r.requests) < maxRequestsWaiting && !slices.ContainsFunc(r.requests, func(w *Request) bool { return w.order.Id == order.Id })
}

// Submit has an order that the Registrar Wants wait for an entry, or refuses it as invalid. now is the log's time.
func (r *Registrar) Submit(from actor.Addr, order *shardpb.Order, now event.Millis) []ledger.Message {
	if err := register.Screen(order.GetRegister(), catalog.Settings(r.draft, r.Cluster).ForPolicy()); err != nil {
		reply := &registerpb.Reply{Reason: string(refusal.Invalid), Message: strings.ToValidUTF8(err.Error(), "?")}
		return []ledger.Message{{To: from, Body: &shardpb.Outcome{Id: order.Id, Done: true, Reply: reply}}}
	}
	r.requests = append(r.requests, &Request{from: from, order: order, came: cmp.Or(r.timedOut[order.Id], now-event.Millis(order.AgeMs))})
	return nil
}

// Amend carries requests out in an entry, and returns those that are to be answered once the entry is committed.
// A policy with a head start is answered only at its commit time, since the 2 s in which it must bind run from the answer.
func (r *Registrar) Amend(e *shardpb.Entry, s Standing) (answerable []*Request) {
	if s.Dormant {
		r.requests = nil // each is asked again, and then refused
	} else if agreed := r.draft.Agree(r.Region); agreed != r.draft {
		r.redraft(agreed, nil)
	}
	r.surveyNumbers(event.Millis(e.Closed))
	var proposals []*registerpb.Request
	at := register.Stamp{Region: r.Region, Commit: event.Millis(e.Closed), Settled: min(r.Tip.Closed(), r.Tip.TwinClosed()), ArchiveBytes: r.archivist.Bytes()}
	maps.DeleteFunc(r.timedOut, func(_ uint64, came event.Millis) bool { return at.Commit-came > 2*timing.Backlog })
	r.requests = slices.DeleteFunc(r.requests, func(w *Request) bool {
		request := w.order.GetRegister()
		if request.GetDeclare() != nil {
			if w.reply = r.outcome(w, at); w.reply == nil {
				// A proposal can't be withdrawn, so it is made only once the twin has answered since the request came.
				if s.Linked && s.Acked >= w.came && (!needsNumber(request) || r.numbers.inBothRegions() != nil) {
					proposals = append(proposals, request)
				}
				return false
			}
		} else if w.reply == nil {
			next, reply := r.draft, r.archivist.Repeat(r.draft, request)
			// What the twin had acknowledged when the request came is about to arrive, unless the link is cut.
			if reply == nil && r.draft.Unheard(request) && s.Linked && s.Received < w.came && at.Commit-w.came < timing.Backlog {
				return false
			}
			if reply == nil {
				next, reply = r.draft.Amend(request, at)
			}
			r.redraft(next, nil)
			w.reply = reply
			ahead := min(event.Millis(reply.Policy.GetCommitMs())-at.Commit, timing.HeadStart)
			w.due = r.Uptime() + time.Duration(max(ahead, 0))*time.Millisecond
		}
		if r.Uptime() < w.due {
			return false
		}
		answerable = append(answerable, w)
		return true
	})
	if len(proposals) > 0 {
		r.redraft(catalog.Propose(r.draft, proposals, r.numbers.inBothRegions(), r.Cluster, at), nil)
	} else if s.Linked && !s.Dormant {
		r.restoreNames(at)
	}
	return answerable
}

func needsNumber(request *registerpb.Request) bool {
	return request.GetDeclare().GetSignal() != nil || request.GetDeclare().GetProduct() != nil
}

// outcome returns the reply to a declaration, or nil while it waits for the twin.
func (r *Registrar) outcome(w *Request, at register.Stamp) *registerpb.Reply {
	if reply := catalog.Outcome(r.draft, w.order.GetRegister().GetDeclare(), r.Cluster); reply != nil || at.Commit-w.came < timing.Backlog {
		return reply
	}
	r.timedOut[w.order.Id] = w.came
	if catalog.Expired(w.order.GetRegister().GetDeclare(), w.came) {
		return &registerpb.Reply{Reason: string(register.ErrExpired.Reason), Message: register.ErrExpired.Message}
	}
	if !r.numbers.complete && needsNumber(w.order.GetRegister()) {
		if nodes := r.awaitedNodes(); len(nodes) > 0 {
			return &registerpb.Reply{Reason: string(refusal.Unavailable), Message: fmt.Sprintf(
				"both regions have given up disks, and %s may remember a declaration that was lost: start or remove that node, and send this again", nodes[0])}
		}
		return &registerpb.Reply{Reason: string(refusal.Unavailable),
			Message: "some range has yet to say which signals and products it has events of: send this again once 'twinsurge status' shows every range served"}
	}
	return &registerpb.Reply{Reason: string(refusal.Unavailable), Message: fmt.Sprintf(
		"this change needs both regions, and %s is cut off or still catching up, so it may or may not be made: send it again once 'twinsurge status' shows no backlog", r.Region.Twin())}
}

// Seal writes the changes since the last entry into the next, whatever its kind.
func (r *Registrar) Seal(e *shardpb.Entry) {
	if !r.Tip.Open() { // until a rebuild ends, the nodes may report the names of the history that it replaces
		r.numbers = newSurvey()
	}
	if e.DropsRegister {
		r.draft = nil
		r.archivist.Follow(r.Cluster.ForPolicy())
	} else {
		e.Register = r.draft.Since(r.Tip.Register())
	}
	e.Archive = r.archivist.TakeChange()
}

// Answer follows the commit of the entry for which Amend returned a request.
func (r *Registrar) Answer(w *Request) ledger.Message {
	if w.reply == nil {
		panic("control: a request is answered before it is carried out")
	}
	request := w.order.GetRegister()
	if query := request.GetSearchArchive(); query != nil {
		w.reply.Archived = r.archivist.Search(query)
	}
	w.reply.Update = r.Applied.Register().UpdateFor(request.Have, r.Applied.Closed(), r.Applied.TwinClosed())
	if w.reply.Update != nil {
		w.reply.Update.OverriddenMs = r.Applied.Pairing().GetOverriddenAt()
	}
	return ledger.Message{To: w.from, Body: &shardpb.Outcome{Id: w.order.Id, Done: true, Reply: w.reply}}
}

// Census acts on the last census of the records that the ranges' prices name, and begins the next, if that is due.
func (r *Registrar) Census() (questions []ledger.Message) {
	if r.Uptime() < r.censusDue {
		return nil
	}
	r.censusDue = r.Uptime() + timing.Housekeeping
	if !r.Tip.Open() || !r.Applied.Register().Overflowed() {
		return nil
	}
	r.archivist.Sweep(max(r.Applied.Closed(), r.Applied.TwinClosed()), r.Applied.TwinSaw())
	if r.Applied.LevelWithTwin() { // otherwise the backlog will bring the missing records
		r.wanted = r.archivist.Missing(r.Applied.Register())
	}
	census := r.archivist.BeginCensus(r.Rand().Uint64())
	for _, member := range r.Plan.Local.Members {
		questions = append(questions, ledger.Message{To: r.Self().Sibling(actor.Prices, 0).At(member.Name), Body: census})
	}
	return questions
}

// Count takes one node's answer to the census.
func (r *Registrar) Count(answer *registerpb.CensusReturn) { r.archivist.Count(answer) }

// TakeWanted returns, once, the records to ask the twin for.
func (r *Registrar) TakeWanted() *registerpb.Names {
	wanted := r.wanted
	r.wanted = nil
	return wanted
}
