package board

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	stadium event.Cell   = 0x892a100d2c3ffff
	noon    event.Millis = 1_800_000_000_000
)

var cluster = &settings.Cluster{ZoneHomes: map[event.Cell]event.Region{stadium.Zone(): event.East}}

func termsOf(step, ceiling rule.Hundredths) rule.Terms {
	return rule.Terms{Rule: &rule.Rule{Max: 500, Step: step, Tick: rule.Tenth}, Ceiling: ceiling}
}

func TestBorrowedTargetsStandOnlyUntilTheRangeHasAnnouncedItsOwn(t *testing.T) {
	b := New(cluster)
	oneRange := event.Partitioner{Ranges: 1}
	mean := func() rule.Mean { return b.Rings.Around(stadium, b.Rings.Of(stadium), oneRange) }
	b.Rings.Set(stadium, 1, 200)
	b.Rings.Complete(0, 1, 5)
	own := mean()
	if b.Rings.Borrow(0, oneRange, 5) != nil {
		t.Fatal("it borrows what it has")
	}
	b.Rings.Borrow(0, oneRange, 7).Set(stadium, 2, 500)
	b.Rings.Borrow(0, oneRange, 7).Set(stadium, 3, 400) // replaces the last summary
	saved := b.Snapshot()()
	b = New(cluster)
	if err := b.Restore(saved); err != nil {
		t.Fatal(err)
	}
	b.Rings.Complete(0, 1, 6)
	if want := rule.MeanOf(5*rule.Par+400, 6); mean() != want || b.Rings.CompleteForAll() != 7 || b.Rings.CompleteFor(0) != 6 {
		t.Fatalf("the mean is %v, not %v, of %+v", mean(), want, b.Rings)
	}
	if b.Rings.Complete(0, 1, 7); mean() != own || b.Rings.borrowed != nil {
		t.Fatalf("the mean is %v, not %v, of %+v", mean(), own, b.Rings)
	}
}

func TestAClimbSpreadsEachSecondsStepOverItsTicks(t *testing.T) {
	for step, want := range map[rule.Hundredths][]rule.Hundredths{
		50:  {120, 130, 140, 150, 170, 180, 190, 200},
		20:  {110, 120, 120, 120, 130, 140, 140, 140},
		200: {150, 200, 250, 300, 350, 400, 450, 500},
	} {
		q, got := New(cluster).Quote(stadium), []rule.Hundredths(nil)
		for tick := range event.Millis(len(want)) {
			if next, moved := q.Toward(500, termsOf(step, 500), noon+tick*Tick); moved {
				q = next
			}
			got = append(got, q.Value)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with a step of %v: %v", step, got)
		}
	}
}

// Each owner may add a tick to a date that is ahead.
func TestAMovingPriceWaitsForItsDateButADropDoesNot(t *testing.T) {
	q := New(cluster).Quote(stadium)
	q, _ = q.Toward(500, termsOf(50, 500), noon+Tick)
	if next, moved := q.Toward(500, termsOf(50, 500), noon); moved {
		t.Errorf("it went on to %+v", next)
	}
	if next, _ := q.Toward(110, termsOf(50, 110), noon); next.Value != 110 {
		t.Errorf("a cap gave %+v", next)
	}
}

func TestTheOtherRegionsRingsAreKeptUntilTheseAreComplete(t *testing.T) {
	b := New(cluster)
	_, ring := b.Rings.Set(stadium, 1, 400)
	b.Rings.Complete(0, 1, 7)
	for _, region := range []event.Region{event.West, event.West, event.East} { // a rebuild, a restart, and a rebuild back
		saved := b.Snapshot()()
		if b = New(cluster); b.Restore(saved) != nil {
			t.Fatal("it can't be restored")
		}
		if b.Rings.KeepFor(region); b.Rings.Len() != 0 || b.Rings.Inherited(stadium, 7, event.Partitioner{Ranges: 1}) != ring.Neighbours(stadium) || b.Rings.Inherited(stadium, 8, event.Partitioner{Ranges: 1}) != rule.Unheard {
			t.Fatalf("the %v has %+v", region, b.Rings)
		}
	}
	if b.Rings.Complete(0, 1, 7); b.Rings.Inherited(stadium, 7, event.Partitioner{Ranges: 1}) != rule.Unheard {
		t.Error("they were kept on")
	}
}

// The clock jumps about, as it does from one owner to the next, and each quote goes through its stored form.
func TestNoSecondHoldsMoreThanAStep(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		step, now := rule.Hundredths(1+random.IntN(120)), noon
		q, published := New(cluster).Quote(stadium), []Quote(nil)
		for range 200 {
			now += event.Millis(random.IntN(700) - 200)
			if next, moved := q.Toward(rule.Hundredths(100+random.IntN(401)), termsOf(step, 500), now); moved {
				q = logged(t, &Step{Published: []Dated{{Quote: next}}}).Published[0].Quote
				published = append(published, q)
			}
		}
		for i, last := range published {
			moved, count := rule.Hundredths(0), 0
			for _, q := range published[:i+1] {
				if last.Published-q.Published < 1000 {
					moved, count = moved+distance(q.Value, q.Previous), count+1
				}
			}
			if moved > step || count > 4 || i > 0 && (last.Previous != published[i-1].Value || last.Published <= published[i-1].Published) {
				t.Fatalf("seed %d, with a step of %v: %+v", seed, step, published[max(i-4, 0):i+1])
			}
		}
	}
}

