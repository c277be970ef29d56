package fastpath

import (
	"bytes"
	"net/http"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/net/http/httpguts"

	"github.com/twinsurge/twinsurge/internal/admission"
)

// Shedder refuses GET requests before they are parsed.
type Shedder interface {
	// Shedding reports whether Shed may refuse anything. It is called for every request.
	Shedding() bool
	// Shed returns the whole response that refuses a request, or nil. It must keep no part of target.
	Shed(from admission.Client, target, authorization string, now time.Time) []byte
}

// shed reports whether it has taken the next request, and refused it.
func (c *conn) shed() bool {
	if !c.server.shedder.Shedding() {
		return false
	}
	head := c.peekHead()
	target, authorization, ok := plainGet(unsafe.String(unsafe.SliceData(head), len(head)))
	if !ok || !c.refuse(target, strings.Clone(authorization)) {
		return false
	}
	c.in.Discard(len(head))
	return true
}

// shedParsed is shed for a connection's first request, which net/http has read.
func (c *conn) shedParsed(r *http.Request) bool {
	return c.server.shedder.Shedding() && r.Method == http.MethodGet && r.ContentLength == 0 && c.refuse(r.RequestURI, r.Header.Get("Authorization"))
}

// refuse reports whether the shedder has refused a request.
func (c *conn) refuse(target, authorization string) bool {
	now := time.Now()
	refusal := c.server.shedder.Shed(c.address, target, authorization, now)
	if refusal == nil {
		return false
	}
	c.writeBy.renew(now, c.server.WriteTimeout, c.socket.SetWriteDeadline)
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
