package quick

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// AppendJSON writes the answers that are given most often, with snake_case and zero
// values. A Cell must have all of its parts. For any other message it reports false.
func AppendJSON(b []byte, m proto.Message) ([]byte, bool) {
	switch m := m.(type) {
	case *apiv1.Cell:
		return appendCellJSON(slices.Grow(b, cellJSONBytes), m), true
	case *apiv1.ReadCellsResponse:
		return appendCellsJSON(slices.Grow(b, len(m.Cells)*cellJSONBytes), m.Cells), true
	case *apiv1.Multiplier:
		if isPlain(m) {
			return appendMultiplierJSON(b, m), true
		}
	case *apiv1.ReadMultipliersResponse:
		if allPlain(m.Multipliers, m.Refused) {
			return append(appendListsJSON(b, m.Multipliers, m.Refused), '}'), true
		}
	case *apiv1.ReadAreaResponse:
		if allPlain(m.Multipliers, m.Refused) && needsNoEscape(m.Next) {
			b = appendListsJSON(b, m.Multipliers, m.Refused)
			b = strconv.AppendInt(append(b, `,"watermark_ms":"`...), m.WatermarkMs, 10)
			b = strconv.AppendBool(append(b, `","partial":`...), m.Partial)
			return append(append(append(b, `,"next":"`...), m.Next...), `"}`...), true
		}
	case *apiv1.SendResponse:
		if m.ByBatch == nil {
			b = strconv.AppendInt(append(b, `{"commit_ms":"`...), m.CommitMs, 10)
			b = strconv.AppendUint(append(b, `","accepted":"`...), m.Accepted, 10)
			b = strconv.AppendUint(append(b, `","duplicates":"`...), m.Duplicates, 10)
			return append(b, `"}`...), true
		}
	}
	return b, false
}

func needsNoEscape(s string) bool {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// needsNoExponent reports whether protojson writes a number as plain digits.
func needsNoExponent(f float64) bool { return f == 0 || math.Abs(f) >= 1e-6 && math.Abs(f) < 1e21 }

// isPlain reports whether none of a multiplier's strings needs an escape, and none of its numbers an exponent.
func isPlain(m *apiv1.Multiplier) bool {
	for name, value := range m.Inputs {
		if !needsNoEscape(name) || !needsNoExponent(value) {
			return false
		}
	}
	return needsNoExponent(m.Multiplier) && needsNoExponent(m.Previous) &&
		needsNoEscape(m.Cell) && needsNoEscape(m.OwnerRegion) && needsNoEscape(m.OwnerNode) && needsNoEscape(m.Cap) && needsNoEscape(m.Product) &&
		needsNoEscape(m.Label) && needsNoEscape(m.GetPublishedLabel()) && needsNoEscape(m.GetUnconfirmedRegion()) && needsNoEscape(m.Gap.GetRegion())
}

func allPlain(list []*apiv1.Multiplier, refused []*apiv1.Refused) bool {
	for _, r := range refused {
		if r.Zones != nil || !needsNoEscape(r.Cell) || !needsNoEscape(r.Reason) || !needsNoEscape(r.OwnerRegion) || !needsNoEscape(r.Product) {
			return false
		}
	}
	return !slices.ContainsFunc(list, func(m *apiv1.Multiplier) bool { return !isPlain(m) })
}

// multiplierJSONBytes is about the size of a multiplier's JSON.
const multiplierJSONBytes = 360

// appendListsJSON opens an object, and writes its first two fields.
func appendListsJSON(b []byte, list []*apiv1.Multiplier, refused []*apiv1.Refused) []byte {
	b = append(slices.Grow(b, len(list)*multiplierJSONBytes), `{"multipliers":[`...)
	for i, m := range list {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendMultiplierJSON(b, m)
	}
	b = append(b, `],"refused":[`...)
	for i, r := range refused {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(append(b, `{"cell":"`...), r.Cell...)
		b = append(append(b, `","reason":"`...), r.Reason...)
		b = append(append(b, `","owner_region":"`...), r.OwnerRegion...)
		b = append(append(b, `","product":"`...), r.Product...)
		b = append(b, `"}`...)
	}
	return append(b, ']')
}

func appendMultiplierJSON(b []byte, m *apiv1.Multiplier) []byte {
	b = append(append(b, `{"cell":"`...), m.Cell...)
	b = strconv.AppendFloat(append(b, `","multiplier":`...), m.Multiplier, 'f', -1, 64)
	b = strconv.AppendFloat(append(b, `,"previous":`...), m.Previous, 'f', -1, 64)
	b = strconv.AppendUint(append(b, `,"demand":"`...), m.Demand, 10)
	b = strconv.AppendUint(append(b, `","supply":"`...), m.Supply, 10)
	b = strconv.AppendUint(append(b, `","epoch":"`...), m.Epoch, 10)
	b = strconv.AppendUint(append(b, `","version":"`...), m.Version, 10)
	b = append(append(b, `","owner_region":"`...), m.OwnerRegion...)
	b = append(append(b, `","owner_node":"`...), m.OwnerNode...)
	b = strconv.AppendInt(append(b, `","published_ms":"`...), m.PublishedMs, 10)
	b = strconv.AppendInt(append(b, `","watermark_ms":"`...), m.WatermarkMs, 10)
	b = strconv.AppendBool(append(b, `","partial":`...), m.Partial)
	b = strconv.AppendUint(append(b, `,"policy_version":"`...), m.PolicyVersion, 10)
	b = append(append(b, `","cap":"`...), m.Cap...)
	b = append(append(b, `","product":"`...), m.Product...)
	b = appendMapJSON(append(b, `","inputs":`...), m.Inputs, appendFloatJSON)
	if m.ReaffirmedMs != nil {
		b = append(strconv.AppendInt(append(b, `,"reaffirmed_ms":"`...), *m.ReaffirmedMs, 10), '"')
	}
	b = append(strconv.AppendInt(append(b, `,"as_of_ms":"`...), m.AsOfMs, 10), '"')
	if m.SnapshotDone != nil {
		b = strconv.AppendBool(append(b, `,"snapshot_done":`...), *m.SnapshotDone)
	}
	if m.Gap != nil {
		b = appendGapJSON(append(b, `,"gap":`...), m.Gap)
	}
	if m.VoidMs != nil {
		b = append(strconv.AppendInt(append(b, `,"void_ms":"`...), *m.VoidMs, 10), '"')
	}
	if m.UnconfirmedRegion != nil {
		b = append(append(append(b, `,"unconfirmed_region":"`...), *m.UnconfirmedRegion...), '"')
	}
	b = append(append(append(b, `,"label":"`...), m.Label...), '"')
	if m.PublishedLabel != nil {
		b = append(append(append(b, `,"published_label":"`...), *m.PublishedLabel...), '"')
	}
	return append(b, '}')
}

func appendFloatJSON(b []byte, f float64) []byte { return strconv.AppendFloat(b, f, 'f', -1, 64) }

// appendMapJSON takes names that need no escapes.
func appendMapJSON[V any](b []byte, values map[string]V, appendValue func([]byte, V) []byte) []byte {
	if len(values) == 0 {
		return append(b, "{}"...)
	}
	names := make([]string, 0, 16) // on the stack
	for name := range values {
		names = append(names, name)
	}
	slices.Sort(names)
	before := `{"`
	for _, name := range names {
		b = append(append(append(b, before...), name...), `":`...)
		b, before = appendValue(b, values[name]), `,"`
	}
	return append(b, '}')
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
		b = appendMapJSON(append(b, `","signals":`...), w.Signals, appendSignalWindowJSON)
		before = `},{"seconds":`
	}
	b = appendCountsJSON(append(b, `}],"totals":`...), c.Totals)
	b = appendCountsJSON(append(b, `,"shards":{"east":`...), c.Shards.East)
	b = appendCountsJSON(append(b, `,"west":`...), c.Shards.West)
	b = appendCountsJSON(append(b, `,"both":`...), c.Shards.Both)
	if b = append(b, '}'); c.FreeDrivers != nil {
		b = append(strconv.AppendUint(append(b, `,"free_drivers":"`...), *c.FreeDrivers, 10), '"')
	}
	b = append(append(b, `,"product":"`...), c.Product...)
	b = strconv.AppendUint(append(b, `","lives":{"east":`...), uint64(c.Lives.East), 10)
	b = strconv.AppendUint(append(b, `,"west":`...), uint64(c.Lives.West), 10)
	b = append(b, `},"gaps":[`...)
	for i, gap := range c.Gaps {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendGapJSON(b, gap)
	}
	return append(appendMapJSON(append(b, `],"signal_totals":`...), c.SignalTotals, appendSignalTotalsJSON), '}')
}

