package gateway

import (
	"strconv"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// rangeMark is followed by the number of a cursor's range. In any other range, the cursor would pass over publications that its reader never had.
const rangeMark = "-r"

// formatCursor returns a page's cursor. A cluster that hashes each cell by itself may have a region
// on an earlier release, which must be able to read the cursor. So only other clusters name the range.
func (g *Gateway) formatCursor(id event.Range, page *history.Page) string {
	text := history.FormatCursor(page.Next, page.Trail)
	if g.Cluster.RangeResolution == 0 {
		return text
	}
	return text + rangeMark + strconv.Itoa(int(id))
}

// parseCursor sets the place from which a scan of q's range goes on.
func parseCursor(text string, q *recollection) *refusal.Error {
	place, number, named := strings.Cut(text, rangeMark)
	id, err := strconv.ParseUint(number, 10, 32)
	var ok bool
	q.After, q.Trail, ok = history.ParseCursor(place)
	switch {
	case !ok || named && err != nil:
		return schema.Invalid("cursor", "give that of an earlier page, or none")
	case named && event.Range(id) != q.id:
		return schema.Invalid("cursor", "it is of range %d, and would pass over publications of range %d; "+
			"if this is an earlier release's Kafka sink, run this release's on the same topic", id, q.id)
	}
	return nil
}
