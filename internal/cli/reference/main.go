// Reference writes the pages of commands and metrics from the code, into the
// directory that it is given. Run it with "make reference".
package main

import (
	"log"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/cli"
)

const generated = "<!-- Written from the code by `make reference`. Don't edit it. -->\n\n"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: reference DIRECTORY")
	}
	cobra.EnableCommandSorting = false // before Root, which walks the commands
	families, err := gatherMetrics()
	if err != nil {
		log.Fatal(err)
	}
	for name, page := range map[string]string{"commands.md": commandsPage(cli.Root()), "metrics.md": metricsPage(families)} {
		if err := os.WriteFile(filepath.Join(os.Args[1], name), []byte(generated+page), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
