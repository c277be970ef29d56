package forward

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb/relaypbconnect"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
)

type pingable struct {
	relaypbconnect.UnimplementedRelayHandler
}

func (pingable) Ping(context.Context, *connect.Request[relaypb.PingRequest]) (*connect.Response[relaypb.PingResponse], error) {
	return connect.NewResponse(&relaypb.PingResponse{}), nil
}

func TestIdleConnectionsAreClosedOnlyOnceNewOnesCanBeOpened(t *testing.T) {
	_, handler := relaypbconnect.NewRelayHandler(pingable{})
	server := httptest.NewServer(http.StripPrefix(RelayPrefix(event.East), handler))
	defer server.Close()
	var refusing atomic.Bool
	d := dialer.New(dialer.Config{Logger: slog.New(slog.DiscardHandler), Connect: func(_ context.Context, network, addr string) (net.Conn, error) {
		if refusing.Load() {
			return nil, errors.New("no new connections")
		}
		return net.Dial(network, addr)
	}})
	var named string
	p := NewPeers(Config{Life: t.Context(), Dial: d.Dial, Guard: func(node string, next http.RoundTripper) http.RoundTripper {
		named = node
		return d.Transport(next)
	}}).newPeer(event.East, "b", server.Listener.Addr().String())
	p.Ping = nil // the test makes the probes itself
	call := func(via relaypbconnect.RelayClient) error {
		_, err := Call(p, time.Minute, &relaypb.PingRequest{}, via.Ping)
		return err
	}
	if err := call(p.Relay); err != nil || named != "b" {
		t.Fatalf("a call for %q: %v", named, err)
	}

	refusing.Store(true)
	for what, fail := range map[string]func() error{
		"probe":          func() error { return p.ping(t.Context()) },
		"new connection": func() error { return call(p.oneOff) },
	} {
		if fail() == nil {
			t.Fatalf("the %s succeeded", what)
		}
		if err := call(p.Relay); err != nil {
			t.Fatalf("a failed %s closed the connection that worked: %v", what, err)
		}
	}

	p.ping(t.Context())
	refusing.Store(false)
	if err := p.ping(t.Context()); err != nil {
		t.Fatal(err)
	}
	refusing.Store(true)
	if call(p.Relay) == nil {
		t.Error("a connection from before an outage was kept, though the outage may have killed it")
	}
}
