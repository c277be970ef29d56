package dedupe

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
)

type lonely struct{ *Keeper }

func (lonely) Receive(actor.Addr, any) {}

func TestDigestsThatAreApartSurviveSnapshotsAndTakeBacksAndThenExpire(t *testing.T) {
	for seed := range uint64(30) {
		r, w, disk := rand.New(rand.NewPCG(seed, 1)), actortest.NewWorld(seed), vfs.NewMem()
		shelf, _ := OpenShelf(disk, "/", new(scrub.Disk).NewReader())
		var keeper *Keeper
		w.Start(actor.Addr{}, func(env actor.Env) actor.Actor {
			keeper = NewKeeper(env, shelf)
			return lonely{keeper}
		})
		fresh := func() *Table {
			table := NewTable()
			table.Shelve(shelf)
			table.SealAt(5)
			return table
		}
		table := fresh()
		var spans []event.Span // each with its place + 1 for a stamp
		committed := 0
		tend := func() {
			keeper.Tend(table, event.Millis(committed), nil)
			w.Run(time.Second)
		}
		for step := range uint64(200) {
			switch r.IntN(20) {
			case 0:
				table.TakeBack(event.Millis(committed))
				spans = spans[:committed]
			case 1:
				var snapshot bytes.Buffer
				table.View().Encode(&snapshot, 0, event.Millis(committed), math.MaxInt)
				if table, spans = fresh(), spans[:committed]; table.Load(snapshot.Bytes()) != nil {
					t.Fatal("the snapshot can't be read")
				}
			case 2, 3, 4:
				committed += r.IntN(len(spans) - committed + 1)
				tend()
			default:
				events := make([]event.Event, 1+r.IntN(3)*r.IntN(600))
				for i := range events {
					events[i] = event.Event{Time: 1, Cell: 0x892a100d2c3ffff, Actor: r.Uint64()}
				}
				s := event.NewSpan("s", step*2048, events)
				s.DigestEach = r.IntN(4) > 0
				spans = append(spans, s)
				table.Add(KeyOf(s.Source, s.FirstSeq), RecordOf(&s, event.East, event.Millis(len(spans))))
			}
		}
		for _, s := range spans {
			events, _ := event.DecodeBlock(nil, s.Block)
			at := r.IntN(s.Count)
			part, one := s.Part(events, at, at+1), events[at:at+1]
			for _, want := range []Verdict{Duplicate, Reused} {
				overlaps := table.Overlaps(KeyOf(s.Source, s.FirstSeq), &part)
				err := table.ResolveAll(overlaps, part.FirstSeq, one)
				if got := Sift(part.FirstSeq, one, overlaps)[0]; err != nil || got != want && (s.DigestEach || want == Duplicate) {
					t.Fatalf("seed %d: seq %d is judged %v, not %v, with error %v", seed, part.FirstSeq, got, want, err)
				}
				one[0].Actor++
			}
		}
		had := len(shelf.list())
		table.Forget(2)
		tend()
		if names, _ := disk.List("/"); had == 0 || len(names) > 0 {
			t.Fatalf("seed %d: of %d files, %q are left", seed, had, names)
		}
	}
}

func BenchmarkDigestsOfAThousandEvents(b *testing.B) {
	events := make([]event.Event, 1000)
	for i := range events {
		events[i] = event.Event{Time: event.Millis(i / 20), Cell: 0x892a100d2c3ffff, Actor: rand.Uint64N(3e6)}
	}
	s := event.NewSpan("s", 0, events)
	for s.DigestEach = true; b.Loop(); {
		RecordOf(&s, event.East, 1)
	}
}
