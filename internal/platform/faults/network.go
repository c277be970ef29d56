package faults

import (
	"context"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// A DialFunc opens a connection, as net.Dialer's DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial wraps dial so that its connections obey DropTo and DropFrom. They behave
// like TCP over a dead link: nothing arrives and nothing fails, and if both ends
// are still there when it heals, the stream goes on where it stopped.
func (in *Injector) Dial(dial DialFunc) DialFunc {
	if in == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c := &conn{in: in, address: address}
		if err := in.hold(func() bool { return c.dropsOut() || c.dropsIn() }, ctx.Err); err != nil {
			return nil, err
		}
		var err error
		if c.Conn, err = dial(ctx, network, address); err != nil {
			return nil, err
		}
		return c, nil
	}
}

// hold waits for as long as traffic is dropped, unless the caller gives up.
func (in *Injector) hold(dropped func() bool, gaveUp func() error) error {
	for dropped() {
		in.report(TrafficHeld)
		if err := gaveUp(); err != nil {
			return err
		}
		time.Sleep(pollEvery)
	}
	return nil
}

type conn struct {
	net.Conn
	in              *Injector
	address         string
	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
}

func (c *conn) dropsOut() bool { return slices.Contains(c.in.current.Load().DropTo, c.address) }
func (c *conn) dropsIn() bool  { return slices.Contains(c.in.current.Load().DropFrom, c.address) }

func (c *conn) Write(p []byte) (int, error) {
	if err := c.in.hold(c.dropsOut, func() error { return c.expired(&c.writeBy) }); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// Read holds the bytes after they came, to catch a read that was waiting when
// the fault began. If it gives up, they are lost, and so is the connection.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.in.hold(c.dropsIn, func() error { return c.expired(&c.readBy) }); err != nil {
		_ = c.Close()
		return 0, err
	}
	return n, err
}

func (c *conn) expired(deadline *atomic.Pointer[time.Time]) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if by := deadline.Load(); by != nil && !by.IsZero() && time.Now().After(*by) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func (c *conn) SetDeadline(by time.Time) error {
	c.readBy.Store(&by)
	c.writeBy.Store(&by)
	return c.Conn.SetDeadline(by)
}

func (c *conn) SetReadDeadline(by time.Time) error {
	c.readBy.Store(&by)
	return c.Conn.SetReadDeadline(by)
}

func (c *conn) SetWriteDeadline(by time.Time) error {
	c.writeBy.Store(&by)
	return c.Conn.SetWriteDeadline(by)
}
