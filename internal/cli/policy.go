package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

func newPolicyCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "policy", Short: "Change the rules that prices are made by, live"},
		newPolicyShowCommand(), newPolicySetCommand(), newPolicyUnsetCommand(), newPolicyCheckCommand(), newPolicyPutCommand(), newPolicyRevertCommand(), newPolicyLogCommand())
}

func newPolicyShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the policy in force", Args: cobra.NoArgs,
		Long: `Shows the rules in order. The first that matches a cell prices it. What a rule
leaves out is the cluster's default, which 'twinsurge status' shows.`}
	asJSON := jsonFlag(cmd)
	version := cmd.Flags().Uint64("version", 0, "show this one instead, as a price names it in policy_version")
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		read := c.Policy
		if cmd.Flags().Changed("version") {
			read = func(ctx context.Context) (*apiv1.Policy, error) { return c.PolicyByVersion(ctx, *version) }
		}
		policy, err := read(ctx)
		if err != nil {
			return err
		}
		return printPolicy(cmd.OutOrStdout(), policy, *asJSON)
	})
}

func newPolicySetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Add or change the rule for an area",
		Long: `Changes the fields that you give, for these areas and this product, and nothing else.

If no rule has exactly these areas and this product, a new one starts as a copy of the rule
that covered them. A narrower rule, such as an airport's within a city, stays in force, and
is named. Where another rule overlaps only in part, the overlap gets a copy of that rule
with your change.

With --from or --until the change is for that time alone, in a rule of its own. A time is
how long from now (2h), in RFC 3339 (2027-01-02T15:04:05Z), or in Unix milliseconds.`,
		Example: `  twinsurge policy set --max 3 --dir /tmp/surge
  twinsurge policy set --area 40.64,-73.78,3km --max 2 --step 0.2 --dir /tmp/surge
  twinsurge policy set --area 40.75,-73.99,1km --from 2h --until 4h --min 1.5 --label concert --dir /tmp/surge`,
		Args: cobra.NoArgs,
	}
	flags, areas, asJSON := cmd.Flags(), areaFlag(cmd), jsonFlag(cmd)
	product := coveredProductFlag(cmd)
	highest := flags.Float64("max", 0, "the highest multiplier")
	lowest := flags.Float64("min", 0, "a floor for every cell of the areas; 1 to remove it")
	step := flags.Float64("step", 0, "the most that a multiplier moves in a second")
	tick := flags.Float64("tick", 0, "from 0.01 to 1.0: a target is rounded down to 1.0 plus a whole number of these")
	weights := flags.Int32Slice("weights", nil, "of the 1, 5 and 15 minute windows")
	cushion := flags.Uint32("cushion", 0, "added to demand and to supply")
	target := flags.String("target", "", "a CEL expression for the target, in place of the weights and the cushion; empty to remove it")
	deadband := flags.Float64("deadband", 0, "how far a target must be from the multiplier to move it")
	smoothing := flags.Float64("smoothing", 0, "the weight of the neighbouring cells' targets, from 0 to 1")
	label := flags.String("label", "", "text that the rule's multipliers carry; empty to remove it")
	var turns switchbackValue
	flags.Var(&turns, "switchback", `arms to take turns, as {"every_ms": N, "seed": N, "arms": […]}; empty to remove them`)
	var from, until laterValue
	flags.Var(&from, "from", "when the rule begins to match")
	flags.Var(&until, "until", "when it stops")
	cmd.MarkFlagsOneRequired("max", "min", "step", "tick", "weights", "cushion", "target", "deadband", "smoothing", "label", "switchback")
	edit := func(r *apiv1.Rule) {
		if flags.Changed("max") {
			r.Max = highest
		}
		if flags.Changed("min") {
			if r.Min = lowest; *lowest == 1 {
				r.Min = nil
			}
		}
		if flags.Changed("step") {
			r.Step = step
		}
		if flags.Changed("tick") {
			r.Tick = tick
		}
		if flags.Changed("cushion") {
			r.Cushion = cushion
		}
		if flags.Changed("target") {
			if r.Target = target; *target == "" {
				r.Target = nil
			}
		}
		if flags.Changed("deadband") {
			r.Deadband = deadband
		}
		if flags.Changed("smoothing") {
			r.Smoothing = smoothing
		}
		if flags.Changed("label") {
			if r.Label = label; *label == "" {
				r.Label = nil
			}
		}
		if flags.Changed("switchback") {
			r.Switchback = turns.Switchback
		} else if overrides(r.Switchback, flags.Changed) {
			fmt.Fprintf(cmd.ErrOrStderr(), "An arm of the rule for %s has its own value for that, which stays in force.\n", describeScope(r.Areas, r.Product))
		}
		if flags.Changed("weights") {
			r.Weights = nil
			for _, w := range *weights {
				r.Weights = append(r.Weights, uint32(w))
			}
		}
	}
	return editPolicy(cmd, asJSON, func(rules []*apiv1.Rule, resolution int, _ []string) ([]*apiv1.Rule, error) {
		cells, err := parseAreas(*areas, resolution)
		if err != nil {
			return nil, err
		}
		for _, cell := range cells {
			if _, err := event.ParseCell(cell); err != nil {
				return nil, fmt.Errorf("--area: %w", err)
			}
		}
		if until.ms != nil && *until.ms <= max(*cmp.Or(from.ms, new(int64)), time.Now().UnixMilli()) {
			return nil, errors.New("--until: it must be in the future, and after --from")
		}
		rules, narrower := setRule(rules, &apiv1.Rule{Areas: cells, Product: *product, FromMs: from.ms, UntilMs: until.ms}, edit)
		for _, i := range narrower {
			fmt.Fprintf(cmd.ErrOrStderr(), "Rule %d (%s) is narrower, so it stays in force and doesn't take this change.\n",
				i, describeScope(rules[i].Areas, rules[i].Product))
		}
		return rules, nil
	})
}

func newPolicyUnsetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unset N", Short: "Remove the rule that 'policy show' numbers N", Args: cobra.ExactArgs(1)}
	return editPolicy(cmd, jsonFlag(cmd), func(rules []*apiv1.Rule, _ int, args []string) ([]*apiv1.Rule, error) {
		n, err := strconv.Atoi(args[0])
		if err != nil || n < 0 || n >= len(rules) {
			return nil, fmt.Errorf("there is no rule %s; see 'twinsurge policy show'", args[0])
		}
		return slices.Delete(rules, n, n+1), nil
	})
}

// editPolicy makes cmd read the rules, edit them, and put them back unless someone else was faster.
func editPolicy(cmd *cobra.Command, asJSON *bool, edit func(rules []*apiv1.Rule, resolution int, args []string) ([]*apiv1.Rule, error)) *cobra.Command {
	connection, reason := connectionFlags(cmd), reasonFlag(cmd)
	return connection.withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		policy, err := c.Policy(ctx)
		if err != nil {
			return err
		}
		if policy.Rules, err = edit(policy.Rules, c.Resolution(), args); err != nil {
			return err
		}
		policy.Reason = string(*reason)
		return connection.putPolicy(ctx, cmd, c, policy, *asJSON)
	})
}

func newPolicyPutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put FILE",
		Short: "Replace all the rules with those in a file",
		Long: `Reads JSON as 'policy show --json' prints it, from standard input if FILE is -.
If the file has a version, it is refused unless that is still the one in force.`,
		Example: `  twinsurge policy show --json --dir /tmp/surge > policy.json
  twinsurge policy put policy.json --dir /tmp/surge
  echo '{"rules": []}' | twinsurge policy put - --dir /tmp/surge`,
		Args: cobra.ExactArgs(1),
	}
	asJSON, reason := jsonFlag(cmd), reasonFlag(cmd)
	connection := connectionFlags(cmd)
	return connection.withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		policy, versioned, err := readPolicy(cmd, args[0])
		if err != nil {
			return err
		}
		if *reason != "" || policy.CommitMs != 0 { // a file from 'policy show' has the reason for an earlier change
			policy.Reason = string(*reason)
		}
		if !versioned {
			current, err := c.Policy(ctx)
			if err != nil {
				return err
			}
			policy.Version = current.Version
		}
		return connection.putPolicy(ctx, cmd, c, policy, *asJSON)
	})
}

