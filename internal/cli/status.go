package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is healthy, why not, and what to do",
		Long: `Gives a verdict on each region (healthy, degraded or unavailable), the reasons
for it and the next step, then its nodes and log shards. A region that this machine
can't reach is asked through its twin, and is unknown if that can't be asked either.
It fails if no node answers, or if --wait runs out of time.`,
		Example: `  twinsurge status --addr https://east-1.example.com:7600
  twinsurge status --dir /tmp/surge --wait --timeout 2m
  twinsurge status --dir /tmp/surge --json | jq -r .verdict`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	only := regionFlag(cmd, "region", "show only this region")
	wait := cmd.Flags().Bool("wait", false, "wait until the verdict is healthy but for stopped feeds, and every range has a publisher")
	return withConnection(cmd, 5*time.Minute, func(ctx context.Context, connection *connection, _ []string) error {
		var cluster operator.Cluster
		var statuses []*apiv1.Status
		err := operator.Poll(ctx, progressTo(cmd), func() (_ string, err error) {
			if len(cluster.URLs()) == 0 {
				cluster, err = connection.cluster(ctx)
			}
			if *wait && operator.Passing(err) {
				return err.Error(), nil
			} else if err != nil {
				return "", err
			}
			both, err := cluster.Statuses(ctx)
			if err != nil || ctx.Err() != nil {
				return "", cmp.Or(err, context.Cause(ctx))
			}
			statuses = slices.DeleteFunc(both[:], func(s *apiv1.Status) bool { return *only != "" && s.Region != string(*only) })
			return either(*wait, firstProblem(statuses), ""), nil
		})
		if statuses == nil {
			return err
		}
		if err == nil && !slices.ContainsFunc(statuses, func(s *apiv1.Status) bool { return s.Node != "" }) {
			err = errors.New("no node answers")
		}
		if *asJSON {
			return errors.Join(err, printStatusesAsJSON(cmd.OutOrStdout(), statuses))
		}
		printStatuses(cmd.OutOrStdout(), statuses)
		return err
	})
}

// firstProblem returns "" if all are healthy but for stopped feeds, and every range has a publisher.
// The verdict passes over a lease that is changing hands, and has no holder for a moment.
func firstProblem(statuses []*apiv1.Status) string {
	for _, s := range statuses {
		switch {
		case s.Verdict == operator.Healthy, s.OnlyFeedsStopped:
			if i := slices.IndexFunc(s.Ranges, unpublished); i >= 0 {
				return fmt.Sprintf("%s: range %d has no publisher yet", s.Region, s.Ranges[i].Range)
			}
		case len(s.Problems) > 0:
			return s.Region + ": " + s.Problems[0].What
		default:
			return s.Region + " isn't healthy"
		}
	}
	return ""
}

func unpublished(r *apiv1.RangeStatus) bool {
	return !slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.PublisherTerm != 0 })
}

func printStatusesAsJSON(out io.Writer, statuses []*apiv1.Status) error {
	regions := make(map[string]json.Marshaler)
	for _, s := range statuses {
		regions[s.Region] = asInAPI{s}
	}
	return printJSON(out, map[string]any{"verdict": operator.Verdict(statuses...), "regions": regions})
}

// printStatuses puts what needs a decision first.
func printStatuses(out io.Writer, statuses []*apiv1.Status) {
	for _, s := range statuses {
		fmt.Fprintf(out, "%s is %s\n", s.Region, s.Verdict)
		for _, p := range s.Problems {
			fmt.Fprintf(out, "  - %s\n    next: %s\n", p.What, p.NextStep)
		}
	}
	for _, s := range statuses {
		if s.Node != "" && len(s.Shards) == 0 {
			fmt.Fprintf(out, "\n%s, as %s sees it, has no plan, in cluster %s\n", strings.ToUpper(s.Region), s.Node, s.Cluster)
			printSettings(out, s.Settings)
			printNodes(out, s)
		} else if s.Node != "" {
			printSummary(out, s)
			printNodes(out, s)
			printShards(out, s)
		}
	}
}

