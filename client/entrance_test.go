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

func TestAnAddressThatLacksTheRegionsPathRefusesNoEvent(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f, mux := newFakeCluster(), http.NewServeMux()
	mux.Handle("/", f.regions[0][0].server.Config.Handler)
	mux.HandleFunc("/regions/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Twinsurge-Reason", "invalid")
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusNotFound)
		w.Write([]byte(`{"reason": "invalid", "message": "there is no such call"}`))
	})
	seed := httptest.NewServer(mux)
	defer seed.Close()
	c := must(client.Dial(ctx, client.Config{URLs: []string{seed.URL}}))
	defer c.Close()
	if _, err := c.Send(ctx, client.Batch{Source: "s", Events: someEvents(1)}); err != nil || f.stored() != 1 {
		t.Error(f.stored(), err)
	}
}

func TestInACutEachRegionIsReachedThroughItsOwnAddress(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := newFakeCluster()
	f.onlyHTTP.Store(true)
	var urls []string
	for r, region := range []string{"east", "west"} {
		node, mux := f.regions[r][0].server.Config.Handler, http.NewServeMux()
		mux.Handle("/", node)
		mux.Handle("/regions/"+region+"/", http.StripPrefix("/regions/"+region, node))
		mux.HandleFunc("/regions/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
		balancer := httptest.NewServer(mux)
		defer balancer.Close()
		urls = append(urls, balancer.URL)
		f.each(r, (*fakeNode).kill)
	}
	c := must(client.Dial(ctx, client.Config{URLs: urls, Region: "west", Pinned: true}))
	defer c.Close()
	if ack, err := c.Send(ctx, client.Batch{Source: "s", Events: someEvents(1)}); err != nil || ack.Region != "west" {
		t.Error(ack, err)
	}
}

func TestAGivenNodeThatFailsProbesIsReadAgainOnceItGivesRoutes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := newFakeCluster()
	f.onlyHTTP.Store(true)
	f.each(0, (*fakeNode).kill)
	f.each(1, (*fakeNode).kill)
	node := f.regions[0][0].server.Config.Handler
	var down atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() || r.URL.Path == "/healthz" {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			node.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	f.each(0, func(n *fakeNode) { n.server = proxy })
	c := must(client.Dial(ctx, client.Config{URLs: []string{proxy.URL}, Pinned: true}))
	defer c.Close()
	down.Store(true)
	brief, end := context.WithTimeout(ctx, 100*time.Millisecond)
	defer end()
	c.Cell(brief, someCell, client.ReadOptions{})
	down.Store(false)
	if _, err := c.Cell(ctx, someCell, client.ReadOptions{}); err != nil {
		t.Error(err)
	}
}

// GATE-1056.
func TestALoadBalancerThatRefusesProbesIsReadAgainAfterItFails(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := newFakeCluster()
	f.onlyHTTP.Store(true)
	f.each(0, (*fakeNode).kill)
	f.each(1, (*fakeNode).kill)
	var down atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path = strings.TrimPrefix(r.URL.Path, "/regions/east"); {
		case r.URL.Path == "/healthz":
			w.WriteHeader(http.StatusNotFound)
		case down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path != "/v1/routes": // the fake has no REST
			f.regions[0][0].server.Config.Handler.ServeHTTP(w, r)
		}
	}))
	defer balancer.Close()
	c := must(client.Dial(ctx, client.Config{URLs: []string{balancer.URL}, Pinned: true}))
	defer c.Close()
	down.Store(true)
	brief, end := context.WithTimeout(ctx, 300*time.Millisecond)
	defer end()
	c.Cell(brief, someCell, client.ReadOptions{})
	down.Store(false)
	if _, err := c.Cell(ctx, someCell, client.ReadOptions{}); err != nil {
		t.Error(err)
	}
}
