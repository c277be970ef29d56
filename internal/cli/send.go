package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
	"github.com/twinsurge/twinsurge/internal/event"
)

const sendHelp = `Sends the events in FILE, or on standard input if FILE is -. The file has one JSON
object a line, or is CSV with headings, separated by commas, tabs, semicolons or |. It is
UTF-8 or UTF-16, and may be compressed with gzip. The fields are time_ms (or time, in RFC 3339),
cell (or lat and lng), kind, actor, fare_cents, product, signal and value. Any other is an error. For records
of your own shape, give a --mapping: see docs/guides/mapping.md.

The whole file is checked first, so a record that is malformed, too old or too new stops it
before anything is sent. With --dead-letters such records, and any that the cluster refuses, are
written there, each with its reason, and the rest go. After a failure it prints the command that finishes the job.

It is safe to run twice, or again after a failure: an event's identity is the file's
content and its place in it, unless the mapping names one, so it counts once. A file that has changed is another
file, so it is refused if some of its records have been sent.
For one that grows at its end, give the same --source each time.
A last row with no newline is then left for the next run, and records that are too old or
too new make it fail only once the others are stored.

--replay plays an old trace as if it began now, at its own pace or --speed times that.
Its records may be in any order: sorting a large file takes 54 bytes an event in $TMPDIR.
Each replay is new events. To finish an interrupted one, repeat it with the --start
that it printed.`

func newSendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "send FILE", Short: "Send events from an NDJSON or CSV file", Long: sendHelp,
		Example: `  twinsurge send events.ndjson --dir /tmp/surge
  twinsurge send last-friday.csv --replay --speed 10 --addr https://east-1.example.com:7600`,
		Args: cobra.ExactArgs(1),
	}
	connection, asJSON, flags := connectionFlags(cmd), jsonFlag(cmd), cmd.Flags()
	region := regionFlag(cmd, "region", "send only to this region")
	var load trace.Load
	mappingPath := fileFormFlags(cmd, &load.Mapping)
	deadLetters := flags.String("dead-letters", "", "append the records that make no event, or are refused, to this `file` (default: fail)")
	flags.StringVar(&load.Source, "source", "", "the events' source (default: from the file's content)")
	flags.Float64Var(&load.Speed, "speed", 1, "with --replay: how many times faster than it happened")
	flags.TimeVar(&load.Start, "start", time.Time{}, []string{time.RFC3339}, "with --replay: when the trace begins, in RFC 3339 (default: now)")
	flags.BoolVar(&load.Replay, "replay", false, "shift the events' times so that the trace begins now, and send each when it is due")
	flags.BoolVar(&load.AllowRepeats, "allow-repeats", false, "send the file though another has had some of its records, which then count again")
	flags.Func("distinct-from", "give `offsets` to state that the file copies no Kafka topic that is read by offset; any records that it does copy count twice", func(name string) error {
		if load.CopiesNoTopic = name == "offsets"; !load.CopiesNoTopic {
			return errors.New(`a file takes only "offsets"`)
		}
		return nil
	})
	flags.BoolVar(&load.WithoutTwin, "without-other-region", false, "begin any file though the other region is out of reach; that must get its records only from the same file, mapping and program")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !load.Replay && (flags.Changed("speed") || flags.Changed("start")) || !(load.Speed > 0) {
			return errors.New("--speed and --start go with --replay, and the speed must be above 0")
		}
		if err := checkNoInput(cmd, []string{args[0], *mappingPath}, *deadLetters); err != nil {
			return err
		}
		file, closer, err := openSeekable(args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		defer closer.Close()
		if opened, isFile := closer.(*os.File); isFile {
			_, start, size := file.Outer()
			load.BeingWritten = trace.BeingWritten(opened, start+size)
		}
		c, err := connection.dial(cmd.Context(), *region)
		if err != nil {
			return err
		}
		defer c.Close()
		load.Grid = c.Grid()
		load.Dial = func(ctx context.Context, region event.Region) (*client.Client, error) {
			return connection.dial(ctx, regionValue(region.String()))
		}
		if *deadLetters != "" {
			letters, err := os.OpenFile(*deadLetters, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			if err != nil {
				return err
			}
			defer letters.Close()
			load.DeadLetters = letters
		}
		if load.Whole, err = load.IsWhole(cmd.Context(), c, file); err != nil {
			return fmt.Errorf("%s: %w; nothing was sent", args[0], err)
		}
		if err := load.KeepNames(cmd.Context(), c, file); err != nil {
			return fmt.Errorf("%s: %w; nothing was sent", args[0], err)
		}
		survey, err := load.Check(cmd.Context(), file)
		if _, misfit := errors.AsType[*trace.Misfit](err); misfit {
			return fmt.Errorf("%s: %w; nothing was sent, but with --dead-letters FILE the records that fit would be", args[0], err)
		} else if err != nil {
			return fmt.Errorf("%s: %w; nothing was sent", args[0], err)
		}
		defer survey.Close()
		if survey.Unfinished > 0 && load.Source == "" {
			return fmt.Errorf("%s: another program is writing the file, and its last line has no newline; nothing was sent. "+
				"Run this again once that has finished, or give a file that grows a --source", args[0])
		} else if survey.Unfinished > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The last line is not sent, as it has no newline and may be unfinished. If it is whole, end it and run this again.\n")
		}
		load.StartGiven = !load.Start.IsZero()
		if load.Replay && !load.StartGiven {
			load.Start = time.Now().UTC().Truncate(time.Millisecond)
			fmt.Fprintf(cmd.ErrOrStderr(), "Replaying with --start %s\n", load.Start.Format(time.RFC3339Nano))
		}
		if load.Replay && survey.Events > 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), describeSpan(survey, load.Speed))
		}
		progress := progressTo(cmd)
		load.Progress = func(acked int) { progress(fmt.Sprintf("%d of %d events stored", acked, survey.Events)) }
		result, err := load.Send(cmd.Context(), c, survey)
		if repeated, ok := errors.AsType[*trace.Repeated](err); ok {
			return fmt.Errorf("%s: %w; nothing was sent. %s", args[0], err, adviseOnRepeats(os.Args, flags, load, repeated))
		}
		again := func(more ...string) string { return sendAgain(os.Args, flags, load, result, more...) }
		if err != nil {
			return fmt.Errorf("%s: %w; %s", args[0], err, adviseSender(err, survey, result, again))
		}
		if result.DeadLetters > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d records made no event or were refused in this run, and are in %s. If you mend them, leave every line in its place, and run:\n  %s\n", result.DeadLetters, *deadLetters, again())
		}
		if result.Skipped+result.Copies > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The mapping skipped %d, and %d were copies of others.\n", result.Skipped, result.Copies)
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), result)
		}
		return confirmed(cmd, nil, "%d events are stored, under the source %s.", result.Events, result.Source)
	}
	return cmd
}

