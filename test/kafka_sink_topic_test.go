package test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestTheSinkGoesByItsTopic(t *testing.T) {
	p := plainPipeline(t)
	r := newRides(t, p.cluster, p.broker, 1)
	r.cell = "892a100d67bffff"
	p.broker.create(1, "cut", "expired", "misled", "foreign")
	args := func(topic string) []string {
		return []string{"kafka", "sink", topic, "--brokers", p.broker.address, "--dir", p.dir}
	}
	sink := func(topic string) *exec.Cmd { return daemon(t, binary, args(topic)...) }
	surge := func(topic string) ([]*kgo.Record, []int) { return p.awaitSurge(topic, r.cell) }
	sink("cut")
	expiring := sink("expired")
	r.produce(0, 3000)
	r.source()
	records, whole := surge("cut")
	last := records[len(records)-1]

	// Another cell's record has a late cursor, as one of another zone's sink does, or one that was meant for a deleted topic.
	const neighbour = "892a100d673ffff"
	r.write([]*kgo.Record{
		{Topic: "misled", Key: []byte(neighbour), Value: []byte(strings.ReplaceAll(string(last.Value), r.cell, neighbour)), Headers: last.Headers},
		{Topic: "foreign", Key: last.Key, Value: last.Value, Headers: []kgo.RecordHeader{{Key: "cluster", Value: []byte("0123456789abcdef")}}}})
	sink("misled")
	_, versions := surge("misled")
	must(t, unless(slices.Equal(versions[:min(len(versions), len(whole))], whole[:min(len(versions), len(whole))]), "beside a late cursor the topic has the versions %v of %v", versions, whole))
	fails(t, "needs an empty topic", args("foreign")...)
	fails(t, "has prices of the zone", append(args("misled"), "--zone", "37.77,-122.4")...)

	_, before := surge("expired")
	expire := func() {
		must(t, expiring.Process.Signal(syscall.SIGTERM))
		must(t, expiring.Wait())
		_, err := p.broker.admin.DeleteRecords(t.Context(), kadm.Offsets{"expired": {0: {At: -1}}})
		must(t, err)
	}
	expire()
	expiring = sink("expired")
	_, versions = surge("expired")
	must(t, unless(slices.Min(versions) >= slices.Max(before), "after retention the topic gets the versions %v", versions))

	must(t, p.broker.process.Process.Kill())
	p.broker.process.Wait()
	must(t, os.Truncate(filepath.Join(p.broker.data, "cut-0", fmt.Sprintf("%020d.log", 0)), 0))
	p.broker.start()
	_, versions = surge("cut")
	must(t, unless(slices.Equal(versions[:min(len(versions), len(whole))], whole[:min(len(versions), len(whole))]), "after a loss the topic has the versions %v of %v", versions, whole))

	expire()
	r.cell = "892a1072893ffff"
	r.produce(0, 3000)
	_, whole = surge("cut")
	sink("expired")
	_, versions = surge("expired")
	must(t, unless(len(versions) >= len(whole), "of what was published while its sink was stopped, an expired topic gets %v of %v", versions, whole))
}

// awaitSurge waits until the topic has the cell at its highest price, and returns its records.
func (p *pipeline) awaitSurge(topic, cell string) (records []*kgo.Record, versions []int) {
	all := p.broker.follow(topic)
	eventually(p.cluster.t, topic+" has the surge", func() error {
		records = slices.DeleteFunc(slices.Clone(all()), func(record *kgo.Record) bool { return string(record.Key) != cell })
		return unless(len(records) > 0 && strings.Contains(strings.ReplaceAll(string(records[len(records)-1].Value), " ", ""), `"multiplier":5`), "it has %d records", len(records))
	})
	for _, record := range records {
		version, _ := strconv.Atoi(header(record, "version"))
		versions = append(versions, version)
	}
	return records, versions
}

func TestASinkWithNoBookmarkRepeatsNothingOnAnExpiredTopic(t *testing.T) {
	p := plainPipeline(t)
	r := newRides(t, p.cluster, p.broker, 1)
	r.cell = "892a100d67bffff"
	p.broker.create(1, "prices")
	args := []string{"kafka", "sink", "prices", "--brokers", p.broker.address, "--dir", p.dir}
	sink := daemon(t, binary, args...)
	r.produce(0, 3000)
	r.source()
	_, before := p.awaitSurge("prices", r.cell)
	must(t, sink.Process.Kill())
	sink.Wait()

	// Nor does one of another --format repeat anything.
	_, err := p.broker.admin.DeleteGroups(t.Context(), "twinsurge-sink-prices")
	must(t, err)
	sink = daemon(t, binary, append(args, "--format", "protobuf")...)
	p.broker.awaitBookmark("prices")
	must(t, sink.Process.Kill())
	sink.Wait()
	requireRising(t, p.broker.whole("prices"))

	_, err = p.broker.admin.DeleteGroups(t.Context(), "twinsurge-sink-prices")
	must(t, err)
	_, err = p.broker.admin.DeleteRecords(t.Context(), kadm.Offsets{"prices": {0: {At: -1}}})
	must(t, err)
	daemon(t, binary, args...)
	if _, after := p.awaitSurge("prices", r.cell); slices.Min(after) < slices.Max(before) {
		t.Errorf("after retention the topic gets the versions %v", after)
	}
}

// awaitBookmark returns once a topic's sink has caught up.
func (b *broker) awaitBookmark(topic string) {
	eventually(b.t, "the sink has noted its progress", func() error {
		offsets, err := b.admin.FetchOffsets(b.t.Context(), "twinsurge-sink-"+topic)
		noted := offsets[topic][0].Metadata
		return cmp.Or(err, unless(noted != "" && !strings.Contains(noted, `"through_ms":0`), "it hasn't"))
	})
}

// whole returns the records of a topic from which none has been removed.
func (b *broker) whole(topic string) (records []*kgo.Record) {
	all := b.follow(topic)
	eventually(b.t, topic+" is read", func() error {
		_, ends := b.committed("none", topic)
		records = all()
		return unless(ends > 0 && int64(len(records)) >= ends, "%d of %d are", len(records), ends)
	})
	return records
}

// requireRising returns each key's epochs and versions.
func requireRising(t *testing.T, records []*kgo.Record) map[string][][]int {
	t.Helper()
	stamps := map[string][][]int{}
	for _, record := range records {
		epoch, _ := strconv.Atoi(header(record, "epoch"))
		version, _ := strconv.Atoi(header(record, "version"))
		before, now := stamps[string(record.Key)], []int{epoch, version}
		must(t, unless(before == nil || slices.Compare(before[len(before)-1], now) < 0, "%s has %v after %v", record.Key, now, before))
		stamps[string(record.Key)] = append(before, now)
	}
	return stamps
}
