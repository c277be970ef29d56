package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

type clusterUp struct {
	config    local.Config
	detach    bool
	supervise bool
	timeout   time.Duration
}

func newClusterUpCommand(dir *local.Remote) *cobra.Command {
	var up clusterUp
	cmd := &cobra.Command{
		Use:   "up [-- NODE FLAGS]",
		Short: "Start both regions, or resume them from their data",
		Long: `Starts both regions on free ports, and runs until Ctrl-C or 'cluster down'.
If --dir holds a cluster, it comes back with the same nodes, ports and data.
Flags after -- go to every node.`,
		Example: `  twinsurge cluster up --dir /tmp/surge
  twinsurge cluster up --dir /tmp/surge --nodes 5 --rtt 150ms --detach -- --shards 8`,
	}
	flags := cmd.Flags()
	flags.IntVar(&up.config.Nodes, "nodes", local.DefaultNodes, "nodes in each region of a new cluster")
	flags.IntVar(&up.config.Domains, "domains", 0, "failure domains to spread each region's nodes over, in a new cluster (default: none are named)")
	flags.DurationVar(&up.config.RTT, "rtt", local.DefaultRTT, "the round trip between the regions")
	flags.BoolVar(&up.config.Witness, "witness", false, "also run a witness, so that a dead region is taken over by itself")
	flags.BoolVar(&up.detach, "detach", false, "return when every node is ready, and leave the cluster running")
	flags.DurationVar(&up.timeout, "timeout", 5*time.Minute, "give up if the nodes aren't ready by then")
	flags.BoolVar(&up.supervise, "supervise", false, "be the background process of --detach")
	flags.MarkHidden("supervise")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return fmt.Errorf("unexpected argument %q: flags for the nodes go after --", args[0])
		}
		if up.config.Nodes < plan.Copies {
			return fmt.Errorf("--nodes must be at least %d: a region keeps everything on that many", plan.Copies)
		}
		if up.config.Domains < 0 {
			return fmt.Errorf("--domains can't be %d", up.config.Domains)
		}
		up.config.Dir, up.config.NodeFlags = string(*dir), args
		if !flags.Changed("rtt") {
			up.config.RTT = 0 // as it was before, or the default
		} else if up.config.RTT == 0 {
			up.config.RTT = -1
		}
		return up.run(cmd)
	}
	return cmd
}

func (up *clusterUp) run(cmd *cobra.Command) error {
	starting, cancel := context.WithTimeoutCause(cmd.Context(), up.timeout, fmt.Errorf("not ready after %s", up.timeout))
	defer cancel()
	if up.detach && !up.supervise {
		return up.runDetached(starting, cmd)
	}
	signal.Ignore(syscall.SIGPIPE) // the nodes end with this process, whose banner may be piped to head
	cluster, err := local.Launch(up.config)
	if err != nil {
		return err
	}
	defer cluster.Down()
	if !up.supervise { // else the process that detached this one is doing the waiting
		if err := cluster.WaitReady(starting); err != nil {
			return err
		}
		up.printBanner(cmd, cluster.Status(), "Ctrl-C")
	}
	select {
	case <-cmd.Context().Done():
	case <-cluster.Ended():
	}
	return nil
}

func (up *clusterUp) runDetached(ctx context.Context, cmd *cobra.Command) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	args := []string{"cluster", "up", "--supervise", "--dir", up.config.Dir, "--nodes", fmt.Sprint(up.config.Nodes), fmt.Sprint("--witness=", up.config.Witness),
		fmt.Sprint("--domains=", up.config.Domains)}
	if up.config.RTT != 0 {
		args = append(args, "--rtt", up.config.RTT.String())
	}
	args = append(append(args, "--"), up.config.NodeFlags...)
	if err := local.Detach(ctx, up.config.Dir, exec.Command(binary, args...)); err != nil {
		return err
	}
	status, err := local.Remote(up.config.Dir).Status()
	if err != nil {
		return err
	}
	up.printBanner(cmd, status, os.Args[0]+" cluster down --dir "+up.config.Dir)
	return nil
}

func (up *clusterUp) printBanner(cmd *cobra.Command, status local.Status, stop string) {
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Both regions are up, with their data and logs in %s.\n\n", up.config.Dir)
	printProcesses(out, status)
	fmt.Fprintf(out, `
Read    curl %s/v1/cells/892a100d2c3ffff
Check   %s status --dir %s
Break   %[2]s cluster cut --dir %[3]s
Stop    %s
`, status.Nodes[0].URL, os.Args[0], up.config.Dir, stop)
}
