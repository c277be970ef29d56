package transport

import (
	"net/http"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// shedGap is how long a stream gathers the refusals of an overload. Writing one by itself costs about as much as an
// answer does. Those that leave together share a packet, and so do the retries that come straight back.
const shedGap = 2 * timing.Poll

// shedCalls are a stream's calls that wait to be told of an overload.
type shedCalls struct {
	mu    sync.Mutex
	calls []shedCall
}

type shedCall struct {
	*streamCall
	why *apiv1.Refusal
}

// refuseSoon takes a call over. The call keeps its slot and its memory until the refusal is written.
func (s *stream) refuseSoon(call shedCall) {
	s.shed.mu.Lock()
	defer s.shed.mu.Unlock()
	switch s.shed.calls = append(s.shed.calls, call); len(s.shed.calls) {
	case 1:
		s.workers.Add(1)
		time.AfterFunc(shedGap, s.refuseTogether)
	case maxStreamCalls / 4: // more would keep the stream from being read
		s.workers.Add(1)
		go s.refuseTogether()
	}
}

func (s *stream) refuseTogether() {
	defer s.workers.Done()
	s.shed.mu.Lock()
	calls := s.shed.calls
	s.shed.calls = nil
	s.shed.mu.Unlock()
	messages := make([]encoded, len(calls))
	for i, call := range calls {
		messages[i] = encoded{call.id, refusalField, call.why}
	}
	s.send(messages...)
	for _, call := range calls {
		call.end()
	}
}

// corkedWriter lets a stream skip the flush that Connect makes after each message.
type corkedWriter struct {
	http.ResponseWriter
	corked bool
}

func (w *corkedWriter) Flush() {
	if !w.corked {
		http.NewResponseController(w.ResponseWriter).Flush()
	}
}

func (w *corkedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
