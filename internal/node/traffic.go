package node

import (
	"net/http"
	"path"
	"strings"

	"github.com/twinsurge/twinsurge/internal/node/metrics"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/platform/tally"
)

// traffic counts what the node exchanges outside the mesh, and all of its packets.
type traffic struct {
	clients, peers socket.Meter
	peerCalls      tally.Tally
}

// countCalls counts other nodes' HTTP calls by their method.
func (t *traffic) countCalls(next http.Handler) http.Handler {
	const maxMethodBytes = 32
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if method := path.Base(r.URL.EscapedPath()); r.Method == http.MethodPost && len(method) <= maxMethodBytes {
			t.peerCalls.Add(strings.Clone(method))
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) countTraffic() metrics.Traffic {
	return metrics.Traffic{Sent: n.mesh.Sent.Counts(), Received: n.mesh.Received.Counts(), PeerCalls: n.traffic.peerCalls.Counts(),
		ClientPackets: n.traffic.clients.Packets(), PeerPackets: n.traffic.peers.Packets()}
}
