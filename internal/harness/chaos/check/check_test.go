package check

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const kept Rule = ""

func setWatermark(call *record.Call, ms int64, partial bool) {
	got := cellOf(call)
	got.WatermarkMS, got.Watermarks.West, got.Partial = t0+ms, t0+ms, partial
}

// countBusyDriver has a read hold the event whose send got no answer.
func countBusyDriver(call *record.Call, times int64) {
	got := cellOf(call)
	got.Totals.DriverBusy, got.Shards.West.DriverBusy = times, times
	for i := range got.Windows {
		got.Windows[i].Counts.DriverBusy = times
	}
}

func acknowledge(call *record.Call) {
	call.Status, call.Reason, call.Send.Ack.Accepted = 200, "", sizeOf(call.Send)
}

// clash has the west acknowledge its own version of an identity before it hears the east's.
func (s *story) clash() {
	s.send(west, 100, "a", record.Ack{Accepted: 1}, s.unanswered.Send.Batches[0].Events...)
	for _, read := range []*record.Call{s.read, s.lagging, s.finalEast, s.finalWest} {
		countBusyDriver(read, 1)
	}
}

var doctorings = []struct {
	name   string
	breaks Rule
	doctor func(*story)
}{
	{"untouched", kept, func(*story) {}},
	{"an unanswered send counts once", kept, func(s *story) { countBusyDriver(s.finalEast, 1); countBusyDriver(s.finalWest, 1) }},
	{"an old watermark is owned up to in a fault", kept, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty})
		setWatermark(s.read, 1000, true)
	}},
	{"partial is anyone's guess with a wrong clock", kept, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, ClockOff: true})
		cellOf(s.read).Partial = true
	}},
	{"a slow read overlaps the next version", kept, func(s *story) { s.price1.End = at(4600) }},
	{"a new identity beside a reused one is stored", kept, func(s *story) {
		refuse(s.unanswered, 409, "identity_reused").Send.Reuse = true
		countBusyDriver(s.finalEast, 1)
		countBusyDriver(s.finalWest, 1)
	}},
	{"an owner admits that its windows lag", kept, func(s *story) { s.streamFromOldWindows(50_000) }},
	{"an overridden region says that the regions differ", kept, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Overridden: record.Regions[s.read.Region]})
		s.alarm = &record.Alarm{At: s.read.End}
	}},
	{"a new owner repeats the last publication", kept, func(s *story) { s.readPrice(east, 15_000, 4, 8, 50, 8000) }},
	{"four owners share one second's step", kept, func(s *story) { s.climb(250, 2, 1, 1, 1, 2) }},
	{"a region that wakes streams its last publication late", kept, func(s *story) {
		s.takeOver("east", 4)
		s.conditions = append(s.conditions, record.Conditions{At: at(4600), Mode: record.Faulty})
		s.readPrice(east, 5100, 2, 5, 35, 5000).Price.Stream = 2
	}},
	{"a takeover misses what never crossed", kept, func(s *story) { s.takeOver("east", 3) }},
	{"a cell that has never published has the inputs of the present", kept, func(s *story) { s.unpublished(50); s.unpublished(500).Demand = 120 }},
	{"a clash is reported", kept, func(s *story) { s.clash(); s.clashes = 1 }},

	{"a slow node is partial", kept, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Impaired: []string{s.read.Node, s.unanswered.Node}})
		setWatermark(s.read, 1000, true)
	}},

	{"a stampede makes a read partial", Spread, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Stampede: true})
		setWatermark(s.read, 1000, true)
	}},
	{"a doubted clock puts off the refusal of a mistimed event", kept, func(s *story) { s.doubtInAStampede(90_000) }},
	{"a doubted clock puts off good events", Spread, func(s *story) { s.doubtInAStampede(0) }},
	{"a slow node makes another partial", Spread, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Impaired: []string{"east-7"}})
		s.unanswered.Node = "east-7"
		setWatermark(s.read, 1000, true)
	}},
	{"a dead node makes another partial for 5 s", kept, func(s *story) { s.partialBesideADeadNode(s.read.Start + 1) }},
	{"a dead node makes another partial for longer", Spread, func(s *story) { s.partialBesideADeadNode(s.read.Start) }},
	{"a lost domain keeps another node from answering", Spread, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Impaired: []string{"east-7", "east-8"}})
	}},
	{"an acknowledged event is missing", Lost, func(s *story) { cellOf(s.read).Totals.RideRequest--; cellOf(s.read).Shards.East.RideRequest-- }},
	{"a late event misses its window", Lost, func(s *story) { cellOf(s.read).Windows[1].Counts.RideRequest-- }},
	{"a fare is short", Lost, func(s *story) { cellOf(s.read).Windows[2].Counts.FareCents-- }},
	{"an overridden region lacks an event", Lost, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Overridden: record.Regions[s.read.Region]})
		cellOf(s.read).Windows[2].Riders--
	}},
	{"the twin of an overridden region lacks an event", Lost, func(s *story) {
		s.under(record.Conditions{Mode: record.Faulty, Overridden: record.Regions[1-s.read.Region]})
		cellOf(s.read).Windows[2].Riders--
	}},
	{"regions are said to differ with no override", FalseAlarm, func(s *story) { s.alarm = &record.Alarm{At: s.read.End} }},
	{"a signal is exact", kept, func(s *story) { s.measured() }},
	{"a signal's event is missing", Lost, func(s *story) { s.measured().Windows[1].Signals.ETA.Count-- }},
	{"a negative value is dropped", Invented, func(s *story) { s.measured().Windows[0].Signals.ETA.Sum = 8 }},
	{"a signal's actor counts twice", Invented, func(s *story) { s.measured().Windows[2].Signals.ETA.Distinct++ }},
	{"the last value to arrive wins a tie", Lost, func(s *story) { s.measured().Windows[0].Signals.ETA.Last = 3 }},
	{"a value shows under another signal", Invented, func(s *story) { s.measured().Windows[0].Signals.Model.Last = 5 }},
	{"a signal's totals are missing", Lost, func(s *story) { s.measured().SignalTotals.ETA = record.SignalTotals{} }},
	{"a rider is missing", Lost, func(s *story) { cellOf(s.read).Windows[2].Riders-- }},
	{"a watermark runs ahead of the shards", Lost, func(s *story) { setWatermark(s.lagging, 305, false) }},
	{"the ack comes after the read that lacks it", Lost, func(s *story) {
		slow := s.send(east, 3000, "f", record.Ack{Accepted: 1}, rider)
		slow.End = at(4000)
		s.drop(s.finalEast, s.finalWest)
	}},
	{"an event that both regions took counts twice", Invented, func(s *story) { cellOf(s.read).Totals.TripCompleted++ }},
	{"distinct counts are summed", Invented, func(s *story) { cellOf(s.read).Windows[0].Riders++ }},
	{"a driver comes from nowhere", Invented, func(s *story) { cellOf(s.read).Windows[0].Drivers++ }},
	{"a late event is in too short a window", Invented, func(s *story) { cellOf(s.read).Windows[0].Counts.RideRequest++ }},
	{"a window holds its own end", Invented, func(s *story) { s.read.Read.WindowEndMS, cellOf(s.read).WindowEndMS = t0, t0 }},
	{"a region has what it was never sent", Invented, func(s *story) { cellOf(s.read).Shards.West.RideRequest++; cellOf(s.read).Shards.Both.RideRequest++ }},
	{"an event shows before it is sent", Invented, func(s *story) { countBusyDriver(s.read, 1) }},
	{"an unanswered send counts twice", Invented, func(s *story) { countBusyDriver(s.finalEast, 2) }},
	{"part of a refused request is stored", Invented, func(s *story) { cellOf(s.read).Totals.RideRequest++; cellOf(s.read).Shards.West.RideRequest++ }},
	{"refused content is stored", Invented, func(s *story) { cellOf(s.read).Totals.RideRequest++; cellOf(s.read).Shards.East.RideRequest++ }},
	{"shards don't add up", ShardSum, func(s *story) { cellOf(s.lagging).Shards.West.TripCompleted++ }},
	{"the regions settle a doubt differently", Diverged, func(s *story) { countBusyDriver(s.finalWest, 1) }},
	{"a region never drains", Diverged, func(s *story) { setWatermark(s.finalEast, 304, true) }},
	{"a region is never read at the end", Diverged, func(s *story) { s.drop(s.finalWest) }},
	{"an ack lands behind a watermark", ClosedEarly, func(s *story) { acknowledge(s.unanswered); s.unanswered.Send.Ack.CommitMS = t0 + 3400 }},
	{"a resend is accepted again", AckCounts, func(s *story) { s.resend.Send.Ack.Accepted, s.resend.Send.Ack.Duplicates = 1, 1 }},
	{"an ack leaves an event out", AckCounts, func(s *story) { s.first.Send.Ack.Accepted-- }},
	{"too old an event is taken", Admission, func(s *story) { acknowledge(s.refused) }},
	{"an ill-formed event is taken", Admission, func(s *story) { s.resend.Send.Invalid = true }},
	{"a good event is called too old", Admission, func(s *story) { refuse(s.resend, 400, "too_old") }},
	{"a resend is called a reuse", Admission, func(s *story) { refuse(s.resend, 409, "identity_reused") }},
	{"a reuse is acknowledged", ReuseUnnoticed, func(s *story) { acknowledge(s.reuse) }},
	{"a reuse is acknowledged by a twin that had heard", ReuseUnnoticed, func(s *story) {
		s.clashes = 1
		s.send(west, 30_000, "a", record.Ack{Accepted: 1}, trip)
	}},
	{"a clash is not reported", ReuseUnnoticed, (*story).clash},
	{"an error has no reason", Form, func(s *story) { refuse(s.unanswered, 500, "") }},
	{"an answer is not JSON", Form, func(s *story) { s.read.Malformed = "garbage" }},
	{"the watermark is not the least", Form, func(s *story) { cellOf(s.lagging).WatermarkMS += 100 }},
	{"cells come out of order", Form, func(s *story) { s.finalEast.Read.Cells = []string{park, stadium} }},
	{"a stream strays from its zone", Form, func(s *story) { s.line1.Price.Cells = []string{stadium} }},
	{"an old watermark is not owned up to", Partial, func(s *story) { setWatermark(s.read, 1500, false) }},
	{"a fresh read says partial", Partial, func(s *story) { cellOf(s.read).Partial = true }},
	{"a stale multiplier doesn't say partial", Partial, func(s *story) { priceOf(s.settled).WatermarkMS -= 3000 }},
	{"the watermark is old with nothing broken", Stale, func(s *story) { setWatermark(s.read, 1000, true) }},
	{"the default window is not the open one", WindowEnd, func(s *story) { cellOf(s.read).WindowEndMS -= 1000 }},
	{"a past window is ignored", WindowEnd, func(s *story) { s.read.Read.WindowEndMS = t0 + 1000 }},
	{"a good window is refused", WindowEnd, func(s *story) { refuse(s.read, 400, "invalid") }},
	{"a read doesn't wait for its watermark", MinWatermark, func(s *story) { s.read.Read.MinWatermarkMS = t0 + 3500 }},
	{"two nodes give one version", TwoOwners, func(s *story) { priceOf(s.price2Again).OwnerNode = "east-3" }},
	{"two nodes share an epoch", TwoOwners, func(s *story) { priceOf(s.settled).OwnerNode = "east-3" }},
	{"a version has two values", TwoValues, func(s *story) { priceOf(s.price2Again).Multiplier = 2.9 }},
	{"a version goes back", WentBack, func(s *story) { s.price1.Start, s.price1.End = at(4320), at(4330) }},
	{"an epoch goes back", WentBack, func(s *story) { s.price2Again.Start, s.price2Again.End = at(6320), at(6330) }},
	{"a stream repeats itself", WentBack, func(s *story) { *priceOf(s.line2) = *priceOf(s.line1) }},
	{"a step is too long", PriceStep, func(s *story) { priceOf(s.settled).Previous = 4.4 }},
	{"a step passes its target", PriceStep, func(s *story) { priceOf(s.settled).Demand = 110 }},
	{"nothing changes", PriceStep, func(s *story) { priceOf(s.settled).Previous = 5 }},
	{"previous is not the last value", PriceStep, func(s *story) { priceOf(s.price2).Previous = 2.6 }},
	{"one unseen publication changes nothing", PriceStep, func(s *story) { priceOf(s.settled).Previous, priceOf(s.settled).Multiplier = 4, 4.5 }},
	{"a cell is above 1.0 without having published", PriceStep, func(s *story) { s.unpublished(50).Multiplier = 1.1 }},
	{"two whole steps in a second", PriceRate, func(s *story) { priceOf(s.price2).PublishedMS -= 100 }},
	{"each new owner has a step of its own", PriceRate, func(s *story) { s.climb(250, 2, 1, 1, 2) }},
	{"five publications in a second", PriceRate, func(s *story) { s.climb(200, 1, 1, 1, 1, 1) }},
	{"a new owner's time stands still", PriceRate, func(s *story) { s.climb(0, 1, 1) }},
	{"unseen publications are too fast", PriceRate, func(s *story) { priceOf(s.settled).PublishedMS -= 1100 }},
	{"time runs ahead to make room for steps", PriceRate, func(s *story) { priceOf(s.settled).PublishedMS += 9000 }},
	{"two reads can't be put in order", NotLinearizable, func(s *story) { s.price1.Start, s.price1.End = at(4320), at(4330) }},
	{"a read in the midst of its version's is late", NotLinearizable, func(s *story) { s.readPrice(east, 4320, 2, 3, 25, 3000) }},
	{"demand is invented", PriceInputs, func(s *story) { priceOf(s.settled).Demand++ }},
	{"demand is from a window long gone", PriceInputs, func(s *story) { s.readPrice(east, 90_000, 3, 9, 45, 89_900) }},
	{"demand is invented in a fault", PriceInputs, func(s *story) { s.under(record.Conditions{Mode: record.Faulty}); priceOf(s.settled).Demand++ }},
	{"an owner hides that its windows lag", PriceInputs, func(s *story) { s.streamFromOldWindows(89_800) }},
	{"demand is short on a stream in a fault", PriceInputs, func(s *story) { priceOf(s.streamFromOldWindows(50_000)).Demand = 59 }},
	{"demand is short", PriceInputs, func(s *story) { priceOf(s.handedOver).Demand-- }},
	{"a price stops short of its target", PriceStale, func(s *story) { priceOf(s.settled).Multiplier = 4.9 }},
	{"a new owner starts from scratch", PriceReset, func(s *story) { s.readPrice(east, 15_000, 4, 1, 15, 14_900) }},
	{"a new owner reads as never published", PriceReset, func(s *story) { s.unpublished(15_000).Epoch = 4 }},
	{"a new owner is a publication behind", PriceReset, func(s *story) { s.readPrice(east, 15_000, 4, 7, 45, 7000) }},
	{"a new owner jumps to the target", PriceReset, func(s *story) {
		s.drop(s.settled)
		*priceOf(s.handedOver) = *priceOf(s.readPrice(east, 6200, 3, 5, 50, 6000))
	}},
	{"a new owner gives the last version another value", PriceReset, func(s *story) { s.readPrice(east, 15_000, 4, 8, 49, 8000) }},
	{"a living region is taken over", TakenOver, func(s *story) { s.takeOver("", 4) }},
	{"a new life raises the term", kept, func(s *story) { s.leap(32, 0); s.under(record.Conditions{Mode: record.Faulty, NewLife: true}) }},
	{"a new life moves a zone", TakenOver, func(s *story) { s.takeOver("", 4); s.under(record.Conditions{Mode: record.Faulty, NewLife: true}) }},
	{"a zone goes there and back unseen", kept, func(s *story) { s.leap(2, 2) }},
	{"a zone's term rises by more than its moves", TakenOver, func(s *story) { s.leap(3, 2) }},
	{"a takeover misses what had crossed", PriceReset, func(s *story) { s.takeOver("east", 2) }},
	{"a takeover costs the survivor a price of its own", PriceReset, func(s *story) { s.takeOver("west", 3) }},
	{"a zone is handed back at an old price", PriceReset, func(s *story) {
		s.takeOver(record.Either, 4)
		s.readPrice(east, 4800, 1001<<32, 3, 25, 3000)
	}},
	{"a multiplier crosses a cut", AcrossCut, func(s *story) { s.under(record.Conditions{Mode: record.Faulty, Cut: true}) }},
	{"a region publishes before it hears from its twin", AcrossCut, func(s *story) { s.under(record.Conditions{Mode: record.Faulty, Muted: "east"}) }},
	{"a dormant region acknowledges", AcrossCut, func(s *story) { s.under(record.Conditions{Mode: record.Faulty, Dormant: "east"}) }},
	{"not_owner with nothing broken", AcrossCut, func(s *story) { refuse(s.price2, 503, "not_owner") }},
	{"the owner refuses in a cut", AcrossCut, func(s *story) {
		s.under(record.Conditions{Mode: record.OnlyCut})
		refuse(s.settled, 503, "not_owner")
	}},
	{"a rescale holds up a send", Paused, func(s *story) { s.under(record.Conditions{Mode: record.Rescaling}); s.unanswered.Since = at(1000) }},
	{"one node fails every send", Paused, func(s *story) { refuse(s.send(west, 13_000, "f", record.Ack{}, rider), 503, "unavailable") }},
	{"a node that stays fails every send in a rescale", Paused, func(s *story) {
		call := s.send(west, 13_000, "f", record.Ack{}, rider)
		refuse(call, 503, "unavailable")
		s.under(record.Conditions{Mode: record.Rescaling, Staying: []string{call.Node}})
	}},
	{"nothing was published", Unexercised, func(s *story) { s.drop(s.price1, s.price2, s.price2Again, s.handedOver, s.settled, s.line1, s.line2) }},
}

