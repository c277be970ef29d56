// Package forward is how a gateway reaches other nodes: which node to ask about each shard and range, the connections
// to each, the calls that requests share, and their encoding. It knows nothing of clients' connections or protocols.
package forward

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Config is what Peers need from their gateway.
type Config struct {
	Region  event.Region
	Node    string
	Cluster *settings.Cluster
	Life    context.Context // its end stops the probes, and closes express connections

	// Credentials secure the connections to other nodes, unless nil.
	Credentials *security.Credentials
	// Dial opens those connections. It may be nil.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Guard wraps their transports, so that only the named node of this cluster takes a call, or any
	// node of it if the name is empty. It may be nil.
	Guard func(node string, t http.RoundTripper) http.RoundTripper

	// AppendHere gives parts to this node's own logs, without blocking.
	AppendHere func(parts []Part, done func([]Receipt))
}

// Peers is the nodes of both regions as one of them sees them: which to ask about each shard and range, and the calls to each.
type Peers struct {
	Config
	// Self stands for this node in a Choice. It has no connections, so only AskAppend may be given it.
	Self *Peer
	// Writers counts the requests that this node is storing.
	Writers writers
	// Overload is what other nodes have said of theirs, when asked for prices.
	Overload overloadNews

	routing atomic.Pointer[routing] // nil until the first view
	viewing sync.Mutex              // orders calls to SetView
}

// NewPeers returns Peers that know no other node until they are given a view.
func NewPeers(c Config) *Peers {
	ps := &Peers{Config: c, Self: &Peer{name: c.Node, Region: c.Region, cluster: c.Cluster}}
	ps.Self.appends.deliver = ps.deliverHere
	return ps
}
