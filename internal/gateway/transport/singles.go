package transport

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Plain clients ask for one cell at a time. The port does for them what the Go client does for itself: while such reads
// overlap, it answers them in batches, on the beat of the Go clients' reads. A batch makes one call to each node, and one round to confirm
// its prices. Batches come from the fast path's loop, and from Gather for every other way in.
//
// A batch leaves after all of its reads have come, so they are as strict as any. It gives only the ordinary answer.
// A read that it can't answer takes its method's usual way, which has the failover and words the errors.

// Single is a read of one cell's latest windows or multiplier.
type Single struct {
	Multiplier        bool
	Location, Product string // as given
	Authorization     string
	// Done doesn't wait. With neither an answer nor a refusal, the read takes its usual way.
	Done func(proto.Message, *refusal.Error)
}

const (
	// A gathered batch of crowdSize makes the port crowded for crowdMemory.
	crowdSize, crowdMemory = 6, 100 * time.Millisecond
	// maxAdmitted bounds the reads that are admitted as one, so that another client's wait stays short.
	maxAdmitted = 64
)

// singles is a port's fastpath.Batcher, and the queue of Gather.
type singles struct {
	port                       *Port
	cellMeter, multiplierMeter func(start time.Time, refused *refusal.Error)
	header                     []byte // of every answer

	open      atomic.Int32 // calls of Gather that have yet to be ended
	crowdedAt atomic.Int64 // in Unix nanoseconds

	mu        sync.Mutex
	waiting   []Single
	lastBatch int
}

func (p *Port) newSingles() *singles {
	header := http.Header{"Content-Type": {"application/json"}, "Cache-Control": {"no-store"}}
	p.sign(header)
	return &singles{port: p, header: headerLines(header),
		cellMeter: p.meters.observer("GetCell", true), multiplierMeter: p.meters.observer("GetMultiplier", true)}
}

func headerLines(h http.Header) []byte {
	var lines bytes.Buffer
	h.WriteSubset(&lines, map[string]bool{"Content-Length": true})
	return lines.Bytes()
}

// Gather answers a plain client's single read in the next batch, if it has company. Otherwise, or if the batch can't, it calls usual.
func Gather[Res any](ctx context.Context, read Single, usual func() (*Res, error)) (*Res, error) {
	v := VisitIn(ctx)
	if v == nil || v.Routed || v.declined || v.port.Singles == nil {
		return usual()
	}
	s := v.port.singles
	defer s.open.Add(-1)
	var outcome struct {
		sync.WaitGroup
		answer  proto.Message
		refused *refusal.Error
	}
	outcome.Add(1)
	read.Authorization = v.authorization
	read.Done = func(answer proto.Message, refused *refusal.Error) {
		outcome.answer, outcome.refused = answer, refused
		outcome.Done()
	}
	if !s.join(read, s.open.Add(1) > 1) {
		return usual()
	}
	v.ReleasePermit()
	outcome.Wait()
	switch {
	case outcome.refused != nil:
		return nil, outcome.refused
	case outcome.answer == nil:
		return usual()
	}
	return any(outcome.answer).(*Res), nil
}

// join reports false for a read that has no company. So someone who reads alone, however often, never waits.
func (s *singles) join(read Single, overlaps bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !overlaps && s.lastBatch <= 1 {
		return false
	}
	if s.waiting == nil {
		s.waiting = make([]Single, 0, s.lastBatch+s.lastBatch/4)
		beat := s.Beat()
		time.AfterFunc(beat-time.Duration(time.Now().UnixNano())%beat, s.flush)
	}
	s.waiting = append(s.waiting, read)
	return true
}

func (s *singles) flush() {
	s.mu.Lock()
	batch := s.waiting
	s.waiting, s.lastBatch = nil, len(batch)
	s.mu.Unlock()
	s.serve(batch)
}

func (s *singles) serve(batch []Single) {
	if len(batch) >= crowdSize {
		s.crowdedAt.Store(time.Now().UnixNano())
	}
	if len(batch) > 0 {
		s.port.Singles(batch)
	}
}

// Crowded implements fastpath.Batcher.
func (s *singles) Crowded() bool {
	return time.Duration(time.Now().UnixNano()-s.crowdedAt.Load()).Abs() < crowdMemory
}

// Beat implements fastpath.Batcher.
func (s *singles) Beat() time.Duration { return s.port.ReadGap() }

