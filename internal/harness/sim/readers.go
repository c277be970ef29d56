package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// readSomething asks every node of both regions for one cell's multiplier, as
// if each request had been routed to it, and one node for the cell's windows.
// A frozen node answers the moment it wakes.
func (r *run) readSomething() {
	cell, nodes := world.Pick(r.World, r.clients.cells...), r.nodes()
	for _, n := range nodes {
		n.do(func() { r.readPrice(n, cell) })
	}
	end := r.Now().Second() + 1
	if r.Chance(0.3) {
		end -= event.Second(r.Between(0, r.shape.cluster.History) / time.Second)
	}
	n := world.Pick(r.World, nodes...)
	n.do(func() { r.readCell(n, cell, end) })
}

// readPrice holds the leases alone to account, until clocks have been paused. From then on it waits for the log's word, as a gateway always does.
// So it does for an answer that a step in flight may have replaced.
func (r *run) readPrice(n *server, cell event.Cell) bool {
	got, err := n.Prices.Multiplier(cell)
	if err != nil {
		return false
	}
	r.fail(r.checkSurvey(n, &got))
	read := &priceRead{n: n, id: n.id, got: got, at: r.Elapsed(), now: r.Now(), twinHad: r.ledger.Crossed(n.Region)}
	r.priceReads = append(r.priceReads, read)
	settle := func(given bool) {
		read.settled, read.given = true, given
		r.judgePriceReads()
	}
	if r.shape.pauses || got.UnlessStep != 0 {
		n.confirm(got, func(given bool) { settle(given || read.given) })
	}
	if !r.paused && got.UnlessStep == 0 {
		settle(true)
	}
	return true
}

// confirm says whether a gateway would give out an answer that has just been taken.
func (n *server) confirm(got board.Publication, done func(given bool)) {
	read := serve.NewRead(&n.region.run.shape.cluster)
	read.Add(&got)
	read.Done = func() { done(read.Answers().Allow(&got)) }
	n.Post(n.addr(actor.Reads, 0), read)
}

// priceRead is an answer that its node gives out only once the log has confirmed the lease.
type priceRead struct {
	n              *server
	id             string // of that life of the node
	got            board.Publication
	at             time.Duration
	now            event.Millis // the true time
	twinHad        event.Millis // see showing
	settled, given bool
}

// judgePriceReads goes in the order in which the answers were taken, so one that was slow to be confirmed is held to no less.
func (r *run) judgePriceReads() {
	for ; len(r.priceReads) > 0; r.priceReads = r.priceReads[1:] {
		switch read := r.priceReads[0]; {
		case read.given:
			if r.Reached["multiplier read"]++; r.Reached["log: "+control.HandingBack] > 0 {
				r.prices.HandBack()
			}
			r.noteShown(read)
			r.fail(r.prices.Saw(read.id, read.got, read.at))
		case !read.settled && read.n.Running() && read.n.id == read.id:
			return
		}
	}
}

// readSteps reads on in one replica of each of the region's logs, so that every publication is judged.
func (g *region) readSteps() {
	r, n := g.run, g.nodes[g.stepsRead%len(g.nodes)]
	g.noteClocks()
	if g.stepsRead++; !n.Running() {
		return
	}
	if g.stepsRead%historyEvery == 0 {
		r.readHistory(n, r.clients.cells[g.stepsRead/historyEvery%len(r.clients.cells)])
	}
	for s, replica := range n.Shards {
		after := max(g.stepsThrough[s], replica.History().Extent().Trimmed)
		steps, through := replica.History().Steps(after, 1<<20)
		if through > after {
			g.stepsThrough[s] = through
		}
		for _, logged := range steps {
			var step board.Step
			if r.fail(step.Parse(logged)); step.Region != g.id {
				g.noteTwinPrices(&step)
				continue
			}
			for _, q := range step.Published {
				if q.Published <= step.Commit {
					r.fail(fmt.Errorf("late price: %+v was committed at %d, and the history may have been called whole without it", q, step.Commit))
				}
			}
			if step.Claims() {
				r.Reached["zone claimed"]++
			}
			for _, q := range slices.Concat(step.Restated, step.Published) {
				r.Reached["multiplier logged"]++
				r.fail(r.prices.Logged(g.id, step.Node, step.Publication(&q), r.Elapsed()))
			}
		}
	}
}

