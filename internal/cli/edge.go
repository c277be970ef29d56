package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/edge"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

type edgeOptions struct {
	nodeOptions // for its log flags
	connection  *connection
	region      *regionValue
	listen      string
	readListen  string
	certs       string
	insecure    bool
}

func newEdgeCommand() *cobra.Command {
	o := new(edgeOptions)
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Serve the API in front of one region's nodes, as a sidecar or a tier",
		Long: `An edge keeps no state. It takes the connections, JSON and TLS of plain HTTP and gRPC clients off the nodes,
takes each call to the node that can answer it, and gathers single reads into shared calls.
Answers and errors are a node's own. Each call carries its caller's token; the edge's own
token only fetches the routes, so any scope will do. docs/guides/edge.md is the guide.`,
		Example: `  twinsurge edge --addr http://east-1:7600,http://east-2:7600 --listen 127.0.0.1:7700`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context()) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	o.connection = connectionFlags(cmd)
	o.region = regionFlag(cmd, "region", "the region to serve; by default, that of the first address that answers")
	f.StringVar(&o.listen, "listen", "", "`address` that serves every call")
	f.StringVar(&o.readListen, "read-listen", "", "`address` that serves only reads")
	f.StringVar(&o.certs, "certs", "", "its `directory` from 'twinsurge certs', made as for a node: turns on TLS")
	f.BoolVar(&o.insecure, "insecure", false, "listen beyond loopback with no TLS")
	o.logFlags(f)
	cmd.MarkFlagRequired("listen")
	return cmd
}

func (o *edgeOptions) run(ctx context.Context) error {
	outliveHangups()
	logger, err := o.logger()
	if err != nil {
		return err
	}
	config, err := o.connection.config()
	if err != nil {
		return err
	}
	credentials, err := o.credentials(config)
	if err != nil {
		return err
	}
	go credentials.Refresh(ctx, logger)
	trail := o.auditTrail("edge")
	defer trail.Summarize()
	clients, err := net.Listen("tcp", o.listen)
	if err != nil {
		return err
	}
	defer clients.Close()
	var readers net.Listener
	if o.readListen != "" {
		if readers, err = net.Listen("tcp", o.readListen); err != nil {
			return err
		}
		defer readers.Close()
	}
	e, err := o.meetNodes(ctx, edge.Config{URLs: config.URLs, Token: strings.TrimSpace(strings.TrimPrefix(config.Token, "\ufeff")), TLS: config.TLS,
		Credentials: credentials, Exposed: o.insecure, Logger: logger, Audit: trail})
	if err != nil {
		return err
	}
	logger.Info("started", "cluster", e.Cluster, "region", e.Region, "listen", clients.Addr(), "read_listen", o.readListen)
	return e.Serve(ctx, clients, readers)
}

// meetNodes learns the cluster and the region as any other command does.
func (o *edgeOptions) meetNodes(ctx context.Context, cfg edge.Config) (*edge.Edge, error) {
	dialled, err := o.connection.dial(ctx, *o.region)
	if err != nil {
		return nil, err
	}
	defer dialled.Close()
	cfg.Cluster = dialled.ClusterName()
	if cfg.Region, err = event.ParseRegion(dialled.Region()); err != nil {
		return nil, err
	}
	if cfg.Name, err = os.Hostname(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return edge.New(ctx, cfg)
}

// credentials returns nil without --certs.
func (o *edgeOptions) credentials(config client.Config) (*security.Credentials, error) {
	credentials, err := security.Load(o.certs)
	if err != nil {
		return nil, err
	}
	if credentials != nil && slices.ContainsFunc(config.URLs, func(url string) bool { return !strings.HasPrefix(url, "https://") }) {
		return nil, errors.New("--certs needs https addresses, since only nodes with certificates check the scopes of every call")
	}
	if o.insecure {
		return credentials, nil
	}
	listeners := []string{o.listen}
	if o.readListen != "" {
		listeners = append(listeners, o.readListen)
	}
	return credentials, credentials.CheckExposure(listeners...)
}
