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

var unconfirmed = Bug{"a read isn't confirmed", "pricing/serve/confirmer.go",
	"if c.view == nil {", "if c.view != nil {\nr.Resolve(n, lease.Unasked)\ncontinue\n} else {", "went back:"}

// edits returns all that is planted for the bug.
func (b Bug) edits() []Bug {
	if removal, guarded := unguarded[b.Name]; guarded {
		return []Bug{b, removal}
	}
	return []Bug{b}
}

// unguarded removes, by a bug's name, a second guard that would hide it, or an assertion that would stop the build or the node before a judge could see it.
var unguarded = map[string]Bug{
	"a region that was down publishes at once": {"a holder trusts a dormant log", "pricing/publisher/publisher.go",
		" && !locked.LeaseLogDormant()", "", ""},
	"a backlog that waits for room is called merged": {"the twin's offset may go back", "log/ledger/view.go",
		"event.Millis(e.TwinClosed) < h.tip.twinClosed &&", "false &&", ""},
	"five publications a second": {"a tick may come before a handover", "pricing/publisher/publisher.go",
		"_ = uint(tickPhase - lease.HandoverPhase)", "", ""},
}

// Bugs starts with the seven that any such system should be asked about.
var Bugs = []Bug{
	{"ack before fsync", "log/wal/tail.go",
		"t.file.SyncData()", "error(nil)", "lost:"},
	{"no cross-region dedupe", "log/replication/comparison.go",
		"!rc.fromTwin(r) && r.Stamp <= known })", "!rc.fromTwin(r) })", "invented:"},
	{"distinct counts summed", "state/window/distinct.go",
		"l.record(last, actorTally(s.Slot, role, -1))", "", "(invented|lost): .* (drivers|riders)"},
	{"no lease check", "ownership/lease/tenure.go",
		"h.now().before(t.until)", "true", "went back:"},
	{"voting on an old disk", "log/quorum/group.go",
		"g.env.Rand().Uint64N(1<<62)", "uint64(g.env.Self().Node[len(g.env.Self().Node)-1])", "lost:"},
	{"closing time too early", "log/replication/shipper.go",
		"\ts.seal(shipment)\n\treturn shipment", "\ts.seal(shipment); shipment.Through += 30; s.sent += 30\n\treturn shipment", "lost:"},
	{"trimming too early", "log/shard/space.go",
		"limit := min(s.ledger.Checkpointed()-millis(s.TrimSlack), s.ledger.KeptAfter())", "limit := min(s.ledger.Closed()-millis(s.TrimSlack), s.ledger.KeptAfter())", "(stuck: (?s:.*)serving on 0 nodes|false alarm: .* has lost a range)"},

	{"a majority of pledges is enough", "log/quorum/election.go",
		"g.excuse(c)", "c.electors = c.electors[:1]; g.excuse(c)", "lost:"},
	{"trimming what the twin needs", "log/shard/space.go",
		", s.ledger.KeptAfter())\n\tfor len(s.marks)", ")\n\tfor len(s.marks)", "(stuck|false alarm):"},
	{"a backlog that waits for room is called merged", "log/replication/merger.go",
		"if !m.live() && !m.backlog.allows() {", "if !m.live() && !m.backlog.allows() { e.TwinClosed = m.queue[0].Closed", "lost:"},
	{"identities forgotten during a cut", "log/ledger/frontier.go",
		"max(min(f.closed, f.twinClosed), ", "max(f.closed, ", "invented:"},
	{"a log starts over before its twin has all of it", "log/recovery/drain.go",
		"return b.Linked && b.Acked >= s.drain.from &&", "return s.Draining() || b.Acked >= s.drain.from &&", "lost:"},
	{"a digest takes in events from past its mark", "log/feed/marks.go",
		"if entry.firstTwin < mark {", "if false {", "false alarm:"},
	{"events of different seconds are combined", "log/feed/combine.go",
		"uint64(e.Time.Second())<<8 | ", "", "(lost|invented):"},
	{"the repeats of an echo count in the windows", "state/window/repeats.go",
		"amountTag(slot, e.Origin,", "amountTag(slot, event.From(e.Origin.Region()),", "invented:"},
	{"a checkpoint leaves out repeats", "state/window/repeats.go",
		"b.singles = r.live.countApart(piece.Singles, b.singles)",
		"n := len(b.singles)\nb.singles = r.live.countApart(piece.Singles, b.singles)\nlog := r.live.unsaved.chunks[piece.Singles]\nfor j := range n { log[len(log)-1-j].value = 0 }", "(lost|false alarm):"},
	{"a checkpoint leaves out a signal's last values", "state/window/last.go",
		"log = appendPing(log, b.slots[i], p)", "", "lost: the last value"},
	{"a region agrees to its own proposal", "policy/register/agreement.go",
		"a.GetProposed().GetSetIn() == here.Twin().String()", "a.GetProposed() != nil", "renumbered:"},
	{"an added log takes events before it is counted", "log/recovery/growth.go",
		"min(count.Own, count.Twin) > self", "count.Own >= self", "lost:"},
	{"the ranges aren't told of an added log", "log/ledger/frontier.go",
		"i.Shards = int(p.GetShards())", "", "lost:"},
	{"a region is rebuilt from a strayed copy", "state/checkpoint/inquiry.go",
		"!c.twinHasOnlyStrayed(h, offers)", "false", "(invented:|stuck: no node can read)"},
	{"strayed copies vouch for each other", "log/digest/judge.go",
		"sound = sound || !h.Strayed", "sound = true", "invented:"},
	{"digests that differ go unnoticed", "log/digest/judge.go",
		"differ || d.differs && !equal", "false && equal", "(lost|invented|diverged):"},
	{"a log that has forgotten what its twin holds goes unnoticed", "log/recovery/continuity.go",
		"refusal != nil && (credible", "false && (credible", "(lost:|history lacks:|stuck: status has not asked)"},
	{"a deposed leader keeps its proposals' identities", "log/shard/leader.go",
		"l.ledger.TakeBack()", "", "lost:"},
	{"a zone is handed over before its publishers stop", "ownership/lease/table.go",
		"return s.ZonesSeen != t.digest })", "return false })", "went back:"},
	{"a region that was down publishes at once", "log/shard/commit.go",
		"event.Millis(p.Closed), !p.Pricing", "event.Millis(p.Closed), false", "went back:"},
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
		"holding{given.Load, given.Term, settled(g, i)}", "holding{given.Load, given.Term, 0 * settled(g, i)}", "price reset:"},
	{"a checkpoint doesn't note the step that its holder took early", "state/replica/cut.go",
		"leased.Foreseen = foreseen", "", "no log holds that price"},
	{"a handover's grant overlooks the last step", "log/control/ownership.go",
		"max(o.stepped[held.Range], ", "max(0*o.stepped[held.Range], ", "price reset:"},
	{"the log takes a deposed holder's step", "ownership/lease/table.go",
		"h != nil && h.Term == step.Term && h.Steps+1 == step.Seq &&", "h == nil || h.Term != step.Term || h.Steps+1 == step.Seq &&", "(price reset|two values):"},
	{"the log takes both of two rival steps", "ownership/lease/table.go",
		" && h.Steps+1 == step.Seq", "", "(price reset|two values):"},
	{"the log takes a step however long it was on its way", "log/control/fence.go",
		" && o.leases.Timely(next.Proposal, commit)", "", "late price:"},
	{"a checkpoint leaves the prices out", "state/replica/cut.go",
		"append(windows, prices...)", "append(windows, prices[:0]...)", "price reset:"},
	{"a checkpoint leaves out the neighbours' targets", "pricing/board/rings.go",
		"Rows: rows,", "Rows: rows[:0],", "price went astray:"},
	{"a quote forgets its earlier moves", "pricing/board/rows.go",
		"q.earlier.with(i, rule.Code(", "q.earlier.with(i, 0*rule.Code(", "price moved too fast:"},
	{"a zone overtakes its last price", "log/control/terms.go",
		"min(o.Tip.TwinClosed(), o.Tip.Closed()) < event.Millis(g.ZonesAt)", "false", "price reset:"},
	{"a claim leaves the other region's prices in place", "pricing/board/board.go",
		"return b.Yields(e.Cell.Zone(), s) }", "return false }", "price reset:"},
	{"a publisher that trails keeps its prices", "pricing/publisher/fitness.go",
		"l.to = now", "", "answers were partial"},

	unconfirmed,
	{"a bound region confirms its own reads", "log/shard/confirm.go",
		"check := l.ownership.Check(", "l.checks.Answer(seq, new(leasepb.Zones)); check := l.ownership.Check(", "went back:"},
	{"a confirmation leaves out the twin's zones", "ownership/lease/confirm.go",
		"t.zones.Merge(DecodeZones(twinZones))", "t.zones", "went back:"},
	{"a read uses a round from before it", "pricing/serve/confirmer.go",
		"after: c.seq,", "after: 0,", "went back:"},
	{"a minority renews a confirmation", "pricing/serve/voters.go",
		"majority := len(at.GetVoters())/2 + 1;", "majority := 1;", "after the cap was due"},
	{"a lease that moves outdates no confirmation", "log/shard/confirm.go",
		"e.Register != nil || l.revision != before", "e.Register != nil", "went back:"},
	{"a cap outdates no confirmation", "log/shard/confirm.go",
		"e.Register != nil || l.revision != before", "l.revision != before", "after the cap was due"},
	{"a relay answers from what it last heard of the caps", "pricing/serve/relay.go",
		"r.awaitCaps(func(caps *lease.Confirmed) {", "await := r.awaitCaps\nif last := r.query(register.Shard, true).confirmed; last != nil {\nawait = func(then func(*lease.Confirmed)) { then(last) }\n}\nawait(func(caps *lease.Confirmed) {", "after the cap was due"},
	{"a takeover outdates no confirmation of the twin's", "log/shard/confirm.go",
		" || l.revision.Zones != before.Zones", "", "went back:"},
	{"a bound region renews its own confirmations", "pricing/serve/query.go",
		"min(t.own, elsewhere)", "max(t.own, elsewhere)", "went back:"},
	{"any answer of the witness renews a confirmation", "pricing/serve/query.go",
		"q.confirmed.Knows(q.witness.zones)", "true", "went back:"},

	{"a new life opens at once", "log/recovery/life.go",
		"logged.GetLife() == l.state.Life && Open(logged) && Open(l.state)", "logged.GetLife() == l.state.Life", "(lost|not dormant):"},
	{"every election continues the life", "log/quorum/life.go",
		"case mostNodes(c.rosters, inTouch):", "case mostNodes(c.rosters, inTouch) || true:", "not dormant:"},
	{"a life never lapses", "log/quorum/life.go",
		"if !g.inTouch() ||", "if true ||", "not dormant:"},
	{"a mark isn't compared with the disk", "log/quorum/mark.go",
		"!held || header.Term != m.Last.Term || g.currentMark().State != m.State", "!held && header.Term != header.Term", "lost:"},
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
	{"a resumed log vouches for its disks", "log/ledger/frontier.go",
		"i.Attested = life.LatestDisks", "i.Attested = !i.Unconfirmed", "(lost|history lacks):"},
	{"a region that was lost declares no gap", "log/recovery/handshake.go",
		"l.state.Overridden || f.Refilling", "l.state.Overridden && f.Refilling", "lost:"},

	{"a lease outlasts the region's support", "log/control/ownership.go",
		"o.shorten(grant)", "", "went back:"},
	{"support trusts the monotonic clock alone", "ownership/witness/support.go",
		"int64(s.Wall())-ask.WallMs", "0", "went back:"},
	{"the witness's support comes without its zones", "log/control/support.go",
		"o.leases.WouldLearn(zones)", "false", "went back:"},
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
	{"a rebuild leaves the survivor without support", "log/control/terms.go",
		"take nothing over.\n\to.byOperator = true", "take nothing over.", "not priced:"},
	{"zones go home with no hold-down", "log/control/support.go",
		" && o.support.HeldDown(now)", "", "not priced:"},

	{"a late copy of a policy is stored again", "policy/register/amend.go",
		"return p.RequestId == in.RequestId })", "return false })", "obeyed twice:"},
	{"a product goes by the rules and caps of all", "policy/rule/book.go",
		"if len(b.byProduct) > 0 {", "if false {", "(wrong terms|cap broken):"},
	{"a read doesn't wait for an arm's lower max", "pricing/publisher/labels.go",
		"return terms, min(", "terms = b.For(cell)\nreturn terms, max(", "wrong label:"},
	{"a zone's new owner doesn't say which policy it follows", "pricing/board/following.go",
		"(!s.Claims() || b.followed == [2]uint64{})", "true", "wrong label:"},
}

