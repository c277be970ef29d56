package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const epoch event.Millis = 1_800_000_000_000

type disk map[window.PieceID][]byte

func (d disk) Piece(id window.PieceID) io.ReaderAt { return bytes.NewReader(d[id]) }

// rig is a History, and a plain list of all that it was given.
type rig struct {
	*History
	t      testing.TB
	random *rand.Rand
	disk   disk
	pieces []window.Piece
	now    event.Millis
	quotes map[event.Cell]board.Quote
	term   uint64
	all    []Record
}

func newRig(t testing.TB, seed uint64, keep event.Millis, share int64) *rig {
	g := &rig{t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: disk{}, now: epoch, quotes: map[event.Cell]board.Quote{}}
	g.History, _ = Load(nil, g.disk, keep, &Share{Bytes: share})
	g.share.Divide(1)
	return g
}

func cellNumbered(n int) event.Cell { return 0x892a1000003ffff + event.Cell(n)<<18 }

// step publishes about so many of so many cells, now and then under a new owner.
func (g *rig) step(published, cells int) *leasepb.Step {
	g.now += board.Tick
	if g.random.IntN(200) == 0 {
		g.term++
	}
	step := &board.Step{Node: string(rune('a' + g.term%3)), Watermark: g.now - event.Millis(g.random.Int64N(400))}
	drawn := map[event.Cell]bool{}
	for range published {
		drawn[cellNumbered(int(math.Pow(g.random.Float64(), 2)*float64(cells)))] = true
	}
	for _, cell := range slices.Sorted(maps.Keys(drawn)) {
		q := g.quotes[cell]
		q.Cell, q.Version, q.Previous, q.Value, q.Published = cell, q.Version+1, max(q.Value, rule.Par), rule.Par+rule.Hundredths(g.random.IntN(4)), g.now
		q.Demand, q.Supply, q.Policy, q.Cap = 300+g.random.Uint64N(30), 200+g.random.Uint64N(30), g.term/2, uint64(cell>>18&1)*g.term
		g.quotes[cell], step.Published = q, append(step.Published, board.Dated{Quote: q, Receipt: rule.Receipt("receipt"[:q.Demand%8*(g.term%2)])})
	}
	raw := &leasepb.Step{Term: g.term, Region: uint32(g.term / 4 % 2), CommitMs: int64(g.now + 20), Body: step.Body()}
	g.add(raw)
	return raw
}

func (g *rig) add(raw *leasepb.Step) {
	var step board.Step
	g.must(step.Parse(raw))
	g.Add(raw, &step)
	for i := range step.Published {
		g.all = append(g.all, Record{step.Publication(&step.Published[i]), step.Region, step.Node, step.Commit, false, false})
	}
}

// checkpoint makes what it stores readable only at its end, and then deletes all else, as a store may.
func (g *rig) checkpoint(succeeds bool, meanwhile func()) {
	cut, fresh := g.Cut(g.now), disk{}
	meanwhile()
	pieces, err := cut.Encode(func(data []byte) (window.PieceID, error) {
		sum := sha256.Sum256(data)
		fresh[window.PieceID(sum[:])] = data
		return window.PieceID(sum[:]), nil
	})
	g.must(err)
	if cut.End(succeeds); succeeds {
		maps.Copy(g.disk, fresh)
		maps.DeleteFunc(g.disk, func(id window.PieceID, _ []byte) bool {
			return !slices.ContainsFunc(pieces, func(p window.Piece) bool { return p.ID == id })
		})
		g.pieces = pieces
	}
}

func (g *rig) must(err error) {
	if g.t.Helper(); err != nil {
		g.t.Fatal(err)
	}
}

