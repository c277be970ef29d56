package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func newRegionCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "region", Short: "Go on after the loss of a region, or of part of one"},
		newTakeoverCommand(), newGiveUpCommand(), newResumeCommand(), newRebuildCommand(), newAbandonCommand(), newTakeBackCommand())
}

const takeoverRisk = `This has %[1]s price every zone of %[2]s, on your word that %[2]s is dead.
The cluster can't check that: from %[1]s, a cut looks the same.

If %[2]s is alive, both regions will publish different multipliers for the same cells
until they are in touch again. They never share an epoch, but a client that reads
from both without the client library can see a multiplier go back.
Events that %[2]s had not passed on are missing from the prices until it returns.
If %[1]s has been down since it last heard %[2]s, it can't know whether %[2]s took over
meanwhile, and needs --after: the term that the last takeover printed, or 0 if there was none.

With a witness, this only keeps the zones that the witness has given %[1]s, and a mistake does
no harm. To take others, stop the witness, and say so with --witness-stopped.
`

func witnessStoppedFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("witness-stopped", false, "also state that the cluster's witness is stopped or dead, so that the region prices without it")
}

func newTakeoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "takeover --by REGION",
		Short: "Price a dead region's zones from the survivor",
		Long: fmt.Sprintf(takeoverRisk, "the survivor", "its twin") + `
A survivor that is dormant is opened too, as by 'twinsurge region resume'.
When the twin is back, 'twinsurge zone move' gives it its zones again.`,
		Example: "  twinsurge region takeover --by east --addr https://east-1.example.com:7600",
		Args:    cobra.NoArgs,
	}
	by := regionFlag(cmd, "by", "the region that survives")
	cmd.MarkFlagRequired("by")
	after := cmd.Flags().Uint32("after", 0, "the `term` that the last takeover printed, or 0; needed if the survivor has been down")
	witnessStopped := witnessStoppedFlag(cmd)
	consent := consentFlag(cmd)
	return operate(cmd, 5*time.Minute, func(ctx context.Context, cluster operator.Cluster, _ []string) error {
		survivor, dead := by.region(), by.region().Twin()
		taker := cluster[survivor]
		seen, _ := taker.Status(ctx) // or else the first try reads it
		risk := fmt.Sprintf(takeoverRisk, survivor, dead)
		if status, err := cluster[dead].Status(ctx); err == nil {
			risk += fmt.Sprintf("\nWARNING: %s is NOT dead. Its node %s answered just now.\n", dead, status.Node)
		}
		if err := consent(ctx, risk); err != nil {
			return err
		}
		if !cmd.Flags().Changed("after") {
			after = nil
		}
		term, err := taker.TakeOver(ctx, &apiv1.TakeOverRequest{AfterTerm: after, WitnessStopped: *witnessStopped, Guard: seen.GetGuard()}, progressTo(cmd))
		return confirmed(cmd, err, "%s prices every zone. When %s is back: twinsurge zone move %[2]s --to %[2]s\n"+
			"If %[2]s must take over before the regions have met, give it --after %[3]d", survivor, dead, term)
	})
}

const resumeRisk = `A region that has been wholly down is dormant: it takes no events and gives no prices until
its twin has admitted it. This opens it without the twin, on your word that the twin has
taken none of its zones over.

If the twin did, both regions will publish multipliers for those cells until they are in
touch again, and a client without the client library can see one go back.
If the disks are an old copy, prices go on from old ones, an epoch can go back, and the
region must be rebuilt once the twin is heard.

It is refused if a log went on without most of its nodes, is on one disk, or is known to
have lost entries. It also needs every voter of a dormant log: start or replace any that is down.

With a witness, the region takes events, but gives no price until it hears the witness or its
twin. If neither can be, stop the witness, and say so with --witness-stopped.
`

const latestDisksRisk = `
Scans of its history, its Kafka sink and its own watermark still wait for the twin, as
the region can't tell its disks from an old copy. --latest-disks ends that wait. It is
your word that every node started on the disk that it last ran on, and none was put back.

If that is false, watermarks will vouch for events that are missing, and scans and the
sink will pass over prices for good. The regions still find the loss once they meet.
`

func newResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "resume REGION",
		Short:     "Let a restarted region take events and price its zones though it can't reach its twin",
		Long:      resumeRisk + latestDisksRisk,
		Example:   "  twinsurge region resume east --addr https://east-1.example.com:7600",
		Args:      cobra.ExactArgs(1),
		ValidArgs: regionNames,
	}
	latestDisks := cmd.Flags().Bool("latest-disks", false, "also state that the region restarted on its latest disks, so that scans and the Kafka sink go on")
	witnessStopped := witnessStoppedFlag(cmd)
	consent := consentFlag(cmd)
	return operate(cmd, 5*time.Minute, func(ctx context.Context, cluster operator.Cluster, args []string) error {
		region, err := event.ParseRegion(args[0])
		if err != nil {
			return err
		}
		nodes := cluster[region]
		seen, _ := nodes.Status(ctx) // or else the first try reads it
		risk := resumeRisk
		if *latestDisks {
			risk += latestDisksRisk
		}
		if err := consent(ctx, risk); err != nil {
			return err
		}
		what := &apiv1.ResumePricingRequest{LatestDisks: *latestDisks, WitnessStopped: *witnessStopped, Guard: seen.GetGuard()}
		err = nodes.ResumePricing(ctx, what, progressTo(cmd))
		if err == nil && !*witnessStopped && !nodes.AwaitSupport(ctx) {
			return confirmed(cmd, nil, "%s takes events, but gives no price until the witness or %s supports it. "+
				"If neither can, stop the witness, and run this again with --witness-stopped.", region, region.Twin())
		}
		return confirmed(cmd, err, "%s takes events, and prices its zones again.", region)
	})
}

const rebuildCaution = `If both regions' clocks were ahead, the lost one may have given out watermarks that
are still in the future, and new events can be committed behind them. Then either wait
until that time has passed before you rebuild, or have readers forget those watermarks.
`

func newRebuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebuild REGION",
		Short: "Refill a region that lost data from its twin",
		Long: `Refills a region from its twin, which goes on serving, when status asks for that.
The region takes no events and serves nothing until it is refilled. One that agrees
with its twin is left as it is.

If its logs are refused, as after 'region abandon' or on old disks, leave the nodes and
their disks as they are: the twin is first given every event that the region's logs hold.

If every disk was lost, start the nodes on empty ones. Events that the region had not
passed on are gone, unless their senders send them again. Its old disks are refused.
That takes at least 30 s. A twin that is dormant, as after a restore, is opened by it.

` + rebuildCaution,
		Example: `  twinsurge region rebuild west --addr https://east-1.example.com:7600,https://west-1.example.com:7600
  twinsurge compare --addr https://east-1.example.com:7600`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: regionNames,
	}
	after := cmd.Flags().Uint32("after", 0, "in a restore after wrong clocks, the `term` that status gave, so that no epoch goes back")
	return operate(cmd, 6*time.Hour, func(ctx context.Context, cluster operator.Cluster, args []string) error {
		lost, err := event.ParseRegion(args[0])
		if err != nil {
			return err
		}
		for r, region := range cluster {
			if len(region.URLs) == 0 {
				return fmt.Errorf("no node of %s is known; add one to --addr", event.Region(r))
			}
		}
		fmt.Fprint(cmd.ErrOrStderr(), rebuildCaution)
		if err := cluster.Rebuild(ctx, lost, *after, progressTo(cmd)); err != nil {
			return err
		}
		for _, region := range cluster {
			if status, err := region.Status(ctx); err == nil {
				printUnheard(cmd.ErrOrStderr(), status)
			}
		}
		return confirmed(cmd, nil, "%s has caught up with %s. 'twinsurge compare' checks every cell.", lost, lost.Twin())
	})
}

const abandonRisk = `ACKNOWLEDGED EVENTS MAY BE LOST FOR GOOD.

A restarted replica can't tell whether its disk is an old copy, so when too few are
left running, a log waits for all of them. An abandoned node may hold the only copy
of the last events that were acknowledged: totals may then
fall, and the regions may differ until a rebuild. Nothing is lost if the
disks of the other nodes are as they were when they stopped, and none was away.

The command takes 30 s, and the abandoned nodes must stay down until it ends. The logs
then stay dormant until they are on two disks and the other region has admitted them.
If they turn out to lack entries that it has seen, they need 'twinsurge region rebuild'.

If the node can be started again, on any disk that it had, do that instead.

--lost-entries is for when status says that no replica holds some committed entries
any more. It gives them up, so that a disk that still has them is of no use later.
It is also for when status says that every copy of a range has counted lost entries.
It accepts those copies. Resent events may then count twice, and reads say so in their gaps.
`

const unconfirmedRisk = `
WARNING: %s doesn't answer, so nothing confirms that these logs have stopped. If %s came
back on an old disk, they may be running on nodes that it has never heard of, and this would
start a second log beside the real one. Go on only if its status lists every node that you have.
`

const strayedRisk = `SOME EVENTS MAY COUNT TWICE.

Every copy of some ranges has counted entries that a log then lost. Those of their
events that were resent count twice: in the windows for 15 minutes, and in the totals for good.
Every read of those ranges will list a gap with may_count_twice.
`

