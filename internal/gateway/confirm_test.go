package gateway

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	confirming "github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// logQuestion is what a read asks of one log.
type logQuestion struct {
	confirming.Need
	Done func(*lease.Confirmed)
}

func eachLog(confirm func(*logQuestion)) func(*confirming.Read) {
	return func(r *confirming.Read) {
		for _, n := range r.Needs() {
			confirm(&logQuestion{n, func(c *lease.Confirmed) { r.Resolve(n, c) }})
		}
	}
}

func confirmingBy(confirm func(*logQuestion)) func(*Config) {
	return func(c *Config) { c.Confirm, c.Witnessed = eachLog(confirm), true }
}

func TestAPriceThatTheLogDoesNotConfirmIsGivenByNoNode(t *testing.T) {
	for name, confirm := range map[string]func(*logQuestion){"refused": func(c *logQuestion) { c.Done(nil) }, "silent": func(*logQuestion) {}} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w := newWorld(t, confirmingBy(confirm))
				for _, n := range []*node{w.nodes[0][0], w.nodes[0][1], w.nodes[1][0]} {
					start := time.Now()
					if got, err := n.multiplier(testCell); reasonOf(err) != refusal.Unavailable || time.Since(start) > timing.Failover+wanHedge {
						t.Errorf("%s gave %v, %v after %v", n.Node, got, err, time.Since(start))
					}
					if _, got := n.curl(t, "/v1/multipliers:read", `{"cells":["892a100d2c3ffff"],"patience_ms":500}`); !strings.HasPrefix(got, `{"multipliers":[],`) {
						t.Errorf("%s gave %s", n.Node, got)
					}
				}
				time.Sleep(2 * lease.InquiryPatience) // for the questions that nobody waits for any more
			})
		})
	}
}

func TestAPriceThatWaitedForAnElectionIsTakenAgain(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, confirmingBy(func(c *logQuestion) { time.AfterFunc(timing.LinkSilence, func() { c.Done(lease.Unasked) }) }))
		time.AfterFunc(timing.LinkSilence/2, func() { w.set(func() { w.quotes[testCell] = publication(testCell, 1, 7, 340) }) })
		if got, err := w.nodes[0][1].multiplier(testCell); err != nil || got.Version != 7 {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestTheCellsOfARequestShareAQuestionForEachShard(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		var asked atomic.Int64
		w := newWorld(t, confirmingBy(func(c *logQuestion) {
			asked.Add(1)
			time.AfterFunc(timing.Poll, func() { c.Done(lease.Unasked) })
		}))
		_, got := w.nodes[0][0].curl(t, "/v1/multipliers:read", `{"patience_ms":20,"cells":["`+strings.Join(hexes(cellsAround(100)), `","`)+`"]}`)
		if !strings.HasSuffix(got, `"refused":[]}`) || asked.Load() > int64(w.cluster.Shards) {
			t.Errorf("%d questions gave %.200s", asked.Load(), got)
		}
	})
}

func confirmingAfter(d time.Duration) func(*Config) {
	return confirmingBy(func(c *logQuestion) { time.AfterFunc(d, func() { c.Done(lease.Unasked) }) })
}

// runningClock reads testNow when it is made.
type runningClock struct {
	stillClock
	since time.Time
}

func (c runningClock) Now() event.Millis { return testNow + millis(time.Since(c.since)) }

type pricesBy struct {
	Prices
	multiplier func(event.Cell) (board.Publication, error)
}

func (p pricesBy) Multipliers(cells []event.Cell, answer func(int, board.Publication, error)) {
	oneByOne(p.Multiplier, cells, answer)
}

func (p pricesBy) Multiplier(cell event.Cell) (board.Publication, error) { return p.multiplier(cell) }

func oneByOne(multiplier func(event.Cell) (board.Publication, error), cells []event.Cell, answer func(int, board.Publication, error)) {
	for i, cell := range cells {
		p, err := multiplier(cell)
		answer(i, p, err)
	}
}

