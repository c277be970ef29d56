package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	t0         = 1_800_000_000_000 // a whole minute, in milliseconds
	east, west = 0, 1
	stadium    = "stadium"
	park       = "892a100d2c3ffff"
)

func at(ms int64) record.Time { return record.FromMS(t0 + ms) }

// A story is a short history in which every promise is kept, for tests to doctor.
type story struct {
	conditions []record.Conditions
	calls      []*record.Call
	clashes    int64
	alarm      *record.Alarm

	first, resend, unanswered, refused, reuse        *record.Call
	read, lagging, finalEast, finalWest              *record.Call
	price1, price2, price2Again, handedOver, settled *record.Call
	line1, line2                                     *record.Call
}

func (s *story) call(region int, startMS, endMS int64, call record.Call) *record.Call {
	call.Node, call.Region = record.Regions[region]+"-1", region
	call.Start, call.Since, call.End = at(startMS), at(startMS), at(endMS)
	call.Status = cmp.Or(call.Status, 200)
	s.calls = append(s.calls, &call)
	return &call
}

func (s *story) send(region int, ms int64, source string, ack record.Ack, events ...record.Event) *record.Call {
	ack.CommitMS = t0 + ms + 5
	return s.call(region, ms, ms+10, record.Call{Send: &record.Send{Batches: []record.Batch{{Source: source, Events: events}}, Ack: ack}})
}

func refuse(call *record.Call, status int, reason string) *record.Call {
	call.Status, call.Reason, call.Message = status, reason, "no"
	return call
}

// The stadium's events: three riders of whom two are one person, one of them 100 s
// late, and a trip. Both regions take the trip.
var (
	rider     = record.Event{TimeMS: t0, Cell: stadium, Kind: record.RideRequest, Actor: 1}
	lateRider = record.Event{TimeMS: t0 - 100_000, Cell: stadium, Kind: record.RideRequest, Actor: 2}
	trip      = record.Event{TimeMS: t0, Cell: stadium, Kind: record.TripCompleted, Actor: 9, FareCents: 700}
)

func (s *story) readStadium(region int, ms int64) *record.Call {
	recent := record.Counts{RideRequest: 2, TripCompleted: 1, FareCents: 700}
	all, trips := recent, record.Counts{TripCompleted: 1, FareCents: 700}
	all.RideRequest++
	watermark := t0 + ms - 100
	return s.call(region, ms, ms+10, record.Call{Read: &record.Read{Cells: []string{stadium}, Answers: []record.Cell{{
		Cell: stadium, WindowEndMS: t0 + ms/1000*1000 + 1000,
		WatermarkMS: watermark, Watermarks: record.Watermarks{East: watermark, West: watermark},
		Windows: []record.Window{{Seconds: 60, Counts: recent, Riders: 1}, {Seconds: 300, Counts: all, Riders: 2}, {Seconds: 900, Counts: all, Riders: 2}},
		Totals:  all, Shards: record.Shards{East: all, West: trips, Both: trips},
	}}}})
}

// readPrice reads the park, whose 20 riders make a demand of 120 and a target of 5.0.
// It climbs by 0.5 a second, to 5.0 at version 8.
func (s *story) readPrice(region int, ms int64, epoch, version uint64, tenths, publishedMS int64) *record.Call {
	return s.call(region, ms, ms+10, record.Call{Price: &record.Price{Cells: []string{park}, Answers: []record.Multiplier{{
		Cell: park, Multiplier: float64(tenths) / 10, Previous: float64(tenths-5) / 10, Demand: 120,
		Epoch: epoch, Version: version, OwnerRegion: "east", OwnerNode: []string{"east-1", "east-2"}[epoch%2],
		PublishedMS: t0 + publishedMS, AsOfMS: t0 + max(publishedMS, ms), WatermarkMS: t0 + ms - 200,
	}}}})
}

// climb has version 4 followed by moves of the given tenths, gapMS apart, all under a new owner.
func (s *story) climb(gapMS int64, moves ...int64) {
	s.drop(s.handedOver, s.settled)
	value := int64(30)
	for i, move := range moves {
		published := 5000 + gapMS*int64(i)
		priceOf(s.readPrice(east, published+100, uint64(3+i), uint64(5+i), value+move, published)).Previous = float64(value) / 10
		value += move
	}
}

// takeOver has the west go on from an earlier version, at 4.7 s. By then it has shown that it has the east's log up to 3.4 s.
func (s *story) takeOver(lost string, version uint64) {
	s.drop(s.handedOver, s.settled)
	s.under(record.Conditions{Mode: record.Faulty, Lost: lost})
	s.ownedByWest(s.readPrice(west, 4700, 1000<<32, version, 10+5*int64(version), 1000*int64(version)))
}

// leap has the last price given again, so many zone terms later, in a round with so many moves.
func (s *story) leap(terms uint64, moves int) {
	s.under(record.Conditions{Mode: record.Faulty, Moves: moves})
	s.readPrice(east, 15_000, terms<<32, 8, 50, 8000)
}

func (s *story) ownedByWest(call *record.Call) {
	got := priceOf(call)
	got.OwnerRegion, got.WatermarkMS, got.Partial = "west", t0, true
}

