package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/cluster/registry"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const maxName = 128

// Config describes one node to its coordinator.
type Config struct {
	Region  event.Region
	Self    plan.Member // its name, addresses, domain and Reads
	Cluster *settings.Cluster
	Dir     string // the coordinator's own directory
	FS      vfs.FS // holds the cached view; the real disk if nil

	// LostProducts returns the undeclared ones that rules or caps name. It may be nil.
	LostProducts func() []string
	// Failures describes the node's loops that keep failing. It may be nil.
	Failures func() []string
	// DialFailures describes the peers that the node can't connect to. It may be nil.
	DialFailures func() []*pb.DialFailure
	// PeerAddresses returns the last known IP addresses of the peers' host names. It may be nil.
	PeerAddresses func() map[string][]netip.Addr
	// Insisted is the part of Cluster that flags have named. FixSettings stores all
	// of Cluster, and is nil if that has been done. No view is given out before.
	Insisted    settings.Values
	Adopted     *Adopt // how the last Run ended, if it did so
	FixSettings func() error

	Guard   *identity.Guard // has the cluster's name
	HasData bool            // the node's directory has logs or checkpoints
	// FoundingNote says where the node had an identity.Note when it started, or is empty.
	FoundingNote string

	Join   []string // peer addresses in this region; may include this node's
	Twin   []string // WAN addresses in the other region
	Expect int      // nodes to wait for before the very first plan; at least plan.Copies

	// ReplaceAfter is how long a node may be silent before its share is given
	// to others. Zero means a minute.
	ReplaceAfter time.Duration
	DiskReserve  int64 // the bytes of a node's disk that events may not fill
	LogReplicas  int   // see planner.Config

	EtcdListen    string   // HOST:PORT for the embedded etcd's peers
	EtcdAdvertise string   // where they reach it; EtcdListen if empty
	EtcdEndpoints []string // the user's own etcd, in place of the embedded one
	EtcdTLS       TLSFiles // for whichever of the two is in use

	PeerTransport  http.RoundTripper // reaches the peer ports of both regions
	ProbeTransport http.RoundTripper // likewise, but opens a new connection for each call
	PeerScheme     string            // "http" if empty
	Logger         *slog.Logger

	// OtherVersions describes the peers that the node has lately refused for their version. It may be nil.
	OtherVersions func() []string

	// Report samples the node. It is called a few times a second at most, from
	// any goroutine, also before the first view. The coordinator keeps what it
	// returns, and fills in the names, addresses, roles, up and draining.
	Report func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy)
	// Arrivals returns what the node's log replicas have counted. It may be nil.
	Arrivals func() []*pb.Arrivals

	// OnView is called by Run, one call at a time: at once if a view is cached,
	// and after each change. View.Local is never nil, but may not list this
	// node yet.
	OnView func(*plan.View)

	// MarkVersion durably marks the data directory as at least that version. It comes before OnView.
	MarkVersion func(format.Version) error
}

// TLSFiles names PEM files for mutual TLS. The zero value means plain text.
type TLSFiles = registry.TLSFiles

func (cfg *Config) fillDefaults() error {
	switch {
	case cfg.Self.Name == "" || len(cfg.Self.Name) > maxName || strings.ContainsAny(cfg.Self.Name, "=,&;+% "):
		return fmt.Errorf("a node's name must have 1 to %d bytes, with no spaces and none of =,&;+%%", maxName)
	case cfg.EtcdListen == "" && len(cfg.EtcdEndpoints) == 0:
		return errors.New("give an address for the embedded etcd to listen on, or the endpoints of your own")
	}
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	cfg.Expect = max(cfg.Expect, plan.Copies)
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, planner.DefaultReplaceAfter)
	cfg.EtcdAdvertise = cmp.Or(cfg.EtcdAdvertise, cfg.EtcdListen)
	if cfg.EtcdListen != "" { // etcd binds only to an address in figures
		addr, err := net.ResolveTCPAddr("tcp", cfg.EtcdListen)
		if err != nil {
			return fmt.Errorf("the embedded etcd's address: %w", err)
		}
		if addr.IP == nil {
			addr.IP = net.IPv4zero
		}
		cfg.EtcdListen = addr.String()
	}
	if cfg.OtherVersions == nil {
		cfg.OtherVersions = func() []string { return nil }
	}
	cfg.PeerScheme = cmp.Or(cfg.PeerScheme, "http")
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	return nil
}
