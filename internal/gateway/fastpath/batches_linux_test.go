package fastpath

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

// echoes answers with "batched" and the target. It declines /fast/decline, and answers /fast/large with more than a socket holds.
type echoes struct{ held chan *Read }

const largeBytes = 16 << 20

func (echoes) Crowded() bool            { return true }
func (echoes) Beat() time.Duration      { return time.Millisecond }
func (echoes) Caller(*http.Request) any { return "anyone" }

func (e echoes) Serve(reads []*Read) {
	for _, r := range reads {
		switch r.Target {
		case "/fast/decline":
			r.Decline()
		case "/fast/hold":
			e.held <- r
		case "/fast/large":
			r.Answer(http.StatusOK, nil, append([]byte("batched"), make([]byte, largeBytes)...))
		default:
			go r.Answer(http.StatusOK, nil, []byte("batched "+r.Target))
		}
	}
}

type batchRig struct {
	*rig
	echoes
	accepted chan net.Conn
}

// eachSecurity runs a test without TLS and with it.
func eachSecurity(t *testing.T, test func(*testing.T, *batchRig)) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			r := &batchRig{newRig(t, true), echoes{make(chan *Read, 1)}, make(chan net.Conn, 100)}
			r.fast.Batch(r.echoes)
			r.Listener = socket.Listener{Listener: r.Listener, Meter: new(socket.Meter)}
			opened := r.Config.ConnContext
			r.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { r.accepted <- c; return opened(ctx, c) }
			if secure {
				r.StartTLS()
			} else {
				r.Start()
			}
			test(t, r)
		})
	}
}

type reader struct {
	net.Conn
	in *bufio.Reader
}

func (r *batchRig) reader(t *testing.T) reader {
	c := r.dial(t)
	if r.TLS != nil {
		config := r.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.ServerName = "example.com"
		c = tls.Client(c, config)
	}
	return reader{c, bufio.NewReader(c)}
}

func getOf(target string) string { return "GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n" }

func (c reader) answer() string {
	res, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return err.Error()
	}
	body, _ := io.ReadAll(res.Body)
	return string(body)
}

func (c reader) ask(request string) string {
	io.WriteString(c, request)
	return c.answer()
}

// lend asks until the loop answers.
func (c reader) lend(t *testing.T) {
	t.Helper()
	for range 100 {
		if c.ask(getOf("/fast/a")) == "batched /fast/a" {
			return
		}
	}
	t.Fatal("the connection was never lent")
}

func TestEachOfManyBatchedReadsGetsItsOwnAnswer(t *testing.T) {
	eachSecurity(t, func(t *testing.T, r *batchRig) {
		var readers sync.WaitGroup
		for i := range 20 {
			c := r.reader(t)
			c.lend(t)
			readers.Go(func() {
				for n := range 50 {
					target := fmt.Sprint("/fast/", i, "-", n)
					if got := c.ask(getOf(target)); !strings.Contains(got, target) {
						t.Errorf("%s got %q", target, got)
					}
				}
			})
		}
		readers.Wait()
	})
}

func TestALentConnectionGoesBackAtAnythingUnusual(t *testing.T) {
	eachSecurity(t, func(t *testing.T, r *batchRig) {
		c := r.reader(t)
		for _, step := range []struct {
			writes []string
			want   []string
		}{
			{[]string{getOf("/fast/decline")}, []string{"GETa/fast/decline"}},
			{[]string{"GET /fast/b HTTP/1.1\r\nHost: a\r\nAuthorization: other\r\n\r\n"}, []string{"Authorization:[other]"}},
			{[]string{"POST /fast/c HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nbody"}, []string{"body"}},
			{[]string{getOf("/fast/1") + getOf("/fast/2") + getOf("/fast/3")}, []string{"/fast/1", "/fast/2", "/fast/3"}},
			{[]string{getOf("/fast/4"), getOf("/fast/5")}, []string{"/fast/4", "/fast/5"}},
			{[]string{"GET /fast/split HT", "TP/1.1\r\nHost: a\r\n\r\n"}, []string{"/fast/split"}},
		} {
			c.lend(t)
			for _, text := range step.writes {
				io.WriteString(c, text)
				time.Sleep(5 * time.Millisecond)
			}
			for _, want := range step.want {
				if got := c.answer(); !strings.Contains(got, want) {
					t.Fatalf("%q got %q, without %q", step.writes, got, want)
				}
			}
		}
	})
}

