package transport

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// ForBrowsers lets one node's console read from the others, and keeps other
// sites' pages from acting. Without tokens, any page that an operator has open
// could otherwise post a takeover to a node on loopback or in their network.
func (p *Port) ForBrowsers(next http.Handler) http.Handler {
	const addressee = apiv1.ClusterHeader + ", " + apiv1.RegionHeader
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		origin := r.Header.Get("Origin")
		switch {
		case p.rebound(r):
			p.TurnAway(w, r, refusal.New(refusal.Forbidden, "this node has no certificates, and doesn't answer as %.100q: use its address, or its --advertise name", r.Host))
			return
		case origin == "":
		case onlyReads(r) && p.mayRead(origin):
			w.Header().Set("Access-Control-Allow-Origin", origin)
			w.Header().Set("Access-Control-Expose-Headers", addressee)
			w.Header().Add("Vary", "Origin")
			if r.Method == http.MethodOptions {
				w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+addressee)
				w.Header().Set("Access-Control-Max-Age", "600")
				return
			}
		case protection.Check(r) != nil:
			p.TurnAway(w, r, refusal.New(refusal.Forbidden, "a page from %.100q may not make this call: make it from a server", origin))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// rebound reports whether a request may come from a page that has pointed its own
// name at this node, which makes the node that page's own origin. A certificate
// rules that out. An exposed node has names that it doesn't know, such as a load
// balancer's, so it keeps pages only from acting.
func (p *Port) rebound(r *http.Request) bool {
	if p.Credentials != nil || p.Exposed && (r.Header.Get("Origin") == "" || onlyReads(r)) {
		return false
	}
	name := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if _, err := netip.ParseAddr(name); err == nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".localhost") {
		return false // no stranger's name server decides where these lead
	}
	return !strings.EqualFold(name, p.Advertise)
}

// onlyReads reports whether a request, or the one that it is a preflight for, changes nothing.
func onlyReads(r *http.Request) bool {
	method := r.Method
	if method == http.MethodOptions {
		method = r.Header.Get("Access-Control-Request-Method")
	}
	path := r.URL.Path
	return method == http.MethodGet && strings.HasPrefix(path, "/v1/") || path == "/v1/cells:read" || path == "/v1/multipliers:read"
}

// mayRead admits any origin if there are tokens, since a page sends only a
// token that it was given. Otherwise it admits nodes, and the browser's own machine.
func (p *Port) mayRead(origin string) bool {
	if p.Credentials != nil {
		return true
	}
	if u, err := url.Parse(origin); err == nil {
		if ip, _ := netip.ParseAddr(u.Hostname()); ip.IsLoopback() || u.Hostname() == "localhost" {
			return true
		}
	}
	return p.IsNode(origin)
}
