package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
)

const readHead = "GET /v1/cells/892a100d2c3ffff/multiplier HTTP/1.1\r\n"

// overloadedListener returns the listener of a node that starves, and a function that connects to it and sends some bytes.
func overloadedListener(t *testing.T) (_ net.Listener, connect func(head string) net.Conn) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	plain.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute))
	port := &Port{Config: Config{Admission: admission.New(1, 1<<20)}}
	for range 20 {
		port.Admission.Observe(admission.Sample{Delay: time.Second, Cores: 1})
	}
	l := port.Pace(plain)
	t.Cleanup(func() { l.Close() })
	return l, func(head string) net.Conn {
		conn, err := net.Dial("tcp", plain.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, head)
		return conn
	}
}

// FLOOD-8
func TestInAnOverloadOnlyReadersWaitBehindReadersConnections(t *testing.T) {
	const readers = 60
	l, connect := overloadedListener(t)
	heads := map[string]string{} // by the client's address
	crowd := func() {
		for i := range readers / 2 {
			head := []string{readHead, "POST /v1/multipliers:read HTTP/1.1\r\n", ""}[i%3]
			heads[connect(head).LocalAddr().String()] = head
		}
	}
	crowd()
	others := map[string]bool{"POST /v1/events HTTP/1.1\r\n": true, "GET /readyz HTTP/1.1\r\n": true, "PRI * HTTP/2.0\r\n": true}
	for head := range others {
		heads[connect(head).LocalAddr().String()] = head
		connect(head).Close()
		connect(readHead).Close()
	}
	crowd()
	time.Sleep(50 * time.Millisecond) // for the last bytes to arrive
	for turn := 0; len(heads) > 0; turn++ {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		want, waiting := heads[conn.RemoteAddr().String()]
		if !waiting {
			t.Fatal("an abandoned connection was accepted")
		}
		delete(heads, conn.RemoteAddr().String())
		got := make([]byte, len(want))
		conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
			t.Fatalf("read %q, not %q: %v", got, want, err)
		}
		if others[want] && turn > len(others) {
			t.Errorf("%q waited for %d other connections", want, turn)
		}
	}
}

func TestClosingTheListenerClosesTheConnectionsThatWait(t *testing.T) {
	l, connect := overloadedListener(t)
	clients := map[string]net.Conn{}
	for range 10 {
		client := connect(readHead)
		clients[client.LocalAddr().String()] = client
	}
	for range 2 {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		delete(clients, conn.RemoteAddr().String())
	}
	l.Close()
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a closed listener gave %v", err)
	}
	for _, client := range clients {
		if _, err := client.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a connection was left open")
		}
	}
}
