package caller

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"regexp"
)

// A node of version 4 neither refuses a call for another cluster nor signs its answers, but its routes say whose it is.
// So an unsigned answer counts only once those have been read, after each new connection to that host.

// forgettingHost returns a context in which a new connection ends what was known of a host.
func (c *Caller) forgettingHost(ctx context.Context, host string) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if !got.Reused {
			c.unsigned.Delete(host)
		}
	}})
}

// callPath matches what follows a node's base URL.
var callPath = regexp.MustCompile(`/(v1/|twinsurge\.|healthz|express).*`)

func (t transport) checkUnsigned(r *http.Request) error {
	if _, ours := t.unsigned.Load(r.URL.Host); ours || t.Cluster() == "" {
		return nil
	}
	cluster, err := t.clusterByRoutes(r.Context(), t.next, r.URL.Scheme+"://"+r.URL.Host+callPath.ReplaceAllString(r.URL.EscapedPath(), ""))
	if err != nil {
		return err
	}
	if !t.Join(cluster) {
		return fmt.Errorf("the node at this address is of cluster %s, not %s", cluster, t.Cluster())
	}
	if cluster != "" {
		t.unsigned.Store(r.URL.Host, true)
	}
	return nil
}

// clusterByRoutes returns "" if the address answers with no routes, or with those of version 3.
func (c *Caller) clusterByRoutes(ctx context.Context, via http.RoundTripper, base string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base+"/v1/routes", nil)
	if err != nil {
		return "", err
	}
	if c.authorization != "" {
		request.Header.Set("Authorization", c.authorization)
	}
	answer, err := via.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if answer.StatusCode >= 500 || answer.StatusCode == http.StatusTooManyRequests {
		return "", fmt.Errorf("it can't say whose node it is: %s", answer.Status)
	}
	text, err := io.ReadAll(io.LimitReader(answer.Body, 16<<20))
	var routes struct{ Cluster string }
	_ = json.Unmarshal(text, &routes) // a proxy's page names none
	return routes.Cluster, err
}
