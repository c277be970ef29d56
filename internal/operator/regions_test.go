package operator

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/timing"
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

// nodesByHost answers calls without a socket, so that a test can run in simulated time.
type nodesByHost map[string]apiv1connect.AdminHandler

func (nodes nodesByHost) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := apiv1connect.NewAdminHandler(nodes[r.URL.Host])
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// obedient takes every order, unless it has an objection to a StartOver. It is in good health from one on.
type obedient struct {
	apiv1connect.UnimplementedAdminHandler
	status    *apiv1.Status
	objection string
}

func (o *obedient) GetStatus(context.Context, *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	return connect.NewResponse(o.status), nil
}

func (o *obedient) AbandonReplicas(context.Context, *connect.Request[apiv1.AbandonReplicasRequest]) (*connect.Response[apiv1.AbandonReplicasResponse], error) {
	return connect.NewResponse(&apiv1.AbandonReplicasResponse{}), nil
}

func (o *obedient) StartOver(context.Context, *connect.Request[apiv1.StartOverRequest]) (*connect.Response[apiv1.StartOverResponse], error) {
	if o.objection != "" {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(o.objection))
	}
	o.status = &apiv1.Status{Shards: []*apiv1.ShardStatus{{Role: "leader", Pairing: "paired"}}}
	return connect.NewResponse(&apiv1.StartOverResponse{}), nil
}

func dormantNode(awaited string) *obedient {
	return &obedient{status: &apiv1.Status{Partial: true, NeedsRebuild: awaited == apiv1.DormantRefused,
		Shards: []*apiv1.ShardStatus{{Role: "leader", Pairing: "paired", Dormant: awaited}}}}
}

func TestAnAbandonOutlastsTheMarksThoughTheSurvivorIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := Region{URLs: []string{"http://survivor"}, HTTP: &http.Client{Transport: nodesByHost{"survivor": dormantNode(apiv1.DormantRefused)}}}
		began := time.Now()
		err := region.Abandon(t.Context(), &apiv1.AbandonReplicasRequest{Nodes: []string{"east-2", "east-3"}}, nil)
		if took := time.Since(began); err != nil || took < timing.Lapse || took > timing.Lapse+time.Second {
			t.Fatalf("it ended after %v, with %v", took, err)
		}
	})
}

func TestARebuildGoesPastAnAbandonedNodeThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodesByHost{"abandoned": dormantNode(apiv1.DormantTwin), "survivor": dormantNode(apiv1.DormantRefused)}
		cluster := Cluster{{URLs: []string{"http://abandoned", "http://survivor"}, HTTP: &http.Client{Transport: nodes}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := cluster.Rebuild(ctx, event.East, 0, nil); err != nil {
			t.Fatal(err)
		}
	})
}

// reelected is obedient, but its log begins a new life between the first status and the order.
type reelected struct {
	*obedient
	refused bool
}

func (r *reelected) StartOver(ctx context.Context, request *connect.Request[apiv1.StartOverRequest]) (*connect.Response[apiv1.StartOverResponse], error) {
	if !r.refused {
		r.refused = true
		return nil, connect.NewError(connect.CodeAborted, errors.New(guard.MovedOn))
	}
	return r.obedient.StartOver(ctx, request)
}

func TestARebuildDecidesAnewOnceALogHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &reelected{obedient: dormantNode(apiv1.DormantRefused)}
		cluster := Cluster{{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: nodesByHost{"node": node}}}}
		if err := cluster.Rebuild(t.Context(), event.East, 0, nil); err != nil || node.status.NeedsRebuild {
			t.Fatalf("got %v, and the status %v", err, node.status)
		}
	})
}

// outlived is obedient, but its twin turns out to have lost data too.
type outlived struct{ *obedient }

func (o outlived) StartOver(context.Context, *connect.Request[apiv1.StartOverRequest]) (*connect.Response[apiv1.StartOverResponse], error) {
	o.status = &apiv1.Status{Shards: []*apiv1.ShardStatus{{Role: "leader", Pairing: "twin_lost"}}}
	return connect.NewResponse(&apiv1.StartOverResponse{}), nil
}

func TestARebuildThatFailsSaysWhetherItHasEmptiedTheRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Cluster{{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: nodesByHost{"node": outlived{dormantNode(apiv1.DormantRefused)}}}}}
		for _, want := range []string{"east has been emptied", "this would drop"} {
			if err := cluster.Rebuild(t.Context(), event.East, 0, nil); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

func TestARebuildThatMustWaitGivesTheSurvivorsReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		abandoned, survivor := dormantNode(apiv1.DormantTwin), dormantNode(apiv1.DormantRefused)
		abandoned.objection = "status doesn't say that this region needs a rebuild"
		survivor.objection = "start or add nodes first"
		survivor.status.Nodes = []*apiv1.NodeStatus{{Url: "http://abandoned"}, {Url: "http://survivor", Up: true}}
		nodes := nodesByHost{"abandoned": abandoned, "survivor": survivor}
		cluster := Cluster{{URLs: []string{"http://survivor", "http://abandoned"}, HTTP: &http.Client{Transport: nodes}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Millisecond)
		defer cancel()
		if err := cluster.Rebuild(ctx, event.East, 0, nil); err == nil || !strings.Contains(err.Error(), survivor.objection) {
			t.Fatalf("got %v", err)
		}
	})
}

// restarting refuses the second try of an abandon, as a replica does that has restarted since the first.
type restarting struct {
	*obedient
	tries int
}

func (n *restarting) AbandonReplicas(ctx context.Context, r *connect.Request[apiv1.AbandonReplicasRequest]) (*connect.Response[apiv1.AbandonReplicasResponse], error) {
	if n.tries++; n.tries == 2 {
		return nil, connect.NewError(connect.CodeAborted, errors.New("it did nothing"))
	}
	return n.obedient.AbandonReplicas(ctx, r)
}

// ORD-307 and ORD-402.
func TestAnAbandonThatHasBegunEndsAtARestartAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		survivor := &restarting{obedient: dormantNode(apiv1.DormantTwin)}
		region := Region{URLs: []string{"http://survivor"}, HTTP: &http.Client{Transport: nodesByHost{"survivor": survivor}}}
		err := region.Abandon(t.Context(), &apiv1.AbandonReplicasRequest{Nodes: []string{"east-3"}}, nil)
		if err == nil || !strings.Contains(err.Error(), "was begun") || survivor.tries != 2 {
			t.Fatalf("after %d tries: %v", survivor.tries, err)
		}
	})
}
