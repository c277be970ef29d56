package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func (n *node) cell(t *testing.T, minWatermark event.Millis) *apiv1.Cell {
	t.Helper()
	res, err := n.client.GetCell(t.Context(), connect.NewRequest(&apiv1.GetCellRequest{Cell: testCell.String(), MinWatermarkMs: int64(minWatermark)}))
	if err != nil {
		t.Fatal(err)
	}
	return res.Msg
}

func (n *node) multiplier(cell event.Cell) (*apiv1.Multiplier, error) {
	res, err := n.client.GetMultiplier(context.Background(), connect.NewRequest(&apiv1.GetMultiplierRequest{Cell: cell.String()}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

func (n *node) lag(east, west event.Millis) {
	n.world.set(func() { n.watermarks = replica.Watermarks{testNow - east, testNow - west} })
}

func TestReadsThatShareCallsEachGetTheirOwnAnswers(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		var readers sync.WaitGroup
		for i := range 60 {
			readers.Go(func() {
				cells, end := someCells[i:i+1+i*5], testNow.Second()+1-event.Second(i%3)
				res, err := w.nodes[0][0].client.ReadCells(t.Context(), connect.NewRequest(&apiv1.ReadCellsRequest{Cells: hexes(cells), WindowEndMs: int64(end.Millis())}))
				if err != nil {
					t.Error(err)
					return
				}
				for at, cell := range cells {
					want := new(cellMessage).fill(cell, end, &replica.Reading{Reading: madeUp(cell, end), Watermarks: replica.Watermarks{testNow - 100, testNow - 100}, Scope: testScope}, testNow)
					if !proto.Equal(res.Msg.Cells[at], want) {
						t.Errorf("got %v, want %v", res.Msg.Cells[at], want)
						return
					}
				}
			})
		}
		readers.Wait()
	})
}

func TestAStaleReplicaYieldsToTheFresher(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		for _, c := range []struct{ first, second, want event.Millis }{{5000, 100, 100}, {5000, 2000, 2000}, {1999, 5000, 1999}} {
			w.nodes[0][1].lag(c.first, c.first)
			w.nodes[0][2].lag(c.second, c.second)
			for _, n := range w.nodes[0] {
				if got := n.cell(t, 0); got.WatermarkMs != int64(testNow-c.want) || got.Partial != (c.want >= 2000) {
					t.Errorf("%+v at %s: got a lag of %d, partial %v", c, n.Node, int64(testNow)-got.WatermarkMs, got.Partial)
				}
			}
		}
	})
}

// crowdedState takes long over each read.
type crowdedState struct {
	State
	reads *atomic.Int32
}

func (s crowdedState) ReadAll(_ event.Range, cells []event.Cell, end event.Second) ([]replica.Reading, error) {
	return readEach(s, cells, end)
}

func (s crowdedState) Read(cell event.Cell, end event.Second, into *replica.Reading) error {
	err := s.State.Read(cell, end, into)
	if err == nil {
		s.reads.Add(1)
		time.Sleep(time.Duration(testNow.Second()-end) * time.Second)
	}
	return err
}

func TestALongRecountIsWaitedForAndSeldomRepeated(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		var reads atomic.Int32
		w := newWorld(t, func(c *Config) { c.State = crowdedState{c.State, &reads} })
		for seconds, want := range map[event.Second]int32{4: 1, 15: 2} {
			for _, n := range w.nodes[0] {
				reads.Store(0)
				_, err := n.client.GetCell(t.Context(), connect.NewRequest(&apiv1.GetCellRequest{Cell: testCell.String(),
					WindowEndMs: int64((testNow.Second() - seconds).Millis())}))
				if time.Sleep(time.Minute); err != nil || reads.Load() != want {
					t.Errorf("a recount of %d s at %s was made %d times, and gave %v", seconds, n.Node, reads.Load(), err)
				}
			}
		}
	})
}

// patchyState is 5 s behind on one cell, and has no replica of another.
type patchyState struct {
	State
	stale, absent event.Cell
}

