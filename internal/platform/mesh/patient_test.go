package mesh

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAMessageIsGivenUpOnlyIfNoneOfItMoves(t *testing.T) {
	const size, piece = 1 << 20, 16 << 10
	for pause, crosses := range map[time.Duration]bool{timing.Stuck - time.Second: true, timing.Stuck + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			a := newMesh(t, "a", nil)
			a.Dial = func(context.Context, string, string) (net.Conn, error) { return near, nil }
			a.SetView(viewOf("b:1"))
			a.Send(sender, receiver, wrapperspb.Bytes(make([]byte, size)))
			http.ReadRequest(bufio.NewReader(far))
			io.WriteString(far, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
			var err error
			for read := 0; read < size && err == nil; read += piece {
				time.Sleep(pause)
				_, err = io.CopyN(io.Discard, far, piece)
			}
			if crosses != (err == nil) {
				t.Errorf("with pauses of %v: %v", pause, err)
			}
			far.Close()
			time.Sleep(time.Second)
		})
	}
}

func TestAReaderTellsOfAFrameThatIsStillArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		data, _ := (&frame{from: sender, to: receiver, msg: wrapperspb.Bytes(make([]byte, 100<<10))}).appendTo(nil)
		go func() {
			for piece := range slices.Chunk(data, 1<<10) {
				time.Sleep(timing.Poll)
				near.Write(piece)
			}
		}()
		in, last := newFrameReader(far), time.Now()
		in.arriving = func(to actor.Addr) {
			if to.Service != receiver.Service || to.Shard != receiver.Shard || time.Since(last) > timing.LinkSilence {
				t.Errorf("%v was told after %v", to, time.Since(last))
			}
			last = time.Now()
		}
		if _, _, err := in.next(); err != nil {
			t.Fatal(err)
		}
		in.arriving(receiver)
	})
}
