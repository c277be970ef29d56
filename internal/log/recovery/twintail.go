package recovery

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// incomingTail is the shipment of the twin's tail that is being merged. See tail.go.
type incomingTail struct {
	from    actor.Addr
	id      uint64
	commits []event.Millis // in the twin's log, of the entries yet to be merged
	leftOut uint64
}

// Supersedes reports whether a greeting is from a log that a rebuild has replaced.
func (s *Stage) Supersedes(g *shardpb.Greeting) bool {
	return supersedes(s.Tip.Pairing(), g.GetPairing())
}

// TakeTail returns the entries of a shipment of the twin's tail, as they are to be merged at the offset received.
// The shipment is not usable if another is being merged, or it is from this log's future.
// A usable one gives no entries while its names are awaited. Its register may bring those, and the twin sends it again.
func (s *Stage) TakeTail(from actor.Addr, shipment *shardpb.Shipment, received event.Millis) (entries []*shardpb.Shipped, usable bool) {
	latest := int64(s.Tip.Closed() + timing.Ahead)
	early := shipment.After > latest || slices.ContainsFunc(shipment.Entries, func(e *shardpb.Shipped) bool { return e.Closed > latest })
	theirs := shipment.Greeting.GetPairing()
	related := s.Tip.Open() && paired(s.Tip.Pairing(), theirs) || supersedes(s.Tip.Pairing(), theirs)
	if shipment.Greeting.GetSettings() != s.settings || !related || s.incoming != nil || !ledger.WellFormed(shipment) || early {
		return nil, false
	}
	// Whatever the twin acknowledged since its recorded life was last heard is younger than oldest, unless it was given up.
	awaited := max(received, event.Millis(s.Tip.Pairing().GetAloneThrough()))
	ours := &memory{oldest: awaited - ledger.Millis(s.Cluster.MaxAge) - 2*ledger.AgeSlack, spared: ledger.Spared(s.Tip.Pairing()), settings: s.Cluster.Current()}
	ours.names = catalog.JoinNumbers(catalog.NumbersOf(ours.settings, 0, 0), s.names.ofLogZero)
	ours.tailNames = shipment.Numbers
	if s.awaitsNames(ours, shipment.Greeting.GetRecovery().GetLife()) {
		return nil, true
	}
	s.incoming = &incomingTail{from: from, id: shipment.Salvage}
	for _, e := range append(slices.Clip(shipment.Entries), new(shardpb.Shipped)) {
		s.incoming.commits = append(s.incoming.commits, event.Millis(e.Closed))
		ours.declaredBy = event.Millis(e.Closed) + timing.Ahead
		if supersedes(s.Tip.Pairing(), theirs) { // it has agreed to nothing since it last exchanged entries
			ours.declaredBy = min(ours.declaredBy, event.Millis(theirs.IntactThrough)+timing.Ahead)
		}
		before := ours.leftOut
		spans := ours.known(e)
		pages := pagesOf(e.Steps)
		misnamed := len(pages) > 0 && ours.productMisnamed() // a page mixes the products' prices
		if misnamed {
			pages = nil
		}
		if ours.leftOut > before || misnamed {
			s.life.Declare(gaps.Of(s.Region.Twin(), event.Millis(shipment.After), event.Millis(e.Closed)))
		}
		entries = append(entries, &shardpb.Shipped{Closed: int64(received), Spans: spans, Steps: pages, Salvaged: true})
	}
	s.incoming.leftOut = ours.leftOut
	return entries, true
}

// MergedTail follows the merge of each of those entries. After the last it returns the receipt, which is due once the merge is committed.
func (s *Stage) MergedTail(merged *shardpb.Merged, clashed bool) []ledger.Message {
	tail := s.incoming
	if tail == nil || merged.Closed != 0 {
		panic("recovery: an entry was merged as a tail's that is none")
	}
	if len(merged.Fresh)+len(merged.Echoes)+len(merged.Steps) > 0 {
		s.life.OutdateTwin()
	}
	if clashed { // this log's version may be trimmed, and its digest doesn't say which event differs
		s.life.Declare(gaps.Of(s.Region.Twin(), tail.commits[0]-1, tail.commits[0]))
	}
	tail.commits = tail.commits[1:]
	if len(tail.commits) > 0 {
		return nil
	}
	s.incoming = nil
	return []ledger.Message{{To: tail.from, Body: &shardpb.Receipt{Salvaged: tail.id, LeftOut: tail.leftOut}}}
}

// pagesOf leaves out the holders' steps, which would move the prices in force.
func pagesOf(steps []*leasepb.Step) []*leasepb.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(s *leasepb.Step) bool { return !lease.IsReturned(s) })
}

// known leaves out the events whose identities may have been forgotten, or whose numbers have been given again.
func (m *memory) known(e *shardpb.Shipped) (kept []byte) {
	_ = ledger.EachSpan(e.Spans, func(s *event.Span) error {
		s.LostAt = event.Millis(e.Closed)
		events, _ := event.DecodeBlock(nil, s.Block)
		kept = appendRuns(kept, s, events, m.sift(s, events, make([]dedupe.Verdict, len(events))))
		return nil
	})
	return kept
}

// appendRuns appends those of a span's events that are not duplicates.
func appendRuns(spans []byte, s *event.Span, events []event.Event, verdicts []dedupe.Verdict) []byte {
	for from, to := range dedupe.Runs(verdicts) {
		if verdicts[from] != dedupe.Duplicate {
			spans = ledger.AppendSpan(spans, new(s.Part(events, from, to)))
		}
	}
	return spans
}

// memory is the event times of which a log still knows every identity.
type memory struct {
	oldest  event.Millis
	spared  []dedupe.Stretch
	leftOut uint64 // by sift, so far

	// A restore or an override may have taken a declaration back. So in the tail, a number that was declared after declaredBy has another meaning.
	settings   *settings.Cluster
	declaredBy event.Millis
	// So has one that the sender names otherwise, whatever its clocks read.
	names, tailNames *registerpb.Numbers
	// On an operator's order, a number that was declared again under the same name means the same.
	byName bool
}

func (m *memory) renumbered(e *event.Event) bool {
	declaredSince := m.settings.DeclaredAt(e) > m.declaredBy && (!m.byName || !catalog.NamedBy(m.tailNames, e, m.declaredBy))
	return declaredSince || catalog.Misnamed(m.names, m.tailNames, e)
}

func (m *memory) productMisnamed() bool {
	ours, theirs := m.names.GetProducts(), m.tailNames.GetProducts()
	return len(ours) < len(theirs) || !slices.Equal(ours[:len(theirs)], theirs)
}

// sift calls those of a span's events duplicates.
func (m *memory) sift(span *event.Span, events []event.Event, verdicts []dedupe.Verdict) []dedupe.Verdict {
	for i, e := range events {
		forgotten := e.Time < m.oldest && !slices.ContainsFunc(m.spared, func(s dedupe.Stretch) bool { return s.From <= e.Time && e.Time <= s.Through })
		if forgotten || m.renumbered(&e) {
			verdicts[i] = dedupe.Duplicate
			if !ledger.IsReservation(span) {
				m.leftOut++
			}
		}
	}
	return verdicts
}
