package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxOpeningBytes is how much a client may send up to the end of its first call's headers, not counting pings.
const maxOpeningBytes = 128 << 10

// sort reads a connection as far as its first call, and reports whether it will carry nothing but gRPC.
// It leaves the connection to be read again from the start.
//
// A gRPC client makes no call until it has the server's settings, so some are sent here, ahead of those of either server.
func (s *server) sort(c *conn) (onlyGRPC bool, _ error) {
	if limit := s.outer.IdleTimeout; limit > 0 {
		c.SetDeadline(time.Now().Add(limit))
	}
	keep := context.AfterFunc(s.stopping, func() { c.SetDeadline(time.Now()) })
	opening, call, err := s.readOpening(c)
	if !keep() || err != nil {
		c.turnAway()
		return false, errors.Join(err, s.stopping.Err())
	}
	c.SetDeadline(time.Time{})
	c.in = io.MultiReader(strings.NewReader(http2.ClientPreface), &withoutFirstAck{in: io.MultiReader(opening, c.Conn)})
	return isFromGRPCLibrary(call), nil
}

var errNoPreface = errors.New("the connection does not begin as HTTP/2 does")

// readOpening returns the frames that it has read, and the headers in the last of them.
// It answers pings and leaves them out, since a client may stay idle for long before its first call.
func (s *server) readOpening(c *conn) (*bytes.Buffer, []hpack.HeaderField, error) {
	if c.tls != nil {
		preface := make([]byte, len(http2.ClientPreface))
		if _, err := io.ReadFull(c.Conn, preface); err != nil || string(preface) != http2.ClientPreface {
			return nil, nil, errNoPreface
		}
	}
	const defaultFrameBytes, defaultTableBytes = 16 << 10, 4 << 10
	opening := new(bytes.Buffer)
	limited := &io.LimitedReader{R: c.Conn}
	frames := http2.NewFramer(c.Conn, io.TeeReader(limited, opening))
	frames.SetMaxReadFrameSize(defaultFrameBytes)
	frames.MaxHeaderListSize = s.maxHeaderBytes()
	frames.ReadMetaHeaders = hpack.NewDecoder(defaultTableBytes, nil)
	err := frames.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(s.limits.MaxConcurrentStreams)})
	for err == nil {
		before := opening.Len()
		limited.N = int64(maxOpeningBytes - before)
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		if _, badCall := errors.AsType[http2.StreamError](err); badCall { // which net/http will refuse
			return opening, nil, nil
		} else if err != nil {
			break
		}
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			if frame.Truncated {
				return opening, nil, nil
			}
			return opening, frame.Fields, nil
		case *http2.PingFrame:
			if opening.Truncate(before); !frame.IsAck() {
				err = frames.WritePing(true, frame.Data)
			}
		}
	}
	return nil, nil, err
}

// libraries are what gRPC's own clients put in their User-Agent. grpc-c is under Python, C++, Ruby and PHP.
// A client that is built on a general HTTP library, such as Connect's, may share its connection with REST calls.
var libraries = []string{"grpc-go/", "grpc-c/", "grpc-java-", "grpc-node-js/", "tonic/"}

// proxyHeaders show a proxy, which may put other clients' REST calls on the same connection.
var proxyHeaders = []string{"via", "forwarded", "x-forwarded-for", "x-forwarded-proto", "x-forwarded-host", "l5d-client-id"}

// isFromGRPCLibrary reports whether a call comes straight from a client that speaks only gRPC. grpc-go would refuse anything else that followed.
func isFromGRPCLibrary(call []hpack.HeaderField) bool {
	var isGRPC, isLibrary bool
	for _, field := range call {
		switch {
		case field.Name == "content-type":
			isGRPC = IsGRPC(field.Value)
		case field.Name == "user-agent":
			isLibrary = slices.ContainsFunc(libraries, func(name string) bool { return strings.Contains(field.Value, name) })
		case slices.Contains(proxyHeaders, field.Name):
			return false
		}
	}
	return isGRPC && isLibrary
}

// IsGRPC reports whether a content type is gRPC's.
func IsGRPC(contentType string) bool {
	return contentType == "application/grpc" || strings.HasPrefix(contentType, "application/grpc+")
}

// withoutFirstAck reads frames, and leaves out the acknowledgement of the settings that sort sent. net/http ends a connection that has one too many.
type withoutFirstAck struct {
	in      io.Reader
	dropped bool
	head    frameHead
	unsent  []byte // of head
	left    int    // of its frame's payload
}

func (r *withoutFirstAck) Read(p []byte) (n int, err error) {
	for !r.dropped && len(r.unsent) == 0 && r.left == 0 {
		if _, err := io.ReadFull(r.in, r.head[:]); err != nil {
			return 0, err
		}
		if r.dropped = r.head.is(http2.FrameSettings, http2.FlagSettingsAck) && r.head.length() == 0; !r.dropped {
			r.unsent, r.left = r.head[:], r.head.length()
		}
	}
	switch {
	case r.dropped:
		return r.in.Read(p)
	case len(r.unsent) > 0:
		n = copy(p, r.unsent)
		r.unsent = r.unsent[n:]
	default:
		n, err = r.in.Read(p[:min(len(p), r.left)])
		r.left -= n
	}
	return n, err
}
