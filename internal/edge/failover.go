package edge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// errand says for whom a request is made, and where it may go. It travels in the request's context.
type errand struct {
	authorization string
	address       admission.Client // empty for a call that callers share, or the edge's own
	preferred     []*node
	// repeatable says that the request may be made twice. Any other goes to a second node only if it can't have reached the first.
	repeatable bool
	// lost, unless nil, is set once a node that may have had the request has failed to answer.
	lost *atomic.Bool
	// passedThrough says that the headers are the caller's own.
	passedThrough bool
}

type errandKey struct{}

func (e errand) in(ctx context.Context) context.Context {
	return context.WithValue(ctx, errandKey{}, e)
}

func errandOf(r *http.Request) errand {
	e, _ := r.Context().Value(errandKey{}).(errand)
	return e
}

var errFrozen = errors.New("it has stopped answering")

// RoundTrip takes a request to a node of the region. Its error is a refusal that says whether a node may have acted.
func (ns *nodes) RoundTrip(r *http.Request) (*http.Response, error) {
	e := errandOf(r)
	repeatable := e.repeatable && (r.Body == nil || r.GetBody != nil)
	candidates := ns.candidates(e.preferred)
	var failure error
	for i, n := range candidates {
		answer, reached, err := ns.try(n, r)
		if err == nil && repeatable && e.lost == nil && i < len(candidates)-1 && starting(answer) {
			discard(answer)
			continue
		}
		if err != nil && reached && e.lost != nil {
			e.lost.Store(true)
		}
		if err == nil || r.Context().Err() != nil {
			return answer, err
		}
		n.Doubt()
		failure = fmt.Errorf("%s: %w", n.url, err)
		if reached && !repeatable {
			return nil, refusal.New(refusal.Unavailable, "the edge lost its node (%v), so the call may or may not have taken effect: check, or make it again", failure)
		}
	}
	return nil, refusal.New(refusal.Unavailable, "the edge can reach no node of %v (%v): try again, or go to the other region", ns.Region, failure)
}

// starting reports whether a node has sent a reader to the others while it loads its ranges.
func starting(answer *http.Response) bool {
	return answer.StatusCode == http.StatusServiceUnavailable && answer.Header.Get("Retry-After") != ""
}

// try makes one attempt, and reports whether any of the request may have reached the node.
func (ns *nodes) try(n *node, r *http.Request) (_ *http.Response, reached bool, err error) {
	ctx, cancel := context.WithCancelCause(r.Context()) // the answer's body needs it, so after a success it ends with the request's
	var connected atomic.Bool
	out := r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}))
	if r.GetBody != nil {
		if out.Body, err = r.GetBody(); err != nil {
			cancel(err)
			return nil, false, err
		}
	} else if r.Body != nil {
		out.Body = unclosedBody{r.Body, &connected}
	}
	defer n.cancelIfFrozen(cancel)()
	answer, err := ns.ask(n, out)
	if err != nil {
		cancel(err)
		return nil, connected.Load(), err
	}
	n.Heard()
	return answer, true, nil
}

// unclosedBody stays open when a dial fails, so that the next node can have it.
type unclosedBody struct {
	io.ReadCloser
	connected *atomic.Bool
}

func (b unclosedBody) Close() error {
	if !b.connected.Load() {
		return nil
	}
	return b.ReadCloser.Close()
}

// cancelIfFrozen probes the node for as long as a call has no answer, and cancels the call once a
// probe fails. A time limit would not do, as some calls take minutes by design.
func (n *node) cancelIfFrozen(cancel context.CancelCauseFunc) (answered func()) {
	var done atomic.Bool
	var check func()
	check = func() {
		switch {
		case done.Load():
		case !n.Reachable():
			cancel(errFrozen)
		default:
			n.Doubt()
			time.AfterFunc(timing.Poll, check)
		}
	}
	first := time.AfterFunc(timing.Poll, check)
	return func() {
		done.Store(true)
		first.Stop()
	}
}

// ask sends a request to one node. It names the cluster and the region, since a dead node's
// address may have gone to a node of another, which must not act on the request.
func (ns *nodes) ask(n *node, r *http.Request) (*http.Response, error) {
	base, err := url.Parse(n.url)
	if err != nil {
		return nil, err
	}
	e, out := errandOf(r), r.Clone(r.Context())
	out.Host = ""
	out.URL.Scheme = base.Scheme
	out.URL.Host = base.Host
	prefix, regionChosen := base.Path, strings.HasPrefix(r.URL.Path, apiv1.RegionURL("", ""))
	if !regionChosen {
		out.Header.Set(apiv1.RegionHeader, ns.Region.String())
		if n.entrance {
			prefix = apiv1.RegionURL(prefix, ns.Region.String())
		}
	}
	out.URL.Path = prefix + out.URL.Path
	if out.URL.RawPath != "" {
		out.URL.RawPath = prefix + out.URL.RawPath
	}
	version := format.Base
	if e.passedThrough { // naming the cluster must not let an old program pass for a newer one
		version = transport.LibraryVersion(r.Header)
	}
	out.Header.Set(apiv1.ClientVersionHeader, strconv.Itoa(int(version)))
	out.Header.Set(apiv1.ClusterHeader, ns.Cluster)
	if e.authorization != "" {
		out.Header.Set("Authorization", e.authorization)
	}
	ns.vouch(n, out, e.address)

	via := ns.plain
	if transport.IsGRPC(r) {
		via = ns.grpc
	}
	answer, err := via.RoundTrip(out)
	if err != nil {
		return nil, err
	}
	if err := ns.checkSigner(answer, regionChosen); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// checkSigner fails unless the answer is from the edge's cluster, and from its region if the caller has named none.
func (ns *nodes) checkSigner(answer *http.Response, regionChosen bool) error {
	cluster, region := answer.Header.Get(apiv1.ClusterHeader), answer.Header.Get(apiv1.RegionHeader)
	switch {
	case cluster == "" && answer.StatusCode >= http.StatusInternalServerError:
		return fmt.Errorf("it answered %s", answer.Status)
	case cluster != "" && cluster != ns.Cluster:
		return fmt.Errorf("the node at this address is of cluster %.40q", cluster)
	case region != "" && region != ns.Region.String() && !regionChosen:
		return fmt.Errorf("the node at this address is in %.40q", region)
	}
	return nil
}

// discard reads a short answer to its end, so that its connection can be used again.
func discard(answer *http.Response) {
	io.CopyN(io.Discard, answer.Body, 4<<10)
	answer.Body.Close()
}
