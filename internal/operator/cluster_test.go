package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

type changingRoutes struct {
	fakeRegion
	routes atomic.Pointer[apiv1.Routes]
}

func (c *changingRoutes) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	return connect.NewResponse(c.routes.Load()), nil
}

func TestATwinThatAppearsLaterIsFound(t *testing.T) {
	n, mux := new(changingRoutes), http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(n))
	mux.Handle(apiv1connect.NewSurgeHandler(n))
	server := httptest.NewServer(mux)
	defer server.Close()
	nodes := []*apiv1.Routes_Node{{Url: server.URL}}
	n.routes.Store(&apiv1.Routes{Regions: []*apiv1.Routes_Region{{Name: "east", Nodes: nodes}}})
	c, err := Discover(t.Context(), []string{server.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	n.routes.Store(&apiv1.Routes{Regions: []*apiv1.Routes_Region{{Name: "east", Nodes: nodes}, {Name: "west", Nodes: nodes}}})
	if statuses, err := c.Statuses(t.Context()); err != nil || statuses[event.West].Verdict == Unavailable {
		t.Fatal(statuses, err)
	}
}

func TestALostTunnelIsNoLostRegion(t *testing.T) {
	n, mux := new(changingRoutes), http.NewServeMux()
	mux.Handle(apiv1connect.NewSurgeHandler(n))
	tunnel := httptest.NewServer(mux)
	nodes := []*apiv1.Routes_Node{{Url: tunnel.URL + "/advertised"}}
	n.routes.Store(&apiv1.Routes{Regions: []*apiv1.Routes_Region{{Name: "east", Nodes: nodes}, {Name: "west", Nodes: nodes}}})
	c, err := Discover(t.Context(), []string{tunnel.URL}, nil)
	tunnel.Close()
	if err != nil {
		t.Fatal(err)
	}
	statuses, err := c.Statuses(t.Context())
	for _, s := range statuses {
		if err != nil || s.Verdict != "unknown" || strings.Contains(s.String(), "takeover") {
			t.Error(s, err)
		}
	}
}
