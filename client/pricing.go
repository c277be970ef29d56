package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// SetCap holds multipliers down, and needs the caps scope. However often it is
// retried, in either region, there is one cap. To retry after it has failed, choose the Id yourself.
func (c *Client) SetCap(ctx context.Context, request *apiv1.SetCapRequest) (*apiv1.Cap, error) {
	request = proto.CloneOf(request)
	request.Id = cmp.Or(request.Id, fmt.Sprintf("%016x", rand.Uint64()|1))
	return askPricing(ctx, c, apiv1connect.PricingClient.SetCap, request)
}

// ChangeOption adds to a change of the caps or the policy.
type ChangeOption func(*changeOptions)

type changeOptions struct{ reason string }

// WithReason says why a change is made, in up to 1,000 bytes. The reason goes in the audit line, and a policy keeps it.
func WithReason(reason string) ChangeOption { return func(o *changeOptions) { o.reason = reason } }

func reasonOf(options []ChangeOption) string {
	var o changeOptions
	for _, apply := range options {
		apply(&o)
	}
	return o.reason
}

// LiftCap ends a cap for good, and needs the caps scope. It returns the commit time.
func (c *Client) LiftCap(ctx context.Context, id string, options ...ChangeOption) (Millis, error) {
	lifted, err := askPricing(ctx, c, apiv1connect.PricingClient.LiftCap, &apiv1.LiftCapRequest{Id: id, Reason: reasonOf(options)})
	return Millis(lifted.GetCommitMs()), err
}

// Caps returns those in force, the oldest first.
func (c *Client) Caps(ctx context.Context) ([]*apiv1.Cap, error) {
	list, err := askPricing(ctx, c, apiv1connect.PricingClient.ListCaps, &apiv1.ListCapsRequest{})
	return list.GetCaps(), err
}

// AllCaps also returns those that have ended, as far back as the cluster keeps them.
func (c *Client) AllCaps(ctx context.Context) ([]*apiv1.Cap, error) {
	list, err := askPricing(ctx, c, apiv1connect.PricingClient.ListCaps, &apiv1.ListCapsRequest{All: true})
	return list.GetCaps(), err
}

// CapsByID returns the cap that a price names, whether or not it has ended. There are two if each region took one under that ID in a cut.
func (c *Client) CapsByID(ctx context.Context, id string) ([]*apiv1.Cap, error) {
	if id == "" { // as in a price that no cap held down
		return nil, nil
	}
	list, err := askPricing(ctx, c, apiv1connect.PricingClient.ListCaps, &apiv1.ListCapsRequest{Id: id})
	return list.GetCaps(), err
}

// PolicyByVersion returns the policy that a price names.
func (c *Client) PolicyByVersion(ctx context.Context, version uint64) (*apiv1.Policy, error) {
	return askPricing(ctx, c, apiv1connect.PricingClient.GetPolicy, &apiv1.GetPolicyRequest{Version: &version})
}

// Policy returns the price policy that is in force.
func (c *Client) Policy(ctx context.Context) (*apiv1.Policy, error) {
	return askPricing(ctx, c, apiv1connect.PricingClient.GetPolicy, &apiv1.GetPolicyRequest{})
}

// Policies returns that one, and then the earlier ones that the cluster keeps. In a long list some are Abridged.
func (c *Client) Policies(ctx context.Context) ([]*apiv1.Policy, error) {
	list, err := askPricing(ctx, c, apiv1connect.PricingClient.ListPolicies, &apiv1.ListPoliciesRequest{})
	return list.GetPolicies(), err
}

// PutPolicy replaces the rules of the policy that has that version, and needs the
// pricing scope. It fails with Conflict if another has been put since.
func (c *Client) PutPolicy(ctx context.Context, ifVersion uint64, rules []*apiv1.Rule, options ...ChangeOption) (*apiv1.Policy, error) {
	id := rand.Uint64() | 1
	return askExpiring(ctx, c, func(ctx context.Context, n *node, expires int64) (*connect.Response[apiv1.Policy], error) {
		request := &apiv1.PutPolicyRequest{IfVersion: &ifVersion, Rules: rules, RequestId: id, ExpiresMs: expires, Reason: reasonOf(options)}
		return apiv1connect.NewPricingClient(n.calls, n.url, uncompressed).PutPolicy(ctx, connect.NewRequest(request))
	})
}

// RevertPolicy puts the rules of an earlier policy back, under a new version. Version 0 has no rules.
// It needs the pricing scope, and fails with Conflict if another policy is put meanwhile.
func (c *Client) RevertPolicy(ctx context.Context, version uint64, options ...ChangeOption) (*apiv1.Policy, error) {
	current, err := c.Policy(ctx)
	if err != nil {
		return nil, err
	}
	earlier, err := c.PolicyByVersion(ctx, version)
	if err != nil {
		return nil, err
	}
	return c.PutPolicy(ctx, current.Version, earlier.Rules, options...)
}

// Status returns what one node knows of its region. It has the cluster's settings, which rules fall back on.
func (c *Client) Status(ctx context.Context) (*apiv1.Status, error) {
	return ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*apiv1.Status, error) {
		return message(apiv1connect.NewAdminClient(n.calls, n.url, uncompressed).GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{})))
	})
}

func askPricing[Req, Res any](ctx context.Context, c *Client,
	method func(apiv1connect.PricingClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), request *Req) (*Res, error) {
	return ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*Res, error) {
		return message(method(apiv1connect.NewPricingClient(n.calls, n.url, uncompressed), ctx, connect.NewRequest(request)))
	})
}
