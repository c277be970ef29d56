// Package memnet connects servers and clients in memory, for tests under testing/synctest.
// A wait for a real socket would stop their made-up time.
package memnet

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
)

// Network is ready for use as its zero value.
type Network struct{ ports sync.Map } // by address

// Listen takes an address, which can be any text.
func (n *Network) Listen(addr string) net.Listener {
	p := &port{addr: address(addr), arrivals: make(chan net.Conn)}
	p.open, p.close = context.WithCancel(context.Background())
	n.ports.Store(addr, p)
	return p
}

// Dial is for the DialContext of an http.Transport.
func (n *Network) Dial(_ context.Context, _, addr string) (net.Conn, error) {
	if found, ok := n.ports.Load(addr); ok {
		client, near := net.Pipe()
		far, server := net.Pipe()
		select {
		case found.(*port).arrivals <- server:
			go carry(near, far)
			go carry(far, near)
			return client, nil
		case <-found.(*port).open.Done():
		}
	}
	return nil, fmt.Errorf("nothing listens at %s", addr)
}

// carry gives a pair of pipes the buffer that one lacks.
func carry(to, from net.Conn) {
	io.Copy(to, from)
	to.Close()
}

type port struct {
	addr     address
	arrivals chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case c := <-p.arrivals:
		return c, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	p.close()
	return nil
}

func (p *port) Addr() net.Addr { return p.addr }

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }
