package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

var errCutShort = fmt.Errorf("the topic has lost records that it had taken: %w", errStartOver)

// extent is where a sink's topic begins and ends.
type extent struct {
	firstMs         map[int32]int64 // the timestamp of each partition's first record
	newestMs        int64
	expiredBeforeMs int64    // retention has removed no record that was written later
	found           bookmark // at the start
	whole           bool     // the topic has been given all that found says, and lost no end

	mu        sync.Mutex
	ends      map[int32]int64 // each partition has been this long
	throughMs []int64         // by range: see bookmark
}

func newExtent(ranges int) *extent {
	return &extent{firstMs: map[int32]int64{}, ends: map[int32]int64{}, throughMs: make([]int64, ranges)}
}

// read is for the records that the topic has at the start.
func (e *extent) read(record *kgo.Record) {
	ms := record.Timestamp.UnixMilli()
	e.firstMs[record.Partition] = cmp.Or(e.firstMs[record.Partition], ms)
	e.newestMs = max(e.newestMs, ms)
	e.ends[record.Partition] = record.Offset + 1
}

// findExpiry comes after the topic is read.
func (e *extent) findExpiry(ctx context.Context, kafka *kgo.Client, topic string) error {
	starts, err := kadm.NewClient(kafka).ListStartOffsets(ctx, topic)
	for partition, start := range starts[topic] {
		if e.ends[partition] = max(e.ends[partition], start.Offset); start.Offset > 0 {
			e.expiredBeforeMs = max(e.expiredBeforeMs, cmp.Or(e.firstMs[partition], e.newestMs, e.found.ThroughMs))
		}
	}
	if e.found.ThroughMs > 0 {
		e.expiredBeforeMs = min(e.expiredBeforeMs, e.found.ThroughMs)
	}
	return cmp.Or(err, starts.Error())
}

// resume goes on from the bookmark, unless a partition has become shorter than that says.
func (e *extent) resume() {
	for partition, end := range e.found.ends {
		if e.ends[partition] < end {
			return
		}
	}
	e.whole = e.found.ThroughMs > 0
	e.throughMs = slices.Repeat([]int64{e.found.ThroughMs}, len(e.throughMs))
}

// reached notes that all of a range's history has been written, up to its watermark.
func (e *extent) reached(r int, watermarkMs int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.throughMs[r] = watermarkMs
}

func (e *extent) bookmark() bookmark {
	e.mu.Lock()
	defer e.mu.Unlock()
	return bookmark{ThroughMs: slices.Min(e.throughMs), ends: maps.Clone(e.ends)}
}

// wrote fails for a record that has taken the offset of an earlier one.
func (e *extent) wrote(record *kgo.Record) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if 0 <= record.Offset && record.Offset < e.ends[record.Partition] {
		return errCutShort
	}
	e.ends[record.Partition] = max(e.ends[record.Partition], record.Offset+1)
	return nil
}

// wasCut finds a loss that no write has followed.
func (e *extent) wasCut(ctx context.Context, kafka *kgo.Client, topic string) bool {
	e.mu.Lock()
	known := maps.Clone(e.ends)
	e.mu.Unlock()
	for partition, end := range listOffsets(ctx, kadm.NewClient(kafka).ListEndOffsets, topic) {
		if end < known[partition] {
			return true
		}
	}
	return false
}

// expiry keeps one range's sink from going back to publications that retention may have removed, and a consumer seen.
// Of those that a cell without records has, it lets only the last through.
type expiry struct {
	beforeMs   int64 // zero once the range is written up to the present
	last       map[string]*apiv1.ScanHistoryResponse_Record
	passedOver int
}

// sift returns what to write of a page, and in the end how many publications it has passed over that may never have been written.
func (e *expiry) sift(page *apiv1.ScanHistoryResponse, p *position) (records []*apiv1.ScanHistoryResponse_Record, passedOver int) {
	if e.beforeMs == 0 {
		return page.Records, 0
	}
	for _, r := range page.Records {
		m, key := r.Multiplier, string(keyOf(r.Multiplier))
		_, inTopic := p.written[key]
		switch at, held := max(m.PublishedMs, r.CommitMs), e.last[key].GetMultiplier(); {
		case inTopic || at >= e.beforeMs:
			records = append(records, r)
		case held == nil:
			e.last[key] = r
		default:
			if e.passedOver++; (stamp{epoch: held.Epoch, version: held.Version}).precedes(m) {
				e.last[key] = r
			}
		}
	}
	if page.More {
		return records, 0
	}
	for _, r := range e.last {
		records = append(records, r)
	}
	passedOver = e.passedOver
	*e = expiry{}
	return records, passedOver
}
