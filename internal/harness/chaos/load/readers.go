package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// A question is asked afresh of each node that it is put to.
type question func(node Node, since record.Time) *record.Call

// startReads starts the readers that are due in this tick.
func (l *Load) startReads(ctx context.Context, random *rand.Rand) {
	cells := func(read record.Read) question {
		return func(node Node, since record.Time) *record.Call {
			fresh := read
			return l.read(ctx, node, since, &fresh)
		}
	}
	prices := func(names []string) question {
		return func(node Node, since record.Time) *record.Call { return l.fares.note(l.price(ctx, node, since, names)) }
	}
	ask := func(q question) { l.start(l.reads, random, func(own *rand.Rand) { l.ask(ctx, own, q) }) }

	ask(cells(record.Read{Cells: l.someCells(random, 1)}))
	ask(prices(l.someCells(random, 1)))
	if due(random, 8) {
		ask(cells(record.Read{Cells: l.someCells(random, 2+random.IntN(60))}))
	}
	if due(random, 20) {
		ask(prices(l.someCells(random, 2+random.IntN(80))))
	}
	if due(random, 5) {
		ago := upTo(random, pick(random, []time.Duration{3 * time.Second, time.Minute, 14*time.Minute + 45*time.Second}))
		end := record.Now().Add(-ago).MS() / 1000 * 1000
		ask(cells(record.Read{Cells: l.someCells(random, 1+random.IntN(8)), WindowEndMS: end}))
	}
	if due(random, 3) {
		ask(cells(record.Read{Cells: l.someCells(random, 1+random.IntN(8)), MinWatermarkMS: record.Now().MS()}))
	}
}

func (l *Load) someCells(random *rand.Rand, count int) []string {
	if count == 1 && random.IntN(2) == 0 {
		return []string{l.city.popular(random).cell}
	}
	cells := make([]string, count)
	for i, drawn := range random.Perm(len(l.city.all))[:count] {
		cells[i] = l.city.all[drawn]
	}
	return cells
}

// ask puts a question to any node. If that fails, it goes round the region for
// long enough to show a pause, unless many others are doing so.
func (l *Load) ask(ctx context.Context, random *rand.Rand, q question) {
	call := q(l.pickNode(random, anyRegion), 0)
	if check.Served(call) || !l.rereads.take() {
		return
	}
	defer l.rereads.release()
	for !check.Served(call) && call.End.Sub(call.Since) <= check.MaxPause && Sleep(ctx, retryPause/2) {
		call = q(l.pickNode(random, call.Region), call.Since)
	}
}

// watch keeps one stream open, to a new node and zone every so often.
func (l *Load) watch(ctx context.Context, product string, random *rand.Rand) {
	for Sleep(ctx, retryPause) {
		var watched Zone
		if random.IntN(2) == 0 {
			watched = pick(random, l.city.zones)
		}
		streaming, cancel := context.WithTimeout(ctx, 5*time.Second+upTo(random, time.Minute))
		l.stream(streaming, l.pickNode(random, anyRegion), watched, product, l.city.all)
		cancel()
	}
}
