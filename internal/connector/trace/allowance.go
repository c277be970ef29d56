package trace

import (
	"context"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// A listed event costs about 190 bytes of one log's room for identities, of which a client has 43 MB on nodes of 4 GiB.
// So all files share an allowance of listed events. Its shares are claims, which expire with the marks that they stand for.
// Runs at once may take the same shares, and so overdraw it a little.
const (
	shares         = 512
	eventsPerShare = 250 // and a file may always list as many without one
)

func share(n int) stored.Claim { return marks{owner: "allowance"}.on(n) }

// listWithinAllowance takes at most half of the free shares, so that some are left for the first and last seconds of later files.
func listWithinAllowance(ctx context.Context, c stored.Cluster, f *footprint, spots []spot) (listing, error) {
	if l := f.list(spots, MaxListed); len(l.events) <= eventsPerShare {
		return l, nil
	}
	var all, free []stored.Claim
	for n := range shares {
		all = append(all, share(n))
	}
	taken, err := stored.WhichMade(ctx, c, all...)
	if err != nil {
		return listing{}, err
	}
	for n, claim := range all {
		if !taken[n] {
			free = append(free, claim)
		}
	}
	l := f.list(spots, min((len(free)/2+1)*eventsPerShare, MaxListed))
	return l, stored.Store(ctx, c, free[:max(len(l.events)-1, 0)/eventsPerShare]...)
}
