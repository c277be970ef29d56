package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/security"
)

const (
	heartbeat    = 200 * time.Millisecond
	closeTimeout = 2 * time.Second
)

func init() {
	wal.SegmentSizeBytes = 2 << 20 // etcd preallocates two, of 64 MB by default
}

// Host is where a node runs its etcd member.
type Host struct {
	Name              string
	Dir               string // emptied at every start
	Listen, Advertise string
	TLS               TLSFiles
	Logger            *slog.Logger
}

// URL is where other members reach this one.
func (h Host) URL() string { return h.url(h.Advertise).String() }

func (h Host) url(addr string) *url.URL {
	if h.TLS != (TLSFiles{}) {
		return &url.URL{Scheme: "https", Host: addr}
	}
	return &url.URL{Scheme: "http", Host: addr}
}

// Embedded is an etcd member inside this process. It has no client port, and
// its Raft leader is the planner, so an idle region commits nothing.
//
// A member never restarts. Each begins on an empty directory under a new ID, so
// it needs no fsync, and no old or damaged disk can make it vote twice.
type Embedded struct {
	etcd     *embed.Etcd
	client   *clientv3.Client
	listener net.Listener
	peers    *http.Server
	dir      string
	life     context.Context // ends, with the cause, if etcd gives up
	fail     context.CancelCauseFunc
}

// Found starts a cluster of one. The token must never have been used before.
func Found(h Host, token string) (*Embedded, error) {
	cfg := h.config(map[string]string{h.Name: h.URL()})
	cfg.InitialClusterToken = token
	return start(h, cfg)
}

// Join starts a member that the leader has just added, as a learner.
func Join(h Host, peers map[string]string) (*Embedded, error) {
	cfg := h.config(peers)
	cfg.ClusterState = embed.ClusterStateFlagExisting
	return start(h, cfg)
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
	cfg.TickMs, cfg.ElectionMs = uint(heartbeat.Milliseconds()), uint(5*heartbeat.Milliseconds())
	cfg.UnsafeNoFsync = true
	cfg.StrictReconfigCheck = false // it wants 5 s of calm before each change; see Roster
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries = 64, 32
	cfg.MaxSnapFiles, cfg.MaxWalFiles = 2, 2
	cfg.QuotaBackendBytes = 256 << 20
	cfg.BackendBatchInterval = time.Second
	return cfg
}

// start serves the peers' port itself, since an etcd that gives up while starting would keep it.
func start(h Host, cfg *embed.Config) (*Embedded, error) {
	if err := os.RemoveAll(h.Dir); err != nil {
		return nil, err
	}
	listener, err := transport.NewListenerWithOpts(h.Listen, h.url(h.Listen).Scheme,
		transport.WithTLSInfo(new(h.TLS.info())), transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	life, fail := context.WithCancelCause(context.Background())
	e, stopping := &Embedded{dir: h.Dir, life: life, fail: fail, listener: listener}, make(chan struct{})
	logger := newLogger(h.Logger, giveUp{fail, stopping})
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	if e.etcd, err = launch(life, cfg); err != nil {
		listener.Close()
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	e.client = v3client.New(e.etcd.Server)
	e.peers = &http.Server{Handler: security.NoBrowsers(etcdhttp.NewPeerHandler(logger, e.etcd.Server)), ConnState: admission.BoundHandshakes(),
		ReadTimeout: 5 * time.Minute, ErrorLog: zap.NewStdLog(logger)}
	go e.peers.Serve(listener)
	context.AfterFunc(life, e.etcd.Server.HardStop)
	go func() {
		<-e.etcd.Server.StoppingNotify()
		close(stopping)
		fail(errors.New("etcd has stopped"))
	}()
	return e, nil
}

// launch returns as soon as etcd gives up. If that is over a database that it
// can't create, the call that starts it never returns.
func launch(life context.Context, cfg *embed.Config) (*embed.Etcd, error) {
	var etcd *embed.Etcd
	started := make(chan error)
	go func() {
		err := contain(func() (err error) {
			etcd, err = embed.StartEtcd(cfg)
			return err
		})
		select {
		case started <- err:
		case <-life.Done():
			if err == nil {
				etcd.Server.HardStop()
			}
		}
	}()
	select {
	case err := <-started:
		return etcd, err
	case <-life.Done():
		return nil, context.Cause(life)
	}
}

// contain runs f on a goroutine of its own, which etcd may end or panic.
func contain(f func() error) error {
	result := make(chan error, 1)
	go func() {
		err := errors.New("etcd gave up")
		defer func() {
			if p := recover(); p != nil {
				err = fmt.Errorf("etcd panicked: %v", p)
			}
			result <- err
		}()
		err = f()
	}()
	return <-result
}

// ID is this member's.
func (e *Embedded) ID() uint64 { return uint64(e.etcd.Server.MemberID()) }

// Lead implements Registry.
func (e *Embedded) Lead(ctx context.Context, lead func(context.Context, *Term)) error {
	if err := e.await(ctx, true); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = e.await(ctx, false) // whatever the reason, the term is over
		cancel()
	}()
	lead(ctx, &Term{kv: e.client, compact: true})
	return nil
}

// await returns once this member is, or is not, the leader.
func (e *Embedded) await(ctx context.Context, leading bool) error {
	tick := time.NewTicker(heartbeat) // etcd announces a new leader, but not the loss of one
	defer tick.Stop()
	for {
		changed := e.etcd.Server.LeaderChangedNotify()
		if err := errors.Join(ctx.Err(), context.Cause(e.life)); err != nil || (e.etcd.Server.Lead() == e.ID()) == leading {
			return err
		}
		select {
		case <-changed:
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}

// Close hands over the lead and stops. It does not wait long for an etcd that
// has failed or lost its peers, but always frees the port.
func (e *Embedded) Close() {
	closed := make(chan error, 1)
	go func() {
		closed <- contain(func() error {
			e.etcd.Close()
			return nil
		})
	}()
	select {
	case <-closed:
	case <-time.After(closeTimeout):
		go e.etcd.Server.HardStop()
	}
	_, _ = e.listener.Close(), e.peers.Close()
	_ = os.RemoveAll(e.dir) // the next start tries again
}

// newLogger passes etcd's errors on for debugging: it logs some at every start
// and stop. etcd gives up, say on a full disk, by logging at a level that ends
// the process; here that ends only the member.
func newLogger(logger *slog.Logger, end giveUp) *zap.Logger {
	out := zapcore.AddSync(slog.NewLogLogger(logger.Handler(), slog.LevelDebug).Writer())
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{NameKey: "name", MessageKey: "message", ConsoleSeparator: " "})
	return zap.New(zapcore.NewCore(encoder, out, zap.ErrorLevel), zap.WithFatalHook(end), zap.WithPanicHook(end)).Named("etcd:")
}

type giveUp struct {
	fail     context.CancelCauseFunc
	stopping <-chan struct{}
}

// OnWrite ends the goroutine that gave up, but lets the server stop first: it
// panics if it has an entry to apply and the goroutine that does so is gone.
func (g giveUp) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	g.fail(errors.New(entry.Message))
	select {
	case <-g.stopping:
	case <-time.After(closeTimeout): // it has not started, or this is its own goroutine
	}
	runtime.Goexit()
}
