package gateway

import (
	"context"
	"iter"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// This file carries streams of prices over Connect and REST.

func (r *router) serveWatch(method protoreflect.MethodDescriptor) {
	overConnect := connect.NewServerStreamHandler(procedure(method), streamOverConnect(r.gateway.watch), r.connectOptions(method))
	r.mount(method, r.newDoor(method, security.Read, admission.Control), overConnect, r.watchOverREST)
}

func streamOverConnect[Req, M any](run func(context.Context, *Req, func(iter.Seq[*M]) error) error) func(context.Context, *connect.Request[decoded[Req]], *connect.ServerStream[M]) error {
	return func(ctx context.Context, req *connect.Request[decoded[Req]], stream *connect.ServerStream[M]) error {
		if req.Msg.err != nil {
			return connectError(visitOf(ctx).refuse(req.Msg.err))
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
			return streamTo(visitOf(ctx).writer, messages, stream.Send)
		})
		if visitOf(ctx).refuse(err); started {
			visitOf(ctx).refused = nil
		}
		return connectError(refusalOf(err))
	}
}

// watchOverREST writes one object a line. Once it has begun, an error can only
// end the stream: a line of another shape would be taken for a publication.
// For that reason, only a client that asks for them gets empty lines as signs of life, and the others get spaces.
func (r *router) watchOverREST(w http.ResponseWriter, hr *http.Request, path map[string]string) error {
	var req apiv1.WatchMultipliersRequest
	if err := r.decoder.rest(hr, path, &req); err != nil {
		return err
	}
	keepAlive := hr.Header.Get("Twinsurge-Keep-Alive") == "true"
	var line []byte
	lastWrite := time.Now()
	send := func(messages iter.Seq[*apiv1.Multiplier]) error {
		signDue := keepAlive || time.Since(lastWrite) >= longestQuiet
		if signDue && r.gateway.watches.Following() { // or it would keep the client at a node that is cut off
			messages = orNil(messages)
		}
		return streamTo(w, messages, func(m *apiv1.Multiplier) (err error) {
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
		return r.gateway.watch(hr.Context(), &req, func(messages iter.Seq[*apiv1.Multiplier]) error {
			start()
			return send(messages)
		})
	})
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
	renew := func() { control.SetWriteDeadline(time.Now().Add(slowClientLimit)) }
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