func pricingBy(multiplier func(cell event.Cell, now event.Millis) (board.Publication, error)) func(*Config) {
	return func(c *Config) {
		clock := runningClock{since: time.Now()}
		c.Clock, c.Prices = clock, pricesBy{c.Prices, func(cell event.Cell) (board.Publication, error) { return multiplier(cell, clock.Now()) }}
	}
}

func TestAnAnswerIsPartialByItsHoldersAgeAndNotByTheWaitForAWitness(t *testing.T) {
	for _, age := range []event.Millis{timing.Partial - 1, timing.Partial} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t, confirmingAfter(80*time.Millisecond), pricingBy(func(cell event.Cell, now event.Millis) (board.Publication, error) {
				p := publication(cell, 1, 7, 340)
				p.Watermark = now - age
				return p, nil
			}))
			if got, err := w.nodes[0][1].multiplier(testCell); err != nil || got.Partial != (age == timing.Partial) {
				t.Errorf("a price that is always %d ms old gave %v, %v", age, got, err)
			}
		})
	}
}

// Each time that the confirmation comes, the price is about to move.
func TestAReaderKeepsItsTurnBetweenTwoSteps(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		var taken atomic.Int64
		w := newWorld(t, confirmingAfter(300*time.Millisecond), pricingBy(func(cell event.Cell, now event.Millis) (board.Publication, error) {
			if taken.Add(1)%2 == 0 {
				return board.Publication{}, errElsewhere
			}
			return publication(cell, 1, 7, 340), nil
		}))
		n := w.nodes[0][1]
		n.confirmTook[n.leaseShard(testCell)].Store(int64(300 * time.Millisecond))
		if got, err := n.multiplier(testCell); err != nil || got.Partial || taken.Load() > 2 {
			t.Errorf("got %v, %v after taking it %d times", got, err, taken.Load())
		}
	})
}

// The Go client gives this patience to all reads that overlap.
func TestAFarWitnessDoesNotUseUpARequestsPatience(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, got := newWorld(t, confirmingAfter(300*time.Millisecond)), ""
		for range 2 { // the first shows how far it is
			_, got = w.nodes[0][1].curl(t, "/v1/multipliers:read", `{"cells":["892a100d2c3ffff"],"patience_ms":100}`)
			time.Sleep(timing.Poll)
		}
		if !strings.HasSuffix(got, `"refused":[]}`) {
			t.Errorf("got %s", got)
		}
	})
}

// The node that led the cell's log is dead, and was its range's other replica too.
func TestAnElectionInTheOwningRegionIsNotTakenForACut(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		elected := time.Now().Add(3 * timing.Silence / 2)
		w := newWorld(t, confirmingBy(func(c *logQuestion) { time.AfterFunc(time.Until(elected), func() { c.Done(lease.Unasked) }) }))
		w.nodes[0][2].frozen.Store(true)
		if got, err := w.nodes[1][0].multiplier(testCell); err != nil {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

// Relayed questions of many clients travel in one such request.
func TestALogWithNoLeaderHoldsUpTheCellsOfOthersForOneHedge(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, confirmingBy(func(c *logQuestion) {
			if c.Shard != 0 {
				c.Done(lease.Unasked)
			}
		}))
		start := time.Now()
		quotes, err := w.nodes[0][0].peers.Placement(event.East).RangeOf(testCell).Planned[0].Quote(cellsAround(100))
		if took := time.Since(start); err != nil || took > wanHedge {
			t.Fatalf("got %v after %v", err, took)
		}
		for _, q := range quotes {
			if shard := w.nodes[0][0].leaseShard(q.Cell); (q.Refused == nil) != (shard != 0) {
				t.Errorf("a cell of shard %d got %v", shard, q.Refused)
			}
		}
	})
}

