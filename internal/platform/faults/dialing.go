package faults

import (
	"context"
	"io"
	"net"
	"net/netip"
	"time"
)

// A Failure is the way in which a service fails. The zero value is none.
type Failure string

// The failures.
const (
	Refuses Failure = "refuses" // with an error, at once
	Silent  Failure = "silent"  // by never answering
)

// A LookupFunc finds a host's addresses, as net.Resolver's LookupNetIP does.
type LookupFunc = func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Lookup wraps lookup so that it obeys Resolver.
func (in *Injector) Lookup(lookup LookupFunc) LookupFunc {
	if in == nil {
		return lookup
	}
	return func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		for failure := in.current.Load().Resolver; failure != ""; failure = in.current.Load().Resolver {
			in.report(LookupFailed)
			if failure == Refuses || ctx.Err() != nil {
				return nil, &net.DNSError{Name: host, Err: "server misbehaving", IsTemporary: true}
			}
			time.Sleep(pollEvery)
		}
		return lookup(ctx, network, host)
	}
}

// Listener wraps l so that it obeys NewConnections.
func (in *Injector) Listener(l net.Listener) net.Listener {
	if in == nil {
		return l
	}
	return listener{l, in}
}

type listener struct {
	net.Listener
	in *Injector
}

func (l listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		failure := l.in.current.Load().NewConnections
		if err != nil || failure == "" {
			return conn, err
		}
		l.in.report(ConnectionTurnedAway)
		go func() {
			defer conn.Close()
			if failure == Silent {
				io.Copy(io.Discard, conn) // until the caller gives up
			}
		}()
	}
}
