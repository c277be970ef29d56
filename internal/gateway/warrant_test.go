package gateway

import (
	"bufio"
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// heard is what a stream has given.
type heard struct {
	prices      []*apiv1.Multiplier
	unconfirmed string
	ended       bool
}

// listen opens a stream of testCell's zone, and returns a function that waits for some seconds and takes what has come.
func (n *node) listen(ctx context.Context, t *testing.T, query string) func() heard {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/multipliers:watch?area="+testCell.Zone().String()+query, nil)
	res, err := n.world.browser.Do(req)
	if err != nil || res.StatusCode != http.StatusOK {
		t.Fatal(res, err)
	}
	var h heard
	go func() {
		for lines := bufio.NewScanner(res.Body); lines.Scan(); {
			if m := new(apiv1.Multiplier); protojson.Unmarshal(lines.Bytes(), m) == nil && m.Cell != "" {
				n.world.set(func() { h.prices = append(h.prices, m) })
			} else {
				n.world.set(func() { h.unconfirmed = m.GetUnconfirmedRegion() })
			}
		}
		n.world.set(func() { h.ended = true })
	}()
	return func() (since heard) {
		time.Sleep(8 * time.Second)
		synctest.Wait()
		n.world.set(func() { since, h.prices = h, nil })
		return since
	}
}

// Two publications reach the west's log, and their owner says what has happened since.
func TestAStreamGivesOnlyWhatTheOwnerConfirms(t *testing.T) {
	for name, test := range map[string]struct {
		since    func(w *board.Warrant, last event.Millis)
		epoch    lease.Epoch // of the one that a plain stream gives, if any
		followed int         // by a stream with a snapshot, which otherwise ends
	}{
		"nothing":      {func(*board.Warrant, event.Millis) {}, lease.EpochOf(1, 1), 2},
		"a new holder": {func(w *board.Warrant, last event.Millis) { w.Term, w.Inherited = 2, last }, lease.EpochOf(1, 2), 0},
		"a takeover":   {func(w *board.Warrant, _ event.Millis) { w.Zones = zone.Table{testCell.Zone(): 100} }, 0, 0},
		"a cap":        {func(w *board.Warrant, last event.Millis) { w.Capped, w.Now = last+1, last+5000 }, 0, 0},
		"a backlog":    {func(w *board.Warrant, last event.Millis) { w.Commit = last + 5000 }, 0, 2},
		"its opening":  {func(w *board.Warrant, _ event.Millis) { w.Now, w.Until = testNow+60_000, testNow+61_000 }, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w, a := newAreaWorld(t)
				first, second := w.eastsPublication(testCell, 1, 200), w.eastsPublication(testCell, 2, 210)
				plain, follower := w.nodes[1][0].listen(t.Context(), t, ""), w.nodes[1][0].listen(t.Context(), t, "&snapshot=true")
				synctest.Wait()
				w.nodes[0][1].publish(first, second)
				w.set(func() {
					last := event.Millis(w.steps[1].CommitMs)
					a.amend = func(given *board.Warrant) { test.since(given, last) }
				})
				got := plain()
				if got.ended || len(got.prices) != int(min(test.epoch, 1)) {
					t.Fatalf("the plain stream: %+v", got)
				}
				for _, m := range got.prices {
					if lease.Epoch(m.Epoch) != test.epoch || m.Version != 2 || m.GetVoidMs() != int64(testNow+1000) {
						t.Errorf("the plain stream gave %v", m)
					}
				}
				if got := follower(); len(got.prices) != test.followed || got.ended != (test.followed == 0) {
					t.Errorf("the stream with a snapshot: %+v", got)
				}
			})
		})
	}
}

func TestAStreamGivesNoPriceBeforeItsOwnersReadsDo(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		price := w.eastsPublication(testCell, 1, 200)
		plain, follower := w.nodes[1][0].listen(t.Context(), t, ""), w.nodes[1][0].listen(t.Context(), t, "&snapshot=true")
		synctest.Wait()
		for want, present := range []event.Millis{price.Published - 1, price.Published} {
			w.set(func() { a.amend = func(given *board.Warrant) { given.Present = present } })
			if want == 0 {
				w.nodes[0][1].publish(price)
			}
			for _, got := range []heard{plain(), follower()} {
				if len(got.prices) != want {
					t.Errorf("%d ms before its date, a stream has %+v", price.Published-present, got)
				}
			}
		}
	})
}

func TestAStreamWithASnapshotOutlastsAHandoverOfItsLastStep(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		price := w.eastsPublication(testCell, 1, 200)
		follower := w.nodes[1][0].listen(t.Context(), t, "&snapshot=true")
		synctest.Wait()
		w.nodes[0][1].publish(price)
		w.set(func() {
			a.amend = func(given *board.Warrant) { given.Term, given.Inherited = 2, event.Millis(w.steps[0].CommitMs) }
		})
		if got := follower(); got.ended || len(got.prices) != 1 || lease.Epoch(got.prices[0].Epoch) != lease.EpochOf(1, 2) {
			t.Errorf("got %+v", got)
		}
	})
}