// riskOfAbandoning is for logs that wait. The order is repeated once they run, and --lost-entries then accepts strayed copies too.
func riskOfAbandoning(status *apiv1.Status, lostEntries bool) string {
	if lostEntries && slices.ContainsFunc(status.Shards, (*apiv1.ShardStatus).GetOnlyStrayed) {
		return abandonRisk + "\n" + strayedRisk
	}
	return abandonRisk
}

const destroyedRisk = `If these nodes are only cut off, they may still acknowledge events,
which reads will then lack with no gap to say so.`

func newAbandonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "abandon [NODE...]",
		Short:   "Let logs that wait for a lost node go on without it; this can lose events",
		Long:    abandonRisk,
		Example: "  twinsurge region abandon east-1 --addr https://east-2.example.com:7600",
	}
	in := regionFlag(cmd, "region", "the nodes' region, if their names don't settle it")
	lostEntries := cmd.Flags().Bool("lost-entries", false, "go on without committed entries that no replica holds any more, or with ranges whose every copy has counted lost entries")
	destroyed := cmd.Flags().Bool("destroyed", false, "say that nodes which were abandoned earlier will never run on their disks again, so that the gap stops growing")
	cmd.MarkFlagsMutuallyExclusive("destroyed", "lost-entries")
	consent := consentFlag(cmd)
	return operate(cmd, 5*time.Minute, func(ctx context.Context, cluster operator.Cluster, nodes []string) error {
		what, named := &apiv1.AbandonReplicasRequest{Nodes: nodes, LostEntries: *lostEntries}, slices.Clone(nodes)
		if len(nodes) == 0 && (!*lostEntries || *in == "") {
			return errors.New("name the nodes to go on without, or give --lost-entries and --region")
		} else if *lostEntries {
			named = append(named, "lost entries")
		}
		region, err := in.orRegionOf(ctx, cluster, named[0])
		if err != nil {
			return err
		}
		survivors := cluster[region]
		status, err := survivors.Status(ctx)
		if err != nil {
			return err
		}
		if *destroyed {
			if !slices.ContainsFunc(operator.Unheard(status), func(node string) bool { return slices.Contains(nodes, node) }) {
				return fmt.Errorf("no gap of %s is growing for %s; to abandon a node, leave --destroyed out", region, strings.Join(nodes, ", "))
			}
			if err := consent(ctx, destroyedRisk); err != nil {
				return err
			}
			return confirmed(cmd, survivors.ConfirmDestroyed(ctx, nodes, status.Guard, progressTo(cmd)), "No gap grows for those nodes any more.")
		}
		what.Guard = status.Guard
		names, shards := strings.Join(named, ", "), operator.WaitingFor(status, nodes, *lostEntries)
		if len(shards) == 0 {
			return fmt.Errorf("no log of %s is waiting for %s; 'twinsurge node remove' retires a node without risk", region, names)
		}
		if len(nodes) == 0 && !slices.ContainsFunc(status.Shards, func(s *apiv1.ShardStatus) bool { return s.Role != "leader" }) {
			if err := consent(ctx, strayedRisk); err != nil {
				return err
			}
			return confirmed(cmd, survivors.Abandon(ctx, what, progressTo(cmd)), "The ranges give their counts as they are.")
		}
		if err := survivors.ConfirmSilent(ctx, status, nodes); err != nil {
			return err
		}
		risk := fmt.Sprintf("Log shards %v of %s are waiting for %s.\n\n%s", shards, region, names, riskOfAbandoning(status, *lostEntries))
		if twinAnswered, err := cluster.ConfirmStopped(ctx, region, status, shards); err != nil {
			return err
		} else if !twinAnswered {
			risk += fmt.Sprintf(unconfirmedRisk, region.Twin(), status.Node)
		}
		if err := consent(ctx, risk); err != nil {
			return err
		}
		return confirmed(cmd, survivors.Abandon(ctx, what, progressTo(cmd)),
			"The logs go on without %s. They take events once they are on two disks and the other region has admitted them; 'twinsurge status' gives the next step. After that, have senders resend their last events.", names)
	})
}

// consentFlag adds --yes, and returns a function that states a risk and fails
// unless the user accepts it.
func consentFlag(cmd *cobra.Command) func(ctx context.Context, risk string) error {
	yes := cmd.Flags().Bool("yes", false, "accept the risk without being asked")
	return func(ctx context.Context, risk string) error {
		fmt.Fprintln(cmd.ErrOrStderr(), risk)
		if *yes {
			return nil
		}
		fmt.Fprint(cmd.ErrOrStderr(), "Type yes to go on: ")
		answers := make(chan string, 1)
		go func() {
			answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
			answers <- strings.TrimSpace(answer)
		}()
		select {
		case answer := <-answers:
			if answer == "yes" {
				return nil
			}
		case <-ctx.Done():
		}
		return errors.New("not confirmed, so nothing was done; a script can pass --yes")
	}
}
