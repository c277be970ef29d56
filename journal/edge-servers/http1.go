package main

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/gateway/schema/quick"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// route returns a REST path's method, or "", and what ask takes as its body.
func route(path string, body []byte) (string, []byte) {
	if name, ok := strings.CutPrefix(path, "/v1/cells/"); ok {
		if name, ok := strings.CutSuffix(name, "/multiplier"); ok {
			return "GetMultiplier", []byte(name)
		}
		return "GetCell", []byte(name)
	}
	return map[string]string{"/v1/events": "Send", "/v1/cells:read": "ReadCells"}[path], body
}

func withJSON(m proto.Message, use func([]byte)) {
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	buf.Reset()
	b, ok := quick.AppendJSON(buf.AvailableBuffer(), m)
	if !ok {
		panic("an answer with no quick encoding")
	}
	use(b)
	buf.Grow(len(b))
}

func serveREST(w http.ResponseWriter, r *http.Request) {
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	buf.Reset()
	buf.ReadFrom(r.Body)
	method, body := route(r.URL.Path, buf.Bytes())
	withJSON(await(method, body, true), func(b []byte) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Length", strconv.Itoa(len(b)))
		w.Write(b)
	})
}

type neverShed struct{}

func (neverShed) Shedding() bool                                          { return false }
func (neverShed) Shed(admission.Client, string, string, time.Time) []byte { return nil }

func newFastpath(server *http.Server) *fastpath.Server {
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	server.ConnState = func(net.Conn, http.ConnState) {}
	return fastpath.New(server, func(_, path string) http.Handler {
		if strings.HasPrefix(path, "/v1/") {
			return http.HandlerFunc(serveREST)
		}
		return nil
	}, neverShed{})
}

// serveH1 is the prototype's server. Whoever has an answer writes it, so callers must not pipeline.
func serveH1(conn net.Conn, in *bufio.Reader) {
	var out, body []byte
	answer := func(m proto.Message) {
		withJSON(m, func(b []byte) {
			out = append(out[:0], "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nCache-Control: no-store\r\nContent-Length: "...)
			out = append(append(strconv.AppendInt(out, int64(len(b)), 10), "\r\n\r\n"...), b...)
			conn.Write(out)
		})
	}
	for {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return
		}
		_, rest, _ := bytes.Cut(line, []byte(" "))
		target, _, _ := bytes.Cut(rest, []byte(" "))
		path, length := string(target), 0
		for len(line) > 2 {
			if line, err = in.ReadSlice('\n'); err != nil {
				return
			} else if len(line) > 16 && bytes.EqualFold(line[:15], []byte("content-length:")) {
				length, _ = strconv.Atoi(string(bytes.TrimSpace(line[15:])))
			}
		}
		if cap(body) < length {
			body = make([]byte, length)
		}
		if _, err := io.ReadFull(in, body[:length]); err != nil {
			return
		}
		method, request := route(path, body[:length])
		ask(method, request, true, answer)
	}
}
