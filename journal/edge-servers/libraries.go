package main

import (
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/twinsurge/twinsurge/internal/express"
)

const window = 16 << 20

// visitor is given a message's bytes, and keeps no part of them.
type visitor func([]byte)

// rawCodec leaves decoding to the caller, and encodes answers into grpc-go's pooled buffers.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	r, ok := v.(*reply)
	if !ok {
		return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
	}
	const envelopeBytes = 24
	size := express.AnswerSize(r.message)
	if mem.IsBelowBufferPoolingThreshold(size + envelopeBytes) {
		return mem.BufferSlice{mem.SliceBuffer(r.appendTo(make([]byte, 0, size+envelopeBytes), size))}, nil
	}
	buf := mem.DefaultBufferPool().Get(size + envelopeBytes)
	*buf = r.appendTo((*buf)[:0], size)
	return mem.BufferSlice{mem.NewBuffer(buf, mem.DefaultBufferPool())}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	buf := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buf.Free()
	v.(visitor)(buf.ReadOnlyData())
	return nil
}

// serveStream writes from a goroutine of its own, since a slow reader blocks a library's send.
func serveStream(name string, receive func(visitor) error, send func(*reply) error) error {
	replies, ended := make(chan *reply, 256), make(chan error, 1)
	go func() {
		visit := visitor(func(b []byte) { askOnStream(name, b, func(r *reply) { replies <- r }) })
		for {
			if err := receive(visit); err != nil {
				ended <- err
				return
			}
		}
	}()
	for {
		select {
		case r := <-replies:
			if err := send(r); err != nil {
				return err
			}
		case err := <-ended:
			return err
		}
	}
}

func newGRPC(tuned bool, node string) *grpc.Server {
	options := []grpc.ServerOption{grpc.ForceServerCodecV2(rawCodec{}), grpc.UnknownServiceHandler(passThrough(node))}
	if tuned {
		options = append(options, grpc.NumStreamWorkers(uint32(*workers)), grpc.StaticStreamWindowSize(window),
			grpc.StaticConnWindowSize(window), grpc.WriteBufferSize(128<<10))
	}
	desc := grpc.ServiceDesc{ServiceName: "twinsurge.v1.Surge"}
	for _, name := range unaries {
		desc.Methods = append(desc.Methods, grpc.MethodDesc{MethodName: name,
			Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				r := new(reply)
				return r, decode(visitor(func(b []byte) { r.message = await(name, b, false) }))
			}})
	}
	for _, name := range streams {
		desc.Streams = append(desc.Streams, grpc.StreamDesc{StreamName: name, ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, s grpc.ServerStream) error {
				return serveStream(name, func(v visitor) error { return s.RecvMsg(v) }, func(r *reply) error { return s.SendMsg(r) })
			}})
	}
	server := grpc.NewServer(options...)
	server.RegisterService(&desc, nil)
	return server
}

// passThrough relays any other gRPC call to a node as bytes, with its metadata, deadline and status.
func passThrough(node string) grpc.StreamHandler {
	conn, err := grpc.NewClient("passthrough:///"+node, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(err)
	return func(_ any, caller grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(caller)
		md, _ := metadata.FromIncomingContext(caller.Context())
		callee, err := conn.NewStream(metadata.NewOutgoingContext(caller.Context(), md),
			&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodecV2(rawCodec{}))
		if err != nil {
			return err
		}
		go func() {
			for caller.RecvMsg(visitor(func(b []byte) { callee.SendMsg(append([]byte{}, b...)) })) == nil {
			}
			callee.CloseSend()
		}()
		if header, err := callee.Header(); err == nil && header != nil {
			caller.SendHeader(header)
		}
		for err == nil {
			err = callee.RecvMsg(visitor(func(b []byte) { caller.SendMsg(append([]byte{}, b...)) }))
		}
		if caller.SetTrailer(callee.Trailer()); err == io.EOF {
			return nil
		}
		return err
	}
}

// connectCodec is rawCodec for connect-go, which makes each request's value itself.
type connectCodec struct{ visit func([]byte, *reply) }

func (connectCodec) Name() string { return "proto" }

func (c connectCodec) Marshal(v any) ([]byte, error) { return c.MarshalAppend(nil, v) }

func (connectCodec) MarshalAppend(b []byte, v any) ([]byte, error) {
	r := v.(*reply)
	return r.appendTo(b, express.AnswerSize(r.message)), nil
}

func (c connectCodec) Unmarshal(b []byte, v any) error {
	if visit, ok := v.(visitor); ok {
		visit(b)
	} else {
		c.visit(b, v.(*reply))
	}
	return nil
}

func mountConnect(mux *http.ServeMux) {
	for _, name := range unaries {
		codec := connectCodec{func(b []byte, r *reply) { r.message = await(name, b, false) }}
		mux.Handle(service+name, connect.NewUnaryHandlerSimple(service+name,
			func(_ context.Context, r *reply) (*reply, error) { return r, nil }, connect.WithCodec(codec), noGzip))
	}
	for _, name := range streams {
		mux.Handle(service+name, connect.NewBidiStreamHandler(service+name, func(_ context.Context, s *connect.BidiStream[reply, reply]) error {
			return serveStream(name, func(v visitor) error { return s.Conn().Receive(v) }, s.Send)
		}, connect.WithCodec(connectCodec{}), noGzip))
	}
}

// Python's grpcio accepts gzip, so connect-go would otherwise compress every answer.
var noGzip = connect.WithCompressMinBytes(1 << 30)
