// Command edge-servers compares servers for the edge. journal/edge-servers.md has the results.
//
// "serve" answers the busy calls from a stand-in for the cluster, "load" calls it and prints one
// row of figures, and "share" reports which kinds of caller a port can serve.
package main

import (
	"flag"
	"log"
	"os"
)

var (
	address = flag.String("address", "127.0.0.1:8400", "where the server listens")
	useTLS  = flag.Bool("tls", false, "use TLS, with cert.pem and key.pem from the working directory")

	h2Server  = flag.String("h2", "grpc", "serve: connect, grpc, grpc-default, grpc-handler or own")
	h1Server  = flag.String("h1", "nethttp", "serve: nethttp, fastpath, fasthttp or own")
	workers   = flag.Uint("workers", 256, "serve: grpc-go's stream workers")
	latePongs = flag.Bool("late-pongs", false, "serve: answer HTTP/2 pings 250 ms late")
	tickEvery = flag.Duration("tick", 0, "serve: poll the sockets only this often")
	split     = flag.Bool("split", false, "serve: give HTTP/2 connections whose first call is not gRPC to the -h1 server")
	ownWriter = flag.Bool("writer", false, "serve: give the prototype a writing goroutine for each connection")

	via       = flag.String("via", "unary", "load: unary, stream or http")
	parts     = flag.Int("parts", 6, "load: offer one of this many equal parts of the full load")
	onlyReads = flag.Bool("only-reads", false, "load: offer single reads alone")
	serverPID = flag.Int("pid", 0, "load: the server's process, whose CPU time is reported")
)

func main() {
	commands := map[string]func(){"serve": serve, "load": load, "share": share}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: edge-servers serve|load|share [flags]")
	}
	check(flag.CommandLine.Parse(os.Args[2:]))
	commands[os.Args[1]]()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
