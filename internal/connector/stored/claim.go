package stored

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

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

// Contested reports whether the content has been claimed, and under none of the Schemes.
func (c Claim) Contested(ctx context.Context, cluster *client.Client) (bool, error) {
	// The page of the content is asked about again at the end, in case the client has turned to the other region meanwhile.
	for _, scheme := range append(append([]string{anyScheme}, c.Schemes...), anyScheme) {
		listed, err := cluster.ListBatchesAt(ctx, c.Source, c.page(scheme, cluster.Shards())<<event.PageBits, 1)
		if err != nil || listed.Reserved != (scheme == anyScheme) {
			return false, err
		}
	}
	return true, nil
}

// Store makes the claim.
func (c Claim) Store(ctx context.Context, cluster *client.Client) error {
	var pages []uint64
	for _, scheme := range c.Schemes {
		pages = append(pages, c.page(scheme, cluster.Shards()))
	}
	return cluster.ReservePages(ctx, c.Source, append(pages, c.page(anyScheme, cluster.Shards()))...)
}
