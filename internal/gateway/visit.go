package gateway

import (
	"context"
	"io"
	"net/http"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	// bytesPerVisit is about what a request costs in stacks and buffers, whatever it holds.
	bytesPerVisit = 16 << 10
	// bodyCopies is how many times over a body is in memory while it is decoded.
	bodyCopies = 3
	// answerCopies is how many times over an answer is, counted in protobuf, once it is JSON in a buffer that has grown.
	answerCopies = 6
	// From largeAnswerBytes, encoding it takes a permit.
	largeAnswerBytes = 4 << 10
	// bytesPerName is about what a cell takes in a request, and smallReadBytes what fewCells do.
	bytesPerName, smallReadBytes = 18, 20 * fewCells
	// envelopeBytes precede a message over gRPC.
	envelopeBytes = 5
	// A request's work is estimated by the memory that it takes, and by how often it waits for another node.
	costPerKiB, costPerWait = 1500 * time.Nanosecond, 30 * time.Microsecond
	// A client's reads leave its writes one part in writesPart of the node's request memory.
	writesPart = 8
	// maxDiscardBytes is how much of a refused body is still read.
	maxDiscardBytes = 4 * schema.MaxSendBytes
)

// visit is one request's stay at the gateway: its context, its body and the
// memory that it holds until its answer is written. The body is charged as it
// arrives, never as announced, so that a stranger can't reserve what it won't send.
type visit struct {
	context.Context
	io.ReadCloser
	*door
	writer        http.ResponseWriter
	address       admission.Client
	authorization string
	grant         *security.Grant
	client        admission.Client
	start         time.Time
	held          int
	bodyBytes     int
	permit        admission.Permit
	computed      time.Duration  // in the permits that have ended
	cost, paid    time.Duration  // its work so far, as estimated, and what the controller has been told of
	small         bool           // by its announced size, or else by its body
	routed        bool           // it is the Go client's, which chooses its nodes, hedges and backs off by itself
	gathered      bool           // its sender has waited for the beat, or wants no wait
	admitted      bool           // by the controller
	queued        bool           // it has waited for its first permit
	charged       bool           // for its refusal
	refused       *refusal.Error // the outcome, for the metrics
}

// door is what all requests for one method, over one protocol, have in common.
type door struct {
	gateway   *Gateway
	need      security.Scope
	priority  admission.Priority
	stream    bool // it stays for long and does little, so only its memory counts
	bodyLimit int
	observe   func(start time.Time, refused *refusal.Error)
	large     bool // its work is great however short its request, as that names no cells
}

// admit starts a visit, which must be ended even if it is refused, and returns
// the request as its handler should see it. A stranger's body is never decoded.
func (d *door) admit(w http.ResponseWriter, r *http.Request) (*visit, *http.Request, error) {
	v, err := d.enter(r.Context(), admission.Address(r.RemoteAddr), r.Header.Get("Authorization"), r.Body, r.ContentLength)
	v.writer, r = w, r.WithContext(v)
	v.gathered = r.Header.Get(apiv1.GatheredHeader) == "true"
	r.Body = v
	return v, r, err
}

// enter is admit for any protocol.
func (d *door) enter(ctx context.Context, address admission.Client, authorization string, body io.ReadCloser, announced int64) (*visit, error) {
	v := &visit{Context: ctx, ReadCloser: body, door: d, address: address, authorization: authorization, start: time.Now()}
	_, v.routed = body.(*express.Call)
	v.gathered = v.routed
	if err := v.authorize(); err != nil {
		return v, err
	}
	v.client, v.small = clientOf(v.grant, address), announced >= 0 && announced <= smallReadBytes
	if announced > int64(d.bodyLimit) {
		return v, v.tooLarge()
	}
	// Until a node has joined, its settings are only its flags, and no request may be judged by them.
	if err := d.gateway.placed(); err != nil && (d.priority != admission.Control || d.stream) {
		return v, err
	}
	if d.priority == admission.Read && d.gateway.Starting != nil && d.gateway.Starting() {
		return v, errStarting
	}
	if err := v.hold(bytesPerVisit); err != nil || announced < 0 {
		return v, err
	}
	return v, v.awaitAdmission(int(announced))
}

// awaitAdmission comes before the body is read, unless that alone can tell the request's size.
func (v *visit) awaitAdmission(bodyBytes int) error {
	if v.priority == admission.Control || v.admitted {
		return nil
	}
	likely := bodyBytes * bodyCopies
	if v.priority == admission.Read {
		likely = min(bodyBytes/bytesPerName, schema.MaxCells) * bytesPerQuote
	}
	if refused := v.gateway.Admission.Admit(v.Context, v.flow(), costOf(likely)); refused != nil {
		return refused
	}
	v.admitted = true
	v.paid = costOf(likely)
	return nil
}

func costOf(bytes int) time.Duration { return time.Duration(bytes) * costPerKiB >> 10 }

// charge counts work against the rate at which the node admits such requests in an overload.
func (v *visit) charge(cost time.Duration) {
	if v.cost += cost; v.admitted && v.cost > v.paid {
		v.gateway.Admission.Charge(v.flow(), v.cost-v.paid)
		v.paid = v.cost
	}
}

func (v *visit) authorize() (err error) {
	v.grant, err = v.gateway.authorize(v.address, v.authorization, v.need)
	return err
}

// authorize checks a token. One that is new to this node takes a permit, which is charged to the address that it came from.
func (g *Gateway) authorize(address admission.Client, authorization string, need security.Scope) (*security.Grant, error) {
	if g.Credentials.MustVerify(authorization) {
		permit := g.Admission.CPU.Resume(address)
		defer permit.End()
	}
	return g.Credentials.Authorize(authorization, need)
}

