// Package cli holds the commands of the twinsurge binary, one file each.
//
// A command writes its result to cmd.OutOrStdout and its progress to
// cmd.ErrOrStderr, so that the output of --json can be piped. It stops when
// cmd.Context is done, which is on the first SIGINT or SIGTERM.
package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// Main runs the command line and returns the exit code.
func Main() int {
	ignoreProxies()
	err := Root().ExecuteContext(untilSignalled())
	serverLog.Flush(timing.Silence)
	if err != nil {
		fmt.Fprintln(os.Stderr, errorLine(err))
		return 1
	}
	return 0
}

// errorLine names the program once, though the client library's errors name it too.
func errorLine(err error) string {
	const prefix = "twinsurge: "
	text := strings.ReplaceAll(err.Error(), ": "+prefix, ": ")
	return prefix + strings.TrimPrefix(text, prefix)
}

// Root returns the tree of all commands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:           "twinsurge",
		Short:         "Exact surge-pricing aggregates, active in two regions",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})

	addGroup(root, "Try it on this machine:", newDemoCommand(), newClusterCommand())
	addGroup(root, "Send and read:", newSendCommand(), newGetCommand(), newSurgesCommand(), newWatchCommand(), newHistoryCommand(), newExportCommand(), newKafkaCommand())
	addGroup(root, "Steer the prices:", newCapCommand(), newPolicyCommand(), newSignalCommand(), newProductCommand())
	addGroup(root, "Deploy:", newNodeCommand(), newInitCommand(), newWitnessCommand(), newEdgeCommand(), newCertsCommand(), newTokenCommand())
	addGroup(root, "Operate:", newStatusCommand(), newCompareCommand(), newSettingsCommand(), newZoneCommand(), newRegionCommand())
	addGroup(root, "Measure and break:", newBacktestCommand(), newBenchCommand(), newChaosCommand())
	root.AddCommand(newVersionCommand())
	allowSpacesInLists(root)
	return root
}

// addGroup adds commands under a heading of the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// withSubcommands makes parent a mere heading. Left alone, cobra would answer a
// misspelt subcommand with the help and a successful exit.
func withSubcommands(parent *cobra.Command, commands ...*cobra.Command) *cobra.Command {
	parent.Args = cobra.NoArgs
	parent.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	parent.AddCommand(commands...)
	return parent
}
