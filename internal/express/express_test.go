package express

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// rig is a pool over TLS to a server that echoes. It refuses a GetCell unread,
// and holds a Send until its caller has gone.
type rig struct {
	*Pool
	server *Server
	held   atomic.Int64
	stop   context.CancelFunc
}

func (r *rig) handle(ctx context.Context, call *Call) {
	if call.Method == GetCell {
		call.Refuse(&refusal.Error{Reason: refusal.Overloaded, Message: "not now", Wait: 3 * time.Second})
		return
	}
	var echo wrapperspb.StringValue
	if err := ReadAll(call, func(body []byte) error { return proto.Unmarshal(body, &echo) }); err != nil {
		call.Refuse(refusal.New(refusal.Invalid, "%v", err))
		return
	}
	if call.Method == Send {
		r.held.Add(1)
		<-ctx.Done()
		r.held.Add(-1)
	} else if echo.Value == "slow" {
		time.Sleep(2 * watchAfter)
	}
	call.Answer(&echo)
}

func newRig(t *testing.T, slowLimit time.Duration) *rig {
	r := new(rig)
	r.server = &Server{Handle: r.handle, SlowLimit: slowLimit, IdleLimit: time.Minute, MaxDiscard: 4 << 20}
	r.server.Life, r.stop = context.WithCancel(t.Context())
	listener := httptest.NewTLSServer(r.server)
	t.Cleanup(listener.Close)
	r.Pool = &Pool{URL: listener.URL, HTTP: listener.Client(), Life: t.Context()}
	return r
}

// call waits for a connection.
func (r *rig) call(ctx context.Context, method Method, text string) error {
	for ; ; time.Sleep(time.Millisecond) {
		var echo wrapperspb.StringValue
		if err := r.Call(ctx, method, wrapperspb.String(text), &echo); err == nil && echo.Value != text {
			return fmt.Errorf("sent %.20q, and got %.20q back", text, echo.Value)
		} else if err != ErrUseHTTP {
			return err
		}
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatal("in vain:", what)
		}
	}
}

func TestEachCallGetsItsOwnAnswer(t *testing.T) {
	r := newRig(t, time.Minute)
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			for _, text := range []string{"", "slow", fmt.Sprint(caller), strings.Repeat(fmt.Sprint(caller), 2<<20), "slow", ""} {
				if err := r.call(t.Context(), ReadCells, text); err != nil {
					t.Error(err)
				}
				got, _ := errors.AsType[*refusal.Error](r.call(t.Context(), GetCell, text))
				if want := (refusal.Error{Reason: refusal.Overloaded, Message: "not now", Wait: 3 * time.Second}); got == nil || *got != want {
					t.Errorf("the refusal came as %+v", got)
				}
			}
		})
	}
	callers.Wait()
}

func TestASilentNodeHoldsFewCallsAndHearsThatTheyAreGivenUp(t *testing.T) {
	r := newRig(t, time.Minute)
	ctx, giveUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var begun int64
	begin := func() {
		begun++
		callers.Go(func() {
			if err := r.call(ctx, Send, "x"); err != context.Canceled {
				t.Errorf("got %v", err)
			}
		})
	}
	defer callers.Wait()
	defer giveUp()
	// Callers poll, and hundreds of them would starve the handshakes. So the crowd competes only for the last few connections.
	await(t, "nearly every connection is in use", func() bool {
		if r.held.Load() == begun {
			begin()
		}
		return begun == maxConnections-4
	})
	for begun < 3*maxConnections {
		begin()
	}
	await(t, "every connection is in use", func() bool { return r.held.Load() >= maxConnections })
	time.Sleep(5 * dialGap)
	if held := r.held.Load(); held > maxConnections {
		t.Errorf("%d calls were held", held)
	}
	giveUp()
	callers.Wait()
	await(t, "the server lets go", func() bool { return r.held.Load() == 0 })
	if err := r.call(t.Context(), ReadCells, "a late answer must not be taken for this one's"); err != nil {
		t.Error(err)
	}
}

