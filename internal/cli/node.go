package cli

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/platform/audit"
)

// nodeOptions holds the flags that need parsing into a node.Config.
type nodeOptions struct {
	file, region, cluster, logLevel, logFormat string
}

func newNodeCommand() *cobra.Command {
	cfg, opts := node.DefaultConfig(), new(nodeOptions)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node of one region. Start at least three in each region.

The first nodes of a region list each other in --join, and some of the other region's in --twin.
A later node needs only one address to --join.
Every node needs its cluster's name in --cluster. On an empty directory a node waits
for one that has the cluster's data, or for 'twinsurge init' to found a new cluster.
Cluster settings seed a new cluster, which then keeps them: a node follows its cluster in those
that it isn't given, and refuses to run with one that contradicts it.
Any flag can go in the YAML file given by --config, under the same name; flags win.`,
		Example: `  twinsurge node --name east-1 --region east --data-dir /var/lib/twinsurge --certs /etc/twinsurge \
    --listen :7600 --peer-listen :7601 --etcd-listen :7602 --advertise east-1.example.com \
    --join east-1.example.com:7601,east-2.example.com:7601,east-3.example.com:7601 \
    --twin west-1.example.com:7601,west-2.example.com:7601`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveHangups()
			if err := readFlagFile(cmd.Flags(), opts.file); err != nil {
				return err
			}
			if err := opts.applyTo(cfg, cmd.Flags()); err != nil {
				return err
			}
			logger, err := opts.logger()
			if err != nil {
				return err
			}
			cfg.DroppedLogLines = serverLog.Dropped
			cfg.Audit = opts.auditTrail(cfg.Name)
			defer cfg.Audit.Summarize()
			node.RelaxTimers()
			return node.Run(cmd.Context(), cfg, logger.With("node", cfg.Name))
		},
	}
	nodeFlags(cmd.Flags(), cfg, opts)
	cmd.AddCommand(newNodeRemoveCommand())
	return cmd
}

func nodeFlags(f *pflag.FlagSet, cfg *node.Config, opts *nodeOptions) {
	f.SortFlags = false
	f.StringVar(&opts.file, "config", "", "YAML `file` of flags")
	f.StringVar(&cfg.Name, "name", "", "this node's name, unique over both regions")
	f.StringVar(&opts.region, "region", "", "east or west")
	f.StringVar(&opts.cluster, "cluster", "", "the cluster's `name`, which every node needs: from 'twinsurge init --new-name', or later 'twinsurge status' (default $"+node.ClusterVariable+")")
	f.StringVar(&cfg.Dir, "data-dir", "", "`directory` for the log and checkpoints")
	f.StringVar(&cfg.RunDir, "run-dir", cfg.RunDir, "`directory` on tmpfs, kept over a crash, by which the node proves that its disk is the latest; empty for none")
	f.StringVar(&cfg.Domain, "domain", "", "failure domain, such as a rack; copies are spread over them")
	f.Func("memory", "`size` of the memory that clients' budgets follow, such as 8GiB, if less than the machine or container has", func(text string) error {
		bytes, err := humanize.ParseBytes(text)
		if cfg.MaxMemory = int64(bytes); err == nil && cfg.MaxMemory < 64<<20 {
			return errors.New("a node needs at least 64MiB")
		}
		return err
	})

	f.StringVar(&cfg.Listen, "listen", cfg.Listen, "`address` for clients")
	f.StringVar(&cfg.ReadListen, "read-listen", "", "`address` that serves only reads (default $"+node.ReadListenVariable+", or the host of --listen with port 7603; a free port if --listen has another than 7600)")
	f.StringVar(&cfg.PeerListen, "peer-listen", cfg.PeerListen, "`address` for the nodes of both regions")
	f.StringVar(&cfg.EtcdListen, "etcd-listen", cfg.EtcdListen, "`address` for the embedded etcd's peers")
	f.StringVar(&cfg.Advertise, "advertise", "", "`host` under which others reach those four")
	f.StringVar(&cfg.AdvertiseWAN, "advertise-wan", "", "`address` at which the other region reaches the peer port, if it differs")
	f.StringSliceVar(&cfg.Join, "join", nil, "peer `addresses` in this region")
	f.StringSliceVar(&cfg.Twin, "twin", nil, "peer `addresses` in the other region")
	f.StringVar(&cfg.Witness, "witness", "", "peer `address` of the witness, if there is one: see 'twinsurge witness'")
	f.IntVar(&cfg.Expect, "expect", cfg.Expect, "nodes to wait for before a new region starts")
	f.StringSliceVar(&cfg.EtcdEndpoints, "etcd", nil, "`endpoints` of your own etcd, in place of the embedded one")
	f.StringVar(&cfg.EtcdTLS.CA, "etcd-ca", "", "`file` with the certificate that signed your etcd's")
	f.StringVar(&cfg.EtcdTLS.Cert, "etcd-cert", "", "`file` with the certificate to show your etcd")
	f.StringVar(&cfg.EtcdTLS.Key, "etcd-key", "", "`file` with its key")
	f.StringVar(&cfg.Certs, "certs", "", "this node's `directory` from 'twinsurge certs': turns on TLS and tokens")
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback with no TLS and no tokens")

	cfg.Cluster.Flags().VisitAll(func(setting *flag.Flag) {
		setting.Usage = "cluster setting: " + setting.Usage
		f.AddGoFlag(setting)
	})

	f.DurationVar(&cfg.Log.CommitEvery, "commit-every", cfg.Log.CommitEvery, "the least time between two writes to a log, on average")
	f.DurationVar(&cfg.CheckpointEvery, "checkpoint-every", cfg.CheckpointEvery, "time between checkpoints")
	f.Int64Var(&cfg.PassiveFrom, "passive-standby-from", cfg.PassiveFrom, "events a second on this node from which standbys load checkpoints in place of counting; -1 for never")
	f.DurationVar(&cfg.ColdLoad, "cold-standby-load", cfg.ColdLoad, "how long a takeover may spend loading the passive standbys that were left on disk; the others are kept in memory")
	f.Float64Var(&cfg.HistoryShare, "price-history-share", cfg.HistoryShare, "the part of this node's disk beyond which the oldest publications are dropped")
	f.DurationVar(&cfg.ReplaceAfter, "replace-after", cfg.ReplaceAfter, "how long a node may be silent, or unable to save, before others take its share and logs are trimmed without it")
	f.IntVar(&cfg.LogReplicas, "log-replicas", 0, "3 or 5 replicas of each log (default: 5 in a region of 400 nodes and over 9 shards, else 3)")
	f.Uint32Var(&cfg.HoldVersion, "hold-version", 0, "keep the cluster version from rising above this (4 or more), so that a rolling upgrade can be rolled back")
	f.DurationVar(&cfg.StopDelay, "stop-delay", cfg.StopDelay, "how long to go on serving after SIGTERM or a removal has made /readyz fail, so that a load balancer can turn away")
	opts.logFlags(f)
	f.StringVar(&cfg.Faults, "faults", "", "file through which a test harness breaks this node")
	f.MarkHidden("faults")
}

func (o *nodeOptions) applyTo(cfg *node.Config, flags *pflag.FlagSet) (err error) {
	if o.region == "" {
		return errors.New("--region is needed: east or west. To try both on this machine, run 'twinsurge cluster up'")
	}
	if cfg.Region, err = event.ParseRegion(o.region); err != nil {
		return fmt.Errorf("--region: %w", err)
	}
	if cfg.ClusterName, err = clusterName(o.cluster); err != nil {
		return err
	}
	cfg.ReadListen = cmp.Or(cfg.ReadListen, os.Getenv(node.ReadListenVariable))
	cfg.Insisted = cfg.Cluster.Values()
	maps.DeleteFunc(cfg.Insisted, func(name, _ string) bool { return !flags.Changed(name) })
	cfg.Log.TrimSlack = cfg.CheckpointEvery * 4 / 3
	return nil
}

func (o *nodeOptions) logFlags(f *pflag.FlagSet) {
	f.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&o.logFormat, "log-format", "text", "text or json")
}

func (o *nodeOptions) logger() (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(o.logLevel)); err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	if o.logFormat != "text" && o.logFormat != "json" {
		return nil, fmt.Errorf("--log-format must be text or json, not %q", o.logFormat)
	}
	return o.loggerTo(serverLog, level), nil
}

func (o *nodeOptions) loggerTo(out io.Writer, level slog.Level) *slog.Logger {
	if o.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, &slog.HandlerOptions{Level: level}))
	}
	return slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{Level: level}))
}

// auditTrail writes its lines whatever --log-level says.
func (o *nodeOptions) auditTrail(node string) *audit.Trail {
	return audit.New(serverLog, func(out io.Writer) *slog.Logger { return o.loggerTo(out, slog.LevelInfo).With("node", node) })
}
