package quorum

import "slices"

// Voters are added before they are removed, so a log often has four, of which
// three are a quorum. If just two are left running, Raft is stuck. But those two
// have never forgotten anything, and one of them is in every quorum, so between
// them they hold every committed entry. Then a unanimous election may go ahead
// without a node that is silent. See models/restart.pml.

// respondents are those who have answered a survey, and under which ID.
type respondents map[string]uint64

// count returns how many of r's voters there are, how many of them are still
// running, and how many of their nodes have not answered.
func (s respondents) count(r roster) (voters, running, silent int) {
	silentNodes := map[string]bool{}
	for _, m := range r {
		if !m.voter {
			continue
		}
		voters++
		if id, answered := s[m.node]; !answered {
			silentNodes[m.node] = true
		} else if id == m.id {
			running++
		}
	}
	return voters, running, len(silentNodes)
}

// breaksTie reports whether those who answered are enough, and are needed. In each
// roster the running voters must meet every quorum, and the silent nodes must be
// too few to say the same. That includes the roster before the one in force, since
// its quorum may have committed entries beyond its successor's.
func (s respondents) breaksTie(recent []roster) bool {
	tied := false
	for i, r := range recent {
		voters, running, silent := s.count(r)
		if 2*running < voters || 2*silent >= voters {
			return false
		}
		tied = tied || i > 0 && 2*running == voters
	}
	return tied
}

// breakTie stops a survey from waiting for nodes that it can safely do without.
func (g *Group) breakTie(c *campaign) {
	if c.term != 0 || c.forks() || c.mayGiveUp {
		return
	}
	answered := respondents{g.env.Self().Node: g.id}
	var willing, silent []string
	for _, node := range c.electors {
		switch answer := c.answers[node]; {
		case answer == nil:
			silent = append(silent, node)
		case answer.GetGranted():
			answered[node], willing = answer.GetId(), append(willing, node)
		default:
			return
		}
	}
	if len(silent) > 0 && answered.breaksTie(c.rosters) {
		g.env.Logger().Info("half of the voters are running, and will do without the silent", "silent", silent)
		voters := slices.Concat(c.rosters[1:]...).nodes(true)
		c.electors, c.absent = willing, slices.DeleteFunc(silent, func(node string) bool { return !slices.Contains(voters, node) })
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
	voters := g.roster.confState().Voters
	return len(voters)%2 == 0 && !slices.Equal(voters, g.priorRoster.confState().Voters)
}
