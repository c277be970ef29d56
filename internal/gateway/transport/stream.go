package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/platform/stack"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// maxStreamCalls may be in progress on one stream. Beyond that it isn't read, and so its sender waits.
	maxStreamCalls = 256
	// spareWorkers wait on each stream between calls, because growing a fresh stack costs as much as a small read.
	spareWorkers = 2

	// In every message of a stream, either way, field 1 is the id. In an answer, field 2 is a refusal.
	idField, refusalField protowire.Number = 1, 2
)

var (
	errNotOneRequest = schema.Invalid("body", "a message of this stream holds an id and exactly one request, in protobuf's binary form")
	errStreamStalled = refusal.New(refusal.Unavailable, "the stream has been idle, or in the middle of a message, for too long: open another")
)

// streamed is a unary method as a stream carries it.
type streamed struct {
	serve       framedHandler
	answerField protowire.Number
	single      *singleMethod // or nil
}

// ServeStream mounts a method whose messages each wrap a request of a unary method that is
// already served. Each takes that method's door, so a stream gains no share that calls wouldn't have.
func (p *Port) ServeStream(method protoreflect.MethodDescriptor, need security.Scope) {
	carried := map[protowire.Number]streamed{}
	for unary, serve := range p.framed {
		if in := fieldOfType(method.Input(), unary.Input()); in != nil {
			carried[in.Number()] = streamed{serve, fieldOfType(method.Output(), unary.Output()).Number(), p.singleMethodOf(unary)}
		}
	}
	handler := connect.NewBidiStreamHandler(Procedure(method), func(ctx context.Context, bidi *connect.BidiStream[envelope, encoded]) error {
		s := &stream{visit: VisitOf(ctx), bidi: bidi, carried: carried,
			slots: make(chan struct{}, maxStreamCalls), sending: make(chan struct{}, 1), next: make(chan *streamCall)}
		s.caller = batchCaller{address: s.visit.address, authorization: s.visit.authorization, grant: s.visit.Grant, client: s.visit.Client}
		if refused := s.visit.refuse(s.run()); refused != nil {
			return ConnectError(refused)
		}
		return nil
	}, p.connectOptions(method))
	p.mountConnect(method, p.newDoor(method, need, admission.Control), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := VisitOf(r.Context())
		v.writer = &corkedWriter{ResponseWriter: w}
		handler.ServeHTTP(v.writer, r)
	}))
}

func fieldOfType(in, kind protoreflect.MessageDescriptor) protoreflect.FieldDescriptor {
	for i := range in.Fields().Len() {
		if field := in.Fields().Get(i); field.Message() == kind {
			return field
		}
	}
	return nil
}

// envelope is a message of a stream, with its request still encoded: that is decoded in a permit.
type envelope struct {
	id      uint64
	field   protowire.Number // zero unless there is exactly one besides the id
	request []byte
	pooled  *[]byte // which holds the request, unless that is small
}

// requestBuffers keep a stream of sends from being most of a node's garbage. A request takes over half of its buffer.
var requestBuffers, _ = mem.NewBinaryTieredBufferPool(12, 13, 14, 15, 16, 17, 18)

const leastPooled, mostPooled = 2<<10 + 1, 256 << 10

// open keeps no part of data.
func (e *envelope) open(data []byte) {
	fields := 0
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			fields = 0
			break
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		switch value := data[tagSize:size]; {
		case number == idField && kind == protowire.VarintType:
			e.id, _ = protowire.ConsumeVarint(value)
		case kind == protowire.BytesType:
			e.request, _ = protowire.ConsumeBytes(value)
			e.field, fields = number, fields+1
		default:
			fields += 2
		}
		data = data[size:]
	}
	if fields != 1 {
		e.field = 0
	}
	if size := len(e.request); size < leastPooled || size > mostPooled {
		e.request = bytes.Clone(e.request)
	} else {
		e.pooled = requestBuffers.Get(size)
		e.request = append((*e.pooled)[:0], e.request...)
	}
}

// encoded is an answer in a stream's message.
type encoded struct {
	id     uint64
	field  protowire.Number
	answer proto.Message
}

func (e *encoded) appendTo(dst []byte) ([]byte, error) {
	return e.appendSized(dst, express.AnswerSize(e.answer))
}

// maxWrappingBytes is what the id, two tags and a length can add to an answer.
const maxWrappingBytes = 2 + 2*binary.MaxVarintLen64

func (e *encoded) appendSized(dst []byte, size int) ([]byte, error) {
	dst = protowire.AppendVarint(protowire.AppendTag(dst, idField, protowire.VarintType), e.id)
	dst = protowire.AppendVarint(protowire.AppendTag(dst, e.field, protowire.BytesType), uint64(size))
	return express.AppendAnswer(dst, e.answer, size)
}

// stream serves one client's stream of calls.
type stream struct {
	visit   *Visit      // only for the goroutine that receives
	caller  batchCaller // the same
	bidi    *connect.BidiStream[envelope, encoded]
	carried map[protowire.Number]streamed

	slots   chan struct{} // one for each call in progress
	next    chan *streamCall
	spare   atomic.Int32
	workers sync.WaitGroup
	shed    shedCalls

	sending chan struct{} // a lock, for which a call may wait up to twice SlowClientLimit
	// These count messages. They stand in for deadlines, which HTTP/2 makes dear to renew.
	received, offered, sent atomic.Uint64
}

