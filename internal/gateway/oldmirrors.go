package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A mirror from before version 6 keeps prices in tenths, and rounds those that its client reads beside it. So its stream is
// ended as soon as this node hears of a cap or a policy that could take a price out of tenths, before the stream has such a price.

const firstWithHundredths format.Version = 6

var errOldMirror = refusal.New(refusal.Invalid, "this area's prices may not be whole tenths, and a mirror from before version %d would round them: "+
	"upgrade the library. A mirror of your own that reads hundredths must send the header '%s: %[1]d'", firstWithHundredths, apiv1.ClientVersionHeader)

// oldMirrors are the open streams of such mirrors. One goroutine checks them all, while there are any.
type oldMirrors struct {
	mu   sync.Mutex
	open map[*oldMirror]bool // nil unless that goroutine runs
}

type oldMirror struct {
	area    *event.Area
	product event.Product
	end     context.CancelCauseFunc
	checked *rule.Book
}

// check lets a stream go on if the terms can't be had. Its own rows are checked as well.
func (m *oldMirror) check(book *rule.Book, now event.Millis) {
	if book != nil && book != m.checked && !book.KeepsTenths(m.area, m.product, now-timing.Partial) {
		m.end(errOldMirror)
	}
	m.checked = book
}

// guardOldMirror returns a context that ends with errOldMirror, perhaps at once.
func (g *Gateway) guardOldMirror(ctx context.Context, area *event.Area, product event.Product) (_ context.Context, release func()) {
	if g.Terms == nil {
		return ctx, func() {}
	}
	ctx, end := context.WithCancelCause(ctx)
	m, all := &oldMirror{area: area, product: product, end: end}, &g.oldMirrors
	m.check(g.latestTerms(true), g.Clock.Now())
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = map[*oldMirror]bool{}
		go g.checkOldMirrors()
	}
	all.open[m] = true
	return ctx, func() {
		end(nil)
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, m)
	}
}

func (g *Gateway) latestTerms(confirmed bool) *rule.Book {
	ctx, cancel := context.WithTimeout(g.life, timing.Silence)
	defer cancel()
	book, _ := g.Terms.Latest(ctx, confirmed)
	return book
}

func (g *Gateway) checkOldMirrors() {
	for all := &g.oldMirrors; ; time.Sleep(timing.Beat / 2) {
		book := g.latestTerms(false)
		all.mu.Lock()
		open := slices.Collect(maps.Keys(all.open))
		if len(open) == 0 {
			all.open = nil
		}
		all.mu.Unlock()
		if len(open) == 0 {
			return
		}
		for _, m := range open {
			m.check(book, g.Clock.Now())
		}
	}
}

// lastUpdate has a mirror refuse from now on, by an age that no watermark makes up for.
// Over REST a stream's end has no reason, and the mirror would go on answering until it had asked again.
func (g *Gateway) lastUpdate() *apiv1.MirrorUpdate {
	return &apiv1.MirrorUpdate{WatermarkMs: 1, AgeMs: int64(g.Latest() + millis(time.Hour))}
}