func printSummary(out io.Writer, s *apiv1.Status) {
	const movesShown = 5
	watermark := "none yet"
	if min(s.Watermarks.GetEast(), s.Watermarks.GetWest()) > 0 {
		watermark = span(s.LagMs) + " old" + either(s.Partial, " (partial)", "")
	}
	name := ""
	if s.Cluster != "" {
		name = ", in cluster " + s.Cluster
	}
	fmt.Fprintf(out, "\n%s, as %s sees it, at cluster version %d%s\n", strings.ToUpper(s.Region), s.Node, s.ClusterVersion, name)
	fmt.Fprintf(out, "watermark %s, backlog %s, %d of %d ranges served, oldest checkpoint %s, %d identity clashes\n",
		watermark, size(s.BacklogBytes), operator.Served(s), len(s.Ranges), oldestCheckpoint(s), s.IdentityClashes)
	if s.Witness != "" {
		fmt.Fprintln(out, "witness:", s.Witness)
	}
	for _, gap := range s.Gaps {
		fmt.Fprintf(out, "given up %s ago: what %s acknowledged with a commit_ms after %d and up to %d may be missing%s%s\n",
			span(s.NowMs-gap.ThroughMs), gap.Region, gap.AfterMs, gap.ThroughMs, either(gap.OpenEnded, ", and so may any ack from before then with a later commit_ms", ""),
			either(gap.MayCountTwice, "; resends may count twice", ""))
	}
	printUnheard(out, s)
	printSettings(out, s.Settings)
	fmt.Fprintf(out, "policy version %d, %d caps in force, prices kept for %s\n", s.PolicyVersion, s.CapsInForce, span(s.NowMs-s.HistoryFromMs))
	for _, move := range s.Moves[:min(len(s.Moves), movesShown)] {
		fmt.Fprintln(out, "moving:", move)
	}
	if more := len(s.Moves) - movesShown; more > 0 {
		fmt.Fprintf(out, "and %d more moves\n", more)
	}
	fmt.Fprintln(out)
}

func printSettings(out io.Writer, settings map[string]string) {
	fmt.Fprint(out, "settings:")
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if settings[name] != "" {
			fmt.Fprintf(out, " --%s %s", name, settings[name])
		}
	}
	fmt.Fprintln(out)
}

// oldestCheckpoint returns the age of the latest checkpoint of the range that has waited longest.
func oldestCheckpoint(s *apiv1.Status) string {
	var oldest int64
	for i, r := range s.Ranges {
		var latest int64
		for _, c := range r.Copies {
			latest = max(latest, c.CheckpointMs)
		}
		if i == 0 || latest < oldest {
			oldest = latest
		}
	}
	return age(s.NowMs, oldest)
}

func printNodes(out io.Writer, s *apiv1.Status) {
	t := newTable(out, "NODE", "STATE", "RANGES", "MEMORY", "DISK USED", "DISK FREE", "URL")
	for _, n := range s.Nodes {
		state := either(n.Up, "up", "DOWN") + either(n.Draining, ", draining", "") + either(n.Slow == "probation", ", on probation", either(n.Slow == "unreachable", ", UNREACHABLE", either(n.Slow != "", ", SLOW", ""))) +
			either(n.SpeedPercent > 0, fmt.Sprintf(", speed %d%%", n.SpeedPercent), "")
		t.row(n.Name, state, operator.Serving(s, n.Name), size(n.RssBytes), size(n.DiskUsedBytes), size(n.DiskFreeBytes), n.Url)
	}
	t.flush()
}

func printShards(out io.Writer, s *apiv1.Status) {
	fmt.Fprintln(out)
	t := newTable(out, "SHARD", "LEADER", "VOTERS", "CLOSED", "TWIN CLOSED", "LOG", "BACKLOG", "STATE")
	for _, shard := range s.Shards {
		state := shard.Pairing + either(shard.Resumed, ", resumed", "") + either(shard.PricingMuted || shard.Unsupported, ", not pricing", "") + either(shard.BorrowedZones, ", pricing for the twin", "")
		if shard.Dormant != "" {
			state = "dormant: " + shard.Dormant
		}
		if len(shard.WaitingFor) > 0 {
			state = "waiting for " + strings.Join(shard.WaitingFor, ", ")
		}
		t.row(shard.Shard, cmp.Or(shard.Leader, "none"), strings.Join(shard.Voters, ","), age(s.NowMs, shard.ClosedMs),
			age(s.NowMs, shard.TwinClosedMs), size(shard.LogBytes), size(shard.BacklogBytes), state)
	}
	t.flush()
}

func printUnheard(out io.Writer, s *apiv1.Status) {
	if unheard := strings.Join(operator.Unheard(s), " "); unheard != "" {
		fmt.Fprintf(out, "a gap grows while nodes may still run a log that was given up, at the addresses that they had then; if those are gone for good, end it with: twinsurge region abandon --destroyed --region %s %s\n", s.Region, unheard)
	}
}
