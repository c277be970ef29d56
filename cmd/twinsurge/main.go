// Command twinsurge runs a node, operates a cluster and talks to one.
package main

import (
	"os"
	"runtime"

	"github.com/twinsurge/twinsurge/internal/cli"
)

func main() {
	runtime.MemProfileRate = 8 << 20 // at Go's 512 KiB, sampling the heap takes 1% of a busy node's CPU
	os.Exit(cli.Main())
}
