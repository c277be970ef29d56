package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// A node answers single reads in batches only while they crowd in, which the steady readers' never do.
// So about every crowdEvery, crowdReaders each make crowdReads reads in a row at one read port.
const (
	crowdReaders, crowdReads = 16, 16
	crowdEvery               = 3 * time.Second
)

func (l *Load) crowds(ctx, running context.Context) {
	random := rand.New(rand.NewPCG(l.Seed, 400))
	for Sleep(running, upTo(random, 2*crowdEvery)) {
		node := l.pickNode(random, anyRegion)
		node.URL = cmp.Or(node.ReadURL, node.URL)
		var readers sync.WaitGroup
		for range crowdReaders {
			own := rand.New(rand.NewPCG(random.Uint64(), 0))
			readers.Go(func() { l.readInARow(ctx, node, own) })
		}
		readers.Wait()
	}
}

// readInARow stops at the first read that fails.
func (l *Load) readInARow(ctx context.Context, node Node, random *rand.Rand) {
	for range crowdReads {
		var call *record.Call
		if cells := l.someCells(random, 1); random.IntN(2) == 0 {
			call = l.read(ctx, node, 0, &record.Read{Cells: cells})
		} else {
			call = l.price(ctx, node, 0, cells)
		}
		if !check.Served(call) {
			return
		}
	}
}
