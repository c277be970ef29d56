package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/excuses"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// Prices judges multipliers as they are read. A simulated read takes no time,
// so the order of the calls is the order in real time.
type Prices struct {
	// EpochChanges counts the times that a cell was seen under a new epoch, and
	// CarriedOn those at which it was off par and had to go on from the value before.
	EpochChanges, CarriedOn int
	// Excuses counts the uses of each excuse.
	Excuses excuses.Tally
	// Steering is set if operators set caps and put policies.
	Steering *Steering

	step      rule.Hundredths
	overrides []span
	disorders []span
	takeovers []takeover
	moves     uint64 // of zones, ever ordered
	homings   uint64 // one, once zones have been sent home unordered
	last      map[event.Cell]sighted
	owners    map[cellEpoch]string
	values    map[cellVersion]rule.Hundredths
	chains    map[chainID]*chain
}

type sighted struct {
	board.Publication
	owner string
	at    time.Duration
}

type span struct {
	from, to time.Duration
	sameZone bool // it excuses a change of owner that leaves the zone's term as it was
}

type takeover struct {
	term   uint64 // of the zones
	covers func(event.Cell) bool
}

type cellEpoch struct {
	cell  event.Cell
	epoch lease.Epoch
}

type cellVersion struct {
	cellEpoch
	version uint64
}

// chainID names a cell's publications under one zone term, as reads or one region's log show them.
type chainID struct {
	source   string
	cell     event.Cell
	zoneTerm uint64
}

// chain is the latest sighting, and the publications seen in the second before it.
type chain struct {
	sighted
	recent []board.Quote
}

// NewPrices has seen nothing. step is the most that a price may move in a second.
func NewPrices(step rule.Hundredths) *Prices {
	return &Prices{Excuses: excuses.Tally{}, step: step, last: map[event.Cell]sighted{}, owners: map[cellEpoch]string{},
		values: map[cellVersion]rule.Hundredths{}, chains: map[chainID]*chain{}}
}

// Restored returns the judge of a cluster that has been put back on a backup, so that prices go on from old ones.
func (p *Prices) Restored() *Prices {
	next := NewPrices(p.step)
	next.Excuses, next.Steering = p.Excuses, p.Steering
	next.last = p.last
	p.Excuses.Grant("price_after_restore", len(p.chains) > 0)
	next.disorders, next.overrides, next.moves, next.homings = p.disorders, p.overrides, p.moves, p.homings
	next.owners, next.values, next.takeovers = p.owners, p.values, p.takeovers
	return next
}

// Disorder says that a zone may have two owners, as an operator has taken over from a living region.
// Until Order, epochs may go back, but are still never shared.
func (p *Prices) Disorder(at time.Duration) {
	if n := len(p.disorders); n == 0 || p.disorders[n-1].to != never {
		p.disorders = append(p.disorders, span{from: at, to: never})
	}
}

// Order says that the regions have met.
func (p *Prices) Order(at time.Duration) {
	for i := range p.disorders {
		p.disorders[i].to = min(p.disorders[i].to, at)
	}
}

// Disordered reports whether a zone may have had two owners at any time between two.
func (p *Prices) Disordered(from, to time.Duration) bool {
	return slices.ContainsFunc(p.disorders, func(s span) bool { return s.from <= to && from <= s.to })
}

// Override says that a witness's takeover or a rebuild may take effect between those
// times. A change of a zone's term across that span may miss publications.
func (p *Prices) Override(from, to time.Duration) {
	p.overrides = append(p.overrides, span{from: from, to: to})
}

// Takeover says that the log of some cells has obeyed an operator's, and given their zones that term.
// The change to it may miss publications, however late it shows.
func (p *Prices) Takeover(term uint64, covers func(event.Cell) bool) {
	p.takeovers = append(p.takeovers, takeover{term, covers})
}

// TakenOver reports whether an operator's takeover lies between two epochs of a cell.
func (p *Prices) TakenOver(cell event.Cell, from, to uint64) bool {
	return slices.ContainsFunc(p.takeovers, func(t takeover) bool { return from>>32 < t.term && t.term <= to>>32 && t.covers(cell) })
}

// Abandon says that a log may lose entries between those times. Any change of epoch across that span may miss publications.
func (p *Prices) Abandon(from, to time.Duration) {
	p.overrides = append(p.overrides, span{from: from, to: to, sameZone: true})
}

// Move says that a zone has been ordered to move.
func (p *Prices) Move() { p.moves++ }

// HandBack says that a region is sending zones home after a witness's takeover.
func (p *Prices) HandBack() { p.homings = 1 }

// Saw judges what one life of a node gave out.
func (p *Prices) Saw(owner string, got board.Publication, at time.Duration) error {
	epoch, last := cellEpoch{got.Cell, got.Epoch}, p.last[got.Cell]
	if known, ok := p.owners[epoch]; ok && known != owner {
		return fmt.Errorf("two owners: %s and %s published %v under epoch %#x", known, owner, got.Cell, got.Epoch)
	}
	wentBack := got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version
	if wentBack && !p.Excuses.Grant("epoch_order", p.Disordered(at, at)) {
		return fmt.Errorf("went back: %s gave %v as (%#x, %d), after %s had given (%#x, %d)",
			owner, got.Cell, got.Epoch, got.Version, last.owner, last.Epoch, last.Version)
	}
	if last.Epoch != 0 && got.Epoch != last.Epoch {
		p.EpochChanges++
	}
	p.owners[epoch], p.last[got.Cell] = owner, sighted{got, owner, at}
	return p.extend("reads", p.last[got.Cell], true)
}