func (s patchyState) Read(cell event.Cell, end event.Second, into *replica.Reading) error {
	if cell == s.absent {
		return errElsewhere
	}
	err := s.State.Read(cell, end, into)
	if cell == s.stale {
		into.Watermarks = replica.Watermarks{testNow - 5000, testNow - 5000}
	}
	return err
}

func TestASmallReadIsAnsweredAtOnceOnlyIfEveryCellIsFresh(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) {
			if c.Node == "east-1" {
				c.State = patchyState{c.State, someCells[1], someCells[2]}
			}
		})
		for _, other := range someCells[1:3] {
			res, err := w.nodes[0][1].client.ReadCells(t.Context(), connect.NewRequest(&apiv1.ReadCellsRequest{Cells: hexes([]event.Cell{someCells[0], other})}))
			if err != nil || res.Msg.Cells[1].WatermarkMs != int64(testNow-100) {
				t.Errorf("got %v, %v", res, err)
			}
		}
	})
}

func TestAReplicaFarBehindWaitsForASlowOne(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.nodes[0][1].lag(5000, 5000)
		w.nodes[0][2].frozen.Store(true)
		time.AfterFunc(2*readHedge, func() { w.nodes[0][2].frozen.Store(false) })
		if got := w.nodes[0][1].cell(t, 0); got.Partial {
			t.Errorf("got a lag of %d", int64(testNow)-got.WatermarkMs)
		}
	})
}

func TestACutAloneSendsNoReadToAnotherNode(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.nodes[0][1].lag(100, 60_000)
		if got := w.nodes[0][1].cell(t, 0); !got.Partial || w.nodes[0][2].peerCalls.Load() > 0 {
			t.Errorf("got partial %v, and %d calls", got.Partial, w.nodes[0][2].peerCalls.Load())
		}
	})
}

func TestMinWatermarkWaitsForEitherReplicaButNotForEver(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		time.AfterFunc(300*time.Millisecond, func() { w.nodes[0][2].lag(0, 0) })
		if got := w.nodes[0][1].cell(t, testNow); got.WatermarkMs != int64(testNow) {
			t.Errorf("got %d, want %d", got.WatermarkMs, testNow)
		}
		start := time.Now()
		if got := w.nodes[0][0].cell(t, testNow+1); got.WatermarkMs != int64(testNow) || time.Since(start) < watermarkWait {
			t.Errorf("got %d after %v", got.WatermarkMs, time.Since(start))
		}
	})
}

func TestAFrozenReplicaIsPassedOverUntilItWakes(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		asker, sleeper := w.nodes[0][0], w.nodes[0][1]
		sleeper.lag(7, 7)
		sleeper.frozen.Store(true)
		if got := asker.cell(t, 0); got.WatermarkMs != int64(testNow-100) {
			t.Errorf("got %v", got)
		}
		frozen := asker.peers.Placement(event.East).Members[sleeper.Node]
		if time.Sleep(timing.Beat + time.Millisecond); !frozen.Suspect() {
			t.Error("the hedge raised no doubt, so reads would wait for the frozen node until a call to it timed out")
		}
		sleeper.frozen.Store(false)
		eventually(t, "it is asked again", func() bool { return asker.cell(t, 0).WatermarkMs == int64(testNow-7) })
	})
}

func TestAMultiplierReadWaitsWhileItsLeaseMoves(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.nodes[0][1].frozen.Store(true)
		w.set(func() { w.publisher[0] = -1 })
		time.AfterFunc(1200*time.Millisecond, func() { w.set(func() { w.publisher[0] = 2 }) })
		var readers sync.WaitGroup
		for _, n := range []*node{w.nodes[0][0], w.nodes[0][2], w.nodes[1][0], w.nodes[1][1]} {
			readers.Go(func() {
				if m, err := n.multiplier(testCell); err != nil || m.OwnerNode != "east-2" {
					t.Errorf("at %s: got %v, %v", n.Node, m, err)
				}
			})
		}
		readers.Wait()
	})
}

