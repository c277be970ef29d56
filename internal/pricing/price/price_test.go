package price

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func TestNext(t *testing.T) {
	policy := Default()
	for _, c := range []struct {
		previous       Tenths
		demand, supply uint64
		value, target  Tenths
	}{
		{10, 0, 0, 10, 10},
		{10, 2, 0, 10, 10}, // rounded down
		{10, 3, 0, 11, 11},
		{12, 54, 30, 14, 14},
		{10, 1 << 40, 0, 15, 50},
		{48, 1000, 0, 50, 50},
		{50, 0, 1000, 45, 10},
	} {
		if value, target := policy.Next(c.previous, c.demand, c.supply); value != c.value || target != c.target {
			t.Errorf("%+v: got %d, toward %d", c, value, target)
		}
	}
}

func TestValidate(t *testing.T) {
	if err := Default().Validate(); err != nil {
		t.Error(err)
	}
	for _, spoil := range []func(*Policy){
		func(p *Policy) { p.Weights = [3]uint64{} },
		func(p *Policy) { p.Weights[1] = 1 << 40 },
		func(p *Policy) { p.Cushion = 0 },
		func(p *Policy) { p.Min = 11 },
		func(p *Policy) { p.Max = 9 },
		func(p *Policy) { p.MaxStep = 0 },
	} {
		policy := Default()
		if spoil(&policy); policy.Validate() == nil {
			t.Errorf("accepted %+v", policy)
		}
	}
}

type memoryDisk map[window.PieceID][]byte

func (d memoryDisk) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(d[id]) }

func (d memoryDisk) save(t *testing.T, r *window.Range) {
	cut := r.Cut()
	if _, err := cut.Encode(func(data []byte) (window.PieceID, error) {
		sum := sha256.Sum256(data)
		d[window.PieceID(sum[:16])] = bytes.Clone(data)
		return window.PieceID(sum[:16]), nil
	}); err != nil {
		t.Fatal(err)
	}
	r.Saved(cut)
}

