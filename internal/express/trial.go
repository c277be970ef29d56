package express

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"
	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcserver"
)

// trial has libraries carry the same frames, to compare their cost: drpc, drpc-stream, connect-stream or http.
// It leaves out time limits and the noticing of callers that have gone, which flatters them a little.
var trial = os.Getenv("TWINSURGE_TRIAL")

type asIs struct{}

func (asIs) Name() string                  { return "proto" }
func (asIs) Marshal(m any) ([]byte, error) { return bytes.Clone(*m.(*[]byte)), nil } // Connect keeps what it is given
func (asIs) Unmarshal(b []byte, m any) error {
	*m.(*[]byte) = append((*m.(*[]byte))[:0], b...)
	return nil
}

type drpcAsIs struct{}

func (drpcAsIs) Marshal(m drpc.Message) ([]byte, error)   { return *m.(*[]byte), nil }
func (drpcAsIs) Unmarshal(b []byte, m drpc.Message) error { return asIs{}.Unmarshal(b, m) }

// replier takes a Call's answer.
type replier struct {
	net.Conn
	reply func([]byte) error
}

var never time.Time

func (replier) SetWriteDeadline(time.Time) error { return nil }
func (r replier) Write(p []byte) (int, error)    { return len(p), r.reply(p) }

func (s *Server) handleFrame(ctx context.Context, frame []byte, reply func([]byte) error) error {
	method, body, err := readHead(bytes.NewReader(frame))
	if err != nil {
		return err
	}
	call := &Call{Method: Method(method), Size: body.left, Server: s, conn: replier{reply: reply}, body: body, watching: true}
	s.Handle(ctx, call)
	return call.failed
}

type drpcHandler struct {
	*Server
	frame *[]byte
}

func (h drpcHandler) HandleRPC(stream drpc.Stream, _ string) error {
	for {
		if err := stream.MsgRecv(h.frame, drpcAsIs{}); err != nil {
			return err
		}
		if err := h.handleFrame(stream.Context(), *h.frame, func(p []byte) error { return stream.MsgSend(&p, drpcAsIs{}) }); err != nil || trial == "drpc" {
			return err
		}
	}
}

func (s *Server) serveDRPC(conn net.Conn) {
	drpcserver.New(drpcHandler{s, new([]byte)}).ServeOne(s.Life, conn)
}

func (s *Server) serveConnect(w http.ResponseWriter, r *http.Request) {
	http.NewResponseController(w).SetReadDeadline(never)
	http.NewResponseController(w).SetWriteDeadline(never)
	connect.NewBidiStreamHandler(Path, func(ctx context.Context, stream *connect.BidiStream[[]byte, []byte]) error {
		for {
			frame, err := stream.Receive()
			if err == nil {
				err = s.handleFrame(ctx, *frame, func(p []byte) error { return stream.Send(&p) })
			}
			if err != nil {
				return err
			}
		}
	}, connect.WithCodec(asIs{}), connect.WithCompression("gzip", nil, nil)).ServeHTTP(w, r)
}

// exchanger makes a call of each frame written to it, and is then read for the answer.
type exchanger struct {
	io.Closer
	bytes.Reader
	exchange func(request []byte, answer *[]byte) error
	answer   []byte
}

func (e *exchanger) Write(p []byte) (int, error) {
	err := e.exchange(p, &e.answer)
	e.Reset(e.answer)
	return len(p), err
}

func overDRPC(transport io.ReadWriteCloser) io.ReadWriteCloser {
	conn := drpcconn.New(transport)
	open := sync.OnceValues(func() (drpc.Stream, error) { return conn.NewStream(context.Background(), "s", drpcAsIs{}) })
	return &exchanger{Closer: conn, exchange: func(request []byte, answer *[]byte) error {
		if trial == "drpc" {
			return conn.Invoke(context.Background(), "s", drpcAsIs{}, &request, answer)
		}
		stream, err := open()
		if err == nil {
			err = stream.MsgSend(&request, drpcAsIs{})
		}
		if err != nil {
			return err
		}
		return stream.MsgRecv(answer, drpcAsIs{})
	}}
}

type closer func()

func (c closer) Close() error { c(); return nil }

func (p *Pool) overConnect() io.ReadWriteCloser {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithCancel(p.Life)
	stream := connect.NewClient[[]byte, []byte](&http.Client{Transport: transport}, p.URL+Path, connect.WithCodec(asIs{}),
		connect.WithAcceptCompression("gzip", nil, nil)).CallBidiStream(ctx)
	return &exchanger{Closer: closer(func() { cancel(); stream.CloseRequest() }), exchange: func(request []byte, answer *[]byte) error {
		if err := stream.Send(&request); err != nil {
			return err
		}
		got, err := stream.Receive()
		if err == nil {
			*answer = *got
		}
		return err
	}}
}
