// Package planted lists bugs to plant in the system, to show that the simulator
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

// Bugs starts with the seven that any such system should be asked about.
var Bugs = []Bug{
	{"ack before fsync", "log/wal/segment.go",
		"t.file.SyncData()", "error(nil)", "lost:"},
	{"no cross-region dedupe", "log/shard/merge.go",
		"if len(ours) > 0 {", "if false {", "invented:"},
	{"distinct counts summed", "state/window/distinct.go",
		"l.record(min(at, last), emptyTally(p.slot)|actorField(role, -1))", "", "(invented|lost): .* (drivers|riders)"},
	{"no lease check", "ownership/lease/holder.go",
		"h.env.Uptime() < s.until", "true", "went back:"},
	{"voting on an old disk", "log/quorum/group.go",
		"g.env.Rand().Uint64N(1<<62)", "uint64(g.env.Self().Node[len(g.env.Self().Node)-1])", "lost:"},
	{"closing time too early", "log/shard/ship.go",
		"Through: e.Closed, Saw", "Through: e.Closed + 30, Saw", "lost:"},
	{"trimming too early", "log/shard/space.go",
		"s.ledger.checkpointed-millis(s.TrimSlack)", "s.ledger.closed-millis(s.TrimSlack)", "stuck: (?s:.*)serving on 0 nodes"},

	{"a majority of pledges is enough", "log/quorum/election.go",
		"g.excuse(c)", "c.electors = c.electors[:1]; g.excuse(c)", "lost:"},
	{"trimming what the twin needs", "log/shard/space.go",
		", s.ledger.twinSaw)\n\tfor len(s.marks)", ")\n\tfor len(s.marks)", "stuck:"},
	{"identities forgotten during a cut", "log/shard/ledger.go",
		"min(l.closed, l.twinClosed) - millis", "l.closed - millis", "invented:"},
	{"a log starts over before its twin has all of it", "log/shard/startover.go",
		"return l.draining() && l.env", "return l.draining() || l.env", "lost:"},
	{"a digest takes in events from past its mark", "log/feed/marks.go",
		"if entry.firstTwin < mark {", "if false {", "false alarm:"},
	{"digests that differ go unnoticed", "log/digest/judge.go",
		"differ || d.differs && !equal", "false && equal", "(lost|invented|diverged):"},
	{"a deposed leader keeps its proposals' identities", "log/shard/leader.go",
		"l.ledger.dedupe.TakeBack(max(l.ledger.closed, l.ledger.seeded))", "", "lost:"},
	{"a zone is handed over before its publishers stop", "ownership/lease/table.go",
		"return s.ZonesSeen != t.digest })", "return false })", "went back:"},
	{"a region that was down publishes at once", "log/shard/leader.go",
		"p.Closed, !p.Pricing", "p.Closed, false", "went back:"},
	{"a voucher outlasts the next step", "state/replica/briefing.go",
		"r.pricing.nextStep())", "r.pricing.nextStep()+2*slot)", "went back:"},
	{"a range is released under a voucher", "ownership/lease/holder.go",
		"h.keepVouched(t, wanted)", "", "went back:"},
	{"an epoch rises under a voucher", "ownership/lease/holder.go",
		"&next) && h.bound(t, t.lastVouched)", "&next) && false", "went back:"},
	{"a deputy goes on past a lost bulletin", "state/replica/deputy.go",
		"case b.Seq > d.seq:", "case false:", "went back:"},
	{"a standby makes its own prices", "state/replica/deputy.go",
		"r != nil && recent &&", "r != nil && recent && false &&", "price jumped:"},
	{"a publisher that trails keeps its prices", "state/replica/pricing.go",
		"h.watchPublisher(r, now, uptime)", "", "answers were partial"},
}
