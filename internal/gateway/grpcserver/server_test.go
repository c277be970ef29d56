package grpcserver

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/twinsurge/twinsurge/internal/harness/memnet"
)

const timeLimit, idleLimit, maxStreams = 30 * time.Second, 2 * time.Minute, 100

type blob = wrapperspb.BytesValue

// rig is a server in made-up time.
type rig struct {
	*http.Server
	t       *testing.T
	mux     *http.ServeMux
	network memnet.Network
	open    atomic.Int32 // connections
	running atomic.Int32 // handlers
}

type markKey struct{}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		r := &rig{t: t, mux: newMux()}
		r.Server = &http.Server{Protocols: new(http.Protocols), ReadTimeout: timeLimit, WriteTimeout: 2 * timeLimit, IdleTimeout: idleLimit,
			MaxHeaderBytes: 32 << 10, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, WriteByteTimeout: timeLimit}, ErrorLog: log.New(io.Discard, "", 0),
			Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				defer r.running.Add(-1)
				r.running.Add(1)
				r.mux.ServeHTTP(w, req)
			}),
			ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return context.WithValue(ctx, markKey{}, true) },
			ConnState: func(_ net.Conn, state http.ConnState) {
				r.open.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
			}}
		r.Protocols.SetHTTP1(true)
		r.Protocols.SetUnencryptedHTTP2(true)
		Attach(r.Server)
		go r.Serve(r.network.Listen("server:80"))
		t.Cleanup(func() { r.Close() })
		test(t, r)
	})
}

func newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/t/Echo", connect.NewUnaryHandler("/t/Echo", func(_ context.Context, req *connect.Request[blob]) (*connect.Response[blob], error) {
		res := connect.NewResponse(req.Msg)
		res.Header()["Echo-Bin"] = req.Header()["Echo-Bin"]
		res.Trailer().Set("Last", "word")
		return res, nil
	}))
	mux.Handle("/t/Fail", connect.NewUnaryHandlerSimple("/t/Fail", func(_ context.Context, req *blob) (*blob, error) {
		err := connect.NewError(connect.CodeResourceExhausted, errors.New("100% plein à craquer"))
		detail, _ := connect.NewErrorDetail(req)
		err.AddDetail(detail)
		err.Meta().Set("Grpc-Retry-Pushback-Ms", "1500")
		return nil, err
	}))
	mux.Handle("/t/Flood", connect.NewServerStreamHandlerSimple("/t/Flood", func(_ context.Context, req *blob, out *connect.ServerStream[blob]) (err error) {
		for err == nil {
			err = out.Send(req)
		}
		return err
	}))
	mux.HandleFunc("/t/Panic", func(http.ResponseWriter, *http.Request) { panic("oh") })
	return mux
}

func (r *rig) dial(options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///server:80", append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return r.network.Dial(ctx, "", addr) }))...)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func h2c(dial func(context.Context, string, string) (net.Conn, error)) *http.Transport {
	transport := &http.Transport{DialContext: dial, Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

// checkCalls makes calls that newMux answers.
func checkCalls(t *testing.T, conn *grpc.ClientConn) {
	t.Helper()
	for _, size := range []int{0, 1, 3000, 3 << 20} {
		var header, trailer metadata.MD
		req, res := &blob{Value: bytes.Repeat([]byte{7}, size)}, new(blob)
		err := conn.Invoke(metadata.AppendToOutgoingContext(t.Context(), "echo-bin", "\x00\xff"), "/t/Echo", req, res, grpc.Header(&header), grpc.Trailer(&trailer))
		if err != nil || !bytes.Equal(res.Value, req.Value) || !slices.Equal(header["echo-bin"], []string{"\x00\xff"}) || !slices.Equal(trailer["last"], []string{"word"}) {
			t.Errorf("an echo of %d bytes has %d, with %v and %v: %v", size, len(res.Value), header, trailer, err)
		}
	}
	var header, trailer metadata.MD
	failure := status.Convert(conn.Invoke(t.Context(), "/t/Fail", &blob{Value: []byte("why")}, new(blob), grpc.Header(&header), grpc.Trailer(&trailer)))
	if failure.Code() != codes.ResourceExhausted || failure.Message() != "100% plein à craquer" || len(failure.Details()) != 1 ||
		!slices.Equal(trailer["grpc-retry-pushback-ms"], []string{"1500"}) || len(header) > 0 && header["date"] == nil {
		t.Errorf("a failure is %v, with %v, the headers %v and the trailers %v", failure, failure.Details(), header, trailer)
	}
	if err := conn.Invoke(t.Context(), "/t/Unknown", new(blob), new(blob)); status.Code(err) != codes.Unimplemented {
		t.Errorf("an unknown method gets %v", err)
	}
}

func TestCallsReachTheHandlerAndItsAnswersComeBack(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		conn := r.dial()
		if err := conn.Invoke(t.Context(), "/t/Panic", new(blob), new(blob)); status.Code(err) != codes.Internal {
			t.Errorf("a panic gives %v", err)
		}
		checkCalls(t, conn)
	})
}

