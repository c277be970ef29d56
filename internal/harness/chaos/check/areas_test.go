package check

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// The park is at 2.5 from 3 s, and at 3.0 from 4 s. It is at 5.0 from 8 s on, which a read at 12 s shows.

func (s *story) leaveOut(ms int64, above float64) *record.Area {
	area := &record.Area{Above: above, Absent: []string{park}, WatermarkMS: t0 + ms - 300}
	s.call(east, ms, ms+10, record.Call{Price: &record.Price{Area: area}})
	return area
}

// hold has a mirror or a stream give a publication of the story's.
func (s *story) hold(part record.Part, ms int64, version uint64, watermarkMS int64) *record.Call {
	call := s.readPrice(east, ms, 2+version/6, version, 10+5*int64(version), 1000*int64(version))
	call.Price.Stream, call.Price.Part = 7, part
	if priceOf(call).WatermarkMS = t0 + watermarkMS; version == 0 {
		*priceOf(call) = record.Multiplier{Cell: park, Multiplier: 1, WatermarkMS: t0 + watermarkMS}
	}
	priceOf(call).AsOfMS = priceOf(call).PublishedMS
	return call
}

func (s *story) endSnapshot(ms int64) {
	s.call(east, ms, ms, record.Call{Price: &record.Price{Stream: 7, Part: record.SnapshotDone, Cells: []string{park}}})
}

func TestEachCheckOfAreasCanFail(t *testing.T) {
	for _, test := range []struct {
		name   string
		breaks Rule
		doctor func(*story)
	}{
		{"an area leaves out a cell that is not above its limit", kept, func(s *story) { s.leaveOut(9000, 5) }},
		{"an area leaves out a surge", AreaLacks, func(s *story) { s.leaveOut(9000, 1) }},
		{"an area lacks a zone, and is not partial", Partial, func(s *story) { s.leaveOut(9000, 5).Lacking = true }},
		{"an area's old watermark is not partial", Partial, func(s *story) { s.leaveOut(9000, 5).WatermarkMS -= 2000 }},
		{"a mirror trails, and says so", kept, func(s *story) { s.hold(record.Look, 4500, 3, 3900) }},
		{"a mirror has missed a publication", MirrorWrong, func(s *story) { s.hold(record.Look, 9500, 4, 9000) }},
		{"a mirror lacks a surge", MirrorWrong, func(s *story) { s.hold(record.Look, 9500, 0, 9000) }},
		{"a mirror goes back from its client's read", WentBack, func(s *story) { s.hold(record.OwnRead, 4300, 4, 4000); s.hold(record.Look, 4500, 3, 3900) }},
		{"a stale mirror answers", MirrorStale, func(s *story) { s.hold(record.LenientLook, 6000, 3, 3900) }},
		{"a mirror gives a partial price unasked", MirrorStale, func(s *story) { priceOf(s.hold(record.Look, 6000, 3, 3900)).Partial = true }},
		{"a mirror gives a partial price as asked", kept, func(s *story) { priceOf(s.hold(record.LenientLook, 6000, 3, 3900)).Partial = true }},
		{"a mirror refuses for good", Stale, func(s *story) {
			s.hold(record.Look, 4000, 3, 0).Price.Answers = nil
			s.hold(record.Look, 9500, 3, 0).Price.Answers = nil
		}},
		{"a snapshot is followed by the next publication", kept, func(s *story) {
			s.hold(record.InSnapshot, 3500, 3, 3200)
			s.endSnapshot(3600)
			s.hold(record.Change, 4100, 4, 3700)
		}},
		{"a stream skips a publication", StreamGap, func(s *story) {
			s.hold(record.InSnapshot, 4500, 4, 4200)
			s.endSnapshot(4600)
			s.hold(record.Change, 6100, 6, 5700)
		}},
		{"a snapshot lacks a surge", MirrorWrong, func(s *story) { s.endSnapshot(9400); s.hold(record.Watermark, 9500, 0, 9000) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			s.readPrice(east, 19_000, 3, 8, 50, 8000)
			test.doctor(s)
			s.expect(t, test.breaks)
		})
	}
}