func (g *rig) checkCell(cell event.Cell) {
	v := g.View()
	from := max(v.Start(), epoch)
	from += event.Millis(g.random.Int64N(int64(max(g.now-from, 1)))) + 1
	to := from + event.Millis(g.random.Int64N(60_000))
	want := slices.DeleteFunc(slices.Clone(g.all), func(r Record) bool { return r.Cell != cell || r.Published > to })
	at, err := v.At(cell, event.East, to)
	g.must(err)
	if last := len(want) - 1; at != nil && *at != want[last] || at == nil && last >= 0 && (want[last].Value != rule.Par || want[last].Published >= to-g.keep && g.share.Bytes == 0) {
		g.t.Fatalf("%v at %d: got %+v of %+v", cell, to, at, want)
	}
	got, err := v.Between(cell, from, to, 1000)
	if want = slices.DeleteFunc(want, func(r Record) bool { return r.Published < from }); err != nil || !slices.Equal(got, want) {
		g.t.Fatalf("%v from %d to %d: got %+v, want %+v (%v)", cell, from, to, got, want, err)
	}
}

func TestHistoryAgreesWithAPlainList(t *testing.T) {
	for seed, c := range []struct {
		keep  event.Millis
		share int64
	}{{3_600_000, 0}, {400_000, 0}, {20_000, 0}, {3_600_000, 30_000}} {
		g := newRig(t, uint64(seed), c.keep, c.share)
		var followed []Record
		var cursor Cursor
		var trail Trail
		for round := range 300 {
			for range g.random.IntN(30) {
				g.step(g.random.IntN(8), 400)
			}
			g.checkpoint(g.random.IntN(5) > 0, func() { g.step(3, 400) })
			if unsaved := g.view.unsaved; g.random.IntN(10) == 0 {
				var err error
				g.History, err = Load(g.pieces, g.disk, g.keep, g.share)
				g.must(err)
				g.view.unsaved = unsaved // the log has them
			}
			g.checkCell(cellNumbered(g.random.IntN(40)))
			for more := round%20 == 19 || c.keep == 20_000 || c.share > 0; more; {
				page, err := g.View().Next(Query{After: cursor, Trail: trail, To: math.MaxInt64, Limit: 50})
				if g.must(err); page.Skipped || len(page.Records) > 60 {
					t.Fatalf("%+v: a page of %d; skipped: %v", c, len(page.Records), page.Skipped)
				}
				followed, cursor, trail, more = append(followed, page.Records...), page.Next, page.Trail, page.More
			}
		}
		byCommit := func(a, b Record) int { return cmp.Or(cmp.Compare(a.Commit, b.Commit), cmp.Compare(a.Cell, b.Cell)) }
		if !slices.IsSortedFunc(followed, func(a, b Record) int { return cmp.Compare(a.Commit, b.Commit) }) ||
			!slices.Equal(slices.SortedFunc(slices.Values(followed), byCommit), slices.SortedFunc(slices.Values(g.all), byCommit)) {
			t.Fatalf("%+v: a follower got %d of %d records, or not in order", c, len(followed), len(g.all))
		}
		v := g.View()
		kept := g.now - max(v.Start(), epoch)
		if len(g.pieces) > 40 || c.share > 0 && (v.Bytes() > c.share*11/10 || v.Start() == 0) || c.share == 0 && (kept < min(c.keep, g.now-epoch) || kept > c.keep*3/2+15_000) {
			t.Fatalf("%+v: %d ms are kept, in %d pieces of %d bytes", c, kept, len(g.pieces), v.Bytes())
		}
		if page, _ := v.Next(Query{After: Cursor{epoch, epoch}, To: math.MaxInt64, Limit: 1}); page.Skipped != (v.Start() != 0) {
			t.Fatalf("%+v: an old cursor has skipped some: %v", c, page.Skipped)
		}
		if _, err := v.Between(cellNumbered(0), 0, g.now, 1); !errors.Is(err, ErrTooMany) {
			t.Fatalf("%+v: over the limit: %v", c, err)
		}
	}
}

