package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

func TestALoadBalancerIsUsedOnlyWhileTheNodesAreOutOfReach(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := newFakeCluster()
	f.onlyHTTP.Store(true)
	behind := httptest.NewServer(f.regions[0][0].server.Config.Handler)
	defer behind.Close()
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(behind.URL)))
	var carriedASend atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Send") {
			carriedASend.Store(true)
		}
		r.URL.Path = strings.TrimPrefix(r.URL.Path, "/regions/east")
		proxy.ServeHTTP(w, r)
	}))
	defer balancer.Close()
	c := must(client.Dial(ctx, client.Config{URLs: []string{balancer.URL}}))
	defer c.Close()
	balanced := func() bool {
		must(c.Send(ctx, client.Batch{Source: "s", Events: someEvents(1)}))
		return carriedASend.Swap(false)
	}
	for balanced() { // until ctx ends, which fails the send
	}
	f.each(0, (*fakeNode).kill)
	f.each(1, (*fakeNode).kill)
	if !balanced() {
		t.Error("a dead node took a write")
	}
}
