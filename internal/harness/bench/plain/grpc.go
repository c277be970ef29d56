package plain

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// grpcNode calls grpc-go as its generated stubs do. Connect's client would share
// code with the server, and puts other frames on the wire than most services would.
type grpcNode struct {
	conn     *grpc.ClientConn
	err      error // why there is no conn
	token    string
	products event.Products
	signals  event.Signals
}

func dialGRPC(life context.Context, url string, cfg Config) grpcNode {
	scheme, address, _ := strings.Cut(url, "://")
	security := insecure.NewCredentials()
	if scheme == "https" {
		security = credentials.NewTLS(cfg.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security))
	if err == nil {
		context.AfterFunc(life, func() { conn.Close() })
	}
	return grpcNode{conn, err, cfg.Token, cfg.Products, cfg.Signals}
}

func (n grpcNode) withToken(ctx context.Context) context.Context {
	if n.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+n.token)
}

func (n grpcNode) call(ctx context.Context, procedure string, req, res any) error {
	if n.err != nil {
		return n.err
	}
	var trailer metadata.MD
	err := n.conn.Invoke(n.withToken(ctx), procedure, req, res, grpc.StaticMethod(), grpc.Trailer(&trailer))
	return explained(err, trailer)
}

// explained returns the refusal that a call or a stream ended with, or else err.
func explained(err error, trailer metadata.MD) error {
	reason := strings.Join(trailer.Get("Twinsurge-Reason"), "")
	if reason == "" {
		return err
	}
	seconds, _ := strconv.Atoi(strings.Join(trailer.Get("Retry-After"), ""))
	return refused(reason, status.Convert(err).Message(), seconds)
}

func (n grpcNode) send(ctx context.Context, b client.Batch) (client.Ack, error) {
	var res apiv1.SendResponse
	err := n.call(ctx, apiv1connect.SurgeSendProcedure, n.requestOf(b), &res)
	return ackOf(&res), err
}

func (n grpcNode) cell(ctx context.Context, cell, product string) (Answer, error) {
	var res apiv1.Cell
	err := n.call(ctx, apiv1connect.SurgeGetCellProcedure, &apiv1.GetCellRequest{Cell: cell, Product: product}, &res)
	return CellsAnswer(&res), err
}

func (n grpcNode) multiplier(ctx context.Context, cell, product string) (Answer, error) {
	var m apiv1.Multiplier
	err := n.call(ctx, apiv1connect.SurgeGetMultiplierProcedure, &apiv1.GetMultiplierRequest{Cell: cell, Product: product}, &m)
	return MultiplierAnswer(&m), err
}

func (n grpcNode) cells(ctx context.Context, cells, products []string) (Answer, error) {
	var res apiv1.ReadCellsResponse
	err := n.call(ctx, apiv1connect.SurgeReadCellsProcedure, &apiv1.ReadCellsRequest{Cells: cells, Products: products}, &res)
	return CellsAnswer(res.Cells...), err
}

func (n grpcNode) multipliers(ctx context.Context, cells, products []string) (Answer, error) {
	var res apiv1.ReadMultipliersResponse
	err := n.call(ctx, apiv1connect.SurgeReadMultipliersProcedure, &apiv1.ReadMultipliersRequest{Cells: cells, Products: products}, &res)
	return multipliersAnswer(&res, err)
}

func (n grpcNode) requestOf(b client.Batch) *apiv1.SendRequest {
	messages, events := make([]apiv1.Event, len(b.Events)), make([]*apiv1.Event, len(b.Events))
	for i := range b.Events {
		e, m := &b.Events[i], &messages[i]
		m.TimeMs, m.Cell, m.Kind, m.Actor, m.FareCents = int64(e.Time), e.Cell.String(), kindOf(*e), &e.Actor, e.FareCents
		m.Product, events[i] = n.products.Name(e.Cell.Product()), m
		if m.Signal = n.signals.Name(e.Kind.Signal()); m.Signal != "" {
			m.Kind = apiv1.Kind_KIND_UNSPECIFIED
			m.FareCents = 0
			m.Value = e.Value()
		}
	}
	return &apiv1.SendRequest{Batches: []*apiv1.Batch{{Source: b.Source, FirstSeq: b.FirstSeq, Events: events}}}
}

func kindOf(e client.Event) apiv1.Kind { return apiv1.Kind_DRIVER_AVAILABLE + apiv1.Kind(e.Kind) }

func ackOf(res *apiv1.SendResponse) client.Ack {
	return client.Ack{Commit: client.Millis(res.GetCommitMs()), Accepted: int(res.GetAccepted()), Duplicates: int(res.GetDuplicates())}
}
