package identity

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// maxStrangers bounds how many refused peers are remembered for status.
const maxStrangers = 64

// StrangerError is the refusal of a peer. It names both sides.
type StrangerError struct{ Ours, Theirs Badge }

func (e *StrangerError) Error() string { return fmt.Sprintf("%v, but %v", e.Theirs, e.Ours) }

// Guard shows a node's badge, and checks those of its peers.
type Guard struct {
	own Badge
	log *slog.Logger

	mu        sync.Mutex
	refusedAt map[Badge]time.Time
}

// NewGuard returns the guard of the node with that badge.
func NewGuard(own Badge, log *slog.Logger) *Guard {
	return &Guard{own: own, log: log, refusedAt: map[Badge]time.Time{}}
}

// Badge returns the node's own.
func (g *Guard) Badge() Badge { return g.own }

// Show puts the node's badge on a request or an answer.
func (g *Guard) Show(h http.Header) { g.own.showIn(h) }

// Check refuses a stranger's request or answer.
func (g *Guard) Check(h http.Header) error {
	peer := badgeIn(h)
	if !g.own.Stranger(peer) {
		return nil
	}
	err := &StrangerError{g.own, peer}
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, known := g.refusedAt[peer]; known || len(g.refusedAt) < maxStrangers {
		g.refusedAt[peer] = time.Now()
		if !known {
			g.log.Warn("refusing a stranger: " + err.Error())
		}
	}
	return err
}

// Strangers describes those that were lately refused, in no order.
func (g *Guard) Strangers() (refusals []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.refusedAt, func(_ Badge, at time.Time) bool { return time.Since(at) > timing.Gone })
	for peer := range g.refusedAt {
		refusals = append(refusals, (&StrangerError{g.own, peer}).Error())
	}
	return refusals
}

// Handler keeps from next the calls of strangers, and those that are meant for another node. It puts
// the node's badge on every answer.
func (g *Guard) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.Show(w.Header())
		if err := g.Check(r.Header); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		if wanted := r.Header.Get(headerTo); wanted != "" && wanted != g.own.Node {
			http.Error(w, (&WrongNodeError{Wanted: wanted, Found: g.own.Node}).Error(), http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}
