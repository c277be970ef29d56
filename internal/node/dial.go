package node

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/mesh"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// addressesFile holds the IP addresses of the peers' names, for a start while the name servers are
	// down. It is only a cache, so a file that can't be read is ignored.
	addressesFile = "addresses.json"
	// maxDialFailures bounds a report, which in a cut could list every node of the other region.
	maxDialFailures = 8
)

func (n *node) newDialer() *dialer.Dialer {
	var saved map[string][]netip.Addr
	if data, err := os.ReadFile(filepath.Join(n.Dir, addressesFile)); err != nil || json.Unmarshal(data, &saved) != nil {
		saved = nil
	}
	sockets := &net.Dialer{Control: mesh.GiveUpWhenStalled}
	return dialer.New(dialer.Config{Lookup: n.faults.Lookup(net.DefaultResolver.LookupNetIP), Connect: n.faults.Dial(sockets.DialContext),
		Saved: saved, Logger: n.logger})
}

// dial opens every connection to another node or to the witness.
func (n *node) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := n.dialer.Dial(ctx, network, addr)
	if conn = socket.Wrap(conn, &n.traffic.peers); err == nil && n.acrossWAN(addr) {
		return n.wan.watch(conn), nil
	}
	return conn, err
}

// toNode wraps a transport that uses n.dial. Its calls name this cluster, this version and the node
// that they want. With an empty name, any node of the cluster may answer.
func (n *node) toNode(name string, t http.RoundTripper) http.RoundTripper {
	return n.dialer.Transport(n.guard.TransportTo(name, n.versions.Transport(t)))
}

// coordinatorTransport returns a transport to which the coordinator adds the cluster's and the node's name.
func (n *node) coordinatorTransport(keepAlive bool) http.RoundTripper {
	t := &http.Transport{DialContext: n.dial, TLSClientConfig: n.credentials.ForPeers(), TLSHandshakeTimeout: timing.Stuck,
		IdleConnTimeout: timing.Idle, DisableKeepAlives: !keepAlive}
	return n.dialer.Transport(n.versions.Transport(t))
}

// A peer is someone whom this node may have to dial.
type peer struct {
	name, addr string
	down       bool
}

// peers lists the members of both regions and the witness. For a region whose plan is unknown, it
// lists the seeds. view may be nil.
func (n *node) peers(view *plan.View) (peers []peer) {
	add := func(p *plan.Plan, seeds []string, addrOf func(plan.Member) string) {
		if p == nil {
			for _, seed := range seeds {
				peers = append(peers, peer{name: seed, addr: seed})
			}
			return
		}
		for _, m := range p.Members {
			peers = append(peers, peer{m.Name, addrOf(m), m.Down})
		}
	}
	if view == nil {
		view = new(plan.View)
	}
	add(view.Local, n.Join, func(m plan.Member) string { return m.PeerAddr })
	add(view.Twin, n.Twin, func(m plan.Member) string { return m.WANAddr })
	if n.Witness != "" {
		peers = append(peers, peer{name: "the witness", addr: n.Witness})
	}
	return peers
}

// prefetchNames looks up the peers that are new in a view, and those that have come back, perhaps at
// another IP address. before is nil for the first view.
func (n *node) prefetchNames(before, after *plan.View) {
	known := map[peer]bool{}
	if before != nil {
		for _, p := range n.peers(before) {
			known[p] = true
		}
	}
	for _, p := range n.peers(after) {
		if !known[p] {
			n.dialer.Prefetch(p.addr)
		}
	}
}

// dialFailures describes the first few peers that this node can't connect to or can't look up.
func (n *node) dialFailures() []*clusterpb.DialFailure {
	var dials, lookups []*clusterpb.DialFailure
	for _, p := range n.peers(n.view.Load()) {
		switch dial, lookup := n.dialer.LastErrors(p.addr); {
		case dial != nil && len(dials) < maxDialFailures:
			dials = append(dials, &clusterpb.DialFailure{Peer: p.name, Error: strings.ToValidUTF8(dial.Error(), "?"), MayBeRunning: !dialer.FoundNobody(dial)})
		case dial == nil && lookup != nil && lookups == nil:
			lookups = append(lookups, &clusterpb.DialFailure{Peer: p.name, Error: strings.ToValidUTF8(lookup.Error(), "?"), OnlyLookup: true})
		}
	}
	return append(dials, lookups...)
}

// peerAddresses returns the last known IP addresses of the peers' and the seeds' host names.
func (n *node) peerAddresses() map[string][]netip.Addr {
	addrs := slices.Concat(n.Join, n.Twin)
	for _, p := range n.peers(n.view.Load()) {
		addrs = append(addrs, p.addr)
	}
	return n.dialer.Addresses(addrs)
}

// keepSavingAddresses writes addressesFile whenever its contents would change. A node that knows its
// peers only by IP address writes none.
func (n *node) keepSavingAddresses(ctx context.Context) {
	var saved map[string][]netip.Addr
	for tick := time.Tick(timing.Housekeeping); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		latest := n.peerAddresses()
		if n.view.Load() == nil || maps.EqualFunc(latest, saved, slices.Equal) {
			continue
		}
		write := func(w io.Writer) error { return json.NewEncoder(w).Encode(latest) }
		if _, err := durable.Publish(vfs.Default, filepath.Join(n.Dir, addressesFile), write); err != nil {
			n.logger.Warn("could not save the peers' addresses", "error", err)
		} else {
			saved = latest
		}
	}
}
