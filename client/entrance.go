package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An entrance is a configured URL as a way into one region, for when the advertised
// addresses can't be reached. It may be a port forward, or a load balancer before the
// nodes of either region, so its path names the region and it needs only HTTP/1.1.

// openEntrances gives r its entrances, first the one at seed. In a cut, each URL may lead to only one region, so none is left out but for
// those that the routes name anyway. onlyWay says that no advertised address has answered lately.
func (c *Client) openEntrances(r *region, routes *apiv1.Routes, seed string, onlyWay bool) {
	r.entrancesFirst = onlyWay && advertisedIn(routes, seed) == ""
	direct := false
	for _, given := range slices.Concat([]string{seed}, c.cfg.URLs) {
		given = strings.TrimSuffix(given, "/")
		switch in := advertisedIn(routes, given); {
		case in == r.name && !direct:
			direct = true
			r.entrances = append(r.entrances, c.nodeAt(given, r.name))
		case in == "", in != r.name && c.cfg.Pinned && given == seed: // a Client that isn't pinned does better to use the seed's own region
			r.entrances = append(r.entrances, c.nodeAt(apiv1.RegionURL(given, r.name), r.name))
		}
	}
}

// advertisedIn returns the region of the node at url, or "" if no node advertises it.
func advertisedIn(routes *apiv1.Routes, url string) string {
	for _, r := range routes.Regions {
		if slices.ContainsFunc(r.Nodes, func(n *apiv1.Routes_Node) bool { return n.Url == url }) {
			return r.Name
		}
	}
	return ""
}

// streamLines is stream over REST, whose empty lines show life through any proxy, as HTTP/2's pings can't.
func (c *Client) streamLines(ctx context.Context, n *node, req *apiv1.WatchMultipliersRequest, into chan<- *apiv1.Multiplier) (heard bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(timing.Stuck, cancel)
	defer silence.Stop()
	request, err := watchRequest(ctx, n.url, req)
	if err != nil {
		return false, err
	}
	request.Header.Set("Twinsurge-Keep-Alive", "true")
	response, err := n.pool.HTTP.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if refused := bareRefusal(n, response); refused != nil {
		return false, refused
	}
	if response.StatusCode != http.StatusOK {
		return false, restError(response)
	}
	lines := bufio.NewScanner(response.Body)
	for ; lines.Scan(); silence.Reset(timing.Stuck) {
		silence.Stop() // a slow caller is no silent node
		heard = true
		line := bytes.TrimSpace(lines.Bytes())
		if len(line) == 0 {
			continue
		}
		m := new(apiv1.Multiplier)
		if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(line, m); err != nil {
			return heard, err
		}
		select {
		case into <- m:
		case <-ctx.Done():
			return heard, ctx.Err()
		}
	}
	return heard, errors.Join(lines.Err(), io.EOF)
}

// watchRequest puts many areas in a body, since proxies refuse a long URL.
func watchRequest(ctx context.Context, base string, req *apiv1.WatchMultipliersRequest) (*http.Request, error) {
	const path, longestQuery = "/v1/multipliers:watch", 4 << 10
	if query := (url.Values{"zone": {req.Zone}, "area": req.Area, "product": {req.Product}}).Encode(); len(query) <= longestQuery {
		return http.NewRequestWithContext(ctx, http.MethodGet, base+path+"?"+query, nil)
	}
	body, err := protojson.Marshal(req)
	if err != nil {
		return nil, &Error{Reason: Invalid, Message: err.Error()}
	}
	return http.NewRequestWithContext(ctx, http.MethodPost, base+path, bytes.NewReader(body))
}

// restError returns a refusal over REST in the form that errorFrom reads.
func restError(response *http.Response) error {
	body := struct{ Message string }{response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&body) // a proxy's page leaves the status
	if response.StatusCode == http.StatusNotFound {
		return connect.NewError(connect.CodeUnimplemented, errors.New(body.Message))
	}
	err := connect.NewError(connect.CodeUnavailable, errors.New(body.Message))
	for _, name := range []string{"Twinsurge-Reason", "Retry-After"} {
		err.Meta().Set(name, response.Header.Get(name))
	}
	return err
}
