// Package serde reads what a mapping wants out of records that have a schema: Avro, Protobuf or JSON,
// from a file or from a schema registry.
//
// A record is read under the schema that it was written with, by its fields' names. No "latest" schema
// takes part, so the values depend on the record alone, whenever and wherever it is read.
package serde

import (
	"fmt"
	"path/filepath"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// Reader fills some slots of an empty record, also with a mapping.Doubt. The values may point into data, which must
// not change while they are in use. A Reader may be called by several goroutines at once.
type Reader func(data []byte, record mapping.Record) error

// Selection is what a Reader is to find.
type Selection struct {
	Root mapping.Field // its own slots get the whole value, or the name of its type
	JSON *mapping.JSONReader
	// CheckName may refuse a schema for a field of its outermost record.
	CheckName func(string) error
	// Found, if set, is told the number or position of each wanted field, by the names that lead to it.
	Found func(path []string, number int)
	// Version4 is for a topic that version 4 began, which ignored the default of a Protobuf enum.
	// A record that such a default changes fails with ErrUnsettled, unless EnumDefaults is set.
	Version4, EnumDefaults bool
	// CountMapEntries numbers a map's entry among the messages though the schema's text lacks it, as some serializers do.
	// If it is nil, a record that would be another message each way fails with ErrUnsettled.
	CountMapEntries *bool
}

// ReadJSON is the Reader of JSON. The whole value, if that is wanted, may also be a string or a number, as keys are.
func (s Selection) ReadJSON(data []byte, record mapping.Record) error {
	if len(s.Root.Slots) > 0 {
		if scalar, ok := mapping.JSONScalar(data); ok {
			s.Root.Set(record, scalar)
			return nil
		}
	}
	return s.JSON.Read(data, record)
}

// Load returns the reader of records that have no framing, and the schema in a file: Protobuf's if its name ends in .proto, or else Avro's.
// message names one of the former, and may be empty if the file has no other.
func Load(path, message string, want Selection) (Reader, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var read Reader
	if filepath.Ext(path) == ".proto" {
		read, err = loadProtobuf(path, string(text), message, want)
	} else {
		read, err = newAvroReader([]string{string(text)}, want)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return read, nil
}

// failing returns a reader that refuses every record.
func failing(err error) Reader {
	return func([]byte, mapping.Record) error { return err }
}

// alias returns bytes as a string without a copy.
func alias(bytes []byte) string { return unsafe.String(unsafe.SliceData(bytes), len(bytes)) }
