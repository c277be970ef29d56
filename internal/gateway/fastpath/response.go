package fastpath

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// response is the http.ResponseWriter of the fast path. A connection uses one for all of its requests.
type response struct {
	out     *bufio.Writer
	header  http.Header
	date    time.Time
	begun   bool
	whole   bool // WriteWhole has announced the length
	written int
}

func (w *response) reset(now time.Time) {
	clear(w.header)
	w.date = now
	w.begun = false
	w.whole = false
	w.written = 0
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begin(status)
	w.out.WriteString("\r\n")
}

// begin writes a head, without the empty line that ends it.
func (w *response) begin(status int) {
	w.begun = true
	line := strconv.AppendInt(append(w.out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	line = append(append(line, ' '), http.StatusText(status)...)
	line = w.date.UTC().AppendFormat(append(line, "\r\nDate: "...), http.TimeFormat)
	w.out.Write(append(line, "\r\n"...))
	if len(w.header) > 0 {
		w.header.Write(w.out)
	}
}

// FixedHeader is fields that many answers have. Formatting them once spares the fast path a map and a sort for each answer.
type FixedHeader struct {
	fields http.Header
	lines  string
}

// NewFixedHeader takes fields with canonical names and one value each, other than Content-Length and Date.
func NewFixedHeader(fields http.Header) FixedHeader {
	var lines strings.Builder
	fields.Write(&lines)
	return FixedHeader{fields, lines.String()}
}

// WriteWhole answers 200 with a body, on the fast path or off it. The handler must have written nothing, and set none of h's fields.
func (h FixedHeader) WriteWhole(w http.ResponseWriter, body []byte) {
	if fast, ok := w.(*response); ok {
		fast.whole = true
		fast.begin(http.StatusOK)
		lines := append(append(fast.out.AvailableBuffer(), h.lines...), "Content-Length: "...)
		fast.out.Write(append(strconv.AppendInt(lines, int64(len(body)), 10), "\r\n\r\n"...))
	} else {
		for name, values := range h.fields {
			w.Header().Set(name, values[0])
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	w.Write(body)
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.written += len(p)
	return w.out.Write(p)
}

// finish sends the answer, and reports whether its client can tell where it ends.
func (w *response) finish() bool {
	if w.whole {
		return w.out.Flush() == nil
	}
	w.WriteHeader(http.StatusOK)
	announced, err := strconv.Atoi(w.header.Get("Content-Length"))
	return w.out.Flush() == nil && err == nil && announced == w.written
}
