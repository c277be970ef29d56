// Package identity tells the nodes of one cluster from those of any other.
//
// Every node is given its cluster's Name in --cluster. Every request to a peer port, and
// every answer, shows a Badge with that name, and either end refuses any other name.
// A request may also name the node that it wants, and then any other node refuses it.
package identity

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
)

// Name is a cluster's. Zero is none.
type Name uint64

// NewName draws a name at random. Its first digit is a letter, so that YAML reads it as text. It is even: see IsInherited.
func NewName() Name {
	const lowest = 0xa << 60
	return (lowest + rand.N[Name](1<<64-lowest)) &^ 1
}

// IsInherited reports whether a release before version 4 may have founded the cluster. Those made only odd names.
func (n Name) IsInherited() bool { return n&1 == 1 }

// ParseName accepts only what String writes, so that a name which has lost a digit is an error.
func ParseName(s string) (Name, error) {
	n, err := strconv.ParseUint(s, 16, 64)
	if err != nil || Name(n).String() != s {
		return 0, fmt.Errorf("a cluster's name is 16 hex digits in lower case, as 'twinsurge init --new-name' prints, and not %q", s)
	}
	return Name(n), nil
}

// String returns 16 hex digits, or nothing for no name.
func (n Name) String() string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(n))
}

// Badge says which cluster a node is of.
type Badge struct {
	Node    string
	Cluster Name
}

const (
	header      = "Twinsurge-Badge"
	layout      = "%x %s"
	maxNodeName = 128
)

// badgeIn returns the badge that a request or an answer shows, or else the zero Badge.
func badgeIn(h http.Header) (b Badge) {
	if _, err := fmt.Sscanf(h.Get(header), layout+"\n", &b.Cluster, &b.Node); err != nil {
		return Badge{}
	}
	b.Node = b.Node[:min(len(b.Node), maxNodeName)]
	return b
}

func (b Badge) showIn(h http.Header) { h.Set(header, fmt.Sprintf(layout, uint64(b.Cluster), b.Node)) }

// Stranger reports whether two nodes must have nothing to do with each other.
func (b Badge) Stranger(other Badge) bool { return b.Cluster != other.Cluster }

func (b Badge) String() string {
	if b.Cluster == 0 {
		return "a peer names no cluster"
	}
	return fmt.Sprintf("%s is of cluster %s", b.Node, b.Cluster)
}
