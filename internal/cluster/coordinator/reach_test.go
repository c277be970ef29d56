package coordinator

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A firewall stops new connections to some addresses, and lets the established ones go on.
type firewall struct {
	closed sync.Map // by address
	conns  sync.Map // each connection's address
}

func regionBehind(t *testing.T, f *firewall, ownEtcd bool) *testRegion {
	t.Parallel()
	r := newTestRegion(t, event.East, 3)
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if _, closed := f.closed.Load(addr); closed {
			return nil, errors.New("stopped by the firewall")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err == nil {
			f.conns.Store(conn, addr)
		}
		return conn, err
	}
	endpoint := freeAddr(t)
	if ownEtcd {
		startEtcd(t, endpoint)
	}
	r.tweak = func(cfg *Config) {
		if ownEtcd {
			cfg.EtcdListen, cfg.EtcdEndpoints = "", []string{endpoint}
		}
		cfg.PeerTransport, cfg.ProbeTransport = &http.Transport{DialContext: dial}, &http.Transport{DialContext: dial, DisableKeepAlives: true}
	}
	r.found(r.nodes...)
	return r
}

func (f *firewall) breakConnectionsTo(addr string) {
	for conn, to := range f.conns.Range {
		if to == addr {
			conn.(net.Conn).Close()
		}
	}
}

func TestAnUnreachableNodeGivesWay(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"a follower", "the planner", "the planner, with the user's etcd"} {
		t.Run(victim, func(t *testing.T) {
			var f firewall
			r := regionBehind(t, &f, strings.HasSuffix(victim, "etcd"))
			bad, others := split(r.nodes)
			if victim == "a follower" {
				bad, others[0] = others[0], bad
			}
			f.closed.Store(bad.addr, true)
			f.breakConnectionsTo(bad.addr)
			r.await("every node to have it marked", func() bool {
				return !slices.ContainsFunc(r.nodes, func(n *testNode) bool {
					m, _ := n.plan().Member(bad.name)
					wish, _ := n.plan().Succession(0)
					return m.Slow != plan.Unreachable || wish.Nodes[2] != bad.name
				})
			})
			if err := bad.Reachable(); err == nil || !strings.Contains(err.Error(), "stopped by the firewall") {
				t.Errorf("its readiness: %v", err)
			}
			r.await("status to name it as running", func() bool {
				status, _ := others[0].Status(t.Context())
				return strings.Contains(status.String(), "running, but unreachable: "+bad.name) && !strings.Contains(status.String(), "down: ")
			})

			f.closed.Clear()
			r.await("its recovery", func() bool {
				m, _ := bad.plan().Member(bad.name)
				return bad.Reachable() == nil && !m.Ailing()
			})
		})
	}
}

func TestANodeThatStartsUnreachableIsNeverReady(t *testing.T) {
	var f firewall
	r := regionBehind(t, &f, false)
	_, others := split(r.nodes)
	bad := others[0]
	stop(bad)
	f.closed.Store(bad.addr, true)
	start(bad)
	r.await("its verdict", func() bool {
		if bad.Reachable() == nil {
			t.Fatal("it counts as reachable")
		}
		return bad.whyUnreachable() != ""
	})
}

func TestWhenNoNodeTakesNewConnectionsAllStayReady(t *testing.T) {
	var f firewall
	r := regionBehind(t, &f, false)
	for _, n := range r.nodes {
		r.await("a first check", func() bool { return n.Reachable() == nil })
	}
	for _, n := range r.nodes {
		f.closed.Store(n.addr, true)
	}
	for _, n := range r.nodes {
		r.await("a failed check", n.callsBackFail.Load)
	}
	for end := time.Now().Add(timing.Stuck); time.Now().Before(end); time.Sleep(timing.Poll) {
		for _, n := range r.nodes {
			if err := n.Reachable(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
