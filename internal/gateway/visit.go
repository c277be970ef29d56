package gateway

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/security"
)

const (
	// bytesPerVisit is about what a request costs in stacks and buffers, whatever it holds.
	bytesPerVisit = 16 << 10
	// bodyCopies is how many times over a body is in memory while it is decoded.
	bodyCopies = 3
	// glanceBytes is about the size of a request for fewCells.
	glanceBytes = 20 * fewCells
	// envelopeBytes precede a message over gRPC.
	envelopeBytes = 5
	// maxDiscardBytes is how much of a refused body is still read.
	maxDiscardBytes = 4 * maxSendBytes
	// One sent away from a line is told to stay away for waitFactor times as long as it waited there.
	waitFactor, longestWait = 4, 9 * time.Second
)

var (
	errOverloaded = refusal.New(refusal.Overloaded, "this node has too many requests in flight: wait a moment and send it again")
	errBusy       = refusal.New(refusal.Overloaded, "requests are coming faster than this node can answer them: wait a moment and send it again")
)

// visit is one request's stay at the gateway: its context, its body and the
// memory that it holds until its answer is written. The body is charged as it
// arrives, never as announced, so that a stranger can't reserve what it won't send.
type visit struct {
	context.Context
	io.ReadCloser
	*door
	writer        http.ResponseWriter
	authorization string
	grant         *security.Grant
	client        admission.Client
	start         time.Time
	held          int
	bodyBytes     int
	turn          turn
	letIn         bool           // by the doorman
	queued        bool           // it has been in its line
	damped        bool           // its refusal has been held
	refused       *refusal.Error // the outcome, for the metrics
}

// door is what all requests for one method, over one protocol, have in common.
type door struct {
	gateway   *Gateway
	need      security.Scope
	line      *line // nil if its requests take no turns
	bodyLimit int
	observe   func(start time.Time, refused *refusal.Error)
}

// admit starts a visit, which must be ended even if it is refused, and returns
// the request as its handler should see it. A stranger's body is never decoded.
func (d *door) admit(w http.ResponseWriter, r *http.Request) (*visit, *http.Request, error) {
	v, err := d.enter(r.Context(), r.RemoteAddr, r.Header.Get("Authorization"), r.Body, r.ContentLength)
	v.writer, r = w, r.WithContext(v)
	r.Body = v
	return v, r, err
}

// enter is admit for any protocol.
func (d *door) enter(ctx context.Context, remote, authorization string, body io.ReadCloser, announced int64) (*visit, error) {
	v := &visit{Context: ctx, ReadCloser: body, door: d, authorization: authorization, start: time.Now()}
	if d.line != nil {
		d.gateway.damper.inFlight.Add(1)
	}
	if err := v.authorize(); err != nil {
		return v, err
	}
	v.client = clientOf(v.grant, remote)
	if announced > int64(d.bodyLimit) {
		return v, v.tooLarge()
	}
	if d.line != nil {
		if v.letIn = d.gateway.doorman.enter(); !v.letIn {
			return v, errBusy
		}
	}
	return v, v.hold(bytesPerVisit)
}

func (v *visit) authorize() (err error) {
	v.grant, err = v.gateway.Credentials.Authorize(v.authorization, v.need)
	return err
}

// clientOf names who is asking. Without credentials there are no tokens.
func clientOf(grant *security.Grant, remote string) admission.Client {
	if grant == nil {
		return admission.Address(remote)
	}
	return admission.Token(grant.Subject, grant.ID)
}

// ownLine is known once the body has been read.
func (v *visit) ownLine() *line {
	if v.line == v.gateway.reads && v.bodyBytes <= glanceBytes {
		return v.gateway.glances
	}
	return v.line
}

// awaitTurn waits in the line, the first time that it is called.
func (v *visit) awaitTurn() error {
	if v.line == nil || v.queued {
		return nil
	}
	v.queued = true
	joined, ok := time.Now(), false
	if v.turn, ok = v.ownLine().join(v); ok {
		return nil
	}
	// A node that is slow even to refuse must be asked less often, or refusing is all that it will do.
	busy := *errBusy
	busy.Wait = min(waitFactor*time.Since(joined), longestWait)
	return &busy
}

// endTurn is called before waiting. Work that no request asked for has no turn to end.
func endTurn(ctx context.Context) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.turn.end()
	}
}

// resume takes a turn again after waiting for others, if there is much to encode.
func (v *visit) resume(cells int) {
	if cells > 1 && v.turn.line == nil {
		v.turn = v.ownLine().rejoin()
	}
}

// refuse records err as the visit's outcome, and returns when it may be sent.
func (v *visit) refuse(err error) *refusal.Error {
	v.turn.end()
	if v.refused = refusalOf(err); v.refused != nil && (v.refused.Reason == refusal.Overloaded || v.refused == errLoading) && !v.damped {
		v.damped = true
		sleep(v, v.gateway.damper.delay(v.bodyBytes, v.start, time.Now()))
	}
	return v.refused
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// withoutVisit is the context to hand to another goroutine. A visit has no lock:
// if two goroutines ended its turn at once, the line would gain a turn for good.
func withoutVisit(ctx context.Context) context.Context {
	return context.WithValue(ctx, visitKey{}, nil)
}

// Value implements context.Context.
func (v *visit) Value(key any) any {
	if key == (visitKey{}) {
		return v
	}
	return v.Context.Value(key)
}

// hold charges the request for n more bytes.
func (v *visit) hold(n int) error {
	if !v.gateway.requests.take(n) {
		return errOverloaded
	}
	v.held += n
	return nil
}

// Read reads the body, and at its end waits for a turn to decode it.
// Its refusals are Connect's errors, which that library passes on as they are.
func (v *visit) Read(p []byte) (int, error) {
	n, err := v.ReadCloser.Read(p)
	if v.bodyBytes += n; v.bodyBytes > v.bodyLimit {
		return 0, connectError(v.refuse(v.tooLarge()))
	}
	if v.hold(n*bodyCopies) != nil {
		return 0, connectError(v.refuse(errOverloaded))
	}
	if err == io.EOF {
		if err := v.awaitTurn(); err != nil {
			return 0, connectError(v.refuse(err))
		}
	}
	return n, err
}

func (v *visit) tooLarge() *refusal.Error {
	return refusal.New(refusal.TooLarge, "the body of this request may have at most %d MiB: split it", v.bodyLimit>>20)
}

func (v *visit) end() {
	if v.line != nil {
		v.gateway.damper.inFlight.Add(-1)
	}
	v.release()
	v.observe(v.start, v.refused)
}

func (v *visit) release() {
	v.turn.end()
	v.gateway.requests.give(v.held)
	if v.letIn {
		v.gateway.doorman.leave()
	}
	v.held, v.letIn = 0, false
}

// discardBody reads what is left of a refused request, within reason. Simple
// clients write all of it before they read, and would see only a broken pipe.
func (v *visit) discardBody() {
	v.release()
	io.CopyN(io.Discard, v.ReadCloser, maxDiscardBytes)
}
