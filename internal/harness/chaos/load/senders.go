package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	sendsPerSecond = 60
	// latest is late enough to miss the longest window.
	latest = 20 * time.Minute
)

// startSends starts the senders that are due in this tick.
func (l *Load) startSends(ctx context.Context, random *rand.Rand) {
	for _, sender := range []struct {
		perSecond float64
		send      func(context.Context, *rand.Rand)
	}{
		{sendsPerSecond, l.sendOrdinary},
		{5, l.resendOld},
		{1, l.sendBurst},
		{2, l.sendToBoth},
		{1, l.sendAndForget},
		{1, l.sendWithBadEvent},
		{1, l.reuseIdentities},
		{0.5, l.clash},
	} {
		if due(random, sender.perSecond) {
			l.start(l.sends, random, func(own *rand.Rand) { sender.send(ctx, own) })
		}
	}
}

// ordinary makes a batch's worth of events, a few of them late or early.
func (l *Load) ordinary(random *rand.Rand) []item {
	events := make([]record.Event, 1+random.IntN(2*l.EventsPerSecond/sendsPerSecond+1))
	mixed := random.IntN(4) == 0
	for i := range events {
		at := record.Now()
		switch draw := random.IntN(10); {
		case mixed && draw < 3:
			at = at.Add(-upTo(random, min(l.MaxAge/2, latest)))
		case mixed && draw == 3:
			at = at.Add(upTo(random, 50*time.Second))
		}
		events[i] = l.city.popular(random).event(random, at)
	}
	return l.sources.name(random, events)
}

// onFringe makes a few events of the present moment.
func (l *Load) onFringe(random *rand.Rand) []item {
	events := make([]record.Event, 2+random.IntN(6))
	for i := range events {
		events[i] = pick(random, l.city.fringe).event(random, record.Now())
	}
	return l.sources.name(random, events)
}

func (l *Load) sendOrdinary(ctx context.Context, random *rand.Rand) {
	items := l.ordinary(random)
	switch random.IntN(20) {
	case 0:
		Sleep(ctx, upTo(random, 3*time.Second)) // so that later seqs overtake these
	case 1:
		l.deliver(ctx, random, items[len(items)/2:], random.IntN(2)) // so that the rest is half new
	case 2:
		items = append(items, l.ordinary(random)...)
	}
	ack := l.deliver(ctx, random, items, random.IntN(2))
	l.past.offer(random, items)
	switch draw := random.IntN(20); {
	case draw < 2:
		l.deliver(ctx, random, items[random.IntN(len(items)):], random.IntN(2))
	case draw < 4:
		read := &record.Read{Cells: []string{items[0].Cell}, MinWatermarkMS: ack.CommitMS}
		l.read(ctx, l.pickNode(random, anyRegion), 0, read)
	}
}

// sendBurst brings a crowd to one cell, enough to move its price by several steps.
func (l *Load) sendBurst(ctx context.Context, random *rand.Rand) {
	cell, kind := pick(random, l.city.places).cell, pick(random, []string{record.RideRequest, record.RideRequest, record.DriverAvailable})
	events := make([]record.Event, 20+random.IntN(150))
	for i := range events {
		events[i] = record.Event{TimeMS: record.Now().MS(), Cell: cell, Kind: kind, Actor: random.Uint64()}
	}
	l.deliver(ctx, random, l.sources.name(random, events), random.IntN(2))
}

// sendToBoth has both regions take overlapping parts of a batch at once.
func (l *Load) sendToBoth(ctx context.Context, random *rand.Rand) {
	items, own := l.ordinary(random), rand.New(rand.NewPCG(random.Uint64(), 0))
	var other sync.WaitGroup
	other.Go(func() { l.deliver(ctx, own, items[own.IntN(len(items)):], 0) })
	l.deliver(ctx, random, items, 1)
	other.Wait()
}

// deliver sends items until they are acknowledged, or too old to be.
func (l *Load) deliver(ctx context.Context, random *rand.Rand, items []item, region int) record.Ack {
	var since record.Time
	loyal := random.IntN(2) == 0
	for attempt := 0; ; attempt++ {
		send := &record.Send{Batches: batch(items, nil)}
		if attempt > 0 || random.IntN(8) == 0 {
			send.Batches = batch(items, random)
		}
		call := l.sendTo(ctx, random, region, since, send)
		// A node whose clock is off refuses good events, so only our own clock drops any.
		items = slices.DeleteFunc(slices.Clone(items), func(it item) bool {
			return call.End.Sub(record.FromMS(it.TimeMS)) > l.MaxAge
		})
		if call.Status == 200 || call.Status == 409 || len(items) == 0 || !Sleep(ctx, retryPause+upTo(random, retryPause)) {
			return send.Ack
		}
		// Loyal senders stay for long enough to show a pause.
		if since = call.Since; !loyal || call.End.Sub(since) > check.MaxPause {
			region, since, loyal = 1-region, 0, false
		}
	}
}