func TestAStandbyForwardsAMultiplierReadUnlessToldNotTo(t *testing.T) {
	standby := newWorld(t).nodes[0][2]
	for unforwarded, answers := range map[bool]int{true: 0, false: 1} {
		res, err := standby.client.ReadMultipliers(t.Context(),
			connect.NewRequest(&apiv1.ReadMultipliersRequest{Cells: []string{testCell.String()}, Unforwarded: unforwarded}))
		if err != nil || len(res.Msg.Multipliers) != answers || len(res.Msg.Refused) != 1-answers {
			t.Errorf("unforwarded is %t: got %v, %v", unforwarded, res, err)
		}
	}
}

// fadingPrices refuses every multiplier for a while, and then answers no more.
type fadingPrices struct {
	Prices
	end         <-chan struct{}
	first, last atomic.Pointer[time.Time] // of its answers
}

func (s *fadingPrices) Multipliers(cells []event.Cell, answer func(int, board.Publication, error)) {
	oneByOne(s.Multiplier, cells, answer)
}

func (s *fadingPrices) Multiplier(event.Cell) (board.Publication, error) {
	now := time.Now()
	if s.first.CompareAndSwap(nil, &now); now.Sub(*s.first.Load()) > 2*wanHedge {
		<-s.end
	}
	s.last.Store(&now)
	return board.Publication{}, errElsewhere
}

// The hedge that a frozen replica takes up used to be allowed for only at the start of a read.
func TestTheTwinIsTakenForCutOffOnlyAHedgeAndASilenceAfterItsLastWord(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		fading := &fadingPrices{end: t.Context().Done()}
		w := newWorld(t, func(c *Config) {
			if c.Node == "east-1" || c.Node == "east-2" {
				c.Prices = fading
			}
		})
		_, err := w.nodes[1][0].multiplier(testCell)
		if last := fading.last.Load(); reasonOf(err) != refusal.NotOwner || last == nil {
			t.Fatalf("got %v", err)
		} else if silence := time.Since(*last); silence < timing.LinkSilence+wanHedge {
			t.Errorf("it gave up after %v of silence", silence)
		}
	})
}

func TestAManyCellReadNeedNotWaitForItsSlowestCell(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.set(func() { w.publisher[0] = -1 })
		time.AfterFunc(timing.Failover-time.Second, func() { w.set(func() { w.publisher[0] = 1 }) })
		if _, got := w.nodes[0][1].curl(t, "/v1/multipliers:read", `{"cells":["892a100d2c3ffff"],"patience_ms":20}`); got !=
			`{"multipliers":[],"refused":[{"cell":"892a100d2c3ffff","reason":"unavailable","owner_region":"east","product":""}]}` {
			t.Errorf("got %s", got)
		}
	})
}

// agingPrices has a quote for testCell whose watermark is 1.2 s old, and one for other cells only from a second on.
type agingPrices struct {
	Prices
	since time.Time
	once  bool // and after that second, none for testCell
}

func (a agingPrices) Now() event.Millis     { return testNow + millis(a.Uptime()) }
func (a agingPrices) Uptime() time.Duration { return time.Since(a.since) }

func (a agingPrices) Multipliers(cells []event.Cell, answer func(int, board.Publication, error)) {
	oneByOne(a.Multiplier, cells, answer)
}

func (a agingPrices) Multiplier(cell event.Cell) (board.Publication, error) {
	if late := a.Uptime() >= time.Second; cell != testCell && !late || cell == testCell && late && a.once {
		return board.Publication{}, errElsewhere
	}
	return board.Publication{Epoch: 1, Watermark: a.Now() - 1200}, nil
}

func TestWaitingForOneCellMakesNoOtherPartial(t *testing.T) {
	for _, once := range []bool{false, true} {
		inMadeUpTime(t, func(t *testing.T) {
			prices := &agingPrices{since: time.Now(), once: once}
			w := newWorld(t, func(c *Config) { c.Prices, c.Clock = prices, prices })
			res, err := w.nodes[0][1].client.ReadMultipliers(t.Context(), connect.NewRequest(&apiv1.ReadMultipliersRequest{Cells: hexes([]event.Cell{testCell, someCells[0]})}))
			if err != nil || len(res.Msg.Multipliers) != 2 || res.Msg.Multipliers[0].Partial != once || prices.Uptime() > time.Second+2*wanHedge {
				t.Errorf("once=%t: after %v it got %v, %v", once, prices.Uptime(), res, err)
			}
		})
	}
}

