package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestNoCommandWritesToItsInput(t *testing.T) {
	const content = "{time: {from: at, format: rfc3339}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: id}}\n"
	for _, line := range []string{
		"send IN --dead-letters IN",
		"send IN --dead-letters LINK",
		"send - --dead-letters IN",
		"send OTHER --mapping IN --dead-letters IN",
		"backtest IN --out OUT --dead-letters LINK",
		"backtest - --out IN",
		"backtest OTHER --mapping IN --out IN",
		"backtest OTHER --policy IN --out OUT --chart IN",
	} {
		in := saved(t, content)
		paths := map[string]string{"IN": in, "LINK": in + ".link", "OUT": in + ".parquet", "OTHER": saved(t, "")}
		if err := os.Link(in, paths["LINK"]); err != nil {
			t.Fatal(err)
		}
		stdin, err := os.Open(in)
		if err != nil {
			t.Fatal(err)
		}
		words := strings.Fields(line)
		for i, word := range words {
			if path, found := paths[word]; found {
				words[i] = path
			}
		}
		cmd := map[string]func() *cobra.Command{"send": newSendCommand, "backtest": newBacktestCommand}[words[0]]()
		if words[0] == "send" {
			words = append(words, "--dir", t.TempDir()) // which has no cluster
		}
		cmd.SetArgs(words[1:])
		cmd.SetIn(stdin)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "as an input and as an output") {
			t.Errorf("%s: got %v", line, err)
		}
		stdin.Close()
		if after, err := os.ReadFile(in); string(after) != content {
			t.Errorf("%s: the input has become %q, %v", line, after, err)
		}
	}
}
