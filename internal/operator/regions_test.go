package operator

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// survivor leads log shard 0, and has no replica of shard 1, so no order is ever finished.
type survivor struct {
	apiv1connect.UnimplementedAdminHandler
}

func (survivor) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	return connect.NewResponse(&apiv1.Status{Shards: []*apiv1.ShardStatus{{Role: "leader"}, {Shard: 1}}}), nil
}

func (survivor) AbandonReplicas(context.Context, *connect.Request[apiv1.AbandonReplicasRequest]) (*connect.Response[apiv1.AbandonReplicasResponse], error) {
	return nil, connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
}

func TestAnAbandonThatCannotFinishNamesTheLogsThatHaveNoLeader(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle(apiv1connect.NewAdminHandler(survivor{}))
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	err := Region{URLs: []string{server.URL}}.Abandon(ctx, &apiv1.AbandonReplicasRequest{Nodes: []string{"east-2"}}, func(string) { giveUp() })
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "log shards [1] have no leader") {
		t.Fatalf("got %v", err)
	}
}