func TestAPriceThatWasDatedByAClockFarAheadStillMoves(t *testing.T) {
	q := Quote{numbers: numbers{Value: 110, Previous: 100, Published: noon + 3_600_000}}
	if next, moved := q.Toward(500, termsOf(10, 500), noon); !moved || next.Published-q.Published < 1000 {
		t.Errorf("got %+v", next)
	}
}

func TestACeilingActsAtOnce(t *testing.T) {
	q := Quote{numbers: numbers{Value: 500, Previous: 450, Published: noon}}
	if next, _ := q.Toward(150, termsOf(50, 150), noon); next.Value != 150 {
		t.Errorf("got %+v", next)
	}
}

// logged returns a step as a reader of the log gets it.
func logged(t *testing.T, s *Step) *Step {
	read := new(Step)
	if err := read.Parse(&leasepb.Step{Region: uint32(s.Region), CommitMs: int64(s.Commit), Body: s.Body()}); err != nil {
		t.Fatal(err)
	}
	return read
}

func dated(n int, term zone.Term, version uint64, value rule.Hundredths) Dated {
	return Dated{Quote{numbers{Cell: stadium + event.Cell(n)<<18, Version: version, Value: value, Previous: 110, Published: noon}, Basis{Policy: version % 2, Label: []string{"", "control"}[n%2]}}, term,
		rule.Receipt(strings.Repeat("r", int(value)%4*5))}
}

func contents(b *Board) map[event.Cell]Quote {
	all := map[event.Cell]Quote{}
	for q := range b.All {
		all[q.Cell] = b.Quote(q.Cell)
	}
	return all
}

// The west takes over having seen only the east's first step.
func TestBoardsAgreeHoweverTheRegionsStepsInterleave(t *testing.T) {
	east := []*Step{
		{Published: []Dated{dated(0, 1, 1, 120)}},
		{Published: []Dated{dated(0, 1, 2, 130), dated(1, 1, 1, 120)}},
		{Published: []Dated{dated(2, 1, 1, 120)}}}
	west := []*Step{
		{Region: event.West, Claim: zone.Table{zone.AllOf(event.East): 4}, Restated: []Dated{dated(0, 4, 1, 120)}},
		{Region: event.West, Published: []Dated{dated(2, 4, 1, 110)}}}
	want := map[event.Cell]Quote{stadium: west[0].Restated[0].Quote, stadium + 2<<18: west[1].Published[0].Quote}
	wantInAnyOrder(t, east, west, want)
}

// The zone has moved to the west. The east renews its own terms twice, and at last takes over.
func TestAClaimOnAllOfAHomeSparesTheStepsOfAZoneThatHasMoved(t *testing.T) {
	all := zone.AllOf(event.East)
	east := []*Step{
		{Published: []Dated{dated(0, 1, 1, 120)}},
		{Claim: zone.Table{all: 35, stadium.Zone(): 36}},
		{Claim: zone.Table{all: 69, stadium.Zone(): 70}}}
	west := []*Step{
		{Region: event.West, Claim: zone.Table{stadium.Zone(): 2}, Restated: []Dated{dated(0, 2, 1, 120)}},
		{Region: event.West, Published: []Dated{dated(0, 2, 2, 130)}}}
	wantInAnyOrder(t, east, west, map[event.Cell]Quote{stadium: west[1].Published[0].Quote})
	takeover := &Step{Claim: zone.Table{all: 87}, Restated: []Dated{dated(0, 87, 1, 120)}}
	wantInAnyOrder(t, append(east, takeover), west, map[event.Cell]Quote{stadium: takeover.Restated[0].Quote})
}

func wantInAnyOrder(t *testing.T, east, west []*Step, want map[event.Cell]Quote) {
	t.Helper()
	for seed := range uint64(50) {
		b, random, logs := New(cluster), rand.New(rand.NewPCG(seed, 0)), [][]*Step{east, west}
		for len(logs[0])+len(logs[1]) > 0 {
			if r := random.IntN(2); len(logs[r]) > 0 {
				b.Apply(logged(t, logs[r][0]))
				logs[r] = logs[r][1:]
			}
			var err error
			if b, err = reloaded(b); err != nil {
				t.Fatal(err)
			}
		}
		if got := contents(b); !maps.Equal(got, want) {
			t.Fatalf("seed %d: %+v", seed, got)
		}
	}
}

