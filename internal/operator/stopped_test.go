package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

// witness is a node that leads log shard 0.
type witness struct {
	apiv1connect.UnimplementedAdminHandler
	apiv1connect.UnimplementedSurgeHandler
	name      string
	hearsTwin bool
	knows     string // the URL of a node in the east
}

func (w *witness) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	shard := &apiv1.ShardStatus{Role: "leader", ClosedMs: time.Now().UnixMilli()}
	if w.hearsTwin {
		shard.TwinClosedMs = shard.ClosedMs
	}
	return connect.NewResponse(&apiv1.Status{Node: w.name, Shards: []*apiv1.ShardStatus{shard}}), nil
}

func (w *witness) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	east := &apiv1.Routes_Region{Name: "east", Nodes: []*apiv1.Routes_Node{{Url: w.knows}}}
	return connect.NewResponse(&apiv1.Routes{Regions: []*apiv1.Routes_Region{east}}), nil
}

func (w *witness) serve(t *testing.T) string {
	mux := http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(w))
	mux.Handle(apiv1connect.NewSurgeHandler(w))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestALogThatRunsElsewhereIsNotTakenForStopped(t *testing.T) {
	const stale = "http://east-1.invalid"
	for name, c := range map[string]struct {
		twin   *witness
		seenBy string
	}{
		"the twin hears it":               {&witness{name: "west-1", hearsTwin: true, knows: stale}, "west-1"},
		"the twin is cut off, but knows":  {&witness{name: "west-1", knows: (&witness{name: "east-4"}).serve(t)}, "east-4"},
		"it has stopped":                  {&witness{name: "west-1", knows: stale}, ""},
		"there is nobody to ask about it": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := Cluster{{URLs: []string{stale}}}
			if c.twin != nil {
				cluster[event.West].URLs = []string{c.twin.serve(t)}
			}
			status := &apiv1.Status{Node: "east-1", Nodes: []*apiv1.NodeStatus{{Url: stale}}}
			answered, err := cluster.ConfirmStopped(t.Context(), event.East, status, []uint32{0})
			if answered != (c.twin != nil) || (err == nil) != (c.seenBy == "") || err != nil && !strings.Contains(err.Error(), c.seenBy) {
				t.Fatalf("got %v, %v", answered, err)
			}
		})
	}
}

func TestANodeThatAnswersIsNotTakenForGone(t *testing.T) {
	status := &apiv1.Status{Nodes: []*apiv1.NodeStatus{
		{Name: "listed", Up: true}, {Name: "busy", Url: new(witness).serve(t)}, {Name: "gone", Url: "http://127.0.0.1:1"}}}
	for _, n := range status.Nodes {
		if err := (Region{}).ConfirmSilent(t.Context(), status, []string{n.Name}); (err == nil) != (n.Name == "gone") {
			t.Errorf("%s: %v", n.Name, err)
		}
	}
}
