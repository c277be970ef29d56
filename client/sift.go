package client

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

var (
	eventPath = regexp.MustCompile(`^batches\[(\d+)\]\.events\[(\d+)\]\.(.*)`)
	ageLimit  = regexp.MustCompile(`^time_ms: -?\d+( is more than (\S+) (?:before|after) now \((\d+)\).*)`)
)

// blame is a node's refusal of a request for one of its events. One for an event's age
// gives the limit too, and so speaks of every event of the request that is beyond it.
type blame struct {
	refusal      *Error
	batch, index int    // of the event that it names
	problem      string // with that event, starting with the field

	limit  Millis
	beyond string // what follows the time in problem, or "" if there is no limit
}

func blameOf(err error) (b blame, ok bool) {
	if b.refusal, ok = errors.AsType[*Error](err); !ok || b.refusal.Retriable() {
		return b, false
	}
	path := eventPath.FindStringSubmatch(b.refusal.Message)
	if path == nil {
		return b, false
	}
	b.batch, _ = strconv.Atoi(path[1])
	b.index, _ = strconv.Atoi(path[2])
	b.problem = path[3]
	if age := ageLimit.FindStringSubmatch(b.problem); age != nil {
		allowed, badSpan := time.ParseDuration(age[2])
		now, badTime := strconv.ParseInt(age[3], 10, 64)
		if b.refusal.Reason == TooOld {
			allowed = -allowed
		}
		if badSpan == nil && badTime == nil {
			b.limit, b.beyond = Millis(now+allowed.Milliseconds()), age[1]
		}
	}
	return b, true
}

// against returns what is wrong with an event of the request, or "" if the blame doesn't say.
func (b blame) against(batch, index int, e Event) string {
	switch reason := b.refusal.Reason; {
	case batch == b.batch && index == b.index:
		return b.problem
	case b.beyond != "" && (reason == TooOld && e.Time < b.limit || reason == TooNew && e.Time > b.limit):
		return fmt.Sprintf("time_ms: %d%s", e.Time, b.beyond)
	}
	return ""
}

func (p piece) unpack() []Event {
	events, _ := event.DecodeBlock(nil, p.packed.Packed)
	return events
}

func (p piece) badEvent(index int, e Event) BadEvent {
	return BadEvent{Index: p.first + index, Event: e, MaybeStored: p.inDoubt}
}

// locate restates the refusal of a piece that was sent alone in terms of its batch.
func (p piece) locate(err error) error {
	if b, ok := blameOf(err); ok && b.index < p.events {
		return b.refusal.blaming(p.badEvent(b.index, p.unpack()[b.index]), b.problem)
	}
	if refused, ok := errors.AsType[*Error](err); ok && p.inDoubt {
		doubted := *refused
		doubted.MaybeStored = true
		return &doubted
	}
	return err
}

// sift acts on a request's refusal for the pieces whose events have each their own fate.
// It returns the pieces that it has left as they were.
func (c *Client) sift(pieces []piece, err error) (rest []piece) {
	b, ok := blameOf(err)
	if !ok {
		return pieces
	}
	var sifted, again []piece
	for i, p := range pieces {
		refused := p.refusedBy(b, i)
		if len(refused) == 0 {
			rest = append(rest, p)
			continue
		}
		stretches := p.without(refused)
		p.expect(stretches, refused)
		again = append(again, stretches...)
		sifted = append(sifted, p)
	}
	if len(sifted) > 0 { // together, or a slow machine would send the stretches a few at each beat
		c.enqueueAll(again)
		c.settle(sifted, make([]Ack, len(sifted)), nil)
	}
	return rest
}

// refusedBy lists the events to take out of a piece that was the given batch of its request.
func (p piece) refusedBy(b blame, batch int) (refused []*Error) {
	if !p.each {
		return nil
	}
	for i, e := range p.unpack() {
		if problem := b.against(batch, i, e); problem != "" {
			refused = append(refused, b.refusal.blaming(p.badEvent(i, e), problem))
		}
	}
	return refused
}

// without returns the stretches between a piece's refused events. They keep their seqs,
// since an earlier attempt may have stored them.
//
// It also cuts the piece in the middle. The limit of age moves on, and a backlog that was
// only ever trimmed to it would be refused on each attempt, until none of it was left.
func (p piece) without(refused []*Error) (stretches []piece) {
	events, from, middle := p.unpack(), 0, p.events/2
	keep := func(to int) {
		if from < to {
			stretch := p.newPiece(p.packed.Source, p.packed.FirstSeq+uint64(from), events[from:to], p.first+from, p.shard)
			stretch.inDoubt = p.inDoubt
			stretches, from = append(stretches, stretch), to
		}
	}
	keepHalves := func(to int) { keep(min(to, middle)); keep(to) }
	for _, r := range refused {
		keepHalves(r.BadEvent.Index - p.first)
		from++
	}
	keepHalves(p.events)
	return stretches
}
