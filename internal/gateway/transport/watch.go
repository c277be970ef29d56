package transport

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

// This file carries streams of prices over Connect and REST.

// maxUnsentBytes is how much of a stream may wait in the kernel. Left alone, Linux takes
// 4 MiB, which go stale there, and lets the writer on only once a third has been read.
// A subscriber that takes longer than SlowClientLimit over that would seem to have stopped.
const maxUnsentBytes = 32 << 10

// Streamer is a method that answers with a stream. It calls send whenever it has messages, and at first perhaps with none.
type Streamer[Req, M any] = func(ctx context.Context, req *Req, send func(iter.Seq[*M]) error) error

type watcher = Streamer[apiv1.WatchMultipliersRequest, apiv1.Multiplier]

// ServeWatch mounts the method that streams multipliers. Quiet streams get signs of life only while following reports that the node hears its logs.
func (p *Port) ServeWatch(method protoreflect.MethodDescriptor, watch watcher, following func() bool) {
	watch = paced(watch)
	overREST := func(w http.ResponseWriter, hr *http.Request, path map[string]string) error {
		return p.watchOverREST(w, hr, path, watch, following)
	}
	overConnect := connect.NewServerStreamHandler(Procedure(method), streamOverConnect(withSignsOfLife(watch, following)), p.connectOptions(method))
	p.mount(method, p.newDoor(method, security.Read, admission.Control), overConnect, overREST)
}

// withSignsOfLife gives a quiet stream an empty message now and then, if it has asked for notices.
// Proxies time each stream of an HTTP/2 connection, so the connection's pings don't keep one open.
func withSignsOfLife(watch watcher, following func() bool) watcher {
	return func(ctx context.Context, req *apiv1.WatchMultipliersRequest, send func(iter.Seq[*apiv1.Multiplier]) error) error {
		if !req.Notices {
			return watch(ctx, req, send)
		}
		lastSent := time.Now()
		return watch(ctx, req, func(messages iter.Seq[*apiv1.Multiplier]) error {
			if time.Since(lastSent) >= longestQuiet && following() {
				messages = orNil(messages)
			}
			return send(func(yield func(*apiv1.Multiplier) bool) {
				for m := range messages {
					lastSent = time.Now()
					if !yield(cmp.Or(m, signOfLife)) {
						return
					}
				}
			})
		})
	}
}

var signOfLife = new(apiv1.Multiplier)

func streamOverConnect[Req, M any](run Streamer[Req, M]) func(context.Context, *connect.Request[decoded[Req]], *connect.ServerStream[M]) error {
	return func(ctx context.Context, req *connect.Request[decoded[Req]], stream *connect.ServerStream[M]) error {
		if req.Msg.err != nil {
			return ConnectError(VisitOf(ctx).refuse(req.Msg.err))
		}
		started := false
		err := run(ctx, &req.Msg.request, func(messages iter.Seq[*M]) error {
			if !started {
				started = true
				forbidBuffering(stream.ResponseHeader())
				if err := stream.Send(nil); err != nil { // the headers
					return err
				}
			}
			return streamTo(VisitOf(ctx).writer, messages, stream.Send)
		})
		if VisitOf(ctx).refuse(err); started {
			VisitOf(ctx).refused = nil
		}
		return ConnectError(RefusalOf(err))
	}
}

// watchOverREST writes one object a line. Once it has begun, an error can only
// end the stream: a line of another shape would be taken for a publication.
// For that reason, only a client that asks for them gets empty lines as signs of life, and the others get spaces.
func (p *Port) watchOverREST(w http.ResponseWriter, hr *http.Request, path map[string]string, watch watcher, following func() bool) error {
	var req apiv1.WatchMultipliersRequest
	if err := p.decoder.rest(hr, path, &req); err != nil {
		return err
	}
	keepAlive := hr.Header.Get("Twinsurge-Keep-Alive") == "true"
	var line []byte
	lastWrite := time.Now()
	send := func(messages iter.Seq[*apiv1.Multiplier]) error {
		signDue := keepAlive || time.Since(lastWrite) >= longestQuiet
		if signDue && following() { // or it would keep the client at a node that is cut off
			messages = orNil(messages)
		}
		return streamTo(w, messages, func(m *apiv1.Multiplier) (err error) {
			if keepAlive && !req.Snapshot && !req.Notices && m.GetUnconfirmedRegion() != "" { // the Python client takes every object for a price
				return nil
			}
			lastWrite = time.Now()
			end := byte('\n')
			if line = line[:0]; m != nil {
				line, err = appendWatchLine(line, m)
			} else if !keepAlive {
				end = ' '
			}
			if err == nil {
				_, err = w.Write(append(line, end))
			}
			return err
		})
	}
	return streamLines(w, func(start func()) error {
		return watch(hr.Context(), &req, func(messages iter.Seq[*apiv1.Multiplier]) error {
			start()
			return send(messages)
		})
	})
}

