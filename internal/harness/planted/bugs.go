// Package planted lists bugs to plant in the system, to show that the simulator or chaos
// would catch them. A bug is an edit that the test hands to the compiler as an
// overlay, so the tree never holds it:
//
//	go test -tags planted -v ./internal/harness/planted
package planted

// A Bug replaces the one occurrence of Right in a file under internal/ by Wrong.
type Bug struct {
	Name, File   string
	Right, Wrong string
	// Symptom matches what a check must say. A crash or a hang isn't enough.
	Symptom string
}

var unconfirmed = Bug{"a read isn't confirmed", "ownership/lease/confirm.go",
	"case c.OnlyCaps:", "case true:\nc.Done(Unasked)\ncase c.OnlyCaps:", "went back:"}

// Bugs starts with the seven that any such system should be asked about.
var Bugs = []Bug{
	{"ack before fsync", "log/wal/segment.go",
		"t.file.SyncData()", "error(nil)", "lost:"},
	{"no cross-region dedupe", "log/shard/study.go",
		"!rc.fromTwin(r) && r.Stamp <= known })", "!rc.fromTwin(r) })", "invented:"},
	{"distinct counts summed", "state/window/distinct.go",
		"l.record(min(at, last), actorTally(s.slot, role, -1))", "", "(invented|lost): .* (drivers|riders)"},
	{"no lease check", "ownership/lease/tenure.go",
		"h.now().before(t.until)", "true", "went back:"},
	{"voting on an old disk", "log/quorum/group.go",
		"g.env.Rand().Uint64N(1<<62)", "uint64(g.env.Self().Node[len(g.env.Self().Node)-1])", "lost:"},
	{"closing time too early", "log/shard/ship.go",
		"Through: e.Closed, Saw", "Through: e.Closed + 30, Saw", "lost:"},
	{"trimming too early", "log/shard/space.go",
		"s.ledger.checkpointed-millis(s.TrimSlack)", "s.ledger.closed-millis(s.TrimSlack)", "stuck: (?s:.*)serving on 0 nodes"},

	{"a majority of pledges is enough", "log/quorum/election.go",
		"g.excuse(c)", "c.electors = c.electors[:1]; g.excuse(c)", "lost:"},
	{"trimming what the twin needs", "log/shard/space.go",
		", s.ledger.twinSaw)\n\tfor len(s.marks)", ")\n\tfor len(s.marks)", "(stuck|false alarm):"},
	{"a backlog that waits for room is called merged", "log/shard/merge.go",
		"if !live && !l.backlog.allows() {", "if !live && !l.backlog.allows() { p.TwinClosed = l.queue[0].Closed", "lost:"},
	{"identities forgotten during a cut", "log/shard/ledger.go",
		"min(f.closed, f.twinClosed) - millis", "f.closed - millis", "invented:"},
	{"a log starts over before its twin has all of it", "log/shard/startover.go",
		"return l.linked() && l.acked >= l.drainFrom &&", "return l.draining() || l.acked >= l.drainFrom &&", "lost:"},
	{"a digest takes in events from past its mark", "log/feed/marks.go",
		"if entry.firstTwin < mark {", "if false {", "false alarm:"},
	{"events of different seconds are combined", "log/feed/combine.go",
		"uint64(e.Time.Second())<<4 | ", "", "(lost|invented):"},
	{"the repeats of an echo count in the windows", "state/window/repeats.go",
		"} else {", "}\n{", "invented:"},
	{"a checkpoint leaves out repeats", "state/window/unsaved.go",
		"e.value / event.Kinds", "0", "(lost|false alarm):"},
	{"digests that differ go unnoticed", "log/digest/judge.go",
		"differ || d.differs && !equal", "false && equal", "(lost|invented|diverged):"},
	{"a log that has forgotten what its twin holds goes unnoticed", "log/recovery/continuity.go",
		"refusal != nil && (credible", "false && (credible", "(lost:|history lacks:|stuck: status has not asked)"},
	{"a deposed leader keeps its proposals' identities", "log/shard/leader.go",
		"l.ledger.dedupe.TakeBack(max(l.ledger.closed, l.ledger.seeded))", "", "lost:"},
	{"a zone is handed over before its publishers stop", "ownership/lease/table.go",
		"return s.ZonesSeen != t.digest })", "return false })", "went back:"},
	{"a region that was down publishes at once", "log/shard/leader.go",
		"p.Closed, !p.Pricing", "p.Closed, false", "went back:"},
	{"a lease has no margin for drift", "ownership/lease/holder.go",
		"h.cluster.Lease - h.cluster.Lease/checksPerLease - ", "h.cluster.Lease - ", "two holders:"},
	{"a lease trusts the monotonic clock alone", "ownership/lease/holder.go",
		" && m.wall < end.wall", "", "went back:"},

	{"a lease trusts a clock that was set back", "ownership/lease/holder.go",
		" && m.wall >= end.from", "", "went back:"},
	{"a cell isn't woken by its neighbours", "pricing/publisher/smoothing.go",
		"after != before &&", "after != before && false &&", "west published .* Value:1.0"},
	{"a new holder starts every price at 1.0", "pricing/publisher/publisher.go",
		"r.holding = holding{term: tenure.Term}", "r.holding, r.Board = holding{term: tenure.Term}, board.New(p.Cluster)", "price reset:"},
	{"a new holder doesn't read as far as its grant", "ownership/lease/holder.go",
		"holding{given.Load, given.Term, stamp}", "holding{given.Load, given.Term, 0}", "price reset:"},
	{"the log takes a deposed holder's step", "ownership/lease/table.go",
		"h != nil && h.Term == step.Term && h.Steps+1 == step.Seq &&", "h == nil || h.Term != step.Term || h.Steps+1 == step.Seq &&", "(price reset|two values):"},
	{"the log takes both of two rival steps", "ownership/lease/table.go",
		" && h.Steps+1 == step.Seq", "", "(price reset|two values):"},
	{"the log takes a step however long it was on its way", "log/shard/steps.go",
		" && f.leases.Timely(o.Proposal, event.Millis(p.Closed))", "", "late price:"},
	{"a checkpoint leaves the prices out", "state/replica/running.go",
		"append(windows, prices...)", "append(windows, prices[:0]...)", "price reset:"},
	{"a checkpoint leaves out the neighbours' targets", "pricing/board/rings.go",
		"Rows: rows,", "Rows: rows[:0],", "price went astray:"},
	{"a quote forgets its earlier moves", "pricing/board/rows.go",
		"q.earlier[i] = 0; ticks&1 != 0 {\n\t\t\t\t\tq.earlier[i] = rule.Tenths(in.unsigned())", "q.earlier[i] = 0; ticks&1 != 0 {\n\t\t\t\t\tin.unsigned()", "price moved too fast:"},
	{"a zone overtakes its last price", "log/shard/terms.go",
		"l.tip.twinClosed < event.Millis(g.ZonesAt)", "false", "price reset:"},
	{"a claim leaves the other region's prices in place", "pricing/board/board.go",
		"return b.Yields(e.Cell.Zone(), s) }", "return false }", "price reset:"},
	{"a publisher that trails keeps its prices", "pricing/publisher/fitness.go",
		"r.lateAt = p.tickedAt", "", "answers were partial"},

	unconfirmed,
	{"a bound region confirms its own reads", "log/shard/confirm.go",
		"check, nodes := l.support.Check(", "l.checks.Answer(seq, new(leasepb.Zones)); check, nodes := l.support.Check(", "went back:"},
	{"a confirmation leaves out the twin's zones", "ownership/lease/confirm.go",
		"t.zones.Merge(DecodeZones(twinZones))", "t.zones", "went back:"},

	{"a new life opens at once", "log/recovery/life.go",
		"logged.GetLife() == l.state.Life && Open(logged) && Open(l.state)", "logged.GetLife() == l.state.Life", "(lost|not dormant):"},
	{"every election continues the life", "log/quorum/life.go",
		"case mostNodes(c.rosters, inTouch):", "case mostNodes(c.rosters, inTouch) || true:", "not dormant:"},
	{"a life never lapses", "log/quorum/life.go",
		"if !g.inTouch() {", "if true {", "not dormant:"},
	{"a crash ends the life", "log/quorum/mark.go",
		"contact:   m.Contact,", "", "stuck: .* has restarted"},
	{"an override doesn't outwait the marks", "log/recovery/handshake.go",
		"max(timing.Lapse-f.Age, 0)", "0", "not dormant:"},
	{"a lone survivor is admitted", "log/recovery/handshake.go",
		"leastVoters = 2", "leastVoters = 1", "not dormant:"},
	{"a minority can be resumed", "log/recovery/life.go",
		"last.GetMinority() || e.Minorities != last.GetMinorities()", "false", "(lost|not dormant):"},
	{"a new life opens behind the twin's time", "log/recovery/handshake.go",
		"int64(f.Closed) < l.notBefore()", "false", "lost:"},
	{"a resumed log vouches for its disks", "log/shard/integrity.go",
		"i.Attested = life.LatestDisks", "i.Attested = recovery.Open(life)", "(lost|history lacks):"},
	{"a region that was lost declares no gap", "log/recovery/handshake.go",
		"(l.state.Overridden || lostDisks)", "l.state.Overridden && lostDisks", "lost:"},

	{"a lease outlasts the region's support", "log/shard/leader.go",
		"l.shorten(grant)", "", "went back:"},
	{"support trusts the monotonic clock alone", "ownership/witness/support.go",
		"int64(s.Wall())-ask.WallMs", "0", "went back:"},
	{"the witness's support comes without its zones", "log/shard/support.go",
		"l.fence.leases.WouldLearn(zones)", "false", "went back:"},
	{"a new witness supports a region at once", "ownership/witness/witness.go",
		"max(r.lastFence, 1)", "r.lastFence", "went back:"},
	{"a fenced region is supported again", "ownership/witness/witness.go",
		"max(r.lastFence, 1)", "1", "went back:"},
	{"the witness fences an exempt region", "ownership/witness/witness.go",
		"ask.WantsFence && bound(twin.stance) &&", "ask.WantsFence &&", "(went back|not priced):"},
	{"a region takes over an exempt twin", "ownership/witness/support.go",
		" && bound(s.twinStance) &&", " &&", "(went back|not priced):"},
	{"a region never asks to be exempt", "ownership/witness/support.go",
		"s.lacks(s.twin, now) || s.lacks(s.witness, now)", "false", "not priced:"},
	{"a rebuild leaves the survivor without support", "log/shard/pairing.go",
		"p.byOperator = true", "", "not priced:"},
	{"zones go home with no hold-down", "log/shard/support.go",
		" && support.HeldDown(now)", "", "not priced:"},
}

// LogBugs are too fine for chaos to catch every time, and the simulator has no caps. The log's own seeded tests must catch them.
var LogBugs = []Bug{
	{"the twin's watermark passes its caps for a moment", "log/shard/ship.go",
		"l.draft = l.draft.Merge(msg.Register)", "if msg.Through/100%2 == 0 { l.draft = l.draft.Merge(msg.Register) }", "is at .* without id:"},
}
