package check

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

func TestEachCheckOfTheHistoryCanFail(t *testing.T) {
	type histories = [2]*record.History
	dropFirst := func(_ *story, h histories) {
		h[east].Publications, h[west].Publications = h[east].Publications[1:], h[west].Publications[1:]
	}
	for _, test := range []struct {
		name   string
		breaks Rule
		doctor func(*story, histories)
	}{
		{"untouched", kept, func(*story, histories) {}},
		{"a value is in neither", HistoryLacks, dropFirst},
		{"a value was lost with its region", kept, func(s *story, h histories) {
			s.under(record.Conditions{Mode: record.Faulty, Lost: "east", Wiped: "east"})
			dropFirst(s, h)
		}},
		{"a value was lost with the other region", HistoryLacks, func(s *story, h histories) {
			s.under(record.Conditions{Mode: record.Faulty, Lost: "west", Wiped: "west"})
			dropFirst(s, h)
		}},
		{"a value was lost in a takeover, though its region came back", HistoryLacks, func(s *story, h histories) {
			s.under(record.Conditions{Mode: record.Faulty, Lost: "east"})
			dropFirst(s, h)
		}},
		{"a value is kept with other inputs", HistoryLacks, func(_ *story, h histories) { h[east].Publications[1].Demand++; h[west].Publications[1].Demand++ }},
		{"the regions differ", HistoryDiverged, func(_ *story, h histories) { h[west].Publications[1].WatermarkMS++ }},
		{"a region stays partial", HistoryLacks, func(_ *story, h histories) { h[west].Partial = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, h := newStory(), histories{}
			for region := range h {
				h[region] = &record.History{Cell: park, FromMS: t0, ToMS: t0 + 20_000}
				for _, read := range []*record.Call{s.price1, s.price2, s.handedOver, s.settled} {
					h[region].Publications = append(h[region].Publications, *priceOf(read))
				}
				s.call(region, 21_000, 21_010, record.Call{History: h[region]})
			}
			test.doctor(s, h)
			s.expect(t, test.breaks)
		})
	}
}

func TestAPastMultiplierMustBeTheOneInForce(t *testing.T) {
	for given, breaks := range []Rule{HistoryAt, kept, HistoryAt} {
		s := newStory()
		listed := []record.Multiplier{*priceOf(s.price1), *priceOf(s.price2), *priceOf(s.handedOver), *priceOf(s.settled)}
		for region := range record.Regions {
			s.call(region, 21_000, 21_010, record.Call{History: &record.History{Cell: park, FromMS: t0, ToMS: t0 + 20_000, Publications: listed}})
		}
		answers := []record.Multiplier{listed[0], listed[1], listed[3]}
		s.call(east, 21_020, 21_030, record.Call{Past: &record.Past{Cell: park, AtMS: listed[1].PublishedMS, Answer: answers[given]}})
		s.expect(t, breaks)
	}
}

func TestOnlyAnotherTermOverrulesAPastMultiplier(t *testing.T) {
	for _, c := range []struct {
		terms   uint64
		afterMS int64
		breaks  Rule
	}{{1, 0, kept}, {0, 0, HistoryAt}, {1, 11_000, HistoryAt}} {
		s := newStory()
		listed := []record.Multiplier{*priceOf(s.price1), *priceOf(s.price2), *priceOf(s.handedOver), *priceOf(s.settled)}
		s.under(record.Conditions{Mode: record.Faulty, Lost: "west"})
		s.conditions = append(s.conditions, record.Conditions{At: record.FromMS(listed[3].PublishedMS), Mode: record.Faulty})
		for region := range record.Regions {
			s.call(region, 21_000, 21_010, record.Call{History: &record.History{Cell: park, FromMS: t0, ToMS: t0 + 20_000, Publications: listed}})
		}
		answer := listed[0]
		answer.Epoch = listed[3].Epoch + c.terms<<32
		s.call(east, 21_020, 21_030, record.Call{Past: &record.Past{Cell: park, AtMS: listed[3].PublishedMS + c.afterMS, Answer: answer}})
		s.expect(t, c.breaks)
	}
}

func TestAReadMustHaveBeenInForce(t *testing.T) {
	wrongClocks := record.Conditions{Mode: record.Faulty, ClockOff: true}
	for name, c := range map[string]struct {
		breaks Rule
		doctor func(s *story, past *record.Past)
	}{
		"all is well": {kept, func(*story, *record.Past) {}},
		"as of its successor's date, by wrong clocks": {AsOf, func(s *story, _ *record.Past) {
			s.under(wrongClocks)
			priceOf(s.price1).AsOfMS = priceOf(s.price2).PublishedMS
		}},
		"as of a time before its date": {AsOf, func(s *story, _ *record.Past) { priceOf(s.price1).AsOfMS = priceOf(s.price1).PublishedMS - 1 }},
		"at_ms gives another, by wrong clocks": {AsOf, func(s *story, past *record.Past) {
			s.under(wrongClocks)
			past.Answer = *priceOf(s.price2)
		}},
		"read before its date": {HistoryAt, func(s *story, _ *record.Past) {
			s.price2.End = record.FromMS(priceOf(s.price2).PublishedMS - 20)
			s.price2.Start = s.price2.End
		}},
		"read after its successor's date": {HistoryAt, func(s *story, _ *record.Past) {
			late := priceOf(s.price2).PublishedMS - t0 + 20
			again := *priceOf(s.price1)
			s.call(east, late, late+10, record.Call{Price: &record.Price{Cells: []string{park}, Answers: []record.Multiplier{again}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			listed := []record.Multiplier{*priceOf(s.price1), *priceOf(s.price2), *priceOf(s.handedOver), *priceOf(s.settled)}
			for region := range record.Regions {
				s.call(region, 21_000, 21_010, record.Call{History: &record.History{Cell: park, FromMS: t0, ToMS: t0 + 20_000, Publications: listed}})
			}
			past := &record.Past{Cell: park, AtMS: listed[0].AsOfMS, Answer: listed[0], Read: &record.Fare{Multiplier: listed[0], At: s.price1.End}}
			s.call(east, 21_020, 21_030, record.Call{Past: past})
			c.doctor(s, past)
			s.expect(t, c.breaks)
		})
	}
}

// A publication in calm lacks a rider who was acknowledged 3 s before its date. The history says whether its watermark covered that rider.
func TestOldInputsAreLateOrWrongByTheirOwnWatermark(t *testing.T) {
	for watermarkMS, breaks := range map[int64]Rule{4000: Stale, 5500: PriceInputs, 7800: PriceInputs} {
		s := newStory()
		newcomer := record.Event{TimeMS: t0, Cell: park, Kind: record.RideRequest, Actor: 20}
		s.send(west, 5000, "late", record.Ack{Accepted: 1}, newcomer)
		listed := []record.Multiplier{*priceOf(s.price1), *priceOf(s.price2), *priceOf(s.handedOver), *priceOf(s.settled)}
		listed[3].WatermarkMS = t0 + watermarkMS
		for region := range record.Regions {
			s.call(region, 21_000, 21_010, record.Call{History: &record.History{Cell: park, FromMS: t0, ToMS: t0 + 20_000, Publications: listed}})
		}
		if got := s.judge().ByRule; got[breaks] != 1 || got[Stale]+got[PriceInputs] != 1 {
			t.Errorf("with a watermark of %d: want one %s, got %v", watermarkMS, breaks, got)
		}
	}
}
