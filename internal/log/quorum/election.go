package quorum

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A unanimous election starts a log, and restarts one that has lost its quorum
// of running voters. It is a Raft election with two changes. The candidate
// needs every voter's node, not most, so one surviving copy of a committed
// entry is enough to stop a candidate that lacks it. And a node pledges by
// becoming a stranger, so nothing of the old group can go on beside the new.
// A survey comes first. It keeps the election from being a nuisance, and a node
// pledges only under the ID that it gave the survey, so that none of the pledges
// comes from a disk that went back after another was given. See models/restart.pml,
// and tie.go for when a node may be missing.

const (
	leaderlessAfter = timing.Failover / 2
	surveyEvery     = 150 * time.Millisecond // to twice this

	// A unanimous election opens an era: a later stretch of this many terms.
	// The electors may have forgotten terms that an entry somewhere still bears.
	eraTerms = 1 << 24
	// No replica gets to this term; one that was told of it could not count on.
	maxTerm = 1<<63 + 1<<62
)

// election is the part of a Group that stands in unanimous elections.
type election struct {
	campaign   *campaign
	nextSurvey time.Duration
	preVotedAt time.Duration // when Raft last asked for pre-votes
	waitingFor []string
	seconded   bool                     // see Seconded
	lost       bool                     // see campaign.misses
	alone      bool                     // see awaitsReaders
	word                                // an operator's
	callers    map[string]time.Duration // when each node last wrote to this one about the log, under any ID

	era      uint64 // the term of the election that this ID won; rosters from before it are void
	unbroken bool
	begun    Life // by that election; zero if it continued the log's life
}

type campaign struct {
	round    uint64
	electors []string // the other nodes
	excused  []string // those that would be electors, had they not been abandoned
	absent   []string // and those that a tie is broken without
	rosters  []roster // see recentRosters
	answers  map[string]*quorumpb.Pledge
	term     uint64 // zero during the survey
	ballot   *quorumpb.Ballot
	last     wal.ID
	clocks   []event.Millis // of those who have answered
	synced   bool
	yielded  bool // to another's survey: this one only finds out whom the log waits for
	proved   bool // the survey found that most voters have forgotten nothing
	unbacked bool // see mayHaveLostSoleCopy
	// misses: the candidate or an elector knows of a committed entry that neither of them holds, or see quorumIsEmpty.
	misses    bool
	mayGiveUp bool // an operator has said to go on without such entries
}

func (c *campaign) override() bool { return len(c.excused) > 0 || c.unbacked || c.misses }
func (c *campaign) forks() bool    { return c.override() || c.last.Index == 0 }

// unopposed reports whether every elector has answered, and none has a better log or a leader.
func (c *campaign) unopposed() bool {
	return !slices.ContainsFunc(c.electors, func(node string) bool {
		return !c.answers[node].GetGranted() && (c.term != 0 || !c.answers[node].GetMisses())
	})
}

// mostHaveLogs reports whether the candidate and those who have answered from a log are a majority.
func (c *campaign) mostHaveLogs() bool {
	with := slices.DeleteFunc(slices.Clone(c.electors), func(node string) bool { return c.answers[node] == nil || c.answers[node].GetEmpty() })
	return 2*(len(with)+1) > len(c.electors)+1
}

// Seconded reports whether the log waits for a missing node, and most replicas are of this one's history.
// Those of another don't answer, so what this one has applied will be kept when the wait ends, unless its disk is replaced.
func (g *Group) Seconded() bool { return g.seconded }

// stopWaiting is for when the log has a leader. Entries that it may lose later take a new word.
func (g *Group) stopWaiting() {
	g.waitingFor, g.seconded, g.lost, g.alone, g.giveUpEnd = nil, false, false, false, 0
}

func (g *Group) leaderless() bool { return g.env.Uptime()-g.heard >= leaderlessAfter }

// recentRosters returns the last roster known to be committed, with the one before
// it and the one after, if the log has one. It is nil if the log can't be read.
func (g *Group) recentRosters() []roster {
	rosters := []roster{g.priorRoster, g.logRoster}
	for index := g.applied + 1; index <= g.log.Last().Index; index++ {
		if header, _ := g.log.Header(index); !header.Roster {
			continue
		}
		e, err := g.log.Entry(index)
		r, _, parseErr := parseRosterEntry(e.Data)
		if err != nil || parseErr != nil {
			return nil
		}
		rosters = append(rosters[len(rosters)-2:], r) // a roster is proposed only once the last is committed
	}
	return rosters
}

// electorate returns the nodes that may have committed something that this
// replica's log lacks, or nil if it may not stand.
func (g *Group) electorate(recent []roster) []string {
	if recent == nil || g.belowFloor() && !g.wanted() {
		return nil
	}
	nodes := slices.Concat(recent[1:]...).nodes(true)
	if len(recent[1]) == 0 {
		if !slices.Contains(g.wish.Founders, g.env.Self().Node) {
			return nil
		}
		nodes = append(nodes, g.wish.Founders...)
	}
	return nodes
}