func TestAHandoverIsWaitedForAndOneThatSticksIsUnavailable(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.set(func() { w.owns[event.East] = w.owns[event.West] })
		if _, err := w.nodes[0][1].multiplier(testCell); reasonOf(err) != refusal.Unavailable {
			t.Errorf("got %v", err)
		}
		time.AfterFunc(300*time.Millisecond, func() { w.giveAllTo(event.West) })
		if m, err := w.nodes[1][0].multiplier(testCell); err != nil || m.OwnerRegion != "west" {
			t.Errorf("got %v, %v", m, err)
		}
	})
}

func TestACutRefusesOnlyTheTwinsCellsAndOnlyWhileItLasts(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.set(func() {
			w.owns[event.West] = func(c event.Cell) bool { return c != testCell }
			w.owns[event.East] = func(c event.Cell) bool { return c == testCell }
		})
		west := w.nodes[1][1]
		w.cut.Store(true)
		west.lag(5000, 100)
		res, err := west.client.ReadMultipliers(t.Context(), connect.NewRequest(&apiv1.ReadMultipliersRequest{Cells: hexes([]event.Cell{testCell, someCells[0]})}))
		want := &apiv1.Refused{Cell: testCell.String(), Reason: "not_owner", OwnerRegion: "east"}
		if err != nil || len(res.Msg.Multipliers) != 1 || len(res.Msg.Refused) != 1 || !proto.Equal(res.Msg.Refused[0], want) {
			t.Fatalf("got %v, %v", res, err)
		}
		eventually(t, "the cut is known", func() bool { return west.knownCut(t.Context(), []event.Cell{testCell}) })
		if res, body := west.curl(t, "/v1/cells/892a100d2c3ffff/multiplier", ""); res.StatusCode != 503 || res.Header.Get(transport.ReasonHeader) != "not_owner" {
			t.Errorf("got %s %s", res.Status, body)
		}
		w.cut.Store(false)
		west.lag(100, 100)
		if _, err := west.multiplier(testCell); err != nil {
			t.Errorf("refused though no longer partial: %v", err)
		}
	})
}

func TestForwardedMultipliersShareCallsAndNeverGoBack(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.nodes[0][1]
		const readers, rounds = 50, 10
		var all sync.WaitGroup
		for _, cell := range someCells[:readers] {
			all.Go(func() {
				for version := uint64(1); version <= rounds; version++ {
					owner.publish(publication(cell, 1, version, 200))
					if m, err := w.nodes[1][1].multiplier(cell); err != nil || m.Version != version || m.Cell != cell.String() {
						t.Errorf("got %v, %v; want version %d", m, err, version)
					}
				}
			})
		}
		all.Wait()
		if calls := owner.peerCalls.Load(); calls >= readers*rounds {
			t.Errorf("%d reads took %d calls", readers*rounds, calls)
		}
	})
}

// stallingContext stops whoever next asks whether it has ended, as a pause of the process would.
type stallingContext struct {
	context.Context
	stall atomic.Int64
}

func (c *stallingContext) Err() error {
	time.Sleep(time.Duration(c.stall.Swap(0)))
	return c.Context.Err()
}

func TestANodesOwnStallIsNotTheTwinsSilence(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, ctx := newWorld(t), &stallingContext{Context: t.Context()}
		w.cut.Store(true)
		time.AfterFunc(timing.LinkSilence-time.Millisecond, func() { ctx.stall.Store(int64(time.Second)) })
		time.AfterFunc(timing.LinkSilence+time.Second+timing.Poll, func() { w.cut.Store(false) })
		m, err := w.nodes[1][1].getMultiplier(ctx, &apiv1.GetMultiplierRequest{Cell: testCell.String()})
		if err != nil || m.OwnerRegion != "east" || ctx.stall.Load() != 0 {
			t.Errorf("got %v, %v", m, err)
		}
	})
}
