package cli

import (
	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/node"
)

func newWitnessCommand() *cobra.Command {
	cfg, opts := node.WitnessConfig{Listen: "127.0.0.1:7600", PeerListen: "127.0.0.1:7601"}, new(nodeOptions)
	cmd := &cobra.Command{
		Use:   "witness",
		Short: "Run the witness, which lets a region take over from a dead one by itself",
		Long: `Run one witness, at a third site, and give every node its peer address with --witness.
When a region is dead or cut off from everyone, its twin then prices its zones within seconds.

The witness keeps nothing on disk and may be restarted at any time. Never run two for one cluster.`,
		Example: `  twinsurge witness --certs /etc/twinsurge --listen :7600 --peer-listen :7601`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveHangups()
			logger, err := opts.logger()
			if err != nil {
				return err
			}
			return node.RunWitness(cmd.Context(), cfg, logger)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Listen, "listen", cfg.Listen, "`address` for /metrics and /healthz")
	f.StringVar(&cfg.PeerListen, "peer-listen", cfg.PeerListen, "`address` for the nodes of both regions")
	f.StringVar(&cfg.Certs, "certs", "", "its `directory` from 'twinsurge certs', made as for a node: turns on TLS and tokens")
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback with no TLS and no tokens")
	opts.logFlags(f)
	return cmd
}