// GATE-2053. No price has moved since the zone did, so no warrant has named its owner.
func TestInACutAStreamOfAQuietZoneNamesTheRegionThatItWasMovedTo(t *testing.T) {
	for _, query := range []string{"", "&snapshot=true"} {
		for _, opensInTheCut := range []bool{false, true} {
			inMadeUpTime(t, func(t *testing.T) {
				w, a := newAreaWorld(t)
				claim := board.Step{Node: w.nodes[event.West][0].Node, Claim: zone.Table{testCell.Zone(): 2}}
				w.set(func() {
					a.checkedAt = testNow - 5000 // the nodes' time stands still, so a cut would not age it
					for id := range uint32(w.cluster.Ranges) {
						w.steps = append(w.steps, &leasepb.Step{Range: id, Term: 1, Region: uint32(event.West), CommitMs: int64(w.closed), Body: claim.Body()})
					}
				})
				w.cut.Store(opensInTheCut)
				stream := w.nodes[event.East][0].listen(t.Context(), t, query)
				stream()
				w.cut.Store(true)
				if got := stream(); got.unconfirmed != "west" || got.ended {
					t.Errorf("the stream %q, opened in the cut: %v, has %+v", query, opensInTheCut, got)
				}
			})
		}
	}
}

func TestInACutAStreamGivesNoPriceOfTheTwinsAndSaysSo(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		price := w.eastsPublication(testCell, 1, 200)
		plain := w.nodes[1][0].listen(t.Context(), t, "")
		w.cut.Store(true)
		w.nodes[0][1].publish(price)
		follower := w.nodes[1][0].listen(t.Context(), t, "&snapshot=true")
		for _, got := range []heard{plain(), follower()} {
			if len(got.prices) > 0 || got.unconfirmed != "east" || got.ended {
				t.Errorf("in the cut: %+v", got)
			}
		}
		w.cut.Store(false)
		if got := plain(); len(got.prices) != 1 || !follower().ended {
			t.Errorf("after the heal the plain stream has %+v, and the other must end", got)
		}
	})
}

// PRICE-305. The east has given a zone up, and the west has yet to hear of it.
func TestAMoveThatACutHoldsUpHidesNoOtherZoneFromASnapshot(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		var moving event.Cell
		for _, cell := range cellsAround(5000) {
			const thirdDigit = 36
			if cell ^= 1 << thirdDigit; cell.Zone() != testCell.Zone() && w.cluster.RangeOf(cell) == w.cluster.RangeOf(testCell) {
				moving = cell
			}
		}
		w.nodes[0][1].publish(w.eastsPublication(testCell, 1, 200), w.eastsPublication(moving, 1, 300))
		w.set(func() { a.amend = func(given *board.Warrant) { given.Zones = zone.Table{moving.Zone(): 2} } })
		w.cut.Store(true)
		follower := w.nodes[0][0].listen(t.Context(), t, "&snapshot=true&area="+moving.Zone().String())
		if got := follower(); len(got.prices) != 1 || got.prices[0].Cell != testCell.String() || got.unconfirmed != "west" || got.ended {
			t.Errorf("in the cut: %+v", got)
		}
		if w.cut.Store(false); !follower().ended {
			t.Error("the stream outlasts the heal")
		}
	})
}

func TestTheStreamsOfANodeThatHearsNoLogEnd(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		plain := w.nodes[0][0].withoutLogs().listen(t.Context(), t, "")
		w.nodes[0][1].frozen.Store(true)
		w.nodes[0][2].frozen.Store(true)
		if !plain().ended {
			t.Error("it is still open")
		}
	})
}

// commitClaim adds a region's claim to the log, for testCell's range.
func (w *world) commitClaim(region event.Region, claim board.Step) {
	w.set(func() {
		w.closed++
		w.steps = append(w.steps, &leasepb.Step{Range: uint32(w.cluster.RangeOf(testCell)), Term: 1, Region: uint32(region), CommitMs: int64(w.closed), Body: claim.Body()})
	})
}

// SNAP-1. A takeover also raises the terms of the zones that the survivor had, and its holders
// know those terms a moment before their claims are in the log.
func TestASnapshotInATakeoverHasItsOwnRegionsSurges(t *testing.T) {
	const westCell = "8928308280fffff"
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		price, seized := w.eastsPublication(testCell, 1, 200), zone.Table{}.Seize(event.East, 17)
		w.nodes[0][1].publish(price)
		w.cut.Store(true)
		if got := w.nodes[0][0].listen(t.Context(), t, "&area="+westCell)(); got.unconfirmed != "west" {
			t.Fatalf("the node has yet to notice the cut: %+v", got)
		}
		claim := board.Step{Claim: seized, Restated: board.Quotes{{Quote: price.Quote, ZoneTerm: seized.Term(testCell.Zone(), event.East)}}}
		claimSoon := sync.OnceFunc(func() { time.AfterFunc(timing.Heartbeat, func() { w.commitClaim(event.East, claim) }) })
		w.set(func() {
			a.amend = func(given *board.Warrant) {
				given.Zones = seized
				claimSoon()
			}
		})
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		next := w.nodes[0][0].followed(ctx, t, testCell.Zone().String()+"&area="+westCell)
		if first, second := next(), next(); first.GetCell() != testCell.String() || !second.GetSnapshotDone() {
			t.Errorf("it begins with %v and %v", first, second)
		}
	})
}

