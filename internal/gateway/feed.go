package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	reconnectPause = 200 * time.Millisecond

	// maxFeedCells bounds what a feed remembers. It can't forget a cell and
	// still keep it in order, so at the limit its subscribers must start again.
	maxFeedCells = 1 << 22

	neutralTenths = 10
)

var errFeedFull = refusal.New(refusal.Unavailable, "this stream has seen too many cells: watch again")

// feed merges what all publishers say about a zone. A zone's cells hash to
// every range, and either region may come to own it, so it listens to every
// replica of both: a lease or a zone can then move without its noticing. It
// passes on only what is above a cell's last stamp, so a deposed publisher's
// late word is dropped.
type feed struct {
	gateway   *Gateway
	zone      event.Cell
	life      context.Context
	stop      context.CancelFunc
	connected <-chan struct{}              // closed once the first publishers have answered, or failed to
	upstreams map[*peer]context.CancelFunc // guarded by the hub's lock

	mu          sync.Mutex
	latest      *latest
	subscribers []*subscriber
}

func newFeed(g *Gateway, zone event.Cell) *feed {
	f := &feed{gateway: g, zone: zone, upstreams: map[*peer]context.CancelFunc{}, latest: newLatest()}
	f.life, f.stop = context.WithCancel(g.life)
	return f
}

func (f *feed) start() {
	connecting, done := context.WithTimeout(f.life, twinSilence)
	f.connected = connecting.Done()
	var greetings sync.WaitGroup
	f.follow(&greetings)
	go func() {
		greetings.Wait()
		done()
	}()
}

// follow listens to the nodes that the plans make replicas. It keeps listening
// to a former replica while that is a member, as it may still hold a lease.
func (f *feed) follow(greetings *sync.WaitGroup) {
	routing := f.gateway.routing.Load()
	for p, hangUp := range f.upstreams {
		if routing[p.region].peers[p.name] != p {
			hangUp()
			delete(f.upstreams, p)
		}
	}
	for _, placed := range routing {
		for r := range placed.ranges {
			for _, p := range placed.ranges[r].planned {
				if f.upstreams[p] != nil {
					continue
				}
				ctx, hangUp := context.WithCancel(f.life)
				f.upstreams[p] = hangUp
				greet := func() {}
				if greetings != nil {
					greetings.Add(1)
					greet = sync.OnceFunc(greetings.Done)
				}
				go f.listen(ctx, p, greet)
			}
		}
	}
}

// listen keeps a stream open from one publisher. It calls greet when the first attempt has an outcome.
func (f *feed) listen(ctx context.Context, p *peer, greet func()) {
	stream := p.publications
	if p == f.gateway.self {
		stream = f.gateway.publicationsHere
	}
	for missed := false; ; missed = true {
		err := stream(ctx, f.zone, f.gateway.publishersBeat(), func(quotes []quote) error {
			greet()
			if missed {
				missed = false
				go f.refresh(ctx, p.region)
			}
			f.deliver(quotes)
			return nil
		})
		greet()
		if !sleep(ctx, reconnectPause) {
			return
		}
		f.gateway.Logger.Debug("watching a publisher again", "publisher", p.name, "error", err)
	}
}

// refresh reads the region's cells that were last heard surging. One that
// calmed down while its publisher was out of reach will never say so again.
func (f *feed) refresh(ctx context.Context, region event.Region) {
	var cells []event.Cell
	f.mu.Lock()
	for slot := range len(f.latest.slots) {
		if q := f.latest.at(slot); q.Value != neutralTenths && q.region == region {
			cells = append(cells, q.Cell)
		}
	}
	f.mu.Unlock()
	for some := range slices.Chunk(cells, maxCells) {
		quotes := slices.DeleteFunc(f.gateway.quote(ctx, some), func(q quote) bool { return q.refused != nil })
		for i := range quotes { // as the publisher would have told it: a fresh price goes with the watermark of its inputs
			quotes[i].Watermark = quotes[i].Stepped
		}
		f.deliver(quotes)
	}
}

func (f *feed) deliver(quotes []quote) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range quotes {
		if slot, newer := f.latest.keep(&quotes[i]); newer {
			for _, s := range f.subscribers {
				s.mark(quotes[i].Cell, slot)
			}
		}
	}
	if len(f.latest.slots) > maxFeedCells {
		f.latest = newLatest()
		f.dismissLocked(errFeedFull)
	}
}

func (f *feed) take(s *subscriber) ([]quote, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return s.take(f.latest)
}

// dismiss ends every subscriber's stream with err.
func (f *feed) dismiss(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dismissLocked(err)
}

func (f *feed) dismissLocked(err error) {
	for _, s := range f.subscribers {
		s.close(err)
	}
}
