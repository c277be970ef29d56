package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// leaver is draining in plan 5, then has an earlier plan without itself, and then a later one.
type leaver struct {
	apiv1connect.UnimplementedAdminHandler
	asked atomic.Int32
}

func (l *leaver) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	status := &apiv1.Status{Node: "east-4", PlanVersion: 6}
	switch l.asked.Add(1) {
	case 1:
		status.PlanVersion, status.Nodes = 5, []*apiv1.NodeStatus{{Name: "east-4", Draining: true}}
	case 2:
		status.PlanVersion = 2
	}
	return connect.NewResponse(status), nil
}

func TestARemovalEndsOnTheWordOfTheNodeThatLeft(t *testing.T) {
	l, mux := new(leaver), http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(l))
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := (Region{URLs: []string{server.URL}}).RemoveNode(ctx, "east-4", nil); err != nil || l.asked.Load() < 3 {
		t.Errorf("it ended after %d answers: %v", l.asked.Load(), err)
	}
}
