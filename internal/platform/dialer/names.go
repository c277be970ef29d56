package dialer

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// lookupGap is the least time from one lookup of a name to the next.
	lookupGap = timing.Heartbeat
	// lookupPatience is how long after a lookup's start a dial waits for it, if the name has earlier
	// addresses. A sound name server answers sooner, so a node that has moved is found at once.
	lookupPatience = timing.Beat
	// lookupLimit leaves the resolver time to pass over a silent server for each search domain.
	lookupLimit = timing.Idle
	// forgetAfter is how long a name that nobody dials or prefetches is kept.
	forgetAfter = time.Hour
)

// name is what is known of one host name. Dialer.mu guards it.
type name struct {
	addrs  []netip.Addr // from the last lookup that succeeded
	worked netip.Addr   // where a connection was last opened
	wanted time.Time

	began time.Time     // of the latest lookup
	done  chan struct{} // closed when that lookup ends
	ended time.Time     // zero while it runs
	err   error         // of the last lookup that ended; being slow counts as an error
}

// candidates returns the addresses to try, best first. The one that last worked comes first if the
// name still has it. Otherwise it comes last, in case the name server is wrong.
func (n *name) candidates() []netip.Addr {
	switch i := slices.Index(n.addrs, n.worked); {
	case i >= 0:
		return slices.Concat(n.addrs[i:i+1], n.addrs[:i], n.addrs[i+1:])
	case n.worked.IsValid():
		return append(slices.Clip(n.addrs), n.worked)
	}
	return n.addrs
}

// lookupError says what is wrong with the lookups of a name, or returns nil.
func (n *name) lookupError(host string) error {
	switch {
	case n.done == nil:
		return nil
	case n.ended.IsZero() && time.Since(n.began) >= timing.Silence:
		return cmp.Or(n.err, errSlow(host))
	case n.ended.IsZero() || time.Since(n.ended) < showFor:
		return n.err
	}
	return nil
}

func errSlow(host string) error {
	return &net.DNSError{Name: host, Err: "the name server is slow or silent", IsTimeout: true}
}

// resolve returns at least one address, or an error. Only for a name that has never had an address
// does it wait longer than lookupPatience.
func (d *Dialer) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	d.mu.Lock()
	n := d.refresh(host)
	done := n.done
	var patienceOver <-chan time.Time
	if len(n.addrs) > 0 {
		patienceOver = time.After(lookupPatience - time.Since(n.began))
	}
	d.mu.Unlock()
	select {
	case <-done:
	case <-patienceOver:
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if ips := n.candidates(); len(ips) > 0 {
		return ips, nil
	}
	return nil, cmp.Or(n.err, errSlow(host))
}

// refresh starts a lookup, unless one is running or has just run. The caller holds d.mu.
func (d *Dialer) refresh(host string) *name {
	n := d.names[host]
	if n == nil {
		maps.DeleteFunc(d.names, func(_ string, old *name) bool { return time.Since(old.wanted) > forgetAfter })
		n = new(name)
		d.names[host] = n
	}
	n.wanted = time.Now()
	if n.done == nil || !n.ended.IsZero() && time.Since(n.began) >= lookupGap {
		n.began, n.ended, n.done = time.Now(), time.Time{}, make(chan struct{})
		go d.lookUp(host, n)
	}
	return n
}

func (d *Dialer) lookUp(host string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	ips, err := d.cfg.Lookup(ctx, "ip", host)
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	d.mu.Lock()
	n.ended = time.Now()
	if err == nil {
		n.addrs = ips
		if n.ended.Sub(n.began) >= timing.Silence {
			err = errSlow(host)
		}
	}
	beganToFail := err != nil && n.err == nil && len(n.addrs) > 0 // without addresses, the dial fails and is logged
	n.err = err
	close(n.done)
	d.mu.Unlock()
	if beganToFail {
		d.cfg.Logger.Warn("cannot look up a peer's name, so its last address is used", "host", host, "error", err.Error())
	}
}

func (d *Dialer) noteWorking(host string, ip netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.names[host]; n != nil {
		n.worked = ip
	}
}

// Prefetch starts a lookup for an address, so that there is something to fall back on even if the
// first dial comes in an outage of the name servers.
func (d *Dialer) Prefetch(addr string) {
	if host, _, _ := net.SplitHostPort(addr); isName(host) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.refresh(host)
	}
}

// Addresses returns the known IP addresses of the hosts in addrs, for Config.Saved. It also keeps
// those names from being forgotten.
func (d *Dialer) Addresses(addrs []string) map[string][]netip.Addr {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := map[string][]netip.Addr{}
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		if n := d.names[host]; n != nil && len(n.addrs) > 0 {
			n.wanted = time.Now()
			known[host] = slices.SortedFunc(slices.Values(n.candidates()), netip.Addr.Compare)
		}
	}
	return known
}
