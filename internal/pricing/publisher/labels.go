package publisher

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// scheduledTerms returns a cell's terms at the time that a read is as of, and the most that it may give.
// That time trails the present, and a max binds from its boundary by either.
func scheduledTerms(b *books, cell event.Cell, asOf, present event.Millis) (terms rule.Terms, ceiling rule.Hundredths) {
	then := b.at(asOf)
	_, terms = then.of(cell)
	return terms, min(terms.Ceiling, then.For(cell).Ceiling, b.At(present).For(cell).Ceiling)
}

// label gives a read's answer the label that the history will have for its AsOf, or reports that the reader must wait a moment.
func (r *priced) label(out *board.Publication, latest *rule.Book) bool {
	followed := r.Followed(r.region)
	if followed == 0 {
		out.LabelAt(out.AsOf, nil)
		return true
	}
	book := r.bookOf(followed, latest)
	if book == nil { // the holder's next step follows the latest
		return false
	}
	then := book.At(min(out.AsOf, r.schedule.present)).For(out.Cell).Rule
	out.LabelAt(out.AsOf, then)
	// The log may have postponed a publication past the end of its arm. It gets the next arm's label once AsOf is past its date.
	postponed := out.AsOf == out.Published && out.Published <= r.schedule.present && out.Policy == followed && out.Label != then.Label
	return !postponed
}

// bookOf returns a policy that the holder has at hand, or nil.
func (r *priced) bookOf(version uint64, latest *rule.Book) *rule.Book {
	for _, book := range [...]*rule.Book{latest, r.drafted.Book, r.checked.Book} {
		if book != nil && book.Version == version {
			return book
		}
	}
	return nil
}