func newStory() *story {
	s := &story{conditions: []record.Conditions{{At: at(0), Mode: record.Calm}}}
	s.first = s.send(east, 100, "a", record.Ack{Accepted: 3}, rider, rider, lateRider)
	s.resend = s.send(east, 200, "a", record.Ack{Duplicates: 2}, rider, rider)
	s.send(east, 300, "b", record.Ack{Accepted: 1}, trip)
	s.send(west, 300, "b", record.Ack{Accepted: 1}, trip)
	s.unanswered = refuse(s.send(west, 7000, "c", record.Ack{}, record.Event{TimeMS: t0, Cell: stadium, Kind: record.DriverBusy}), 503, "unavailable")
	s.refused = refuse(s.send(west, 400, "d", record.Ack{}, rider, record.Event{TimeMS: t0 - 4_000_000, Cell: stadium, Kind: record.DriverBusy}), 400, "too_old")
	s.reuse = refuse(s.send(east, 500, "b", record.Ack{}, rider), 409, "identity_reused")
	s.reuse.Send.Reuse = true
	var crowd []record.Event
	for actor := range uint64(20) {
		crowd = append(crowd, record.Event{TimeMS: t0, Cell: park, Kind: record.RideRequest, Actor: actor})
	}
	s.send(east, 100, "e", record.Ack{Accepted: 20}, crowd...)

	s.read = s.readStadium(west, 3500)
	// Its watermark for the west is from before the trip, and it hasn't the west's copy.
	s.lagging = s.readStadium(east, 1500)
	lagging := &s.lagging.Read.Answers[0]
	lagging.WatermarkMS, lagging.Watermarks.West, lagging.Shards = t0+300, t0+300, record.Shards{East: lagging.Totals}

	s.price1 = s.readPrice(east, 3300, 2, 3, 25, 3000)
	s.price2 = s.readPrice(west, 4300, 2, 4, 30, 4000)
	s.price2Again = s.readPrice(east, 4400, 2, 4, 30, 4000)
	s.handedOver = s.readPrice(east, 6300, 3, 6, 40, 6000)
	s.settled = s.readPrice(east, 12_000, 3, 8, 50, 8000)
	s.line1, s.line2 = s.readPrice(east, 3400, 2, 3, 25, 3000), s.readPrice(east, 4500, 2, 4, 30, 4000)
	s.line1.Price.Stream, s.line2.Price.Stream = 1, 1

	s.finalEast, s.finalWest = s.readStadium(east, 20_100), s.readStadium(west, 20_200)
	for _, final := range []*record.Call{s.finalEast, s.finalWest} {
		full, crowded := final.Read.Answers[0], record.Counts{RideRequest: 20}
		full.Cell, full.Totals, full.Shards, full.Windows = park, crowded, record.Shards{East: crowded}, nil
		for _, seconds := range windowSeconds {
			full.Windows = append(full.Windows, record.Window{Seconds: seconds, Counts: crowded, Riders: 20})
		}
		final.Read.Cells, final.Read.Answers, final.Read.Final = append(final.Read.Cells, park), append(final.Read.Answers, full), true
	}
	return s
}

// judge feeds the story to a checker as a recorder would, horizons included.
func (s *story) judge() Verdict {
	c := New(func(Violation) {})
	c.Add(record.Entry{Setup: &record.Setup{MaxAge: time.Hour}})
	c.Add(record.Entry{Clashes: s.clashes})
	for i := range s.conditions {
		c.Add(record.Entry{Conditions: &s.conditions[i]})
	}
	c.Add(record.Entry{Alarm: s.alarm})
	slices.SortStableFunc(s.calls, func(a, b *record.Call) int { return cmp.Compare(a.End, b.End) })
	for i, call := range s.calls {
		c.Add(record.Entry{Call: call})
		horizon := call.End
		for _, later := range s.calls[i+1:] {
			horizon = min(horizon, later.Start)
		}
		c.Add(record.Entry{Horizon: horizon})
	}
	return c.Finish()
}

func (s *story) under(conditions record.Conditions) {
	conditions.At = at(0)
	s.conditions = []record.Conditions{conditions}
}

func (s *story) drop(calls ...*record.Call) {
	s.calls = slices.DeleteFunc(s.calls, func(call *record.Call) bool { return slices.Contains(calls, call) })
}

func cellOf(call *record.Call) *record.Cell        { return &call.Read.Answers[0] }
func priceOf(call *record.Call) *record.Multiplier { return &call.Price.Answers[0] }

// streamFromOldWindows publishes, 90 s into a fault, a demand that was right for the first minute.
func (s *story) streamFromOldWindows(watermarkMS int64) *record.Call {
	s.under(record.Conditions{Mode: record.Faulty})
	line := s.readPrice(east, 90_000, 3, 10, 50, 89_900)
	priceOf(line).Previous = 4.9
	line.Price.Stream = 1
	priceOf(line).WatermarkMS, priceOf(line).Partial = t0+watermarkMS, watermarkMS < 88_000
	return line
}

// unpublished reads the park as a cell that has never published.
func (s *story) unpublished(ms int64) *record.Multiplier {
	got := priceOf(s.readPrice(east, ms, 2, 0, 10, 0))
	got.Previous, got.Demand, got.PublishedMS, got.WatermarkMS = 1, 0, 0, t0
	return got
}
