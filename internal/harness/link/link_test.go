package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

const silence = 300 * time.Millisecond // how long a test listens for what must not come

// crossing is a link with one server behind it, in the west.
type crossing struct {
	*Link
	t             testing.TB
	entry, server *net.TCPListener
}

func newCrossing(t testing.TB, rtt time.Duration) crossing {
	c := crossing{Link: New(rtt), t: t, entry: listen(t), server: listen(t)}
	c.Forward(c.entry, event.West, c.server.Addr().String())
	t.Cleanup(c.Close)
	return c
}

func listen(t testing.TB) *net.TCPListener {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func (c crossing) opened(conn net.Conn, err error) net.Conn {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func (c crossing) dial() net.Conn { return c.opened(net.Dial("tcp", c.entry.Addr().String())) }

func (c crossing) accept() net.Conn {
	c.server.SetDeadline(time.Now().Add(time.Minute))
	return c.opened(c.server.Accept())
}

func hears(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func hearsNothing(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(silence))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func TestRoundTripIsNeverShorterThanAsked(t *testing.T) {
	const rtt = 80 * time.Millisecond
	c := newCrossing(t, rtt)
	east, west := c.dial(), c.accept()
	go io.Copy(west, west)
	for range 3 {
		start := time.Now()
		io.WriteString(east, "ping")
		hears(t, east, "ping")
		if took := time.Since(start); took < rtt {
			t.Fatalf("a round trip took %v", took)
		}
	}
}

func TestCutHoldsBytesAndHangUpsUntilTheHeal(t *testing.T) {
	c := newCrossing(t, time.Millisecond)
	east, west := c.dial(), c.accept()
	c.Cut(event.East)
	c.Cut(event.West)
	io.WriteString(east, "hello")
	west.(*net.TCPConn).CloseWrite()
	hearsNothing(t, west)
	hearsNothing(t, east)

	c.Heal()
	hears(t, west, "hello")
	east.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := east.Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("read: %v; want the end of the stream", err)
	}
}

func TestOneWayCut(t *testing.T) {
	c := newCrossing(t, time.Millisecond)
	east, west := c.dial(), c.accept()
	c.Cut(event.West)
	io.WriteString(east, "question")
	io.WriteString(west, "answer")
	hears(t, west, "question")
	hearsNothing(t, east)
}

func TestCallsDuringACutGetNoAnswer(t *testing.T) {
	c := newCrossing(t, time.Millisecond)
	c.Cut(event.East)
	impatient, patient := c.dial(), c.dial()
	io.WriteString(impatient, "lost")
	impatient.Close()
	io.WriteString(patient, "kept")
	hearsNothing(t, patient)
	c.server.SetDeadline(time.Now().Add(silence))
	if _, err := c.server.Accept(); err == nil {
		t.Fatal("a connection crossed the cut")
	}

	c.Heal()
	hears(t, c.accept(), "kept")
}

func TestSenderStallsInALongCut(t *testing.T) {
	c := newCrossing(t, time.Millisecond)
	east, _ := c.dial(), c.accept()
	c.Cut(event.East)
	east.SetWriteDeadline(time.Now().Add(time.Second))
	const kernelBuffers = 64 << 20
	if n, err := east.Write(make([]byte, maxSlabs*slabBytes+kernelBuffers)); err == nil {
		t.Fatalf("the link swallowed all %d bytes", n)
	}
}

func TestStreamSurvivesFlappingIntact(t *testing.T) {
	c := newCrossing(t, 4*time.Millisecond)
	east, west := c.dial(), c.accept()
	sent := make([]byte, 3*maxSlabs*slabBytes)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer east.Close()
		for rest := sent; len(rest) > 0; {
			n := min(len(rest), 1+seeded.Rand.IntN(1<<seeded.Rand.IntN(19)))
			east.Write(rest[:n])
			rest = rest[n:]
			if seeded.Rand.IntN(100) == 0 {
				c.Cut(event.East)
				time.AfterFunc(20*time.Millisecond, c.Heal)
			}
		}
	}()
	got, err := io.ReadAll(west)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d bytes and %v; want the %d that were sent", len(got), err, len(sent))
	}
}