// describeSpan shows up a stray date, after which a replay would wait for years.
func describeSpan(s trace.Survey, speed float64) string {
	first := time.UnixMilli(int64(s.Earliest.Time)).UTC()
	last := time.UnixMilli(int64(s.Latest.Time)).UTC()
	takes := time.Duration(min(float64(last.Sub(first))/speed, 1<<62))
	text := fmt.Sprintf("The trace runs from %s to %s, which takes %v at this speed.", first.Format(time.RFC3339), last.Format(time.RFC3339), takes.Round(time.Second))
	if takes > time.Hour {
		text += fmt.Sprintf(" Those times are on lines %d and %d.", s.Earliest.Line, s.Latest.Line)
	}
	return text
}

// mappingFlag replaces *m if it is given, and then sets *given to the path.
func mappingFlag(cmd *cobra.Command, m **mapping.Mapping) (given *string) {
	given = new(string)
	cmd.Flags().Func("mapping", "a YAML `file` that says where an event's fields are in your own records", func(path string) (err error) {
		*given = path
		*m, err = mapping.Load(path)
		return err
	})
	return given
}

// fileFormFlags is mappingFlag for a command that reads files, which may be CSV without a mapping.
func fileFormFlags(cmd *cobra.Command, m **mapping.Mapping) (mappingPath *string) {
	*m = mapping.Native()
	cmd.Flags().BoolVar(&(*m).TrailingSeparators, "trailing-separators", false, "without --mapping: the rows of CSV end in more separators than the header row has")
	mappingPath = mappingFlag(cmd, m)
	cmd.MarkFlagsMutuallyExclusive("mapping", "trailing-separators")
	return mappingPath
}

// openSeekable opens a file, as long as it is now, to be read several times. It copies a pipe aside.
func openSeekable(path string, stdin io.Reader) (*io.SectionReader, io.Closer, error) {
	pipe := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, nil, err
		}
		pipe = file
	}
	if file, isFile := pipe.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			start, err := file.Seek(0, io.SeekCurrent) // a shell may have read some of it
			return io.NewSectionReader(file, start, max(info.Size()-start, 0)), file, err
		}
		defer file.Close()
	}
	aside := new(trace.Spool)
	size, err := io.Copy(aside, pipe)
	if err != nil {
		aside.Close()
		return nil, nil, err
	}
	return io.NewSectionReader(aside, 0, size), aside, nil
}
