package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// rides is a topic of ride requests in a cell of their own, so that many can share a cluster.
// All have one time, by which the cluster can't tell that an identity was given to two of them.
type rides struct {
	t       *testing.T
	cluster *cluster
	broker  *broker
	topic   string
	cell    string
	timeMs  int64
	flags   []string // of every source
	// mayBeCopied leaves out the statement that the topic shares no records with the cluster's other topics.
	mayBeCopied bool
}

var ridesMade, ridersMade atomic.Uint64

func newRides(t *testing.T, c *cluster, shared *broker, partitions int32) *rides {
	n := ridesMade.Add(1)
	const firstChild = 0x892a1000003ffff // of a cell of resolution 6; n becomes the three digits below that
	cell := firstChild | n%7<<18 | n/7%7<<21 | n/49%7<<24
	b := *shared
	b.t = t
	r := &rides{t, c, &b, fmt.Sprint("rides-", n), fmt.Sprintf("%x", cell), time.Now().UnixMilli(), nil, false}
	b.create(partitions, r.topic)
	b.create(1, r.topic+".dead")
	return r
}

func (r *rides) records(partition int32, n int) (records []*kgo.Record) {
	for range n {
		value, _ := json.Marshal(event{TimeMs: r.timeMs, Cell: r.cell, Kind: "RIDE_REQUEST", Actor: ridersMade.Add(1)})
		records = append(records, &kgo.Record{Topic: r.topic, Partition: partition, Value: value})
	}
	return records
}

func (r *rides) write(records []*kgo.Record) {
	producer := r.broker.client(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	defer producer.Close()
	must(r.t, producer.ProduceSync(r.t.Context(), records...).FirstErr())
}

func (r *rides) produce(partition int32, n int) { r.write(r.records(partition, n)) }

// counted waits for the cell's total to be n. It fails at once if that is passed.
func (r *rides) counted(n uint64) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(n, " rides are counted"), func() error {
		var got reading
		now := time.Now().UnixMilli()
		err := get(fmt.Sprint(r.cluster.any(east), "/v1/cells/", r.cell, "?min_watermark_ms=", now), &got)
		must(r.t, unless(got.Totals.RideRequest <= n, "%d rides are counted, of %d", got.Totals.RideRequest, n))
		return cmp.Or(err, unless(got.WatermarkMs >= now && got.Totals.RideRequest == n, "%d are", got.Totals.RideRequest))
	})
}

// readBy requires a total of n once the sources have nothing left to read.
func (r *rides) readBy(n uint64, sources ...*rideSource) {
	r.t.Helper()
	for _, s := range sources {
		eventually(r.t, "the source has read the topic", func() error {
			lags := s.lags()
			return unless(len(lags) > 0 && slices.Max(slices.Collect(maps.Values(lags))) == 0, "its lags are %v", lags)
		})
	}
	r.counted(n)
}

// rideSource is a running 'kafka source'.
type rideSource struct {
	*exec.Cmd
	t       *testing.T
	metrics string
}

func (r *rides) sourceArgs(flags ...string) []string {
	return slices.Concat([]string{"kafka", "source", r.topic, "--brokers", r.broker.address, "--dir", r.cluster.dir, "--region", east}, r.flags, flags)
}

func (r *rides) source(flags ...string) *rideSource {
	if !r.mayBeCopied {
		flags = append(slices.Clip(flags), "--distinct-from", "offsets")
	}
	return r.sourceOf(binary, flags...)
}

func (r *rides) sourceOf(program string, flags ...string) *rideSource {
	metrics := freeAddress(r.t)
	return &rideSource{daemon(r.t, program, append(r.sourceArgs(flags...), "--metrics-listen", metrics)...), r.t, metrics}
}

func (s *rideSource) stop() {
	must(s.t, s.Process.Signal(syscall.SIGTERM))
	must(s.t, s.Wait())
}

func (s *rideSource) kill() {
	must(s.t, s.Process.Kill())
	s.Wait()
}

func (s *rideSource) scrape(pattern string) [][]string {
	_, text, _ := knock(nil, "http://"+s.metrics+"/metrics", "", "")
	return regexp.MustCompile("(?m)^twinsurge_kafka_source_"+pattern+`\S* (\d+)$`).FindAllStringSubmatch(text, -1)
}

func (s *rideSource) lags() map[int]int {
	lags := map[int]int{}
	for _, match := range s.scrape(`lag_records\{partition="(\d+)"`) {
		partition, _ := strconv.Atoi(match[1])
		lags[partition], _ = strconv.Atoi(match[2])
	}
	return lags
}

func (s *rideSource) lagsReach(want map[int]int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("the lags are ", want), func() error {
		got := s.lags()
		return unless(maps.Equal(got, want), "they are %v", got)
	})
}

// value returns -1 for a metric that the source doesn't give.
func (s *rideSource) value(metric string) int {
	matches := s.scrape(metric)
	if len(matches) != 1 {
		return -1
	}
	value, _ := strconv.Atoi(matches[0][1])
	return value
}

func (s *rideSource) reports(metric string, want int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(metric, " is ", want), func() error {
		got := s.value(metric)
		return unless(got == want, "it is %d", got)
	})
}

// reportsATruncation allows more than one, since a source that loses its group before it commits finds the same again.
func (s *rideSource) reportsATruncation() {
	s.t.Helper()
	eventually(s.t, "a truncation is counted", func() error { return unless(s.value("truncations_total") > 0, "none is") })
}

// committed waits until a group has committed all of the topic.
func (r *rides) committed(group string) {
	eventually(r.t, group+" has committed the topic", func() error {
		offsets, ends := r.broker.committed(group, r.topic)
		return unless(offsets == ends, "it is at %d of %d", offsets, ends)
	})
}

// together runs scenarios at once, in the one slot of their test: they share its cluster, and mostly wait.
func together(t *testing.T, scenarios map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for name, scenario := range scenarios {
		running.Go(func() { t.Run(name, scenario) })
	}
	running.Wait()
}
