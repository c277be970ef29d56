// Package identity tells the nodes of one cluster from those of any other.
//
// A cluster has a Name, which each node keeps in its data directory. Every request
// to a peer port, and every answer, shows a Badge, and either end refuses a stranger's.
//
// A name stands for the data, so a region has none until its logs are paired with
// its twin's. Until then it is known by the lineage of its plan. That keeps a region
// that was founded by mistake, on empty directories, apart from the real one.
package identity

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// Since is the cluster version from which every node shows a badge, and so a cluster may be named.
const Since format.Version = 3

// Name is a cluster's. Zero is none.
type Name uint64

// NameAfter returns the name of the cluster whose east was founded with that lineage.
// It draws nothing anew, so two planners on either side of a partition can't disagree.
func NameAfter(lineage uint64) Name { return Name(xxhash.Sum64(fmt.Append(nil, lineage)) | 1) }

// ParseName reads what String has written.
func ParseName(s string) (Name, error) {
	n, err := strconv.ParseUint(s, 16, 64)
	return Name(n), err
}

// String returns 16 hex digits, or nothing for no name.
func (n Name) String() string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(n))
}

// Badge says where a node belongs. The zero Badge is that of a program too old to show one.
type Badge struct {
	Node        string
	Region      event.Region
	Cluster     Name
	Lineage     uint64 // of its plan; zero if it has none
	TwinLineage uint64 // of the plan that it has of the other region
}

const (
	header = "Twinsurge-Cluster"
	layout = "%x %d %x %x %s"
)

// BadgeIn returns the badge that a request or an answer shows.
func BadgeIn(h http.Header) (b Badge) {
	if _, err := fmt.Sscanf(h.Get(header), layout, &b.Cluster, &b.Region, &b.Lineage, &b.TwinLineage, &b.Node); err != nil {
		return Badge{}
	}
	b.Node = b.Node[:min(len(b.Node), maxNodeName)]
	return b
}

func (b Badge) showIn(h http.Header) {
	h.Set(header, fmt.Sprintf(layout, uint64(b.Cluster), uint8(b.Region), b.Lineage, b.TwinLineage, b.Node))
}

// Blank reports whether the node belongs nowhere yet.
func (b Badge) Blank() bool { return b.Cluster == 0 && b.Lineage == 0 }

// Outdated reports whether no badge was shown.
func (b Badge) Outdated() bool { return b.Node == "" }

// Kin reports whether two nodes are known to be of one cluster.
func (b Badge) Kin(other Badge) bool {
	if b.Cluster != 0 && other.Cluster != 0 {
		return b.Cluster == other.Cluster
	}
	return b.Lineage != 0 && b.Lineage == other.Lineage
}

// Stranger reports whether two nodes must have nothing to do with each other. Some are
// neither that nor Kin: a newcomer, a twin that waits to be refilled, and any two without a name.
func (b Badge) Stranger(other Badge) bool {
	if b.Cluster == 0 {
		b, other = other, b
	}
	switch {
	case b.Cluster == 0 || b.Kin(other):
		return false
	case other.Cluster != 0 || other.Outdated(): // a cluster is named only once older programs are shut out
		return true
	}
	// Only its plan could show that a node that has missed the naming is of this region.
	return b.Region == other.Region && b.Lineage != 0 && other.Lineage != 0
}

// Belonging says where the node belongs, in words that follow "is of".
func (b Badge) Belonging() string {
	switch {
	case b.Cluster != 0:
		return "cluster " + b.Cluster.String()
	case b.Outdated():
		return "a release from before cluster version 3"
	}
	return fmt.Sprintf("a region that was founded apart (%x) and has no cluster's name", b.Lineage)
}
