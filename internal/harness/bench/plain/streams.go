package plain

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
)

type streamsNode struct {
	sends *pipe[*apiv1.SendStreamResponse]
	reads *pipe[*apiv1.ReadStreamResponse]
}

func newStreams(life context.Context, n grpcNode) node {
	return streamsNode{
		&pipe[*apiv1.SendStreamResponse]{grpcNode: n, life: life, procedure: apiv1connect.SurgeSendStreamProcedure,
			blank: func() *apiv1.SendStreamResponse { return new(apiv1.SendStreamResponse) }},
		&pipe[*apiv1.ReadStreamResponse]{grpcNode: n, life: life, procedure: apiv1connect.SurgeReadStreamProcedure,
			blank: func() *apiv1.ReadStreamResponse { return new(apiv1.ReadStreamResponse) }},
	}
}

func (n streamsNode) send(ctx context.Context, b client.Batch) (client.Ack, error) {
	req := &apiv1.SendStreamRequest{Send: n.sends.requestOf(b)}
	res, err := n.sends.ask(ctx, req, &req.Id)
	return ackOf(res.GetAck()), err
}

func (n streamsNode) cell(ctx context.Context, cell, product string) (Answer, error) {
	req := &apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: cell, Product: product}}}
	res, err := n.reads.ask(ctx, req, &req.Id)
	return CellsAnswer(res.GetCell()), err
}

func (n streamsNode) multiplier(ctx context.Context, cell, product string) (Answer, error) {
	req := &apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Multiplier{Multiplier: &apiv1.GetMultiplierRequest{Cell: cell, Product: product}}}
	res, err := n.reads.ask(ctx, req, &req.Id)
	return MultiplierAnswer(res.GetMultiplier()), err
}

func (n streamsNode) cells(ctx context.Context, cells, products []string) (Answer, error) {
	req := &apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Cells{Cells: &apiv1.ReadCellsRequest{Cells: cells, Products: products}}}
	res, err := n.reads.ask(ctx, req, &req.Id)
	return CellsAnswer(res.GetCells().GetCells()...), err
}

func (n streamsNode) multipliers(ctx context.Context, cells, products []string) (Answer, error) {
	req := &apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Multipliers{Multipliers: &apiv1.ReadMultipliersRequest{Cells: cells, Products: products}}}
	res, err := n.reads.ask(ctx, req, &req.Id)
	return multipliersAnswer(res.GetMultipliers(), err)
}

type answer interface {
	GetId() uint64
	GetRefusal() *apiv1.Refusal
}

// pipe keeps one stream open, and matches its answers to their requests.
type pipe[A answer] struct {
	grpcNode
	life      context.Context
	procedure string
	blank     func() A

	sending sync.Mutex
	open    *stream[A]
	lastID  uint64
}

type stream[A answer] struct {
	grpc.ClientStream
	ctx     context.Context // its cause says why the stream ended
	end     context.CancelCauseFunc
	waiting sync.Map // from an id to its chan A
}

// ask sends a request, after filling in the id that is part of it.
func (p *pipe[A]) ask(ctx context.Context, req any, id *uint64) (res A, _ error) {
	answered := make(chan A, 1)
	s, err := p.post(ctx, req, id, answered)
	if err != nil {
		return res, err
	}
	defer s.waiting.Delete(*id)
	select {
	case res = <-answered:
	case <-s.ctx.Done():
		return res, context.Cause(s.ctx)
	case <-ctx.Done():
		return res, ctx.Err()
	}
	if why := res.GetRefusal(); why != nil {
		return res, refused(why.Reason, why.Message, int(why.RetryAfterSeconds))
	}
	return res, nil
}

// post ends the stream if ctx ends while the node is taking nothing.
func (p *pipe[A]) post(ctx context.Context, req any, id *uint64, answered chan A) (*stream[A], error) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if p.err != nil {
		return nil, p.err
	}
	if p.open == nil || p.open.ctx.Err() != nil {
		p.open = new(stream[A])
		p.open.ctx, p.open.end = context.WithCancelCause(p.life)
	}
	s := p.open
	defer context.AfterFunc(ctx, func() { s.end(ctx.Err()) })()
	if s.ClientStream == nil {
		var err error
		if s.ClientStream, err = p.conn.NewStream(p.withToken(s.ctx), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, p.procedure); err != nil {
			s.end(err)
			return nil, err
		}
		go p.receive(s)
	}
	p.lastID++
	*id = p.lastID
	s.waiting.Store(*id, answered)
	s.SendMsg(req) // if it fails, receive learns why
	return s, nil
}

func (p *pipe[A]) receive(s *stream[A]) {
	for {
		res := p.blank()
		if err := s.RecvMsg(res); err != nil {
			s.end(explained(err, s.Trailer()))
			return
		}
		if answered, ok := s.waiting.LoadAndDelete(res.GetId()); ok {
			answered.(chan A) <- res
		}
	}
}
