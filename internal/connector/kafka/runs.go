package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/serde"
	"github.com/twinsurge/twinsurge/internal/event"
)

// errGuessedOtherwise keeps one identity from holding two events.
var errGuessedOtherwise = errors.New("its local time came twice, and an earlier release may have stored it under the other of the two: write times with their offset from UTC")

// run is events of one source with consecutive seqs, and their records.
type run struct {
	source   string
	firstSeq uint64
	short    bool // the source is a short name
	stretch
	// firstTried is the run's one event, if that was refused and events now has another reading's.
	firstTried []event.Event
	second     bool // the source is a second name, for offsets that Kafka has reused
}

func (r run) part(from, to int) run {
	return run{r.source, r.firstSeq + uint64(from), r.short, stretch{r.records[from:to], r.events[from:to]}, r.firstTried, r.second}
}

func (r run) only(i int) run { return r.part(i, i+1) }

func (r run) singles() (runs []run) {
	for i := range r.records {
		runs = append(runs, r.only(i))
	}
	return runs
}

// runsOf returns the events of a poll's records under their identities, and the dead letters of those that make none.
func (s *session) runsOf(ctx context.Context, records []*kgo.Record) (runs []run, dead []letter, _ error) {
	fetched := len(records)
	records = slices.DeleteFunc(records, func(r *kgo.Record) bool { return !r.Attrs.IsControl() && s.changeover.precedes(r) })
	s.meters.count(skipped, fetched-len(records))
	d, err := s.decode(ctx, records, true)
	if err != nil {
		return nil, nil, err
	}
	for i, err := range d.shapes[0].errs {
		if errors.Is(err, serde.ErrUnsettled) || errors.Is(err, mapping.ErrOtherSpelling) {
			return nil, nil, fmt.Errorf("offset %d of partition %d: %w", records[i].Offset, records[i].Partition, err)
		}
	}
	if err := s.register(ctx); err != nil {
		return nil, nil, err
	}
	if err := s.keepNames(ctx, d); err != nil {
		return nil, nil, err
	}
	for n, shape := range s.decoder.Shapes {
		var more []run
		if s.decoder.Identity != nil {
			var reused []letter
			more, reused = s.runsByFields(d, d.shapes[n], shape.Suffix())
			dead = append(dead, reused...)
		} else if more, err = s.runsByOffset(ctx, records, d.shapes[n], shape.Suffix()); err != nil {
			return nil, nil, err
		}
		runs = append(runs, more...)
	}
	runs, err = s.keepSecondNames(ctx, runs)
	return runs, append(dead, s.misfits(d)...), err
}

// misfits returns a letter for each distinct fault of each record, and counts the records that every shape skips.
func (s *session) misfits(d *decoded) (dead []letter) {
	var passedOver int
	for i, record := range d.records {
		var last error
		skips := 0
		for _, c := range d.shapes {
			if err := c.errs[i]; err == mapping.ErrSkipped {
				skips++
			} else if err != nil && !errors.Is(err, last) {
				dead = append(dead, letter{record, client.Invalid, err.Error()})
				last = err
			}
		}
		if skips == len(d.shapes) && !record.Attrs.IsControl() {
			passedOver++
		}
	}
	s.meters.count(skipped, passedOver)
	return dead
}

func (s *session) runsByOffset(ctx context.Context, records []*kgo.Record, c column, suffix string) (runs []run, _ error) {
	for from, to := 0, 0; from < len(records); from = to {
		first := records[from]
		for to < len(records) && records[to].Partition == first.Partition && records[to].LeaderEpoch == first.LeaderEpoch {
			to++
		}
		var b boundary
		if err := whenReady(ctx, s.Logger, func() (err error) {
			b, err = s.names.boundaryFor(ctx, first)
			return err
		}); err != nil {
			return nil, err
		}
		if suffix != "" { // no earlier release made several events of a record
			b = boundary{FullFrom: noEpoch}
		}
		runs = s.appendEpoch(runs, b, records[from:to], column{c.events[from:to], c.errs[from:to]}, suffix)
	}
	return runs, nil
}

