// Command twinsurge runs a node, operates a cluster and talks to one.
package main

import (
	"os"

	"github.com/twinsurge/twinsurge/internal/cli"
)

func main() { os.Exit(cli.Main()) }
