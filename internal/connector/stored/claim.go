package stored

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Reservations is what reading claims needs of a client.Client.
type Reservations interface {
	Shards() int
	WhichReserved(ctx context.Context, source string, pages ...uint64) ([]bool, error)
}

// Cluster is what making them needs.
type Cluster interface {
	Reservations
	ReservePages(ctx context.Context, source string, pages ...uint64) error
}

// Claim records in the cluster how some content has been given identities, so that a sender which would give it others can stop.
//
// A claim is stored as reserved pages: one for the content under each scheme, and then one for the content alone. So it lasts for
// as long as the content's events can be sent again. The pages are all in one log, and reach the other region in that order.
type Claim struct {
	Source  string // whose pages are reserved, in the upper half of its seqs
	Content string
	Schemes []string // under which this sender sends the content
}

const anyScheme = ""

func (c Claim) pageSchemes() []string { return append(slices.Clip(c.Schemes), anyScheme) }

// page may never change, since senders of different releases must find each other's claims.
func (c Claim) page(scheme string, shards int) uint64 {
	for try := 0; ; try++ {
		sum := sha256.Sum256(fmt.Appendf(nil, "%q%q%d", c.Content, scheme, try))
		seq := binary.BigEndian.Uint64(sum[:]) | 1<<63
		if event.ShardOf(c.Source, seq, shards) == event.ShardOf(c.Source, 0, shards) {
			return seq >> event.PageBits
		}
	}
}

// State says who has claimed some content.
type State int

// The states of a claim's content.
const (
	Free      State = iota
	Ours            // it is claimed under one of the Schemes
	Contested       // it is claimed, and under none of them
)

func (c Claim) reserved(ctx context.Context, cluster Reservations, scheme string) (bool, error) {
	reserved, err := cluster.WhichReserved(ctx, c.Source, c.page(scheme, cluster.Shards()))
	return err == nil && reserved[0], err
}

// Made reports whether the content has been claimed, under whatever scheme.
func (c Claim) Made(ctx context.Context, cluster Reservations) (bool, error) {
	return c.reserved(ctx, cluster, anyScheme)
}

// State asks the cluster.
func (c Claim) State(ctx context.Context, cluster Reservations) (State, error) {
	if made, err := c.Made(ctx, cluster); !made {
		return Free, err
	}
	for range 2 { // the client may have turned to the other region, or back, between two questions
		for _, scheme := range c.Schemes {
			if ours, err := c.reserved(ctx, cluster, scheme); ours || err != nil {
				return Ours, err
			}
		}
		if made, err := c.Made(ctx, cluster); !made {
			return Free, err
		}
	}
	return Contested, nil
}

// Store makes claims. Those of one Source reach the other region in order.
func Store(ctx context.Context, cluster Cluster, claims ...Claim) error {
	bySource, seen := map[string][]uint64{}, map[Page]bool{}
	for _, c := range claims {
		for _, scheme := range c.pageSchemes() {
			if page := c.page(scheme, cluster.Shards()); !seen[Page{c.Source, page}] {
				seen[Page{c.Source, page}] = true
				bySource[c.Source] = append(bySource[c.Source], page)
			}
		}
	}
	for source, pages := range bySource {
		if err := cluster.ReservePages(ctx, source, pages...); err != nil {
			return err
		}
	}
	return nil
}
