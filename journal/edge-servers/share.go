package main

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// share tries the kinds of caller that today's client port serves, and prints what each gets.
func share() {
	for _, offer := range []string{"HTTP/1.1", "both", "HTTP/2"} {
		transport, scheme := &http.Transport{Protocols: new(http.Protocols)}, "http://"
		transport.Protocols.SetHTTP1(offer != "HTTP/2")
		if *useTLS {
			transport.TLSClientConfig, scheme = clientTLS(), "https://"
			transport.Protocols.SetHTTP2(offer != "HTTP/1.1")
		} else {
			transport.Protocols.SetUnencryptedHTTP2(offer != "HTTP/1.1")
		}
		res, err := (&http.Client{Transport: transport, Timeout: time.Second}).Get(scheme + *address + "/v1/cells/882a107289fffff")
		if err != nil {
			fmt.Printf("REST, offering %s: %v\n", offer, err)
			continue
		}
		res.Body.Close()
		fmt.Printf("REST, offering %s: %s %s\n", offer, res.Proto, res.Status)
	}
	conn := dialGRPC()
	for _, request := range []string{"", "\x0a\x04none"} {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		var answer string
		err := conn.Invoke(ctx, "/grpc.health.v1.Health/Check", []byte(request), visitor(func(b []byte) { answer = string(b) }))
		cancel()
		fmt.Printf("another gRPC service, asked %q: %q, %v\n", request, answer, err)
	}
}
