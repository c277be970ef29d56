package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// pipeline is a broker and a cluster, with what was written to the one and must reach the other.
type pipeline struct {
	*cluster
	broker   *broker
	producer *kgo.Client
	ledger   *ledger
	bad      map[string]string // the reason, by partition/offset

	name       string // the cluster's
	connectors int    // started so far
}

func TestKafka(t *testing.T) {
	long(t)
	t.Parallel()
	p := &pipeline{broker: startBroker(t), ledger: new(ledger), bad: map[string]string{}}
	p.cluster, p.producer = startCluster(t, "--products", "xl"), p.broker.client(kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
	p.broker.create(4, "rides", "packed", "prices")
	fails(t, "rides.dead", "kafka", "source", "rides", "--brokers", p.broker.address, "--dir", p.dir)
	p.broker.create(1, "rides.dead")

	p.sourcesCountOnceThroughCrashes()
	p.deadLettersSayWhy()
	p.aProtobufSourceSkipsAbortedRecords()
	p.mappedSourcesReadOtherShapes()
	p.aSinkKeepsOrderAndCatchesUp()
	p.aProductGoesInAndComesOut()
}

// nodeSeconds returns the CPU time that the nodes have used so far.
func (p *pipeline) nodeSeconds() (seconds float64) {
	for _, node := range p.Nodes() {
		process, err := procfs.NewProc(node.PID)
		must(p.t, err)
		stat, err := process.Stat()
		must(p.t, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

// connector logs in over TLS, by each mechanism in turn.
func (p *pipeline) connector(args ...string) *exec.Cmd {
	mechanisms := []string{"plain", "scram-sha-256", "scram-sha-512"}
	p.connectors++
	return daemon(p.t, "env", append([]string{"TWINSURGE_KAFKA_PASSWORD=" + kafkaPassword, binary, "kafka", "--dir", p.dir, "--brokers", p.broker.secured,
		"--kafka-ca", p.broker.ca, "--kafka-user", "app", "--kafka-sasl", mechanisms[p.connectors%len(mechanisms)]}, args...)...)
}

// produce writes a batch as JSON, with a few bad records among it.
func (p *pipeline) produce(b batch) {
	var records []*kgo.Record
	reasons := map[*kgo.Record]string{}
	for _, e := range b.Events {
		records = append(records, jsonRecord(e))
	}
	dated := func(shift time.Duration) event {
		return event{TimeMs: time.Now().Add(shift).UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST"}
	}
	coarse := dated(0)
	coarse.Cell = coarseCell
	for _, bad := range []struct {
		reason string
		value  any
	}{
		{"invalid", "no event"}, {"too_old", dated(-2 * time.Hour)}, {"too_new", dated(time.Hour)}, {"invalid", coarse},
		{"invalid", map[string]any{"time_ms": coarse.TimeMs, "cell": cells[0], "kind": "RIDE_REQUEST", "rider_id": 7}},
	} {
		if seeded.Rand.IntN(20) == 0 || len(p.bad) == 0 {
			r := jsonRecord(bad.value)
			records, reasons[r] = slices.Insert(records, seeded.Rand.IntN(len(records)), r), bad.reason
		}
	}
	must(p.t, p.producer.ProduceSync(p.t.Context(), records...).FirstErr())
	for r, reason := range reasons {
		p.bad[fmt.Sprint(r.Partition, "/", r.Offset)] = reason
	}
	p.ledger.record(ack{}, b)
}

func jsonRecord(value any) *kgo.Record {
	encoded, _ := json.Marshal(value)
	return &kgo.Record{Topic: "rides", Value: encoded}
}

// group returns the default group of a region's sources.
func (p *pipeline) group(region string) string {
	if p.name == "" {
		var routes struct{ Cluster string }
		eventually(p.t, "the cluster gives its name", func() error { return get(p.any(west)+"/v1/routes", &routes) })
		p.name = routes.Cluster
	}
	return "twinsurge-" + p.name + "-" + region
}

// flows produces until a region's connectors have committed some more.
func (p *pipeline) flows(region string) {
	before, _ := p.broker.committed(p.group(region), "rides")
	eventually(p.t, region+" commits offsets", func() error {
		p.produce(randomBatch(200, cells...))
		now, _ := p.broker.committed(p.group(region), "rides")
		return unless(now > before, "it stands at %d", now)
	})
}

// settle waits for groups to reach a topic's end, and recounts.
func (p *pipeline) settle(topic string, groups ...string) {
	for _, group := range groups {
		eventually(p.t, group+" has read "+topic, func() error {
			offsets, ends := p.broker.committed(group, topic)
			return unless(offsets == ends, "it is at %d of %d", offsets, ends)
		})
	}
	p.ledger.record(ack{CommitMs: time.Now().UnixMilli()})
	p.verify(p.ledger)
}

func (p *pipeline) sourcesCountOnceThroughCrashes() {
	source := func(region string) *exec.Cmd { return p.connector("source", "rides", "--region", region) }

	// East reads alone, so what it lost would stay lost. Its connector dies with
	// records in hand, which the frozen region can't have acknowledged.
	first := source(east)
	p.flows(east)
	p.each(p.Stop, p.names(east))
	p.produce(randomBatch(2000, cells...))
	time.Sleep(3 * time.Second) // several of its commit intervals
	must(p.t, first.Process.Kill())
	offsets, ends := p.broker.committed(p.group(east), "rides")
	must(p.t, unless(offsets <= ends-2000, "offsets were committed up to %d of %d with nothing acknowledged", offsets, ends))
	p.each(p.Continue, p.names(east))
	second := source(east)
	p.settle("rides", p.group(east))

	// West reads it all again, in a cut, while east's group is rebalanced by a newcomer and a crash.
	p.Cut()
	source(west)
	source(east)
	p.flows(west)
	p.flows(east)
	p.produce(randomBatch(2000, cells...))
	must(p.t, second.Process.Kill())
	p.flows(east)
	p.Heal()
	p.settle("rides", p.group(east), p.group(west))
	if both := p.verify(p.ledger)[cells[0]].Both; both == (counts{}) {
		p.t.Fatal("no record was taken in by both regions, so this proves less than it should")
	}
}

func (p *pipeline) deadLettersSayWhy() {
	letters := p.broker.follow("rides.dead")
	eventually(p.t, "the bad records, and no others, are dead letters", func() error {
		got := map[string]string{}
		for _, r := range letters() {
			must(p.t, unless(header(r, "message") != "" && header(r, "topic") == "rides" && len(r.Value) > 0, "a dead letter lacks something: %+v", r))
			got[header(r, "partition")+"/"+header(r, "offset")] = header(r, "reason")
		}
		return unless(maps.Equal(got, p.bad), "got %v, want %v", got, p.bad)
	})
}

func (p *pipeline) aProtobufSourceSkipsAbortedRecords() {
	producer := p.broker.client(kgo.TransactionalID("test"), kgo.DefaultProduceTopic("packed"), kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
	for _, outcome := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort, kgo.TryCommit} {
		b := randomBatch(100, cells...)
		var records []*kgo.Record
		for _, e := range b.Events {
			value, _ := proto.Marshal(&apiv1.Event{TimeMs: e.TimeMs, Cell: e.Cell, Kind: apiv1.Kind(apiv1.Kind_value[e.Kind]), Actor: &e.Actor, FareCents: e.FareCents})
			records = append(records, &kgo.Record{Value: value})
		}
		must(p.t, producer.BeginTransaction())
		must(p.t, producer.ProduceSync(p.t.Context(), records...).FirstErr())
		must(p.t, producer.EndTransaction(p.t.Context(), outcome))
		if outcome == kgo.TryCommit {
			p.ledger.record(ack{}, b)
		}
	}
	source := p.connector("source", "packed", "--format", "protobuf", "--group", "packed", "--dead-letters", "rides.dead", "--distinct-from", "offsets")
	p.settle("packed", "packed")
	must(p.t, source.Process.Signal(syscall.SIGTERM))
	must(p.t, source.Wait())
}

func (p *pipeline) mappedSourcesReadOtherShapes() {
	const settings = `{time: {from: at, format: unix_s}, cell: %s, kind: {from: type, values: {hail: RIDE_REQUEST, opened: skip}}, actor: {from: who}, %s}`
	for format, shape := range map[string]struct{ mapping, record string }{
		"json": {fmt.Sprintf(settings, "geo.h3", ""), `{"type": %q, "at": %d, "geo": {"h3": %q}, "who": "%d", "app": "2.1"}`},
		"csv":  {fmt.Sprintf(settings, "h3", "columns: [type, at, h3, who]"), "%s,%d,%s,%d"},
	} {
		topic, metrics, now := "own-"+format, freeAddress(p.t), time.Now().Unix()
		p.broker.create(2, topic, topic+".dead")
		b := batch{Source: topic}
		var records []*kgo.Record
		for i, kind := range append(slices.Repeat([]string{"hail", "opened", "hail"}, 50), "waved") {
			records = append(records, &kgo.Record{Topic: topic, Value: fmt.Appendf(nil, shape.record, kind, now, cells[i%7], i)})
			if kind == "hail" {
				b.Events = append(b.Events, event{TimeMs: now * 1000, Cell: cells[i%7], Kind: "RIDE_REQUEST", Actor: uint64(i)})
			}
		}
		must(p.t, p.producer.ProduceSync(p.t.Context(), records...).FirstErr())
		p.ledger.record(ack{}, b)
		file := filepath.Join(p.t.TempDir(), "mapping.yaml")
		must(p.t, os.WriteFile(file, []byte(shape.mapping), 0o600))
		p.connector("source", topic, "--format", format, "--mapping", file, "--group", topic, "--metrics-listen", metrics, "--distinct-from", "offsets")
		p.settle(topic, topic)
		letters := p.broker.follow(topic + ".dead")
		eventually(p.t, "the unknown kind is a dead letter", func() error {
			got := letters()
			return unless(len(got) == 1 && strings.HasPrefix(header(got[0], "message"), `type: "waved"`), "got %v", got)
		})
		_, text, err := knock(nil, "http://"+metrics+"/metrics", "", "")
		must(p.t, err)
		for outcome, n := range map[string]int{"skipped": 50, "invalid": 1, "accepted": 100} {
			contains(p.t, text, fmt.Sprintf("twinsurge_kafka_source_records_total{outcome=%q,topic=%q} %d\n", outcome, topic, n))
		}
		contains(p.t, text, "twinsurge_kafka_source_lag_records{")
	}
}

func (p *pipeline) aSinkKeepsOrderAndCatchesUp() {
	const cell = "892a1072893ffff" // which nothing else has touched
	records := p.broker.follow("prices")
	crowd := func(kind string, people int) {
		b := randomBatch(people, cell)
		for i := range b.Events {
			b.Events[i] = event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: kind, Actor: seeded.Rand.Uint64()}
		}
		p.send(new(ledger), east, b)
	}
	reaches := func(price float64, meanwhile func()) {
		eventually(p.t, fmt.Sprint("the topic has the price ", price), func() error {
			meanwhile()
			last := map[string]multiplier{}
			for _, r := range records() {
				var m multiplier
				must(p.t, json.Unmarshal(r.Value, &m))
				must(p.t, unless(string(r.Key) == m.Cell && header(r, "epoch") == fmt.Sprint(m.Epoch) && header(r, "version") == fmt.Sprint(m.Version) &&
					m.compare(last[m.Cell]) > 0, "the record %q, %v, %+v follows %+v", r.Key, r.Headers, m, last[m.Cell]))
				must(p.t, unless(m.Version <= last[m.Cell].Version+1, "the topic lacks a publication between %+v and %+v", last[m.Cell], m))
				last[m.Cell] = m
			}
			return unless(last[cell].Multiplier == price, "it has %+v", last[cell])
		})
	}
	metrics := freeAddress(p.t)
	sink := p.connector("sink", "prices", "--metrics-listen", metrics)
	reaches(5, func() { crowd("RIDE_REQUEST", 5) })
	_, text, err := knock(nil, "http://"+metrics+"/metrics", "", "")
	must(p.t, cmp.Or(err, unless(regexp.MustCompile(`sink_records_total.* [1-9]`).MatchString(text), "the sink counts nothing:\n%s", text)))
	must(p.t, sink.Process.Kill())

	crowd("DRIVER_AVAILABLE", 5000)
	eventually(p.t, "the price has fallen while no sink ran", func() error {
		var m multiplier
		return cmp.Or(get(p.any(east)+"/v1/cells/"+cell+"/multiplier", &m), unless(m.Multiplier == 1, "it is %v", m.Multiplier))
	})
	p.connector("sink", "prices", "--region", west)
	reaches(1, func() {})
}

func (p *pipeline) aProductGoesInAndComesOut() {
	const cell, topic = "892a1072897ffff", "vans"
	p.broker.create(1, topic, topic+".dead", topic+".prices")
	file := filepath.Join(p.t.TempDir(), "mapping.yaml")
	must(p.t, os.WriteFile(file, []byte(`{time: {from: at, format: unix_s}, cell: h3, kind: {always: RIDE_REQUEST}, actor: {from: who},
  product: {from: car, values: {van: xl, sedan: default}}}`), 0o600))
	for who, car := range []string{"van", "sedan", "van", "bus"} {
		value := fmt.Appendf(nil, `{"at": %d, "h3": %q, "who": %d, "car": %q}`, time.Now().Unix(), cell, who, car)
		must(p.t, p.producer.ProduceSync(p.t.Context(), &kgo.Record{Topic: topic, Value: value}).FirstErr())
	}
	p.connector("source", topic, "--mapping", file, "--group", topic, "--distinct-from", "offsets")
	p.connector("sink", topic+".prices")
	letters, prices := p.broker.follow(topic+".dead"), p.broker.follow(topic+".prices")
	eventually(p.t, "each product's price is under its own key", func() error {
		last := map[string]multiplier{}
		for _, r := range prices() {
			var m multiplier
			must(p.t, json.Unmarshal(r.Value, &m))
			last[string(r.Key)] = m
		}
		plain, xl := last[cell], last[cell+"/xl"]
		return unless(plain.Multiplier == 1.2 && xl.Multiplier == 1.4 && xl.Product == "xl" && len(letters()) == 1, "got %+v and %+v, and %v", plain, xl, letters())
	})
}

// sinkReviewsWithin counts from when a sink writes again. It is too short for any review but its first.
const sinkReviewsWithin = 15 * time.Second

// East prices a cell during a cut, and is then lost. West takes over, has never heard of the cell, and gives 1.0.
func TestTheSinkEndsASurgeThatATakeoverEnded(t *testing.T) {
	p := plainPipeline(t)
	p.broker.create(1, "prices")
	table, cell, other := p.priceTable("prices"), cells[0], cells[1]
	sink := p.connector("sink", "prices", "--region", east)
	p.waitUntilHealthy()
	p.Cut()
	p.gather(cell, "RIDE_REQUEST", 100)
	eventually(t, "the topic has the surge", func() error { return unless(table()[cell].Multiplier == 5, "it has %+v", table()[cell]) })
	p.kill(p.names(east)...)
	must(t, sink.Process.Kill())
	p.run("region", "takeover", "--by", west, "--yes")
	p.connector("sink", "prices", "--region", west)
	p.send(new(ledger), west, batch{Source: "one", Events: []event{{TimeMs: time.Now().UnixMilli(), Cell: other, Kind: "RIDE_REQUEST"}}})
	eventually(t, "the sink writes again", func() error { return unless(table()[other].Version > 0, "it doesn't") })
	var now multiplier
	eventually(t, "west prices the cell", func() error { return get(p.any(west)+"/v1/cells/"+cell+"/multiplier", &now) })
	within(t, sinkReviewsWithin, "the topic has that price", func() error {
		return unless(table()[cell].Multiplier == now.Multiplier, "the cluster gives %+v, and the topic %+v", now, table()[cell])
	})
}

func TestTheSinkEndsASurgeWhoseEndHasExpired(t *testing.T) {
	p := plainPipeline(t, "--price-history", "5s", "--shards", "1", "--ranges", "1", "--checkpoint-every", "1s")
	p.broker.create(1, "prices", "empty")
	idle := p.connector("sink", "empty")
	p.broker.awaitBookmark("empty")
	must(t, idle.Process.Kill())
	table, cell, busy := p.priceTable("prices"), cells[0], cells[1]
	sink := p.connector("sink", "prices")
	p.gather(cell, "RIDE_REQUEST", 100)
	eventually(t, "the topic has the surge", func() error { return unless(table()[cell].Multiplier == 5, "it has %+v", table()[cell]) })
	must(t, sink.Process.Signal(syscall.SIGTERM))
	sink.Wait()

	p.gather(cell, "DRIVER_AVAILABLE", 5000)
	p.priceReaches(cell, 1)
	turn := 0
	eventually(t, "the history has forgotten the cell", func() error { // it expires only as others publish
		turn++
		p.gather(busy, []string{"RIDE_REQUEST", "DRIVER_AVAILABLE"}[turn%2], 40*turn)
		time.Sleep(time.Second)
		for _, url := range p.URLs(east) {
			var page struct {
				Records []struct{ Multiplier multiplier }
			}
			if err := get(url+"/v1/ranges/0/multipliers", &page); err != nil {
				return err
			}
			for _, r := range page.Records {
				if r.Multiplier.Cell == cell {
					return fmt.Errorf("%s has %+v", url, r.Multiplier)
				}
			}
		}
		return nil
	})
	stopped := table()[busy].Version
	p.connector("sink", "prices")
	eventually(t, "the sink writes again", func() error { return unless(table()[busy].Version > stopped, "it doesn't") })
	within(t, sinkReviewsWithin, "the topic has its end", func() error { return unless(table()[cell].Multiplier == 1, "it has %+v", table()[cell]) })

	metrics := freeAddress(t)
	p.connector("sink", "empty", "--metrics-listen", metrics)
	eventually(t, "a sink that had written nothing counts the gap", func() error {
		_, text, _ := knock(nil, "http://"+metrics+"/metrics", "", "")
		return unless(regexp.MustCompile(`sink_gaps_total\S* [1-9]`).MatchString(text), "it doesn't")
	})
}
