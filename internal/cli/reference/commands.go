package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// connectionFlags are shared by every command that talks to a cluster, and so are listed once.
var connectionFlags = []string{"addr", "dir", "token", "ca"}

func commandsPage(root *cobra.Command) string {
	var index, sections strings.Builder
	fmt.Fprint(&index, "# Commands and flags\n\n`twinsurge COMMAND --help` says the same.\n\n| command | |\n|---|---|\n")
	var connected *cobra.Command
	var visit func(parent *cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if cmd.Hidden {
				continue
			}
			name := strings.TrimPrefix(cmd.CommandPath(), root.Name()+" ")
			fmt.Fprintf(&index, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), cell(cmd.Short))
			writeCommand(&sections, name, cmd)
			if connected == nil && connects(cmd) {
				connected = cmd
			}
			visit(cmd)
		}
	}
	visit(root)
	fmt.Fprint(&index, "\n## Finding a cluster\n\nThe commands that talk to a running cluster share these flags.\n")
	writeFlags(&index, connected.Flags(), func(f *pflag.Flag) bool { return slices.Contains(connectionFlags, f.Name) })
	return index.String() + sections.String()
}

func connects(cmd *cobra.Command) bool {
	return !slices.ContainsFunc(connectionFlags, func(name string) bool { return cmd.LocalFlags().Lookup(name) == nil })
}

func writeCommand(out io.Writer, name string, cmd *cobra.Command) {
	// Help is laid out for a terminal, so it goes in a block as it is.
	fmt.Fprintf(out, "\n## %s\n\n```text\n%s\n\n%s\n", name, cmd.UseLine(), cmp.Or(cmd.Long, cmd.Short+"."))
	if cmd.Example != "" {
		fmt.Fprintf(out, "\n%s\n", cmd.Example)
	}
	fmt.Fprint(out, "```\n")
	writeFlags(out, cmd.LocalFlags(), func(f *pflag.Flag) bool { return !connects(cmd) || !slices.Contains(connectionFlags, f.Name) })
	if connects(cmd) {
		fmt.Fprint(out, "\nIt takes the flags for [finding a cluster](#finding-a-cluster).\n")
	}
}

func writeFlags(out io.Writer, flags *pflag.FlagSet, wanted func(*pflag.Flag) bool) {
	heading := "\n| flag | default | |\n|---|---|---|\n"
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Hidden || !wanted(f) {
			return
		}
		kind, usage := pflag.UnquoteUsage(f)
		value := strings.Trim(f.DefValue, "[]")
		if slices.Contains([]string{"false", "0", "0s"}, value) {
			value = ""
		}
		fmt.Fprintf(out, "%s| `%s` | %s | %s |\n", heading, cell(strings.TrimSpace("--"+f.Name+" "+kind)), cell(value), cell(usage))
		heading = ""
	})
}

// cell makes text fit in a cell of a table.
var cell = strings.NewReplacer("|", `\|`, "\n", " ").Replace
