package transport

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/grpcserver"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// While the port is crowded, a stream's single reads go straight into its batches, and whoever has an answer
// sends it. Such a read needs no goroutine. One that is unusual, or would have to wait, goes to a worker as any other call does.

// singleMethod is GetCell or GetMultiplier.
type singleMethod struct {
	multiplier              bool
	cellField, productField protowire.Number
	observe                 func(start time.Time, refused *refusal.Error)
}

// singleMethodOf returns nil for any other method.
func (p *Port) singleMethodOf(method protoreflect.MethodDescriptor) *singleMethod {
	name, fields := method.Name(), method.Input().Fields()
	if name != "GetCell" && name != "GetMultiplier" {
		return nil
	}
	return &singleMethod{name == "GetMultiplier", fields.ByName("cell").Number(), fields.ByName("product").Number(), p.meters.observer(string(name), true)}
}

// parse takes only a request that names a cell, and perhaps a product. The batch checks both names.
func (m *singleMethod) parse(request []byte) (read Single, ok bool) {
	read.Multiplier = m.multiplier
	for len(request) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(request)
		value, size := protowire.ConsumeString(request[max(tagSize, 0):])
		switch {
		case tagSize < 0 || size < 0 || kind != protowire.BytesType:
			return read, false
		case field == m.cellField && read.Location == "":
			read.Location = value
		case field == m.productField && read.Product == "":
			read.Product = value
		default:
			return read, false
		}
		request = request[tagSize+size:]
	}
	return read, read.Location != ""
}

// joinsBatch reports whether it has taken a call over. It stands in for the method's door.
func (s *stream) joinsBatch(call *streamCall) bool {
	p, method := s.visit.port, call.method.single
	if method == nil || len(call.request) > smallReadBytes || !p.singles.Crowded() {
		return false
	}
	read, ok := method.parse(call.request)
	if !ok || !p.singles.isOpen() || !p.singles.mayRead(&s.caller) || !p.Admission.AdmitAtOnce(singleFlow(s.caller.client)) {
		return false
	}
	start := time.Now()
	read.Authorization = s.caller.authorization
	read.Done = func(answer proto.Message, refused *refusal.Error) {
		defer s.workers.Done()
		if call.declined = answer == nil && refused == nil; call.declined {
			s.workers.Go(func() { s.work(call) })
			return
		}
		method.observe(start, refused)
		s.finish(call, answer, refused)
	}
	s.workers.Add(1)
	p.singles.join(read, true)
	return true
}

// finish doesn't wait, as it runs on the goroutine that answers other clients too.
func (s *stream) finish(call *streamCall, answer proto.Message, refused *refusal.Error) {
	if refused == nil && s.sendAtOnce(encoded{call.id, call.method.answerField, answer}) {
		call.end()
		return
	}
	s.workers.Go(func() {
		if refused == nil {
			call.Answer(answer)
		} else {
			public := Public(refused)
			public.Wait = retryAfter(public)
			call.Refuse(public)
		}
		if !call.handedOver {
			call.end()
		}
	})
}

// sendAtOnce reports false if it would have to wait, as it always would under net/http.
func (s *stream) sendAtOnce(message encoded) bool {
	select {
	case s.sending <- struct{}{}:
		defer func() { <-s.sending }()
		size := express.AnswerSize(message.answer)
		return grpcserver.TrySend(s.visit.Context, size+maxWrappingBytes, func(dst []byte) ([]byte, error) { return message.appendSized(dst, size) })
	default:
		return false
	}
}
