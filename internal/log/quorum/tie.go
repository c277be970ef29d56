package quorum

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// A unanimous election may go ahead without a silent node if the voters that have forgotten nothing
// meet every quorum: between them they hold every committed entry. Those are the voters that are still
// running, and those that a mark speaks for (mark.go). Raft can't elect a leader from them if some have
// restarted, or in a tie: voters are added before they are removed, so a log often has four, and two
// are no quorum. See models/restart.pml.

// respondents are the answers to a campaign, by node.
type respondents map[string]*quorumpb.Pledge

// respondents returns the answers so far, with the candidate's own.
func (g *Group) respondents(c *campaign) respondents {
	all := respondents{g.env.Self().Node: g.sign(new(quorumpb.Pledge))}
	maps.Copy(all, c.answers)
	return all
}

// doubtSuspended takes the proof from each machine that may have been restored, as a reboot would have.
func (s respondents) doubtSuspended() {
	for node, answer := range s {
		if answer.GetSuspended() {
			s[node] = &quorumpb.Pledge{Id: answer.Id, Empty: answer.Empty}
		}
	}
}

// speakFor reports whether a member's node has answered, and has all that the member ever acknowledged.
func (s respondents) speakFor(m member) bool {
	answer := s[m.node]
	return answer.GetId() == m.id || slices.Contains(answer.GetFormerIds(), m.id) || slices.Contains(answer.GetSwornIds(), m.id) && s.release(answer)
}

// haveLostAfter reports whether a respondent's mark names an entry after last, which the respondent's disk lacks.
func (s respondents) haveLostAfter(last wal.ID) bool {
	for _, answer := range s {
		if last.Before(wal.ID{Term: answer.GetLostTerm(), Index: answer.GetLostIndex()}) {
			return true
		}
	}
	return false
}

// census is what a survey has found of one roster's voters.
type census struct {
	voters      int
	running     int // under the ID that the roster has
	proved      int // running, or spoken for
	silentNodes int
}

func (s respondents) count(r roster) (c census) {
	var silent roster
	for _, m := range r {
		if !m.voter {
			continue
		}
		c.voters++
		if s[m.node] == nil {
			silent = append(silent, m)
		}
		if s[m.node].GetId() == m.id {
			c.running++
		}
		if s.speakFor(m) {
			c.proved++
		}
	}
	c.silentNodes = silent.voterNodes()
	return c
}

// breaksTie reports whether those who answered are enough, and are needed. In each
// roster the proved voters must meet every quorum, and the silent nodes must be
// too few to say the same. That includes the roster before the one in force, since
// its quorum may have committed entries beyond its successor's, unless an election has ended it.
func (s respondents) breaksTie(recent []roster) bool {
	stuck, enough := false, true
	for i, r := range recent {
		c := s.count(r)
		enough = (enough || r.elected(recent[i-1])) && 2*c.proved >= c.voters && 2*c.silentNodes < c.voters
		stuck = stuck || i > 0 && 2*c.running <= c.voters
	}
	return stuck && enough
}

// breakTie stops a survey from waiting for nodes that it can safely do without.
func (g *Group) breakTie(c *campaign) {
	if c.term != 0 || c.override() || c.mayGiveUp || g.mayHaveLostSoleCopy(c) {
		return
	}
	var willing, silent []string
	for _, node := range c.electors {
		switch answer := c.answers[node]; {
		case answer.GetGranted():
			willing = append(willing, node)
		// A node has a whole survey in which to answer, or to show that an operator has had the log go on from it.
		case answer == nil && slices.Contains(g.waitingFor, node) && !slices.Contains(g.laterHistories(), node):
			silent = append(silent, node)
		default:
			return
		}
	}
	if c.forks() { // a founding, in which only the host can know that the silent hold nothing
		if len(silent) > 0 && len(silent) <= len(willing) {
			if _, awaited := g.uncounted(); awaited {
				c.electors, c.absent = willing, silent
			}
		}
		return
	}
	respondents, voters := g.respondents(c), slices.Concat(c.rosters[1:]...).nodes(true)
	absent := slices.DeleteFunc(slices.Clone(silent), func(node string) bool { return !slices.Contains(voters, node) })
	if len(absent) > 0 {
		respondents.doubtSuspended()
	}
	if len(silent) > 0 && respondents.breaksTie(c.rosters) {
		g.env.Logger().Info("enough voters have their latest disks, and will do without the silent", "silent", silent)
		c.electors, c.absent = willing, absent
	}
}

// emptySeats keeps absent nodes on the roster, under IDs that nobody has.
// Without them it might name only two nodes: see nextRoster.
func (g *Group) emptySeats(nodes []string) (seats roster) {
	for _, node := range nodes {
		seats = append(seats, member{g.freshID(), node, true})
	}
	return seats
}

// needsRepeating reports whether the leader should commit its roster a second
// time, so that a tie in it can be broken without regard to the one before.
func (g *Group) needsRepeating() bool {
	return !slices.Equal(g.roster.confState().Voters, g.priorRoster.confState().Voters)
}