// whenLent repeats a request until the loop takes it, since a lone connection is given back at each review.
func whenLent(t *testing.T, c reader, target string, taken func() bool) {
	for range 100 {
		c.lend(t)
		if io.WriteString(c, getOf(target)); taken() {
			return
		}
	}
	t.Fatal("the loop never took the request")
}

func TestASlowReaderHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	eachSecurity(t, func(t *testing.T, r *batchRig) {
		slow, other := r.reader(t), r.reader(t)
		var res *http.Response
		whenLent(t, slow, "/fast/large", func() bool {
			res, _ = http.ReadResponse(slow.in, nil)
			if res.ContentLength < largeBytes {
				io.Copy(io.Discard, res.Body)
			}
			return res.ContentLength > largeBytes
		})
		other.lend(t)
		if body, err := io.ReadAll(res.Body); err != nil || len(body) != len("batched")+largeBytes {
			t.Fatalf("%d bytes, %v", len(body), err)
		}
		slow.lend(t)
	})
}

func TestALentConnectionEndsAsAnyOther(t *testing.T) {
	eachSecurity(t, func(t *testing.T, r *batchRig) {
		evicted := r.reader(t)
		evicted.lend(t)
		admission.HangUp(<-r.accepted)
		if _, err := evicted.in.ReadByte(); err == nil {
			t.Error("a closed connection has more")
		}
		leaving, idle, busy := r.reader(t), r.reader(t), r.reader(t)
		leaving.lend(t)
		leaving.Close()
		idle.lend(t)
		var held *Read
		whenLent(t, busy, "/fast/hold", func() bool {
			select {
			case held = <-r.held:
			case <-time.After(time.Second):
				busy.answer()
			}
			return held != nil
		})
		stopped := make(chan error)
		go func() { stopped <- r.fast.Shutdown(t.Context()) }()
		if _, err := idle.in.ReadByte(); err == nil {
			t.Error("an idle connection has more")
		}
		held.Answer(http.StatusOK, nil, []byte("late"))
		if got := busy.answer(); got != "late" {
			t.Errorf("a read that was under way got %q", got)
		}
		if err := <-stopped; err != nil || r.opened.Load() != 0 {
			t.Errorf("%v, with %d connections open", err, r.opened.Load())
		}
	})
}

func FuzzARepeatedHeadIsAsNetHTTPReadsIt(f *testing.F) {
	const traced = "GET /a HTTP/1.1\r\nHost: a\r\nTraceparent: 1\r\nAuthorization: mine\r\n\r\n"
	for _, change := range [][2]string{{"/a", "/b?c"}, {": 1", ": 22"}, {"mine", "theirs"}, {": 1", ": 1\nContent-Length: 5"}, {"/a", "/a b"}, {"\r\n\r\n", "\r\n\r\nGET"}} {
		f.Add([]byte(traced), []byte(strings.Replace(traced, change[0], change[1], 1)))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var h heads
		model := h.parse(first)
		target, ok := h.repeated(second)
		if !ok {
			return
		}
		// The Batcher judges the target.
		got := parseWhole(bytes.Replace(second, append([]byte("GET "), target...), []byte("GET /"), 1))
		if got == nil || got.Host != model.Host || got.ContentLength != 0 || len(got.Header) != len(model.Header) {
			t.Fatalf("%q passes for a repeat of %q", second, first)
		}
		for name, values := range got.Header {
			if !isTracing([]byte(name)) && fmt.Sprint(values) != fmt.Sprint(model.Header[name]) {
				t.Fatalf("%s has changed in %q", name, second)
			}
		}
	})
}
