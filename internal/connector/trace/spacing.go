package trace

import (
	"context"
	"errors"
	"fmt"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

var errSpacingUnshared = errors.New("the other region is cut off, and the file would count twice if that got it under a mapping with more or fewer events: " +
	"run this again once the regions hear each other, or with --without-other-region if the file is sent under no other mapping")

var errOtherSpacing = &client.Error{Reason: client.IdentityReused,
	Message: "the file has been begun under a mapping with more or fewer events, and would count twice; send it with that mapping"}

// claimSpacing sees to it that both regions give each of a file's records as many seqs: one for each of the mapping's shapes.
// Of two mappings that differ in that, one has several, and it begins the file only once both regions have its claim.
func (l Load) claimSpacing(ctx context.Context, c *client.Client, source string, survey Survey) error {
	if survey.Events == 0 || c.ClusterName() == "" { // version 3 can't list claims
		return nil
	}
	claim := stored.Claim{Source: source, Content: "seqs of a record", Schemes: []string{fmt.Sprint(len(l.Mapping.Shapes))}}
	state, err := claim.State(ctx, c)
	if state == stored.Contested {
		return errOtherSpacing
	} else if err != nil || state == stored.Ours && survey.begun && l.refuseRivals(ctx, c, claim) == nil {
		return err
	}
	hearTwin := func() error {
		if len(l.Mapping.Shapes) == 1 {
			return nil
		}
		lister := stored.Lister{Client: c, Reserved: true}
		if _, err := lister.Page(ctx, source, 0); err != nil || !lister.CutOff || l.WithoutTwin {
			return err
		}
		return errSpacingUnshared
	}
	if err := hearTwin(); err != nil { // so that a refusal leaves no claim
		return err
	} else if err := stored.Store(ctx, c, claim); err != nil {
		return err
	} else if err := hearTwin(); err != nil {
		return err
	}
	if survey.begun && state == stored.Ours { // both regions' batches fit this mapping, so any rival has lost
		return nil
	}
	return l.refuseRivals(ctx, c, claim)
}

// refuseRivals fails if another run has claimed another spacing, as one may at the same time.
func (l Load) refuseRivals(ctx context.Context, c *client.Client, claim stored.Claim) error {
	claim.Schemes = nil
	for shapes := 1; shapes <= mapping.MaxShapes; shapes++ {
		if shapes != len(l.Mapping.Shapes) {
			claim.Schemes = append(claim.Schemes, fmt.Sprint(shapes))
		}
	}
	rivals, err := claim.State(ctx, c)
	if err == nil && rivals == stored.Ours {
		return errOtherSpacing
	}
	return err
}
