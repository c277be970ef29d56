package fastpath

import (
	"bufio"
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// heads parses the heads of one connection's requests. Most differ from the one before only in their target
// and Content-Length, and then share its parsed header.
type heads struct {
	last *http.Request // as parsed; handlers get copies
	// These are all that followed its target, either side of the length.
	before, after []byte
}

// parse returns nil unless the head is whole and well formed. The request is valid until the next call.
func (h *heads) parse(head []byte) *http.Request {
	method, rest, _ := bytes.Cut(head, []byte(" "))
	target, rest, _ := bytes.Cut(rest, []byte(" "))
	before, length, after := cutLength(rest)
	if h.last == nil || string(method) != h.last.Method || !bytes.HasPrefix(target, []byte("/")) || !bytes.Equal(before, h.before) || !bytes.Equal(after, h.after) {
		r := parseWhole(head)
		h.remember(r, before, after)
		return r
	}
	if len(after) > 0 {
		size, err := strconv.ParseUint(string(length), 10, 63)
		if err != nil {
			return parseWhole(head)
		}
		h.last.ContentLength = int64(size)
		h.last.Header.Set("Content-Length", string(length))
	}
	h.last.RequestURI = string(target)
	var err error
	if h.last.URL, err = url.ParseRequestURI(h.last.RequestURI); err != nil { // which refuses a line break too
		return nil
	}
	return h.last
}

// remember keeps a request, unless anything but the length that was cut out has a say in where its body ends.
func (h *heads) remember(r *http.Request, before, after []byte) {
	h.last = r
	h.before = append(h.before[:0], before...)
	h.after = append(h.after[:0], after...)
	names := bytes.ToLower(slices.Concat(before, after))
	if bytes.Contains(names, []byte("content-length")) || bytes.Contains(names, []byte("transfer-encoding")) {
		h.last = nil
	}
}

// cutLength cuts out the Content-Length as clients usually spell it. If there is none, after is empty.
func cutLength(text []byte) (before, length, after []byte) {
	before, rest, _ := bytes.Cut(text, []byte("\r\nContent-Length: "))
	end := bytes.Index(rest, []byte("\r\n"))
	if end < 0 || bytes.IndexByte(rest, '\n') < end || bytes.HasPrefix(rest[end+2:], []byte(" ")) || bytes.HasPrefix(rest[end+2:], []byte("\t")) { // a bare LF, or a folded line
		return text, nil, nil
	}
	return before, rest[:end], rest[end:]
}

// parser reads a copy of a request's head, so that the connection keeps the original.
type parser struct {
	head bytes.Reader
	in   bufio.Reader
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

func parseWhole(head []byte) *http.Request {
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	p.head.Reset(head)
	p.in.Reset(&p.head)
	r, err := http.ReadRequest(&p.in)
	if err != nil || p.in.Buffered()+p.head.Len() > 0 || !wellFormed(r) { // lines that end without CR can end a head sooner
		return nil
	}
	return r
}

// wellFormed makes the checks that http.Server adds to those of http.ReadRequest.
func wellFormed(r *http.Request) bool {
	for name, values := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) || slices.ContainsFunc(values, func(v string) bool { return !httpguts.ValidHeaderFieldValue(v) }) {
			return false
		}
	}
	return r.URL.Host == "" && r.Host != "" && httpguts.ValidHostHeader(r.Host)
}

// repeated returns the target of a whole GET request that has the header of the last one, apart from the values of tracing headers.
func (h *heads) repeated(head []byte) (target []byte, ok bool) {
	rest, isGet := bytes.CutPrefix(head, []byte("GET /"))
	end := bytes.IndexByte(rest, ' ')
	if !isGet || end < 0 || h.last == nil || h.last.Method != http.MethodGet || len(h.after) > 0 {
		return nil, false
	}
	target = head[len("GET ") : len("GET /")+end]
	return target, !slices.ContainsFunc(target, func(c byte) bool { return c <= ' ' || c > '~' }) && sameButForTracing(rest[end+1:], h.before)
}

func sameButForTracing(a, b []byte) bool {
	for !bytes.Equal(a, b) {
		lineA, restA, wholeA := bytes.Cut(a, []byte("\r\n"))
		lineB, restB, wholeB := bytes.Cut(b, []byte("\r\n"))
		if !wholeA || !wholeB {
			return false
		}
		if !bytes.Equal(lineA, lineB) {
			nameA, valueA, okA := bytes.Cut(lineA, []byte(":"))
			nameB, valueB, okB := bytes.Cut(lineB, []byte(":"))
			if !okA || !okB || !bytes.Equal(nameA, nameB) || !isTracing(nameA) ||
				!httpguts.ValidHeaderFieldValue(string(valueA)) || !httpguts.ValidHeaderFieldValue(string(valueB)) {
				return false
			}
		}
		a, b = restA, restB
	}
	return true
}

// tracingHeaders begin the names of headers that change with each request, and that no handler reads.
var tracingHeaders = []string{"x-", "traceparent", "tracestate", "baggage", "b3", "uber-trace-id", "sentry-trace"}

func isTracing(name []byte) bool {
	return slices.ContainsFunc(tracingHeaders, func(prefix string) bool {
		return len(name) >= len(prefix) && bytes.EqualFold(name[:len(prefix)], []byte(prefix))
	})
}
