package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestASendersTokenMustSayWhichSourcesItMayUse(t *testing.T) {
	dir := t.TempDir()
	run := func(cmd *cobra.Command, args ...string) error {
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.Execute()
	}
	if err := run(newCertsCommand(), "--out", dir, "node=127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	for flags, made := range map[string]bool{
		"write": false, "read,write": false, "write --source-prefix=": false, "write --source-prefix=a/ --source-prefix=": false,
		"write --source-prefix=a/": true, "write --any-source": true, "read": true,
		"admin,write": false, "admin,write --any-source": true,
	} {
		if err := run(newTokenCommand(), append([]string{"holder", "--certs", dir, "--scope"}, strings.Fields(flags)...)...); (err == nil) != made {
			t.Errorf("--scope %s: %v", flags, err)
		}
	}
}
