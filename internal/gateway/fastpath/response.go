package fastpath

import (
	"bufio"
	"net/http"
	"strconv"
	"time"
)

// response is the http.ResponseWriter of the fast path. A connection uses one for all of its requests.
type response struct {
	out     *bufio.Writer
	header  http.Header
	date    time.Time
	begun   bool
	written int
}

func (w *response) reset(now time.Time) {
	clear(w.header)
	w.date = now
	w.begun = false
	w.written = 0
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun = true
	line := strconv.AppendInt(append(w.out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	line = append(append(line, ' '), http.StatusText(status)...)
	line = w.date.UTC().AppendFormat(append(line, "\r\nDate: "...), http.TimeFormat)
	w.out.Write(append(line, "\r\n"...))
	w.header.Write(w.out)
	w.out.WriteString("\r\n")
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.written += len(p)
	return w.out.Write(p)
}

// finish sends the answer, and reports whether its client can tell where it ends.
func (w *response) finish() bool {
	w.WriteHeader(http.StatusOK)
	announced, err := strconv.Atoi(w.header.Get("Content-Length"))
	return w.out.Flush() == nil && err == nil && announced == w.written
}
