package caller

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// ErrSilent is wrapped by the error of an Identify that too few addresses answered.
var ErrSilent = errors.New("no node answers")

// Identify learns the cluster from the addresses that a user gave, and fails if they disagree. After the first answer it waits
// for the others no longer than patience, or three times that while they are the more: a few may all have gone to another cluster.
// If the cluster was stated, it fails only if every address is another cluster's.
//
// One address of several may have gone to another cluster while the rest are down. So a caller with
// no name and no token, which any other cluster would refuse, needs two addresses to agree.
func (c *Caller) Identify(ctx context.Context, via http.RoundTripper, urls []string, patience time.Duration) error {
	stated := c.Cluster()
	urls = distinct(urls)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan address, len(urls))
	for _, url := range urls {
		go func() { answers <- c.lookUp(ctx, via, url) }()
	}
	var first, silent address
	var answered, named int
	for heard := range urls {
		if answered >= len(urls)-heard {
			defer time.AfterFunc(patience, cancel).Stop()
		}
		a := <-answers
		switch {
		case a.err != nil:
			silent = a
			continue
		case stated != "" && (a.cluster == stated || a.cluster == ""):
			return nil
		case first.cluster == "":
			first = a
		case stated == "" && a.cluster != "" && a.cluster != first.cluster:
			return fmt.Errorf("the addresses are of two clusters: %v, and %v; leave one out, or state the cluster", first, a)
		}
		if a.cluster != "" {
			named++
		}
		if answered++; answered == 1 {
			defer time.AfterFunc(3*patience, cancel).Stop()
		}
	}
	switch {
	case answered == 0:
		return fmt.Errorf("%w: %s: %w", ErrSilent, silent.url, silent.err)
	case stated != "" && silent.err == nil:
		return fmt.Errorf("no address is of cluster %s: %v", stated, first)
	case stated == "" && c.authorization == "" && len(urls) > 1 && named == 1:
		return fmt.Errorf("%w to confirm that %v; if that is the right cluster, name it with --cluster %s, or in the client's Config.Cluster",
			ErrSilent, first, first.cluster)
	}
	c.Join(first.cluster)
	return nil
}

// distinct drops repeated addresses, so that an address can't confirm itself.
func distinct(urls []string) []string {
	var trimmed []string
	for _, url := range urls {
		trimmed = append(trimmed, strings.TrimSuffix(url, "/"))
	}
	slices.Sort(trimmed)
	return slices.Compact(trimmed)
}

// address is what one has said of itself. A proxy's own answer names no cluster.
type address struct {
	url, cluster string
	err          error
}

func (a address) String() string { return fmt.Sprintf("%s is of cluster %s", a.url, a.cluster) }

func (c *Caller) lookUp(ctx context.Context, via http.RoundTripper, url string) address {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/healthz", nil)
	if err != nil {
		return address{url: url, err: err}
	}
	answer, err := via.RoundTrip(request)
	if err != nil {
		return address{url: url, err: err}
	}
	defer answer.Body.Close()
	io.CopyN(io.Discard, answer.Body, 1<<10) // so that a call can have the connection
	cluster := answer.Header.Get(apiv1.ClusterHeader)
	if cluster == "" && answer.StatusCode >= http.StatusInternalServerError {
		return address{url: url, err: fmt.Errorf("a proxy has no node behind it: status %d", answer.StatusCode)}
	}
	if cluster == "" && answer.StatusCode == http.StatusOK {
		cluster, err = c.clusterByRoutes(ctx, via, strings.TrimSuffix(url, "/"))
	}
	return address{url, cluster, err}
}
