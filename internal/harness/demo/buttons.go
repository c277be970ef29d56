package demo

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/console"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

const (
	concertLength = 30 * time.Second
	maxNodes      = 12 // in both regions together: they share one machine
)

// ServeConsole serves, until ctx ends, a console with buttons that break the
// cluster, and returns its URL. It calls pressed before a button acts.
func (d *Demo) ServeConsole(ctx context.Context, pressed func()) (url string, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	b := &buttons{Demo: d, ctx: ctx}
	config := console.Config{Nodes: append(d.URLs(event.East.String()), d.URLs(event.West.String())...), Demo: true}
	for _, c := range d.traffic.cities {
		config.Places = append(config.Places, console.Place{Name: c.name, Cell: c.stadium().String()})
	}
	server := &http.Server{Handler: ownPageOnly(console.Handler(config, b.handler(pressed))), ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener)
	context.AfterFunc(ctx, func() { server.Close() })
	return "http://" + listener.Addr().String(), nil
}

// ownPageOnly refuses other sites' pages, also one whose name has been pointed
// at loopback, which the browser would take for the same origin.
func ownPageOnly(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host, _, _ := net.SplitHostPort(r.Host); host != "127.0.0.1" && host != "localhost" {
			http.Error(w, "the demo answers only as 127.0.0.1 or localhost", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}))
}

type buttons struct {
	*Demo
	ctx     context.Context
	adding  atomic.Bool
	killing sync.Mutex
}

func (b *buttons) handler(pressed func()) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /demo/state", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"cut": len(b.Status().CutFrom) > 0, "concert": b.traffic.concertIsOn(),
			"capped": b.capped.Load(), "dead": b.deadName(), "adding": b.adding.Load(), "full": len(b.Nodes()) >= maxNodes})
	})
	for name, act := range map[string]func() error{
		"concert":   func() error { b.Concert(concertLength); return nil },
		"cap":       func() error { return b.Cap(b.ctx) },
		"lift":      func() error { return b.Lift(b.ctx) },
		"cut":       func() error { b.Cut(); return nil },
		"heal":      func() error { b.Heal(); return nil },
		"kill":      b.killOne,
		"revive":    b.revive,
		"kill-east": b.killEast,
		"add":       b.addOne,
	} {
		mux.HandleFunc("POST /demo/"+name, func(w http.ResponseWriter, _ *http.Request) {
			pressed()
			if err := act(); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			}
		})
	}
	return mux
}

// dead returns the nodes that have been killed.
func (b *buttons) dead() []local.Node {
	return slices.DeleteFunc(b.Nodes(), func(n local.Node) bool { return n.Running || n.Retired })
}

// deadName names a dead node, or the region of several.
func (b *buttons) deadName() string {
	switch dead := b.dead(); len(dead) {
	case 0:
		return ""
	case 1:
		return dead[0].Name
	default:
		return dead[0].Region
	}
}

func (b *buttons) revive() (err error) {
	for _, n := range b.dead() {
		err = errors.Join(err, b.Start(n.Name))
	}
	return err
}

// killEast kills the region that prices the stadium.
func (b *buttons) killEast() (err error) {
	b.killing.Lock()
	defer b.killing.Unlock()
	if b.deadName() != "" {
		return errors.New("restart what is dead first")
	}
	for _, n := range b.Nodes() {
		if n.Region == event.East.String() {
			err = errors.Join(err, b.Kill(n.Name))
		}
	}
	return err
}

func (b *buttons) killOne() error {
	b.killing.Lock()
	defer b.killing.Unlock()
	running := slices.DeleteFunc(b.Nodes(), func(n local.Node) bool { return !n.Running })
	if b.deadName() != "" || len(running) == 0 {
		return errors.New("one node is dead already")
	}
	return b.Kill(running[rand.IntN(len(running))].Name)
}

// addOne grows the smaller region, and returns once the new node carries its share.
func (b *buttons) addOne() error {
	if len(b.Nodes()) >= maxNodes || !b.adding.CompareAndSwap(false, true) {
		return errors.New("no node can be added now")
	}
	defer b.adding.Store(false)
	region := event.East
	if len(b.URLs(event.West.String())) < len(b.URLs(event.East.String())) {
		region = event.West
	}
	_, err := b.Add(b.ctx, region.String(), 1)
	return err
}
