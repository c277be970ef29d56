package health

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
)

// checkUnreachable names the nodes that run, and that take no new connections.
func (a *assessment) checkUnreachable() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(a.Reports)), func(name string) bool { return a.Reports[name].GetUnreachable() == "" })
	if len(names) > 0 {
		a.add(degraded, fmt.Sprintf("running, but unreachable: %s (%s)", list(names), a.Reports[names[0]].Unreachable),
			"check its --advertise, its DNS record, its certificate and any firewall, and stop no other node meanwhile; the others lead and price in its place")
	}
}

// checkDials gives causes, and leaves the verdict to the checks that judge what follows from them.
func (a *assessment) checkDials() {
	if nodes, peers, last := a.dialFailures(func(f *pb.DialFailure) bool { return !f.OnlyLookup }); nodes != nil {
		a.add(notice, fmt.Sprintf("%s can't connect to %s; the last error from %s to %s: %s", list(nodes), list(peers), nodes[0], last.Peer, last.Error),
			"if that peer is running, check its advertised address, its DNS record, its certificate and any firewall")
	}
	if nodes, _, last := a.dialFailures((*pb.DialFailure).GetOnlyLookup); nodes != nil {
		a.add(notice, fmt.Sprintf("DNS lookups fail on %s, so peers are dialled at their last addresses: %s", list(nodes), last.Error),
			"mend the name servers or the record; until then, give no node a new IP address")
	}
}

// dialFailures returns the nodes that report a matching failure, the peers that those failures are
// about, and one failure of the first node.
func (a *assessment) dialFailures(match func(*pb.DialFailure) bool) (nodes, peers []string, example *pb.DialFailure) {
	for _, name := range slices.Sorted(maps.Keys(a.Reports)) {
		for _, f := range a.Reports[name].GetDialFailures() {
			if !match(f) {
				continue
			}
			nodes, peers = append(nodes, name), append(peers, f.Peer)
			if example == nil {
				example = f
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(nodes), slices.Compact(peers), example
}
