package identity

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// These bound what is remembered of strangers.
const (
	maxStrangers = 64
	maxNodeName  = 128
)

// StrangerError is the refusal of a peer. It names both sides.
type StrangerError struct {
	Ours, Theirs Badge
	Required     Name // if that is the reason; see Guard.Require
}

func (e *StrangerError) Error() string {
	ours := "is of " + e.Ours.Belonging()
	if e.Required != 0 {
		ours = "is meant for cluster " + e.Required.String()
	}
	return fmt.Sprintf("%s is of %s, but %s %s", cmp.Or(e.Theirs.Node, "a node"), e.Theirs.Belonging(), e.Ours.Node, ours)
}

// Guard holds a node's badge, and checks those of its peers.
type Guard struct {
	log   *slog.Logger
	named chan struct{}

	mu        sync.Mutex
	own       Badge
	expected  Badge                   // see Expect
	required  Name                    // see Require
	vouched   bool                    // see Meet
	lastMet   Badge                   // of those in its region that have a name and a plan
	twinName  Name                    // as last shown by a node of the other region
	upgraded  map[*upgrade]struct{}   // connections that are open
	strangers map[Badge]strangerVisit // by node, region and cluster
}

// An upgrade is a connection that outlives its one check, and so must end if its caller becomes a stranger.
type upgrade struct {
	caller Badge
	end    context.CancelFunc
}

type strangerVisit struct {
	what string
	at   time.Time
}

// NewGuard takes the name, if any, that the node's directory has.
func NewGuard(own Badge, log *slog.Logger) *Guard {
	g := &Guard{log: log, own: own, named: make(chan struct{}), upgraded: map[*upgrade]struct{}{}, strangers: map[Badge]strangerVisit{}}
	if own.Cluster != 0 {
		close(g.named)
	}
	return g
}

// Badge returns the node's own.
func (g *Guard) Badge() Badge {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.own
}

// Named is closed once the node knows its cluster's name.
func (g *Guard) Named() <-chan struct{} { return g.named }

// Follow records the lineages of the plans that the node has. A newcomer takes the name of the node that sent
// its first, as a twin that saw the plan without the name might give the cluster a second.
func (g *Guard) Follow(lineage, twinLineage uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own.Lineage, g.own.TwinLineage = lineage, twinLineage
	if g.own.Kin(g.lastMet) {
		g.adopt(g.lastMet.Cluster)
	}
}

// Expect has a node that belongs nowhere yet judge others, and be judged in its calls, as that peer would be.
func (g *Guard) Expect(peer Badge) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expected = Badge{Node: g.own.Node, Region: g.own.Region, Cluster: peer.Cluster, Lineage: peer.Lineage}
}

// Undecided reports whether the node neither belongs anywhere nor expects to.
func (g *Guard) Undecided() bool { return g.presumed().Blank() }

func (g *Guard) presumed() Badge {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.own.Blank() && !g.expected.Blank() {
		return g.expected
	}
	return g.own
}

// Adopt gives the node its cluster's name, unless it has one. Nothing ever changes it.
func (g *Guard) Adopt(name Name) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adopt(name)
}

func (g *Guard) adopt(name Name) {
	if g.own.Cluster != 0 || name == 0 {
		return
	}
	g.own.Cluster = name
	close(g.named)
	for u := range g.upgraded {
		if g.own.Stranger(u.caller) {
			u.end()
		}
	}
}

// admit refuses a stranger. From a node that follows the same plan, it learns the cluster's name.
func (g *Guard) admit(peer Badge) error {
	g.Meet(peer)
	ours := g.presumed()
	if required := g.barring(peer); required != 0 || ours.Stranger(peer) {
		err := &StrangerError{ours, peer, required}
		g.noteStranger(err)
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.own.Kin(peer) {
		g.adopt(peer.Cluster)
	} else if peer.Region == g.own.Region && peer.Cluster != 0 && peer.Lineage != 0 {
		g.lastMet = peer
	} else if peer.Region != g.own.Region && peer.Cluster != 0 {
		g.twinName = peer.Cluster
	}
	return nil
}

func (g *Guard) noteStranger(e *StrangerError) {
	g.mu.Lock()
	defer g.mu.Unlock()
	who := Badge{Node: e.Theirs.Node, Region: e.Theirs.Region, Cluster: e.Theirs.Cluster}
	if _, known := g.strangers[who]; known || len(g.strangers) < maxStrangers {
		if g.strangers[who] = (strangerVisit{e.Error(), time.Now()}); !known {
			g.log.Warn("refusing a stranger: " + e.Error())
		}
	}
}

// Strangers describes those that were lately refused, in no order.
func (g *Guard) Strangers() (refusals []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.strangers, func(_ Badge, v strangerVisit) bool { return time.Since(v.at) > timing.Gone })
	for _, v := range g.strangers {
		refusals = append(refusals, v.what)
	}
	return refusals
}

// Elders names the strangers that have this region's data, if it was founded again without them: they have its twin's name.
func (g *Guard) Elders() (nodes []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for who, v := range g.strangers {
		if g.own.Cluster == 0 && who.Region == g.own.Region && who.Cluster != 0 && who.Cluster == g.twinName && time.Since(v.at) <= timing.Gone {
			nodes = append(nodes, who.Node)
		}
	}
	return nodes
}

// Show puts the node's badge on a request.
func (g *Guard) Show(request http.Header) { g.presumed().showIn(request) }

// Check refuses a stranger's answer.
func (g *Guard) Check(answer http.Header) error { return g.admit(BadgeIn(answer)) }

// Transport returns one that calls Show and Check.
func (g *Guard) Transport(next http.RoundTripper) http.RoundTripper { return transport{g, next} }

type transport struct {
	guard *Guard
	next  http.RoundTripper
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	t.guard.Show(r.Header)
	answer, err := t.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := t.guard.Check(answer.Header); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// Handler keeps strangers from next, and puts the node's badge on every answer. If outdated
// is not nil, it serves those that are strangers for showing no badge.
func (g *Guard) Handler(next, outdated http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := BadgeIn(r.Header)
		if r.Header.Get("Upgrade") != "" {
			ctx, forget := g.watch(r.Context(), caller)
			defer forget()
			r = r.WithContext(ctx)
		}
		err := g.admit(caller)
		g.Badge().showIn(w.Header())
		switch {
		case err == nil:
			next.ServeHTTP(w, r)
		case caller.Outdated() && outdated != nil:
			outdated.ServeHTTP(w, r)
		default:
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
}

// watch returns a context that ends if the caller becomes a stranger.
func (g *Guard) watch(ctx context.Context, caller Badge) (_ context.Context, forget func()) {
	ctx, end := context.WithCancel(ctx)
	u := &upgrade{caller, end}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.upgraded[u] = struct{}{}
	return ctx, func() {
		end()
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.upgraded, u)
	}
}
