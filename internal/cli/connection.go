package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/caller"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/operator"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const dialTimeout = 10 * time.Second

// connection is the flags by which a command finds a running cluster.
type connection struct {
	addresses []string
	dir       string
	name      string // the cluster's
	token     string
	caFile    string
}

func connectionFlags(cmd *cobra.Command) *connection {
	c, flags := new(connection), cmd.Flags()
	flags.StringSliceVar(&c.addresses, "addr", nil, "the URL of a node, a port forward or a load balancer, or several; the rest are found (or $TWINSURGE_ADDR)")
	flags.StringVar(&c.dir, "dir", "", "the directory of a cluster on this machine, in place of --addr (or $TWINSURGE_DIR)")
	flags.StringVar(&c.name, "cluster", "", "talk only to the cluster of this `name`; by default, to that of --addr or --dir")
	flags.StringVar(&c.token, "token", "", "a bearer token (better: $TWINSURGE_TOKEN, which other users can't see)")
	flags.StringVar(&c.caFile, "ca", "", "the certificate that signed the nodes' own, in PEM (or $TWINSURGE_CA)")
	cmd.MarkFlagsMutuallyExclusive("addr", "dir")
	cmd.MarkFlagDirname("dir")
	return c
}

// config fills in from the environment what the flags left out.
func (c *connection) config() (config client.Config, err error) {
	if len(c.addresses) == 0 && c.dir == "" {
		c.addresses = strings.FieldsFunc(os.Getenv("TWINSURGE_ADDR"), func(r rune) bool { return r == ',' || r == ' ' })
		if len(c.addresses) == 0 {
			c.dir = os.Getenv("TWINSURGE_DIR")
		}
	}
	if config.Cluster = strings.TrimSpace(c.name); config.Cluster != "" {
		if _, err := clusterName(config.Cluster); err != nil {
			return config, err
		}
	}
	config.Token = cmp.Or(c.token, os.Getenv("TWINSURGE_TOKEN"))
	if caFile := cmp.Or(c.caFile, os.Getenv("TWINSURGE_CA")); caFile != "" {
		if config.TLS, err = trusting(caFile); err != nil {
			return config, err
		}
	}
	if c.dir != "" {
		status, err := local.Remote(c.dir).Status()
		config.URLs = status.Operator().URLs()
		config.Cluster = cmp.Or(config.Cluster, local.Remote(c.dir).Name())
		return config, err
	}
	for _, address := range c.addresses {
		if !strings.Contains(address, "://") {
			address = either(config.TLS != nil, "https://", "http://") + address
		}
		config.URLs = append(config.URLs, strings.TrimSuffix(address, "/"))
	}
	if len(config.URLs) == 0 {
		err = errors.New("say which cluster, with --addr URL or --dir DIR")
	}
	return config, err
}

func trusting(caFile string) (*tls.Config, error) {
	pem, err := security.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate in PEM", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// dial returns a client. If a region is named it talks to no other.
func (c *connection) dial(ctx context.Context, region regionValue) (*client.Client, error) {
	config, err := c.config()
	if err != nil {
		return nil, err
	}
	config.Region, config.Pinned = string(region), region != ""
	awaitNames(ctx, config.URLs)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialled, err := client.Dial(ctx, config)
	if err == nil {
		c.name = dialled.ClusterName() // for any later client
	}
	return dialled, err
}

// cluster returns an operator's way into both regions.
func (c *connection) cluster(ctx context.Context) (operator.Cluster, error) {
	config, err := c.config()
	if err != nil {
		return operator.Cluster{}, err
	}
	web, err := httpClient(config)
	if err != nil {
		return operator.Cluster{}, err
	}
	if c.dir != "" {
		status, err := local.Remote(c.dir).Status()
		return status.Operator().Over(web.Client), err
	}
	if err := web.identify(ctx, config.URLs); err != nil {
		return operator.Cluster{}, err
	}
	return operator.Discover(ctx, config.URLs, web.Client)
}

// webClient makes the calls of a command that doesn't use the Go client.
type webClient struct {
	*http.Client
	caller    *caller.Caller
	transport http.RoundTripper
}

func httpClient(config client.Config) (webClient, error) {
	who, err := caller.New(config.Token, config.Cluster)
	if err != nil {
		return webClient{}, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = config.TLS, 32
	transport.DialContext = dialer.ForClients.Dial
	return webClient{who.Client(transport), who, transport}, nil
}

// awaitNames gives the first lookup a time limit of its own. A resolver takes 5 s to pass over a silent name server.
func awaitNames(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, timing.Restart)
	defer cancel()
	dialer.ForClients.AwaitNames(ctx, urls)
}

// identify learns the cluster from the given addresses. If none answers, it fails as a call would.
func (w webClient) identify(ctx context.Context, urls []string) error {
	awaitNames(ctx, urls)
	ctx, cancel := context.WithTimeout(ctx, timing.Stuck)
	defer cancel()
	err := w.caller.Identify(ctx, w.transport, urls, timing.Silence)
	if errors.Is(err, caller.ErrSilent) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// regionValue is a flag that is "east", "west", or empty if it wasn't given.
type regionValue string

func regionFlag(cmd *cobra.Command, name, usage string) *regionValue {
	r := new(regionValue)
	cmd.Flags().Var(r, name, usage)
	cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(regionNames, cobra.ShellCompDirectiveNoFileComp))
	return r
}

var regionNames = []string{event.East.String(), event.West.String()}

func (r *regionValue) Type() string   { return "east|west" }
func (r *regionValue) String() string { return string(*r) }

func (r *regionValue) Set(name string) error {
	_, err := event.ParseRegion(name)
	*r = regionValue(name)
	return err
}

func (r *regionValue) region() event.Region {
	region, _ := event.ParseRegion(string(*r)) // Set has checked it
	return region
}

// orRegionOf returns the region that was given, or else the one that has the node.
func (r *regionValue) orRegionOf(ctx context.Context, cluster operator.Cluster, node string) (event.Region, error) {
	if *r != "" {
		return r.region(), nil
	}
	return cluster.RegionOf(ctx, node)
}

// operate makes run the work of cmd, on the cluster that the flags name, and
// within a time limit that the user can change.
func operate(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, cluster operator.Cluster, args []string) error) *cobra.Command {
	return withConnection(cmd, timeout, func(ctx context.Context, connection *connection, args []string) error {
		cluster, err := connection.cluster(ctx)
		if err != nil {
			return err
		}
		return run(ctx, cluster, args)
	})
}

// withConnection is operate for a command that may be run before any node answers.
func withConnection(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, connection *connection, args []string) error) *cobra.Command {
	connection := connectionFlags(cmd)
	cmd.Flags().DurationVar(&timeout, "timeout", timeout, "stop waiting after this long; the command is safe to run again")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), timeout, fmt.Errorf("gave up after %s", timeout))
		defer cancel()
		return run(ctx, connection, args)
	}
	return cmd
}

// withClient makes run the work of cmd, with a client of the cluster that the flags name.
func withClient(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	return connectionFlags(cmd).withClient(cmd, run)
}

func (c *connection) withClient(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	region := regionFlag(cmd, "region", "use only this region")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "stop waiting after this long")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		dialled, err := c.dial(ctx, *region)
		if err != nil {
			return err
		}
		defer dialled.Close()
		err = run(ctx, dialled, args)
		if *region != "" && client.ReasonOf(err) == client.Unavailable {
			return fmt.Errorf("--region needs an answer from %s, and in a cut the address of a node there: %w", region, err)
		}
		return err
	}
	return cmd
}
