package cli

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func TestGiveUpAsksTheRegionThatItGivesUp(t *testing.T) {
	for gaveUp, want := range map[bool]string{false: "west is not dead", true: "region rebuild east"} {
		west := httptest.NewServer(connect.NewUnaryHandlerSimple(apiv1connect.AdminGetStatusProcedure,
			func(context.Context, *apiv1.GetStatusRequest) (*apiv1.Status, error) {
				return &apiv1.Status{Shards: []*apiv1.ShardStatus{{}, {TwinGivenUp: gaveUp}}}, nil
			}))
		cluster := operator.Cluster{event.West: {URLs: []string{west.URL}}}
		if err := checkDead(t.Context(), cluster, event.West); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		west.Close()
		if err := checkDead(t.Context(), cluster, event.West); err != nil {
			t.Errorf("of a dead region: %v", err)
		}
	}
}