// The east publishes versions 1 and 2. The west takes over knowing only of 1, and hears of 2 later.
func TestAPublicationThatATakeoverMissedWasInForceUntilThen(t *testing.T) {
	g, cell := newRig(t, 1, 3_600_000, 0), cellNumbered(0)
	quote := func(version uint64) (d board.Dated) {
		d.Cell, d.Version, d.Value, d.Published = cell, version, rule.Par+rule.Hundredths(version), epoch+1000*event.Millis(version)
		return d
	}
	restated := quote(1)
	restated.ZoneTerm = 9
	g.add(&leasepb.Step{CommitMs: int64(epoch + 1020), Body: (&board.Step{Published: []board.Dated{quote(1)}}).Body()})
	g.add(&leasepb.Step{Region: uint32(event.West), CommitMs: int64(epoch + 5000), Body: (&board.Step{Restated: []board.Dated{restated}}).Body()})
	g.add(&leasepb.Step{CommitMs: int64(epoch + 2020), Body: (&board.Step{Published: []board.Dated{quote(2)}}).Body()})
	for range fanIn + 2 {
		for at, version := range map[event.Millis]uint64{1999: 1, 2000: 2, 4999: 2, 5000: 1} {
			if got, err := g.View().At(cell, event.East, epoch+at); err != nil || got.Version != version {
				t.Fatalf("at %d: %+v, %v", at, got, err)
			}
		}
		if list, _ := g.View().Between(cell, 0, epoch+9000, 10); !slices.Equal(list, g.all[:2]) {
			t.Fatalf("the publications are %+v", list)
		}
		g.now += 10_000
		g.checkpoint(true, func() {})
		other := quote(1)
		other.Cell = cellNumbered(1)
		g.add(&leasepb.Step{CommitMs: int64(g.now), Body: (&board.Step{Published: []board.Dated{other}}).Body()})
	}
}

// The taker used to give version 1 under the epoch that it was made in, which version 2 outranks.
func TestBothRegionsGiveTheSamePublicationAfterATakeoverThatMissedOne(t *testing.T) {
	cell := cellNumbered(0)
	quote := func(version uint64, term zone.Term) []board.Dated {
		d := board.Dated{ZoneTerm: term}
		d.Cell, d.Version, d.Value, d.Published = cell, version, rule.Par+rule.Hundredths(version), epoch+1000*event.Millis(version)
		return []board.Dated{d}
	}
	first := &leasepb.Step{CommitMs: int64(epoch + 1020), Body: (&board.Step{Published: quote(1, 1)}).Body()}
	missed := &leasepb.Step{CommitMs: int64(epoch + 2020), Body: (&board.Step{Published: quote(2, 1)}).Body()}
	takeover := &leasepb.Step{Region: uint32(event.West), CommitMs: int64(epoch + 5000), Body: (&board.Step{Restated: quote(1, 9)}).Body()}
	for region, steps := range [][]*leasepb.Step{event.East: {first, missed, takeover}, event.West: {first, takeover, missed}} {
		g := newRig(t, 1, 3_600_000, 0)
		for _, step := range steps {
			g.add(step)
		}
		if got, err := g.View().At(cell, event.East, epoch+6000); err != nil || got.Version != 1 || !got.outranks(&g.all[1]) {
			t.Errorf("the %v has %+v in force after %+v (%v)", event.Region(region), got, g.all[1], err)
		}
	}
}

