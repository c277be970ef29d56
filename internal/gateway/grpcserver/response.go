package grpcserver

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// response is the state of a call's answer.
type response struct {
	header     http.Header
	httpStatus int  // zero until it is set
	begun      bool // the headers have been sent

	prefix  prefix
	filled  int     // bytes of prefix
	message *[]byte // the part of a message that has been written, once its prefix has

	foreign []byte // the start of an answer that is not gRPC
	unsent  unsentOfCall
}

const (
	statusHeader, messageHeader = "Grpc-Status", "Grpc-Message"
	maxForeignBytes             = 1 << 10
)

var errCompressedAnswer = errors.New("an answer may not be compressed")

func (c *call) Header() http.Header {
	if c.header == nil {
		c.header = http.Header{}
	}
	return c.header
}

func (c *call) WriteHeader(status int) { c.httpStatus = cmp.Or(c.httpStatus, status) }

// isForeign reports whether the handler is answering in plain HTTP, as it does for a path that it doesn't know.
func (c *call) isForeign() bool {
	return !c.begun && (cmp.Or(c.httpStatus, http.StatusOK) != http.StatusOK || !IsGRPC(c.header.Get("Content-Type")))
}

// Write takes messages, each with its prefix, in pieces of any size. It sends each as soon as it is whole.
func (c *call) Write(p []byte) (int, error) {
	if c.isForeign() {
		c.foreign = append(c.foreign, p[:min(len(p), maxForeignBytes-len(c.foreign))]...)
		return len(p), nil
	}
	for rest := p; len(rest) > 0; {
		if c.message == nil {
			n := copy(c.prefix[c.filled:], rest)
			if rest, c.filled = rest[n:], c.filled+n; c.filled < len(c.prefix) {
				break
			} else if c.prefix[0] != 0 {
				return 0, errCompressedAnswer
			}
			c.message = newBuffer(c.prefix.length())
		}
		n := min(len(rest), c.prefix.length()-len(*c.message))
		if *c.message, rest = append(*c.message, rest[:n]...), rest[n:]; len(*c.message) < c.prefix.length() {
			break
		}
		message := c.message
		c.message, c.filled = nil, 0
		if err := cmp.Or(c.begin(), c.send(message)); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Flush implements http.Flusher.
func (c *call) Flush() { c.FlushError() }

// FlushError sends the headers, unless the call has ended without a message. Messages leave without a flush,
// which waits for them only if the call may be about to end, and would keep much.
func (c *call) FlushError() error {
	if c.begun && c.keepsMuch() {
		return c.awaitRoom(true)
	} else if c.begun || c.isForeign() || c.trailer(statusHeader) != "" {
		return c.ctx.Err()
	}
	return c.begin()
}

func (c *call) begin() error {
	if c.begun {
		return nil
	}
	c.begun = true
	return c.stream.SendHeader(c.toMetadata(func(name string) bool { return !strings.HasPrefix(name, http.TrailerPrefix) }))
}

// trailer returns a field that was set in either of net/http's two ways, or as the header of an answer that has no body.
func (c *call) trailer(name string) string {
	if values := c.header[http.TrailerPrefix+name]; len(values) > 0 {
		return values[0]
	}
	return c.header.Get(name)
}

// finish hands grpc-go the trailers, and returns the status. If nothing has been sent, the headers go with them, as Trailers-Only.
// Clients' retry policies, and proxies', retry only a refusal in that form.
func (c *call) finish() error {
	if c.ctx.Err() != nil {
		c.conn.unsent.forget(c)
		return status.FromContextError(c.ctx.Err()).Err()
	}
	announced := strings.Join(c.header["Trailer"], ",")
	c.stream.SetTrailer(c.toMetadata(func(name string) bool {
		return !c.begun || strings.HasPrefix(name, http.TrailerPrefix) || isListed(name, announced)
	}))
	if c.isForeign() {
		httpStatus := cmp.Or(c.httpStatus, http.StatusOK)
		return status.Errorf(cmp.Or(codesOfHTTP[httpStatus], codes.Unknown), "HTTP status %d: %s", httpStatus, bytes.TrimSpace(c.foreign))
	}
	code, err := strconv.ParseUint(c.trailer(statusHeader), 10, 32)
	if err != nil || c.filled > 0 {
		return errAborted.Err()
	} else if code == 0 {
		return nil
	}
	message := c.trailer(messageHeader)
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	return status.Error(codes.Code(code), message) // any details are among the trailers
}

func isListed(name, list string) bool {
	for listed := range strings.SplitSeq(list, ",") {
		if strings.EqualFold(strings.TrimSpace(listed), name) {
			return true
		}
	}
	return false
}

// codesOfHTTP are those that every gRPC client gives to an answer in plain HTTP.
var codesOfHTTP = map[int]codes.Code{
	http.StatusBadRequest:         codes.Internal,
	http.StatusUnauthorized:       codes.Unauthenticated,
	http.StatusForbidden:          codes.PermissionDenied,
	http.StatusNotFound:           codes.Unimplemented,
	http.StatusTooManyRequests:    codes.Unavailable,
	http.StatusBadGateway:         codes.Unavailable,
	http.StatusServiceUnavailable: codes.Unavailable,
	http.StatusGatewayTimeout:     codes.Unavailable,
}

// toMetadata returns the wanted fields of the header, without those that grpc-go writes itself or that describe an HTTP body. It is nil if there are none.
func (c *call) toMetadata(wanted func(name string) bool) (md metadata.MD) {
	for key, values := range c.header {
		name := strings.TrimPrefix(key, http.TrailerPrefix)
		switch name {
		case "Content-Type", "Content-Length", "Trailer", statusHeader, messageHeader:
			continue
		}
		if len(values) == 0 || !wanted(key) {
			continue
		}
		if name = strings.ToLower(name); strings.HasSuffix(name, binarySuffix) {
			values = decodeBinary(values)
		}
		if md == nil {
			md = metadata.MD{}
		}
		if earlier := md[name]; earlier != nil {
			values = append(earlier[:len(earlier):len(earlier)], values...)
		}
		md[name] = values
	}
	return md
}

// decodeBinary undoes the base64 that grpc-go will apply again.
func decodeBinary(values []string) []string {
	decoded := make([]string, len(values))
	for i, value := range values {
		raw, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "="))
		decoded[i] = string(raw)
	}
	return decoded
}
