package trace

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// mayAllBeSplit reports whether every one of some rows that is longer than the header row could be so for a stray separator,
// which would change what it makes. One that could not shows that the file's rows end in separators.
func mayAllBeSplit(m *mapping.Mapping, table *mapping.Table, rows [][]string, grid *event.Grid) (may bool) {
	for _, row := range rows {
		if !table.IsLong(row) {
			continue
		}
		read, fits := eventsOf(m, table, row, grid)
		if !fits {
			continue
		}
		var mends bool
		for joined := range table.Joins(row) {
			meant, fits := eventsOf(m, table, joined, grid)
			mends = mends || fits && (len(meant) > 0 || len(read) == 0)
			may = may || fits && len(meant) > 0 && !slices.Equal(meant, read)
		}
		if !mends {
			return false
		}
	}
	return may
}

func eventsOf(m *mapping.Mapping, table *mapping.Table, row []string, grid *event.Grid) (events []event.Event, fits bool) {
	record := m.NewRecord()
	if err := table.Row(row, record); err != nil && !mapping.IsDoubt(err) {
		return nil, false
	}
	for _, shape := range m.Shapes {
		if e, err := shape.Event(record, grid, time.Time{}); err == nil {
			events = append(events, e)
		} else if err != mapping.ErrSkipped {
			return nil, false
		}
	}
	return events, true
}
