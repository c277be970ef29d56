package recovery

import (
	"hash/crc32"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
)

// A log lists the nodes that may run it, and its twin keeps a copy. So a life that replaces it knows whom to ask, even on empty disks or a backup.
// A node is listed by its place: its name and its address. Another machine that is given the name doesn't show that the first has stopped.

var noNodes = nodesAt()

func nodesAt(lists ...[]string) *recoverypb.Nodes {
	places := sortedUnion(lists...)
	return &recoverypb.Nodes{Places: places, Digest: crc32.ChecksumIEEE([]byte(strings.Join(places, " "))) | 1}
}

func sortedUnion(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// including returns nodes itself if it has all the places.
func including(nodes *recoverypb.Nodes, places []string) *recoverypb.Nodes {
	for _, place := range places {
		if _, found := slices.BinarySearch(nodes.GetPlaces(), place); !found {
			return nodesAt(nodes.GetPlaces(), places)
		}
	}
	return nodes
}

func nameOf(place string) string {
	name, _, _ := strings.Cut(place, "@")
	return name
}

func namesOf(places []string) (names []string) {
	for _, place := range places {
		names = append(names, nameOf(place))
	}
	return sortedUnion(names)
}

// plannedNodes caches the nodes of a plan.
type plannedNodes struct {
	plan  *plan.Plan
	nodes *recoverypb.Nodes
}

func (c *plannedNodes) of(p *plan.Plan) *recoverypb.Nodes {
	if p != c.plan {
		*c = plannedNodes{p, nodesAt(placesIn(p))}
	}
	return c.nodes
}

func placesIn(p *plan.Plan) (places []string) {
	if p != nil {
		for _, m := range p.Members {
			places = append(places, m.Name+"@"+m.PeerAddr)
		}
	}
	return places
}

// planned returns all the plan's nodes, since a log that is cut off can move to any.
func (s *Stage) planned() *recoverypb.Nodes { return s.inPlan.of(s.Plan.Local) }

// recallNodes makes the lists that version 4 didn't keep, from the plans that were on the disk with its log.
func (l *Life) recallNodes(stored *plan.View) {
	l.change(func(s *recoverypb.State) { s.Nodes = including(s.Nodes, placesIn(stored.Local)) })
	l.listTwinNodes(placesIn(stored.Twin))
}

// trackUnlistedTwin goes by the plan of a twin of version 4, which tells no list.
func (s *Stage) trackUnlistedTwin() {
	if g := s.life.twin; g != nil && g.TwinNodesDigest == 0 {
		s.life.listTwinNodes(s.inTwinPlan.of(s.Plan.Twin).GetPlaces())
	}
}

func (l *Life) listTwinNodes(places []string) {
	if all := including(l.state.TwinNodes, places); all != l.state.TwinNodes {
		l.change(func(s *recoverypb.State) { s.TwinNodes = all })
	}
}

// suspect lists the nodes that an override has left out. One that was called destroyed may have been replaced since.
func (l *Life) suspect(abandoned []string) {
	l.change(func(s *recoverypb.State) {
		s.Nodes = including(s.Nodes, abandoned)
		s.Destroyed = nil
	})
}

// trackNodes brings both lists up to date with the plan and with the twin's last greeting.
func (l *Life) trackNodes(planned *recoverypb.Nodes) {
	own, destroyed := planned, []string(nil)
	if l.inDoubt() {
		own = including(including(l.state.Nodes, planned.Places), l.twin.GetTwinNodes().GetPlaces())
		destroyed = l.state.Destroyed
	}
	twins := l.state.TwinNodes
	if told := l.twin.GetNodes(); told != nil && l.twin.Life == l.state.Record.GetLife() {
		if twins = told; l.twin.Stage != Admitted {
			twins = including(l.state.TwinNodes, told.Places)
		}
	}
	if own.GetDigest() != l.state.Nodes.GetDigest() || twins.GetDigest() != l.state.TwinNodes.GetDigest() || len(destroyed) != len(l.state.Destroyed) {
		l.change(func(s *recoverypb.State) { s.Nodes, s.Destroyed, s.TwinNodes = own, destroyed, twins })
	}
}

// greetWithNodes adds to a greeting the lists that the twin may lack.
func (l *Life) greetWithNodes(g *recoverypb.Greeting, committed *recoverypb.State) {
	g.TwinNodesDigest = noNodes.Digest
	if committed.TwinNodes != nil {
		g.TwinNodesDigest = committed.TwinNodes.Digest
	}
	if theirs := l.twin.GetTwinNodesDigest(); theirs != 0 && theirs != committed.Nodes.GetDigest() {
		g.Nodes = committed.Nodes
	}
	if l.twin.GetStage() != Admitted || l.twin.Life != committed.Record.GetLife() {
		g.TwinNodes = committed.TwinNodes
	}
}
