package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Name a new cluster, or found it",
		Long: `Draw a name with --new-name, and start the nodes of both regions with it in --cluster.
They wait. Then run init once, at any node: it founds the cluster when both regions answer,
and returns when events are taken. If it is interrupted, run it again.
If any node has data, it changes nothing and fails.

A name is founded once. Each node and this command note that in ~/.config/twinsurge,
so init also fails while the volumes aren't mounted. New machines have no such note,
so never run it from a start-up script.`,
		Example: `  twinsurge init --new-name
  twinsurge init --cluster c41f09a7be52d638 --addr https://east-1.example.com:7600`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	newName := flags.Bool("new-name", false, "print a fresh name, and do nothing else")
	withConnection(cmd, 30*time.Second, func(ctx context.Context, connection *connection, _ []string) error {
		if *newName {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), identity.NewName())
			return err
		}
		name, err := clusterName(connection.name)
		if err != nil {
			return err
		}
		if name == 0 {
			return errors.New("say which cluster to found, with --cluster NAME; 'twinsurge init --new-name' draws a name")
		}
		note := identity.Note{Cluster: name}
		if path := note.Find(); path != "" {
			return errors.New(identity.FoundedBefore(name, path))
		}
		connection.name = name.String()
		config, err := connection.config()
		if err != nil {
			return err
		}
		web, err := httpClient(config)
		if err != nil {
			return err
		}
		region, progress := operator.Region{URLs: config.URLs, HTTP: web.Client}, progressTo(cmd)
		err = operator.Poll(ctx, progress, func() (string, error) {
			err := web.identify(ctx, config.URLs)
			if operator.Passing(err) {
				return err.Error(), nil
			}
			return "", err
		})
		if err != nil {
			return err
		}
		if err := region.Init(ctx, name.String(), progress); err != nil {
			return err
		}
		if err := region.AwaitPaired(ctx, progress); err != nil {
			return fmt.Errorf("the cluster is founded, but takes no events yet; see 'twinsurge status': %w", err)
		}
		if err := note.Save(); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "This machine keeps no note of the founding: %v\n", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Cluster %s is founded.\n", name)
		return nil
	})
	flags.Lookup("cluster").Usage = "the `name` that the nodes were given (or $" + node.ClusterVariable + ")"
	cmd.MarkFlagsMutuallyExclusive("new-name", "cluster")
	cmd.MarkFlagsMutuallyExclusive("new-name", "addr")
	return cmd
}

// clusterName reads --cluster, or else the environment. It returns zero if neither has a name.
func clusterName(flag string) (identity.Name, error) {
	text := strings.TrimSpace(cmp.Or(flag, os.Getenv(node.ClusterVariable)))
	if text == "" {
		return 0, nil
	}
	name, err := identity.ParseName(text)
	if err != nil {
		return 0, fmt.Errorf("--cluster: %w", err)
	}
	return name, nil
}
