package gateway

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// fakeAreas answers from a world's quotes and steps. The east has every zone but those that the test moves.
type fakeAreas struct {
	*node
	*areaWorld
}

// areaWorld is guarded by the world's lock.
type areaWorld struct {
	zones     zone.Table
	stuck     map[event.Range]bool // nobody holds their leases
	checkedAt event.Millis
	inFlight  uint64 // the step that every survey depends on
	amend     func(*board.Warrant)
}

func newAreaWorld(t *testing.T, options ...func(*Config)) (*world, *areaWorld) {
	a := &areaWorld{zones: zone.Table{zone.AllOf(event.West): 3}, stuck: map[event.Range]bool{}, checkedAt: testNow - 300}
	return newWorld(t, append(options, func(c *Config) { c.Areas = fakeAreas{c.Prices.(*node), a} })...), a
}

func (a fakeAreas) Survey(id event.Range, q *board.Query) (s board.Survey, err error) {
	w := a.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.index != w.publisher[a.Region] || a.stuck[id] {
		return s, errElsewhere
	}
	s = board.Survey{Term: 1, Zones: a.zones, Watermark: a.checkedAt, UnlessStep: a.inFlight}
	price := func(p *board.Publication) board.Price { return board.Price{Cell: p.Cell, Value: p.Value} }
	for cell, p := range w.quotes {
		owner := a.zones.Term(cell.Zone(), w.cluster.Home(cell.Zone())).Owner()
		if q.Limit > 0 && w.cluster.RangeOf(cell) == id && q.Area.Contains(cell) && cell > q.After && p.Value > q.Above && owner == a.Region {
			s.Publications = append(s.Publications, p)
		}
	}
	slices.SortFunc(s.Publications, func(p, r board.Publication) int { return q.Compare(price(&p), price(&r)) })
	if len(s.Publications) > q.Limit {
		s.Publications = s.Publications[:q.Limit]
		s.Last = price(&s.Publications[q.Limit-1])
	}
	return s, nil
}

// replay returns a range's Board, and how far that is in the log.
func (a fakeAreas) replay(id event.Range) (b *board.Board, read event.Millis) {
	b = board.New(&a.world.cluster)
	for _, logged := range a.world.steps {
		var step board.Step
		if event.Range(logged.Range) == id && step.Parse(logged) == nil {
			b.Apply(&step)
		}
	}
	return b, a.world.closed
}

func (a fakeAreas) Progress(id event.Range) (p board.Progress, err error) {
	a.world.set(func() {
		if b, _ := a.replay(id); a.index != a.world.publisher[a.Region] || a.stuck[id] {
			p.Zones, err = b.Zones(), errElsewhere
		} else {
			p = board.Progress{Zones: b.Zones(), Commit: b.Commit(a.Region), Watermark: a.checkedAt}
		}
	})
	return p, err
}

// Warrant is for every step, unless the test has amended it.
func (a fakeAreas) Warrant(id event.Range) (w board.Warrant, err error) {
	a.world.set(func() {
		w = board.Warrant{Node: a.Node, Until: testNow + 1000}
		if a.index != a.world.publisher[a.Region] || a.stuck[id] {
			err = errElsewhere
		} else if a.amend != nil {
			a.amend(&w)
		}
	})
	return w, err
}

func (a fakeAreas) Excerpt(id event.Range, area *event.Area, product event.Product, _ feed.Position) (x *board.Excerpt, _ error) {
	a.world.set(func() {
		b, read := a.replay(id)
		x = b.Excerpt(area, product, read)
	})
	return x, nil
}

func (n *node) readArea(t *testing.T, req *apiv1.ReadAreaRequest) *apiv1.ReadAreaResponse {
	t.Helper()
	res, err := n.client.ReadArea(t.Context(), connect.NewRequest(req))
	if err != nil {
		t.Fatal(err)
	}
	return res.Msg
}

