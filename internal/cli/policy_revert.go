package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
)

func newPolicyRevertCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert VERSION",
		Short: "Put the rules of an earlier policy back",
		Long: `Puts the rules of that version back, as a new version. 'policy log' lists the
versions that are kept. Version 0 has no rules.`,
		Example: `  twinsurge policy revert 3597523200280 --reason "undo the airport rule" --dir /tmp/surge`,
		Args:    cobra.ExactArgs(1),
	}
	asJSON, reason := jsonFlag(cmd), reasonFlag(cmd)
	connection := connectionFlags(cmd)
	return connection.withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		version, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("VERSION must be a number from 'twinsurge policy log', not %q", args[0])
		}
		policy, err := c.RevertPolicy(ctx, version, client.WithReason(string(*reason)))
		if err != nil {
			return err
		}
		return connection.reportPolicy(cmd, policy, *asJSON)
	})
}

// reasonText is the value of --reason. Protobuf can't carry text that isn't UTF-8.
type reasonText string

func reasonFlag(cmd *cobra.Command) *reasonText {
	reason := new(reasonText)
	cmd.Flags().Var(reason, "reason", "why, for the audit trail")
	return reason
}

func (r *reasonText) String() string { return string(*r) }
func (r *reasonText) Type() string   { return "string" }

func (r *reasonText) Set(text string) error {
	if !utf8.ValidString(text) {
		return errors.New("it is not UTF-8")
	}
	*r = reasonText(text)
	return nil
}
