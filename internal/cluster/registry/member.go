package registry

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/rpc"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// memberName is the name under which a program that links this package runs a member instead of itself.
	memberName = "twinsurge-etcd"
	// logPrefix starts each line that a member logs. Any other line is from a crash.
	logPrefix = "etcd:"

	// timerSlack lets etcd's many timers share wake-ups, which are most of what a member costs.
	timerSlack = timing.Heartbeat / 10
)

func init() {
	if os.Args[0] == memberName {
		serveMember()
		os.Exit(0)
	}
}

// serveMember is the child process of an Embedded. It answers calls until its node closes the pipe, or dies.
func serveMember() {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM) // a node that is asked to stop needs a planner while it hands over
	wal.SegmentSizeBytes = 2 << 20                 // etcd preallocates two, of 64 MB by default
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{NameKey: "name", MessageKey: "message", ConsoleSeparator: " "})
	m := &member{log: zap.New(zapcore.NewCore(encoder, os.Stderr, zap.ErrorLevel)).Named(logPrefix)}
	server := rpc.NewServer()
	_ = server.RegisterName("Member", m) // fails only for a type without methods
	_ = syscall.SetNonblock(0, true)     // so that waiting for a call doesn't hold the only thread
	server.ServeConn(pipes{exitAtEOF{os.NewFile(0, "calls")}, os.Stdout})
}

// exitAtEOF doesn't wait for calls in progress, as an rpc.Server would: the node's successor needs the port.
type exitAtEOF struct{ io.Reader }

func (r exitAtEOF) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil {
		syscall.Exit(0) // under the race detector os.Exit lingers for a second, and etcd goes on writing
	}
	return n, err
}

// member is one etcd server. Its exported methods are called by Embedded, Start first.
type member struct {
	log     *zap.Logger
	etcd    *embed.Etcd
	dir     string
	store   store
	offer   atomic.Pointer[offer]
	watched atomic.Bool // the node has called Watch since abdicate last looked
}

// none is the argument or the result of a call that has none.
type none = struct{}

// start places a member in a new cluster if it has a Token, and else in a running one.
type start = struct {
	Host
	Peers map[string]string
	Token string
}

func (m *member) Start(s start, id *uint64) error {
	// etcd gives a dial about a second, lookup included, so a slow name server would keep this member out.
	net.DefaultResolver = dialer.New(dialer.Config{Lookup: new(net.Resolver).LookupNetIP, Saved: s.Addresses, Logger: slog.New(slog.DiscardHandler)}).Resolver()
	listener, err := s.listen()
	if err != nil {
		return err
	}
	cfg := s.config(s.Peers)
	if cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.log); s.Token != "" {
		cfg.InitialClusterToken = s.Token
	} else {
		cfg.ClusterState = embed.ClusterStateFlagExisting
	}
	if m.etcd, err = embed.StartEtcd(cfg); err != nil {
		return err
	}
	m.dir, m.store, *id = s.Dir, kvStore{kv: v3client.New(m.etcd.Server)}, m.id()
	peers := &http.Server{Handler: security.NoBrowsers(etcdhttp.NewPeerHandler(m.log, m.etcd.Server)), ConnState: admission.BoundHandshakes(),
		ReadTimeout: 5 * time.Minute, ErrorLog: zap.NewStdLog(m.log)}
	go func() { m.log.Fatal("the member's port has closed", zap.Error(peers.Serve(listener))) }()
	go m.abdicate()
	go func() {
		<-m.etcd.Server.StoppingNotify()
		m.log.Fatal("the member has stopped")
	}()
	return nil
}

// listen leaves the handshakes to the server, which bounds them. etcd's own listener
// would take any number, and stop accepting for good once it had run out of files.
func (h Host) listen() (net.Listener, error) {
	plain, err := transport.NewListenerWithOpts(h.Listen, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil || h.TLS.info().Empty() {
		return plain, err
	}
	config, err := h.TLS.info().ServerConfig()
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return tls.NewListener(plain, config), nil
}

func (h Host) config(peers map[string]string) *embed.Config {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = h.Name, h.Dir
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = nil, []url.URL{*h.url(h.Advertise)}
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = nil, nil
	cfg.PeerTLSInfo = h.TLS.info()
	var cluster []string
	for name, peer := range peers {
		cluster = append(cluster, name+"="+peer)
	}
	cfg.InitialCluster = strings.Join(cluster, ",")
	cfg.TickMs, cfg.ElectionMs = uint(timing.Heartbeat.Milliseconds()), uint(timing.Silence.Milliseconds())
	cfg.UnsafeNoFsync = true
	cfg.StrictReconfigCheck = false // it wants 5 s of calm before each change; see Roster
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries = 64, 32
	cfg.MaxSnapFiles, cfg.MaxWalFiles = 2, 2
	cfg.QuotaBackendBytes = 256 << 20
	cfg.BackendBatchInterval = time.Second
	return cfg
}

func (m *member) id() uint64    { return uint64(m.etcd.Server.MemberID()) }
func (m *member) leading() bool { return m.etcd.Server.Lead() == m.id() }

// Watch says whether this member leads, as soon as that differs from what the node knows, or after a heartbeat.
func (m *member) Watch(known bool, leading *bool) error {
	m.watched.Store(true)
	if changed := m.etcd.Server.LeaderChangedNotify(); m.leading() == known {
		select {
		case <-changed:
		case <-time.After(timing.Heartbeat): // etcd announces a new leader, but not the loss of one
		}
	}
	*leading = m.leading()
	return nil
}

// abdicate passes the lead on while the node is frozen, or the region would have no planner.
func (m *member) abdicate() {
	for range time.Tick(timing.Silence) {
		if !m.watched.Swap(false) {
			_ = m.passLeadAtRandom() // the next tick tries again
		}
	}
}

// HandOver passes the lead to the voter that has been connected the longest, and so never to a dead one.
func (m *member) HandOver(none, *none) error { return m.etcd.Server.TryTransferLeadershipOnShutdown() }

// passLeadAtRandom picks any other voter. The members of two frozen nodes stay connected, so
// with HandOver they could pass the lead to each other without end.
func (m *member) passLeadAtRandom() error {
	others := slices.DeleteFunc(m.etcd.Server.Cluster().Members(), func(p *membership.Member) bool { return p.IsLearner || uint64(p.ID) == m.id() })
	if !m.leading() || len(others) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.Silence)
	defer cancel()
	return m.etcd.Server.MoveLeader(ctx, m.id(), uint64(others[rand.N(len(others))].ID))
}

func (m *member) Claim(name string, reply *claimed) (err error) {
	*reply, err = m.store.claim(context.Background(), name)
	return err
}

func (m *member) Save(s saving, saved *bool) (err error) {
	*saved, err = m.store.save(context.Background(), s)
	return err
}
