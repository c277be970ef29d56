package cli

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"
)

func TestAnExportsSummaryStaysOutOfItsFile(t *testing.T) {
	r, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer pipe.Close()
	cmd := new(cobra.Command)
	cmd.SetOut(pipe)
	cmd.SetErr(io.Discard)
	for path, want := range map[string]io.Writer{fmt.Sprint("/dev/fd/", pipe.Fd()): io.Discard, saved(t, ""): pipe, "new.parquet": pipe} {
		if got := outputBeside(cmd, path); got != want {
			t.Errorf("the summary of %s goes to a %T", path, got)
		}
	}
}
