package grpcserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// rawClient writes frames as a test likes.
type rawClient struct {
	*http2.Framer
	conn net.Conn
}

func (r *rig) raw(settings ...http2.Setting) rawClient {
	conn, err := r.network.Dial(r.t.Context(), "", "server:80")
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, http2.ClientPreface)
	c := rawClient{http2.NewFramer(conn, conn), conn}
	c.WriteSettings(settings...)
	c.ReadFrame()
	return c
}

func (c rawClient) call(id uint32, path string, more ...string) error {
	var block bytes.Buffer
	fields := append([]string{":method", "POST", ":scheme", "http", ":authority", "server", ":path", path, "content-type", "application/grpc", "user-agent", "grpc-c/1"}, more...)
	for field := range slices.Chunk(fields, 2) {
		hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
}

// await reads until a frame of that type, and returns nil if the connection ends first.
func (c rawClient) await(kind http2.FrameType) http2.Frame {
	for {
		if frame, err := c.ReadFrame(); err != nil {
			return nil
		} else if frame.Header().Type == kind {
			return frame
		}
	}
}

func TestOnlyAGRPCLibrarysOwnConnectionGoesToGRPCGo(t *testing.T) {
	for headers, want := range map[string]bool{
		"content-type=application/grpc,user-agent=grpc-go/1.83.2":                                     true,
		"content-type=application/grpc,user-agent=my-app grpc-python/1.70.0 grpc-c/45.0.0 (linux)":    true,
		"content-type=application/grpc+proto,user-agent=grpc-java-netty/1.70.0":                       true,
		"content-type=application/grpc,user-agent=grpc-node-js/1.13.0":                                true,
		"content-type=application/grpc,user-agent=grpc-go-connect/1.21.1":                             false,
		"content-type=application/grpc-web,user-agent=grpc-go/1.83.2":                                 false,
		"content-type=application/grpc,user-agent=grpc-go/1.83.2,x-forwarded-for=192.0.2.1":           false,
		"via=2.0 proxy,content-type=application/grpc,user-agent=grpc-python/1.70.0 grpc-c/45 (linux)": false,
		"content-type=application/grpc":                                                               false,
	} {
		var fields []hpack.HeaderField
		for field := range strings.SplitSeq(headers, ",") {
			name, value, _ := strings.Cut(field, "=")
			fields = append(fields, hpack.HeaderField{Name: name, Value: value})
		}
		if isFromGRPCLibrary(fields) != want {
			t.Errorf("%s: want %v", headers, want)
		}
	}
}

func TestAConnectionWithoutCallsHasItsPingsAnsweredUntilItIsTooIdle(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c, start := r.raw(), time.Now()
		for range maxOpeningBytes / 10 {
			if c.WritePing(false, [8]byte{1}); c.await(http2.FramePing) == nil {
				t.Fatal("a ping has no answer")
			}
		}
		if c.await(http2.FrameGoAway) == nil || time.Since(start) != idleLimit {
			t.Errorf("it ended after %v", time.Since(start))
		}
	})
}

func TestAnOpeningHasALimit(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c, start := r.raw(), time.Now()
		go func() {
			for range maxOpeningBytes / 1000 {
				c.WriteRawFrame(99, 0, 0, make([]byte, 1000))
			}
		}()
		if c.await(http2.FrameGoAway) == nil || time.Since(start) > 0 {
			t.Errorf("it ended after %v", time.Since(start))
		}
	})
}

func TestALonePingIsAnsweredLate(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c := r.raw()
		c.call(1, "/t/Unknown")
		c.await(http2.FrameRSTStream)
		for i := range byte(10) {
			start := time.Now()
			c.WritePing(false, [8]byte{i})
			if pong, ok := c.await(http2.FramePing).(*http2.PingFrame); !ok || pong.Data[0] != i || time.Since(start) != pongDelay {
				t.Fatalf("after %v came %v", time.Since(start), pong)
			}
		}
	})
}

func TestResetCallsCountAgainstTheLimitUntilTheirHandlersReturn(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.mux.HandleFunc("/t/Deaf", func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
		c := r.raw()
		go io.Copy(io.Discard, c.conn)
		go func() {
			for id := uint32(1); id < 10*maxStreams; id += 2 {
				c.call(id, "/t/Deaf")
				c.WriteRSTStream(id, http2.ErrCodeCancel)
			}
		}()
		if synctest.Wait(); r.running.Load() != maxStreams {
			t.Errorf("%d handlers are running", r.running.Load())
		}
	})
}

func TestAConnectionKeepsFewAnswersWithoutTheirHandlers(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const size = 30 << 10
		r.mux.HandleFunc("/t/Answer", func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/grpc")
			w.Write(append([]byte{0, 0, 0, size >> 8, 0}, make([]byte, size)...))
		})
		c := r.raw(http2.Setting{ID: http2.SettingInitialWindowSize})
		go io.Copy(io.Discard, c.conn)
		for i := range uint32(maxStreams) {
			c.call(2*i+1, "/t/Answer")
		}
		synctest.Wait()
		if returned := maxStreams - r.running.Load(); returned*size > maxUnsentOfConn {
			t.Errorf("%d handlers have left their answers behind", returned)
		}
	})
}

func TestAConnectionThatTakesNoBytesIsClosed(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c := r.raw(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
		c.WriteWindowUpdate(0, 1<<30)
		c.call(1, "/t/Flood")
		c.WriteData(1, true, make([]byte, 5))
		if time.Sleep(timeLimit + time.Second); r.open.Load() != 0 || r.running.Load() != 0 {
			t.Errorf("%d handlers and %d connections are left", r.running.Load(), r.open.Load())
		}
	})
}

