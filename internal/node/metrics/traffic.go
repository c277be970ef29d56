package metrics

import (
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

// Traffic is what a node has exchanged since it started.
type Traffic struct {
	Sent, Received             map[string]uint64 // the mesh's messages, by type
	PeerCalls                  map[string]uint64 // by method
	ClientPackets, PeerPackets socket.Packets
}

func (s scrape) traffic(t Traffic) {
	for direction, counts := range map[string]map[string]uint64{"sent": t.Sent, "received": t.Received} {
		for kind, n := range counts {
			s.by("direction", direction).by("kind", strings.TrimPrefix(kind, "twinsurge.")).counter("messages_total", "One-way messages exchanged with other nodes.", n)
		}
	}
	for method, n := range t.PeerCalls {
		s.by("method", method).counter("peer_calls_total", "Calls from other nodes, such as forwarded requests and reports.", n)
	}
	const help = "TCP segments exchanged with clients or with peers, bare acknowledgements included and etcd's left out. 0 outside Linux."
	for with, packets := range map[string]socket.Packets{"clients": t.ClientPackets, "peers": t.PeerPackets} {
		s.by("with", with).by("direction", "sent").counter("packets_total", help, packets.Sent)
		s.by("with", with).by("direction", "received").counter("packets_total", help, packets.Received)
	}
}