// belowFloor reports whether this replica has deleted a committed entry, and not had it again.
func (g *Group) belowFloor() bool { return g.log.Last().Before(g.log.State().Floor) }

// quorumIsEmpty reports whether enough voters are on empty disks to have committed entries that no other
// has. Their volumes may only be late, and going on without them would make their logs the wrong ones.
func (g *Group) quorumIsEmpty(c *campaign) bool {
	voters := slices.Compact(slices.Sorted(slices.Values(c.rosters[1].nodes(true))))
	empty := slices.DeleteFunc(slices.Clone(voters), func(node string) bool { return !c.answers[node].GetEmpty() })
	if len(empty) <= len(voters)/2 || g.machine.Standing() < quorumpb.Standing_STANDING_PAIRED {
		return false
	}
	uncounted, _ := g.uncounted()
	return !uncounted
}

func (g *Group) uncounted() (uncounted, awaited bool) {
	if g.host.Uncounted == nil {
		return false, false
	}
	return g.host.Uncounted()
}

func (g *Group) seekElection() {
	now := g.env.Uptime()
	if now < g.nextSurvey {
		return
	}
	maps.DeleteFunc(g.callers, func(_ string, at time.Duration) bool { return now-at > timing.Restart })
	if c := g.campaign; c != nil && g.leaderless() {
		g.waitingFor = slices.DeleteFunc(slices.Clone(c.electors), func(n string) bool { return c.answers[n] != nil })
		if len(g.waitingFor) > 0 { // so that the operator's next word names them all
			g.waitingFor = g.others(g.waitingFor, c.excused)
		}
		g.lost, g.seconded = c.misses && c.unopposed(), len(g.waitingFor) > 0 && c.mostHaveLogs()
		g.alone = c.unopposed() && g.awaitsReaders(c)
	}
	g.campaign, g.nextSurvey = nil, now+surveyEvery+time.Duration(g.env.Rand().Int64N(int64(surveyEvery)))
	if _, unflushed := g.log.Unflushed(); !g.leaderless() || unflushed >= maxUnflushed || g.diskHangs() || g.takeRemnants(g.offerRemnants(g.log.Last())) {
		return
	}
	recent := g.recentRosters()
	nodes := g.electorate(recent)
	if nodes == nil {
		return
	}
	c := &campaign{electors: g.others(nodes), rosters: recent, misses: g.belowFloor()}
	if len(c.electors) < plan.Copies-1 { // an override left too few, and only others can know if a disk has gone back since
		c.electors = g.others(nodes, g.wish.Nodes, g.wish.Leaving, slices.Collect(maps.Keys(g.callers)))
	}
	g.excuse(c)
	g.canvass(c)
}

func (g *Group) canvass(c *campaign) {
	surveyed := c.answers
	g.campaign, c.round, c.last, c.answers = c, g.env.Rand().Uint64(), g.log.Last(), map[string]*quorumpb.Pledge{}
	asked := c.electors
	if c.term == 0 && g.log.Damaged() { // its roster may be from before the nodes that have remnants
		asked = g.others(c.electors, g.wish.Nodes)
	}
	for _, node := range asked {
		request := &quorumpb.Canvass{Round: c.round, Term: c.term, LastTerm: c.last.Term, LastIndex: c.last.Index,
			CandidateId: g.id, ElectorId: surveyed[node].GetId(), GivesUp: c.term != 0 && c.misses, Ballot: c.ballot}
		g.send(node, &quorumpb.Envelope{Body: &quorumpb.Envelope_Canvass{Canvass: request}})
	}
	g.tally()
}

func (g *Group) receiveCanvass(from string, c *quorumpb.Canvass) {
	if c.GetTerm() == 0 && g.diskHangs() {
		return
	}
	state, theirs := g.log.State(), wal.ID{Term: c.GetLastTerm(), Index: c.GetLastIndex()}
	answer := &quorumpb.Pledge{Round: c.GetRound(), Term: state.Term, Unbroken: g.machine.Unbroken(), LastIndex: g.log.Last().Index}
	answer.Empty = g.log.Last() == wal.ID{} && state.Floor == wal.ID{}
	level, misses := !theirs.Before(g.log.Last()), theirs.Before(state.Floor) && !c.GetGivesUp()
	answer.Granted = level && !misses
	reply := func() {
		g.send(from, &quorumpb.Envelope{Body: &quorumpb.Envelope_Pledge{Pledge: g.sign(answer)}})
	}
	if c.GetTerm() == 0 {
		answer.Granted, answer.Misses = answer.Granted && g.leaderless(), level && misses && g.leaderless()
		if g.leaderless() {
			answer.Remnants = g.offerRemnants(theirs)
		}
		// Of two that survey at once, only one may go on to stand, or each would refuse the other.
		if own := g.campaign; answer.Granted && (own == nil || own.term == 0) && from < g.env.Self().Node {
			if own != nil {
				own.yielded = true
			}
			g.nextSurvey = max(g.nextSurvey, g.env.Uptime()+surveyEvery/3) // nor may ours begin while it stands
		}
	} else if answer.Granted = answer.Granted && c.GetTerm() > state.Term && c.GetElectorId() == g.id; answer.Granted {
		g.pledge(c.GetTerm(), c.GetCandidateId(), c.GetBallot())
		g.afterSync(reply)
		return
	}
	reply()
}

