//go:build ignore

// This program measures what a server spends on one call under each transport,
// at a fixed rate, with the server in a process of its own:
//
//	go run journal/api-transport/trial.go
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

type (
	request  = apiv1.SendRequest
	response = apiv1.SendResponse
)

const connections, seconds = 4, 3

var ctx = context.Background()

func main() {
	if len(os.Args) > 1 {
		serve(os.Args[1])
	}
	for _, load := range []struct{ rate, bytes int }{{20000, 16}, {4000, 16}, {700, 5000}} {
		for _, kind := range []string{"connect-http1", "connect-grpc", "connect-stream", "grpcgo-unary", "grpcgo-stream"} {
			measure(kind, load.rate, load.bytes)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func cpu() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func measure(kind string, rate, size int) {
	server := exec.Command(os.Args[0], kind)
	server.Env = append(os.Environ(), "GOMAXPROCS=4", "GOGC=400")
	out := must(server.StdoutPipe())
	server.Start()
	addr := strings.TrimSpace(must(bufio.NewReader(out).ReadString('\n')))
	req := &request{Batches: []*apiv1.Batch{{Source: "s", Packed: make([]byte, size)}}}
	var calls sync.WaitGroup
	before := cpu()
	for range connections {
		start := dial(kind, addr, req, &calls)
		calls.Go(func() {
			begin, gap := time.Now(), time.Second*connections/time.Duration(rate)
			for i := range rate * seconds / connections {
				time.Sleep(time.Until(begin.Add(time.Duration(i) * gap)))
				calls.Add(1)
				start()
			}
		})
	}
	calls.Wait()
	client := cpu() - before
	server.Process.Kill()
	server.Wait()
	n := time.Duration(rate * seconds)
	fmt.Printf("%-15s %5d/s of %4d B: server %3d µs, client %3d µs\n", kind, rate, size,
		((server.ProcessState.UserTime() + server.ProcessState.SystemTime()) / n).Microseconds(), (client / n).Microseconds())
}

func dial(kind, addr string, req *request, calls *sync.WaitGroup) (start func()) {
	unary := func(call func()) func() {
		return func() { go func() { call(); calls.Done() }() }
	}
	receive := func(next func() error) {
		for next() == nil {
			calls.Done()
		}
	}
	if strings.HasPrefix(kind, "grpcgo") {
		conn := must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
		if kind == "grpcgo-unary" {
			return unary(func() { must(0, conn.Invoke(ctx, "/t/Unary", req, &response{})) })
		}
		stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Stream"))
		go receive(func() error { return stream.RecvMsg(&response{}) })
		return func() { stream.SendMsg(req) }
	}
	protocols, options := new(http.Protocols), []connect.ClientOption{connect.WithAcceptCompression("gzip", nil, nil)}
	if protocols.SetHTTP1(kind == "connect-http1"); kind != "connect-http1" {
		protocols.SetUnencryptedHTTP2(true)
		options = append(options, connect.WithGRPC())
	}
	web := &http.Client{Transport: &http.Transport{Protocols: protocols, MaxIdleConnsPerHost: 64, MaxConnsPerHost: 64}}
	if kind != "connect-stream" {
		client := connect.NewClient[request, response](web, "http://"+addr+"/t/Unary", options...)
		return unary(func() { must(client.CallUnary(ctx, connect.NewRequest(req))) })
	}
	stream := connect.NewClient[request, response](web, "http://"+addr+"/t/Stream", options...).CallBidiStream(ctx)
	stream.Send(nil)
	go receive(func() error { _, err := stream.Receive(); return err })
	return func() { stream.Send(req) }
}

func serve(kind string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	answer := &response{CommitMs: 1, Accepted: 500}
	if strings.HasPrefix(kind, "grpcgo") {
		server := grpc.NewServer(grpc.NumStreamWorkers(4), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<20))
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "t",
			Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return answer, decode(&request{})
			}}},
			Streams: []grpc.StreamDesc{{StreamName: "Stream", ClientStreams: true, ServerStreams: true, Handler: func(_ any, s grpc.ServerStream) error {
				for s.RecvMsg(&request{}) == nil && s.SendMsg(answer) == nil {
				}
				return nil
			}}}}, nil)
		log.Fatal(server.Serve(listener))
	}
	mux, protocols := http.NewServeMux(), new(http.Protocols)
	mux.Handle("/t/Unary", connect.NewUnaryHandlerSimple("/t/Unary", func(context.Context, *request) (*response, error) { return answer, nil }))
	mux.Handle("/t/Stream", connect.NewBidiStreamHandler("/t/Stream", func(_ context.Context, s *connect.BidiStream[request, response]) error {
		for {
			if _, err := s.Receive(); err != nil || s.Send(answer) != nil {
				return nil
			}
		}
	}))
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	log.Fatal((&http.Server{Handler: mux, Protocols: protocols}).Serve(listener))
}