// Logged judges a publication that a region made, in the order of that region's log.
func (p *Prices) Logged(region event.Region, node string, got board.Publication, at time.Duration) error {
	return p.extend(region.String(), sighted{got, node, at}, false)
}

// extend holds a sighting against the last of its zone term. If there is none and the
// source sees both regions, it is held against the last of the term before.
func (p *Prices) extend(source string, got sighted, bothRegions bool) error {
	if p.Steering != nil {
		if err := p.Steering.Saw(&got.Publication); err != nil {
			return err
		}
	}
	version := cellVersion{cellEpoch{got.Cell, got.Epoch}, got.Version}
	if known, ok := p.values[version]; ok && known != got.Value {
		return fmt.Errorf("two values: %s published %v and %+v under epoch %#x", got.owner, known, got.Quote, got.Epoch)
	}
	p.values[version] = got.Value
	id := chainID{source, got.Cell, uint64(got.Epoch >> 32)}
	c := p.chains[id]
	if c == nil {
		c = new(chain)
		if before := p.before(id); bothRegions && before != nil {
			*c = chain{before.sighted, slices.Clone(before.recent)}
		}
		p.chains[id] = c
	}
	last := c.sighted
	if c.sighted = got; last.Epoch == 0 || p.Excuses.Grant("price_jump", p.overridden(&last, &got)) {
		c.recent = append(c.recent[:0], got.Quote)
		return nil
	}
	if last.Epoch != got.Epoch && last.Value != rule.Par {
		p.CarriedOn++
	}
	if err := p.follows(c, &last.Quote, &got.Quote); err != nil {
		return fmt.Errorf("%w: %s gave %+v under epoch %#x, after %s gave %+v under %#x", err, got.owner, got.Quote, got.Epoch, last.owner, last.Quote, last.Epoch)
	}
	return nil
}

func (p *Prices) before(id chainID) (found *chain) {
	for other, c := range p.chains {
		if other.source == id.source && other.cell == id.cell && other.zoneTerm < id.zoneTerm && (found == nil || c.Epoch > found.Epoch) {
			found = c
		}
	}
	return found
}

// overridden reports whether an override can be what changed the epoch. A witness's takeover may show long after it was obeyed, if
// its log then lost its leader, but is known by its term: each move raises a zone's by one, and so does
// the unordered one that sends it home after a witness's takeover.
func (p *Prices) overridden(last, got *sighted) bool {
	if p.TakenOver(got.Cell, uint64(last.Epoch), uint64(got.Epoch)) {
		return true
	}
	raised := uint64(got.Epoch>>32) - uint64(last.Epoch>>32)
	return last.Epoch != got.Epoch && slices.ContainsFunc(p.overrides, func(s span) bool {
		return s.from <= got.at && (raised > p.moves+p.homings || last.at <= s.to && (raised > 0 || s.sameZone))
	})
}

type breach string

func (b breach) Error() string { return string(b) }

const (
	errReset   breach = "price reset"
	errTooFast breach = "price moved too fast"
)

// follows checks that got can be last, or a later publication of the same cell. Some may have gone unseen between them.
func (p *Prices) follows(c *chain, last, got *board.Quote) error {
	steps, elapsed := int64(got.Version-last.Version), int64(got.Published-last.Published)
	switch {
	case got.Published == 0 && last.Value == rule.Par: // it never published, or has rested for long enough to be forgotten
		return nil
	case last.Published == 0 && got.Published != 0 && steps < 1: // this replica remembers what the last had forgotten
	case steps == 0 && *got == *last:
		return nil
	case steps < 1 || steps == 1 && got.Previous != last.Value:
		return errReset
	case last.Published != 0 && elapsed < steps*250:
		return errTooFast
	case last.Published != 0 && int64(p.moved(got.Cell, last.Value, got.Value)) > int64(p.step)*((elapsed+999)/1000):
		return errTooFast
	}
	c.recent = append(slices.DeleteFunc(c.recent, func(q board.Quote) bool { return got.Published-q.Published >= 1000 }), *got)
	var moved rule.Hundredths
	for _, q := range c.recent {
		moved += p.moved(q.Cell, q.Previous, q.Value)
	}
	if moved > p.step {
		return errTooFast
	}
	return nil
}

// moved is how much of a change the limit on steps applies to: all but a drop to a cap or a max.
func (p *Prices) moved(cell event.Cell, from, to rule.Hundredths) rule.Hundredths {
	if p.Steering != nil && to < from {
		if ceiling := p.Steering.lowestCeiling(cell, to); p.Excuses.Grant("fall_under_caps", ceiling < from) {
			return ceiling - to
		}
	}
	return distance(from, to)
}

func distance(a, b rule.Hundredths) rule.Hundredths { return max(a, b) - min(a, b) }
