package publisher

import (
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/formula"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func nthCell(n int) event.Cell { return 0x892a1000003ffff + event.Cell(n)<<18 }

func loadEastern(t *testing.T, pieces []window.Piece, stored disk) *priced {
	t.Helper()
	cluster := &settings.Cluster{PriceHistory: time.Hour, ZoneHomes: map[event.Cell]event.Region{nthCell(0).Zone(): event.East}}
	loaded, err := Loader(cluster, event.East, new(history.Share), slog.Default())(pieces, stored)
	if err != nil {
		t.Fatal(err)
	}
	return loaded.(*priced)
}

// nextQuote returns a cell's next publication.
func (r *priced) nextQuote(cell event.Cell, value rule.Hundredths, date event.Millis) board.Dated {
	q := board.Dated{Quote: r.Quote(cell), ZoneTerm: r.ZoneTerm(cell.Zone())}
	q.Version, q.Previous, q.Value, q.Published = q.Version+1, q.Value, value, date
	return q
}

func (r *priced) commit(at event.Millis, quotes ...board.Dated) {
	r.Apply(&leasepb.Step{CommitMs: int64(at), Body: (&board.Step{Published: quotes}).Body()})
}

// The log holds a step's quotes in groups, here by whether they have a receipt.
func TestASurveyFindsEachCellOfAStepOfTwoGroups(t *testing.T) {
	r := loadEastern(t, nil, nil)
	p := &Publisher{Config: Config{Cluster: r.cluster}, env: stoppedClock{}, region: event.East}
	now := p.env.Now()
	for i, value := range []rule.Hundredths{120, rule.Par} {
		var quotes []board.Dated
		for n := range 6 {
			quotes = append(quotes, r.nextQuote(nthCell(n), value, now+event.Millis(i)*board.Tick))
			quotes[n].Receipt = rule.Receipt("\x00"[:n%2])
		}
		r.commit(now+event.Millis(i), quotes...)
		r.inheritedAhead()
	}
	for n := range 6 {
		area := event.NewArea([]event.Cell{nthCell(n)}, 9)
		got := p.rank(r, &board.Query{Area: area, Above: rule.Par, Limit: 10}, &board.Survey{Zones: r.Zones()})
		if len(got) != 1 || got[0] != (board.Price{Cell: nthCell(n), Value: 120}) {
			t.Errorf("the survey of %v has %v", nthCell(n), got)
		}
	}
}

func TestAStirredCellThatGetsItsFirstSignalIsSeenOnce(t *testing.T) {
	const now, signal = event.Millis(1_800_000_000_000), event.Signal(1)
	windows, err := window.Load(nil, disk{}, window.Spans{}, func() {})
	if err != nil {
		t.Fatal(err)
	}
	windows.SetSignals(event.Signals{{Name: "eta", Keep: event.KeepCount}})
	r := loadEastern(t, nil, nil)
	r.commit(now, r.nextQuote(nthCell(0), 120, now))
	r.unsettleAll(windows)
	windows.WatchSignals(event.SignalSet(0).With(signal))
	windows.Advance(now.Second(), now.Second())
	windows.Apply([]event.Event{{Time: now, Cell: nthCell(0), Kind: signal.Kind()}})
	seen := 0
	if r.changes(windows, func(changes []window.Change) { seen += len(changes) }); seen != 1 {
		t.Errorf("the cell was seen %d times", seen)
	}
}

func TestAQuoteThatAStoredStepHasTwiceIsGivenOnce(t *testing.T) {
	const now = event.Millis(1_800_000_000_000)
	r := loadEastern(t, nil, nil)
	q := r.nextQuote(nthCell(0), 120, now)
	r.commit(now, q, q)
	if got, err := r.history.View().Between(q.Cell, 0, now, 10); err != nil || len(got) != 1 {
		t.Errorf("the history has %d publications: %v", len(got), err)
	}
}

func TestTheLongestTargetsReceiptSurvivesTheLogAndCheckpoints(t *testing.T) {
	var signals event.Signals
	var by rule.Rule
	var in rule.Inputs
	for text := "1.0"; ; {
		signals = append(signals, event.SignalSpec{Name: fmt.Sprint(strings.Repeat("s", 22), len(signals)), Keep: event.KeepSum})
		text += "+" + signals[len(signals)-1].Name + "_sum_60"
		f, err := formula.Compile(text, false, signals...)
		if err != nil {
			break
		}
		by.Formula, in.Signals = f, append(in.Signals, math.Pi)
	}
	stored, now := disk{}, event.Millis(1_800_000_000_000)
	r, receipt := loadEastern(t, nil, stored), by.Receipt(&in, 120, rule.Unheard)
	if len(receipt) < 1000 {
		t.Fatalf("the receipt has only %d bytes", len(receipt))
	}
	for range 20 { // so that segments are rewritten
		now += board.Tick
		q := r.nextQuote(nthCell(0), 120, now)
		q.Receipt = receipt
		r.commit(now, q)
		pieces, err := r.Cut(now).Encode(stored.put)
		if err != nil {
			t.Fatal(err)
		}
		r = loadEastern(t, pieces, stored)
	}
	got, err := r.history.View().Between(nthCell(0), 0, now, 100)
	if err != nil || len(got) != 20 || got[0].Receipt != receipt || r.Receipt(nthCell(0)) != receipt {
		t.Errorf("the history has %d publications (%v), and the board a receipt of %d bytes", len(got), err, len(r.Receipt(nthCell(0))))
	}
}

func TestAStepThatCannotBeReadIsReported(t *testing.T) {
	for _, step := range []*leasepb.Step{{CommitMs: 1000, Body: []byte{0xff}}, {CommitMs: 1000, Region: 2}} {
		r, before := loadEastern(t, nil, nil), impossible.Summary()
		func() {
			defer func() { _ = recover() }()
			r.Apply(step)
		}()
		if r.unreadableAt != 1000 || impossible.Summary() == before {
			t.Errorf("%v was passed over", step)
		}
	}
}

func TestAReturnedPublicationThatWouldEndACellsHistoryIsContradicted(t *testing.T) {
	const now = event.Millis(1_800_000_000_000)
	lost, survivor := loadEastern(t, nil, nil), loadEastern(t, nil, nil)
	for _, r := range []*priced{lost, survivor} {
		r.commit(now, r.nextQuote(nthCell(0), 500, now), r.nextQuote(nthCell(1), 500, now))
	}
	lost.commit(now+1000, lost.nextQuote(nthCell(0), 150, now+1000))
	page, _, err := lost.history.View().Recall(event.East, 0, now+1000, 100)
	survivor.Apply(&leasepb.Step{Region: uint32(event.West), CommitMs: int64(now + 5000), Returned: page})
	if got := survivor.Contradicted(); err != nil || len(got) != 1 || got[0] != nthCell(0) {
		t.Errorf("the cells to reaffirm are %v (%v)", got, err)
	}
}

// Each goes to every range, so to repeat it at each tick would put a slow feed ever further behind.
func TestAHolderDeclaresAPolicyOnlyUntilThatIsCommitted(t *testing.T) {
	r := loadEastern(t, nil, nil)
	r.premises.book, r.declared = &rule.Book{Version: 7, Smooths: true}, true
	_, before := r.mustDeclare(0)
	r.Apply(&leasepb.Step{CommitMs: 1000, Body: new(board.Step).Body(), Notices: feed.Complete(0, 7).Append(nil)})
	if _, after := r.mustDeclare(0); !before || after {
		t.Errorf("it must before: %v, and after: %v", before, after)
	}
}

// PRICE-101. Replicas whose checkpoints are past a step that version 4 couldn't read lack it for good.
func TestAStepThatVersion4PassedOverIsNeverApplied(t *testing.T) {
	for name, test := range map[string]struct {
		afterVersion4, marked bool
		receiptBytes          int
		applied               bool
	}{
		"version 4's long step":  {true, false, 241, false},
		"version 4's short step": {true, false, 240, true},
		"version 5's long step":  {false, false, 241, true},
		"today's long step":      {true, true, 241, true},
	} {
		r := loadEastern(t, nil, nil)
		if test.afterVersion4 {
			loaded, err := AfterVersion4(Loader(r.cluster, event.East, new(history.Share), slog.Default()))(nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			r = loaded.(*priced)
		}
		q := r.nextQuote(nthCell(0), 120, 1000)
		q.Receipt = rule.Receipt(strings.Repeat("\x00", test.receiptBytes))
		stored := new(boardpb.Step)
		if err := stored.UnmarshalVTUnsafe((&board.Step{Published: board.Quotes{q}}).Body()); err != nil {
			t.Fatal(err)
		}
		stored.LongReceipts = stored.LongReceipts && test.marked
		body, _ := stored.MarshalVT()
		r.Apply(&leasepb.Step{CommitMs: 900, Body: body})
		if applied := r.Quote(q.Cell).Version == q.Version; applied != test.applied {
			t.Errorf("%s: applied is %v", name, applied)
		}
	}
}
