package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/operator"
)

func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON, for a script to read")
}

// printJSON prints one line.
func printJSON(out io.Writer, v any) error { return json.NewEncoder(out).Encode(v) }

// confirmed says that a command did its work, unless it failed.
func confirmed(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	}
	return err
}

// progressTo prints what a task is waiting for, and for how long it has run.
func progressTo(cmd *cobra.Command) operator.Progress {
	start := time.Now()
	return func(waitingFor string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%4.0fs  %s\n", time.Since(start).Seconds(), waitingFor)
	}
}

// table prints aligned columns.
type table struct{ w *tabwriter.Writer }

func newTable(out io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(values ...any) {
	cells := make([]string, len(values))
	for i, v := range values {
		cells[i] = fmt.Sprint(v)
	}
	fmt.Fprintln(t.w, strings.Join(cells, "\t"))
}

func (t table) flush() { t.w.Flush() }

func either[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

// asInAPI makes a message come out in JSON as the API itself would send it.
type asInAPI struct{ proto.Message }

func (m asInAPI) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m.Message)
}

func size(bytes uint64) string { return humanize.IBytes(bytes) }

func span(ms int64) string {
	d := time.Duration(ms) * time.Millisecond
	if d.Abs() >= 10*time.Second {
		d = d.Round(time.Second)
	}
	return d.String()
}

func age(nowMs, thenMs int64) string { return either(thenMs == 0, "never", span(nowMs-thenMs)+" ago") }

func timeOfDay(ms int64) string { return time.UnixMilli(ms).Format(time.TimeOnly) }

// checkNoInput refuses an output that is one of the input files, under any name. The input - is standard input.
func checkNoInput(cmd *cobra.Command, inputs []string, outputs ...string) error {
	for _, input := range inputs {
		read, err := os.Stat(input)
		if stdin, isFile := cmd.InOrStdin().(*os.File); isFile && input == "-" {
			read, err = stdin.Stat()
		}
		if err != nil || !read.Mode().IsRegular() {
			continue
		}
		for _, output := range outputs {
			if written, err := os.Stat(output); err == nil && os.SameFile(read, written) {
				return fmt.Errorf("%s is named twice, as an input and as an output: write to another file", output)
			}
		}
	}
	return nil
}

// writeWhole names a file only once it is whole. A pipe or a device is written in place.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		out := bufio.NewWriter(file)
		return cmp.Or(write(out), out.Flush(), file.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := os.Create(path + ".unfinished")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriter(file)
	if err := cmp.Or(write(out), out.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