// clientOf names who is asking. Without credentials there are no tokens.
func clientOf(grant *security.Grant, address admission.Client) admission.Client {
	if grant == nil {
		return address
	}
	return admission.Token(grant.Subject, grant.ID)
}

// flow keeps a client's small reads apart from its large ones.
func (v *visit) flow() admission.Flow {
	if v.priority == admission.Read && v.small && !v.large {
		return admission.Flow{Client: v.client, Priority: admission.SmallRead}
	}
	return admission.Flow{Client: v.client, Priority: v.priority}
}

// awaitPermit waits in the queue, the first time that it is called: once the body has been read.
func (v *visit) awaitPermit() error {
	if v.priority == admission.Control || v.queued {
		return nil
	}
	v.queued = true
	v.small = v.bodyBytes <= smallReadBytes
	if err := v.awaitAdmission(v.bodyBytes); err != nil {
		return err
	}
	var refused *refusal.Error
	if v.permit, refused = v.gateway.Admission.CPU.Join(v.client, v.flow().Priority); refused != nil {
		return refused
	}
	return v.Err() // the client may have gone meanwhile
}

func (v *visit) releasePermit() { v.computed += v.permit.End() }

// releasePermit is called before waiting. Work that no request asked for has no permit to end.
func releasePermit(ctx context.Context) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.releasePermit()
	}
}

// clientIn returns who asked for the work, if anyone did.
func clientIn(ctx context.Context) admission.Client {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		return v.client
	}
	return ""
}

// resume takes a permit again after waiting for others, if there is much to encode.
func (v *visit) resume(cells int) {
	if cells > 1 && !v.permit.Held() {
		v.permit = v.gateway.Admission.CPU.Resume(v.client)
	}
}

// refuse records err as the visit's outcome, and returns when it may be sent.
// Those refusals that a client is likely to come straight back from are charged to it.
func (v *visit) refuse(err error) *refusal.Error {
	v.releasePermit()
	if v.refused = refusalOf(err); v.refused == nil || v.charged {
		return v.refused
	}
	v.charged = true
	if v.admitted && v.refused.Reason == refusal.Overloaded { // any other refusal must go on reaching the client, which may then turn to the twin
		v.gateway.Admission.Waste(v.flow(), v.paid)
	}
	if v.refused.Reason == refusal.Overloaded || v.refused == errLoading || v.refused == errStarting {
		hold := v.gateway.Admission.Refuse(v.flow(), v.refused, admission.Cost{Arrived: v.start, BodyBytes: v.bodyBytes, Computed: v.computed}, time.Now())
		if hold > 0 && (!v.routed || v.refused.Reason != refusal.Overloaded) { // a held call would keep one of the Go client's few connections
			if !sleep(v, hold) {
				v.gateway.Admission.HungUp(v.flow())
			}
		}
	}
	return v.refused
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// withoutVisit is the context to hand to another goroutine. A visit has no lock:
// if two goroutines ended its permit at once, the queue would gain a permit for good.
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
	var forWrites int64
	if v.priority == admission.Read {
		forWrites = v.gateway.Admission.Memory.Limit() / writesPart
	}
	if refused := v.gateway.Admission.Memory.TakeLeaving(v.client, n, forWrites); refused != nil {
		return refused
	}
	v.held += n
	v.charge(costOf(min(n, v.held-bytesPerVisit)))
	return nil
}

// holdAnswer charges the request for an answer that is about to be encoded. However large that is, a client can have one.
func (v *visit) holdAnswer(size int) error {
	if err := v.hold(min(size*answerCopies, int(v.gateway.Admission.Memory.Limit()/4))); err != nil {
		return err
	}
	if size >= largeAnswerBytes && !v.permit.Held() {
		v.permit = v.gateway.Admission.CPU.Resume(v.client)
	}
	return nil
}

// holdWhile charges the request for n more bytes until work is done.
func (v *visit) holdWhile(n int, work func() error) error {
	if refused := v.gateway.Admission.Memory.Take(v.client, n); refused != nil {
		return refused
	}
	defer v.gateway.Admission.Memory.Give(v.client, n)
	return work()
}

// Read reads the body, and at its end waits for a permit to decode it.
// Its refusals are Connect's errors, which that library passes on as they are.
func (v *visit) Read(p []byte) (int, error) {
	n, err := v.ReadCloser.Read(p)
	if v.bodyBytes += n; v.bodyBytes > v.bodyLimit {
		return 0, connectError(v.refuse(v.tooLarge()))
	}
	if err := v.hold(n * bodyCopies); err != nil {
		return 0, connectError(v.refuse(err))
	}
	if err == io.EOF {
		if err := v.awaitPermit(); err != nil {
			return 0, connectError(v.refuse(err))
		}
	}
	return n, err
}

// nextMessage starts the count of a stream's body anew. It gives back what the last message
// held, but for kept bytes, which the caller must give back itself.
func (v *visit) nextMessage(kept int) {
	v.gateway.Admission.Memory.Give(v.client, v.held-bytesPerVisit-kept)
	v.held, v.bodyBytes = bytesPerVisit, 0
}

func (v *visit) tooLarge() *refusal.Error {
	return refusal.New(refusal.TooLarge, "the body of this request may have at most %d MiB: split it", v.bodyLimit>>20)
}

func (v *visit) end() {
	v.release()
	v.observe(v.start, v.refused)
}

func (v *visit) release() {
	v.releasePermit()
	v.gateway.Admission.Memory.Give(v.client, v.held)
	v.held = 0
}

// discardBody reads what is left of a refused request, within reason. Simple
// clients write all of it before they read, and would see only a broken pipe.
func (v *visit) discardBody() {
	v.release()
	io.CopyN(io.Discard, v.ReadCloser, maxDiscardBytes)
}
