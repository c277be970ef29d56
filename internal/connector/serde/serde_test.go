package serde

import (
	"errors"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// selecting wants some paths, and in the last slot the whole value.
func selecting(paths string) Selection {
	list := strings.Fields(paths)
	return Selection{Root: mapping.Field{Slots: []int{len(list)}, Within: mapping.FieldsOf(list)}, JSON: mapping.NewJSONReader(list), CheckName: func(string) error { return nil }}
}

// found lists the values that a reader finds, or gives its error.
func found(read Reader, paths string, data []byte) string {
	names := append(strings.Fields(paths), "whole")
	record := make(mapping.Record, len(names))
	if err := read(data, record); err != nil {
		return "error: " + err.Error()
	}
	var pairs []string
	for slot, value := range record {
		if !value.Missing() {
			pairs = append(pairs, names[slot]+"="+value.String())
		}
	}
	return strings.Join(pairs, " ")
}

type object = map[string]any

const (
	avroPoint = `{"type": "record", "name": "Point", "namespace": "geo", "fields": [{"name": "lat", "type": "double"}, {"name": "lng", "type": "float"}]}`
	avroRide  = `{"type": "record", "name": "Ride", "namespace": "acme", "fields": [
		{"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
		{"name": "local", "type": ["null", {"type": "long", "logicalType": "local-timestamp-millis"}]},
		{"name": "day", "type": ["null", {"type": "int", "logicalType": "date"}]},
		{"name": "unread", "type": {"type": "array", "items": "string"}, "default": ["x"]},
		{"name": "state", "type": {"type": "enum", "name": "State", "symbols": ["ASKED", "DONE"]}, "default": "ASKED"},
		{"name": "pickup", "type": ["null", "geo.Point"]},
		{"name": "rider", "aliases": ["user"], "type": ["null", "long", "string", "State", {"type": "int", "logicalType": "made-up"}]},
		{"name": "id", "type": ["null", {"type": "fixed", "name": "ID", "size": 16, "logicalType": "uuid"}]},
		{"name": "fare", "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}]},
		{"name": "stops", "type": {"type": "array", "items": ["null", "geo.Point"]}, "default": []},
		{"name": "tags", "type": ["null", {"type": "map", "values": "boolean"}]},
		{"name": "detail", "type": ["null", "geo.Point", "Ride"]}]}`
	avroPaths = "at local day state pickup.lat pickup.lng user rider id fare stops.1.lat tags.test detail detail.lat detail.at detail.state absent at.within"
)

func TestAvroIsReadByItsFieldsNames(t *testing.T) {
	var cache avro.SchemaCache
	must(cache.Parse(avroPoint))
	schema := must(cache.Parse(avroRide))
	read := must(newAvroReader([]string{avroPoint, avroRide}, selecting(avroPaths)))
	at, point := time.UnixMicro(1801420200250999), object{"lat": 40.758, "lng": float32(-73.5)}
	const when = "at=2027-01-31T18:30:00.25Z "
	for _, c := range []struct {
		value object
		want  string
	}{
		{object{"local": at.UTC(), "day": at.UTC(), "state": "DONE", "pickup": point}, "local=2027-01-31T18:30:00.25 day=2027-01-31 state=DONE pickup.lat=40.758 pickup.lng=-73.5"},
		{object{"rider": int64(1<<62 + 1), "id": [16]byte{0: 0x8f, 15: 1}}, "state=ASKED user=4611686018427387905 rider=4611686018427387905 id=8f000000-0000-0000-0000-000000000001"},
		{object{"rider": object{"acme.State": "DONE"}, "fare": big.NewRat(25, 2)}, "state=ASKED user=DONE rider=DONE fare=12.5"},
		{object{"rider": object{"int": -7}, "fare": big.NewRat(7, 1)}, "state=ASKED user=-7 rider=-7 fare=7"},
		{object{"stops": []any{nil, point}, "tags": object{"test": true}}, "state=ASKED stops.1.lat=40.758 tags.test=true"},
		{object{"stops": []any{point, nil}, "tags": object{"other": true}}, "state=ASKED"},
		{object{"detail": object{"geo.Point": point}}, "state=ASKED detail=geo.Point detail.lat=40.758"},
		{object{"detail": object{"acme.Ride": object{"at": at}}}, "state=ASKED detail=acme.Ride detail." + when + "detail.state=ASKED"},
		{object{}, "state=ASKED"}, // nothing is left of the records before
	} {
		c.value["at"] = at
		data := must(schema.Encode(c.value))
		if got, want := found(read, avroPaths, data), when+c.want+" whole=acme.Ride"; got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
		for _, damaged := range [][]byte{data[:len(data)-1], append(data, 0)} {
			if got := found(read, avroPaths, damaged); !strings.HasPrefix(got, "error") {
				t.Errorf("%d bytes of %d give %s", len(damaged), len(data), got)
			}
		}
	}
	for text, value := range map[string]any{`"string"`: "7", `["null", "long"]`: int64(7),
		`["int", "string", {"type": "fixed", "name": "D", "size": 16, "logicalType": "decimal", "precision": 30, "scale": 20}]`: object{"D": big.NewRat(7, 1)}} {
		if got := found(must(newAvroReader([]string{text}, selecting(""))), "", must(avro.MustParse(text).Encode(value))); got != "whole=7" {
			t.Errorf("a key of %s gives %s", text, got)
		}
	}
}

func FuzzAvro(f *testing.F) {
	read := must(newAvroReader([]string{avroPoint, avroRide}, selecting(avroPaths)))
	f.Add(make([]byte, 12))
	f.Add(append([]byte{11: 4}, make([]byte, 12)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if first := found(read, avroPaths, data); first != found(read, avroPaths, data) {
			t.Errorf("a second reading differs from %s", first)
		}
	})
}

const (
	protoPoint = `syntax = "proto2"; package geo; message Point { optional double lat = 1; optional float lng = 2; optional string datum = 3 [default = "wgs84"]; }`
	protoRide  = `syntax = "proto3"; package acme;
		import "geo/point.proto"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
		import "google/type/money.proto"; import "confluent/type/decimal.proto"; import "validate/validate.proto";
		message Other { validate.Unknown at = 1; }
		message Events { message First {} message Ride {
			google.protobuf.Timestamp at = 1 [(validate.rules).timestamp.required = true];
			enum State { ASKED = 0; DONE = 1; }
			State state = 2;
			geo.Point pickup = 3;
			oneof who { uint64 rider_id = 4; string driver = 5; Ride shared = 6; }
			google.protobuf.Int32Value seats = 7;
			google.type.Money fare = 8;
			confluent.type.Decimal tip = 9;
			repeated geo.Point stops = 10;
			repeated sint32 legs = 11;
			map<string, bool> tags = 12;
			optional sfixed32 floor = 13;
			validate.Unknown unread = 14;
		}}`
	protoPaths = "at state pickup.lat pickup.lng pickup.datum who riderId shared.state seats fare tip stops.1.lat legs.2 tags.test floor"
)

func rideMessage() protoreflect.MessageDescriptor {
	linker := protoLinker{source: func(path string) (string, bool) { return protoPoint, path == "geo/point.proto" }}
	return must(linker.compile("ride.proto", strings.Replace(protoRide, "validate.Unknown unread", "bytes unread", 1))).Messages().Get(1).Messages().Get(1)
}

// encodeRide writes each text as a message, one after the other, which makes their merger.
func encodeRide(texts ...string) (data []byte) {
	for _, text := range texts {
		m := dynamicpb.NewMessage(rideMessage())
		must(0, prototext.Unmarshal([]byte(text), m))
		data = append(data, must(proto.Marshal(m))...)
	}
	return data
}

var protoCases = []struct {
	data []byte
	want string
}{
	{nil, "state=ASKED"},
	{encodeRide(`at {seconds: 1801420200 nanos: 250999999} state: DONE pickup {lat: 40.758}`), "at=2027-01-31T18:30:00.25Z state=DONE pickup.lat=40.758 pickup.datum=wgs84"},
	{encodeRide(`state: 9 pickup {lat: 1 datum: "x"}`, `pickup {lng: -73.5}`), "state=9 pickup.lat=1 pickup.lng=-73.5 pickup.datum=x"},
	{encodeRide(`rider_id: 18446744073709551615 seats {}`), "state=ASKED who=rider_id riderId=18446744073709551615 seats=0"},
	{encodeRide(`rider_id: 1`, `driver: "d"`), "state=ASKED who=driver"},
	{encodeRide(`shared {state: DONE}`, `driver: "d"`, `shared {}`), "state=ASKED who=shared shared.state=ASKED"},
	{encodeRide(`fare {currency_code: "USD" units: 12 nanos: 500000000} tip {value: "\xfb" scale: 2} floor: -1`), "state=ASKED fare=12.5 tip=-0.05 floor=-1"},
	{encodeRide(`stops {} legs: [1, 2] tags {key: "test" value: true}`, `stops {lat: 2} legs: -3 tags {key: "test"}`), "state=ASKED stops.1.lat=2 legs.2=-3 tags.test=false"},
}

func TestProtobufIsReadFromAFile(t *testing.T) {
	dir := t.TempDir()
	for path, text := range map[string]string{"geo/point.proto": protoPoint, "acme/ride.proto": protoRide} {
		must(0, os.Mkdir(filepath.Join(dir, filepath.Dir(path)), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, path), []byte(text), 0o600))
	}
	file := filepath.Join(dir, "acme/ride.proto")
	read := must(Load(file, "Events.Ride", selecting(protoPaths)))
	for _, c := range protoCases {
		if got, want := found(read, protoPaths, c.data), c.want+" whole=acme.Events.Ride"; got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
	for message, want := range map[string]string{"": "Other, Events", "Other": "acme.Other.at is in an import"} {
		if _, err := Load(file, message, selecting(protoPaths)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the message %q gives %v", message, err)
		}
	}
}

// However a message is written, it reads as it does once the protobuf library has rewritten it plainly.
func FuzzProtobuf(f *testing.F) {
	message := rideMessage()
	read := must(newMessageReader(message, selecting(protoPaths)))
	for _, c := range protoCases {
		f.Add(c.data)
	}
	for number := range byte(16) {
		f.Add([]byte{number<<3 | 5, 0, 0, 0, 0}) // as a fixed32, whatever its type is
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, m := found(read, protoPaths, data), dynamicpb.NewMessage(message)
		if strings.HasPrefix(got, "error") || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m) != nil {
			return
		}
		if want := found(read, protoPaths, must(proto.Marshal(m))); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	})
}

