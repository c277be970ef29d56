package budget

import (
	"math"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// riders returns a request from each of so many, over a thousand cells.
func riders(from, n int, at event.Millis) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Time: at, Cell: event.Cell((from + i) % 1000), Kind: event.RideRequest, Actor: uint64(from + i)}
	}
	return events
}

func wantNear(t *testing.T, what string, got, want int64) {
	t.Helper()
	if math.Abs(float64(got-want)) > float64(want)/8 {
		t.Errorf("%s: got %d, want about %d", what, got, want)
	}
}

func TestASurveyCountsWhatIsDistinctForAsLongAsItIsKept(t *testing.T) {
	const n, now = 200_000, event.Millis(1 << 40)
	for salt := range uint64(5) {
		s := NewSurvey(salt, 0, time.Minute)
		take := func(at, age event.Millis) Amounts { return s.Take(riders(0, n, at-age), at, new(Findings)) }
		first := take(now, 0)
		wantNear(t, "cells", first[Cells], 1000)
		wantNear(t, "totals", first[Totals], 1000)
		wantNear(t, "windows", first[Windows], 12*n)
		wantNear(t, "checkpoints", first[Checkpoints], 5*n)
		if again := take(now, 0); again != (Amounts{Unsaved: n * unsavedBytes}) {
			t.Errorf("the same again is charged %v", again)
		}
		later := take(now+EventLife/3, 0)
		wantNear(t, "windows, for a third of a life more", later[Windows], 4*n)
		wantNear(t, "cells, for a fifth", later[Cells], 200)
		wantNear(t, "totals", later[Totals], 0)
		late := take(now+2*EventLife, EventLife)
		if wantNear(t, "checkpoints of late events", late[Checkpoints], 5*n); late[Windows] > n/10 {
			t.Errorf("events that are in no window are charged %d bytes of them", late[Windows])
		}
	}
}

func BenchmarkSurvey(b *testing.B) {
	const n = 10_000
	s, events := NewSurvey(1, 0, time.Minute), riders(0, n, 0)
	for b.Loop() {
		for i := range events {
			events[i].Actor, events[i].Cell = events[i].Actor+n, (events[i].Cell+n)%3_000_000
		}
		s.Take(events, 0, new(Findings))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/event")
}

func TestASignalIsChargedAsACellAndForWhatItKeeps(t *testing.T) {
	const n = 200_000
	s := NewSurvey(1, 0, time.Minute)
	s.Signals = event.Signals{{Keep: event.KeepSum}, {Keep: event.KeepDistinct}}
	var charged [3]Amounts
	for signal := range charged {
		events := riders(0, n, 0)
		for i := 0; signal > 0 && i < n; i++ {
			events[i].Kind = event.Signal(signal).Kind()
		}
		charged[signal] = s.Take(events, 0, new(Findings))
	}
	if plain, sum, distinct := charged[0], charged[1], charged[2]; sum[Cells] < plain[Cells]/2 || distinct[Windows] < sum[Windows]+6*n {
		t.Errorf("requests cost %v, a sum %v, and distinct actors %v", plain, sum, distinct)
	}
}

// STATE-101.
func TestADriverIsChargedForEachCellThatItPingsIn(t *testing.T) {
	const n = 200_000
	events := riders(0, n, 0)
	for i := range events {
		events[i].Kind, events[i].Actor = event.DriverBusy, uint64(i/1000)
	}
	wantNear(t, "windows", NewSurvey(1, 15*time.Minute, time.Minute).Take(events, 0, new(Findings))[Windows], pingBytes*n)
}
