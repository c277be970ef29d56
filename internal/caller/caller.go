// Package caller makes the HTTP clients of the Go library and the commands.
//
// An address proves nothing, since a dead node's may go to any other program. So every request names its
// cluster, and its region where that matters, and an answer from any other counts as none.
package caller

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Caller is a token, and the one cluster that it talks to. It is safe for concurrent use.
type Caller struct {
	authorization string
	cluster       atomic.Pointer[string] // set once
	unsigned      sync.Map               // the hosts that sign no answer, but are known to be the cluster's
}

// New returns a Caller of the named cluster or, given no name, of the first that answers. The token may be empty.
func New(token, cluster string) (*Caller, error) {
	c := new(Caller)
	c.Join(cluster)
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff")) // as a file has it
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("the token has a space, a line break or a character that no token has: give just what 'twinsurge token' printed")
	}
	if token != "" {
		c.authorization = "Bearer " + token
	}
	return c, nil
}

// Cluster returns the cluster's name, or "" until that is known.
func (c *Caller) Cluster() string {
	if name := c.cluster.Load(); name != nil {
		return *name
	}
	return ""
}

// Join takes a cluster for the Caller's own, if it has none yet. It reports false if it has another.
func (c *Caller) Join(cluster string) bool {
	return cluster == "" || c.Cluster() == cluster || c.cluster.CompareAndSwap(nil, new(cluster)) || c.Cluster() == cluster
}

// Client returns one for either region. It follows no redirect, which would take the token along.
func (c *Caller) Client(next http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport{Caller: c, next: next},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// InRegion returns a copy of a client on whose calls only one region acts, or either if region is empty.
// A client that no Caller made, or nil, gets a Caller of its own.
func InRegion(client *http.Client, region string) *http.Client {
	copied := *cmp.Or(client, http.DefaultClient)
	t, ok := copied.Transport.(transport)
	if !ok {
		t = transport{Caller: new(Caller), next: copied.Transport}
	}
	t.region = region
	copied.Transport = t
	return &copied
}

var version = fmt.Sprint(format.Base)

type transport struct {
	*Caller
	region string
	next   http.RoundTripper // http.DefaultTransport if nil
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(t.forgettingHost(r.Context(), r.URL.Host))
	r.Header.Set(apiv1.ClientVersionHeader, version)
	for _, h := range [...][2]string{{"Authorization", t.authorization}, {apiv1.ClusterHeader, t.Cluster()}, {apiv1.RegionHeader, t.region}} {
		if h[1] != "" {
			r.Header.Set(h[0], h[1])
		}
	}
	if t.next == nil {
		t.next = http.DefaultTransport
	}
	answer, err := t.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := t.check(r, answer); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

func (t transport) check(r *http.Request, answer *http.Response) error {
	if answer.Header.Get(apiv1.ClusterHeader) == "" && (answer.StatusCode < 300 || answer.Header.Get("Twinsurge-Reason") != "") {
		return t.checkUnsigned(r)
	}
	if cluster := answer.Header.Get(apiv1.ClusterHeader); !t.Join(cluster) {
		return fmt.Errorf("the node at this address is of cluster %s, not %s", cluster, t.Cluster())
	}
	if answer.Header.Get("Twinsurge-Reason") == string(refusal.Misdirected) {
		return fmt.Errorf("the node at this address is in %s, not %s", answer.Header.Get(apiv1.RegionHeader), t.region)
	}
	return nil
}
