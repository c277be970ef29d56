package transport

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// shedder refuses the excess of single reads over REST as their doors would, but with no visit, and with responses that are made once.
type shedder struct {
	*Port
	responses [][]byte          // for each of admission.Backoffs
	counts    map[string]func() // of the refusals, by what follows the cell in the path
}

func (p *Port) newShedder() *shedder {
	s := &shedder{Port: p, counts: map[string]func(){"": p.meters.shed("GetCell"), "/multiplier": p.meters.shed("GetMultiplier")}}
	for _, refused := range admission.Backoffs {
		header := http.Header{}
		p.sign(header)
		body := describeError(header, Public(refused))
		var response bytes.Buffer
		(&http.Response{StatusCode: http.StatusTooManyRequests, ProtoMajor: 1, ProtoMinor: 1, Header: header,
			ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}).Write(&response)
		s.responses = append(s.responses, response.Bytes())
	}
	return s
}

// Shedding implements fastpath.Shedder.
func (s *shedder) Shedding() bool { return s.Admission.PacesReads() }

// Shed implements fastpath.Shedder.
func (s *shedder) Shed(from admission.Client, target, authorization string, now time.Time) []byte {
	path, _, _ := strings.Cut(target, "?")
	cell, rest := cutCell(path)
	count := s.counts[rest]
	if cell == "" || count == nil {
		return nil
	}
	grant, err := s.authorize(from, authorization, security.Read)
	if err != nil {
		return nil
	}
	if !s.Admission.Shed(admission.Flow{Client: clientOf(grant, from), Priority: admission.SmallRead}, now) {
		return nil
	}
	count()
	s.Admission.HoldRefusal(now)
	return s.responses[s.Admission.Backoff()]
}
