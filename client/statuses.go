package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// statusReasons covers the refusals that carry no reason, such as a proxy's. Any other from 300 to 499 is Rejected.
var statusReasons = map[int]Reason{
	http.StatusUnauthorized:                Unauthenticated,
	http.StatusForbidden:                   Forbidden,
	http.StatusRequestTimeout:              Unavailable,
	http.StatusRequestEntityTooLarge:       TooLarge,
	http.StatusRequestURITooLong:           TooLarge,
	http.StatusMisdirectedRequest:          Unavailable,
	http.StatusTooManyRequests:             Overloaded,
	http.StatusRequestHeaderFieldsTooLarge: TooLarge,
}

// bareRefusal returns nil unless an answer is such a refusal.
func bareRefusal(n *node, answer *http.Response) *Error {
	if answer.StatusCode < 300 || answer.StatusCode > 499 || answer.Header.Get("Twinsurge-Reason") != "" {
		return nil
	}
	reason, listed := statusReasons[answer.StatusCode]
	message := fmt.Sprintf("%s answers %s", n.url, answer.Status)
	if answer.StatusCode == http.StatusNotFound && n.proxied { // a path that leads nowhere says nothing of the request
		reason = Unavailable
	} else if !listed {
		reason = Rejected
		message += ", as no node would: check the address, and any proxy there"
	}
	return &Error{Reason: reason, Message: message, Node: n.url, RetryAfter: retryAfter(answer.Header), silent: reason == Unavailable || reason == Rejected}
}

// statusReader makes errors of such refusals. Connect would drop their headers, and give one code to several statuses.
type statusReader struct {
	transport
	node *node
}

func (s statusReader) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s.transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if refused := bareRefusal(s.node, answer); refused != nil {
		answer.Body.Close()
		return nil, refused
	}
	return answer, nil
}

// asSilence returns a rejection as a dead node's silence. Any program may have taken that node's address.
func (e Error) asSilence() *Error {
	e.Reason = Unavailable
	e.RetryAfter = 0
	return &e
}

// streamFailed is node.failed for a stream, which asks one node at a time. Its rejection
// stands only if the address does lead to the cluster, or if no other does.
func (c *Client) streamFailed(ctx context.Context, n *node, err error) *Error {
	failure := n.failed(err)
	if failure.Reason != Rejected {
		return failure
	}
	limited, cancel := context.WithTimeout(ctx, max(time.Second, c.cfg.Patience))
	defer cancel()
	if _, err := c.routesOf(limited, n, &apiv1.GetRoutesRequest{}); err == nil || ReasonOf(c.learnRoutes(ctx)) == Rejected {
		return failure
	}
	return failure.asSilence()
}
