package kafka

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/serde"
)

// Encoding says how a topic's records are written.
type Encoding struct {
	Format   Format           // of values without a registry's framing
	Mapping  *mapping.Mapping // nil if the records have the API's own fields
	Registry *sr.Client       // or nil
	// SchemaFile has the schema of Avro or Protobuf values without framing, and Message names one of Protobuf's.
	SchemaFile, Message string
	CountMapEntries     *bool // see serde.Selection
	EnumDefaults        bool  // likewise

	version4 bool // see serde.Selection
}

// The places of a mapping that are not in a record's value.
const (
	keyPlace       = "kafka:key"
	headerPlace    = "kafka:header."
	timestampPlace = "kafka:timestamp"
	schemaPlace    = "kafka:schema"
)

// decoder finds a mapping's places in Kafka's records.
type decoder struct {
	*mapping.Mapping
	format     Format
	value      part
	key        *part          // nil unless the mapping reads it
	headers    map[string]int // to slots
	timestamps []int          // slots
	numbers    map[string]int // where a --schema has each field that is read, by its quoted steps
}

// part reads either the keys or the values of records.
type part struct {
	registry *serde.Registry // or nil
	idHeader string
	plain    serde.Reader // for data without framing; nil if that is an event of the API
}

func (e Encoding) decoder() (_ *decoder, err error) {
	d := &decoder{Mapping: e.Mapping, format: e.Format, headers: map[string]int{}, numbers: map[string]int{}}
	if e.Mapping == nil {
		d.Mapping = mapping.Native()
	}
	if e.version4 {
		d.Mapping = d.AsVersion4()
	}
	valuePaths := make([]string, len(d.Paths()))
	keyPaths := make([]string, len(d.Paths()))
	var wholeValue, wholeKey []int
	for slot, path := range d.Paths() {
		switch {
		case path == schemaPlace:
			wholeValue = append(wholeValue, slot)
		case path == keyPlace:
			wholeKey = append(wholeKey, slot)
		case path == timestampPlace:
			d.timestamps = append(d.timestamps, slot)
		case strings.HasPrefix(path, keyPlace+"."):
			keyPaths[slot] = path[len(keyPlace+"."):]
		case strings.HasPrefix(path, headerPlace):
			d.headers[path[len(headerPlace):]] = slot
		default:
			valuePaths[slot] = path
		}
	}
	values := d.selection(valuePaths, wholeValue, e)
	if e.Mapping == nil {
		values.JSON = d.JSON()
	}
	d.value = part{registry: e.registryFor(values), idHeader: "__value_schema_id"}
	values.Found = func(path []string, number int) { d.numbers[fmt.Sprintf("%q", path)] = number }
	if d.value.plain, err = e.plainValues(values); err != nil {
		return nil, err
	}
	if keys := d.selection(keyPaths, wholeKey, e); wholeKey != nil || keys.Root.Within != nil {
		d.key, err = e.keys(keys)
	}
	return d, err
}

func (d *decoder) selection(paths []string, whole []int, e Encoding) serde.Selection {
	return serde.Selection{Root: mapping.Field{Slots: whole, Within: mapping.FieldsOf(paths)}, JSON: mapping.NewJSONReader(paths), CheckName: d.CheckName,
		Version4: e.version4, EnumDefaults: e.EnumDefaults, CountMapEntries: e.CountMapEntries}
}

func (e Encoding) registryFor(want serde.Selection) *serde.Registry {
	if e.Registry == nil {
		return nil
	}
	return &serde.Registry{Client: e.Registry, Want: want}
}

func unframed([]byte, mapping.Record) error {
	return errors.New("it has no schema registry's framing")
}

func (e Encoding) plainValues(want serde.Selection) (serde.Reader, error) {
	isProto := strings.HasSuffix(e.SchemaFile, ".proto")
	switch {
	case (e.Format == CSV) != (e.Mapping != nil && e.Mapping.Columns != nil):
		return nil, errors.New("a --mapping that has columns goes with --format csv, which needs one")
	case e.SchemaFile != "" && (isProto && e.Format != Protobuf || !isProto && e.Format != Avro), e.Message != "" && !isProto:
		return nil, errors.New("--schema goes with --format avro, or if it is a .proto file, with --format protobuf and --message")
	case e.SchemaFile != "" && e.Format == Avro && e.Registry != nil:
		return nil, errors.New("give either --schema or --schema-registry, as Avro with a registry's framing can't be told from Avro without")
	case e.SchemaFile != "":
		return serde.Load(e.SchemaFile, e.Message, want)
	case e.Format == CSV:
		return rowReader(e.Mapping)
	case e.Mapping == nil && e.Format != Avro:
		return nil, nil
	case e.Format == JSON:
		return want.JSON.Read, nil
	case e.Registry == nil:
		return nil, fmt.Errorf("your own --format %s needs its schemas: give --schema-registry, or --schema if the records have no framing", e.Format)
	}
	return unframed, nil
}

