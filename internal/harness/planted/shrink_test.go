//go:build planted

package planted

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// shrinkRecord cuts a run's record, of many megabytes, down to the calls that show one violation
// of the rule. Removing a call can make an innocent one look wrong, so the violation must stay the
// same word for word, and the result may have no violation of that rule that the whole record lacks.
// The setup, the conditions and the changes of caps and policy all stay, because excuses rest on them.
func shrinkRecord(from, to string, rule check.Rule) error {
	var whole []record.Entry
	if err := record.Replay(from, func(entry record.Entry) { whole = append(whole, entry) }); err != nil {
		return err
	}
	found := violations(whole, rule)
	if len(found) == 0 {
		return fmt.Errorf("%s has no violation of %s", from, rule)
	}
	genuine := map[string]bool{}
	for _, detail := range found {
		genuine[detail] = true
	}
	shows := func(entries []record.Entry) bool {
		left := violations(entries, rule)
		return slices.Contains(left, found[0]) && !slices.ContainsFunc(left, func(detail string) bool { return !genuine[detail] })
	}
	entries := whole
	if few := onlyCells(whole, cellName.FindAllString(found[0], -1)); shows(few) {
		entries = few
	}
	// The sends go last, since a read looks wrong without them.
	entries = dropUnneeded(entries, shows, func(e record.Entry) bool { return e.Call != nil && e.Call.Steer == nil && e.Call.Send == nil })
	entries = dropUnneeded(entries, shows, func(e record.Entry) bool { return e.Call != nil && e.Call.Steer == nil || e.Horizon != 0 })
	file, err := record.Create(to)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		file.Add(entry)
	}
	return file.Close()
}

var cellName = regexp.MustCompile(`\b8[0-9a-f]{14}\b`)

// violations returns the details of the rule's violations.
func violations(entries []record.Entry, rule check.Rule) (details []string) {
	checker := check.New(func(v check.Violation) {
		if v.Rule == rule {
			details = append(details, v.Detail)
		}
	})
	checker.NotifyAll = true
	for _, entry := range entries {
		checker.Add(entry)
	}
	checker.Finish()
	return details
}

// onlyCells returns the entries without the events, reads, prices and histories of other cells.
func onlyCells(entries []record.Entry, cells []string) (kept []record.Entry) {
	wanted := func(name string) bool {
		cell, _ := record.Split(name)
		return slices.Contains(cells, cell)
	}
	for _, entry := range entries {
		switch call := entry.Call; {
		case call == nil:
		case call.Send != nil:
			part, send := *call, *call.Send
			part.Send, send.Batches = &send, nil
			for _, batch := range call.Send.Batches {
				for i, event := range batch.Events {
					if wanted(event.Cell) {
						send.Batches = append(send.Batches, record.Batch{Source: batch.Source, FirstSeq: batch.FirstSeq + uint64(i), Events: batch.Events[i : i+1]})
					}
				}
			}
			if entry.Call = &part; len(send.Batches) == 0 {
				continue
			}
		case call.Read != nil:
			part, read := *call, *call.Read
			part.Read, entry.Call = &read, &part
			read.Cells = filter(read.Cells, wanted)
			read.Answers = filter(read.Answers, func(c record.Cell) bool { return wanted(c.Cell) })
			if len(read.Cells) == 0 {
				continue
			}
		case call.Price != nil:
			part, price := *call, *call.Price
			part.Price, entry.Call = &price, &part
			price.Cells = filter(price.Cells, wanted)
			price.Answers = filter(price.Answers, func(m record.Multiplier) bool { return m.Cell == "" || wanted(m.Cell) })
			price.Refused = filter(price.Refused, func(r record.Refused) bool { return wanted(r.Cell) })
			if price.Stream != 0 && len(price.Answers) < len(call.Price.Answers) {
				continue // another cell's line
			}
		case call.History != nil && !wanted(call.History.Cell), call.Past != nil && !wanted(call.Past.Cell):
			continue
		}
		kept = append(kept, entry)
	}
	return kept
}

// dropUnneeded removes the droppable entries of ever shorter stretches, as long as the rest shows the violation.
func dropUnneeded(entries []record.Entry, shows func([]record.Entry) bool, droppable func(record.Entry) bool) []record.Entry {
	const mostStretches = 300 // in one pass, since each costs a check of the rest
	for length := len(entries); length > 0 && len(entries)/length < mostStretches; length /= 2 {
		for end := len(entries); end > 0; end -= length {
			start := max(0, end-length)
			left := slices.DeleteFunc(slices.Clone(entries[start:end]), droppable)
			if fewer := slices.Concat(entries[:start], left, entries[end:]); len(fewer) < len(entries) && shows(fewer) {
				entries = fewer
			}
		}
	}
	return entries
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return !keep(item) })
}
