package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
)

// nodeOptions holds the flags that need parsing into a node.Config.
type nodeOptions struct {
	file, region, logLevel, logFormat string
	zoneHomes                         map[string]string
	weights                           []uint
	maxPrice, maxStep                 float64
}

func newNodeCommand() *cobra.Command {
	cfg, opts := node.DefaultConfig(), new(nodeOptions)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node of one region. Start at least three in each region.

The first nodes of a region list each other in --join, and some of the other region's in --twin.
A later node needs only one address to --join. Cluster settings must be the same on every node.
Any flag can go in the YAML file given by --config, under the same name; flags win.`,
		Example: `  twinsurge node --name east-1 --region east --data-dir /var/lib/twinsurge --certs /etc/twinsurge \
    --listen :7600 --peer-listen :7601 --etcd-listen :7602 --advertise east-1.example.com \
    --join east-1.example.com:7601,east-2.example.com:7601,east-3.example.com:7601 \
    --twin west-1.example.com:7601,west-2.example.com:7601`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := readFlagFile(cmd.Flags(), opts.file); err != nil {
				return err
			}
			if err := opts.applyTo(cfg); err != nil {
				return err
			}
			logger, err := opts.logger()
			if err != nil {
				return err
			}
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
	f.StringVar(&cfg.Dir, "data-dir", "", "`directory` for the log and checkpoints")
	f.StringVar(&cfg.Domain, "domain", "", "failure domain, such as a rack; copies are spread over them")

	f.StringVar(&cfg.Listen, "listen", cfg.Listen, "`address` for clients")
	f.StringVar(&cfg.PeerListen, "peer-listen", cfg.PeerListen, "`address` for the nodes of both regions")
	f.StringVar(&cfg.EtcdListen, "etcd-listen", cfg.EtcdListen, "`address` for the embedded etcd's peers")
	f.StringVar(&cfg.Advertise, "advertise", "", "`host` under which others reach those three")
	f.StringVar(&cfg.AdvertiseWAN, "advertise-wan", "", "`address` at which the other region reaches the peer port, if it differs")
	f.StringSliceVar(&cfg.Join, "join", nil, "peer `addresses` in this region")
	f.StringSliceVar(&cfg.Twin, "twin", nil, "peer `addresses` in the other region")
	f.IntVar(&cfg.Expect, "expect", cfg.Expect, "nodes to wait for before a new region starts")
	f.StringSliceVar(&cfg.EtcdEndpoints, "etcd", nil, "`endpoints` of your own etcd, in place of the embedded one")
	f.StringVar(&cfg.EtcdTLS.CA, "etcd-ca", "", "`file` with the certificate that signed your etcd's")
	f.StringVar(&cfg.EtcdTLS.Cert, "etcd-cert", "", "`file` with the certificate to show your etcd")
	f.StringVar(&cfg.EtcdTLS.Key, "etcd-key", "", "`file` with its key")
	f.StringVar(&cfg.Certs, "certs", "", "this node's `directory` from 'twinsurge certs': turns on TLS and tokens")
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback with no TLS and no tokens")

	c := cfg.Cluster
	f.IntVar(&c.Shards, "shards", c.Shards, "cluster setting: replicated logs in each region")
	f.IntVar(&c.Ranges, "ranges", c.Ranges, "cluster setting: parts that cells are hashed into; at least the most nodes a region will have")
	f.DurationVar(&c.MaxAge, "max-age", c.MaxAge, "cluster setting: older events are refused")
	f.DurationVar(&c.MaxAhead, "max-ahead", c.MaxAhead, "cluster setting: events further in the future are refused")
	f.DurationVar(&c.History, "history", c.History, "cluster setting: how far back a window may end")
	f.DurationVar(&c.Lease, "lease", c.Lease, "cluster setting: how long a dead publisher is waited for")
	f.StringToStringVar(&opts.zoneHomes, "zone-home", nil, "cluster setting: ZONE=REGION, for zones that shouldn't go by hash")

	p := &cfg.Policy
	f.UintSliceVar(&opts.weights, "price-weights", []uint{uint(p.Weights[0]), uint(p.Weights[1]), uint(p.Weights[2])}, "weights of the 1, 5 and 15 minute windows")
	f.Uint64Var(&p.Cushion, "price-cushion", p.Cushion, "added to demand and to supply")
	f.Float64Var(&opts.maxPrice, "price-max", float64(p.Max)/10, "the highest multiplier")
	f.Float64Var(&opts.maxStep, "price-step", float64(p.MaxStep)/10, "the most that a multiplier moves in a second")

	f.IntVar(&cfg.Resolution, "resolution", cfg.Resolution, "H3 resolution of the cells that lat and lng stand in for")
	f.DurationVar(&cfg.Log.CommitEvery, "commit-every", cfg.Log.CommitEvery, "the least time between two writes to a log, on average")
	f.DurationVar(&cfg.CheckpointEvery, "checkpoint-every", cfg.CheckpointEvery, "time between checkpoints")
	f.DurationVar(&cfg.ReplaceAfter, "replace-after", cfg.ReplaceAfter, "how long a node may be silent before others take its share")
	f.StringVar(&opts.logLevel, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&opts.logFormat, "log-format", "text", "text or json")
	f.StringVar(&cfg.Faults, "faults", "", "file through which a test harness breaks this node")
	f.MarkHidden("faults")
}

func (o *nodeOptions) applyTo(cfg *node.Config) (err error) {
	if o.region == "" {
		return errors.New("--region is needed: east or west. To try both on this machine, run 'twinsurge cluster up'")
	}
	if cfg.Region, err = event.ParseRegion(o.region); err != nil {
		return fmt.Errorf("--region: %w", err)
	}
	cfg.Cluster.ZoneHomes = map[event.Cell]event.Region{}
	for name, region := range o.zoneHomes {
		zone, err := event.ParseCell(name)
		if err != nil || zone.Zone() != zone {
			return fmt.Errorf("--zone-home: %q is not an H3 cell of resolution 3", name)
		}
		if cfg.Cluster.ZoneHomes[zone], err = event.ParseRegion(region); err != nil {
			return fmt.Errorf("--zone-home: %w", err)
		}
	}
	if len(o.weights) != len(cfg.Policy.Weights) {
		return fmt.Errorf("--price-weights needs %d numbers", len(cfg.Policy.Weights))
	}
	for i, w := range o.weights {
		cfg.Policy.Weights[i] = uint64(w)
	}
	tenths := func(v float64) price.Tenths { return price.Tenths(min(max(math.Round(v*10), 0), math.MaxUint16)) }
	cfg.Policy.Max, cfg.Policy.MaxStep = tenths(o.maxPrice), tenths(o.maxStep)
	cfg.Log.TrimSlack = cfg.CheckpointEvery * 4 / 3
	return nil
}

func (o *nodeOptions) logger() (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(o.logLevel)); err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	switch o.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})), nil
	}
	return nil, fmt.Errorf("--log-format must be text or json, not %q", o.logFormat)
}

// readFlagFile sets, from a YAML file, the flags that the command line left alone.
func readFlagFile(flags *pflag.FlagSet, path string) error {
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var values map[string]yaml.Node
	if err := yaml.Unmarshal(data, &values); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for name, value := range values {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, flagText(&value)); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, value.Line, err)
		}
	}
	return nil
}

// flagText writes a list as a,b and a mapping as k=v,k=v.
func flagText(n *yaml.Node) string {
	var text strings.Builder
	for i, item := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 1 {
			text.WriteByte('=')
		} else if i > 0 {
			text.WriteByte(',')
		}
		text.WriteString(item.Value)
	}
	return n.Value + text.String()
}
