package bench

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

func (f *fake) config(shape string) Config {
	return Config{URLs: [2][]string{{f.url}, {f.url}}, HTTP: http.DefaultClient, Progress: io.Discard, Load: Load{
		Scenario: Steady, Shape: shape, Seed: 1, Scale: 0.0001, Reads: 1, Sources: 8, Clients: 2, Parts: 1, Fill: 70 * time.Second, Duration: 4 * time.Second}}
}

// runParts runs each part at once, and passes the records through their files.
func runParts(t *testing.T, cfg Config) []*Record {
	records := make([]*Record, cfg.Parts)
	var parts sync.WaitGroup
	for cfg.Part = range cfg.Parts {
		own := cfg
		parts.Go(func() {
			record, err := Run(t.Context(), own)
			var file bytes.Buffer
			if err == nil {
				err = record.Write(&file)
			}
			if err == nil {
				records[own.Part], err = ReadRecord(&file)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if parts.Wait(); t.Failed() {
		t.FailNow()
	}
	return records
}

func merge(t *testing.T, records []*Record) *Report {
	report, err := Merge(records)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestRunInPartsAgainstAnHonestSlowCluster(t *testing.T) {
	t.Parallel()
	f := &fake{delay: 700 * time.Millisecond}
	f.start(t)
	cfg := f.config("tiny-sources")
	cfg.Parts, cfg.StartAt = 4, time.Now().Add(3*time.Second)
	records := runParts(t, cfg)

	r := merge(t, records)
	if err := r.Err(); err != nil || r.CellsChecked < 100 || int(r.EventsChecked) != len(f.known)-2*cfg.Parts {
		t.Errorf("checked %d cells and %d of %d events: %v", r.CellsChecked, r.EventsChecked, len(f.known), err)
	}
	if r.FreshP99 < 690 || r.PriceP99 < 690 || r.MaxWatermark < 690 || allPass(r.Gates) {
		t.Errorf("the delay went unseen: %+v", r.Figures)
	}
	if math.Abs(r.ServerCores-1) > 0.3 {
		t.Errorf("two half-busy nodes were measured as %v cores", r.ServerCores)
	}
	if _, err := Merge(records[:3]); err == nil {
		t.Error("a run was merged without one of its parts")
	}
	records[0].Claims[event.West].Answers[0].Windows[2].Drivers++
	if r := merge(t, records); r.Wrong != 1 || r.Err() == nil {
		t.Errorf("a tampered answer gave wrong = %d", r.Wrong)
	}
	if _, err := Run(t.Context(), f.config("standard")); err == nil {
		t.Error("a second run was allowed in the same cells")
	}
}

func TestOneLostEventIsFound(t *testing.T) {
	t.Parallel()
	f := &fake{forget: 5000}
	f.start(t)
	if r := merge(t, runParts(t, f.config("standard"))); r.Wrong == 0 || r.Err() == nil {
		t.Errorf("got %+v", r)
	}
}

func TestTheReportSaysOnceWhySendsWereRefused(t *testing.T) {
	t.Parallel()
	f := &fake{refuse: 5}
	f.start(t)
	r := merge(t, runParts(t, f.config("standard")))
	if n := len(r.Refusals); r.Err() != nil || n == 0 || n > 2 || !strings.Contains(r.Refusals[0], "ms behind") {
		t.Errorf("got %q, and %v", r.Refusals, r.Err())
	}
}

// recordOf times so many requests a second, for a minute.
func recordOf(perSecond int, each func(m *meter, due time.Time, second, i int)) *Record {
	start := time.Unix(1000, 0)
	var m meter
	m.startAt(start)
	for second := range 60 {
		for i := range perSecond {
			each(&m, start.Add(time.Duration(second)*time.Second), second, i)
		}
	}
	return &Record{Version: recordVersion, Slots: m.export(start.Add(time.Minute)), Schedule: traffic.Schedule{Start: 1000_000, End: 1060_000}}
}

func TestP99IsOfTheWorstTenSecondsAndFailuresAreInfinite(t *testing.T) {
	r := newAnalysis(recordOf(100, func(m *meter, due time.Time, second, i int) {
		m.record(readTime, due, time.Millisecond)
		if (second == 29 || second == 30) && i < 8 { // 0.3% of the run, and under 1% of either round 10 s
			m.finish(ackTime, due, io.EOF)
		} else {
			m.record(ackTime, due, time.Millisecond)
		}
	})).report()
	if r.AckP99 != 1e9 || r.ReadP99 != 1 {
		t.Errorf("ack p99 %v, read p99 %v", r.AckP99, r.ReadP99)
	}
}

func TestAnObservedCutIsTimedInTheSameRegion(t *testing.T) {
	record := recordOf(1, func(m *meter, due time.Time, second, _ int) {
		m.record(freshNear, due, 10*time.Millisecond)
		if second >= 10 && second < 37 {
			m.record(freshFar, due, time.Minute)
		}
	})
	record.Load.Scenario, record.Stall = LongCut, Span{1010_000, 1030_000}
	record.Partial = []Span{{1055_000, 1056_000}, {1012_000, 1035_000}, {1036_000, 1037_500}}
	if r := newAnalysis(record).report(); r.DrainS != 7.5 || r.FreshP99 != 10 {
		t.Errorf("drained in %v s, fresh p99 %v ms", r.DrainS, r.FreshP99)
	}
}

func TestADrainEndsOnlyWhenBothRegionsAnswerWhole(t *testing.T) {
	partial, whole := []*apiv1.Cell{{}, {Partial: true}}, []*apiv1.Cell{{}, {}}
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	for want, recovers := range map[float64]bool{20: true, 1e9: false} {
		r := new(run)
		east := &watcher{run: r, cells: make([]*watched, 2), wholeAt: at(12)}
		west := &watcher{run: r, cells: make([]*watched, 2), wholeAt: at(12)}
		west.judgeLevel(partial, nil, at(31))
		east.judgeLevel(partial, nil, at(31))
		west.judgeLevel(whole, nil, at(32))
		east.judgeLevel(partial, nil, at(38)) // each of these is slow to come
		east.judgeLevel(nil, io.EOF, at(43))
		east.judgeLevel(whole[:1], nil, at(44))
		if r.doubting.Load() != 1 {
			t.Errorf("%d regions are in doubt", r.doubting.Load())
		}
		if recovers {
			east.judgeLevel(whole, nil, at(50))
		}
		east.endDoubt(at(60))

		record := recordOf(1, func(*meter, time.Time, int, int) {})
		record.Load.Scenario, record.Stall, record.Partial = LongCut, Span{1010_000, 1030_000}, r.record.Partial
		if got := newAnalysis(record).report().DrainS; got != want {
			t.Errorf("drained in %v s, not %v", got, want)
		}
	}
}

func TestAuditFindsEachBrokenPromise(t *testing.T) {
	for name, second := range map[string]*apiv1.Multiplier{
		"":             {Epoch: 3, Version: 1, OwnerNode: "b", Multiplier: 3},
		"two owners":   {Epoch: 2, Version: 6, OwnerNode: "b", Multiplier: 2},
		"two values":   {Epoch: 2, Version: 5, OwnerNode: "a", Multiplier: 3},
		"an old epoch": {Epoch: 1, Version: 9, OwnerNode: "b", Multiplier: 2},
	} {
		h := newHistory()
		_, _ = h.add(publication{}, &apiv1.Multiplier{Epoch: 2, Version: 5, OwnerNode: "a", Multiplier: 2})
		if newEpoch, err := h.add(h.highest(""), second); (err == nil) != (name == "") || newEpoch != (name == "") {
			t.Errorf("%q: got %v, %v", name, newEpoch, err)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	var file bytes.Buffer
	_ = recordOf(1, func(m *meter, due time.Time, _, _ int) { m.record(ackTime, due, 1) }).Write(&file)
	f.Add(file.Bytes())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if record, err := ReadRecord(bytes.NewReader(data)); err == nil {
			newAnalysis(record).report()
		}
	})
}

func TestGoodputIsOfTheWorstTenSecondsInTheWorseRegion(t *testing.T) {
	record := recordOf(1, func(*meter, time.Time, int, int) {})
	record.Load.Scenario = Overload
	record.Trials.List = []Trial{{Of: OfEvents, Factor: 3, Before: Slots{0, 2}, During: Slots{2, 8}}}
	for slot, west := range []uint64{1000, 1000, 2000, 1000, 400, 600, 2000, 2000} {
		offered := uint64(1000 + 2000*min(slot/2, 1))
		record.Trials.Tallies = append(record.Trials.Tallies, Tally{Events: [2]uint64{offered, offered}, Acked: [2]uint64{1000, west}})
	}
	r := newAnalysis(record).report()
	var missed []string
	for _, g := range trialGates(r) {
		if !g.Pass {
			missed = append(missed, g.Name)
		}
	}
	if r.GoodputShare != 0.5 || len(missed) != 1 || missed[0] != "events_goodput_lost" {
		t.Errorf("the goodput share is %v, and the targets missed are %v", r.GoodputShare, missed)
	}
}