// batchCaller is what a lent connection's header says.
type batchCaller struct {
	address       admission.Client
	authorization string
	grant         *security.Grant
	client        admission.Client
	patience      time.Duration // its port's
}

// Caller implements fastpath.Batcher. The checks before a door go by the header alone, so a request with the same header passes them too.
func (s *singles) Caller(r *http.Request) any {
	if _, ok := parseSingle(r.RequestURI); !ok || r.Header["Origin"] != nil {
		return nil
	}
	c := &batchCaller{address: s.port.addressOf(r), authorization: r.Header.Get("Authorization"), patience: s.port.patience(r.Context())}
	c.client = c.address
	return c
}

// parseSingle takes only a target that needs no unescaping, and names at most a product.
func parseSingle(target string) (read Single, ok bool) {
	path, query, _ := strings.Cut(target, "?")
	cell, rest := cutCell(path)
	product, named := strings.CutPrefix(query, "product=")
	ok = cell != "" && (rest == "" || rest == "/multiplier") && (query == "" || named) && !strings.ContainsAny(product, "%&+;#")
	return Single{Multiplier: rest != "", Location: cell, Product: product}, ok
}

// mayRead checks the token again, as it may have expired or been revoked.
func (s *singles) mayRead(c *batchCaller) bool {
	credentials := s.port.Credentials
	if credentials.MustVerify(c.authorization) {
		return false
	}
	grant, err := credentials.Authorize(c.authorization, security.Read)
	if err == nil && grant != c.grant {
		c.grant, c.client = grant, clientOf(grant, c.address)
	}
	return err == nil
}

// isOpen reports whether the doors would let a read in.
func (s *singles) isOpen() bool {
	return s.port.Placed() == nil && (s.port.Starting == nil || !s.port.Starting())
}

// Serve implements fastpath.Batcher. It stands in for the doors of GetCell and GetMultiplier.
func (s *singles) Serve(reads []*fastpath.Read) {
	p, start := s.port, time.Now()
	open := s.isOpen()
	batch := make([]Single, 0, len(reads))
	var held map[admission.Client][]Single // until they are admitted
	for _, r := range reads {
		caller := r.Caller.(*batchCaller)
		read, ok := parseSingle(r.Target)
		if !open || !ok || !s.mayRead(caller) {
			r.Decline()
			continue
		}
		read.Authorization = caller.authorization
		multiplier := read.Multiplier
		read.Done = func(answer proto.Message, refused *refusal.Error) { s.finish(r, multiplier, start, answer, refused) }
		if held[caller.client] == nil && p.Admission.AdmitAtOnce(singleFlow(caller.client)) {
			batch = append(batch, read)
			continue
		}
		if held == nil {
			held = map[admission.Client][]Single{}
		}
		held[caller.client] = append(held[caller.client], read)
	}
	for client, waiting := range held {
		for part := range slices.Chunk(waiting, maxAdmitted) {
			go s.admitLater(client, part, reads[0].Caller.(*batchCaller).patience) // a batch is of one port
		}
	}
	s.serve(batch)
}

func singleFlow(client admission.Client) admission.Flow {
	return admission.Flow{Client: client, Priority: admission.SmallRead}
}

// admitLater has one client's reads wait for their turn. Their connections are not read meanwhile.
func (s *singles) admitLater(client admission.Client, reads []Single, patience time.Duration) {
	refused := s.port.Admission.AdmitMany(singleFlow(client), len(reads), patience)
	if refused == nil {
		s.serve(reads)
		return
	}
	for _, read := range reads {
		read.Done(nil, refused)
	}
}

func (s *singles) finish(r *fastpath.Read, multiplier bool, start time.Time, answer proto.Message, refused *refusal.Error) {
	switch {
	case refused != nil:
		header, public := http.Header{}, Public(refused)
		s.port.sign(header)
		body := describeError(header, public)
		r.Answer(outcomes[public.Reason].status, headerLines(header), body)
	case answer == nil || !s.answer(r, answer):
		r.Decline()
		return
	}
	if multiplier {
		s.multiplierMeter(start, refused)
	} else {
		s.cellMeter(start, refused)
	}
}

func (s *singles) answer(r *fastpath.Read, answer proto.Message) bool {
	buffer := answers.Get().(*[]byte)
	defer answers.Put(buffer)
	body, err := AppendJSON((*buffer)[:0], answer)
	if *buffer = append(body, '\n'); err == nil {
		r.Answer(http.StatusOK, s.header, *buffer)
	}
	return err == nil
}