func TestOnlyAnOverloadedNodeIsKeptToFewConnections(t *testing.T) {
	const calls = 2 * overloadedConnections
	r, release := newRig(t, time.Minute), make(chan struct{})
	r.server.Handle = func(ctx context.Context, call *Call) {
		r.held.Add(1)
		<-release
		r.handle(ctx, call)
	}
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { _ = r.call(t.Context(), GetCell, "x") })
	}
	await(t, "every call has a connection", func() bool { return r.held.Load() == calls })
	close(release)
	callers.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open > overloadedConnections {
		t.Errorf("%d connections outlasted the refusals", r.open)
	}
}

func TestCallsInTurnDoNotSpillIntoHTTPUnlessTheNodeTakesNone(t *testing.T) {
	r := newRig(t, time.Minute)
	call := func() error {
		return r.Call(InTurn(t.Context()), ReadCells, wrapperspb.String("x"), new(wrapperspb.StringValue))
	}
	if err := r.call(t.Context(), ReadCells, "x"); err != nil { // the first handshake is the slowest
		t.Fatal(err)
	}
	var callers sync.WaitGroup
	for range 2 * maxConnections {
		callers.Go(func() {
			if err := call(); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	r.stop()
	await(t, "a call is handed back", func() bool { return call() == ErrUseHTTP })
}

func TestADeadlineEndsTheCallAtTheNodeAndKeepsTheConnection(t *testing.T) {
	r := newRig(t, time.Minute)
	await(t, "a connection is open", func() bool {
		r.mu.Lock()
		opened := r.open > 0
		r.mu.Unlock()
		if !opened {
			r.take()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.idle) == 1
	})
	first := r.idle[0]
	ctx, cancel := context.WithTimeout(t.Context(), watchAfter)
	defer cancel()
	// Only the end of its context lets the node answer.
	if err := r.Call(ctx, Send, wrapperspb.String("x"), new(wrapperspb.StringValue)); err != nil || r.take() != first {
		t.Errorf("the connection was lost: %v", err)
	}
}

func TestACallToAStoppedServerIsLeftToHTTP(t *testing.T) {
	r := newRig(t, time.Minute)
	if err := r.call(t.Context(), ReadCells, "x"); err != nil {
		t.Fatal(err)
	}
	r.stop()
	await(t, "the call is handed back", func() bool {
		return r.Call(t.Context(), ReadCells, wrapperspb.String("x"), new(wrapperspb.StringValue)) == ErrUseHTTP
	})
}

func TestASlowSenderIsDropped(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go near.Write(append(appendHead(nil, byte(ReadCells), 100), 0, 0))
	go io.Copy(io.Discard, near)
	server, began := newRig(t, 50*time.Millisecond).server, time.Now()
	server.serve(far, "", "")
	if took := time.Since(began); took < server.SlowLimit || took > server.IdleLimit/2 {
		t.Errorf("the sender was dropped after %v, want soon after %v", took, server.SlowLimit)
	}
}

// script is a connection that says what it was given, and ends.
type script struct {
	net.Conn
	in io.Reader
}

func (s script) Read(p []byte) (int, error)     { return s.in.Read(p) }
func (script) Write(p []byte) (int, error)      { return len(p), nil }
func (script) Close() error                     { return nil }
func (script) SetReadDeadline(time.Time) error  { return nil }
func (script) SetWriteDeadline(time.Time) error { return nil }

func FuzzFrames(f *testing.F) {
	var answer, refused, calls bytes.Buffer
	writeMessage(&answer, answered, wrapperspb.String("x"))
	writeRefusal(&refused, refusal.New(refusal.TooOld, "no"))
	writeRequest(&calls, GetCell, 0, wrapperspb.String("x"))
	writeRequest(&calls, ReadCells, time.Second, wrapperspb.String("x"))
	for _, seed := range [][]byte{answer.Bytes(), refused.Bytes(), calls.Bytes(), appendHead(nil, byte(ReadCells), 1<<31-1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		readAnswer(bytes.NewReader(data), new(wrapperspb.StringValue))
		handle := func(ctx context.Context, call *Call) {
			call.Method = GetCell + call.Method%2 // never held
			new(rig).handle(ctx, call)
		}
		(&Server{Life: t.Context(), Handle: handle, MaxDiscard: 100}).serve(script{in: bytes.NewReader(data)}, "", "")
	})
}