func appendGapJSON(b []byte, gap *apiv1.Gap) []byte {
	b = append(append(b, `{"region":"`...), gap.Region...)
	b = strconv.AppendInt(append(b, `","after_ms":"`...), gap.AfterMs, 10)
	b = strconv.AppendInt(append(b, `","through_ms":"`...), gap.ThroughMs, 10)
	b = strconv.AppendBool(append(b, `","open_ended":`...), gap.OpenEnded)
	b = strconv.AppendBool(append(b, `,"may_count_twice":`...), gap.MayCountTwice)
	b = strconv.AppendBool(append(b, `,"growing":`...), gap.Growing)
	return append(b, '}')
}

func appendSignalWindowJSON(b []byte, w *apiv1.SignalWindow) []byte {
	b = append(b, '{')
	if w.Count != nil {
		b = append(strconv.AppendUint(append(b, `"count":"`...), *w.Count, 10), `",`...)
	}
	if w.Sum != nil {
		b = append(strconv.AppendInt(append(b, `"sum":"`...), *w.Sum, 10), `",`...)
	}
	if w.Distinct != nil {
		b = append(strconv.AppendUint(append(b, `"distinct":"`...), *w.Distinct, 10), `",`...)
	}
	if w.Last != nil {
		b = strconv.AppendInt(append(b, `"last":`...), int64(*w.Last), 10)
	}
	return append(bytes.TrimSuffix(b, []byte{','}), '}')
}

func appendSignalTotalsJSON(b []byte, t *apiv1.SignalTotals) []byte {
	part := func(before string, p *apiv1.SignalTotals_Part) {
		b = strconv.AppendUint(append(append(b, before...), `:{"count":"`...), p.Count, 10)
		b = append(strconv.AppendInt(append(b, `","sum":"`...), p.Sum, 10), `"}`...)
	}
	part(`{"totals"`, t.Totals)
	part(`,"east"`, t.East)
	part(`,"west"`, t.West)
	part(`,"both"`, t.Both)
	return append(b, '}')
}

func appendCountsJSON(b []byte, c *apiv1.Counts) []byte {
	b = strconv.AppendUint(append(b, `{"driver_available":"`...), c.DriverAvailable, 10)
	b = strconv.AppendUint(append(b, `","driver_busy":"`...), c.DriverBusy, 10)
	b = strconv.AppendUint(append(b, `","ride_request":"`...), c.RideRequest, 10)
	b = strconv.AppendUint(append(b, `","trip_completed":"`...), c.TripCompleted, 10)
	b = strconv.AppendUint(append(b, `","fare_cents":"`...), c.FareCents, 10)
	return append(b, `"}`...)
}
