package publisher

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// priced is one load of a range's prices. It implements replica.Prices, and is guarded by the range's lock.
type priced struct {
	*board.Board
	history     *history.History
	stored      *snapshot // nil until there is one
	cluster     *settings.Cluster
	region      event.Region
	partitioner event.Partitioner
	logger      *slog.Logger
	// skippedVersion5 is set by AfterVersion4.
	skippedVersion5 bool

	load   uint64 // its name in bids; zero until the first tick
	late   lateness
	waits  waits
	heldAt time.Duration // when it last had the lease, or zero
	// checkedAt is the latest watermark at which every price that the region owns is known to have been right.
	checkedAt    event.Millis
	foreseen     event.Millis // see confirm
	unreadableAt event.Millis // the commit time of the first step that it couldn't read, or zero
	holding
}

// holding is what a replica knows as the holder of one term.
type holding struct {
	term              uint64
	proposed, applied uint64        // the seq of the last step
	draftedAt         time.Duration // when the one in flight was first made
	confirmedAt       time.Duration // when the leader last said that one was committed

	schedule schedule

	checked  look // the last that found nothing to change, or whose step was committed
	drafted  look // the first that was made into the step in flight
	declared bool // it has proposed a feed.Complete since the rings last aged

	completed uint64   // the policy of its last feed.Complete to be committed
	obeyed    []obeyed // the oldest first

	summarized  uint64 // the policy of its last summary
	summaryAged bool   // the rings have aged since
	// resuming is set for a range's first step after version 1, which stored no prices. They
	// start at their targets, where it had brought them or was bringing them, as they did when it restarted.
	resuming bool

	// settled has, by slot, an own target for which the cell needs no step, or unsettled.
	// It spares most changes of a cell's counts a look at the Board, and holds for as long as premises do.
	settled  []rule.Hundredths
	premises premises
	// stirred has the cells that the next step must look at, whatever the windows report. They need have no slot.
	stirred []event.Cell
}

// look is what a holder compared a range's prices with. A cell that waits holds checkedAt back for the whole range, but a look only for itself.
type look struct {
	books
	windows event.Millis // their watermark
}

func lookAt(b *books, windows event.Millis) look {
	l := look{*b, windows}
	l.complete = slices.Clone(l.complete)
	return l
}

// lastChecked returns the latest watermark at which a cell's price is known to have been right, and whether it has been priced in this term.
// next is the committed step that will replace the price, or nil.
func (r *priced) lastChecked(cell event.Cell, next *upcoming) (_ event.Millis, inTerm bool) {
	checked, at := &r.checked, r.checkedAt
	if next != nil {
		checked, at = &next.checked, next.checkAt
	}
	if checked.Book != nil {
		if from, _ := checked.of(cell); from.Book != nil {
			return max(at, min(checked.windows, from.through)), true
		}
	}
	return at, false
}

const unsettled rule.Hundredths = 0

// premises is all that can make a step necessary, other than a change of a cell's counts or of its ring.
type premises struct {
	book    *rule.Book
	earlier int // editions
	unready bool
	zones   uint64
	claims  int
	sources int // of the rings
}

// inFlight reports whether a step that was made from this Board may yet be committed.
func (h *holding) inFlight() bool { return h.proposed > h.applied }

// spareSteps keeps the memory of parsed steps, which so stays in the cache from one range to the next.
var spareSteps = sync.Pool{New: func() any { return new(board.Step) }}

// Apply implements replica.Prices.
func (r *priced) Apply(step *leasepb.Step) {
	if lease.IsReturned(step) {
		r.takeBack(step)
		return
	}
	if step.Region <= uint32(event.West) && r.Has(event.Region(step.Region), event.Millis(step.CommitMs)) {
		return
	}
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	if err := parsed.Parse(step); err != nil {
		r.noteUnreadable(step, err)
		return
	}
	if r.skippedVersion5 && parsed.MayHaveBeenPassedOver() {
		return
	}
	r.noteOverride(parsed)
	if parsed.Region == r.region && step.Term == r.term {
		r.keepOutgoing(parsed)
	}
	r.Board.Apply(parsed)
	r.history.Add(step, parsed)
	if parsed.Region == r.region {
		own := feed.Notices(step.Notices)
		r.Rings.Prefetch(own.Len(), func(i int) event.Cell { return own.At(i).Cell })
		for n := range own.All {
			if n.Side == grid.Centre {
				r.Rings.Set(n.Cell, grid.Centre, rule.Code(n.Word).Price())
			} else if _, policy, ok := n.Completes(); ok && step.Term == r.term {
				r.completed = policy
			}
		}
		if r.checkedAt = parsed.Watermark; step.Term == r.term {
			r.applied = step.Seq
			r.noteChecked(r.drafted)
			r.noteSummary(step.Summary)
		}
	}
	parsed.Restated, parsed.Carried = nil, nil
}

// noteUnreadable leaves the history partial from a step on. No replica can read the step, so none has given its prices.
func (r *priced) noteUnreadable(step *leasepb.Step, err error) {
	r.unreadableAt = cmp.Or(r.unreadableAt, event.Millis(step.CommitMs))
	r.logger.Error("can't read a step in the log", "range", step.Range, "commit_ms", step.CommitMs, "error", err)
	impossible.Report(fmt.Sprintf("the prices of range %d that were committed at %d", step.Range, step.CommitMs), err)
}

// confirm takes the holder's own step from the leader, a round of the feed before it would come from the log.
func (r *priced) confirm(step *leasepb.Step) {
	if step.Term == r.term && step.Seq == r.applied+1 {
		r.Apply(step)
		r.foreseen = event.Millis(step.CommitMs)
	}
}

// Foreseen implements replica.Prices.
func (r *priced) Foreseen() event.Millis { return r.foreseen }

func priceHistory(cluster *settings.Cluster) event.Millis {
	return event.Millis(cluster.Current().PriceHistory.Milliseconds())
}
