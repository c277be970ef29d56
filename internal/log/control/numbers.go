package control

import (
	"cmp"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// survey is what a leader has heard of the numbers that signals and products use. Its log can have lost a declaration
// only before its term, so one report from each range is enough, and a range that fails later holds nothing up.
type survey struct {
	from     event.Millis // the term's first commit time at which no node was awaited
	complete bool         // every range has reported, having read that far
	own      *registerpb.Numbers
	twin     *registerpb.Numbers // nil unless the twin's survey is complete

	heard     map[string]bool // the nodes that have reported
	heardLogs map[event.Shard]bool
	queryDue  time.Duration
}

func newSurvey() survey {
	return survey{heard: map[string]bool{}, heardLogs: map[event.Shard]bool{register.Shard: true}}
}

// inBothRegions returns nil until both surveys are complete.
func (s *survey) inBothRegions() *registerpb.Numbers {
	if !s.complete || s.twin == nil {
		return nil
	}
	return catalog.JoinNumbers(s.own, s.twin)
}

func (r *Registrar) surveyNumbers(commit event.Millis) {
	if s := &r.numbers; len(r.awaitedNodes())+len(r.awaitedLogs()) > 0 {
		s.from = 0
		s.complete = false
	} else if !s.complete && r.Self().Shard == register.Shard {
		s.from = cmp.Or(s.from, commit)
		s.complete = r.Readers.NumbersReported(s.from, r.Uptime())
	}
}

// mayLackNames reports whether both regions have given up entries since the last declaration that the catalog has.
func (r *Registrar) mayLackNames() bool {
	all := r.Tip.Recovery().GetGaps()
	if len(all) == 0 || r.Self().Shard != register.Shard {
		return false
	}
	lost := gaps.Since(all, catalog.LastDeclared(r.draft.Catalog()))
	return len(lost) > 0 && lost[0].Region != lost[len(lost)-1].Region
}

// restoreNames declares again, unasked, the names that the catalog has lost and that a node or another log has.
func (r *Registrar) restoreNames(at register.Stamp) {
	if !r.mayLackNames() {
		return
	}
	named := catalog.Dated(r.numbers.own, r.Cluster) // a node that is down could add nothing to those
	if all := r.numbers.inBothRegions(); all != nil {
		named = catalog.Named(all)
	}
	if catalog.Lacks(r.draft.Catalog(), named, r.Cluster) {
		r.redraft(catalog.Propose(r.draft, nil, named, r.Cluster, at), nil)
	}
}

// awaitedLogs returns those that may have events of a lost declaration.
func (r *Registrar) awaitedLogs() (logs []event.Shard) {
	if !r.mayLackNames() {
		return nil
	}
	for s := range event.Shard(r.Plan.Local.OpenShards()) {
		if !r.numbers.heardLogs[s] {
			logs = append(logs, s)
		}
	}
	return logs
}

// awaitedNodes returns the members that may remember a lost declaration, and so take events under its number.
func (r *Registrar) awaitedNodes() (names []string) {
	if !r.mayLackNames() {
		return nil
	}
	for _, member := range r.Plan.Local.Members {
		if !r.numbers.heard[member.Name] {
			names = append(names, member.Name)
		}
	}
	return names
}

// AskNumbers returns the queries that are due. A node with no range reports only when asked.
func (r *Registrar) AskNumbers() (queries []ledger.Message) {
	if r.Uptime() < r.numbers.queryDue {
		return nil
	}
	r.numbers.queryDue = r.Uptime() + timing.Report
	for _, node := range r.awaitedNodes() {
		queries = append(queries, ledger.Message{To: r.Self().Sibling(actor.State, 0).At(node), Body: new(registerpb.NumbersQuery)})
	}
	for _, s := range r.awaitedLogs() {
		for _, node := range r.Plan.Local.LogNodes(s) {
			queries = append(queries, ledger.Message{To: r.Self().Sibling(actor.Log, s).At(node), Body: new(registerpb.NumbersQuery)})
		}
	}
	return queries
}

// HearLogNumbers takes another log's answer.
func (r *Registrar) HearLogNumbers(s event.Shard, numbers *registerpb.Numbers) {
	r.numbers.heardLogs[s] = true
	r.numbers.own = catalog.JoinNumbers(r.numbers.own, numbers)
}

// HearNumbers takes a node's report, which may be nil.
func (r *Registrar) HearNumbers(node string, numbers *registerpb.Numbers) {
	if numbers != nil {
		r.numbers.heard[node] = true
		r.numbers.own = catalog.JoinNumbers(r.numbers.own, numbers)
	}
}

// HearTwinNumbers takes the twin's NumbersForTwin.
func (r *Registrar) HearTwinNumbers(numbers *registerpb.Numbers) { r.numbers.twin = numbers }

// NumbersForTwin returns a greeting's numbers.
func (r *Registrar) NumbersForTwin() *registerpb.Numbers {
	switch {
	case !r.numbers.complete:
		return nil
	case catalog.Lacks(r.Applied.Register().Catalog(), r.numbers.own, r.Cluster):
		return r.numbers.own
	}
	return new(registerpb.Numbers)
}