// Two thirds of the cells are in one range, far more than its share of a page or of the top.
func TestAnAreaIsWholeHoweverItsCellsAreSpread(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		want := map[string]float64{}
		for i, cell := range cellsAround(70_000) {
			if crowded := w.cluster.RangeOf(cell) == 3; crowded || i < 5000 {
				value := 10 * rule.Hundredths(11+i%20)
				if crowded {
					value += 200
				}
				w.quotes[cell], want[cell.String()] = publication(cell, 1, 1, value), value.Float()
			}
		}
		n, got, pages := w.nodes[1][0], map[string]float64{}, 0
		for after := ""; pages == 0 || after != ""; pages++ {
			page := n.readArea(t, &apiv1.ReadAreaRequest{After: after})
			for i, m := range page.Multipliers {
				if got[m.Cell] != 0 || i > 0 && m.Multiplier > page.Multipliers[i-1].Multiplier {
					t.Fatalf("%v is repeated, or out of order", m)
				}
				got[m.Cell] = m.Multiplier
			}
			if after = page.Next; after != "" && len(page.Multipliers) != maxAreaCells || page.Partial || page.WatermarkMs != int64(testNow-300) {
				t.Fatalf("a page has %d cells, and the watermark %d", len(page.Multipliers), page.WatermarkMs)
			}
		}
		if pages != 2 || !maps.Equal(got, want) {
			t.Errorf("%d pages have %d cells, want %d", pages, len(got), len(want))
		}
		top := n.readArea(t, &apiv1.ReadAreaRequest{Area: []string{testCell.Zone().String()}, Top: 200})
		if len(top.Multipliers) != 200 || top.Multipliers[199].Multiplier != 5 || top.Next != "" {
			t.Errorf("the top has %d cells, down to %v", len(top.Multipliers), top.Multipliers[len(top.Multipliers)-1])
		}
		if above := n.readArea(t, &apiv1.ReadAreaRequest{Above: new(4.9)}).Multipliers; len(above) == 0 || above[len(above)-1].Multiplier != 5 {
			t.Errorf("%d cells are above 4.9", len(above))
		}
		if held := n.Admission.Memory.Used(); held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestAnAreaSaysWhatItLacks(t *testing.T) {
	const westCell event.Cell = 0x8928308280fffff
	both := []string{testCell.Zone().String(), westCell.Zone().String()}
	for name, test := range map[string]struct {
		breaks  func(*world, *areaWorld)
		area    []string
		listed  int
		refused string
	}{
		"nothing": {func(*world, *areaWorld) {}, both, 2, ""},
		"a cut":   {func(w *world, _ *areaWorld) { w.cut.Store(true) }, both, 1, "832830fffffffff not_owner west"},
		"a range without a holder, though it has no surge": {func(w *world, a *areaWorld) {
			a.stuck[(w.cluster.RangeOf(testCell)+1)%event.Range(w.cluster.Ranges)] = true
		}, both[:1], 1, "832a10fffffffff unavailable east"},
		"a holder that the log doesn't confirm": {func(w *world, _ *areaWorld) {
			w.nodes[0][1].Confirm = eachLog(func(c *logQuestion) { c.Done(nil) })
		}, both, 1, "832a10fffffffff unavailable east"},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w, a := newAreaWorld(t)
				a.zones = a.zones.Merge(zone.Table{westCell.Zone(): 4})
				w.quotes[testCell], w.quotes[westCell] = publication(testCell, 1, 1, 200), publication(westCell, 1, 1, 200)
				test.breaks(w, a)
				res := w.nodes[0][0].readArea(t, &apiv1.ReadAreaRequest{Area: test.area})
				var refused []string
				for _, r := range res.Refused {
					refused = append(refused, fmt.Sprint(r.Cell, " ", r.Reason, " ", r.OwnerRegion))
				}
				if len(res.Multipliers) != test.listed || strings.Join(refused, ",") != test.refused || res.Partial != (test.refused != "") {
					t.Errorf("got %v", res)
				}
			})
		})
	}
}

func TestTheWorldInACutHasFewRefusals(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		a.zones = nil
		w.cut.Store(true)
		if res := w.nodes[0][0].readArea(t, new(apiv1.ReadAreaRequest)); len(res.Refused) != 122 || !res.Partial {
			t.Errorf("got %d refusals", len(res.Refused))
		}
	})
}

func TestAParentsRefusalNamesItsZones(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		a.zones = nil
		w.cut.Store(true)
		want := map[string]event.ZoneSet{}
		for z := range w.nodes[0][0].everywhere.Zones {
			if set := want[z.Parent(0).String()]; w.cluster.Home(z) == event.West {
				set.Add(z)
				want[z.Parent(0).String()] = set
			}
		}
		for _, r := range w.nodes[0][0].readArea(t, new(apiv1.ReadAreaRequest)).Refused {
			if set := want[r.Cell]; slices.Equal(r.Zones, set[:]) {
				delete(want, r.Cell)
			}
		}
		if len(want) > 0 {
			t.Errorf("%d parents lack their zones", len(want))
		}
	})
}