// appendWatchLine gives the end of a snapshot, and a watermark, only their own fields. Zeros would look like a price.
func appendWatchLine(line []byte, m *apiv1.Multiplier) ([]byte, error) {
	switch {
	case m.Cell != "":
		return AppendJSON(line, m)
	case m.GetSnapshotDone():
		return append(line, `{"snapshot_done":true}`...), nil
	}
	line = strconv.AppendInt(append(line, `{"watermark_ms":"`...), m.WatermarkMs, 10)
	line = strconv.AppendBool(append(line, `","partial":`...), m.Partial)
	if m.UnconfirmedRegion != nil {
		line = strconv.AppendQuote(append(line, `,"unconfirmed_region":`...), *m.UnconfirmedRegion)
	}
	return append(line, '}'), nil
}

// ServeMirror mounts the method that streams a mirror's updates.
func (p *Port) ServeMirror(method protoreflect.MethodDescriptor, mirror Streamer[apiv1.MirrorMultipliersRequest, apiv1.MirrorUpdate]) {
	mirror = paced(mirror)
	overREST := func(w http.ResponseWriter, hr *http.Request, path map[string]string) error {
		var req apiv1.MirrorMultipliersRequest
		if err := p.decoder.rest(hr, path, &req); err != nil {
			return err
		}
		var line []byte
		return streamLines(w, func(start func()) error {
			return mirror(hr.Context(), &req, func(updates iter.Seq[*apiv1.MirrorUpdate]) error {
				start()
				return streamTo(w, updates, func(u *apiv1.MirrorUpdate) (err error) {
					if line, err = AppendJSON(line[:0], u); err == nil {
						_, err = w.Write(append(line, '\n'))
					}
					return err
				})
			})
		})
	}
	overConnect := connect.NewServerStreamHandler(Procedure(method), streamOverConnect(mirror), p.connectOptions(method))
	p.mount(method, p.newDoor(method, security.Read, admission.Control), overConnect, overREST)
}

// streamLines runs a stream over REST, and returns its error unless it has called start.
func streamLines(w http.ResponseWriter, stream func(start func()) error) error {
	started := false
	err := stream(func() {
		if !started {
			started = true
			w.Header().Set("Content-Type", "application/x-ndjson")
			forbidBuffering(w.Header())
		}
	})
	if started {
		return nil
	}
	return err
}

// forbidBuffering tells proxies to pass each part of a stream on at once, and not to gather it for a cache or a compressor.
func forbidBuffering(h http.Header) {
	h.Set("Cache-Control", "no-store, no-transform")
	h.Set("X-Accel-Buffering", "no")
}

// orNil yields the messages, or one nil if there are none.
func orNil(messages iter.Seq[*apiv1.Multiplier]) iter.Seq[*apiv1.Multiplier] {
	return func(yield func(*apiv1.Multiplier) bool) {
		none := true
		for m := range messages {
			if none = false; !yield(m) {
				return
			}
		}
		if none {
			yield(nil)
		}
	}
}

// streamTo sends and flushes messages, and renews the server's time limits for each few of them.
func streamTo[M any](w http.ResponseWriter, messages iter.Seq[*M], send func(*M) error) error {
	control := http.NewResponseController(w)
	renew := func() { control.SetWriteDeadline(time.Now().Add(SlowClientLimit)) }
	control.SetReadDeadline(time.Time{})
	renew()
	sent := 0
	for m := range messages {
		if err := send(m); err != nil {
			return err
		}
		if sent++; sent%100 == 0 {
			renew()
		}
	}
	return control.Flush()
}

// LimitUnsent keeps a stream's messages from going stale in the kernel.
func LimitUnsent(ctx context.Context) {
	if conn, ok := connectionOf(ctx); ok {
		socket.LimitUnsent(conn.Conn, maxUnsentBytes)
	}
}