func rowReader(m *mapping.Mapping) (serde.Reader, error) {
	table, err := m.Table(m.Columns)
	return func(value []byte, record mapping.Record) error {
		if m.Quotes == mapping.NoQuotes {
			return table.Row(strings.Split(string(value), ","), record)
		}
		rows, err := csv.NewReader(bytes.NewReader(value)).ReadAll()
		if err != nil || len(rows) != 1 {
			return errors.New("not one row of CSV")
		}
		return table.Row(rows[0], record)
	}, err
}

// keys needs to be told their format: a small int64 begins with a zero, as a registry's framing does.
func (e Encoding) keys(want serde.Selection) (*part, error) {
	switch format, whole := e.Mapping.KeyFormat, want.Root.Within == nil; {
	case format == "registry" && e.Registry != nil:
		return &part{e.registryFor(want), "__key_schema_id", unframed}, nil
	case format == "json":
		return &part{plain: want.ReadJSON}, nil
	case format == "text" && whole:
		return &part{plain: func(key []byte, record mapping.Record) error {
			want.Root.Set(record, mapping.Bytes(string(key)))
			return nil
		}}, nil
	case format == "int64" && whole:
		return &part{plain: func(key []byte, record mapping.Record) error {
			if len(key) != 8 {
				return fmt.Errorf("it has %d bytes, and an int64 has 8", len(key))
			}
			want.Root.Set(record, mapping.Int(int64(binary.BigEndian.Uint64(key))))
			return nil
		}}, nil
	}
	return nil, errors.New("the mapping reads kafka:key, so give its key_format: text or int64 for a key without fields, json, or registry with --schema-registry")
}

func (p *part) unframe(data []byte, headers []kgo.RecordHeader) (id serde.ID, payload []byte, framed bool) {
	if p.registry == nil || data == nil {
		return id, nil, false
	}
	for _, header := range slices.Backward(headers) {
		if header.Key == p.idHeader {
			return serde.Unframe(data, header.Value)
		}
	}
	return serde.Unframe(data, nil)
}

// fetchSchemas must succeed before the records are read. Its errors are serde.Registry.Fetch's.
func (d *decoder) fetchSchemas(ctx context.Context, records []*kgo.Record) error {
	if err := d.value.fetchSchemas(ctx, records, func(r *kgo.Record) []byte { return r.Value }); err != nil {
		return err
	}
	return d.key.fetchSchemas(ctx, records, func(r *kgo.Record) []byte { return r.Key })
}

func (p *part) fetchSchemas(ctx context.Context, records []*kgo.Record, dataOf func(*kgo.Record) []byte) error {
	if p == nil || p.registry == nil {
		return nil
	}
	ids := map[serde.ID]bool{}
	var last serde.ID
	for _, record := range records {
		if id, _, framed := p.unframe(dataOf(record), record.Headers); framed && (id != last || len(ids) == 0) && !record.Attrs.IsControl() {
			ids[id] = true
			last = id
		}
	}
	return p.registry.Fetch(ctx, ids)
}

// isEvent reports whether a record's value is the API's own message, which no mapping reads.
func (d *decoder) isEvent(r *kgo.Record) bool {
	if d.value.plain != nil {
		return false
	}
	_, _, framed := d.value.unframe(r.Value, r.Headers)
	return !framed
}

func (p *part) read(data []byte, headers []kgo.RecordHeader, record mapping.Record) error {
	if id, payload, framed := p.unframe(data, headers); framed {
		return p.registry.Read(id, payload, record)
	}
	return p.plain(data, record)
}

// read fills in a record's values, also with a mapping.Doubt.
func (d *decoder) read(r *kgo.Record, values mapping.Record) error {
	clear(values)
	err := d.value.read(r.Value, r.Headers, values)
	if d.key != nil && r.Key != nil {
		if bad := d.key.read(r.Key, r.Headers, values); bad != nil {
			err = mapping.Gravest(err, fmt.Errorf("%s: %w", keyPlace, bad))
		}
	}
	for _, header := range r.Headers {
		if slot, wanted := d.headers[header.Key]; wanted {
			values[slot] = mapping.Bytes(string(header.Value))
		}
	}
	for _, slot := range d.timestamps {
		const byProducer = 0
		if r.Attrs.TimestampType() != byProducer && d.Identity != nil {
			return fmt.Errorf("%s: the broker has set it, so a mirror's copy of the record would make another event under the same identity", timestampPlace)
		}
		values[slot] = mapping.Timestamp(r.Timestamp.UnixMilli(), false)
	}
	return err
}
