package identity

import (
	"fmt"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A directory can't say that it is the wrong one, nor an empty one that there is a right one
// somewhere, and seeds may be silent or as mistaken. Only a name that is kept apart from the data can.

// Require has the node take part in no cluster but that one. Zero lets it go by its directory and its seeds.
// It doesn't give the node the name, which comes only with the data.
func (g *Guard) Require(name Name) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.required = name
}

// of reports whether a node is of that cluster by its own showing: it has the name, or is the east from before it was given.
func (b Badge) of(name Name) bool {
	return b.Cluster == name || b.Cluster == 0 && b.Region == event.East && b.Lineage != 0 && NameAfter(b.Lineage) == name
}

// Meet notes a node of the required cluster that vouches for a directory without a name: for an empty
// one, one that follows its own plan, or one of the other region that has known no twin but that node's.
func (g *Guard) Meet(peer Badge) {
	g.mu.Lock()
	defer g.mu.Unlock()
	twin := peer.Region != g.own.Region && (g.own.TwinLineage == 0 || g.own.TwinLineage == peer.Lineage)
	if g.required != 0 && peer.of(g.required) && (g.own.Blank() || g.own.Kin(peer) || twin) {
		g.vouched = true
	}
}

// Doubt says why the node may not be of the required cluster, or returns "".
func (g *Guard) Doubt() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.required == 0 || g.own.of(g.required) || g.vouched && g.own.Cluster == 0:
		return ""
	case g.own.Blank():
		return fmt.Sprintf("it is meant for cluster %s, its data directory is empty, and no node with that cluster's data has answered", g.required)
	}
	return fmt.Sprintf("it is meant for cluster %s, but its data directory is of %s", g.required, g.own.Belonging())
}

// barring returns the required name if that rules a peer out. Two regions that both lack it
// are kept apart, since they would pair, and be a new cluster.
func (g *Guard) barring(peer Badge) Name {
	g.mu.Lock()
	defer g.mu.Unlock()
	bothLack := peer.Region != g.own.Region && !g.own.of(g.required)
	if !peer.of(g.required) && (peer.Cluster != 0 || bothLack) {
		return g.required
	}
	return 0
}
