package gateway

import (
	"log/slog"
	"net/http"

	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Config is what a gateway needs from the rest of its node.
type Config struct {
	Region  event.Region
	Node    string
	Cluster *settings.Cluster
	Clock   actor.Clock
	Log     Log
	State   State
	Logger  *slog.Logger

	// Admin serves the operators' calls, except ScanRange, which the gateway routes itself.
	Admin apiv1connect.AdminHandler
	// Ready says why the node can't take events yet, or returns nil.
	Ready func() error
	// Console serves the paths that the API doesn't. It may be nil.
	Console http.Handler
	// PeerTransport is copied for each peer. Peers are called over HTTPS if it
	// has a TLSClientConfig. It may be nil.
	PeerTransport *http.Transport
	// Resolution is that of the cells that lat and lng stand in for; 9 if zero.
	Resolution int
}

// Gateway serves one node's share of the API.
type Gateway struct{ Config }

// New returns a gateway that answers "unavailable" until it is given a view.
func New(c Config) *Gateway { return &Gateway{c} }

// SetView tells the gateway where things live now.
func (g *Gateway) SetView(*plan.View) {}

// Handler serves the client port.
func (g *Gateway) Handler() http.Handler { return http.NotFoundHandler() }

// Server returns a server for the client port, with the protocols and time limits that Handler counts on.
func (g *Gateway) Server() *http.Server { return &http.Server{Handler: g.Handler()} }

// MountPeer adds what other nodes' gateways call to the peer port, which must accept HTTP/1.1.
func (g *Gateway) MountPeer(*http.ServeMux) {}

// Close ends the watch streams and the connections to peers. Call it before shutting the servers down.
func (g *Gateway) Close() {}
