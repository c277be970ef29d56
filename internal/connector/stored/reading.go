package stored

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// Version4Claim says that a topic keeps version 4's reading under an identity, so that its copies in mirrors and files must have that too.
func Version4Claim(id *mapping.Identity) Claim {
	return Claim{Source: security.SharedClaims, Content: "reading 4 of " + id.Digest()}
}

// Page is one page of a source's seqs.
type Page struct {
	source string
	number uint64
}

// PageOf returns the page that has a seq.
func PageOf(source string, seq uint64) Page { return Page{source, seq >> event.PageBits} }

// Begun returns those of some pages in which the cluster has events of any of the shapes.
func Begun(ctx context.Context, c *client.Client, shapes []*mapping.Shape, pages map[Page]bool) (map[Page]bool, error) {
	const atOnce = 32
	var mu sync.Mutex
	begun := map[Page]bool{}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for page := range pages {
		for _, shape := range shapes {
			asking.Go(func() error {
				listed, err := c.ListBatches(ctx, page.source+shape.Suffix(), page.number)
				mu.Lock()
				defer mu.Unlock()
				if len(listed.GetBatches()) > 0 {
					begun[page] = true
				}
				return err
			})
		}
	}
	return begun, asking.Wait()
}
