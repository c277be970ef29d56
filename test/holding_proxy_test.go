package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"
)

// heldCopy is the bytes of a call that a proxy has taken, and not yet passed on.
type heldCopy []byte

// holdBack posts a request to a proxy that keeps it. The caller hangs up, and the proxy tells nobody.
func holdBack(t *testing.T, call string, request any) heldCopy {
	copies := make(chan heldCopy, 1)
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		raw, err := httputil.DumpRequest(r, true)
		if err != nil {
			t.Error(err)
		}
		copies <- raw
		hangUp()
		<-r.Context().Done()
	}))
	defer proxy.Close()
	encoded, err := json.Marshal(request)
	must(t, err)
	sent, err := http.NewRequestWithContext(ctx, http.MethodPost, proxy.URL+"/twinsurge.v1."+call, bytes.NewReader(encoded))
	must(t, err)
	sent.Header.Set("Content-Type", "application/json")
	sent.Header.Set("Accept-Encoding", "identity")
	_, err = web.Do(sent)
	must(t, unless(errors.Is(err, context.Canceled), "the held call ended with %v", err))
	return <-copies
}

// letGo passes the copy to a node, on a connection that stays open until it answers.
func (h heldCopy) letGo(t *testing.T, url string) (answer string) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Write(h)
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return fmt.Sprintf("%d %.200q", response.StatusCode, text)
}