// The taker's log lags, so it restates a publication at a commit time before that was made.
func TestNoPublicationIsInForceBeforeItsDate(t *testing.T) {
	g, cell := newRig(t, 1, 3_600_000, 0), cellNumbered(0)
	quote := func(version uint64, term zone.Term) []board.Dated {
		d := board.Dated{ZoneTerm: term}
		d.Cell, d.Version, d.Value, d.Published = cell, version, rule.Par+rule.Hundredths(version), epoch+2000*event.Millis(version)
		return []board.Dated{d}
	}
	g.add(&leasepb.Step{CommitMs: int64(epoch + 2020), Body: (&board.Step{Published: quote(1, 1)}).Body()})
	g.add(&leasepb.Step{CommitMs: int64(epoch + 4020), Body: (&board.Step{Published: quote(2, 1)}).Body()})
	g.add(&leasepb.Step{Region: uint32(event.West), CommitMs: int64(epoch + 3000), Body: (&board.Step{Restated: quote(2, 9)}).Body()})
	for at, version := range map[event.Millis]uint64{3999: 1, 4000: 2} {
		if got, err := g.View().At(cell, event.East, epoch+at); err != nil || got.Version != version {
			t.Errorf("at %d: %+v, %v", at, got, err)
		}
	}
}

func TestATakeoverThatMissedACellsFirstPublicationEndsIt(t *testing.T) {
	missedCell, movedCell := cellNumbered(0), cellNumbered(1)
	quote := func(cell event.Cell, term zone.Term, at event.Millis) board.Dated {
		d := board.Dated{ZoneTerm: term}
		d.Cell, d.Version, d.Value, d.Published = cell, uint64(term), 150, epoch+at
		return d
	}
	first := &leasepb.Step{CommitMs: int64(epoch + 1020), Body: (&board.Step{Published: []board.Dated{quote(movedCell, 1, 1000)}}).Body()}
	missed := &leasepb.Step{CommitMs: int64(epoch + 2020), Body: (&board.Step{Published: []board.Dated{quote(missedCell, 1, 2000)}}).Body()}
	// The other cell moves in the claim's own step, which may date that a little ahead.
	takeover := &leasepb.Step{Region: uint32(event.West), CommitMs: int64(epoch + 5000),
		Body: (&board.Step{Claim: zone.Table{zone.AllOf(event.East): 10}, Published: []board.Dated{quote(movedCell, 10, 5250)}}).Body()}
	for region, steps := range [][]*leasepb.Step{event.East: {first, missed, takeover}, event.West: {first, takeover, missed}} {
		g := newRig(t, 1, 3_600_000, 0)
		for _, step := range steps {
			g.add(step)
		}
		for round := range 3 * fanIn { // as steps, and once they are rewritten
			version := func(cell event.Cell, at event.Millis) uint64 {
				got, err := g.View().At(cell, event.East, epoch+at)
				if err != nil {
					t.Fatal(err)
				}
				return cmp.Or(got, new(Record)).Version
			}
			got := [...]uint64{version(missedCell, 4999), version(missedCell, 5000), version(movedCell, 5100), version(movedCell, 5250)}
			if want := [...]uint64{1, 0, 1, 10}; got != want {
				t.Fatalf("in round %d the %v has the versions %v, not %v", round, event.Region(region), got, want)
			}
			page, err := g.View().Next(Query{To: epoch + 10_000, Limit: 100})
			if err != nil || slices.ContainsFunc(page.Records, func(r Record) bool { return r.isClaim() }) {
				t.Fatalf("a scan gives %+v (%v)", page.Records, err)
			}
			g.add(&leasepb.Step{CommitMs: int64(epoch) + 6000 + int64(round), Body: (&board.Step{Published: []board.Dated{quote(cellNumbered(2), 1, 6000)}}).Body()})
			g.checkpoint(true, func() {})
		}
	}
}

