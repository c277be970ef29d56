package sim

import (
	"cmp"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

// The node and the mesh are what keep another cluster's disk out, and they aren't simulated. Their stand-ins
// ask the real package identity. A disk's Label is the name of its cluster, unless that is this one.
const (
	ourName     identity.Name = 1
	foreignName identity.Name = 3
)

func badgeOf(m *world.Machine) identity.Badge {
	return identity.Badge{Node: m.Name, Cluster: cmp.Or(identity.Name(m.Disk.Label), ourName)}
}

func strangers(from, to *world.Machine) bool { return badgeOf(from).Stranger(badgeOf(to)) }

// apart reports whether the node follows no plan, for the name on its disk.
func (n *server) apart() bool { return badgeOf(n.Machine).Cluster != ourName }

// foreignDisk starts a node on the disk of its namesake in another cluster. Its own may be found again.
func foreignDisk(g *region, d time.Duration) func() {
	r, n := g.run, g.spoil()
	if n == nil || n.Disk.Label != 0 {
		return nil
	}
	if r.foreignDisks == nil {
		r.foreignDisks = r.runAnotherCluster()
		r.Network.Sever(strangers)
	}
	foreign, exists := r.foreignDisks[n.Name]
	if !exists {
		return nil
	}
	own, incarnation := n.copyDisk(), g.incarnation
	n.restore(foreign)
	n.noticedAt = r.Elapsed() + d + time.Second
	n.start()
	return func() {
		if n.Disk.Label != 0 && g.incarnation == incarnation && r.Chance(0.5) && g.spoil() == n {
			n.restore(own)
			n.start()
		}
	}
}

// runAnotherCluster returns the disks, by node, of a cluster like this one that has taken events for a while.
func (r *run) runAnotherCluster() map[string]diskCopy {
	disks := map[string]diskCopy{}
	r.fail(play(r.Rand.Uint64(), nil, func(s *shape) { *s = r.shape }, func(other *run) {
		other.await(other.unhealthy)
		other.pass(2 * other.shape.checkpointEvery)
		for _, n := range other.nodes() {
			n.Disk.Label = uint64(foreignName)
			disks[n.Name] = n.copyDisk()
			n.Disk.Label = 0
		}
	}).Err)
	return disks
}

// attendStrangers gives a node that is still on another cluster's disk an empty one.
func (g *region) attendStrangers() {
	for _, n := range g.present() {
		if n.Disk.Label != 0 && g.run.Elapsed() > n.noticedAt && g.spoil() == n {
			g.run.Reached["another cluster's disk is emptied"]++
			n.restore(diskCopy{})
			n.start()
		}
	}
}