func TestBadQuestionsAboutAreasAreRefused(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		for path, want := range map[string]string{
			"/v1/multipliers?area=":                      "area: ",
			"/v1/multipliers?area=40,-73,5mi":            "area: the radius",
			"/v1/multipliers?above=0.5":                  "above: ",
			"/v1/multipliers?above=NaN":                  "above: ",
			"/v1/multipliers?top=10001":                  "top: ",
			"/v1/multipliers?top=-1":                     "top: ",
			"/v1/multipliers?top=1&after=1":              "after: ",
			"/v1/multipliers?after=1":                    "after: ",
			"/v1/multipliers?product=xl":                 "product: ",
			"/v1/multipliers?radius=5":                   "radius: unknown",
			"/v1/multipliers:watch?area=91,0,1km":        "area: the latitude",
			"/v1/multipliers:watch?area=1,1&zone=1,1":    "zone: give either",
			"/v1/multipliers:mirror?area=0,0,1m&area=no": "area[1]: ",
			"/v1/cells/0,181/multiplier":                 "cell: the longitude",
		} {
			if res, body := w.nodes[0][0].curl(t, path, ""); res.StatusCode != http.StatusBadRequest || !strings.Contains(body, `"message":"`+want) {
				t.Errorf("%s: got %s %s", path, res.Status, body)
			}
		}
	})
}

// followed opens a watch with a snapshot, and returns a function that takes its next line, or nil at its end.
func (n *node) followed(ctx context.Context, t *testing.T, area string) func() *apiv1.Multiplier {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/multipliers:watch?snapshot=true&area="+area, nil)
	res, err := n.world.browser.Do(req)
	if err != nil || res.StatusCode != http.StatusOK {
		t.Fatal(res, err)
	}
	lines := bufio.NewScanner(res.Body)
	return func() *apiv1.Multiplier {
		m := new(apiv1.Multiplier)
		if !lines.Scan() || protojson.Unmarshal(lines.Bytes(), m) != nil {
			return nil
		}
		return m
	}
}

// eastsPublication is one under the first term of testCell's zone.
func (w *world) eastsPublication(cell event.Cell, version uint64, value rule.Hundredths) board.Publication {
	w.cluster.ZoneHomes = map[event.Cell]event.Region{testCell.Zone(): event.East}
	return publication(cell, lease.EpochOf(1, 1), version, value)
}

// A cell publishes all the while, so each stream begins at another moment between the tails' polls and the snapshot.
func TestASnapshotLeavesNoGap(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, _ := newAreaWorld(t)
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		price, outside := w.eastsPublication(testCell, 1, 200), w.eastsPublication(cellsAround(1)[0], 1, 200)
		w.nodes[0][1].publish(price, outside)
		go func() {
			for sleep(ctx, 70*time.Millisecond) {
				price.Version++
				outside.Version++
				w.nodes[0][1].publish(price, outside)
			}
		}()
		for range 5 {
			next := w.nodes[1][0].followed(ctx, t, testCell.Parent(8).String())
			last := next()
			if done := next(); last.Cell != testCell.String() || last.WatermarkMs != int64(testNow-300) || !done.GetSnapshotDone() {
				t.Fatalf("it begins with %v and %v", last, done)
			}
			for end := last.Version + 20; last.Version < end; {
				if m := next(); m.Cell != "" && (m.Cell != last.Cell || m.Version != last.Version+1) {
					t.Fatalf("got %v after %v", m, last)
				} else if m.Cell != "" {
					last = m
				}
			}
		}
	})
}

func TestAStreamsWatermarkWaitsForEveryRangesHolder(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		next := w.nodes[0][0].followed(ctx, t, testCell.Zone().String())
		inASecond := func() (watermark int64) {
			for start, last := time.Now(), time.Now(); time.Since(start) < time.Second; last = time.Now() {
				if watermark = next().WatermarkMs; time.Since(last) > 500*time.Millisecond {
					t.Errorf("it was silent for %v", time.Since(last))
				}
			}
			return watermark
		}
		before := inASecond()
		w.set(func() { a.stuck[5], a.checkedAt = true, testNow })
		held := inASecond()
		w.set(func() { a.stuck[5] = false })
		if after := inASecond(); before != int64(testNow-300) || held != before || after != int64(testNow) {
			t.Errorf("its watermarks were %d, %d and %d", before, held, after)
		}
	})
}

func TestAnOverloadedTwinsSilenceIsNotTakenForACut(t *testing.T) {
	for path, body := range map[string]string{
		"/v1/multipliers:read":                             `{"cells":["` + testCell.String() + `"]}`,
		"/v1/multipliers?area=" + testCell.Zone().String(): "",
	} {
		inMadeUpTime(t, func(t *testing.T) {
			w, _ := newAreaWorld(t)
			n := w.nodes[1][0]
			n.peers.Overload.Note()
			w.cut.Store(true)
			if _, got := n.curl(t, path, body); !strings.Contains(got, `"overloaded"`) {
				t.Errorf("%s gives %.300s", path, got)
			}
			time.Sleep(timing.Fresh) // for the calls that nobody waits for
		})
	}
}

