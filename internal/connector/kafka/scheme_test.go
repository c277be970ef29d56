package kafka

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

func TestASchemeHasAllThatDecidesARecordsName(t *testing.T) {
	of := func(e Encoding, settings string) scheme {
		var err error
		e.Mapping, err = mapping.Parse([]byte("cell: cell\nkind: {always: RIDE_REQUEST}\ntime: {from: at, format: unix_ms}\nactor: {from: who}\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		d, err := e.decoder()
		if err != nil {
			t.Fatal(err)
		}
		return parseScheme(d.scheme().String())
	}
	proto := func(fields string) Encoding {
		path := filepath.Join(t.TempDir(), "ride.proto")
		if err := os.WriteFile(path, []byte(`syntax = "proto3"; message Ride {`+fields+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
		return Encoding{Format: Protobuf, SchemaFile: path}
	}
	const byKey, byID = "identity: {name: r, id: 'kafka:key'}\n", "identity: {name: r, id: id}\n"
	const inner = "identity: {name: r, id: at.id}\n"
	avro := func(first, second string) Encoding {
		path := filepath.Join(t.TempDir(), "ride.avsc")
		must(0, os.WriteFile(path, []byte(`{"type": "record", "name": "R", "fields": [{"name": "at", "type": ["null", {"type": "record", "name": "A", "fields": [
			{"name": "`+first+`", "type": "string"}, {"name": "`+second+`", "type": "string"}]}]}]}`), 0o600))
		return Encoding{Format: Avro, SchemaFile: path}
	}
	json, csv := Encoding{Format: JSON}, Encoding{Format: CSV}
	for what, test := range map[string]struct {
		a, b  scheme
		agree bool
	}{
		"another key_format":   {of(json, byKey+"key_format: json"), of(json, byKey+"key_format: text"), false},
		"another alternative":  {of(json, "identity: {name: r, id: [[id, a]]}"), of(json, "identity: {name: r, id: [[id, b]]}"), false},
		"another column":       {of(csv, byID+"columns: [id, who, at, cell]"), of(csv, byID+"columns: [who, id, at, cell]"), false},
		"another field number": {of(proto("string id = 1;"), byID), of(proto("string id = 2;"), byID), false},
		"another inner number": {of(proto("Ride at = 1; string id = 2;"), inner), of(proto("Ride at = 1; string id = 3;"), inner), false},
		"another inner place":  {of(avro("id", "note"), inner), of(avro("note", "id"), inner), false},
		"an added alternative": {of(json, byID), of(json, "identity: {name: r, id: [[id, b]]}"), true},
		"an added field":       {of(proto("string id = 1;"), byID), of(proto("string id = 1; string note = 2;"), byID), true},
		"that of version 4":    {scheme{By: of(json, byKey+"key_format: text").By}, of(json, byKey+"key_format: json"), true},
	} {
		if test.a.includes(test.b) != test.agree || test.b.includes(test.a) != test.agree {
			t.Errorf("%s: %s and %s should agree: %v", what, test.a, test.b, test.agree)
		}
	}
}
