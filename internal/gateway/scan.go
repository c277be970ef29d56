package gateway

import (
	"cmp"
	"context"
	"strconv"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	defaultScanRows, maxScanRows = 1000, 20_000
	bytesPerRow                  = 1 << 10
)

// scanRange has a page read by one of the range's replicas.
func (g *Gateway) scanRange(ctx context.Context, req *apiv1.ScanRangeRequest) (*apiv1.ScanRangeResponse, error) {
	_, _, err := g.checkScan(req)
	if err = cmp.Or(g.placed(), err); err != nil {
		return nil, err
	}
	client := transport.VisitOf(ctx).Client
	type page = *apiv1.ScanRangeResponse
	var found page
	s := search[*apiv1.ScanRangeRequest, page]{Questions: []*apiv1.ScanRangeRequest{req}, Hedge: timing.Silence, Patience: timing.SlowCall,
		Nodes: func(*apiv1.ScanRangeRequest) []*forward.Peer {
			return g.replicas(g.Region, event.Range(req.Range))
		},
		Ask: func(to *forward.Peer, _ []*apiv1.ScanRangeRequest, done func([]page, error)) {
			go func() {
				res, err := g.scanAt(client, to, req)
				done([]page{res}, err)
			}()
		},
		Settle: func(_ int, _ *forward.Peer, p *page) bool {
			found = *p
			return true
		}}
	if run(ctx, g, &s); found == nil {
		return nil, refusal.New(refusal.Unavailable, "no replica of range %d answered in time: try again", req.Range)
	}
	// Most pages are far short of their limit, and the replica's few slots bound those still being made.
	return found, transport.VisitOf(ctx).Hold(len(found.Rows) * bytesPerRow)
}

func (g *Gateway) checkScan(req *apiv1.ScanRangeRequest) (after event.Cell, limit int, err error) {
	if int64(req.Range) >= int64(g.Cluster.Ranges) {
		return 0, 0, schema.Invalid("range", "this cluster has the ranges 0 to %d", g.Cluster.Ranges-1)
	}
	if req.After != "" {
		base := 16
		if len(req.After) > 16 { // no cell has so many digits in hex, or so few in decimal
			base = 10
		}
		raw, err := strconv.ParseUint(req.After, base, 64)
		after = event.Cell(raw)
		if cell, _ := event.SplitKey(after); err != nil || !cell.For(0).Valid() {
			return 0, 0, schema.Invalid("after", "give the cell of the previous page's last row")
		}
	}
	return after, int(min(cmp.Or(req.Limit, defaultScanRows), maxScanRows)), nil
}

func (g *Gateway) scanAt(client admission.Client, node *forward.Peer, req *apiv1.ScanRangeRequest) (*apiv1.ScanRangeResponse, error) {
	if node != g.peers.Self {
		if refused := node.Reserve(client); refused != nil {
			return nil, refused
		}
		defer node.Release(client)
		return forward.Call(node, timing.SlowCall, req, node.Relay.Scan)
	}
	after, limit, err := g.checkScan(req)
	if err != nil {
		return nil, err
	}
	permit, refused := g.Admission.Background.Join(client, admission.Read)
	if refused != nil {
		return nil, refused
	}
	defer permit.End()
	page, err := g.State.Scan(event.Range(req.Range), after, limit)
	if err != nil {
		return nil, err
	}
	res := &apiv1.ScanRangeResponse{Watermarks: fillWatermarks(&apiv1.Watermarks{}, page.Watermarks), ReadThroughMs: int64(page.ReadThrough)}
	for i := range page.Rows {
		row := &page.Rows[i]
		out := &apiv1.ScanRangeResponse_Row{Cell: uint64(row.Cell)}
		if _, signal := event.SplitKey(row.Cell); signal == 0 {
			out.Shards = new(shardsMessage).fill(&row.Shards)
		} else if req.Signals {
			out.Signal = signalTotals(row.Shards.OfSignal())
		} else {
			break
		}
		res.Rows = append(res.Rows, out)
	}
	return res, nil
}
