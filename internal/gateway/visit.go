package gateway

import (
	"context"
	"io"
	"net/http"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	// bytesPerVisit is about what a request costs in stacks and buffers, whatever it holds.
	bytesPerVisit = 16 << 10
	// bodyCopies is how many times over a body is in memory while it is decoded.
	bodyCopies = 3
	// envelopeBytes precede a message over gRPC.
	envelopeBytes = 5
)

var errOverloaded = refusal.New(refusal.Overloaded, "this node has too many requests in flight: wait a moment and send it again")

// visit is one request's stay at the gateway: its context, its body and the
// memory that it holds until its answer is written. The body is charged as it
// arrives, never as announced, so that a stranger can't reserve what it won't send.
type visit struct {
	context.Context
	io.ReadCloser
	writer    http.ResponseWriter
	budget    *budget
	held      int
	bodyBytes int
	bodyLimit int
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// Value implements context.Context.
func (v *visit) Value(key any) any {
	if key == (visitKey{}) {
		return v
	}
	return v.Context.Value(key)
}

// hold charges the request for n more bytes.
func (v *visit) hold(n int) error {
	if !v.budget.take(n) {
		return errOverloaded
	}
	v.held += n
	return nil
}

// Read reads the body. Its refusals are Connect's errors, which that library passes on as they are.
func (v *visit) Read(p []byte) (int, error) {
	n, err := v.ReadCloser.Read(p)
	if v.bodyBytes += n; v.bodyBytes > v.bodyLimit {
		return 0, connectError(v.tooLarge())
	}
	if v.hold(n*bodyCopies) != nil {
		return 0, connectError(errOverloaded)
	}
	return n, err
}

func (v *visit) tooLarge() *refusal.Error {
	return refusal.New(refusal.TooLarge, "the body of this request may have at most %d MiB: split it", v.bodyLimit>>20)
}

func (v *visit) end() { v.budget.give(v.held) }

// discardBody reads what is left of a refused request, within reason. Simple
// clients write all of it before they read, and would see only a broken pipe.
func (v *visit) discardBody() {
	v.end()
	v.held = 0
	io.CopyN(io.Discard, v.ReadCloser, 4*maxSendBytes)
}