// appendEpoch adds the runs of records that have one partition and leader epoch.
func (s *session) appendEpoch(runs []run, b boundary, records []*kgo.Record, c column, suffix string) []run {
	if records[0].LeaderEpoch < b.FullFrom && s.decoder.Shapes[0].Time.Zone != "" {
		guessed := s.decoder.decode(records, s.Cluster.Grid(), false).shapes[0]
		for i, record := range records {
			if c.errs[i] == nil && c.events[i].Time != guessed.events[i].Time && b.isShort(record) {
				c.errs[i] = errGuessedOtherwise
			}
		}
	}
	sources := map[bool]string{true: s.names.short(records[0].Partition), false: s.names.full(records[0].Partition, records[0].LeaderEpoch, suffix)}
	for from, to := 0, 0; from < len(records); from = to {
		if to = from + 1; c.errs[from] != nil {
			continue
		}
		short := b.isShort(records[from])
		for to < len(records) && c.errs[to] == nil && records[to].Offset == records[to-1].Offset+1 && b.isShort(records[to]) == short {
			to++
		}
		runs = append(runs, run{source: sources[short], firstSeq: uint64(records[from].Offset), short: short, stretch: stretch{records[from:to], c.events[from:to]}})
	}
	return runs
}

const fieldsReused = "another record has the same values at the mapping's identity, and makes another event; " +
	"a producer that starts its counter again needs a new name"

// runsByFields gathers each source's events from all partitions. Of two records with one identity, the second is a duplicate or a dead letter.
func (s *session) runsByFields(d *decoded, c column, suffix string) (runs []run, reused []letter) {
	keys, sources := inIdentityOrder(d, c)
	runs = make([]run, 0, sources)
	sorted := stretch{slices.Grow(d.records[:0:0], len(keys)), slices.Grow(c.events[:0:0], len(keys))}
	var from, copies int
	for n, k := range keys {
		record, e := d.records[k.index], c.events[k.index]
		sameSource := n > 0 && keys[n-1].source == k.source
		if sameSource && keys[n-1].seq == k.seq {
			if e == sorted.events[len(sorted.events)-1] {
				copies++
			} else {
				reused = append(reused, letter{record, client.IdentityReused, fieldsReused})
			}
			continue
		}
		if !sameSource || keys[n-1].seq+1 != k.seq {
			runs = append(runs, run{source: d.sources[k.index] + suffix, firstSeq: k.seq})
			from = len(sorted.events)
		}
		sorted.records = append(sorted.records, record)
		sorted.events = append(sorted.events, e)
		runs[len(runs)-1].stretch = stretch{sorted.records[from:], sorted.events[from:]}
	}
	s.meters.count(duplicate, copies)
	return runs, reused
}

// identityKey is a record's identity, with a number for its source, and the record's index.
type identityKey struct {
	source, index int32
	seq           uint64
}

// inIdentityOrder is a counting sort by source of the records that make an event. A producer's seqs are mostly in order already.
func inIdentityOrder(d *decoded, c column) (sorted []identityKey, sources int) {
	keys := make([]identityKey, 0, len(d.records))
	numbers := make(map[string]int32, d.sourcesExpected)
	var next []int32 // by source: how many keys it has, and then where the next goes
	for i, source := range d.sources {
		if c.errs[i] != nil {
			continue
		}
		number, known := numbers[source]
		if !known {
			number = int32(len(next))
			numbers[source] = number
			next = append(next, 0)
		}
		next[number]++
		keys = append(keys, identityKey{number, int32(i), d.seqs[i]})
	}
	if len(next) == len(keys) {
		return keys, len(next)
	}
	var total int32
	for source, count := range next {
		next[source] = total
		total += count
	}
	sorted = make([]identityKey, len(keys))
	for _, k := range keys {
		sorted[next[k.source]] = k
		next[k.source]++
	}
	var from int32
	for _, to := range next {
		slices.SortFunc(sorted[from:to], func(a, b identityKey) int { return cmp.Or(cmp.Compare(a.seq, b.seq), int(a.index-b.index)) })
		from = to
	}
	return sorted, len(next)
}