// readPolicy reads a file, or standard input if its name is -.
func readPolicy(cmd *cobra.Command, name string) (policy *apiv1.Policy, versioned bool, err error) {
	var data []byte
	if name == "-" {
		data, err = textfile.ReadAll(cmd.InOrStdin())
	} else {
		data, err = textfile.ReadFile(name)
	}
	if err != nil {
		return nil, false, err
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return nil, false, fmt.Errorf(`%s: the file is empty; a policy with no rules is {"rules": []}`, name)
	}
	policy = new(apiv1.Policy)
	var has struct{ Version, Rules any }
	if err := cmp.Or(protojson.Unmarshal(data, policy), json.Unmarshal(data, &has)); err != nil {
		return nil, false, fmt.Errorf("%s: %w%s", name, err, either(json.Valid(data), "", "; a policy is strict JSON, with no comments or trailing commas"))
	}
	if policy.GetAbridged() {
		return nil, false, fmt.Errorf("%s: its rules were left out of a listing; get them with 'twinsurge policy show --json --version N'", name)
	}
	if has.Rules == nil {
		return nil, false, fmt.Errorf(`%s: its rules are missing or null; a policy with no rules is {"rules": []}`, name)
	}
	return policy, has.Version != nil, nil
}

func (c *connection) putPolicy(ctx context.Context, cmd *cobra.Command, here *client.Client, edited *apiv1.Policy, asJSON bool) error {
	policy, err := here.PutPolicy(ctx, edited.Version, edited.Rules, client.WithReason(edited.Reason))
	if err != nil {
		return err
	}
	return c.reportPolicy(cmd, policy, asJSON)
}

// reportPolicy prints a policy that has just been put.
func (c *connection) reportPolicy(cmd *cobra.Command, policy *apiv1.Policy, asJSON bool) error {
	warnOfHiddenRules(cmd.ErrOrStderr(), policy.Rules)
	defer c.warnUnlessCrossed(cmd, change{policy.SetIn, func(ctx context.Context, there *client.Client) bool {
		inForce, err := there.Policy(ctx)
		return err == nil && inForce.Version == policy.Version
	}})
	return printPolicy(cmd.OutOrStdout(), policy, asJSON)
}

func newPolicyLogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "log", Short: "Show who put which policy, the latest first", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		policies, err := c.Policies(ctx)
		for i := 0; i < len(policies) && err == nil; i++ {
			fmt.Fprint(cmd.OutOrStdout(), either(i > 0 && !*asJSON, "\n", ""))
			err = printPolicy(cmd.OutOrStdout(), policies[i], *asJSON)
		}
		return err
	})
}

func printPolicy(out io.Writer, p *apiv1.Policy, asJSON bool) error {
	if asJSON {
		return printJSON(out, asInAPI{p})
	}
	if p.Version != 0 {
		fmt.Fprintf(out, "version %d, put %s, in place of %v\n", p.Version, describeAct(p.CommitMs, p.SetBy, p.SetIn), p.Replaces)
	}
	if p.Reason != "" {
		fmt.Fprintf(out, "reason: %q\n", p.Reason)
	}
	if p.GetAbridged() {
		fmt.Fprintf(out, "for its rules, see 'twinsurge policy show --version %d'\n", p.Version)
		return nil
	}
	if len(p.Rules) == 0 {
		fmt.Fprintln(out, "no rules: the default prices every cell")
		return nil
	}
	printRules(out, p.Rules)
	return nil
}
