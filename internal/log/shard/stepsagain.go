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
		since = max(since, unshippedSince(pairing, l.twinSettled))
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

// Another history may have settled a doubt that ours is still in, and shipped the entries that the two share.
// They part only where an era begins, so the twin remembers the eras of the doubts that it has seen settled.
//
// Any disk may return, so those lists have no bound. They have only the eras in which a region priced before
// it heard its twin, and a greeting has them only while they are needed.

func hasEra(eras []*shardpb.Era, era *shardpb.Era) bool {
	return slices.ContainsFunc(eras, func(e *shardpb.Era) bool { return e.Number == era.Number && e.Since == era.Since })
}

// noteEra keeps the list of a doubt's eras.
func (l *leader) noteEra(next *shardpb.Pairing) {
	era := &shardpb.Era{Number: l.group.Era(), Since: int64(l.tip.closed) + 1}
	if next.DoubtAfter == 0 {
		next.DoubtEras = []*shardpb.Era{era}
	} else if next.Era != era.Number {
		next.DoubtEras = append(l.endEra(next.DoubtEras), era)
	}
}

// endEra drops the last of a doubt's eras if no step was made in it.
func (l *leader) endEra(eras []*shardpb.Era) []*shardpb.Era {
	if len(eras) == 0 {
		return nil
	}
	last := len(eras) - 1
	if since := event.Millis(eras[last].Since); since > l.history.Extent().Trimmed && !l.steppedIn(since, l.tip.closed) {
		return eras[:last]
	}
	return eras
}

// briefing is a Pairing without the lists, but for the last of twin_settled, which tells the twin that its own has come.
type briefing struct{ of, brief *shardpb.Pairing }

// pairingToShow has the lists from a probe until its sender ships, and until the twin has noted the doubt that we settled.
func (l *leader) pairingToShow() *shardpb.Pairing {
	p := l.ledger.pairing
	if len(p.GetDoubtEras())+len(p.GetTwinSettled()) == 0 || l.proberWaits || len(newlySettled(l.theirs, p)) > 0 {
		return p
	}
	if l.briefing.of != p {
		brief := proto.CloneOf(p)
		brief.DoubtEras, brief.TwinSettled = nil, brief.TwinSettled[max(0, len(brief.TwinSettled)-1):]
		l.briefing = briefing{p, brief}
	}
	return l.briefing.brief
}

func newlySettled(ours, theirs *shardpb.Pairing) []*shardpb.Era {
	n := len(theirs.DoubtEras)
	if theirs.DoubtAfter != 0 || n == 0 || hasEra(ours.GetTwinSettled(), theirs.DoubtEras[n-1]) {
		return nil
	}
	return theirs.DoubtEras
}

// unshippedSince returns the commit time from which no other history has shipped this one's entries, or zero if that is all of the doubt.
func unshippedSince(ours *shardpb.Pairing, settled []*shardpb.Era) (since event.Millis) {
	for i := 1; i < len(ours.DoubtEras); i++ {
		if hasEra(settled, ours.DoubtEras[i-1]) {
			since = event.Millis(ours.DoubtEras[i].Since)
		}
	}
	return since
}
