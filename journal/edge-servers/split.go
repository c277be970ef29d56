package main

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// splitByFirstCall reports whether an HTTP/2 connection's first call is gRPC, and returns the
// connection as a server expects it: from its preface.
//
// A gRPC client makes no call until it has the server's settings, so empty ones are sent here. Their
// acknowledgement is left out of the replay, because net/http ends a connection that has one too many.
// Pings are answered and left out too, since a client may stay idle for long before its first call.
func splitByFirstCall(conn net.Conn) (_ net.Conn, isGRPC bool, _ error) {
	const mostBytes = 1 << 20
	var replay bytes.Buffer
	in := io.TeeReader(io.LimitReader(conn, mostBytes), &replay)
	if _, err := io.CopyN(io.Discard, in, int64(len(http2.ClientPreface))); err != nil {
		return nil, false, err
	}
	frames := http2.NewFramer(conn, in)
	frames.SetMaxReadFrameSize(16 << 10)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	frames.WriteSettings()
	for acked, called := false, false; !acked || !called; {
		before := replay.Len()
		frame, err := frames.ReadFrame()
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if f.IsAck() {
				acked = true
				replay.Truncate(before)
			}
		case *http2.PingFrame:
			frames.WritePing(true, f.Data)
			replay.Truncate(before)
		case *http2.MetaHeadersFrame:
			for _, field := range f.RegularFields() {
				if !called && field.Name == "content-type" {
					isGRPC = field.Value == "application/grpc" || strings.HasPrefix(field.Value, "application/grpc+")
				}
			}
			called = true
		case nil:
			return nil, false, err
		}
	}
	return peeked{conn, bufio.NewReaderSize(io.MultiReader(&replay, conn), 16)}, isGRPC, nil
}
