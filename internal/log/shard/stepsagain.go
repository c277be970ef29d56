package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// A log that prices in a doubt, by a slow clock, may commit steps at times that the twin has passed. Unlike events, steps
// must come in order, and a scan's cursor at the twin may be past those times. So all the steps of that doubt are copied into
// later entries, and only the copies are shipped. A copy keeps its commit time if that is past the twin's position and the copy before
// it, and otherwise gets the first that is. To the twin's ranges, streams and scans they are then steps like any other.
//
// This region's ranges keep them under their first commit times, so a cursor no longer means the same in both.
// That counts as a loss of prices: the region leaves scans to its twin, and status asks for a rebuild.

// copiesSteps reports whether that is under way. No new step is taken meanwhile, so that it ends.
func copiesSteps(p *shardpb.Pairing) bool {
	return p.GetDoubtAfter() != 0 && p.Copied.GetFrom() >= p.DoubtSince && !p.Copied.GetDone()
}

// shippedAsCopies reports whether an entry's own steps are to be left out of a shipment.
func shippedAsCopies(c *shardpb.Copied, closed int64) bool {
	return c.GetFrom() <= closed && closed <= c.GetThrough()
}

// steppedIn reports whether this region made a step from one commit time through another.
func (l *leader) steppedIn(from, through event.Millis) bool {
	return l.history.volumeAfter(from-1).steps > l.history.volumeAfter(through).steps ||
		slices.ContainsFunc(l.proposed, func(p *proposal) bool { return len(p.Steps) > 0 && event.Millis(p.Closed) <= through })
}

// copySteps adds to p some of the steps made since a doubt began, if the twin has passed over any, and reports whether none is left.
func (l *leader) copySteps(p *proposal, pairing *shardpb.Pairing, since event.Millis) (done bool, _ error) {
	if pairing.Copied.GetFrom() < int64(since) {
		if l.theirs.GetTwinSettled() >= int64(since) { // another history has settled this doubt, and shipped the entries that it shares with ours
			since = max(since, event.Millis(pairing.EraSince))
		}
		if at := l.twinPosition(); at < since || !l.steppedIn(since, at) {
			return true, nil
		}
		pairing.Copied, pairing.Forgot = &shardpb.Copied{From: int64(since), Through: int64(since) - 1}, max(pairing.Forgot, shardpb.Loss_LOSS_PRICES)
		owe(pairing, since)
	}
	c := pairing.Copied
	c.CommitMs = max(c.CommitMs, int64(l.twinPosition()))
	for bytes, lines := 0, 0; !c.Done && bytes < maxStepBytesPerEntry && lines < maxShipmentLines; lines++ {
		next, ok := l.history.Next(max(event.Millis(c.Through), l.history.Extent().Trimmed))
		if !ok {
			c.Done = !slices.ContainsFunc(l.proposed, func(p *proposal) bool { return len(p.Steps) > 0 })
			break
		}
		e, err := l.history.entry(next.Closed)
		if err != nil {
			return false, err
		} else if !p.copyStepsOf(e, c) {
			break
		}
		c.Through, bytes = int64(next.Closed), bytes+proto.Size(e)
	}
	return c.Done, nil
}

// copyStepsOf reports whether there was a commit time for them, before that of p's own steps.
func (p *proposal) copyStepsOf(e *shardpb.Entry, c *shardpb.Copied) bool {
	if len(e.Steps) == 0 {
		return true
	}
	commit := max(e.Closed, c.CommitMs+1)
	if commit >= p.Closed {
		return false
	}
	for _, s := range stepsToShip(e) {
		s = proto.CloneOf(s)
		s.CommitMs, c.CommitMs = commit, commit
		p.Copies = append(p.Copies, s)
	}
	return true
}
