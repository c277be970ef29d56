package edge

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// passThrough takes a call that the edge doesn't serve to a node, with its caller's own headers, and gives back the node's answer.
func (e *Edge) passThrough(w http.ResponseWriter, r *http.Request) {
	client, _ := e.port.ClientOf(r) // a stranger is known by its address, and the node refuses and audits its call
	if refused := e.passedThrough.Take(client, 1); refused != nil {
		transport.Refuse(w, r, refused)
		return
	}
	defer e.passedThrough.Give(client, 1)
	why := errand{address: admission.Address(r.RemoteAddr), repeatable: r.Method == http.MethodGet, passedThrough: true}
	ctx, cancel := context.WithCancel(why.in(r.Context()))
	defer cancel()
	// A stream never ends by itself, but any other call should be let finish.
	defer context.AfterFunc(e.stopping, func() { time.AfterFunc(timing.Failover, cancel) })()
	proxy := httputil.ReverseProxy{
		Transport: e.nodes,
		ErrorLog:  slog.NewLogLogger(e.Logger.Handler(), slog.LevelDebug),
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			transport.Refuse(w, r, refusalOf(err))
		},
		Rewrite: func(call *httputil.ProxyRequest) {
			call.Out.URL.RawQuery = r.URL.RawQuery // ReverseProxy drops what it can't parse, which the node must refuse
			// The port has judged the page that a call comes from. Nothing would bound what an upgraded connection holds.
			for _, name := range []string{"Origin", "Sec-Fetch-Site", "Upgrade", "Connection"} {
				call.Out.Header.Del(name)
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			transport.Relaying(w, answer)
			return nil
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}