// run returns once the client has ended the stream or the node has had to, and every call is answered.
func (s *stream) run() error {
	control := http.NewResponseController(s.visit.writer)
	control.SetReadDeadline(time.Time{})
	control.SetWriteDeadline(time.Time{})
	body := s.visit.ReadCloser // each read of which is a message to the connection's goroutine
	s.visit.ReadCloser = struct {
		io.Reader
		io.Closer
	}{bufio.NewReader(body), body}
	over, cause := make(chan struct{}), make(chan error, 1)
	var watcher sync.WaitGroup
	watcher.Go(func() { s.watch(control, over, cause) })
	err := s.receive()
	close(s.next)
	s.workers.Wait()
	close(over)
	watcher.Wait()
	control.SetWriteDeadline(time.Now().Add(SlowClientLimit)) // for the trailers
	select {
	case err = <-cause:
	default:
	}
	return err
}

// receive hands each request to a worker, together with the memory that it holds.
func (s *stream) receive() error {
	for {
		s.slots <- struct{}{}
		in, err := s.bidi.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		method, known := s.carried[in.field]
		if !known { // it would pass no door, so answering such messages one by one could cost without limit
			return errNotOneRequest
		}
		if err := s.visit.Hold(BytesPerVisit / 2); err != nil { // a call that is refused has no visit, but may still wait to be told
			return err
		}
		s.received.Add(1)
		call := &streamCall{stream: s, envelope: in, method: method, held: len(in.request) + BytesPerVisit/2}
		call.Reset(in.request)
		s.visit.nextMessage(call.held)
		if s.joinsBatch(call) {
			continue
		}
		select {
		case s.next <- call:
		default:
			s.workers.Go(func() { s.work(call) })
		}
	}
}

func (s *stream) work(call *streamCall) {
	stack.Grow()
	from := s.visit // of which only what never changes is used
	for call != nil {
		call.method.serve(from.Context, call, from.address, from.authorization, call.Size())
		if !call.handedOver {
			call.end()
		}
		if call = nil; s.spare.Add(1) <= spareWorkers {
			call = <-s.next
		}
		s.spare.Add(-1)
	}
}

// watch stops the reading when the node is stopping, the token no longer holds, or no message has come for long, and
// the writing when the client takes no answers. It gives the reason for the first to cause.
func (s *stream) watch(control *http.ResponseController, over <-chan struct{}, cause chan<- error) {
	stop := func(why error) {
		select {
		case cause <- why:
			control.SetReadDeadline(time.Now())
		default:
		}
	}
	tick, life := time.NewTicker(SlowClientLimit), s.visit.port.Life.Done()
	defer tick.Stop()
	recheck := time.NewTicker(timing.Report)
	defer recheck.Stop()
	var received, offered uint64
	for quiet := time.Duration(0); ; {
		select {
		case <-over:
			return
		case <-life:
			life = nil
			stop(ErrStopping)
		case <-recheck.C:
			if _, err := s.visit.port.authorize(s.visit.address, s.visit.authorization, s.visit.need); err != nil {
				stop(err)
			}
		case <-tick.C:
			if quiet += SlowClientLimit; s.received.Load() != received {
				quiet = 0
			}
			if quiet >= IdleClientLimit {
				stop(errStreamStalled)
			}
			if s.sent.Load() < offered {
				control.SetWriteDeadline(time.Now())
			}
			received, offered = s.received.Load(), s.offered.Load()
		}
	}
}

// streamCall is one request of a stream. Reading it gives its body.
type streamCall struct {
	bytes.Reader
	stream *stream
	*envelope
	method     streamed
	held       int
	handedOver bool // to refuseSoon
	declined   bool // by a batch of single reads
}

func (c *streamCall) end() {
	from := c.stream.visit
	from.port.Admission.Memory.Give(from.Client, c.held)
	if c.pooled != nil {
		requestBuffers.Put(c.pooled)
	}
	<-c.stream.slots
}

func (*streamCall) Close() error { return nil }

func (c *streamCall) Answer(m proto.Message) {
	if err := c.stream.visit.FitsGRPC(m, askForLess); err != nil { // or the client would end the whole stream
		c.Refuse(RefusalOf(err))
		return
	}
	c.stream.send(encoded{c.id, c.method.answerField, m})
}

func (c *streamCall) Refuse(r *refusal.Error) {
	why := refusalMessage(r, r.Wait)
	if c.handedOver = r.Reason == refusal.Overloaded; c.handedOver {
		c.stream.refuseSoon(shedCall{c, why})
	} else {
		c.stream.send(encoded{c.id, refusalField, why})
	}
}

func refusalMessage(r *refusal.Error, retryAfter time.Duration) *apiv1.Refusal {
	return &apiv1.Refusal{Reason: string(r.Reason), Message: r.Message, RetryAfterSeconds: uint32(retryAfter / time.Second)}
}

// send writes messages together. It ignores a failure, which ends the receiving too.
func (s *stream) send(messages ...encoded) {
	s.offered.Add(1)
	s.sending <- struct{}{}
	for i := range messages {
		s.visit.writer.(*corkedWriter).corked = i < len(messages)-1
		s.bidi.Send(&messages[i])
	}
	s.sent.Add(1)
	<-s.sending
}
