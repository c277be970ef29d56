package fastpath

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// rig is a server whose fast routes begin with /fast. It refuses /fast/shed for the token "flood".
type rig struct {
	*httptest.Server
	fast             *Server
	quick, opened    atomic.Int64
	waiting, release chan struct{}
	gone             chan struct{}
}

func newRig(t *testing.T, withFastPath bool) *rig {
	r := &rig{waiting: make(chan struct{}, 1), release: make(chan struct{}), gone: make(chan struct{})}
	r.Server = httptest.NewUnstartedServer(r)
	s := r.Config
	s.ReadTimeout, s.WriteTimeout, s.IdleTimeout = time.Minute, time.Minute, time.Minute
	s.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { r.opened.Add(1); return ctx }
	s.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			r.opened.Add(-1)
		}
	}
	r.fast = New(s, func(_, path string) http.Handler {
		if withFastPath && strings.HasPrefix(path, "/fast") {
			return r
		}
		return nil
	})
	t.Cleanup(func() { r.fast.Close() })
	return r
}

func (r *rig) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if _, ok := w.(*response); ok {
		r.quick.Add(1)
	}
	var body []byte
	switch req.URL.Path {
	case "/fast/unread":
	case "/fast/wait":
		r.waiting <- struct{}{}
		select {
		case <-r.release:
		case <-req.Context().Done():
			close(r.gone)
		}
	default:
		body, _ = io.ReadAll(req.Body)
	}
	if req.URL.Path == "/fast/shed" && req.Header.Get("Authorization") == "flood" {
		w.Header().Set("Content-Length", "0")
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	answer := fmt.Sprint(req.Method, req.Host, req.URL, req.Header, string(body), req.RemoteAddr != "")
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	io.WriteString(w, answer)
}

func (r *rig) dial(t *testing.T) net.Conn {
	c, err := net.Dial("tcp", r.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c.SetDeadline(time.Now().Add(time.Minute))
	t.Cleanup(func() { c.Close() })
	return c
}

// answers returns all that come on a connection until it ends.
func answers(c net.Conn) (all []string) {
	for in := bufio.NewReader(c); ; {
		res, err := http.ReadResponse(in, nil)
		if err != nil {
			return all
		}
		body, _ := io.ReadAll(res.Body)
		all = append(all, res.Status+string(body))
	}
}

const get = "GET /fast?a=1 HTTP/1.1\r\nHost: h\r\n\r\n"

func TestAnySequenceOfRequestsIsAnsweredAsNetHTTPDoes(t *testing.T) {
	post := func(path, body string) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	const shed = "GET /fast/shed HTTP/1.1\r\nHost: h\r\nauthorization:  flood \r\n"
	keeping := []string{get, shed + "\r\n", shed + "\r\n", post("/fast", get), post("/fast/unread", get), post("/slow", get), post("/fast", strings.Repeat("x", 9000)),
		"GET /slow HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /fast/shed HTTP/1.1\r\nHost: h\r\nAuthorization: modest\r\n\r\n",
		"GET /fast HTTP/1.1\nHost: h\n\n",
		post("/fast", "and an empty line") + "\r\n",
		shed + "\n",
		shed + fmt.Sprintf("content-length: %d\r\n\r\n%s", len(get), get),
		shed + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
		"POST /fast HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx",
		"GET /fast HTTP/1.1\r\nHost: h\r\nLong: " + strings.Repeat("x", 5000) + "\r\n\r\n"}
	ending := []string{shed + "Connection: close\r\n\r\n", "GET /fast HTTP/1.0\r\n\r\n", "GET /fast HTTP/1.1\r\n\r\n", shed + "Content-Length : 1\r\n\r\n",
		"POST /fast HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", "GET /fast HTTP/1.1\r\nHost: h\r\nHost: i\r\n\r\n"}
	fast, plain := newRig(t, true), newRig(t, false)
	fast.Start()
	plain.Start()
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		script := ""
		for range random.IntN(12) {
			script += keeping[random.IntN(len(keeping))]
		}
		script += ending[random.IntN(len(ending))]
		step := 20 + random.IntN(3000)
		play := func(r *rig) []string {
			c := r.dial(t)
			defer c.Close()
			go func() {
				for part := range slices.Chunk([]byte(script), step) {
					c.Write(part)
				}
			}()
			return answers(c)
		}
		if got, want := play(fast), play(plain); !slices.Equal(got, want) {
			t.Fatalf("got  %.80q\nwant %.80q", got, want)
		}
	}
	if fast.quick.Load() == 0 {
		t.Error("no request took the fast path")
	}
	for start := time.Now(); fast.opened.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("the hooks count %d connections as open", fast.opened.Load())
		}
	}
}

func TestAConnectionUnderTLSGoesToAndFro(t *testing.T) {
	r := newRig(t, true)
	r.StartTLS()
	for _, path := range []string{"/fast", "/slow", "/fast", "/fast", "/slow"} {
		res, err := r.Client().Post(r.URL+path, "text/plain", strings.NewReader("hello"))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(res.Body)
		if res.Body.Close(); !strings.Contains(string(body), "hello") {
			t.Errorf("%s gave %q", path, body)
		}
	}
	if r.quick.Load() != 3 || r.opened.Load() != 1 {
		t.Errorf("%d requests took the fast path, and %d connections are open", r.quick.Load(), r.opened.Load())
	}
}

func TestAHandlerLearnsThatItsClientHasGone(t *testing.T) {
	r := newRig(t, true)
	r.Start()
	c := r.dial(t)
	io.WriteString(c, get+"GET /fast/wait HTTP/1.1\r\nHost: h\r\n\r\n")
	<-r.waiting
	c.Close()
	select {
	case <-r.gone:
	case <-time.After(time.Minute):
		t.Error("the request's context did not end")
	}
}

func TestShutdownClosesIdleConnectionsAndAwaitsAnswers(t *testing.T) {
	r := newRig(t, true)
	r.Start()
	idle, busy := r.dial(t), r.dial(t)
	io.WriteString(idle, get)
	idle.Read(make([]byte, 1))
	io.WriteString(busy, "GET /fast/wait HTTP/1.1\r\nHost: h\r\n\r\n")
	<-r.waiting
	stopped := make(chan error, 1)
	go func() { stopped <- r.fast.Shutdown(t.Context()) }()
	if _, err := io.ReadAll(idle); err != nil || len(stopped) > 0 {
		t.Fatalf("the idle connection ended with %v, and Shutdown had returned %d times", err, len(stopped))
	}
	close(r.release)
	if got, err := answers(busy), <-stopped; len(got) != 1 || err != nil {
		t.Errorf("the answers are %q, and Shutdown returned %v", got, err)
	}
}
