package fastpath

import (
	"bytes"
	"context"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// Shedder refuses GET requests before they are parsed.
type Shedder interface {
	// Shedding reports whether Shed may refuse anything. It is called for every request.
	Shedding() bool
	// Shed returns the whole response that refuses a request, or nil. ctx is the connection's.
	Shed(ctx context.Context, target, authorization string) []byte
}

// shed reports whether it has taken the next request, and refused it.
func (c *conn) shed(ctx context.Context) bool {
	if !c.server.shedder.Shedding() {
		return false
	}
	head := c.peekHead()
	target, authorization, ok := plainGet(string(head))
	if !ok {
		return false
	}
	refusal := c.server.shedder.Shed(ctx, target, authorization)
	if refusal == nil {
		return false
	}
	c.in.Discard(len(head))
	c.socket.SetWriteDeadline(time.Now().Add(c.server.WriteTimeout))
	if _, err := c.socket.Write(refusal); err != nil {
		c.socket.Close()
	}
	return true
}

// peekHead returns the next request's head, or nil if not all of that has come.
func (c *conn) peekHead() []byte {
	const end = "\r\n\r\n"
	buffered, _ := c.in.Peek(c.in.Buffered())
	if i := bytes.Index(buffered, []byte(end)); i >= 0 {
		return buffered[:i+len(end)]
	}
	return nil
}

// plainGet reports whether a head is surely a whole GET request, after which the connection stays open.
func plainGet(head string) (target, authorization string, ok bool) {
	line, head, _ := strings.Cut(head, "\r\n")
	line, isGet := strings.CutPrefix(line, "GET ")
	target, isCurrent := strings.CutSuffix(line, " HTTP/1.1")
	if !isGet || !isCurrent || strings.ContainsAny(target, " \n") {
		return "", "", false
	}
	for line := range strings.SplitSeq(strings.TrimSuffix(head, "\r\n\r\n"), "\r\n") {
		name, value, _ := strings.Cut(line, ":")
		value = strings.Trim(value, " \t")
		switch is := func(other string) bool { return strings.EqualFold(name, other) }; {
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value),
			is("Content-Length"), is("Transfer-Encoding"), is("Connection") && !strings.EqualFold(value, "keep-alive"):
			return "", "", false
		case is("Authorization") && authorization == "":
			authorization = value
		}
	}
	return target, authorization, true
}