// resendOld repeats part of a batch from long ago, perhaps past the age limit.
func (l *Load) resendOld(ctx context.Context, random *rand.Rand) {
	if items := l.past.draw(random); len(items) > 0 {
		first := random.IntN(len(items))
		items = items[first : first+1+random.IntN(len(items)-first)]
		l.sendTo(ctx, random, random.IntN(2), 0, &record.Send{Batches: batch(items, random)})
	}
}

// A past keeps old batches, at several scales of age.
type past struct {
	mu      sync.Mutex
	batches [3][256][]item
}

func (p *past) offer(random *rand.Rand, items []item) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for scale, oneIn := range []int{3, 20, 300} {
		if random.IntN(oneIn) == 0 {
			p.batches[scale][random.IntN(len(p.batches[scale]))] = items
		}
	}
}

func (p *past) draw(random *rand.Rand) []item {
	p.mu.Lock()
	defer p.mu.Unlock()
	return pick(random, p.batches[random.IntN(len(p.batches))][:])
}

// sendAndForget sends events close to the age limit, once, whatever comes of it.
func (l *Load) sendAndForget(ctx context.Context, random *rand.Rand) {
	items := l.onFringe(random)
	items[0].TimeMS -= (l.MaxAge - upTo(random, 3*time.Second)).Milliseconds()
	l.sendTo(ctx, random, random.IntN(2), 0, &record.Send{Batches: batch(items, nil)})
	l.past.offer(random, items)
}

// sendWithBadEvent ends a request with an event that must sink all of it.
func (l *Load) sendWithBadEvent(ctx context.Context, random *rand.Rand) {
	items := append(l.onFringe(random), l.onFringe(random)...)
	bad, invalid := &items[len(items)-1], false
	switch random.IntN(3) {
	case 0:
		bad.TimeMS -= (l.MaxAge + 20*time.Second).Milliseconds()
	case 1:
		bad.TimeMS += (90 * time.Second).Milliseconds()
	default:
		bad.Cell, invalid = "8f0", true
	}
	l.sendTo(ctx, random, random.IntN(2), 0, &record.Send{Batches: batch(items, nil), Invalid: invalid})
}

// reuseIdentities has a batch acknowledged, and then sends other content for it.
func (l *Load) reuseIdentities(ctx context.Context, random *rand.Rand) {
	items, region := l.onFringe(random), random.IntN(2)
	if !l.insist(ctx, random, items, region) {
		return
	}
	if random.IntN(3) == 0 {
		region = 1 - region
	}
	Sleep(ctx, upTo(random, 5*time.Second))
	l.insist(ctx, random, l.alter(random, items), region)
}

// clash gives each region its own content for the same identities, at once.
func (l *Load) clash(ctx context.Context, random *rand.Rand) {
	items, own := l.onFringe(random), rand.New(rand.NewPCG(random.Uint64(), 0))
	var other sync.WaitGroup
	other.Go(func() { l.insist(ctx, own, l.alter(own, items), 0) })
	l.insist(ctx, random, items, 1)
	other.Wait()
}

// alter changes content in a way that docs/concepts/identity.md says is always noticed: one
// field within the same bounds, or other bounds with times outside the first's.
func (l *Load) alter(random *rand.Rand, items []item) []item {
	items = slices.Clone(items)
	switch one := &items[random.IntN(len(items))]; random.IntN(4) {
	case 0:
		one.Actor++
	case 1:
		one.FareCents++
	case 2:
		if l.Products && one.TimeMS%2 == 0 {
			one.Cell = record.Join(one.Cell, record.Products[0])
		} else {
			one.Cell = l.city.otherFringe(one.Cell)
		}
	default:
		items = items[1:]
		for i := range items {
			items[i].TimeMS += 5000
		}
	}
	return items
}

// insist sends one batch to one region, a few times if it gets no answer.
func (l *Load) insist(ctx context.Context, random *rand.Rand, items []item, region int) (acked bool) {
	for range 5 {
		call := l.sendTo(ctx, random, region, 0, &record.Send{Batches: batch(items, nil), Reuse: true})
		if check.Served(call) || !Sleep(ctx, time.Second) {
			return call.OK()
		}
	}
	return false
}
