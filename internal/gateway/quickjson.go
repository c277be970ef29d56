package gateway

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// protojson defines the API's JSON, but it works by reflection, and would cost
// more for an event or a cell than all else that is done with it. This file is
// a short cut for those two, and tests hold it to protojson's results.

var errUnusual = errors.New("left to protojson")

// quickDecode fills req from JSON in its ordinary form. On anything else, valid
// or not, it reports false, and leaves req in any state.
func quickDecode(data []byte, req *apiv1.SendRequest) bool {
	d, seen := jx.DecodeBytes(data), false
	err := d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		if string(key) != "batches" || seen {
			return errUnusual
		}
		seen = true
		return d.Arr(func(d *jx.Decoder) error {
			batch := &apiv1.Batch{}
			req.Batches = append(req.Batches, batch)
			return decodeBatch(d, batch)
		})
	})
	return err == nil && d.Skip() == io.EOF
}

func decodeBatch(d *jx.Decoder, batch *apiv1.Batch) error {
	var seen fieldSet
	return d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		v := scalar{d: d}
		switch string(key) {
		case "source":
			batch.Source = string(v.text())
			return seen.add(1, v)
		case "first_seq":
			batch.FirstSeq = v.whole(64)
			return seen.add(2, v)
		case "packed": // as written by encoders that keep zero values
			if len(v.text()) > 0 {
				return errUnusual
			}
			return seen.add(4, v)
		case "events":
			if err := seen.add(3, v); err != nil {
				return err
			}
			return d.Arr(func(d *jx.Decoder) error {
				e := &apiv1.Event{}
				batch.Events = append(batch.Events, e)
				return decodeEvent(d, e)
			})
		}
		return errUnusual
	})
}

func decodeEvent(d *jx.Decoder, e *apiv1.Event) error {
	var seen fieldSet
	return d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		v, field := scalar{d: d}, 0
		switch string(key) {
		case "time_ms":
			field, e.TimeMs = 1, int64(v.whole(63))
		case "cell":
			field, e.Cell = 2, string(v.text())
		case "kind":
			field, e.Kind = 3, apiv1.Kind(apiv1.Kind_value[string(v.text())])
			v.unusual = v.unusual || e.Kind == 0
		case "actor":
			field, e.Actor = 4, new(v.whole(64))
		case "fare_cents":
			field, e.FareCents = 5, uint32(v.whole(32))
		case "lat":
			field, e.Lat = 6, new(v.real())
		case "lng":
			field, e.Lng = 7, new(v.real())
		default:
			return errUnusual
		}
		return seen.add(field, v)
	})
}

// fieldSet notices a field that is given twice.
type fieldSet uint8

func (s *fieldSet) add(field int, v scalar) error {
	if v.unusual || *s&(1<<field) != 0 {
		return errUnusual
	}
	*s |= 1 << field
	return nil
}

// scalar reads one value, and notes if it isn't of the plainest kind.
type scalar struct {
	d       *jx.Decoder
	unusual bool
}

func (s *scalar) raw() (value []byte, quoted bool) {
	kind := s.d.Next()
	if kind != jx.String && kind != jx.Number {
		s.unusual = true
		return nil, false
	}
	value, err := s.d.Raw()
	if s.unusual = err != nil; !s.unusual && kind == jx.String {
		return value[1 : len(value)-1], true
	}
	return value, false
}

func (s *scalar) text() []byte {
	value, quoted := s.raw()
	s.unusual = s.unusual || !quoted || bytes.IndexByte(value, '\\') >= 0 || !utf8.Valid(value)
	return value
}

func (s *scalar) whole(bits int) uint64 {
	value, _ := s.raw()
	n, err := strconv.ParseUint(string(value), 10, bits)
	s.unusual = s.unusual || err != nil || len(value) > 1 && value[0] == '0'
	return n
}

func (s *scalar) real() float64 {
	value, quoted := s.raw()
	x, err := strconv.ParseFloat(string(value), 64)
	s.unusual = s.unusual || err != nil || quoted
	return x
}

// cellJSONBytes is about the size of a cell's JSON.
const cellJSONBytes = 1200

func appendCellsJSON(b []byte, cells []*apiv1.Cell) []byte {
	b = append(b, `{"cells":[`...)
	for i, c := range cells {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendCellJSON(b, c)
	}
	return append(b, "]}"...)
}

// appendCellJSON takes a cell as cellMessage.fill makes it.
func appendCellJSON(b []byte, c *apiv1.Cell) []byte {
	b = append(append(b, `{"cell":"`...), c.Cell...)
	b = strconv.AppendInt(append(b, `","window_end_ms":"`...), c.WindowEndMs, 10)
	b = strconv.AppendInt(append(b, `","watermark_ms":"`...), c.WatermarkMs, 10)
	b = strconv.AppendInt(append(b, `","watermarks":{"east":"`...), c.Watermarks.East, 10)
	b = strconv.AppendInt(append(b, `","west":"`...), c.Watermarks.West, 10)
	b = strconv.AppendBool(append(b, `"},"partial":`...), c.Partial)
	before := `,"windows":[{"seconds":`
	for _, w := range c.Windows {
		b = strconv.AppendUint(append(b, before...), uint64(w.Seconds), 10)
		b = appendCountsJSON(append(b, `,"counts":`...), w.Counts)
		b = strconv.AppendUint(append(b, `,"drivers":"`...), w.Drivers, 10)
		b = strconv.AppendUint(append(b, `","riders":"`...), w.Riders, 10)
		before = `"},{"seconds":`
	}
	b = appendCountsJSON(append(b, `"}],"totals":`...), c.Totals)
	b = appendCountsJSON(append(b, `,"shards":{"east":`...), c.Shards.East)
	b = appendCountsJSON(append(b, `,"west":`...), c.Shards.West)
	b = appendCountsJSON(append(b, `,"both":`...), c.Shards.Both)
	return append(b, "}}"...)
}

func appendCountsJSON(b []byte, c *apiv1.Counts) []byte {
	b = strconv.AppendUint(append(b, `{"driver_available":"`...), c.DriverAvailable, 10)
	b = strconv.AppendUint(append(b, `","driver_busy":"`...), c.DriverBusy, 10)
	b = strconv.AppendUint(append(b, `","ride_request":"`...), c.RideRequest, 10)
	b = strconv.AppendUint(append(b, `","trip_completed":"`...), c.TripCompleted, 10)
	b = strconv.AppendUint(append(b, `","fare_cents":"`...), c.FareCents, 10)
	return append(b, `"}`...)
}
