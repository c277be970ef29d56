package fastpath

import (
	"bufio"
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// heads parses the heads of one connection's requests. Most differ from the one before only in their target,
// and then share its parsed header.
type heads struct {
	last  *http.Request // as parsed; handlers get copies
	after []byte        // all that followed its target
}

// parse returns nil unless the head is whole and well formed. The request is valid until the next call.
func (h *heads) parse(head []byte) *http.Request {
	method, rest, _ := bytes.Cut(head, []byte(" "))
	target, after, _ := bytes.Cut(rest, []byte(" "))
	if h.last == nil || string(method) != h.last.Method || !bytes.HasPrefix(target, []byte("/")) || !bytes.Equal(after, h.after) {
		h.last = parseWhole(head)
		h.after = append(h.after[:0], after...)
		return h.last
	}
	h.last.RequestURI = string(target)
	var err error
	if h.last.URL, err = url.ParseRequestURI(h.last.RequestURI); err != nil { // which refuses a line break too
		return nil
	}
	return h.last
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
