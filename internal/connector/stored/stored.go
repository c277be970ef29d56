// Package stored asks a cluster which batches it remembers, so that a sender can go on from an earlier one.
package stored

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Lister lists what both regions had stored by its first call, unless the other region is cut off.
type Lister struct {
	Client *client.Client
	// Reserved has a list also wait until the other region has the reservations from before the first call.
	Reserved bool
	CutOff   bool // a list may have lacked batches of the other region

	began time.Time
	now   int64 // no commit time before began is later
}

// Page lists one page of a source's seqs. It fails as client.ListBatches does.
func (l *Lister) Page(ctx context.Context, source string, page uint64) ([]*apiv1.ListBatchesResponse_Stored, error) {
	return l.awaitTwin(func() (*apiv1.ListBatchesResponse, error) { return l.Client.ListBatches(ctx, source, page) })
}

// awaitTwin repeats a list until the other region's part is complete, or that region proves to be cut off.
func (l *Lister) awaitTwin(list func() (*apiv1.ListBatchesResponse, error)) ([]*apiv1.ListBatchesResponse_Stored, error) {
	l.began = cmp.Or(l.began, time.Now())
	for ; ; time.Sleep(timing.Beat) {
		res, err := list()
		if err != nil {
			l.CutOff = l.CutOff || client.ReasonOf(err) == client.Conflict
			return nil, err
		}
		behind := min(res.Watermarks.GetEast(), res.Watermarks.GetWest())
		ahead := max(res.Watermarks.GetEast(), res.Watermarks.GetWest())
		l.now = cmp.Or(l.now, ahead+(timing.Poll+timing.Skew).Milliseconds())
		if behind >= l.now && (!l.Reserved || res.TwinMergedMs >= l.now) {
			return res.Batches, nil
		}
		if event.Millis(ahead-behind) >= timing.Partial || time.Since(l.began) > 2*timing.Fresh {
			l.CutOff = true
			return res.Batches, nil
		}
	}
}

// Upgraded reports whether the cluster may have run a release before version 4, whose senders read and named records otherwise.
func Upgraded(c *client.Client) bool {
	name, err := identity.ParseName(c.ClusterName())
	return err != nil || name.IsInherited()
}

// NameRefused reports whether a call failed for its source's name alone, which spreads it over more logs than the cluster has.
func NameRefused(source string, err error) bool {
	return client.ReasonOf(err) == client.Invalid && event.SpreadOf(source) > 0 && strings.Contains(err.Error(), "source: ")
}

// ErrAwaitsUpgrade is the refusal of CheckUpgraded.
var ErrAwaitsUpgrade = errors.New("a region still runs cluster version 4 or earlier, and admits programs that name records differently: " +
	"finish the upgrade first. If the other region gets none of these records, give --without-other-region")

// CheckUpgraded fails with ErrAwaitsUpgrade unless both regions have been heard at version 5 or
// later, so that old and new connectors never write at once. withoutTwin exempts the other region.
// source is any that the token admits.
func CheckUpgraded(ctx context.Context, c *client.Client, source string, withoutTwin bool) error {
	if c.ClusterName() == "" { // nodes before version 4 have none
		return ErrAwaitsUpgrade
	}
	res, err := c.ListBatchesAt(ctx, source, 0, 1)
	if err == nil && (res.TwinAwaitsUpgrade == nil || *res.TwinAwaitsUpgrade && !withoutTwin) {
		return ErrAwaitsUpgrade
	}
	return err
}

// AwaitBacklog waits while the other region's backlog is crossing, as it does just after an upgrade.
// The backlog may have events and claims from version 4's connectors.
func AwaitBacklog(ctx context.Context, c *client.Client, source string) error {
	var reached int64
	for moved := time.Now(); ; time.Sleep(timing.Beat) {
		res, err := c.ListBatchesAt(ctx, source, 0, 1)
		if err != nil {
			return err
		}
		east, west := res.Watermarks.GetEast(), res.Watermarks.GetWest()
		if min(east, west) > reached {
			reached, moved = min(east, west), time.Now()
		}
		if event.Millis(max(east, west)-reached) < timing.Partial || time.Since(moved) > timing.Fresh {
			return nil
		}
	}
}