// Replicas expire their segments at different times, so that must change no answer.
func TestAPublicationThatWasRestatedIsTheSameOnceItHasExpired(t *testing.T) {
	g, cell := newRig(t, 1, 20_000, 0), cellNumbered(0)
	quote := func(cell event.Cell, version uint64, term zone.Term, at event.Millis) []board.Dated {
		d := board.Dated{ZoneTerm: term}
		d.Cell, d.Version, d.Value, d.Published = cell, version, 150, at
		return []board.Dated{d}
	}
	g.add(&leasepb.Step{CommitMs: int64(epoch + 1020), Body: (&board.Step{Published: quote(cell, 1, 1, epoch+1000)}).Body()})
	g.add(&leasepb.Step{Region: uint32(event.West), CommitMs: int64(epoch + 5000),
		Body: (&board.Step{Claim: zone.Table{zone.AllOf(event.East): 10}, Restated: quote(cell, 1, 10, epoch+1000)}).Body()})
	expect := func(epochOf zone.Term) {
		for range 10 {
			g.now += 10_000
			g.add(&leasepb.Step{Region: uint32(event.West), CommitMs: int64(g.now), Body: (&board.Step{Published: quote(cellNumbered(1), 1, 10, g.now)}).Body()})
			g.checkpoint(true, func() {})
			if got, err := g.View().At(cell, event.East, g.now); err != nil || got == nil || got.Version != 1 || got.Epoch.ZoneTerm() != epochOf {
				t.Fatalf("with a history from %d: %+v (%v)", g.View().Start(), got, err)
			}
		}
	}
	if expect(1); g.View().Start() < epoch+5000 {
		t.Fatal("nothing has expired")
	}
	// The east comes back only now, with one that the takeover missed.
	g.add(&leasepb.Step{CommitMs: int64(epoch + 2020), Body: (&board.Step{Published: quote(cell, 2, 1, epoch+2000)}).Body()})
	expect(10)
}

func FuzzSegment(f *testing.F) {
	g, w := newRig(f, 1, 0, 0), newWriter()
	g.step(20, 100)
	for i := range g.all {
		w.add(&g.all[i])
	}
	f.Add(w.finish())
	f.Fuzz(func(_ *testing.T, data []byte) {
		for level := range uint8(2) {
			s := segment{Piece: window.Piece{Size: int64(len(data))}, level: level}
			_ = s.each(disk{{}: data}, anyCell, func(*Record) {})
		}
	})
}

// standardRange is two minutes of one of 128 ranges under the standard load.
func standardRange(b *testing.B) *rig {
	g := newRig(b, 1, 3_600_000, 0)
	for range fanIn {
		for range 60 {
			g.step(400, 23_000)
		}
		g.checkpoint(true, func() {})
	}
	return g
}

func BenchmarkRewrite(b *testing.B) {
	g, size := standardRange(b), 0
	for b.Loop() {
		g.Cut(g.now).Encode(func(data []byte) (window.PieceID, error) { size = len(data); return window.PieceID{}, nil })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(g.all)), "ns/publication")
	b.ReportMetric(float64(size)/float64(len(g.all)), "B/publication")
	b.ReportMetric(float64(g.View().Bytes())/float64(len(g.all)), "B/publication-in-steps")
}

func BenchmarkReadACell(b *testing.B) {
	g := standardRange(b)
	read := func(b *testing.B) {
		for b.Loop() {
			g.View().Between(cellNumbered(100), 0, g.now, 1000)
		}
	}
	b.Run("steps", read)
	g.checkpoint(true, func() {})
	b.Run("rewritten", read)
}

func TestAnOverruledSurgeStaysEndedWhileTheNextPublicationAwaitsItsDate(t *testing.T) {
	g, cell := newRig(t, 1, 3_600_000, 0), cellNumbered(0)
	surge := func(term zone.Term, date event.Millis) []board.Dated {
		q := board.Dated{ZoneTerm: term}
		q.Cell, q.Version, q.Value, q.Published = cell, 1, 120, date
		return []board.Dated{q}
	}
	for i, step := range []board.Step{{Published: surge(1, epoch+250)}, {Claim: zone.Table{cell.Zone(): 2}}, {Published: surge(2, epoch+2250)}} {
		g.add(&leasepb.Step{Term: 1, Region: uint32(min(i, 1)), CommitMs: int64(epoch) + 1000*int64(i), Body: step.Body()})
	}
	if got, err := g.View().At(cell, event.East, epoch+2100); got != nil || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
}