// sign adds to an answer who gives it, and what that replica can prove.
func (g *Group) sign(answer *quorumpb.Pledge) *quorumpb.Pledge {
	answer.Id = g.id
	answer.FormerIds = slices.Clone(g.proof.formerIDs)
	answer.SwornTo, answer.SwornSeats, answer.SwornIds = g.proof.oath.Candidate, g.proof.oath.Seats, slices.Clone(g.proof.oath.IDs[:])
	answer.InTouch = g.inTouch()
	answer.Suspended = g.proof.suspended
	answer.LostTerm, answer.LostIndex = g.proof.lost.Term, g.proof.lost.Index
	return answer
}

// pledge takes nobody for the candidate if that is this replica.
func (g *Group) pledge(term, candidate uint64, b *quorumpb.Ballot) {
	state, ended := g.log.State(), g.id
	state.Term = term
	g.log.SetState(state)
	g.becomeStranger(candidate)
	if candidate == nobody {
		candidate = g.id
	}
	g.swear(ended, candidate, b)
	g.heard = g.env.Uptime()
}

func (g *Group) receivePledge(from string, p *quorumpb.Pledge, clock event.Millis) {
	if !validID(p.GetId()) || p.GetId() == g.id || p.GetTerm() > maxTerm {
		return
	}
	if c := g.campaign; c != nil && p.GetRound() == c.round && c.term == 0 && g.leaderless() && g.takeRemnants(p.GetRemnants()) {
		return
	}
	if c := g.campaign; c != nil && p.GetRound() == c.round && slices.Contains(c.electors, from) && c.answers[from] == nil {
		c.clocks, c.misses = append(c.clocks, clock), c.misses || c.term == 0 && p.GetMisses()
		if c.answers[from] = p; !p.GetGranted() && c.term != 0 {
			g.nextSurvey = 0 // no use waiting for the others
		}
		g.tally()
	}
}

// tally moves a campaign on once everyone has said yes.
func (g *Group) tally() {
	c := g.campaign
	c.misses = c.misses || c.term == 0 && g.quorumIsEmpty(c)
	g.breakTie(c)
	if c.yielded || !c.unopposed() || c.misses && !c.mayGiveUp || g.awaitsReaders(c) {
		return
	}
	term := max(g.log.State().Term, g.log.State().Lineage.Term)
	if c.override() {
		term = max(term, g.latestLineage())
	}
	for _, node := range c.electors {
		term = max(term, c.answers[node].GetTerm())
	}
	if c.term != 0 {
		switch {
		case !c.synced || g.log.State().Term != c.term || g.log.Last() != c.last:
		case c.forks() && g.log.State().Lineage.Term != c.term:
			g.fork(c)
		default:
			g.win(c)
		}
		return
	}
	if !g.leaderless() || g.log.Last() != c.last {
		return
	}
	c.unbacked = g.mayHaveLostSoleCopy(c)
	c.proved = mostNodes(c.rosters, g.respondents(c).speakFor)
	least := term/eraTerms + 1
	if c.forks() {
		least = term/eraTerms + overrideEras
	}
	c.term = g.newTerm(least, append(c.clocks, g.env.Now()))
	c.ballot = c.newBallot(g.respondents(c))
	g.pledge(c.term, nobody, c.ballot)
	g.nextSurvey += timing.Failover
	g.tallyAfterSync(c)
	g.canvass(c)
}

func (g *Group) tallyAfterSync(c *campaign) {
	c.synced = false
	g.afterSync(func() {
		if c.synced = true; g.campaign == c {
			g.tally()
		}
	})
}

// win makes this replica Raft's leader, by showing Raft the pledges as votes.
func (g *Group) win(c *campaign) {
	voters := roster{{g.id, g.env.Self().Node, true}}
	g.stopWaiting()
	g.begun = g.lifeAfter(c)
	g.campaign, g.era, g.unbroken = nil, c.term, g.machine.Unbroken()
	for _, node := range c.electors {
		voters = append(voters, member{c.answers[node].GetId(), node, true})
		g.unbroken = g.unbroken || c.answers[node].GetUnbroken()
	}
	g.env.Logger().Info("won a unanimous election", "term", c.term, "voters", voters.nodes(true))
	if g.begun.ID != 0 {
		g.env.Logger().Info(BeginsLife, "cause", g.begun.Cause.String())
	}
	g.newRaft(c.term-1, 0)
	g.configure(slices.Concat(voters, g.emptySeats(c.absent)))
	g.raft.Campaign()
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, m := range voters {
			g.raft.Step(&raftpb.Message{Type: &kind, From: &m.id, To: new(g.id), Term: &c.term})
		}
	}
}
