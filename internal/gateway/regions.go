package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// clientHeader carries the client's address between peer ports, so that the client is charged and not the node.
const clientHeader = "Twinsurge-Client"

// proxiedHeaders leaves out Upgrade, since nothing would bound what an upgraded connection holds.
var proxiedHeaders = []string{"Authorization", "Content-Type", "Content-Encoding", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Twinsurge-Keep-Alive", apiv1.GatheredHeader,
	apiv1.ClusterHeader, apiv1.RegionHeader, apiv1.ClientVersionHeader}

func regionPath(region event.Region) string { return apiv1.RegionURL("", region.String()) }

// byRegion serves api, and also each region's API under its regionPath. A client
// with a single address can then reach both, and a call that names a region never acts on the other.
func (g *Gateway) byRegion(api http.Handler) http.Handler {
	own, twin := regionPath(g.Region), regionPath(g.Region.Twin())
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.Handle(own+"/", http.StripPrefix(own, transport.Naming(g.Region, api)))
	mux.Handle(twin+"/", http.StripPrefix(twin, g.port.Addressed(g.Region.Twin(), g.port.ForBrowsers(g.port.ReadsOnlyAtReadPort(g.newTwinProxy())))))
	return mux
}

// ForTwin returns the path and the handler at which the peer port takes the calls that the
// other region passes on. Their tokens are checked again, and they are never passed on further.
func (g *Gateway) ForTwin() (string, http.Handler) {
	own := regionPath(g.Region)
	return own + "/", http.StripPrefix(own, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = r.Header.Get(clientHeader)
		// The peer port has none of the client port's time limits.
		control := http.NewResponseController(w)
		control.SetReadDeadline(time.Now().Add(transport.SlowClientLimit))
		control.SetWriteDeadline(time.Now().Add(2 * transport.SlowClientLimit))
		transport.Naming(g.Region, g.port.Handler()).ServeHTTP(w, r)
	}))
}

// twinProxy passes clients' calls on to a node of the other region. It needs no
// plan, since an operator must reach a region that has lost its own.
type twinProxy struct {
	g      *Gateway
	client *http.Client
	calls  *admission.Budget

	chosen   atomic.Pointer[chosenNode] // nil after a failure
	choosing singleflight.Group
}

type chosenNode struct {
	base  *url.URL
	until time.Time
}

func (g *Gateway) newTwinProxy() *twinProxy {
	return &twinProxy{g: g, client: g.peers.StreamingClient(), calls: admission.NewBudget("calls to other nodes", forward.MaxCalls)}
}

func (p *twinProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	client, err := p.g.port.ClientOf(r)
	if err != nil {
		p.g.port.TurnAway(w, r, transport.RefusalOf(err))
		return
	}
	if refused := p.calls.Take(client, 1); refused != nil {
		p.g.port.TurnAway(w, r, refused)
		return
	}
	defer p.calls.Give(client, 1)
	base, err := p.choose()
	if err != nil {
		p.fail(w, r, err)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(p.g.life, cancel)()
	proxy := httputil.ReverseProxy{
		Transport:    p.client.Transport,
		ErrorHandler: p.fail,
		ErrorLog:     slog.NewLogLogger(p.g.Logger.Handler(), slog.LevelDebug),
		Rewrite: func(call *httputil.ProxyRequest) {
			call.SetURL(base)
			call.Out.URL.RawQuery = r.URL.RawQuery // ReverseProxy drops what it can't parse, which the twin must refuse
			call.Out.Header = http.Header{clientHeader: {r.RemoteAddr}}
			for _, name := range proxiedHeaders {
				call.Out.Header[name] = r.Header[name]
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			transport.Relaying(w, answer)
			return nil
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// fail gives no Twinsurge-Reason, so that client libraries take the answer for that region's silence.
func (p *twinProxy) fail(w http.ResponseWriter, _ *http.Request, cause error) {
	p.chosen.Store(nil)
	twin := p.g.Region.Twin()
	w.Header().Set(apiv1.UnreachedHeader, twin.String())
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusBadGateway)
	// Connect's clients read the code, and REST's the reason.
	json.NewEncoder(w).Encode(map[string]any{"code": refusal.Unavailable, "reason": refusal.Unavailable,
		"message": fmt.Sprintf("this call needs %s, which %s can't reach (%v); if only the link is cut, use the address of a node in %[1]s", twin, p.g.Node, cause)})
}

// choose returns the base URL of a node that has answered within the last second or so.
func (p *twinProxy) choose() (*url.URL, error) {
	if n := p.chosen.Load(); n != nil && time.Now().Before(n.until) {
		return n.base, nil
	}
	base, err, _ := p.choosing.Do("", func() (any, error) {
		base, err := p.probe()
		if err == nil {
			p.chosen.Store(&chosenNode{base, time.Now().Add(timing.Silence)})
		}
		return base, err
	})
	return base.(*url.URL), err
}

// probe returns the first node to say that it is ready, or else any that answers.
func (p *twinProxy) probe() (*url.URL, error) {
	type answer struct {
		base   *url.URL
		status int // zero if there was none
	}
	ctx, cancel := context.WithTimeout(p.g.life, timing.Failover)
	defer cancel()
	var addrs []string
	if p.g.TwinAddrs != nil {
		addrs = p.g.TwinAddrs(ctx)
	}
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		base := &url.URL{Scheme: p.g.Credentials.Scheme(), Host: addr, Path: regionPath(p.g.Region.Twin())}
		go func() { answers <- answer{base, p.readiness(ctx, base)} }()
	}
	var unready *url.URL
	for range addrs {
		switch a := <-answers; a.status {
		case http.StatusOK:
			return a.base, nil
		case http.StatusServiceUnavailable:
			unready = a.base
		}
	}
	if unready == nil {
		p.client.CloseIdleConnections() // a cut may have swallowed them
		return nil, errors.New("no node answers")
	}
	return unready, nil
}

func (p *twinProxy) readiness(ctx context.Context, base *url.URL) (status int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base.JoinPath("readyz").String(), nil)
	if err != nil {
		return 0
	}
	response, err := p.client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body) // so that the call can have the connection
	return response.StatusCode
}
