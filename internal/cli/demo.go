package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/harness/demo"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

const tourLength = 35 * time.Second

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch two regions count through a concert and a cut",
		Long: `Starts both regions in a temporary directory and sends them two cities' traffic.
It ends a concert, cuts the link, heals it, and checks every cell against what
was sent. Then the traffic goes on until Ctrl-C, for you to break things, with
commands or with the buttons of the console whose address it prints.`,
		Args: cobra.NoArgs,
	}
	duration := cmd.Flags().Duration("duration", 0, "fit the tour into about this long, and then exit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := os.MkdirTemp("", "twinsurge-demo-")
		if err != nil {
			return err
		}
		if err := runDemo(cmd, dir, *duration); err != nil && cmd.Context().Err() == nil {
			return fmt.Errorf("%w (the logs are kept in %s)", err, dir)
		}
		return os.RemoveAll(dir)
	}
	return cmd
}

func runDemo(cmd *cobra.Command, dir string, duration time.Duration) error {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	fmt.Fprintf(out, "Starting east and west, %d nodes each and %s apart, and a witness, in %s\n", local.DefaultNodes, local.DefaultRTT, dir)
	d, err := demo.Open(ctx, local.Config{Dir: dir, Witness: true})
	if err != nil {
		return err
	}
	defer d.Close()
	if duration != 0 {
		return d.Tour(ctx, out, duration)
	}
	tour, endTour := context.WithCancel(ctx) // the tour's story wouldn't survive a button
	defer endTour()
	url, err := d.ServeConsole(ctx, endTour)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "\nWatch it on a map, and break it with buttons: %s\n", url)
	if err := d.Tour(tour, out, tourLength); err != nil && tour.Err() == nil || ctx.Err() != nil {
		return err
	}
	d.Linger(ctx, out, os.Args[0], url)
	return nil
}
