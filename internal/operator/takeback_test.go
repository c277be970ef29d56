package operator

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// sharers are two nodes with replicas of one added log, so that neither is done until both have had the order.
type sharers struct {
	*obedient
	ordered map[string]uint64
}

func (s sharers) TakeBack(_ context.Context, r *connect.Request[apiv1.TakeBackRequest]) (*connect.Response[apiv1.TakeBackResponse], error) {
	repeated := s.ordered[r.Msg.Node] == r.Msg.RequestId // another order begins anew
	s.ordered[r.Msg.Node] = r.Msg.RequestId
	response := &apiv1.TakeBackResponse{Done: repeated && len(s.ordered) == 2}
	if response.Done && r.Msg.Node == "first" {
		response.Untaken = 1
	}
	return connect.NewResponse(response), nil
}

// OP-2051
func TestTakingBackGoesOnToTheNextNodeWhileOneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodesByHost{"node": sharers{&obedient{status: new(apiv1.Status)}, map[string]uint64{}}}
		region := Region{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: nodes}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if keeping, err := TakeBack(ctx, []Keeper{{region, "first"}, {region, "second"}}, nil); err != nil || !slices.Equal(keeping, []string{"first"}) {
			t.Fatalf("got %v, %v", keeping, err)
		}
	})
}
