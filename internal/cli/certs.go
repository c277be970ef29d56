package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/platform/security"
)

const day = 24 * time.Hour

func newCertsCommand() *cobra.Command {
	var dir string
	var days int
	cmd := &cobra.Command{
		Use:   "certs --out DIR NODE=HOST[,HOST]...",
		Short: "Make the certificates of a cluster's nodes",
		Long: `Makes a directory for each node, to be copied to it and named by its --certs.
List every name and address at which the node is reached, from either region.

The first run also makes the cluster's authority. Later runs with the same --out
add nodes, or renew them; a running node takes up new files within seconds.
Keep DIR/authority secret and off the nodes, and give DIR/ca.pem to clients.`,
		Example: "  twinsurge certs --out certs east-1=10.0.0.1,east-1.example.com east-2=10.0.0.2 west-1=10.1.0.1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, nodes []string) error {
			authority, err := security.EnsureAuthority(dir)
			if err != nil {
				return err
			}
			for _, node := range nodes {
				name, hosts, _ := strings.Cut(node, "=")
				made, err := authority.IssueNode(name, strings.FieldsFunc(hosts, func(r rune) bool { return r == ',' }), time.Duration(days)*day)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s: --certs %s\n", name, made)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "clients: --ca %s, and a token from 'twinsurge token --certs %s'\n", authority.CAFile(), dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "out", "", "the directory that holds the authority and every node's files")
	cmd.Flags().IntVar(&days, "days", 365, "how long the certificates last")
	cmd.MarkFlagRequired("out")
	cmd.MarkFlagDirname("out")
	return cmd
}
