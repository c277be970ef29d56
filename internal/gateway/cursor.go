package gateway

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// rangeMark is followed by the number of a cursor's range. In any other range, the cursor would pass over publications that its reader never had.
const rangeMark = "-r"

// filterMark is followed by the filter that a cursor was read under, if any. It has passed over whatever that left out.
const filterMark, filterFormat = "-f", "%d.%d.%d"

// formatCursor returns the cursor of a scan's page. A cluster that hashes each cell by itself doesn't name the range.
func (g *Gateway) formatCursor(q *recollection, page *history.Page) string {
	text := history.FormatCursor(page.Next, page.Trail)
	if q.From > 0 || q.To != math.MaxInt64 || q.Zone != 0 {
		text += fmt.Sprintf(filterMark+filterFormat, max(q.From, 0), q.To, uint64(q.Zone))
	}
	if g.Cluster.RangeResolution == 0 {
		return text
	}
	return text + rangeMark + strconv.Itoa(int(q.id))
}

// parseCursor sets the place from which a scan goes on. q has its range and its filter.
func parseCursor(text string, q *recollection) *refusal.Error {
	place, number, named := strings.Cut(text, rangeMark)
	was := history.Query{To: math.MaxInt64}
	place, filterOK := history.CutMarked(place, filterMark, filterFormat, &was.From, &was.To, &was.Zone)
	id, err := strconv.ParseUint(number, 10, 32)
	var ok bool
	q.After, q.Trail, ok = history.ParseCursor(place)
	passedEnd := was.To < max(q.After[0], q.After[1])+timing.Ahead // a date lies shortly after its commit time
	switch {
	case !ok || !filterOK || named && err != nil:
		return schema.Invalid("cursor", "give that of an earlier page, or none")
	case named && event.Range(id) != q.id:
		return schema.Invalid("cursor", "it is of range %d, and would pass over publications of range %d; "+
			"if this is an earlier release's Kafka sink, run this release's on the same topic", id, q.id)
	case max(q.From, 0) < was.From || cmp.Or(q.To, math.MaxInt64) > was.To && passedEnd || was.Zone != 0 && q.Zone != was.Zone:
		return schema.Invalid("cursor", "it was read with a narrower from_ms, to_ms or zone, and has passed over publications that this scan asks for: "+
			"keep the filter as it was, or start again without a cursor")
	}
	return nil
}
