package transport

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// porch is a secured node's client port, whose handler never reads a body, and never ends.
type porch struct {
	*Port
	t     *testing.T
	token string

	handled, reset atomic.Int64
}

func newPorch(t *testing.T) *porch {
	authority, err := security.EnsureAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, _ := authority.IssueNode("east-1", []string{"localhost"}, time.Hour)
	credentials, err := security.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	token, _, _ := authority.IssueToken("friend", []security.Scope{security.Read}, nil, time.Hour)
	p := &Port{Config: Config{Credentials: credentials, Admission: admission.New(1, 256<<20)}}
	p.holdings = p.newHoldings()
	return &porch{Port: p, t: t, token: token}
}

// connect opens so many streams on a new HTTP/2 connection, and returns when each has come as far as it can.
func (p *porch) connect(streams int, method, token string) {
	conn, _ := net.Pipe()
	ctx := p.holdings.accepted(p.t.Context(), conn)
	handler := p.accounted(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		p.handled.Add(1)
		<-ctx.Done()
	}))
	for range streams {
		r := httptest.NewRequestWithContext(ctx, method, "/", nil)
		r.ProtoMajor, r.ContentLength = 2, -1
		if token != "" {
			r.Header.Set("Authorization", "Bearer "+token)
		}
		go func() {
			defer func() {
				if recover() == http.ErrAbortHandler {
					p.reset.Add(1)
				}
			}()
			handler.ServeHTTP(httptest.NewRecorder(), r)
		}()
	}
	synctest.Wait()
}

func (p *porch) want(when string, handled, reset int64) {
	p.t.Helper()
	synctest.Wait()
	if h, r := p.handled.Swap(0), p.reset.Swap(0); h != handled || r != reset {
		p.t.Errorf("%s, %d streams were handled and %d reset; want %d and %d", when, h, r, handled, reset)
	}
}

func TestATokenThatIsNotKnownIsCheckedUnderAPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPorch(t)
		p.connect(1, http.MethodGet, p.token)
		p.want("at first", 1, 0)
		permits := []admission.Permit{p.Admission.CPU.Resume("busy"), p.Admission.CPU.Resume("busy")}
		p.connect(10, http.MethodGet, strings.Replace(p.token, ".", ".x", 1))
		p.want("with a forged token and no permit free", 0, 0)
		if p.holdings.strangers.Used() < 10*bytesPerStream {
			t.Error("the streams that wait are not charged")
		}
		p.connect(10, http.MethodGet, p.token)
		p.want("with a known token", 10, 0)
		for i := range permits {
			permits[i].End()
		}
		p.want("with the permits free", 10, 0)
	})
}

func TestAStrangerIsChargedForBodiesThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPorch(t)
		for range 100 {
			p.connect(2, http.MethodPost, "")
		}
		if streams := p.handled.Swap(0); streams/2*unreadBytes > maxStrangersBytes/2 || streams < 24 {
			t.Errorf("one address has %d connections that may each buffer %d bytes", streams/2, unreadBytes)
		}
		p.reset.Store(0)
		p.connect(50, http.MethodPost, p.token)
		p.want("with a good token that is new, from the same address", 50, 0)
	})
}
