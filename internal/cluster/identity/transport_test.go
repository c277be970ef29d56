package identity

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// A stale name leads first to one server, and after that to the node "b".
func TestAConnectionToAnotherNodeIsNotKept(t *testing.T) {
	var served atomic.Int64
	node := func(name string) http.Handler {
		return guarding(Badge{Node: name, Cluster: 1}).Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			served.Add(1)
			io.WriteString(w, name)
		}))
	}
	caller := guarding(Badge{Node: "a", Cluster: 1})
	named := func(next http.RoundTripper) http.RoundTripper { return caller.TransportTo("b", next) }
	for name, c := range map[string]struct {
		first     http.Handler
		transport func(http.RoundTripper) http.RoundTripper
		want      string // the first answer, or its error
		served    int64
	}{
		"another node":    {node("c"), named, "the address of b leads to c", 0},
		"another program": {http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), named, "a peer names no cluster, but a is of cluster 0000000000000001", 0},
		"a search":        {node("c"), func(next http.RoundTripper) http.RoundTripper { return caller.TransportExpecting([]string{"b"}, next) }, "c", 1},
	} {
		t.Run(name, func(t *testing.T) {
			served.Store(0)
			wrong, right := httptest.NewServer(c.first), httptest.NewServer(node("b"))
			defer wrong.Close()
			defer right.Close()
			var dials atomic.Int64
			client := &http.Client{Transport: c.transport(&http.Transport{DialContext: func(_ context.Context, network, _ string) (net.Conn, error) {
				if dials.Add(1) == 1 {
					return net.Dial(network, wrong.Listener.Addr().String())
				}
				return net.Dial(network, right.Listener.Addr().String())
			}})}
			ask := func() string {
				answer, err := client.Get("http://b.test/")
				if err != nil {
					return errors.Unwrap(err).Error()
				}
				defer answer.Body.Close()
				text, _ := io.ReadAll(answer.Body)
				return string(text)
			}
			if got := ask(); got != c.want || served.Load() != c.served {
				t.Errorf("the first call got %q, and was served %d times", got, served.Load())
			}
			if second, third := ask(), ask(); second != "b" || third != "b" || dials.Load() != 2 {
				t.Errorf("later calls got %q and %q, after %d dials", second, third, dials.Load())
			}
		})
	}
}
