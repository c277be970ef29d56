package serde

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestSchemasAreReadAsTheirSpecificationsSay(t *testing.T) {
	withField := func(field string) string {
		return `{"type": "record", "name": "R", "fields": [{"name": "n", "type": "long"}, {"name": "x", ` + field + `}]}`
	}
	const nested = "message A { int32 n = 1; } message B { int32 n = 1; } }"
	for _, c := range []struct {
		format             sr.SchemaType
		schema, data, want string
	}{
		{sr.TypeProtobuf, `syntax = "proto2"; enum S { LIVE = 1; DRAFT = 2; } message R { optional S n = 1 [default = DRAFT]; }`, "\x00", "n=DRAFT whole=R"},
		{sr.TypeProtobuf, `syntax = "proto3"; import "google/type/date.proto"; message R { int32 n = 1; oneof o { google.type.Date d = 2; } }`, "\x00\x08\x07\x12\x00", "n=7 whole=R"},
		{sr.TypeProtobuf, `syntax = "proto3"; message E { map<string, string> tags = 1; ` + nested, "\x04\x00\x00\x08\x07", "n=7 whole=E.A"},
		{sr.TypeProtobuf, `syntax = "proto3"; message E { repeated TagsEntry tags = 1; message TagsEntry { option map_entry = true; string key = 1; string value = 2; } ` + nested,
			"\x04\x00\x02\x08\x07", "n=7 whole=E.A"},
		{sr.TypeAvro, withField(`"type": ["null", {"type": "bytes", "logicalType": "decimal", "scale": 2}]`), "\x0e\x00", "n=7 whole=R"},
		{sr.TypeAvro, withField(`"type": {"type": "bytes", "logicalType": "decimal", "precision": 1, "scale": 2}`), "\x0e\x00", "n=7 whole=R"},
		{sr.TypeAvro, withField(`"type": "long", "default": "none", "aliases": ["n"]`), "\x0e\x00", "n=7 whole=R"},
	} {
		read, err := (&closure{names: []string{"s"}, texts: []string{c.schema}}).reader(c.format, selecting("n"))
		if err != nil {
			read = failing(err)
		}
		if got := found(read, "n", []byte(c.data)); got != c.want {
			t.Errorf("%s\ngives %s, want %s", c.schema, got, c.want)
		}
	}
}

func TestAConditionTakesATypesAliasAndAFloatAtItsBound(t *testing.T) {
	m := must(mapping.Parse([]byte(`{where: [{from: of, in: [rides.Asked]}, {from: stars, min: 4.7}], time: {from: at, format: unix_s}, cell: cell,
  kind: {from: of, values: {rides.Asked: RIDE_REQUEST}}, actor: {from: at}, product: {from: stars, values: {4.7: default}}}`)))
	read := must(newAvroReader([]string{`{"type": "record", "name": "R", "namespace": "rides", "fields": [{"name": "at", "type": "string"}, {"name": "cell", "type": "string"},
  {"name": "stars", "type": "float"}, {"name": "of", "type": {"type": "record", "name": "Requested", "aliases": ["Asked"], "fields": []}}]}`},
		Selection{Root: mapping.Field{Within: m.Fields()}, CheckName: m.CheckName}))
	record := m.NewRecord()
	must(0, read([]byte("\x141801402200\x1e892a100d2c3ffff\x66\x66\x96\x40"), record))
	if _, err := m.Shapes[0].Event(record, &event.Grid{Resolution: 9}, time.Time{}); err != nil {
		t.Error(err)
	}
}

func TestATopicThatVersion4BeganStopsAtAnEnumsDefaultUntilTold(t *testing.T) {
	const schema = `syntax = "proto2"; enum S { LIVE = 1; DRAFT = 2; }
  message E { optional S n = 1 [default = DRAFT]; optional S unread = 2 [default = DRAFT]; }`
	read := func(data string, enumDefaults bool) string {
		want := selecting("n")
		want.Version4, want.EnumDefaults = true, enumDefaults
		return found(must((&closure{names: []string{"s"}, texts: []string{schema}}).reader(sr.TypeProtobuf, want)), "n", []byte(data))
	}
	for got, want := range map[string]string{read("\x00", false): "--enum-defaults", read("\x00", true): "n=DRAFT", read("\x00\x08\x01", false): "n=LIVE"} {
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The ProtobufSerializer of confluent-kafka 2.17.0 for Python registered this descriptor for the text, and wrote these records.
const (
	pythonsText = `syntax = "proto3"; message E { map<string, string> tags = 1;
  message A { int32 n = 1; } message B { int32 n = 1; int32 m = 2; } message C { int32 n = 1; } }`
	pythonsDescriptor = "CgdlLnByb3RvIocBCgFFEhoKBHRhZ3MYASADKAsyDC5FLlRhZ3NFbnRyeRorCglUYWdzRW50cnkSCwoDa2V5GAEgASgJEg0KBXZhbHVlGAIgASgJOgI4ARoOCgFBEgkKAW4YASABKAUa" +
		"GQoBQhIJCgFuGAEgASgFEgkKAW0YAiABKAUaDgoBQxIJCgFuGAEgASgFYgZwcm90bzM="
)

var pythonsRecords = map[string]string{"E.A": "\x04\x00\x02\x08\x07", "E.B": "\x04\x00\x04\x08\x07\x10\x01", "E.C": "\x04\x00\x06\x08\x07"}

func readPythons(schema, message string, countMapEntries *bool) string {
	want := selecting("n")
	want.CountMapEntries = countMapEntries
	return found(must((&closure{names: []string{"s"}, texts: []string{schema}}).reader(sr.TypeProtobuf, want)), "n", []byte(pythonsRecords[message]))
}

func TestPythonsSerializerIsReadAfterAMap(t *testing.T) {
	for schema, countMapEntries := range map[string]*bool{pythonsDescriptor: nil, pythonsText: new(true)} {
		for message := range pythonsRecords {
			if got := readPythons(schema, message, countMapEntries); got != "n=7 whole="+message {
				t.Errorf("%s is read as %s under %s", message, got, schema)
			}
		}
	}
}

func TestANestedMessageAfterAMapIsNeverTakenForItsNeighbour(t *testing.T) {
	for _, version4 := range []bool{false, true} {
		for _, c := range []struct {
			data   string
			counts *bool
			want   string
		}{
			{"\x04\x00\x00", nil, "whole=E.A"}, // no serializer writes a map's entry
			{"\x04\x00\x02", nil, "--count-map-entries=false"},
			{"\x04\x00\x02", new(false), "whole=E.B"},
			{"\x04\x00\x02", new(true), "whole=E.A"},
			{"\x04\x00\x06", nil, "whole=E.C"}, // the text has no fourth
			{"\x04\x00\x06", new(false), "name no message"},
		} {
			want := selecting("n")
			want.Version4, want.CountMapEntries = version4, c.counts
			read := must((&closure{names: []string{"s"}, texts: []string{pythonsText}}).reader(sr.TypeProtobuf, want))
			if got := found(read, "n", []byte(c.data)); !strings.Contains(got, c.want) {
				t.Errorf("%x is read as %s, want %s", c.data, got, c.want)
			}
		}
	}
}
