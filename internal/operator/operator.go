// Package operator carries out an operator's tasks against any cluster, through
// its public API alone. Each task is made of calls that are safe to repeat, so
// it rides out dead nodes, and can be interrupted and run again.
package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

const (
	pollInterval = 250 * time.Millisecond
	// A frozen node accepts connections and never answers.
	callTimeout = 5 * time.Second
)

// Progress is told, in words, what a task is waiting for: when that changes, and
// at most once a second. It may be nil.
type Progress func(waitingFor string)

// Poll calls check until it fails or has nothing left to wait for.
func Poll(ctx context.Context, progress Progress, check func() (waitingFor string, err error)) error {
	var last, said string
	var reported time.Time
	for {
		waitingFor, err := check()
		if waitingFor == "" && err == nil {
			return nil
		}
		if ctx.Err() != nil && last != "" {
			return fmt.Errorf("%w: %s", context.Cause(ctx), last)
		}
		if err != nil {
			return err
		}
		if progress != nil && waitingFor != said && time.Since(reported) >= time.Second {
			progress(waitingFor)
			said, reported = waitingFor, time.Now()
		}
		last = waitingFor
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", context.Cause(ctx), last)
		}
	}
}

// Ready returns nil if the node at url says that it is ready, and else why not.
func Ready(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(why)))
	}
	return nil
}

// Region is a way to reach one region.
type Region struct {
	URLs  []string     // any of its nodes
	HTTP  *http.Client // carries the credentials; http.DefaultClient if nil
	Local bool         // its nodes run on this machine

	// These lead to the region through the addresses that the operator gave, for when URLs can't be reached:
	// tunnels through those that no node advertises, and detours through nodes of the other region.
	tunnels, detours []string
}

// ways returns every URL, in the order to try them. Detours come early, since
// an operator who can't reach one node of a region often can't reach any.
func (r Region) ways() []string {
	first := min(1, len(r.URLs))
	return slices.Concat(r.tunnels, r.URLs[:first], r.detours, r.URLs[first:])
}

// rotated returns a way to the same nodes that asks the first of them last.
func (r Region) rotated() Region {
	first := min(1, len(r.URLs))
	r.URLs = slices.Concat(r.URLs[first:], r.URLs[:first])
	return r
}

// upIn leaves out the nodes that a status calls down. One that is only cut off would hide the others' reason for a refusal behind its own.
func (r Region) upIn(status *apiv1.Status) Region {
	r.URLs = slices.DeleteFunc(slices.Clone(r.URLs), func(url string) bool {
		return slices.ContainsFunc(status.Nodes, func(n *apiv1.NodeStatus) bool { return n.Url == url && !n.Up })
	})
	return r
}

// at returns a way to those URLs and no others.
func (r Region) at(urls ...string) Region { return Region{URLs: urls, HTTP: r.HTTP} }

// node is the API of one node.
type node struct {
	apiv1connect.AdminClient
	apiv1connect.SurgeClient
	apiv1connect.CatalogClient
}

func (r Region) node(url string) node {
	client := r.HTTP
	if client == nil {
		client = http.DefaultClient
	}
	return node{apiv1connect.NewAdminClient(client, url), apiv1connect.NewSurgeClient(client, url), apiv1connect.NewCatalogClient(client, url)}
}

// method is a call of the API, such as node.GetStatus.
type method[Request, Response any] func(node, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// ask tries one node after another, until one answers or gives a refusal that
// the others would give too. It turns to the next as soon as one is slow.
func ask[Request, Response any](ctx context.Context, r Region, call method[Request, Response], request *Request) (*Response, error) {
	return askWithin(ctx, callTimeout, r, call, request)
}

// askWithin is ask with another timeout for each node.
func askWithin[Request, Response any](ctx context.Context, timeout time.Duration, r Region, call method[Request, Response], request *Request) (*Response, error) {
	const patience = 500 * time.Millisecond
	type outcome struct {
		response *connect.Response[Response]
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ways := r.ways()
	outcomes := make(chan outcome, len(ways))
	err := errors.New("no address of this region is known")
	for asked, failed := 0, 0; failed < len(ways); {
		var slow <-chan time.Time
		if asked < len(ways) {
			go func(n node) {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				response, err := call(n, ctx, connect.NewRequest(request))
				outcomes <- outcome{response, err}
			}(r.node(ways[asked]))
			asked, slow = asked+1, time.After(patience)
		}
		select {
		case <-slow:
		case o := <-outcomes:
			if o.err == nil {
				return o.response.Msg, nil
			} else if final(o.err) && !unimplemented(o.err) {
				return nil, o.err
			}
			if failed == 0 || telling(o.err) >= telling(err) {
				err = o.err
			}
			failed++
		}
	}
	return nil, err
}

// telling ranks the failures of a call by how much each says of the region.
func telling(err error) int {
	switch {
	case unimplemented(err):
		return 0
	case unreached(err):
		return 2
	case connect.IsWireError(err):
		return 3
	}
	return 1
}

// unimplemented reports whether one way lacks a call. Another may have it, as during an upgrade.
func unimplemented(err error) bool { return connect.CodeOf(err) == connect.CodeUnimplemented }

// unreached reports whether a node of the other region has said that it can't reach the region either.
func unreached(err error) bool {
	answer, ok := errors.AsType[*connect.Error](err)
	return ok && answer.Meta().Get(apiv1.UnreachedHeader) != ""
}

// final reports whether asking again would get the same refusal.
func final(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeAborted,
		connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeUnimplemented:
		return true
	}
	return false
}

// Passing reports whether err is a failed call that may succeed later, as when nodes are starting.
func Passing(err error) bool {
	_, called := errors.AsType[*connect.Error](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return called && !untrusted && !final(err)
}

// setback turns a failed call into what a check gives to Poll.
func setback(err error) (waitingFor string, _ error) {
	if err == nil || final(err) {
		return "", err
	}
	return "trying again after: " + err.Error(), nil
}

// Status returns the region as one of its nodes sees it.
func (r Region) Status(ctx context.Context) (*apiv1.Status, error) {
	return ask(ctx, r, node.GetStatus, &apiv1.GetStatusRequest{})
}
