package board

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// quotesTerm returns the least term under which a zone's quotes are taken. That is below ZoneTerm if a claim on
// all of the zone's home has spared it as the twin's: the twin's steps that are still on their way must count.
func (b *Board) quotesTerm(z event.Cell) zone.Term {
	if term, spared := b.spared[z]; spared {
		return term
	}
	return b.ZoneTerm(z)
}

// raiseTerms takes in a step's claim.
func (b *Board) raiseTerms(s *Step) {
	zones, spared := b.zones.Merge(s.Claim.OwnedBy(s.Region)), zone.Table{}
	for z := range b.spared.Merge(s.Claim.OwnedBy(s.Region.Twin())) {
		term, home := b.quotesTerm(z), b.cluster.Home(z)
		if b.Yields(z, s) {
			term = s.Claim.Term(z, home)
		}
		if term < zones.Term(z, home) {
			spared[z] = term
		}
	}
	b.zones, b.spared, b.claims = zones, spared, b.claims+1
}
