package trace

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// scattered is the entry at some place of a file whose times are in no order.
func scattered(place uint64) entry {
	e := event.Event{Time: event.Millis(place * 7919 % 1000), Cell: event.Cell(place + 1), Kind: event.Kind(place % 4), Actor: ^place, FareCents: uint32(place)}
	return entry{Record{Event: e, Line: int(place) + 2, Place: place, Doubted: place%5 == 0}, place / 2}
}

func scheduleOf(t *testing.T, entries uint64) (*schedule, error) {
	return newSchedule(t.Context(), func(yield func(entry, error) bool) {
		for place := uint64(0); place < entries && yield(scattered(place), nil); place++ {
		}
	})
}

func TestAScheduleGivesEachEntryOnceAndNoneAfterALaterOne(t *testing.T) {
	const entries = spoolMemory/entryBytes + 1000
	s := must(scheduleOf(t, entries))
	defer s.spool.Close()
	if s.spool.memory != nil {
		t.Error("so many entries are held in memory")
	}
	seen := make([]bool, entries)
	var last event.Millis
	for e, err := range s.entries(func() event.Millis { return -1 }) {
		if err != nil || e != scattered(e.Place) || seen[e.Place] || e.Time < last {
			t.Fatalf("after the time %d: %+v, %v", last, e, err)
		}
		seen[e.Place] = true
		last = e.Time
	}
	if i := slices.Index(seen, false); i >= 0 {
		t.Errorf("entry %d never came", i)
	}
}

func TestEntriesThatAreDueTogetherKeepTheFilesOrder(t *testing.T) {
	var next uint64
	for e := range must(scheduleOf(t, runEntries+10)).entries(func() event.Millis { return 1000 }) {
		if e.Place != next {
			t.Fatalf("entry %d came in place of %d, and so ends a batch", e.Place, next)
		}
		next++
	}
	if next != runEntries+10 {
		t.Errorf("%d entries came", next)
	}
}

func TestOnlyALargeInputNeedsATemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	var s Spool
	must(s.Write(make([]byte, spoolMemory)))
	if _, err := s.Write([]byte{1}); err == nil || !strings.Contains(err.Error(), "set TMPDIR") {
		t.Errorf("got %v", err)
	}
}

// An earlier run could read other records than this one, and stored some of them, in batches of any size.
func TestAReplayKeepsTheOriginOfTheRunThatBeganIt(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		l := Load{Mapping: mapping.Native(), Grid: event.Grid{Resolution: 9}, DeadLetters: io.Discard,
			Replay: true, Start: time.Unix(1900000000, 0), Speed: []float64{0.5, 1, 7, 1e5}[r.IntN(4)]}
		file := "time_ms,lat,lng,kind,actor\n"
		for actor := range 30 {
			file += fmt.Sprintf("%d,0,%d,RIDE_REQUEST,%d\n", 1798761600000+r.IntN(1e6), r.IntN(4), actor)
		}
		survey := must(l.Check(t.Context(), fileOf(file)))
		var read, added []Record
		origin := survey.Latest.Time
		for e := range l.inFile(survey) {
			if r.IntN(2) == 0 {
				read = append(read, e.Record)
				origin = min(origin, e.Time)
			} else if seed%2 == 0 && !e.Doubted { // a later run added this one, which may be from before the origin
				added = append(added, e.Record)
			}
		}
		var stored batches
		for len(read) > 0 {
			var events []event.Event
			first := read[0].Place
			for ; len(read) > 0 && read[0].Place == first+uint64(len(events)); read = read[1:] {
				read[0].Time = 1900000000000 + event.Millis(float64(read[0].Time-origin)/l.Speed)
				events = append(events, read[0].Event)
			}
			if len(stored) == 0 || r.IntN(3) > 0 {
				stored = append(stored, storedBatch{first, uint32(len(events)), event.Summarize(first, events).Digest})
			}
		}
		for _, record := range added {
			record.Time = l.shifted(record.Time, origin)
			stored = append(stored, storedBatch{record.Place, 1, event.Summarize(record.Place, []event.Event{record.Event}).Digest})
		}
		slices.SortFunc(stored, func(a, b storedBatch) int { return cmp.Compare(a.FirstSeq, b.FirstSeq) })
		found := must(l.storedOrigin(stored, l.inFile(survey), survey.Earliest.Time))
		if matching, _, err := stored.compare(l.records(l.inFile(survey), byRecord, found)); err != nil || matching != len(stored) {
			t.Fatalf("seed %d: the origin was %d, and %d gives %d of %d batches, %v", seed, origin, found, matching, len(stored), err)
		}
	}
}