func TestAForgottenCellsVersionDoesNotFall(t *testing.T) {
	b := New(cluster)
	b.Apply(&Step{Published: []Dated{dated(0, 1, 7, rule.Par), dated(1, 1, 9, 150), dated(2, 1, 3, rule.Par)}})
	if b.Forget(noon); b.Len() != 3 {
		t.Fatal("it forgot a recent quote")
	}
	b.Forget(noon + 1)
	if q := b.Quote(stadium); q.Version <= 7 || q.Published != 0 || b.Len() != 1 || b.Quote(stadium+1<<18).Value != 150 {
		t.Fatalf("got %+v, of %+v", q, contents(b))
	}
}

// FuzzStep applies any bytes that parse. The Board must then come back whole from a checkpoint.
func TestOnlyABareClaimIsQuoteless(t *testing.T) {
	one := []Dated{dated(0, 1, 1, 120)}
	for i, s := range []Step{{Afresh: true}, {Published: one}, {Restated: one}, {Carried: one}, {Reaffirmed: one}} {
		if got := Quoteless(&leasepb.Step{Body: s.Body()}); got != (i == 0) {
			t.Errorf("%+v is quoteless: %v", s, got)
		}
	}
}

func FuzzStep(f *testing.F) {
	f.Add((&Step{Published: []Dated{dated(0, 1, 1, 120), dated(5, 3, 2, 500)}, Claim: zone.Table{1: 3}, Restated: []Dated{dated(1, 3, 1, 120)}}).Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		s, b := new(Step), New(cluster)
		if s.Parse(&leasepb.Step{Body: body}) != nil {
			return
		}
		b.Apply(s)
		if again, err := reloaded(b); err != nil || again.Len() != b.Len() {
			t.Fatalf("%d quotes were saved: %v", b.Len(), err)
		}
	})
}

func TestReceiptsAndRingsSurviveAnyUseAndACheckpoint(t *testing.T) {
	b, random := New(cluster), rand.New(rand.NewPCG(1, 2))
	receipts := map[event.Cell]rule.Receipt{}
	for i := range 5000 {
		q := dated(random.IntN(50), 1, 1, rule.Par+rule.Hundredths(random.IntN(8)))
		b.Apply(logged(t, &Step{Published: []Dated{q}}))
		receipts[q.Cell] = q.Receipt
		b.Rings.Set(q.Cell, grid.Side(random.IntN(7)), rule.Par+rule.Hundredths(random.IntN(2)*random.IntN(99_900)))
		if i%100 == 0 {
			b.Forget(noon)
			b.Rings.Complete(0, 1, 1)
			b.Rings.Age()
			saved, err := reloaded(b)
			if err != nil || !slices.Equal(saved.Rings.entries, b.Rings.entries) {
				t.Fatalf("%v: %v became %v", err, b.Rings, saved.Rings)
			}
			b = saved
		}
		for cell, want := range receipts {
			if got := b.Receipt(cell); got != want {
				t.Fatalf("%v has %q, not %q", cell, got, want)
			}
		}
	}
}

func TestAnAnnouncementThatIsNotRepeatedLapses(t *testing.T) {
	var rings Rings
	rings.Set(stadium, 1, 400)
	for age, want := range []float64{2, 2, 1.5, 1.5} {
		rings.Set(stadium, 2, 400)
		for range 5 { // while the other range is silent
			rings.Complete(0, 2, 1)
			rings.Age()
		}
		rings.Complete(1, 2, 1)
		stirred, ring := rings.Age(), rings.Of(stadium)
		if got := ring.Neighbours(stadium).Float(); got != want || len(stirred) > 0 != (age == 2) {
			t.Fatalf("at age %d the mean is %v, and %v are stirred", age+1, got, stirred)
		}
	}
	rings.Set(stadium, 2, rule.Par)
	if rings.Age(); rings.Len() != 0 {
		t.Fatal("a ring at par takes memory")
	}
}

func reloaded(b *Board) (*Board, error) {
	again := New(b.cluster)
	return again, again.Restore(b.Snapshot()())
}

// The log is slow by turns, and the holder drafts each step from the last as it was committed.
func TestNoSecondHoldsMoreThanAStepThoughTheLogPostponesSome(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	q, now, published := New(cluster).Quote(stadium), noon, []Quote(nil)
	for range 2000 {
		now += event.Millis(random.IntN(300))
		next, moved := q.Toward(rule.Hundredths(100+random.IntN(401)), termsOf(50, 500), NextTick(now))
		if !moved {
			continue
		}
		now += event.Millis(random.IntN(2) * random.IntN(900))
		step := Step{Published: []Dated{{Quote: next}}}
		if err := step.Parse(&leasepb.Step{Body: DateAfter(step.Body(), now)}); err != nil {
			t.Fatal(err)
		}
		if q = step.Published[0].Quote; q.Published <= now {
			t.Fatalf("%+v was committed at %d", q, now)
		}
		published = append(slices.DeleteFunc(published, func(old Quote) bool { return q.Published-old.Published >= second }), q)
		var total rule.Hundredths
		for _, recent := range published {
			total += distance(recent.Value, recent.Previous)
		}
		if total > 50 || len(published) > ticksPerSecond {
			t.Fatalf("one second has %+v", published)
		}
	}
}