func newRange(t *testing.T, disk memoryDisk) *window.Range {
	r, err := window.Load(nil, disk, 900, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

// weighed recounts demand or supply as the README defines it.
func weighed(events []event.Event, kind event.Kind, now event.Second) (sum uint64) {
	for w, length := range window.Lengths {
		actors := map[uint64]bool{}
		for _, e := range events {
			if age := now - e.Time.Second(); e.Kind == kind && 0 <= age && age < length {
				actors[e.Actor] = true
			}
		}
		sum += uint64((3 - w) * len(actors))
	}
	return sum
}

const start event.Second = 1_798_761_600

// Cells get rare bursts, so they surge, decay in silence, are forgotten, and
// pass their slots to others.
func TestBoardFollowsTheRuleEverySecond(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), memoryDisk{}
	r := newRange(t, disk)
	board := NewBoard(Default(), r, start.Millis())
	var events [8][]event.Event
	var last [len(events)]Quote
	forgot := false
	for now := start; now < start+15_000; now++ {
		r.Advance(now, now)
		if cell := random.IntN(2500); cell < len(events) {
			events[cell] = append(events[cell], burst(random, r, event.Cell(cell), now)...)
		}
		published := map[event.Cell]Quote{}
		board.Step(now.Millis(), func(q Quote) { published[q.Cell] = q })
		for cell := range event.Cell(len(events)) {
			demand, supply := weighed(events[cell], event.RideRequest, now), weighed(events[cell], event.DriverAvailable, now)
			previous := max(10, int(last[cell].Value))
			target := min(max(int(10*(demand+30)/(supply+30)), 10), 50)
			value := min(max(target, previous-5), previous+5)
			got := board.Quote(cell)
			want := Quote{cell, Tenths(value), Tenths(previous), demand, supply, got.Version, now.Millis()}
			q, ok := published[cell]
			if ok != (value != previous) || ok && (q != want || got != want || q.Version <= last[cell].Version) ||
				got.Value != want.Value || !ok && now > start && got != last[cell] {
				t.Fatalf("second %d: after %+v\npublished %+v\nquoted %+v\nwant %+v", now-start, last[cell], q, got, want)
			}
			last[cell] = got
		}
		if now%15 == 0 {
			disk.save(t, r)
		}
		forgot = forgot || len(board.idle) > 0
	}
	if !forgot {
		t.Error("no cell was ever forgotten")
	}
}

// The other range gets each burst up to 20 s late, so it adopts quotes of cells that it has never
// seen or has forgotten, and saves them. Whenever it has caught up, its own steps must be the same.
func TestABoardGoesOnFromTheQuotesThatItHasAdopted(t *testing.T) {
	random, disks := rand.New(rand.NewPCG(3, 4)), [2]memoryDisk{{}, {}}
	first, second := newRange(t, disks[0]), newRange(t, disks[1])
	publisher, deputy := NewBoard(Default(), first, start.Millis()), EmptyBoard(Default(), second)
	const cells = 8
	var owed []event.Event
	for now := start; now < start+30_000; now++ {
		first.Advance(now, now)
		second.Advance(now, now)
		if cell := random.IntN(2500); cell < cells {
			owed = append(owed, burst(random, first, event.Cell(cell), now)...)
		}
		if now%20 == 0 {
			second.Apply(owed)
			owed = nil
		}
		if len(owed) == 0 && random.IntN(5) == 0 {
			publisher.Step(now.Millis(), func(Quote) {})
			deputy.Step(now.Millis(), func(Quote) {})
		} else {
			publisher.Step(now.Millis(), func(q Quote) { deputy.Adopt(now.Millis(), q) })
		}
		if now%700 == 0 {
			deputy = EmptyBoard(Default(), second)
			for _, q := range publisher.All() {
				deputy.Adopt(now.Millis(), q)
			}
		}
		if now%7 == 0 {
			disks[0].save(t, first)
			disks[1].save(t, second)
		}
		for cell := range event.Cell(cells) {
			if want, got := publisher.Quote(cell), deputy.Quote(cell); got != want {
				t.Fatalf("second %d: %+v, not %+v", now-start, got, want)
			}
		}
	}
	second.Apply(owed)
	want, err := first.Scan(0, cells)()
	if got, err2 := second.Scan(0, cells)(); err != nil || err2 != nil || !slices.Equal(got, want) || len(deputy.idle) == 0 {
		t.Errorf("totals %v, %v, not %v, %v; %d cells are idle", got, err2, want, err, len(deputy.idle))
	}
}

func burst(random *rand.Rand, r *window.Range, cell event.Cell, now event.Second) []event.Event {
	events := make([]event.Event, random.IntN(40))
	for i := range events {
		events[i] = event.Event{Time: (now + 3 - event.Second(random.IntN(20))).Millis(), Cell: cell,
			Actor: random.Uint64N(50), Kind: []event.Kind{event.RideRequest, event.DriverAvailable}[random.IntN(8)/7]}
	}
	r.Apply(events)
	return events
}

func TestNewBoardStartsAtTheTarget(t *testing.T) {
	r := newRange(t, nil)
	r.Advance(start, start)
	for actor := range uint64(100) {
		r.Apply([]event.Event{{Time: start.Millis(), Cell: 1, Actor: actor, Kind: event.RideRequest}, {Time: start.Millis(), Cell: 2}})
	}
	NewBoard(Default(), r, start.Millis()) // the second one must not depend on the first
	board := NewBoard(Default(), r, start.Millis())
	want := Quote{Cell: 1, Value: 50, Previous: 50, Demand: 600, Version: 1, Published: start.Millis()}
	var recent []Quote
	board.Recent(func(q Quote) { recent = append(recent, q) })
	if board.Quote(1) != want || len(recent) != 1 || recent[0] != want {
		t.Errorf("quoted %+v, recent %+v", board.Quote(1), recent)
	}
	if got := board.Quote(3); got != (Quote{Cell: 3, Value: 10, Previous: 10}) {
		t.Errorf("an unknown cell is quoted %+v", got)
	}
}
