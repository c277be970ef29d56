package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An upgrade says who calls whom.
const (
	headerRegion   = "Twinsurge-Region"
	headerFrom     = "Twinsurge-From"
	headerReplyTo  = "Twinsurge-Reply-To"
	headerTo       = "Twinsurge-To"
	headerSettings = "Twinsurge-Settings"
	headerVersion  = "Twinsurge-Version" // that the receiver must read: see plan.View.Required
)

// maxRefusalBytes is how much of a refusal's text goes into an error.
const maxRefusalBytes = 256

func (m *Mesh) address(r route) (string, bool) {
	if view := m.view.Load(); view != nil {
		if addr, ok := (*view).Address(r.node, r.region != m.Region); ok {
			return addr, true
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if addr := m.callers[route{region: r.region, node: r.node}]; addr != nil {
		return *addr, true
	}
	return "", false
}

// noteCaller remembers a peer's address until forget is called.
func (m *Mesh) noteCaller(peer route, addr string) (forget func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.callers[peer] = &addr
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.callers[peer] == &addr {
			delete(m.callers, peer)
		}
	}
}

func (m *Mesh) dial(r route) (net.Conn, error) {
	addr, ok := m.address(r)
	if !ok {
		return nil, errors.New("not a member")
	}
	ctx, cancel := context.WithTimeout(m.ctx, timing.Silence)
	defer cancel()
	conn, err := m.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	conn = patientConn{conn}
	if m.TLS != nil {
		cfg := m.TLS.Clone()
		if cfg.NextProtos = []string{"http/1.1"}; cfg.ServerName == "" {
			cfg.ServerName, _, _ = net.SplitHostPort(addr)
		}
		conn = tls.Client(conn, cfg)
	}
	err = m.upgrade(conn, addr, r)
	if m.Dialled != nil {
		m.Dialled(addr, err)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	go func() { // nothing comes back, so a read ends only when the peer has gone
		io.Copy(io.Discard, conn)
		conn.Close()
	}()
	return conn, nil
}

func (m *Mesh) upgrade(conn net.Conn, addr string, to route) error {
	replyTo := m.PeerAddr
	if to.region != m.Region {
		replyTo = m.WANAddr
	}
	conn.SetDeadline(time.Now().Add(timing.Silence))
	defer conn.SetDeadline(time.Time{})
	request, err := http.NewRequest(http.MethodGet, "http://"+addr+Path, nil)
	if err != nil {
		return err
	}
	request.Header = socket.UpgradeHeader(upgradeTo)
	maps.Copy(request.Header, http.Header{headerRegion: {m.Region.String()},
		headerFrom: {m.Node}, headerReplyTo: {replyTo}, headerTo: {to.node}, headerSettings: {strconv.FormatUint(m.Settings, 16)}})
	if view := m.view.Load(); view != nil {
		request.Header.Set(headerVersion, fmt.Sprint((*view).Required()))
	}
	if m.Versions != nil {
		m.Versions.Mark(request)
	}
	if m.Guard != nil {
		m.Guard.Show(request.Header)
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err == nil && m.Versions != nil {
		err = m.Versions.Check(response)
	}
	if err == nil && m.Guard != nil {
		err = m.Guard.Check(response.Header)
	}
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		why, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes))
		return fmt.Errorf("refused with %s: %s", response.Status, bytes.TrimSpace(why))
	}
	return err
}

// ServeHTTP takes one peer's connection, and delivers what comes over it.
func (m *Mesh) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	region, err := event.ParseRegion(r.Header.Get(headerRegion))
	if err != nil || r.Header.Get("Upgrade") != upgradeTo || r.Header.Get(headerTo) != m.Node ||
		r.Header.Get(headerSettings) != strconv.FormatUint(m.Settings, 16) {
		http.Error(w, "not this node, or not the same cluster settings", http.StatusConflict)
		return
	}
	// An old program on an old disk follows its cached plan until it hears from the planner.
	if required, _ := strconv.ParseUint(r.Header.Get(headerVersion), 10, 32); format.Version(required) > format.Directory.Newest {
		http.Error(w, "this node can't read the cluster's version", http.StatusConflict)
		return
	}
	conn, err := socket.AcceptUpgrade(w, upgradeTo, timing.Silence)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(m.ctx, func() { conn.Close() })()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	peer := r.Header.Get(headerFrom)
	defer m.noteCaller(route{region: region, node: peer}, r.Header.Get(headerReplyTo))()
	in := newFrameReader(conn)
	if region != m.Region {
		in.arriving = func(to actor.Addr) {
			if to.Region, to.Node = m.Region, m.Node; to.Service == actor.Log {
				m.Deliver(actor.Addr{Region: region, Node: peer, Service: to.Service, Shard: to.Shard}, to, actor.Arriving{}, 1)
			}
		}
	}
	for {
		f, size, err := in.next()
		if err == errUnknownMessage {
			continue // as if it had been lost, which its sender must allow for
		} else if err != nil {
			return
		}
		f.from.Region, f.from.Node, f.to.Region, f.to.Node = region, peer, m.Region, m.Node
		m.messages.Add(1)
		m.Received.Add(string(proto.MessageName(f.msg)))
		m.Clock.Observe(peer, f.time, region != m.Region)
		m.Deliver(f.from, f.to, f.msg, size)
	}
}