func TestTheHandlerMayBeAReverseProxy(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		origin := &http.Server{Handler: r.mux, Protocols: h2c(nil).Protocols}
		go origin.Serve(r.network.Listen("origin:80"))
		defer origin.Close()
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "origin:80"})
		proxy.Transport = h2c(r.network.Dial)
		r.mux = http.NewServeMux()
		r.mux.Handle("/", proxy)
		checkCalls(t, r.dial())
	})
}

func TestARequestHasItsConnectionsValuesAndItsDeadline(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		var waited time.Duration
		r.mux.HandleFunc("/t/Wait", func(_ http.ResponseWriter, req *http.Request) {
			if !Carries(req.Context()) || req.Context().Value(markKey{}) == nil || req.Header.Get("Id-Bin") != base64.RawStdEncoding.EncodeToString([]byte{1}) {
				t.Errorf("the request is %+v", req)
			}
			start := time.Now()
			<-req.Context().Done()
			waited = time.Since(start)
		})
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "id-bin", "\x01"), time.Second)
		defer cancel()
		err := r.dial().Invoke(ctx, "/t/Wait", new(blob), new(blob))
		if synctest.Wait(); status.Code(err) != codes.DeadlineExceeded || waited != time.Second {
			t.Errorf("the handler waited %v, and the call got %v", waited, err)
		}
	})
}

func TestBothServersWorkOverTLS(t *testing.T) {
	mux := newMux()
	var carried, secured atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if Carries(r.Context()) {
			carried.Add(1)
		} else if r.TLS != nil && r.ProtoMajor == 2 {
			secured.Add(1)
		}
		mux.ServeHTTP(w, r)
	}))
	server.EnableHTTP2 = true
	Attach(server.Config)
	server.StartTLS()
	defer server.Close()
	conn, _ := grpc.NewClient("passthrough:///"+server.Listener.Addr().String(),
		grpc.WithTransportCredentials(credentials.NewTLS(server.Client().Transport.(*http.Transport).TLSClientConfig)))
	defer conn.Close()
	checkCalls(t, conn)
	for range 2 {
		if res, err := server.Client().Get(server.URL); err == nil {
			res.Body.Close()
		}
	}
	if carried.Load() == 0 || secured.Load() != 2 {
		t.Errorf("grpc-go carried %d calls, and net/http %d", carried.Load(), secured.Load())
	}
}

func openFlood(ctx context.Context, conn *grpc.ClientConn, size int) grpc.ClientStream {
	stream, _ := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/t/Flood")
	stream.SendMsg(&blob{Value: make([]byte, size)})
	stream.CloseSend()
	return stream
}

func TestAReaderThatStopsHoldsUpNoOtherCallAndIsDroppedInTime(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		conn := r.dial(grpc.WithStaticStreamWindowSize(64 << 10))
		openFlood(t.Context(), conn, 200<<10)
		time.Sleep(timeLimit)
		checkCalls(t, conn)
		if synctest.Wait(); r.running.Load() != 1 {
			t.Errorf("%d handlers are waiting for their answers to be taken", r.running.Load())
		}
		time.Sleep(timeLimit + 2*lingerTime)
		if r.running.Load() != 0 || r.open.Load() != 0 {
			t.Errorf("%d handlers and %d connections are left", r.running.Load(), r.open.Load())
		}
		checkCalls(t, conn)
	})
}

func TestACancelledCallLeavesItsConnectionOpen(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		conn := r.dial(grpc.WithStaticStreamWindowSize(64 << 10))
		ctx, cancel := context.WithCancel(t.Context())
		openFlood(ctx, conn, 100)
		time.Sleep(time.Second)
		cancel()
		if time.Sleep(3 * timeLimit); r.running.Load() != 0 || r.open.Load() != 1 {
			t.Errorf("there are %d handlers and %d connections", r.running.Load(), r.open.Load())
		}
	})
}

func TestShutdownLetsCallsEnd(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const work = 3 * time.Second
		r.mux.Handle("/t/Slow", connect.NewUnaryHandlerSimple("/t/Slow", func(_ context.Context, req *blob) (*blob, error) {
			time.Sleep(work)
			return req, nil
		}))
		r.dial().Connect() // and makes no call
		silent := r.raw()
		silent.call(1, "/t/Unknown")
		results := make(chan error)
		go func() { results <- r.dial().Invoke(t.Context(), "/t/Slow", new(blob), new(blob)) }()
		go func() {
			_, err := connect.NewClient[blob, blob](&http.Client{Transport: h2c(r.network.Dial)}, "http://server/t/Slow").CallUnary(t.Context(), connect.NewRequest(new(blob)))
			results <- err
		}()
		time.Sleep(work / 3)
		start := time.Now()
		if err := errors.Join(r.Shutdown(t.Context()), <-results, <-results); err != nil || time.Since(start) > 4*time.Second || r.open.Load() != 0 {
			t.Errorf("it took %v, and left %d connections: %v", time.Since(start), r.open.Load(), err)
		}
	})
}
