package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

func pair(t *testing.T) (net.Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := Listener{Listener: listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return Wrap(near, nil), far
}

func TestBytesArriveWholeThroughFullBuffers(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		defer near.Close()
		for part := range slices.Chunk(sent, 100_001) {
			if n, err := near.Write(part); n != len(part) || err != nil {
				t.Errorf("wrote %d of %d: %v", n, len(part), err)
			}
		}
	}()
	time.Sleep(100 * time.Millisecond) // for the writer to block
	var got bytes.Buffer
	for buf := make([]byte, 7001); ; {
		n, err := far.Read(buf)
		if got.Write(buf[:n]); err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got.Bytes(), sent) {
		t.Errorf("%d bytes came, and differ from the %d sent", got.Len(), len(sent))
	}
}

func TestDeadlinesAndClosingEndAWait(t *testing.T) {
	near, far := pair(t)
	buf := make([]byte, 64<<10)
	near.SetDeadline(time.Now().Add(50 * time.Millisecond))
	var err error
	for err == nil {
		_, err = near.Write(buf)
	}
	if _, readErr := near.Read(buf); !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(readErr) {
		t.Errorf("past the deadline, got %v and %v", err, readErr)
	}
	near.SetDeadline(time.Time{})
	far.Close() // with bytes unread, which resets the connection
	if n, err := near.Read(buf); n != 0 || err == nil {
		t.Errorf("read %d bytes from a peer that has gone, and got %v", n, err)
	}
	if _, err := far.Read(buf); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, got %v", err)
	}
}
