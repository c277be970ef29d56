package transport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
)

func TestATokensHolderIsChargedForBodiesThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPorch(t)
		for range 1000 {
			p.connect(1, http.MethodPost, p.token)
		}
		if held, limit := p.handled.Load()*unreadBytes, p.holdings.streams.Limit(); held > limit {
			t.Errorf("one token's connections may buffer %d MiB, and all streams are allowed %d", held>>20, limit>>20)
		}
	})
}

// post opens a stream on a new connection, whose handler reads with read, and then stays.
func (p *porch) post(body io.Reader, read func(io.Reader) error) {
	conn, _ := net.Pipe()
	ctx := p.holdings.accepted(p.t.Context(), conn)
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body)
	r.ProtoMajor, r.ContentLength = 2, -1
	r.Header.Set("Authorization", "Bearer "+p.token)
	go func() {
		defer func() { _ = recover() }()
		p.accounted(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if p.handled.Add(1); read(r.Body) != nil {
				p.reset.Add(1)
				return
			}
			<-ctx.Done()
		})).ServeHTTP(httptest.NewRecorder(), r)
	}()
	synctest.Wait()
}

func TestABodyIsChargedForOnlyWhileItCanPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPorch(t)
		for range 1000 {
			p.post(strings.NewReader("a watch"), func(body io.Reader) error {
				_, err := io.ReadAll(body)
				return err
			})
		}
		p.want("with bodies that have ended", 1000, 0)

		var senders []*io.PipeWriter
		for range 1000 {
			body, sender := io.Pipe()
			senders = append(senders, sender)
			p.post(body, func(body io.Reader) error {
				_, err := body.Read(make([]byte, 1))
				return err
			})
		}
		p.want("with handlers that wait for more", 1000, 0)

		for _, sender := range senders {
			sender.Write([]byte{0})
		}
		synctest.Wait()
		if held, limit := (1000-p.reset.Load())*unreadBytes, p.holdings.streams.Limit(); held > limit/2 || held < limit/4 {
			t.Errorf("once the handlers stop reading, their connections may buffer %d MiB of %d", held>>20, limit>>20)
		}
	})
}
