package bench

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/recount"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

const (
	recordVersion  = 2
	maxRecordBytes = 256 << 20
)

// Record is what one machine saw. docs/formats/bench-record.md describes its file.
type Record struct {
	Version  int
	Part     int
	Load     Load
	From     event.Millis
	Schedule traffic.Schedule

	Slots   []Slot
	Skipped map[int][]traffic.Ticks // by source
	Usage   [2][]Usage              // of the regions that this part monitors
	Partial []Span                  // from before a region was seen to be partial, until it was seen not to be
	Stall   Span                    // the longest that a region heard nothing from its twin
	Fault   Span                    // if the run caused it
	Trials  Trials                  `json:",omitzero"`

	// How long the run's own commands took: to add nodes, to remove one, and to bring one or a region back.
	Add, Remove, Restart time.Duration

	NodeCores      int     `json:",omitzero"` // how many the nodes share, in flood
	ReadsRefused   int64   `json:",omitzero"` // by the nodes' own count, in slow-hosts and stragglers
	NeighbourShare float64 `json:",omitzero"` // of its core, for the neighbour that took least

	Stolen time.Duration `json:",omitzero"` // from all nodes together, in stragglers

	FillRate     float64  // events a second that the cluster took while filling
	SenderCPU    float64  // seconds, during the measurement
	EpochChanges int      // that the audit saw
	Violations   []string // wrong answers found on the way
	Failures     []string // things that kept the run from going as planned
	Refusals     []string // the first send that each region refused for each reason

	Claims *[2]recount.Claims // the final answers; part 0 takes them
}

// Span is a stretch of time.
type Span struct{ From, To event.Millis }

func (s Span) length() time.Duration { return time.Duration(s.To-s.From) * time.Millisecond }

// Write stores the record.
func (r *Record) Write(w io.Writer) error {
	packed := gzip.NewWriter(w)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close())
}

// ReadRecord is the inverse of Write.
func ReadRecord(from io.Reader) (*Record, error) {
	packed, err := gzip.NewReader(from)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(packed, maxRecordBytes)) // to the end, where the checksum is
	if err != nil {
		return nil, err
	}
	r := new(Record)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	if r.Version != recordVersion || len(r.Slots) == 0 || len(r.Slots) > maxSlots {
		return nil, fmt.Errorf("not a benchmark record of version %d", recordVersion)
	}
	return r, nil
}

// join merges the records of all parts of a run.
func join(records []*Record) (*Record, error) {
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return a.Part - b.Part })
	first := records[0]
	all := &Record{Load: first.Load, From: first.From, Schedule: first.Schedule, Fault: first.Fault, Claims: first.Claims,
		Add: first.Add, Remove: first.Remove, Restart: first.Restart, Trials: first.Trials, NodeCores: first.NodeCores, ReadsRefused: first.ReadsRefused, NeighbourShare: first.NeighbourShare, Stolen: first.Stolen,
		Slots: make([]Slot, len(first.Slots)), Skipped: map[int][]traffic.Ticks{}}
	for i, r := range records {
		if fmt.Sprint(r.Load, r.From, r.Schedule, len(r.Slots)) != fmt.Sprint(all.Load, all.From, all.Schedule, len(all.Slots)) {
			return nil, fmt.Errorf("parts %d and %d are of different runs", first.Part, r.Part)
		}
		if r.Part != i {
			return nil, fmt.Errorf("part %d is missing, or another is given twice", i)
		}
		all.absorb(r)
	}
	if len(records) != all.Load.Parts {
		return nil, fmt.Errorf("the run had %d parts, but %d were given", all.Load.Parts, len(records))
	}
	return all, nil
}

func (r *Record) absorb(part *Record) {
	for i, from := range part.Slots {
		into := &r.Slots[i]
		if into.Times == nil {
			into.Times = map[metric]Bars{}
		}
		for name, bars := range from.Times {
			into.Times[name] = append(into.Times[name], bars...)
		}
		into.Acked, into.Shed = into.Acked+from.Acked, into.Shed+from.Shed
		into.CellsRead += from.CellsRead
	}
	for source, ticks := range part.Skipped {
		r.Skipped[source] = ticks
	}
	for region, samples := range part.Usage {
		r.Usage[region] = append(r.Usage[region], samples...)
	}
	// Of stalls that are the same cut, the first to end is nearest to the heal.
	if same := part.Stall.length() > r.Stall.length()/2 && r.Stall.length() > part.Stall.length()/2; same {
		r.Stall = Span{min(r.Stall.From, part.Stall.From), min(r.Stall.To, part.Stall.To)}
	} else if part.Stall.length() > r.Stall.length() {
		r.Stall = part.Stall
	}
	r.Partial = append(r.Partial, part.Partial...)
	r.FillRate += part.FillRate
	r.SenderCPU += part.SenderCPU
	r.EpochChanges += part.EpochChanges
	r.Violations = append(r.Violations, part.Violations...)
	r.Failures = append(r.Failures, part.Failures...)
	r.Refusals = append(r.Refusals, part.Refusals...)
}