// pricedByThree has two nodes of the east price a cell each, and the west a third, all by windows of one age. It returns those cells.
func pricedByThree(t *testing.T, confirmTime time.Duration, age event.Millis) (*world, []event.Cell) {
	var cells []event.Cell
	w := newWorld(t, confirmingAfter(confirmTime), func(c *Config) {
		node, region := c.Node, c.Region
		pricingBy(func(cell event.Cell, now event.Millis) (board.Publication, error) {
			switch i := slices.Index(cells, cell); {
			case (i == 2) != (region == event.West):
				return board.Publication{}, refusal.New(refusal.NotOwner, "not ours")
			case i < 0 || node != []string{"east-1", "east-2", "west-1"}[i]:
				return board.Publication{}, errElsewhere
			}
			p := publication(cell, 1, 7, 340)
			p.Watermark = now - age
			return p, nil
		})(c)
	})
	for _, cell := range cellsAround(100) {
		if len(cells) < 3 && !slices.ContainsFunc(cells, func(c event.Cell) bool { return w.cluster.RangeOf(c) == w.cluster.RangeOf(cell) }) {
			cells = append(cells, cell)
		}
	}
	return w, cells
}

func (n *node) multipliers(t *testing.T, cells []event.Cell, patienceMs uint32) *apiv1.ReadMultipliersResponse {
	res, err := n.client.ReadMultipliers(t.Context(), connect.NewRequest(&apiv1.ReadMultipliersRequest{Cells: hexes(cells), PatienceMs: patienceMs}))
	if err != nil {
		t.Fatal(err)
	}
	return res.Msg
}

func TestARequestWaitsForOneConfirmationInEachRegion(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const confirmTime = 100 * time.Millisecond
		w, cells := pricedByThree(t, confirmTime, 0)
		n := w.nodes[0][1]
		n.multipliers(t, cells, 0) // which shows it who prices what
		start := time.Now()
		if got := n.multipliers(t, cells, 0); len(got.Refused) > 0 || time.Since(start) >= 5*confirmTime/2 {
			t.Errorf("got %v after %v", got, time.Since(start))
		}
	})
}

// Nobody prices the last cell, so the request waits for all its patience.
func TestACellThatUsesUpTheRequestsPatienceMakesNoOtherPartial(t *testing.T) {
	for _, patienceMs := range []uint32{1000, 0} {
		inMadeUpTime(t, func(t *testing.T) {
			w, cells := pricedByThree(t, 140*time.Millisecond, 1300)
			n := w.nodes[0][1]
			n.multipliers(t, cells, 0)
			got := n.multipliers(t, append(cells[:3:3], cellsAround(101)[100]), patienceMs)
			if len(got.Multipliers) < 2 || slices.ContainsFunc(got.Multipliers, (*apiv1.Multiplier).GetPartial) {
				t.Errorf("a patience of %d ms gave %v", patienceMs, got)
			}
		})
	}
}

// Nobody prices the last cell. By the end of the wait for it, the first cell's price can't be had again.
func TestAPriceThatAnOverloadHasAgedIsRefusedAndNotPartial(t *testing.T) {
	for name, c := range map[string]struct {
		renewal    *refusal.Error
		starved    int // the node that is, or -1
		overloaded bool
	}{
		"the owner sheds the read": {refusal.Exhausted("CPU", "busy"), -1, true},
		"this node is overloaded":  {errUnconfirmed, 0, true},
		"the owner is overloaded":  {errUnconfirmed, 1, true},
		"the lease is moving":      {errUnconfirmed, -1, false},
	} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t, pricingBy(func(cell event.Cell, now event.Millis) (board.Publication, error) {
				if cell != testCell {
					return board.Publication{}, errElsewhere
				} else if now > testNow+timing.Late {
					return board.Publication{}, c.renewal
				}
				p := publication(cell, 1, 7, 340)
				p.Watermark = now - timing.Overloaded
				return p, nil
			}))
			n := w.nodes[0][0]
			for i := 0; c.starved >= 0 && i < 2; i++ {
				w.nodes[0][c.starved].Admission.Observe(admission.Sample{Delay: time.Second})
			}
			got := n.multipliers(t, []event.Cell{testCell, cellsAround(101)[100]}, 2000)
			if refused := len(got.Multipliers) == 0 && got.Refused[0].Reason == string(refusal.Overloaded); refused != c.overloaded {
				t.Errorf("%s, and the answer is %v", name, got)
			}
			if last := got.Refused[len(got.Refused)-1]; (last.Reason == string(refusal.Overloaded)) != (c.starved >= 0) {
				t.Errorf("%s, and the cell that was waited for is %s", name, last.Reason)
			}
		})
	}
}

