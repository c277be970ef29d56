package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"runtime"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/audit"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Config is everything that a node is told.
type Config struct {
	Core
	MaxMemory int64  // that the budgets follow, if less than the machine has; zero otherwise
	RunDir    string // for the Marks; empty for none
	Domain    string
	Insisted  settings.Values // the settings that flags have named; the others are the cluster's

	Listen, PeerListen, EtcdListen string
	ReadListen                     string // see readListen for the default
	Advertise                      string // the host under which others reach those
	AdvertiseWAN                   string // where the other region reaches PeerListen, if not there

	ClusterName   identity.Name
	Join, Twin    []string
	Expect        int
	LogReplicas   int
	HoldVersion   uint32 // the cluster version is kept from rising above this; zero for no limit
	EtcdEndpoints []string
	EtcdTLS       coordinator.TLSFiles // for EtcdEndpoints

	Certs    string // the node's directory of credentials, if it has any
	Insecure bool
	Faults   string

	// StopDelay is how long a stopping node goes on serving after it has begun to fail its readiness checks.
	StopDelay time.Duration
	// DroppedLogLines counts the lines that the logger has had to drop. It may be nil.
	DroppedLogLines func() uint64
	// Audit records changes and refused attempts. If nil, they go to the logger.
	Audit *audit.Trail
}

// DefaultConfig lacks only a name, a region, a directory and the addresses of others.
func DefaultConfig() *Config {
	return &Config{
		Core: Core{Cluster: new(settings.Default()), Log: shard.DefaultTuning(), CheckpointEvery: timing.Checkpoint, HistoryShare: 0.1,
			Loaders: min(runtime.GOMAXPROCS(0), 9), Cores: runtime.GOMAXPROCS(0), ReplaceAfter: planner.DefaultReplaceAfter,
			PassiveFrom: checkpoint.DefaultPassiveFrom, ColdLoad: replica.DefaultColdLoad},
		Expect:    plan.Copies,
		StopDelay: DefaultStopDelay,
		RunDir:    DefaultRunDir,
		Listen:    "127.0.0.1:7600", PeerListen: "127.0.0.1:7601", EtcdListen: "127.0.0.1:7602",
	}
}

var validName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// Validate finds what would otherwise go wrong later, and less clearly.
func (c *Config) Validate() error {
	host, _, err := net.SplitHostPort(c.advertised(c.PeerListen))
	badAddress := c.checkAddresses()
	switch {
	case !validName.MatchString(c.Name):
		return errors.New("--name must be up to 63 letters, digits, dots, dashes and underscores")
	case c.Dir == "":
		return errors.New("--data-dir is needed")
	case len(c.Join) == 0:
		return errors.New("--join is needed: the peer address of at least one node of this region")
	case badAddress != nil:
		return badAddress
	case err != nil:
		return fmt.Errorf("--peer-listen: %w", err)
	case host == "" || net.ParseIP(host).IsUnspecified():
		return errors.New("--advertise is needed when listening on every address: the host name under which other nodes reach this one")
	case c.HoldVersion != 0 && format.Version(c.HoldVersion) < format.Base:
		return fmt.Errorf("--hold-version %d: this release writes version %d from its start, and can't be rolled back or run beside an earlier one; "+
			"nothing was changed; upgrade a region at a time, without the flag, as in docs/guides/upgrading.md", c.HoldVersion, format.Base)
	case c.LogReplicas != 0 && c.LogReplicas != plan.Copies && c.LogReplicas != plan.MaxLogReplicas:
		return errors.New("--log-replicas must be 3 or 5")
	case !(c.HistoryShare > 0 && c.HistoryShare < 1):
		return errors.New("--price-history-share must be between 0 and 1")
	case c.CheckpointEvery < 100*time.Millisecond || c.Log.CommitEvery < time.Millisecond:
		return errors.New("--checkpoint-every must be at least 100ms, and --commit-every 1ms")
	}
	return nil
}

// advertised returns the address under which others reach a listener.
func (c *Config) advertised(listen string) string {
	if _, port, err := net.SplitHostPort(listen); err == nil && c.Advertise != "" {
		return net.JoinHostPort(c.advertisedHost(), port)
	}
	return listen
}

// loadCredentials returns nil for a node that has none, and may do without.
func (c *Config) loadCredentials() (*security.Credentials, error) {
	host, _, _ := net.SplitHostPort(c.advertised(c.PeerListen))
	wanHost, _, _ := net.SplitHostPort(c.AdvertiseWAN)
	credentials, err := security.Load(c.Certs, host, wanHost)
	if err != nil || c.Insecure {
		return credentials, err
	}
	listeners := []string{c.Listen, c.readListen(), c.PeerListen}
	if len(c.EtcdEndpoints) == 0 {
		listeners = append(listeners, c.EtcdListen)
	}
	return credentials, credentials.CheckExposure(listeners...)
}

// etcdTLS secures the embedded etcd as the node is. The user's own has its own authority.
func (c *Config) etcdTLS(credentials *security.Credentials) (files coordinator.TLSFiles) {
	if len(c.EtcdEndpoints) > 0 {
		return c.EtcdTLS
	}
	files.Cert, files.Key, files.CA = credentials.Files()
	return files
}

func (c *Config) member(scheme string) plan.Member {
	peer := c.advertised(c.PeerListen)
	return plan.Member{Name: c.Name, URL: scheme + "://" + c.advertised(c.Listen), PeerAddr: peer,
		WANAddr: cmp.Or(c.AdvertiseWAN, peer), Domain: c.Domain, Reads: min(format.Directory.Newest, cmp.Or(format.Version(c.HoldVersion), format.Directory.Newest))}
}
