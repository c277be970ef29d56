package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var errCutShort = fmt.Errorf("the topic has lost records that it had taken: %w", errStartOver)

// extent is where a sink's topic begins and ends.
type extent struct {
	firstMs         map[int32]int64 // nothing before each partition's first record was written later than this
	newestMs        int64
	expiredBeforeMs byOwner  // retention has removed no later publication
	removed         int64    // records
	found           bookmark // at the start
	whole           bool     // the topic has been given all that found says, and lost no end

	mu        sync.Mutex
	ends      map[int32]int64 // each partition has been this long
	lastMs    map[int32]int64 // when each partition was last written to
	beforeMs  byOwner         // see bookmark
	throughMs []int64         // by range: see bookmark
	// While some ranges catch up, beforeMs is far ahead of the others. settled is a front that all have reached, and next will be.
	settled, next front
}

func newExtent(ranges int) *extent {
	return &extent{firstMs: map[int32]int64{}, ends: map[int32]int64{}, lastMs: map[int32]int64{}, throughMs: make([]int64, ranges)}
}

// read is for the records that the topic has at the start.
func (e *extent) read(record *kgo.Record) {
	ms := record.Timestamp.UnixMilli()
	previousMs, _ := strconv.ParseInt(headerOf(record, previousHeader), 10, 64) // an earlier release gave none
	e.firstMs[record.Partition] = cmp.Or(e.firstMs[record.Partition], previousMs, ms)
	e.lastMs[record.Partition] = max(e.lastMs[record.Partition], ms)
	e.newestMs = max(e.newestMs, ms)
	e.ends[record.Partition] = record.Offset + 1
}

// previousHeader has the time of the write before a record, in its partition. Once retention has
// removed that, the header still tells a sink's backlog from what the topic has had.
const previousHeader = "previous_ms"

// linkHeader has its final size, since link fills it in after Kafka's client has counted the record's bytes.
func linkHeader() kgo.RecordHeader { return kgo.RecordHeader{Key: previousHeader, Value: paddedMs(0)} }

func paddedMs(ms int64) []byte { return fmt.Appendf(nil, "%013d", ms) }

// link fills in a record's linkHeader as it is given its partition.
func (e *extent) link(record *kgo.Record, partition int32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, h := range record.Headers {
		if h.Key == previousHeader {
			copy(h.Value, paddedMs(max(e.lastMs[partition], 1))) // zero would be no header
		}
	}
	e.lastMs[partition] = max(e.lastMs[partition], time.Now().UnixMilli())
}

// findExpiry comes after the topic is read.
func (e *extent) findExpiry(ctx context.Context, kafka *kgo.Client, topic string) error {
	starts, err := kadm.NewClient(kafka).ListStartOffsets(ctx, topic)
	var beforeMs int64
	covered := e.found.ThroughMs > 0 // the bookmark knows of every record that has been removed
	settled := covered
	for partition, start := range starts[topic] {
		if e.ends[partition] = max(e.ends[partition], start.Offset); start.Offset <= 0 {
			continue
		}
		e.removed += start.Offset
		writtenMs := e.firstMs[partition]
		if writtenMs == 0 {
			writtenMs = cmp.Or(lastWriteMs(ctx, kafka, topic, partition), e.newestMs, e.found.ThroughMs)
		}
		e.lastMs[partition] = max(e.lastMs[partition], writtenMs)
		beforeMs = max(beforeMs, writtenMs+timing.Skew.Milliseconds())
		covered = covered && start.Offset <= e.found.ends[partition]
		settled = settled && start.Offset <= e.found.settled.ends[partition]
	}
	for owner := range e.expiredBeforeMs {
		if e.expiredBeforeMs[owner] = beforeMs; covered {
			e.expiredBeforeMs[owner] = min(beforeMs, e.found.BeforeMs[owner])
		}
		if settled {
			e.expiredBeforeMs[owner] = min(e.expiredBeforeMs[owner], e.found.settled.beforeMs[owner])
		}
		if e.removed == e.found.Removed {
			e.expiredBeforeMs[owner] = min(e.expiredBeforeMs[owner], e.found.ExpiredBeforeMs[owner])
		}
		e.beforeMs[owner] = max(e.beforeMs[owner], e.expiredBeforeMs[owner])
	}
	return cmp.Or(err, starts.Error())
}

// lastWriteMs returns the time of a partition's last record, which a broker remembers of its producers for a day, or else zero.
func lastWriteMs(ctx context.Context, kafka *kgo.Client, topic string, partition int32) (ms int64) {
	described, _ := kadm.NewClient(kafka).DescribeProducers(ctx, kadm.TopicsSet{topic: {partition: {}}})
	described.EachProducer(func(p kadm.DescribedProducer) { ms = max(ms, p.LastTimestamp) })
	return ms
}

// resume goes on from the bookmark, unless a partition has become shorter than that says.
func (e *extent) resume() {
	for partition, end := range e.found.ends {
		if e.ends[partition] < end {
			return
		}
	}
	e.whole, e.settled = e.found.ThroughMs > 0, e.found.settled
	e.throughMs = slices.Repeat([]int64{e.found.ThroughMs}, len(e.throughMs))
}

// reached notes that all of a range's history has been written, up to its watermark.
func (e *extent) reached(r int, watermarkMs int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.throughMs[r] = watermarkMs
	if e.next.ends == nil {
		e.next = front{maps.Clone(e.ends), e.beforeMs}
	}
	if slices.Max(e.next.beforeMs[:]) <= slices.Min(e.throughMs)+int64(timing.Ahead) { // a date lies shortly after its commit time
		e.settled, e.next = e.next, front{}
	}
}

func (e *extent) bookmark() bookmark {
	e.mu.Lock()
	defer e.mu.Unlock()
	return bookmark{ThroughMs: slices.Min(e.throughMs), BeforeMs: e.beforeMs, ExpiredBeforeMs: e.expiredBeforeMs, Removed: e.removed, ends: maps.Clone(e.ends), settled: e.settled}
}

// include notes a publication that the topic has, or is about to be given.
func (e *extent) include(m *apiv1.Multiplier, madeMs int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	*e.beforeMs.of(m) = max(*e.beforeMs.of(m), madeMs+1)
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

// checkEnds returns errCutShort if a partition is shorter than it has been, and otherwise fails if any leader doesn't say.
func (e *extent) checkEnds(ctx context.Context, kafka *kgo.Client, topic string) error {
	e.mu.Lock()
	known := maps.Clone(e.ends)
	e.mu.Unlock()
	listed, err := kadm.NewClient(kafka).ListEndOffsets(ctx, topic)
	for partition, end := range listed[topic] {
		if end.Err == nil && end.Offset < known[partition] {
			return errCutShort
		}
	}
	return cmp.Or(err, listed.Error())
}
