package test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"google.golang.org/protobuf/encoding/protowire"
)

// rideProto is the Avro guide's schema in Protobuf.
const rideProto = `syntax = "proto3"; import "google/protobuf/timestamp.proto";
	message RideEvent {
		enum Type { ONLINE = 0; MATCHED = 1; REQUESTED = 2; FINISHED = 3; }
		message Point { double lat = 1; double lon = 2; }
		string producer = 1; uint64 sequence = 2; google.protobuf.Timestamp at = 3; Type type = 4; Point position = 5;
		uint64 driver_id = 6; uint64 rider_id = 7; optional double fare = 8; bool test = 9;
	}`

func appendRideProto(b []byte, ride map[string]any, e event) []byte {
	number := func(b []byte, field byte, n uint64) []byte { return protowire.AppendVarint(append(b, field<<3), n) }
	double := func(b []byte, field byte, x any) []byte {
		return protowire.AppendFixed64(append(b, field<<3|1), math.Float64bits(x.(float64)))
	}
	position := ride["position"].(map[string]any)
	b = number(protowire.AppendString(append(b, 1<<3|2), ride["producer"].(string)), 2, uint64(ride["sequence"].(int)))
	b = protowire.AppendBytes(append(b, 3<<3|2), number(number(nil, 1, uint64(e.TimeMs/1000)), 2, uint64(e.TimeMs%1000*1e6)))
	b = number(b, 4, uint64(slices.Index(kinds, e.Kind)))
	b = protowire.AppendBytes(append(b, 5<<3|2), double(double(nil, 1, position["lat"]), 2, position["lon"]))
	b = number(number(b, 6, e.Actor), 7, e.Actor)
	if e.Kind == "TRIP_COMPLETED" {
		b = double(b, 8, float64(e.FareCents)/100)
	}
	return b
}

// All but the first have the Avro guide's nine fields and its mapping, with a point for each record.
func TestKafkaSourceRate(t *testing.T) {
	if os.Getenv("TWINSURGE_RATES") == "" {
		t.Skip("a measurement: set TWINSURGE_RATES")
	}
	b, registry := startBroker(t), fakeRegistry(t).URL()
	schema, byCounter := avroGuides(t)
	byOffset, _, _ := strings.Cut(byCounter, "identity:")
	avro, protoFraming := avroWriter(t, registry, "avro", schema), register(t, registry, "proto", sr.Schema{Schema: rideProto, Type: sr.TypeProtobuf})
	asAvro := func(ride map[string]any, _ event) []byte { return avro(ride) }
	for _, way := range []struct {
		name, mapping string
		records       int
		encode        func(map[string]any, event) []byte
	}{
		{"events", "", 3e6, func(_ map[string]any, e event) []byte { return jsonRecord(e).Value }},
		{"json", strings.Replace(byOffset, "timestamp", "rfc3339", 1), 3e6, func(ride map[string]any, e event) []byte {
			if ride["fare"] != nil {
				ride["fare"] = json.Number(fmt.Sprintf("%d.%02d", e.FareCents/100, e.FareCents%100))
			}
			return jsonRecord(ride).Value
		}},
		{"protobuf", byOffset, 3e6, func(ride map[string]any, e event) []byte { return appendRideProto(append(protoFraming, 0), ride, e) }},
		{"avro", byOffset, 3e6, asAvro},
		{"by-counter", byCounter, 3e6, asAvro},
		{"by-id", byOffset + "identity: {name: rides, id: [producer, sequence]}", 3e6, asAvro},
	} {
		t.Run(way.name, func(t *testing.T) {
			const each, producers = 10_000, 50
			p := &pipeline{broker: b, ledger: new(ledger), producer: b.client()}
			b.create(4, way.name, way.name+".dead")
			for n := 0; n < way.records; {
				var records []*kgo.Record
				batch := randomBatch(each, cells...)
				for _, e := range batch.Events {
					ride := rideEvent(fmt.Sprint("api-", n%producers), n/producers, e)
					for axis, degrees := range ride["position"].(map[string]any) {
						ride["position"].(map[string]any)[axis] = math.Round(1e6*degrees.(float64)+1000*rand.Float64()-500) / 1e6
					}
					records = append(records, &kgo.Record{Topic: way.name, Key: []byte(ride["producer"].(string)), Value: way.encode(ride, e)})
					n++
				}
				must(t, p.producer.ProduceSync(t.Context(), records...).FirstErr())
				p.ledger.record(ack{}, batch)
			}
			p.cluster = startCluster(t)
			args := []string{"source", way.name, "--region", east, "--distinct-from", "offsets"}
			if way.mapping != "" {
				args = append(args, "--schema-registry", registry, "--mapping", fileWith(t, "m.yaml", way.mapping))
			}
			start, nodesBefore := time.Now(), p.nodeSeconds()
			source := p.connector(args...)
			eventually(t, "the source has read the topic", func() error {
				offsets, ends := b.committed(p.group(east), way.name)
				return unless(offsets == ends, "it is at %d of %d", offsets, ends)
			})
			took, nodes := time.Since(start), p.nodeSeconds()-nodesBefore
			must(t, source.Process.Signal(syscall.SIGTERM))
			must(t, source.Wait())
			records, cpu := float64(way.records), source.ProcessState.UserTime()+source.ProcessState.SystemTime()
			t.Logf("%.0f records a second; for each CPU-second, %.0f of the source and %.0f of the nodes", records/took.Seconds(), records/cpu.Seconds(), records/nodes)
			p.settle(way.name, p.group(east))
		})
	}
}
