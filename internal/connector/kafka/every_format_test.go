package kafka

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/kgo"
	wire "google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	tripMapping = `{time: {from: at, format: rfc3339}, lat: lat, lng: lng, kind: {always: TRIP_COMPLETED}, actor: {from: driver, format: uuid},
  fare: {from: fare, unit: decimal}, where: [{from: rating, min: 4.7}], identity: {name: trips, source: [driver, at, rating, host], seq: n}%s}`
	tripAvro = `{"type": "record", "name": "Trip", "fields": [{"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
  {"name": "driver", "type": {"type": "fixed", "name": "ID", "size": 16, "logicalType": "uuid"}}, {"name": "lat", "type": "double"}, {"name": "lng", "type": "double"},
  {"name": "fare", "type": "float"}, {"name": "rating", "type": "float"}, {"name": "host", "type": "long"}, {"name": "n", "type": "long"}]}`
	tripProto = `syntax = "proto3"; import "google/protobuf/timestamp.proto";
  message Trip { google.protobuf.Timestamp at = 1; bytes driver = 2; double lat = 3; double lng = 4; float fare = 5; float rating = 6; int64 host = 7; int64 n = 8; }`
	tripColumns = "at,driver,lat,lng,fare,rating,host,n"
)

type trip struct {
	At           int64    `parquet:"at,timestamp(microsecond)"`
	Driver       [16]byte `parquet:"driver,uuid"`
	Lat, Lng     float64
	Fare, Rating float32
	Host, N      int64
}

func randomTrip(random *rand.Rand) trip {
	unit := []int64{1, 1e3, 1e5, 1e6}[random.IntN(4)]
	t := trip{At: (1.8e15 + random.Int64N(1e12)) / unit * unit, Lat: 40 + random.Float64(), Lng: -74 + random.Float64(),
		Fare: float32(random.IntN(1e5)) / 1e3, Rating: float32(45+random.IntN(6)) / 10, Host: random.Int64N(1e3), N: random.Int64() >> random.IntN(64)}
	for i := range t.Driver {
		t.Driver[i] = byte(random.Int())
	}
	return t
}

// texts spells each field in one of the ways that programs do, as a value of JSON.
func (t trip) texts(random *rand.Rand) []string {
	oneOf := func(forms ...string) string { return forms[random.IntN(len(forms))] }
	at := time.UnixMicro(t.At).In(time.FixedZone("", 1800*(random.IntN(5)-2)))
	driver := fmt.Sprintf(`"%x-%x-%x-%x-%x"`, t.Driver[:4], t.Driver[4:6], t.Driver[6:8], t.Driver[8:10], t.Driver[10:])
	return []string{`"` + at.Format(oneOf(time.RFC3339Nano, "2006-01-02T15:04:05.000000-07:00", "2006-01-02 15:04:05.000000000Z07:00")) + `"`,
		oneOf(driver, strings.ToUpper(driver)), fmt.Sprint(t.Lat), fmt.Sprint(t.Lng), fmt.Sprint(t.Fare), oneOf(fmt.Sprint(t.Rating), fmt.Sprintf("%.1f", t.Rating)),
		fmt.Sprintf(oneOf("%d", "%d.0", `"%d"`), t.Host), fmt.Sprintf(oneOf("%d", `"%d"`), t.N)}
}

func (t trip) json(random *rand.Rand) []byte {
	object := map[string]json.RawMessage{}
	for i, text := range t.texts(random) {
		object[strings.Split(tripColumns, ",")[i]] = json.RawMessage(text)
	}
	return must(json.Marshal(object))
}

func (t trip) protobuf() (b []byte) {
	b = wire.AppendBytes(wire.AppendTag(b, 1, wire.BytesType), must(proto.Marshal(timestamppb.New(time.UnixMicro(t.At)))))
	b = wire.AppendBytes(wire.AppendTag(b, 2, wire.BytesType), t.Driver[:])
	for i := range wire.Number(2) {
		b = wire.AppendFixed64(wire.AppendTag(b, 3+i, wire.Fixed64Type), math.Float64bits([]float64{t.Lat, t.Lng}[i]))
		b = wire.AppendFixed32(wire.AppendTag(b, 5+i, wire.Fixed32Type), math.Float32bits([]float32{t.Fare, t.Rating}[i]))
		if n := []int64{t.Host, t.N}[i]; n != 0 {
			b = wire.AppendVarint(wire.AppendTag(b, 7+i, wire.VarintType), uint64(n))
		}
	}
	return b
}

func TestEveryFormatGivesTheSameEventsAndIdentities(t *testing.T) {
	grid, schema := event.Grid{Resolution: 9}, avro.MustParse(tripAvro)
	m, headless := must(mapping.Parse(fmt.Appendf(nil, tripMapping, ""))), must(mapping.Parse(fmt.Appendf(nil, tripMapping, ", columns: ["+tripColumns+"]")))
	file := func(name, text string) string {
		name = filepath.Join(t.TempDir(), name)
		return must(name, os.WriteFile(name, []byte(text), 0o600))
	}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		var trips []trip
		values, wanted := map[Format][][]byte{}, 0
		for range 500 {
			p := randomTrip(random)
			if trips = append(trips, p); p.Rating > 4.65 {
				wanted++
			}
			values[JSON] = append(values[JSON], p.json(random))
			values[CSV] = append(values[CSV], []byte(strings.Join(p.texts(random), ",")))
			values[Protobuf] = append(values[Protobuf], p.protobuf())
			values[Avro] = append(values[Avro], must(schema.Encode(map[string]any{"at": p.At, "driver": p.Driver, "lat": p.Lat, "lng": p.Lng, "fare": p.Fare, "rating": p.Rating, "host": p.Host, "n": p.N})))
		}

		got := map[string][]string{}
		for _, e := range []Encoding{{Format: JSON, Mapping: m}, {Format: CSV, Mapping: headless},
			{Format: Avro, Mapping: m, SchemaFile: file("trip.avsc", tripAvro)}, {Format: Protobuf, Mapping: m, SchemaFile: file("trip.proto", tripProto)}} {
			name, decoder := "a topic of "+string(e.Format), must(e.decoder())
			for _, value := range values[e.Format] {
				if d := decoder.decode([]*kgo.Record{{Value: value}}, grid, true); d.shapes[0].errs[0] != mapping.ErrSkipped {
					got[name] = append(got[name], fmt.Sprintln(d.shapes[0].events[0], d.sources[0], d.seqs[0], d.shapes[0].errs[0]))
				}
			}
		}
		var table bytes.Buffer
		must(0, parquet.Write(&table, trips))
		for name, records := range map[string]iter.Seq2[trace.Record, error]{
			"NDJSON":  trace.Read(bytes.NewReader(bytes.Join(values[JSON], []byte("\n"))), m, grid),
			"CSV":     trace.Read(strings.NewReader(tripColumns+"\r\n"+string(bytes.Join(values[CSV], []byte("\r\n")))), m, grid),
			"Parquet": must(trace.OpenParquet(io.NewSectionReader(bytes.NewReader(table.Bytes()), 0, int64(table.Len())), m)).Read(0, grid),
		} {
			for r, err := range records {
				got[name] = append(got[name], fmt.Sprintln(r.Event, r.Source, must(r.Seq, err), nil))
			}
		}
		for name, events := range got {
			if len(got) != 7 || len(events) != wanted {
				t.Fatalf("seed %d: %d forms give events, and %s gives %d of %d", seed, len(got), name, len(events), wanted)
			}
			for i, want := range got["NDJSON"] {
				if events[i] != want {
					t.Fatalf("seed %d: %s gives\n%sand NDJSON\n%s", seed, name, events[i], want)
				}
			}
		}
	}
}
