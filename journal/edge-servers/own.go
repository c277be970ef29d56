package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"path"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/express"
)

// The prototype's gRPC server. It has no limits, deadlines, metadata or errors, and trusts its callers.

// h2 is a gRPC connection with one goroutine, which reads. Whoever has an answer writes it.
type h2 struct {
	conn net.Conn

	mu            sync.Mutex
	out           bytes.Buffer
	frames        *http2.Framer
	streams       map[uint32]*stream
	room, initial int
	wake          chan struct{} // set if a goroutine does the writing
}

type stream struct {
	id           uint32
	method       string
	in, unsent   []byte
	room, taken  int
	begun, unary bool
}

var okHead, okTail = literal(":status", "200", "content-type", "application/grpc"), literal("grpc-status", "0")

func literal(pairs ...string) (b []byte) {
	for i, s := range pairs {
		if i%2 == 0 {
			b = append(b, 0)
		}
		b = append(append(b, byte(len(s))), s...)
	}
	return b
}

func serveH2(conn net.Conn, in *bufio.Reader) {
	in.Discard(len(http2.ClientPreface))
	h := &h2{conn: conn, streams: map[uint32]*stream{}, room: 65535, initial: 65535}
	h.frames = http2.NewFramer(&h.out, in)
	h.frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	h.frames.SetReuseFrames()
	h.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	h.frames.WriteWindowUpdate(0, window)
	h.flush()
	if *ownWriter {
		h.wake = make(chan struct{}, 1)
		go h.write()
	}
	for taken := 0; ; {
		f, err := h.frames.ReadFrame()
		if err != nil {
			return
		}
		h.mu.Lock()
		s := h.streams[f.Header().StreamID]
		var data []byte
		switch f := f.(type) {
		case *http2.SettingsFrame:
			if v, ok := f.Value(http2.SettingInitialWindowSize); ok {
				for _, s := range h.streams {
					s.room += int(v) - h.initial
				}
				h.initial = int(v)
			}
			if !f.IsAck() {
				h.frames.WriteSettingsAck()
				h.resume()
			}
		case *http2.PingFrame:
			h.frames.WritePing(true, f.Data)
			h.flush()
		case *http2.WindowUpdateFrame:
			if f.StreamID == 0 {
				h.room += int(f.Increment)
			} else if s != nil {
				s.room += int(f.Increment)
			}
			h.resume()
		case *http2.MetaHeadersFrame:
			h.streams[f.StreamID] = &stream{id: f.StreamID, method: path.Base(f.PseudoValue("path")), room: h.initial}
		case *http2.RSTStreamFrame:
			delete(h.streams, f.StreamID)
		case *http2.DataFrame:
			if taken += int(f.Length); taken > window/4 {
				h.frames.WriteWindowUpdate(0, uint32(taken))
				taken = 0
			}
			if s != nil {
				if data, s.taken = f.Data(), s.taken+int(f.Length); s.taken > window/4 {
					h.frames.WriteWindowUpdate(s.id, uint32(s.taken))
					s.taken = 0
				}
			}
		}
		h.mu.Unlock()
		if len(data) > 0 {
			s.in = append(s.in, data...)
			rest := s.in
			for len(rest) >= 5 && len(rest)-5 >= int(binary.BigEndian.Uint32(rest[1:])) {
				end := 5 + int(binary.BigEndian.Uint32(rest[1:]))
				h.request(s, rest[5:end])
				rest = rest[end:]
			}
			if len(rest) < len(s.in) {
				s.in = s.in[:copy(s.in, rest)]
			}
		}
	}
}

func (h *h2) request(s *stream, body []byte) {
	done := func(r *reply) {
		h.mu.Lock()
		defer h.mu.Unlock()
		start := len(s.unsent)
		s.unsent = r.appendTo(append(s.unsent, 0, 0, 0, 0, 0), express.AnswerSize(r.message))
		binary.BigEndian.PutUint32(s.unsent[start+1:], uint32(len(s.unsent)-start-5))
		h.push(s)
		h.flush()
	}
	if s.unary = s.method != "SendStream" && s.method != "ReadStream"; s.unary {
		ask(s.method, body, false, func(m proto.Message) { done(&reply{message: m}) })
	} else {
		askOnStream(s.method, body, done)
	}
}

func (h *h2) push(s *stream) {
	if len(s.unsent) == 0 {
		return
	}
	if !s.begun {
		s.begun = true
		h.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: okHead, EndHeaders: true})
	}
	rest := s.unsent
	for n := 0; ; rest = rest[n:] {
		if n = min(len(rest), s.room, h.room, 16<<10); n <= 0 {
			break
		}
		h.frames.WriteData(s.id, false, rest[:n])
		s.room, h.room = s.room-n, h.room-n
	}
	if s.unsent = s.unsent[:copy(s.unsent, rest)]; len(rest) == 0 && s.unary {
		h.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: okTail, EndHeaders: true, EndStream: true})
		delete(h.streams, s.id)
	}
}

func (h *h2) resume() {
	for _, s := range h.streams {
		h.push(s)
	}
	if h.out.Len() > 0 {
		h.flush()
	}
}

func (h *h2) flush() {
	if h.wake == nil {
		h.conn.Write(h.out.Bytes())
		h.out.Reset()
		return
	}
	select {
	case h.wake <- struct{}{}:
	default:
	}
}

// write keeps a slow reader from stalling the goroutine that completes everybody's answers.
func (h *h2) write() {
	var b []byte
	for range h.wake {
		h.mu.Lock()
		b = append(b[:0], h.out.Bytes()...)
		h.out.Reset()
		h.mu.Unlock()
		h.conn.Write(b)
	}
}