func TestARegistryGivesSchemasWithTheirReferences(t *testing.T) {
	fake := srfake.New()
	defer fake.Close()
	fake.SeedSchema("point", 1, 1, sr.Schema{Schema: avroPoint})
	fake.SeedSchema("union", 1, 2, sr.Schema{Schema: `["geo.Point", "string"]`, References: []sr.SchemaReference{{Name: "geo.Point", Subject: "point", Version: 1}}})
	fake.SeedSchema("geo/point.proto", 1, 3, sr.Schema{Schema: protoPoint, Type: sr.TypeProtobuf})
	fake.SeedSchema("ride", 1, 4, sr.Schema{Schema: protoRide, Type: sr.TypeProtobuf, References: []sr.SchemaReference{{Name: "geo/point.proto", Subject: "geo/point.proto", Version: 1}}})
	fake.SeedSchema("json", 1, 5, sr.Schema{Schema: `{}`, Type: sr.TypeJSON})
	const paths = "lat pickup.lat"
	r := Registry{Client: must(sr.NewClient(sr.URLs(fake.URL()))), Want: selecting(paths)}
	ride := string(encodeRide("pickup {lat: 1}"))
	stored, _ := fake.GetSchema("ride", 1)
	for _, c := range []struct {
		header     []byte
		data, want string
	}{
		{nil, "\x00\x00\x00\x00\x02" + string(make([]byte, 13)), "lat=0 whole=geo.Point"},
		{nil, "\x00\x00\x00\x00\x04\x04\x02\x02" + ride, "pickup.lat=1 whole=acme.Events.Ride"},
		{must(new(sr.ConfluentHeader).AppendEncodeGUID(nil, stored.GUID, []int{1, 1})), ride, "pickup.lat=1 whole=acme.Events.Ride"},
		{nil, "\x00\x00\x00\x00\x04\x00", "whole=acme.Other"},
		{nil, "\x00\x00\x00\x00\x04\x02\x08", "error: " + errMessageIndex.Error()},
		{nil, "\x00\x00\x00\x00\x05" + `{"pickup": {"lat": 1.0}}`, "pickup.lat=1.0"},
		{nil, "\x00\x00\x00\x00\x05" + `"key"`, "whole=key"},
	} {
		id, payload, _ := Unframe([]byte(c.data), c.header)
		must(0, r.Fetch(t.Context(), map[ID]bool{id: true}))
		if got := found(func(data []byte, record mapping.Record) error { return r.Read(id, data, record) }, paths, payload); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestOnlyASoundRegistryIsBelievedThatASchemaIsMissing(t *testing.T) {
	fake := srfake.New()
	r := Registry{Client: must(sr.NewClient(sr.URLs(fake.URL()))), Want: selecting("")}
	fetch := func() error { return r.Fetch(t.Context(), map[ID]bool{{number: 9}: true}) }
	fetchLate := func() error {
		r.firstMissed = map[ID]time.Time{{number: 9}: time.Now().Add(-missingFor)}
		return fetch()
	}
	if fetchLate() == nil {
		t.Error("an empty registry is believed")
	}
	fake.SeedSchema("point", 1, 1, sr.Schema{Schema: avroPoint})
	for _, status := range []int{200, 401, 403, 404, 429, 500, 503} {
		fake.Intercept(func(w http.ResponseWriter, _ *http.Request) bool {
			http.Error(w, "{}", status)
			return true
		})
		if err := fetchLate(); err == nil || errors.Is(err, ErrRefused) != (status == 401 || status == 403) {
			t.Errorf("a proxy's %d gives %v", status, err)
		}
		fake.ClearInterceptors()
	}
	if fetch() == nil || fetchLate() != nil || fetch() != nil {
		t.Error("a missing schema is not waited for, once")
	}
	if r.Fetch(t.Context(), map[ID]bool{{number: 10}: true}) == nil {
		t.Error("one missing schema has ended the wait for another")
	}
	if fake.Close(); r.Fetch(t.Context(), map[ID]bool{{number: 1<<32 - 1}: true}) != nil {
		t.Error("an ID that no registry gives is waited for")
	}
	if fetchLate() == nil {
		t.Error("a registry that is down is believed")
	}
}
