package chaos

import (
	"context"
	"log/slog"
	"net"

	"github.com/twinsurge/twinsurge/internal/edge"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// startEdges runs an edge for each region in this process, until ctx ends. The load and the judge take each for one more node, which no fault hits.
func (r *run) startEdges(ctx context.Context, cluster *local.Cluster) (edges []load.Node, _ error) {
	for region := range event.Region(2) {
		name := region.String() + "-edge"
		e, err := edge.New(ctx, edge.Config{Name: name, Cluster: r.clusterName, Region: region, URLs: cluster.URLs(region.String()), Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return nil, err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		go e.Serve(ctx, listener, nil)
		edges = append(edges, load.Node{Name: name, URL: "http://" + listener.Addr().String(), Region: int(region)})
	}
	return edges, nil
}
