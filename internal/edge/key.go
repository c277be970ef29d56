package edge

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// keyLife is how long a node's key is used before it is fetched again. A node that restarts has a new one.
const keyLife = timing.Stuck

// edgeKey is the secret by which one node knows an edge. See transport.EdgeKeyPath.
type edgeKey struct {
	mu       sync.Mutex
	value    string
	fetched  time.Time
	fetching bool
}

// vouch tells a node which address a request has come from, in a cluster whose clients are known by their addresses.
func (ns *nodes) vouch(n *node, r *http.Request, from admission.Client) {
	r.Header.Del(transport.EdgeKeyHeader)
	r.Header.Del(transport.EdgeClientHeader)
	if from == "" {
		return
	}
	if key := ns.keyOf(n); key != "" {
		r.Header.Set(transport.EdgeKeyHeader, key)
		r.Header.Set(transport.EdgeClientHeader, string(from))
	}
}

// keyOf doesn't wait. Until it has the key, the node charges calls to the edge's own address.
func (ns *nodes) keyOf(n *node) string {
	if n.entrance || !strings.HasPrefix(n.url, "http:") {
		return ""
	}
	k := &n.key
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.fetching && time.Since(k.fetched) > keyLife {
		k.fetching = true
		go ns.renewKey(n)
	}
	return k.value
}

func (ns *nodes) renewKey(n *node) {
	value, err := ns.fetchKey(n)
	k := &n.key
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.value = value
	} else if k.fetched.IsZero() && ns.life.Err() == nil {
		ns.Logger.Warn("can't reach a node's peer port, so it will count all of this edge's callers as one client", "node", n.url, "error", err)
	}
	k.fetched = time.Now()
	k.fetching = false
}

func (ns *nodes) fetchKey(n *node) (string, error) {
	ctx, cancel := context.WithTimeout(ns.life, timing.Failover)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+transport.EdgeKeyPath, nil)
	if err != nil {
		return "", err
	}
	answer, err := (&http.Client{Transport: ns.plain}).Do(request)
	if err != nil {
		return "", err
	}
	defer discard(answer)
	if key := answer.Header.Get(transport.EdgeKeyHeader); key != "" {
		return key, nil
	}
	return "", fmt.Errorf("it answered %s, with no key", answer.Status)
}