func TestOnlyASurgeNeedsTheWordOfTheLogThatKeepsTheCaps(t *testing.T) {
	for _, c := range []struct {
		heard          event.Millis
		answers, given bool
	}{{0, false, true}, {testNow, true, true}, {testNow, false, false}} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t, confirmingBy(func(q *logQuestion) {
				if !q.OnlyCaps || c.answers {
					q.Done(lease.Unasked)
				}
			}))
			cell := cellBesideTheCaps(w)
			price := publication(cell, 1, 7, 340)
			price.Heard.Closed = c.heard
			w.set(func() { w.quotes[cell] = price })
			if got, err := w.nodes[0][1].multiplier(cell); (err == nil) != c.given {
				t.Errorf("%+v: got %v, %v", c, got, err)
			}
			time.Sleep(2 * lease.InquiryPatience)
		})
	}
}

func TestASurgeIsGivenThoughOnlyTheLogThatKeepsTheCapsIsSlow(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, confirmingBy(func(q *logQuestion) {
			if q.OnlyCaps {
				time.AfterFunc(wanHedge+timing.Poll, func() { q.Done(lease.Unasked) })
			} else {
				q.Done(lease.Unasked)
			}
		}))
		cell := cellBesideTheCaps(w)
		price := publication(cell, 1, 7, 340)
		price.Heard.Closed = testNow
		w.set(func() { w.quotes[cell] = price })
		if got, err := w.nodes[0][1].multiplier(cell); err != nil {
			t.Errorf("got %v, %v", got, err)
		}
		time.Sleep(2 * lease.InquiryPatience)
	})
}

// cellBesideTheCaps returns one whose lease is not in log shard 0.
func cellBesideTheCaps(w *world) event.Cell {
	cells := cellsAround(100)
	return cells[slices.IndexFunc(cells, func(c event.Cell) bool { return w.nodes[0][0].leaseShard(c) != 0 && c.Zone() == testCell.Zone() })]
}

// capsAsOf returns the word of a log whose caps have changed by that commit time.
func capsAsOf(closed event.Millis) *lease.Confirmed {
	return lease.NewConfirmed(&settings.Cluster{Shards: 1}, &leasepb.Confirmation{ClosedMs: int64(closed), RegisterDigest: uint64(closed)})
}

// The caps never rest, and the node is always a round of the feed behind them.
func TestASurgeWaitsOnlyForTheCapsThatCameBeforeItsRead(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		clock := runningClock{since: time.Now()}
		w := newWorld(t, func(c *Config) {
			pricingBy(func(cell event.Cell, now event.Millis) (board.Publication, error) {
				price := publication(cell, 1, uint64(now), 340)
				price.Heard.Closed = now - millis(timing.Poll)
				return price, nil
			})(c)
			confirmingBy(func(q *logQuestion) {
				if q.OnlyCaps {
					q.Done(capsAsOf(clock.Now()))
				} else {
					q.Done(lease.Unasked)
				}
			})(c)
		})
		began := time.Now()
		if got, err := w.nodes[0][0].multiplier(cellBesideTheCaps(w)); err != nil || time.Since(began) < timing.Poll || time.Since(began) > wanHedge {
			t.Errorf("got %v, %v after %v", got, err, time.Since(began))
		}
	})
}
