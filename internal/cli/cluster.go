package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

func newClusterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cluster",
		Short: "Run both regions on this machine, and break them",
		Long: `Runs a two-region cluster on this machine, without root. Each node is a process
of its own, with its data and its log under --dir.`,
		Example: `  twinsurge cluster up --dir /tmp/surge --detach
  twinsurge cluster cut --dir /tmp/surge
  twinsurge status --dir /tmp/surge
  twinsurge cluster heal --dir /tmp/surge
  twinsurge cluster down --dir /tmp/surge`,
	}
	dir := new(local.Remote)
	cmd.PersistentFlags().StringVar((*string)(dir), "dir", "", "the cluster's directory (or $TWINSURGE_DIR)")
	cmd.MarkPersistentFlagDirname("dir")
	*dir = local.Remote(os.Getenv("TWINSURGE_DIR"))
	cmd.PersistentPreRunE = func(run *cobra.Command, _ []string) error {
		if *dir == "" && run != cmd {
			return errors.New("say where the cluster is, with --dir DIR or $TWINSURGE_DIR")
		}
		return nil
	}
	return withSubcommands(cmd, newClusterUpCommand(dir), newClusterStatusCommand(dir),
		newClusterCutCommand(dir), newClusterHealCommand(dir), newClusterKillCommand(dir), newClusterStartCommand(dir),
		newClusterAddCommand(dir), newClusterRemoveCommand(dir), newClusterDownCommand(dir))
}

func newClusterStatusCommand(dir *local.Remote) *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "List the nodes and their processes", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		status, err := dir.Status()
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), status)
		}
		printProcesses(cmd.OutOrStdout(), status)
		return nil
	}
	return cmd
}

func printProcesses(out io.Writer, status local.Status) {
	t := newTable(out, "NODE", "URL", "PROCESS")
	for _, n := range status.Processes() {
		t.row(n.Name, n.URL, either(n.Running, fmt.Sprint(n.PID), "not running"))
	}
	t.flush()
	if len(status.CutFrom) > 0 {
		fmt.Fprintf(out, "\nThe link is cut: nothing from %s gets through.\n", strings.Join(status.CutFrom, " or "))
	}
	for _, region := range status.CutFromWitness {
		fmt.Fprintf(out, "Nothing passes between %s and the witness.\n", region)
	}
}

func newClusterCutCommand(dir *local.Remote) *cobra.Command {
	cmd := &cobra.Command{Use: "cut", Short: "Drop all traffic between the regions; clients still reach both", Args: cobra.NoArgs}
	from := regionFlag(cmd, "from", "drop only what this region sends")
	isolated := regionFlag(cmd, "isolate", "also cut this region from the witness")
	cmd.MarkFlagsMutuallyExclusive("from", "isolate")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *isolated != "" {
			return confirmed(cmd, dir.Isolate(isolated.String()), "Only clients reach %s.", *isolated)
		}
		if *from != "" {
			return confirmed(cmd, dir.CutFrom(from.String()), "Nothing from %s reaches the other region.", *from)
		}
		return confirmed(cmd, dir.Cut(), "The link is cut.")
	}
	return cmd
}

func newClusterHealCommand(dir *local.Remote) *cobra.Command {
	return &cobra.Command{
		Use: "heal", Short: "Restore the traffic between the regions", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return confirmed(cmd, dir.Heal(), "The link is whole.")
		},
	}
}

func newClusterKillCommand(dir *local.Remote) *cobra.Command {
	return &cobra.Command{
		Use: "kill NODE", Short: "Crash a node; it stays dead until it is started",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNode(dir),
		RunE: func(cmd *cobra.Command, args []string) error {
			return confirmed(cmd, dir.Kill(args[0]), "%s is dead.", args[0])
		},
	}
}

func newClusterStartCommand(dir *local.Remote) *cobra.Command {
	return &cobra.Command{
		Use: "start NODE", Short: "Start a dead node on whatever its data directory holds, without waiting for it",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNode(dir),
		RunE: func(cmd *cobra.Command, args []string) error {
			return confirmed(cmd, dir.Start(args[0]), "%s is starting.", args[0])
		},
	}
}

func newClusterAddCommand(dir *local.Remote) *cobra.Command {
	cmd := &cobra.Command{Use: "add", Short: "Add nodes to a region, and wait until they carry their share", Args: cobra.NoArgs}
	region := regionFlag(cmd, "region", "the region to add them to")
	count := cmd.Flags().Int("count", 1, "how many nodes")
	cmd.MarkFlagRequired("region")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		added, err := dir.Add(cmd.Context(), region.String(), *count, progressTo(cmd))
		if err != nil {
			return err
		}
		printProcesses(cmd.OutOrStdout(), local.Status{Nodes: added})
		return nil
	}
	return cmd
}

func newClusterRemoveCommand(dir *local.Remote) *cobra.Command {
	return &cobra.Command{
		Use: "remove NODE", Short: "Drain a node, then stop it and delete its data",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNode(dir),
		RunE: func(cmd *cobra.Command, args []string) error {
			return confirmed(cmd, dir.Remove(cmd.Context(), args[0], progressTo(cmd)), "%s is drained and gone.", args[0])
		},
	}
}

func newClusterDownCommand(dir *local.Remote) *cobra.Command {
	return &cobra.Command{
		Use: "down", Short: "Stop every node, and keep the data for the next 'up'", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
			defer cancel()
			return confirmed(cmd, dir.Down(ctx), "The cluster is down. Its data stays in %s.", *dir)
		},
	}
}

func completeNode(dir *local.Remote) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
		status, _ := dir.Status() // no cluster, no names
		for _, n := range status.Processes() {
			names = append(names, n.Name)
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
