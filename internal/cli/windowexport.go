package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/export"
)

// exportWindows is 'export --windows', for the cluster, span and zone of an export of prices.
func exportWindows(cmd *cobra.Command, path string, span *export.Export, every time.Duration) error {
	ends, err := windowEnds(span.From, span.To, every)
	if err != nil {
		return err
	}
	w := &export.Windows{Cluster: span.Cluster, Ends: ends, OnProgress: span.OnProgress}
	if span.Zone != 0 {
		w.Areas = []client.Area{span.Zone.String()}
	}
	summary := outputBeside(cmd, path)
	var done export.Progress
	err = writeWhole(path, func(out io.Writer) (err error) {
		done, err = w.Write(cmd.Context(), out)
		return err
	})
	if reason := client.ReasonOf(err); reason == client.Invalid || reason == client.TooOld {
		return fmt.Errorf("%w; give a later --from, or raise the cluster's history with 'twinsurge settings set'", err)
	} else if err != nil {
		return err
	}
	for _, gap := range done.Gaps {
		fmt.Fprintf(cmd.ErrOrStderr(), "The windows may miscount events that %s took from %s to %s, which is a declared gap.\n",
			gap.Region, dateAndTime(gap.AfterMs), dateAndTime(gap.ThroughMs))
	}
	fmt.Fprintf(summary, "Wrote %s windows to %s, ending from %s to %s.\n", humanize.Comma(done.Rows), path,
		dateAndTime(int64(ends[0])), dateAndTime(int64(ends[len(ends)-1])))
	if done.Partial {
		return errors.New("the regions are not level, so the windows may lack events; see 'twinsurge status'")
	}
	return nil
}

// windowEnds returns the multiples of an interval in a span, or with no start the latest of them.
func windowEnds(from, to client.Millis, every time.Duration) (ends []client.Millis, _ error) {
	const mostEnds = 100_000
	if every < time.Second || every%time.Second != 0 {
		return nil, errors.New("--windows must be whole seconds, such as 1m")
	}
	step := client.Millis(every.Milliseconds())
	last := to - to%step
	switch {
	case from == 0:
		from = last
	case from > last:
		return nil, fmt.Errorf("no multiple of %v lies between --from and --to: give a longer span, or a shorter --windows", every)
	case (last-from)/step >= mostEnds:
		return nil, fmt.Errorf("the span has over %s window ends: give a later --from", humanize.Comma(mostEnds))
	}
	for end := last - (last-from)/step*step; end <= last; end += step {
		ends = append(ends, end)
	}
	return ends, nil
}
