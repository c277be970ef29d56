package forward

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb/relaypbconnect"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
	"github.com/twinsurge/twinsurge/internal/platform/gather"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Overlapping questions for one peer share calls, which hold up to MaxBatch and leave this often: on the beat of
	// the Go clients' reads, so that the peer confirms all of them in one round.
	MaxBatch         = 4 * schema.MaxCells
	localGap, wanGap = 5 * time.Millisecond, 20 * time.Millisecond

	// Each call takes a connection, so a client that waited for one would wait behind a flooder.
	MaxCalls, MaxSharedCalls = 512, 256
	// While a node leaves shared calls unanswered, they leave up to crowdedGap apart, and so carry more reads each.
	crowdedGap = 10 * time.Millisecond

	// MaxRelayBytes leaves room for the largest Send, cut into spans.
	MaxRelayBytes = 2 * schema.MaxSendBytes
	// maxAnswerBytes leaves room for a step that has all of a range's prices, with their inputs.
	maxAnswerBytes = 1 << 30

	idleLimit = timing.Idle / 2 // after which a connection closes
)

// Peer is a node of either region, this one included. Connections are made on
// demand and close when idle, so they follow the traffic: clients that use the
// routes leave only a range's replicas talking to its replicas in the twin.
//
// Calls use HTTP/1.1, where giving up on a call closes its connection. Over
// HTTP/2, later calls would queue on a connection that a cut had swallowed.
type Peer struct {
	route.Health
	route.Arrears
	name   string
	Region event.Region
	addr   string

	cluster *settings.Cluster // this node's

	transport *http.Transport
	Relay     relaypbconnect.RelayClient
	oneOff    relaypbconnect.RelayClient // for probes: dials afresh, and so waits behind nothing
	express   *express.Pool              // for reads and quotes
	appends   outbox
	Reads     gather.Queue[Query, Reading]
	Quotes    gather.Queue[event.Cell, Quote]

	Calls    *admission.Budget // those that one client has to itself
	refusals refusalCache
	overload *overloadNews
	// silent says that a probe has failed, and that no call has been answered since.
	silent atomic.Bool
}

func (ps *Peers) newPeer(region event.Region, name, addr string) *Peer {
	p := &Peer{name: name, Region: region, addr: addr, cluster: ps.Cluster, overload: &ps.Overload, Calls: admission.NewBudget("calls to other nodes", MaxCalls)}
	p.Health = route.Health{Life: ps.Life, Ping: p.ping, Overdue: timing.Beat, Limit: timing.LinkSilence}
	p.transport = &http.Transport{DialContext: ps.Dial, TLSClientConfig: ps.Credentials.ForPeers()}
	url := ps.Credentials.Scheme() + "://" + addr + RelayPrefix(region)
	p.transport.Protocols = new(http.Protocols)
	p.transport.Protocols.SetHTTP1(true)
	p.transport.DisableCompression = true
	p.transport.MaxConnsPerHost, p.transport.MaxIdleConnsPerHost = MaxCalls+MaxSharedCalls, MaxCalls // a handshake costs as much as ten calls
	p.transport.IdleConnTimeout, p.transport.TLSHandshakeTimeout = idleLimit, 2*time.Second
	fresh := p.transport.Clone()
	fresh.DisableKeepAlives = true

	dial := func(t *http.Transport) relaypbconnect.RelayClient {
		return relaypbconnect.NewRelayClient(ps.peerClient(name, t), url,
			connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxAnswerBytes))
	}
	p.Relay, p.oneOff = dial(p.transport), dial(fresh)
	p.express = &express.Pool{URL: url, HTTP: ps.peerClient(name, p.transport), Life: ps.Life}
	p.appends.deliver = func(parcels []parcel) { go p.deliver(parcels) }
	gap := localGap
	if region != ps.Region {
		gap = wanGap
	}
	p.Reads.Gap, p.Reads.Max, p.Quotes.Gap, p.Quotes.Max = gap, MaxBatch, gap, MaxBatch
	p.Reads.Call = func(qs []Query) ([]Reading, error) { return p.Read("", qs, 0, timing.Silence) }
	p.Quotes.Call = p.Quote
	p.Reads.LongestGap, p.Quotes.LongestGap = crowdedGap, crowdedGap
	p.Reads.OnBeat = true
	p.Quotes.OnBeat = true
	return p
}

// Declared returns the declared_ms of this node's requests to the peer.
func (p *Peer) Declared() int64 { return int64(p.cluster.Current().LastDeclared()) }

// StreamingClient returns a client for calls that are passed on whole, to any node.
func (ps *Peers) StreamingClient() *http.Client {
	return ps.peerClient("", &http.Transport{DialContext: ps.Dial, TLSClientConfig: ps.Credentials.ForPeers(), DisableCompression: true,
		MaxIdleConnsPerHost: MaxCalls, IdleConnTimeout: idleLimit, TLSHandshakeTimeout: timing.Failover})
}

func (ps *Peers) peerClient(node string, t http.RoundTripper) *http.Client {
	if ps.Guard != nil {
		t = ps.Guard(node, t)
	}
	return &http.Client{Transport: t}
}

// RelayPrefix puts the region in the path, so that a stale or mistaken address
// can never land events in the wrong one.
func RelayPrefix(region event.Region) string { return "/" + region.String() }

// Call makes one call to a peer. It doesn't end with the request that caused
// it, as that would close the connection of every hedge that lost its race.
func Call[Req, Res any](p *Peer, limit time.Duration, req *Req,
	method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) (*Res, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	res, err := method(ctx, connect.NewRequest(req))
	if p.note(err); err != nil {
		return nil, err
	}
	return res.Msg, nil
}

// note takes the outcome of a call. A timeout closes no other connection, as a peer that is slow would then have to shake hands too.
// Nor does the failure of a new connection, since the old ones may be the only way left to the peer.
func (p *Peer) note(err error) {
	_, wasNew := errors.AsType[*dialer.NewConnectionError](err)
	switch {
	case err == nil || connect.IsWireError(err):
		p.silent.Store(false)
	case wasNew || errors.Is(err, context.DeadlineExceeded):
		p.Doubt()
	default:
		p.closeIdle() // whatever took this connection may have taken them
		p.Doubt()
	}
}

func (p *Peer) closeIdle() {
	p.transport.CloseIdleConnections()
	p.express.CloseIdle()
}

// Reserve counts a call that one client has to itself, until Release. A client that has too many is refused.
func (p *Peer) Reserve(client admission.Client) *refusal.Error {
	if refused := p.Calls.Take(client, 1); refused != nil {
		return p.congested(refused)
	}
	return nil
}

// Release ends a call that Reserve allowed.
func (p *Peer) Release(client admission.Client) { p.Calls.Give(client, 1) }

// congested returns the refusal of a client that has too many calls out to the peer.
// If that is because the peer is frozen, the client is not to blame, and the search goes on.
func (p *Peer) congested(refused *refusal.Error) *refusal.Error {
	if p.Suspect() {
		return errNotAnswering
	}
	return refused
}

// ErrBadAnswer fails a call whose answer is malformed.
var ErrBadAnswer = errors.New("a peer's answer doesn't match the question")

// ping probes the peer on a new connection. An outage may have killed the idle connections without a
// word, so they are closed after one. That waits for a probe to succeed, which shows that they can be replaced.
func (p *Peer) ping(ctx context.Context) error {
	_, err := p.oneOff.Ping(ctx, connect.NewRequest(&relaypb.PingRequest{}))
	if wasSilent := p.silent.Swap(err != nil); wasSilent && err == nil {
		p.closeIdle()
	}
	return err
}