// One holder's first report comes after the snapshot has been taken.
func TestAStreamOfAQuietAreaDoesNotBeginPartial(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		w.each(func(n *node) { n.watermarks = replica.Watermarks{testNow, testNow} })
		id := w.cluster.RangeOf(testCell)
		w.set(func() { a.stuck[id] = true })
		time.AfterFunc(timing.Heartbeat, func() { w.set(func() { a.stuck[id] = false }) })
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		next := w.nodes[0][0].followed(ctx, t, testCell.Zone().String())
		if done, first := next(), next(); !done.GetSnapshotDone() || first.Partial {
			t.Errorf("it begins with %v and %v", done, first)
		}
	})
}

func TestAStreamWithASnapshotEndsWhereItWouldHaveAGap(t *testing.T) {
	claim := func(w *world, term zone.Term, restated ...board.Dated) {
		step := board.Step{Node: "west-1", Claim: zone.Table{testCell.Zone(): term}, Restated: restated}
		w.set(func() {
			w.closed++
			w.steps = append(w.steps, &leasepb.Step{Range: uint32(w.cluster.RangeOf(testCell)), Term: 1, Region: uint32(event.West), CommitMs: int64(w.closed), Body: step.Body()})
		})
	}
	for name, test := range map[string]struct {
		happens func(*world)
		ends    bool
	}{
		"a handover": {func(w *world) { claim(w, 2, board.Dated{Quote: publication(testCell, 1, 1, 200).Quote, ZoneTerm: 2}) }, false},
		"a takeover": {func(w *world) { claim(w, 100) }, true},
		"a trim":     {func(w *world) { w.set(func() { w.closed, w.trimmed = w.closed+1000, w.closed+1000 }) }, true},
		"a client that falls behind": {func(w *world) {
			for version := range uint64(20) {
				for _, cell := range cellsAround(100) {
					w.nodes[0][1].publish(publication(cell, lease.EpochOf(1, 1), 1+version, 200))
				}
				time.Sleep(time.Second)
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				w, _ := newAreaWorld(t, func(c *Config) { c.MaxBytesInFlight = 1 << 20 })
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				n := w.nodes[0][0]
				w.nodes[0][1].publish(w.eastsPublication(testCell, 1, 200))
				next := n.followed(ctx, t, testCell.Zone().String())
				test.happens(w)
				ended := false
				for start := time.Now(); !ended && time.Since(start) < 3*time.Second; {
					ended = next() == nil
				}
				if ended != test.ends {
					t.Errorf("ended is %v", ended)
				}
				hangUp()
				eventually(t, "everything is let go", func() bool { return n.watches.Subscribers()+n.watches.HeldBytes()+n.Admission.Memory.Used() == 0 })
			})
		})
	}
}

// No holder answers, so the watermark can come only from the steps.
func TestOnlyAWholeStepRaisesAStreamsWatermark(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t)
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		id := w.cluster.RangeOf(testCell)
		w.eastsPublication(testCell, 1, 200)
		a.stuck[id] = true
		commit := func(step board.Step) {
			w.set(func() {
				w.closed++
				w.steps = append(w.steps, &leasepb.Step{Range: uint32(id), Term: 1, CommitMs: int64(w.closed), Body: step.Body()})
			})
		}
		commit(board.Step{Watermark: 1000, Whole: true})
		next := w.nodes[0][0].followed(ctx, t, testCell.String())
		var told []int64
		for _, step := range []board.Step{{Watermark: 2000}, {Watermark: 3000, Whole: true}} {
			commit(step)
			next()
			next()
			told = append(told, next().WatermarkMs)
		}
		if !slices.Equal(told, []int64{1000, 3000}) {
			t.Errorf("it told %v", told)
		}
	})
}

// A quorum read says nothing of steps, so it can't confirm such a survey.
func TestASurveyWithAStepInFlightAsksTheLeader(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w, a := newAreaWorld(t, confirmingBy(func(q *logQuestion) {
			if q.Steps {
				q.Done(lease.Unasked)
			} else {
				q.Done(lease.Unasked.Renewed(0))
			}
		}))
		a.inFlight = 3
		w.quotes[testCell] = publication(testCell, 1, 1, 200)
		if res := w.nodes[0][0].readArea(t, new(apiv1.ReadAreaRequest)); len(res.Multipliers) != 1 || len(res.Refused) > 0 {
			t.Errorf("got %v", res)
		}
	})
}