func TestEachCheckCanFail(t *testing.T) {
	for _, test := range doctorings {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			test.doctor(s)
			s.expect(t, test.breaks)
		})
	}
}

func (s *story) expect(t *testing.T, breaks Rule) {
	if verdict := s.judge(); breaks == kept && verdict.Violations > 0 || breaks != kept && verdict.ByRule[breaks] == 0 {
		t.Errorf("want %q, got %+v", breaks, verdict.Examples)
	}
}

func (s *story) partialBesideADeadNode(sparedFrom record.Time) {
	s.under(record.Conditions{Mode: record.Faulty, Impaired: []string{"east-7"}, SparedFrom: sparedFrom})
	s.unanswered.Node = "east-7"
	setWatermark(s.read, 1000, true)
}

func TestADoubtOfTheClockEnds(t *testing.T) {
	s, c := newStory(), New(func(Violation) {})
	s.doubtInAStampede(90_000)
	for ago, excused := range map[time.Duration]bool{9 * time.Minute: true, 11 * time.Minute: false} {
		c.timeline = timeline{{ClockOff: true}, {At: s.unanswered.Start.Add(-ago)}}
		if c.refusalPutOff(s.unanswered) != excused {
			t.Errorf("%v after the clock was put right: want excused to be %t", ago, excused)
		}
	}
}

// doubtInAStampede has a node that doubts its clock refuse a send, whose first event is moved so many milliseconds on.
func (s *story) doubtInAStampede(by int64) {
	s.under(record.Conditions{Mode: record.Faulty, Stampede: true, ClockOff: true})
	call := refuse(s.unanswered, 503, "unavailable")
	call.Message = "this node's clock is in doubt"
	call.Send.Batches[0].Events[0].TimeMS += by
}