func (g *region) noteTwinPrices(step *board.Step) {
	if g.twinPrices == nil {
		g.twinPrices = map[event.Cell][]history.Record{}
	}
	for _, q := range step.Published {
		g.twinPrices[q.Cell] = append(g.twinPrices[q.Cell], history.Record{Publication: step.Publication(&q), Commit: step.Commit})
	}
}

// historyEvery is prime to any number of nodes, so that each has its turn.
const historyEvery = 11

// readHistory wants, up to its watermark, every publication of a node's region that the twin holds.
func (r *run) readHistory(n *server, cell event.Cell) {
	view, marks, err := n.Prices.PriceHistory(r.shape.cluster.RangeOf(cell))
	if err != nil {
		return
	}
	held, err := view.Between(cell, 0, math.MaxInt64, math.MaxInt)
	if err != nil {
		return
	}
	for _, owed := range n.region.twin().twinPrices[cell] {
		same := func(h history.Record) bool { return h.Epoch == owed.Epoch && h.Version == owed.Version }
		if owed.Commit <= marks[n.Region] && owed.Published > view.Start() && !slices.ContainsFunc(held, same) {
			r.fail(fmt.Errorf("history lacks: %s has watermarks %v, and not %+v", n.Name, marks, owed))
		}
	}
	r.Reached["history read"]++
}

func (r *run) readCell(n *server, cell event.Cell, end event.Second) (audit.Read, bool) {
	read := audit.Read{Node: n.Name, Region: n.Region, At: r.Elapsed(), Cell: cell, End: end}
	if n.State.Read(cell, end, &read.Reading) != nil {
		return read, false
	}
	r.ledger.Saw(read)
	return read, true
}

// behind names a replica that has yet to pass those commit times.
func (r *run) behind(through replica.Watermarks) error {
	for _, n := range r.nodes() {
		if !n.Running() {
			continue
		}
		for _, c := range n.RangeStatus() {
			if w := c.Watermarks; w != nil && (event.Millis(w.East) < through[event.East] || event.Millis(w.West) < through[event.West]) {
				return fmt.Errorf("%s has range %d at %v, short of %v", n.Name, c.Range, w, through)
			}
		}
	}
	return nil
}

// unpriced names a cell that nobody publishes, or more than one node does.
func (r *run) unpriced() error {
	for _, cell := range r.clients.cells {
		var owners []string
		for _, n := range r.nodes() {
			if n.Running() && r.readPrice(n, cell) {
				owners = append(owners, n.Name)
			}
		}
		if len(owners) != 1 {
			return fmt.Errorf("%v is published by %q", cell, owners)
		}
	}
	return nil
}

// compareReplicas wants one answer from all of them, in the present and the past.
func (r *run) compareReplicas() error {
	for _, cell := range r.clients.cells {
		for _, end := range []event.Second{r.Now().Second() + 1, r.Now().Second() - 15} {
			var first audit.Read
			for _, n := range r.nodes() {
				switch read, ok := r.readCell(n, cell, end); {
				case ok && first.Node == "":
					first = read
				case ok && read.Reading.Reading != first.Reading.Reading:
					return fmt.Errorf("diverged: %+v and %+v", first, read)
				}
			}
			if first.Node == "" {
				return fmt.Errorf("stuck: no node can read %v", cell)
			}
			if first.Shards.Both != (window.Counts{}) {
				r.Reached["events taken by both regions"] = 1
			}
		}
	}
	return nil
}
