package planted

import (
	"slices"
	"time"
)

// A ChaosBug is for `twinsurge chaos` to catch on real processes. Its Symptom is the rule that must be broken.
type ChaosBug struct {
	Bug
	Faults string // the kinds that the run causes; none for a bug that needs none, and that they could hide
}

// masked names the bugs in leases that the confirmation of each read hides from clients, and that are planted with unconfirmed.
var masked = []string{"a standby answers too", "a holder never finds its lease over", "an isolated region goes on publishing"}

// edits returns all that is planted for the bug.
func (b ChaosBug) edits() []Bug {
	if slices.Contains(masked, b.Name) {
		return []Bug{b.Bug, unconfirmed}
	}
	return b.Bug.edits()
}

// brief names the bugs that a run's first seconds make certain, but that only its last reads show.
// Those need a cluster that has drained, and a longer run would only give a busy machine more time to fall behind.
var brief = []string{"the history drops a publication's inputs", "each region keeps its caps to itself", "each region keeps only its own publications"}

// Duration is how long a run may take to catch the bug.
func (b ChaosBug) Duration() time.Duration {
	if slices.Contains(brief, b.Name) {
		return 30 * time.Second
	}
	return 2 * time.Minute
}

// ChaosBugs has one or more for each of the rules on prices, takeovers, caps, the policy and the history.
var ChaosBugs = []ChaosBug{
	{Bug{"a new holder starts every price at 1.0", "pricing/publisher/publisher.go",
		"r.holding = holding{term: tenure.Term}", "r.holding, r.Board = holding{term: tenure.Term}, board.New(p.Cluster)", "price_reset"}, "kill"},
	{Bug{"a new holder jumps to the target", "pricing/publisher/step.go",
		"a.explain(next, windows, neighbours))", "a.explain(next, windows, neighbours)); if r.applied == 0 && q.Published != 0 { s.Published[len(s.Published)-1].Value = target }", "price_step"}, "kill"},
	{Bug{"a zone arrives without its prices", "pricing/publisher/step.go",
		"p.restate(s, r, owned)", "_ = owned", "price_reset"}, "zone_move"},
	{Bug{"a takeover starts from nothing", "pricing/publisher/priced.go",
		"r.Board.Apply(parsed)", "if parsed.Region == r.region { r.Board.Apply(parsed) }", "price_reset"}, "takeover"},
	{Bug{"a publication names the wrong previous", "pricing/board/quote.go",
		"return next, next.Value != q.Value", "if stride == 20 { next.Previous = (q.Value + next.Value) / 2 }; return next, next.Value != q.Value", "price_step"}, "cut"},
	{Bug{"a second's moves are not added up", "pricing/board/quote.go",
		"left-min(left, size), ticks-min(size, 1)", "left-min(left, size, 0), ticks", "price_rate"}, "cut"},
	{Bug{"five publications a second", "pricing/board/quote.go",
		"ticksPerSecond              = 4", "ticksPerSecond = 5", "price_rate"}, "cut"},
	{Bug{"two publications bear one time", "pricing/board/quote.go",
		"return next, next.Value != q.Value", "if next.Version%8 == 0 { next.Published = q.Published }; return next, next.Value != q.Value", "price_rate"}, "cut"},
	{Bug{"a standby answers too", "pricing/publisher/reads.go",
		" || tenure.Term == 0 || ", " || ", "not_linearizable"}, "kill"},
	{Bug{"a holder never finds its lease over", "ownership/lease/tenure.go",
		"h.now().before(t.until)", "true", "went_back"}, "partition"},

	{Bug{"an isolated region goes on publishing", "log/control/ownership.go",
		"o.shorten(grant)", "", "went_back"}, "region_isolation"},
	{Bug{"a cut is taken for a death", "ownership/witness/support.go",
		"s.fenced && s.wouldTakeOver(table, now)", "now-s.twinHeardAt > s.Period && table.TwinOwnsAny()", "taken_over"}, "cut cut_from_witness"},
	{Bug{"the witness is slow to fence", "ownership/witness/witness.go",
		"time.Duration(ask.PeriodMs)*", "4*time.Duration(ask.PeriodMs)*", "slow_takeover"}, "region_death"},
	{Bug{"a cut after a dead witness stops the prices", "ownership/witness/support.go",
		"s.lacks(s.twin, now) || s.lacks(s.witness, now)", "false", "paused"}, "long_cut kill_witness"}, // a plain cut may end before the pause is too long

	{Bug{"a node keeps the first rules that it heard", "policy/register/copy.go",
		"r.digest != u.Digest || at >= r.expires", "at >= r.expires", "policy_broken"}, "cut"},
	{Bug{"a price comes down to a cap by steps", "pricing/board/quote.go",
		"min(q.Value-stride, terms.Ceiling)", "q.Value - stride", "price_step"}, "cut"},
	{Bug{"the twin's watermark passes its caps", "log/shard/twin.go",
		"l.registrar.Merge(msg.Register)", "if msg.Through/1000%16 == 0 { l.registrar.Merge(msg.Register) }", "cap_broken"}, "cut"},
	{Bug{"a cap waits for the link", "policy/register/copy.go",
		"r.digest != u.Digest ||", "r.digest != u.Digest && u.Closed-u.TwinClosed <= 1000 ||", "cap_broken"}, "long_cut"},
	{Bug{"a lifted cap still holds", "policy/register/terms.go",
		"inForce := r.Caps(at)", "inForce := r.Caps(0)", "price_stale"}, "cut"},
	{Bug{"a deadband is ignored", "policy/rule/target.go",
		"< t.Deadband", "< 0*t.Deadband", "price_step"}, "kill"},
	{Bug{"a cell takes one neighbour's target for another's", "log/feed/notices.go",
		"Notice{neighbour, side | origin, n.Word}", "Notice{neighbour, min(side, 3) | origin, n.Word}", "price_inputs"}, ""},
	{Bug{"the history drops a publication's inputs", "pricing/history/segment.go",
		"fn(&r)", `r.Receipt = ""; fn(&r)`, "history_lacks"}, "kill"},
	{Bug{"a target is ignored", "policy/register/terms.go",
		"c.Formula, err = compiled.formula(", "_, err = compiled.formula(", "price_stale"}, "kill"},
	{Bug{"each region keeps its caps to itself", "log/shard/twin.go",
		"l.registrar.Merge(msg.Register)", "", "steering_diverged"}, ""},
	{Bug{"a merge undoes a lifting", "policy/register/register.go",
		"cmp.Or(unliftedLast,", "cmp.Or(-unliftedLast,", "steering_lost"}, "cut"},

	{Bug{"a backlog that waits for room is called merged", "log/replication/merger.go",
		"if !m.live() && !m.backlog.allows() {", "if !m.live() && !m.backlog.allows() { e.TwinClosed = int64(m.received)", "lost"}, "cut"},

	{Bug{"a cap for one product holds all", "policy/register/terms.go",
		"s.Product = &product", "_ = product", "price_stale"}, "kill"},
	{Bug{"a stream mixes the products", "gateway/watch/hub.go",
		"s.product == product", "s.product <= product", "form"}, "kill"},
	{Bug{"an area's index misses a surge", "pricing/board/surging.go",
		"if change.Value > rule.Par {", "if change.Value > rule.Par && known {", "area_lacks"}, ""},
	{Bug{"a stream's watermark passes steps that it has yet to give", "gateway/watch/progress.go",
		"if report.Commit <= commit &&", "if report.Watermark += 1500;", "mirror_wrong"}, ""},
	{Bug{"of two pings at one time, available wins", "state/window/free.go",
		"d.add(f.mark(p.Moment))", "if m := f.mark(p.Moment); m^1 == d.upTo[0] { d.upTo[0] &^= 1 } else { d.add(m) }", "invented"}, "kill"},
	{Bug{"a restart forgets the pings", "state/window/load.go",
		"l.ping(reader.Items(piece.Pings))", "", "lost"}, "kill"},
	{Bug{"a price misses a change of free drivers", "state/window/range.go",
		"f != nil && f.watched {", "f != nil && f.watched && false {", "price_stale"}, ""},

	{Bug{"a checkpoint drops the steps that came while it was written", "pricing/history/cut.go",
		"slices.Clone(v.unsaved[len(c.unsaved):])", "nil", "history_lacks"}, "slow_disk"},
	{Bug{"a restart forgets the history", "pricing/publisher/checkpoint.go",
		"history.Load(segments,", "history.Load(segments[:0],", "history_lacks"}, "region_power_loss"},
	{Bug{"each region keeps only its own publications", "pricing/publisher/priced.go",
		"r.history.Add(step, parsed)", "if parsed.Region == r.region { r.history.Add(step, parsed) }", "history_diverged"}, "cut"},
}
