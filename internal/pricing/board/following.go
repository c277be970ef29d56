package board

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Following is a step's word that, from its commit time on, its region labels some zones by a policy.
// A label changes with no publication, so a read and the history both work it out from the last of these and the time.
type Following struct {
	Policy uint64     // the version, or zero for any that has no labels
	Zones  zone.Table // all the terms that the region has claimed
}

// Followed returns the Policy of a region's last Following.
func (b *Board) Followed(r event.Region) uint64 { return b.followed[r] }

// Labelled reports whether any step has had a Following.
func (b *Board) Labelled() bool { return b.labelled }

// ToFollow returns the Policy that a Following names for a Book.
func ToFollow(book *rule.Book) uint64 {
	if book.Labelled {
		return book.Version
	}
	return 0
}

// FollowingFor returns what a step needs for its region to label by a Book, or nil if it needs nothing.
// A claim needs one while either region has labels, as the zones that it takes have yet to be named.
func (b *Board) FollowingFor(s *Step, book *rule.Book) *Following {
	policy := ToFollow(book)
	if policy == b.followed[s.Region] && (!s.Claims() || b.followed == [2]uint64{}) {
		return nil
	}
	first := zone.Table{zone.AllOf(s.Region): zone.Table(nil).Term(zone.AllOf(s.Region), s.Region)}
	return &Following{policy, first.Merge(b.zones).Merge(s.Claim).OwnedBy(s.Region)}
}

func (b *Board) follow(s *Step) {
	if s.Follows != nil {
		b.followed[s.Region], b.labelled = s.Follows.Policy, true
	} else if s.Afresh { // this replica may have had one that an override has lost
		b.followed[s.Region] = 0
	}
}

var noLabel string

// LabelAt sets Relabel for a time at which the publication is in force. then is the cell's rule at that time
// by the policy that its owner followed, or nil if that has no labels.
//
// A price that is late to come down to an arm's max keeps its own label, so that no answer pairs the two. So does
// a publication at its own date, which a read may give as its AsOf before the owner has read the log that far.
func (p *Publication) LabelAt(t event.Millis, then *rule.Rule) {
	label := &noLabel
	if then != nil {
		label = &then.Label
	}
	if p.Relabel = nil; t > p.Published && *label != p.Label && (then == nil || p.Value <= then.Max) {
		p.Relabel = label
	}
}