// A PackageBug is out of the simulator's reach, and too fine for chaos to catch every time. Some of a package's tests must catch it.
type PackageBug struct {
	Bug
	Package, Tests string
}

// PackageBugs has them.
var PackageBugs = []PackageBug{
	{Bug{"the twin's watermark passes its caps for a moment", "log/shard/twin.go",
		"l.registrar.Merge(msg.Register)", "if msg.Through/100%2 == 0 { l.registrar.Merge(msg.Register) }", "is at .* without id:"}, "log/shard", "Cap[A-Zs]"},
	{Bug{"a call for another cluster acts", "gateway/transport/addressee.go",
		"r.Header[apiv1.ClusterHeader], p.Cluster)", "nil, p.Cluster)", "of theirs acted: true"}, "gateway/transport", "ACallActsOnlyInTheCluster"},
	{Bug{"an order outlives the life that it was given against", "log/shard/guards.go",
		"seen.Life != l.group.Life().ID", "false", "the later life was resumed"}, "harness/sim", "AResumeOpensNoLaterLife"},
	{Bug{"a stream gives an epoch that has been passed", "gateway/watch/warrants.go",
		"return len(zones) > 0 && zones.Term(", "return false && zones.Term(", "the plain stream: .prices:.0x"}, "gateway", "AStreamGivesOnlyWhatTheOwnerConfirms"},
	{Bug{"a step's quotes are left out of order", "pricing/board/quotes.go",
		"\tif qs.ordered() {", "\tif true {", "the survey of .* has"}, "pricing/publisher", "ASurveyFindsEachCellOfAStepOfTwoGroups"},
	{Bug{"a step that can't be read is passed over", "pricing/publisher/priced.go",
		"cmp.Or(r.unreadableAt, event.Millis(step.CommitMs))", "cmp.Or(r.unreadableAt)", "was passed over"}, "pricing/publisher", "AStepThatCannotBeRead"},
	{Bug{"a running log is never scrubbed", "log/quorum/scrub.go",
		"s.checks, s.began = g.nextPass(now), now", "s.began = now", `a has .*, not \["first"`}, "log/quorum", "DamageIsMendedBeforeTheNextDiskIsLost"},
	{Bug{"a listing has batches that aren't committed", "log/shard/listing.go",
		"l.listings = append(l.listings, answer)", "q.Done(answer.Batches, nil)", "a leader with no followers lists"}, "log/shard", "AListingHasOnlyCommittedBatches"},
	{Bug{"no event has a digest of its own", "log/dedupe/table.go",
		"!s.DigestEach || s.Count == 1", "true", "another event .* got .*Duplicates:10"}, "log/shard", "DigestsOutlastRestarts"},
}
