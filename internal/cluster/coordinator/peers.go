package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb/clusterpbconnect"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	maxMessageBytes = 16 << 20
	maxNodes        = 4096
	// maxCalls bounds the calls that one question to many nodes has in flight.
	maxCalls = 128
)

// options turn compression off: it would cost more CPU than the bytes do.
var options = connect.WithOptions(connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompressMinBytes(maxMessageBytes))

// node returns a client for one node. Any other node at that address refuses its calls.
func (c *Coordinator) node(name, addr string) clusterpbconnect.CoordinatorClient {
	return c.client(c.guard.TransportTo(name, c.cfg.PeerTransport), addr)
}

// peer returns a client for whichever node is at an address. That is for searches, which must work
// when the plans are out of date. If a plan has other nodes there, the connection is not kept.
func (c *Coordinator) peer(addr string) clusterpbconnect.CoordinatorClient {
	expected := c.local.latest().namesAt(addr)
	for _, m := range c.twin.latest().members() {
		if m.WANAddr == addr {
			expected = append(expected, m.Name)
		}
	}
	return c.client(c.guard.TransportExpecting(expected, c.cfg.PeerTransport), addr)
}

func (c *Coordinator) client(t http.RoundTripper, addr string) clusterpbconnect.CoordinatorClient {
	return clusterpbconnect.NewCoordinatorClient(&http.Client{Transport: t}, c.cfg.PeerScheme+"://"+addr, options)
}

func call[Request, Response any](ctx context.Context, timeout time.Duration,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// gather asks every target, and returns the results as they come. It stops
// early at one that is enough, if that is not nil.
func gather[Target, Result any](ctx context.Context, targets []Target, ask func(context.Context, Target) Result, enough func(Result) bool) []Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals, slots := make(chan Result, len(targets)), make(chan struct{}, maxCalls)
	for _, target := range targets {
		go func() {
			slots <- struct{}{}
			arrivals <- ask(ctx, target)
			<-slots
		}()
	}
	var results []Result
	for range targets {
		result := <-arrivals
		if results = append(results, result); enough != nil && enough(result) {
			break
		}
	}
	return results
}

// An answer is the outcome of a Hello.
type answer struct {
	*pb.HelloResponse // nil after an error
	addr              string
	err               error
}

// hello greets nodes, as the planner if that is not nil. The answers are in order of address.
func (c *Coordinator) hello(ctx context.Context, addrs []string, as *pb.Planner, enough func(answer) bool) []answer {
	local := c.local.latest()
	answers := gather(ctx, addrs, func(ctx context.Context, addr string) answer {
		request := &pb.HelloRequest{From: c.self, Planner: as, HasPlan: local.plan != nil}
		reply, err := call(ctx, timing.Silence, c.peer(addr).Hello, request)
		if refused(err) {
			c.compare(ctx, addr)
		}
		return answer{reply, addr, err}
	}, enough)
	slices.SortFunc(answers, func(a, b answer) int { return strings.Compare(a.addr, b.addr) })
	return answers
}

func (a answer) fromPlanner() bool { return a.GetPlanner() != nil && a.Planner.Name == a.Name }

// refusedByRegion means that a node with a plan found this one to be of the other region.
func (a answer) refusedByRegion() bool { return connect.CodeOf(a.err) == connect.CodePermissionDenied }

func (a answer) describeFailure() string {
	if stranger, ok := errors.AsType[*identity.StrangerError](a.err); ok {
		return fmt.Sprintf("%s (%v)", a.addr, stranger)
	} else if refused(a.err) {
		return fmt.Sprintf("%s (%v)", a.addr, a.err)
	}
	return a.addr
}

func refused(err error) bool {
	return connect.CodeOf(err) == connect.CodePermissionDenied || connect.CodeOf(err) == connect.CodeFailedPrecondition
}