// someFrames has a call, an acknowledgement of settings, and a ping.
func someFrames() []byte {
	var out bytes.Buffer
	c := rawClient{Framer: http2.NewFramer(&out, nil)}
	c.WriteSettings()
	c.WritePing(false, [8]byte{})
	c.call(1, "/t/Echo")
	c.WriteSettingsAck()
	c.WriteData(1, true, []byte{0, 0, 0, 0, 3, 10, 1, 7})
	c.WriteSettingsAck()
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0x82}})
	c.WriteContinuation(3, true, []byte{0x84})
	return out.Bytes()
}

// FuzzConnection sends any bytes after the preface. Nothing may panic, or be left once the client has gone.
func FuzzConnection(f *testing.F) {
	f.Add(someFrames())
	f.Add(bytes.ReplaceAll(someFrames(), []byte("\x00\x00\x00\x00\x03\x0a"), []byte("\x01\xff\x00\x00\x03\x0a")))
	f.Add(someFrames()[9:])
	f.Fuzz(func(t *testing.T, frames []byte) {
		withRig(t, func(t *testing.T, r *rig) {
			conn, _ := r.network.Dial(t.Context(), "", "server:80")
			go io.Copy(io.Discard, conn)
			conn.Write(append([]byte(http2.ClientPreface), frames...))
			time.Sleep(time.Second)
			conn.Close()
			if time.Sleep(5 * time.Second); r.open.Load() != 0 || r.running.Load() != 0 {
				t.Errorf("%d handlers and %d connections are left", r.running.Load(), r.open.Load())
			}
		})
	})
}

// FuzzFrames compares the two followers of frames with the library's reader.
func FuzzFrames(f *testing.F) {
	f.Add(someFrames(), uint8(0))
	f.Add(someFrames(), uint8(12))
	f.Fuzz(func(t *testing.T, frames []byte, piece uint8) {
		var whole, wantRead []byte
		var position framePosition
		dropped := false
		for {
			head, err := http2.ReadFrameHeader(bytes.NewReader(frames))
			if err != nil || len(frames) < 9+int(head.Length) {
				break
			}
			frame := frames[:9+head.Length]
			frames, whole = frames[len(frame):], append(whole, frame...)
			if !dropped && head.Type == http2.FrameSettings && head.Flags.Has(http2.FlagSettingsAck) && head.Length == 0 {
				dropped = true
			} else {
				wantRead = append(wantRead, frame...)
			}
			continues := (head.Type == http2.FrameHeaders || head.Type == http2.FrameContinuation) && !head.Flags.Has(http2.FlagHeadersEndHeaders)
			left := len(frame)
			for part := range slices.Chunk(frame, int(piece)+1) {
				position.advance(part)
				if left -= len(part); position.betweenFrames() != (left == 0 && !continues) {
					t.Fatalf("%d bytes before the end of %v, the position is %+v", left, head, position)
				}
			}
		}
		if got, _ := io.ReadAll(&withoutFirstAck{in: iotest.HalfReader(bytes.NewReader(whole))}); !bytes.Equal(got, wantRead) {
			t.Errorf("read %x, want %x", got, wantRead)
		}
	})
}

type fullReads struct{ io.Reader }

func (r fullReads) ReadMessageHeader(p []byte) error {
	_, err := io.ReadFull(r, p)
	return err
}

// FuzzBody checks that a request is read as it was sent, or else that reading fails.
func FuzzBody(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x02hi\x00\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00"))
	f.Add([]byte("\x01\xff\xff\xff\xffabc"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		b := body{from: fullReads{bytes.NewReader(sent)}}
		b.ctx, b.stop = context.WithCancelCause(t.Context())
		got, err := io.ReadAll(iotest.HalfReader(&b))
		rest := sent
		for len(rest) >= 5 && len(rest) >= 5+(*prefix)(rest).length() {
			rest = rest[5+(*prefix)(rest).length():]
		}
		if !bytes.HasPrefix(sent, got) || len(got) < len(sent)-len(rest) || (err == nil) != (len(rest) == 0) {
			t.Errorf("read %x, and then %v", got, err)
		}
	})
}

func TestACallThatKeepsMoreThanItsAnswerFlushesAllOfIt(t *testing.T) {
	for name, test := range map[string]struct {
		cookie       int
		ended, waits bool
	}{"a small request": {0, true, false}, "an unread request": {0, false, true}, "large headers": {8000, true, true}} {
		withRig(t, func(t *testing.T, r *rig) {
			r.mux.HandleFunc("/t/Answer", func(w http.ResponseWriter, req *http.Request) {
				req.Body.Read(make([]byte, 1))
				req.Body.Close()
				w.Header().Set("Content-Type", "application/grpc")
				w.Write(make([]byte, 5))
				w.(http.Flusher).Flush()
			})
			c := r.raw(http2.Setting{ID: http2.SettingInitialWindowSize})
			go io.Copy(io.Discard, c.conn)
			c.call(1, "/t/Answer", "cookie", strings.Repeat("x", test.cookie))
			if test.ended {
				c.WriteData(1, true, nil)
			} else {
				c.WriteData(1, false, make([]byte, 1000))
			}
			if synctest.Wait(); (r.running.Load() == 1) != test.waits {
				t.Errorf("%s: %d handlers are waiting", name, r.running.Load())
			}
		})
	}
}
