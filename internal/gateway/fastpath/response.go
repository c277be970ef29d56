package fastpath

import (
	"bufio"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// response is the http.ResponseWriter of the fast path. A connection uses one for all of its requests.
type response struct {
	out     *bufio.Writer
	header  http.Header
	date    time.Time
	begun   bool
	status  int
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
	w.status = status
	w.out.Write(appendStatus(w.out.AvailableBuffer(), status, w.date))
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

// dateLine is the Date header of one second.
type dateLine struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[dateLine]

// appendStatus begins a response with its status line and its date.
func appendStatus(out []byte, status int, now time.Time) []byte {
	date := lastDate.Load()
	if date == nil || date.second != now.Unix() {
		date = &dateLine{now.Unix(), "\r\nDate: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(date)
	}
	out = strconv.AppendInt(append(out, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(out, ' '), http.StatusText(status)...), date.text...)
}
