// Package dialer opens every connection that a node makes to another node or to the witness,
// and those of the Go client and the commands.
//
// A name server is one fault that reaches all nodes at once, so no dial depends on one that is slow
// or down. Names are looked up in the background, and a dial falls back on the addresses that the
// name had before (names.go). An old address may by now be another node's. That is safe, because
// callers name the node that they want: see package identity.
//
// The dialer also remembers why an address can't be reached, for status and the log (failures.go).
// journal/one-dialer.md has the reasons for this design.
package dialer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// nextAddressAfter is how long one address of a name is tried alone, as in RFC 8305.
const nextAddressAfter = 250 * time.Millisecond

// Config connects a Dialer to the network.
type Config struct {
	// Lookup has the signature of net.Resolver's LookupNetIP.
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// Connect is given only numeric addresses.
	Connect func(ctx context.Context, network, addr string) (net.Conn, error)
	// Saved is what Addresses returned in an earlier process. It may be nil.
	Saved  map[string][]netip.Addr
	Logger *slog.Logger
}

// Dialer is safe for concurrent use.
type Dialer struct {
	cfg Config

	mu       sync.Mutex
	names    map[string]*name    // by host
	failures map[string]*failure // by HOST:PORT
}

// New returns a Dialer. It needs no closing.
func New(cfg Config) *Dialer {
	d := &Dialer{cfg: cfg, names: map[string]*name{}, failures: map[string]*failure{}}
	for host, addrs := range cfg.Saved {
		d.names[host] = &name{addrs: addrs, wanted: time.Now()}
	}
	return d
}

// Dial has the signature of net.Dialer's DialContext. It gives up after timing.Stuck, since
// net/http lets a dial go on after the request that caused it has ended.
func (d *Dialer) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Stuck)
	defer cancel()
	conn, err := d.dial(ctx, network, addr)
	if err != nil && ctx.Err() != context.Canceled {
		d.Note(addr, err)
	}
	return conn, err
}

func (d *Dialer) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(addr)
	if !isName(host) {
		return d.cfg.Connect(ctx, network, addr)
	}
	ips, err := d.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	conn, ip, err := d.connectToAny(ctx, network, ips, port)
	if err == nil {
		d.noteWorking(host, ip)
	}
	return conn, err
}

// isName reports whether a host must be looked up.
func isName(host string) bool {
	_, notNumeric := netip.ParseAddr(host)
	return host != "" && notNumeric != nil
}

// connectToAny tries the addresses in order, and returns the first connection that opens. The next
// attempt starts when one fails or after nextAddressAfter, so a silent address costs little.
func (d *Dialer) connectToAny(ctx context.Context, network string, ips []netip.Addr, port string) (net.Conn, netip.Addr, error) {
	type attempt struct {
		conn net.Conn
		ip   netip.Addr
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	try := func(ip netip.Addr) {
		conn, err := d.cfg.Connect(ctx, network, net.JoinHostPort(ip.String(), port))
		select {
		case ended <- attempt{conn, ip, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	var firstErr error
	for started, failed := 0, 0; failed < len(ips); {
		var nextIsDue <-chan time.Time
		if started < len(ips) {
			go try(ips[started])
			started++
			nextIsDue = time.After(nextAddressAfter)
		}
		select {
		case a := <-ended:
			if a.err == nil {
				return a.conn, a.ip, nil
			}
			firstErr = cmp.Or(firstErr, a.err)
			failed++
		case <-nextIsDue:
		}
	}
	return nil, netip.Addr{}, firstErr
}