func TestASnapshotIsRefusedIfItsOwnRegionCannotConfirmASurge(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		w.nodes[0][1].publish(w.eastsPublication(testCell, 1, 200))
		w.set(func() { a.stuck[w.cluster.RangeOf(testCell)] = true })
		res, err := w.browser.Get(w.nodes[0][0].url + "/v1/multipliers:watch?snapshot=true")
		if err != nil {
			t.Fatal(err)
		}
		if res.Body.Close(); res.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("got %s", res.Status)
		}
	})
}

// The twin never answers again, so its warrant can't be what ends the stream.
func TestAStreamThatLacksTheTwinsSurgesEndsWhenItsRegionClaimsThem(t *testing.T) {
	for name, term := range map[string]zone.Term{"a handover": 2, "a takeover": 100} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w, _ := newAreaWorld(t)
				w.nodes[0][1].publish(w.eastsPublication(testCell, 1, 200))
				w.cut.Store(true)
				follower := w.nodes[1][0].listen(t.Context(), t, "&snapshot=true")
				if got := follower(); len(got.prices) > 0 || got.ended {
					t.Fatalf("in the cut: %+v", got)
				}
				next := publication(testCell, lease.EpochOf(term, 1), 2, 210)
				w.commitClaim(event.West, board.Step{Claim: zone.Table{testCell.Zone(): term}, Published: board.Quotes{{Quote: next.Quote, ZoneTerm: term}}})
				if got := follower(); len(got.prices) > 0 || !got.ended {
					t.Errorf("after the claim: %+v", got)
				}
			})
		})
	}
}

// GATE-2551. The region has restarted in a cut, so none of its ranges has a holder.
func TestADormantRegionsStreamNamesTheOwnerOfAMovedZone(t *testing.T) {
	for region, want := range map[event.Region]string{event.East: "west", event.West: ""} {
		inMadeUpTime(t, func(t *testing.T) {
			w, a := newAreaWorld(t)
			w.eastsPublication(testCell, 1, 200)
			claim := board.Step{Claim: zone.Table{testCell.Zone(): 2}}
			w.set(func() {
				for id := range uint32(w.cluster.Ranges) {
					a.stuck[event.Range(id)] = true
					w.steps = append(w.steps, &leasepb.Step{Range: id, Term: 1, Region: uint32(event.West), CommitMs: int64(w.closed), Body: claim.Body()})
				}
			})
			w.cut.Store(true)
			if got := w.nodes[region][0].listen(t.Context(), t, "")(); got.unconfirmed != want || got.ended {
				t.Errorf("a stream in the %v has %+v", region, got)
			}
		})
	}
}

// NEW6-4. Every warrant is from before the date of the cell's newest publication, as on a long link.
func TestAStreamFollowsAPriceThatMovesFasterThanWarrantsCome(t *testing.T) {
	for name, test := range map[string]struct {
		since func(w *board.Warrant, last event.Millis)
		gives bool
	}{
		"nothing":      {func(*board.Warrant, event.Millis) {}, true},
		"a cap":        {func(w *board.Warrant, last event.Millis) { w.Capped = last }, false},
		"a new holder": {func(w *board.Warrant, last event.Millis) { w.Term, w.Inherited = 2, last }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				const steps = 30
				w, a := newAreaWorld(t)
				price, n := w.eastsPublication(testCell, 0, 200), w.nodes[1][0]
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				plain := n.listen(ctx, t, "")
				w.set(func() { a.amend = func(given *board.Warrant) { given.Present = testNow - 500 } })
				for range steps {
					present := price.Published
					price.Version++
					price.Published += board.Tick
					w.nodes[0][1].publish(price)
					time.Sleep(time.Second) // the stream's node has it before the holder's present moves on
					w.set(func() {
						last := event.Millis(w.steps[len(w.steps)-1].CommitMs)
						a.amend = func(given *board.Warrant) {
							given.Present = present
							test.since(given, last)
						}
					})
					time.Sleep(time.Second)
				}
				got := plain().prices
				if test.gives && len(got) < steps/2 || !test.gives && len(got) > 0 {
					t.Errorf("it gave %d of %d publications", len(got), steps)
				}
				for i, m := range got {
					if m.Version == steps || i > 0 && m.Version <= got[i-1].Version {
						t.Errorf("version %d is too early, or out of order", m.Version)
					}
				}
				hangUp()
				eventually(t, "everything is let go", func() bool { return n.watches.Subscribers()+n.watches.HeldBytes() == 0 })
			})
		})
	}
}
