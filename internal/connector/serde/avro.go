package serde

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/avro"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

var avroOptions = []avro.Opt{avro.SkipUnknown(), avro.AliasInput(), avro.TaggedUnions()}

// decimalsAsBytes spares each decimal a big.Rat, which costs several times the rest of a record.
var decimalsAsBytes = avro.CustomType{LogicalType: "decimal"}

// newAvroReader reads records of the last of some schemas, each of which may name the types of those before it.
//
// The library decodes into a struct that is made for the purpose, and has only the fields that are wanted.
func newAvroReader(texts []string, want Selection) (_ Reader, err error) {
	var cache avro.SchemaCache
	var schema *avro.Schema
	var root *avro.SchemaNode
	types := avroTypes{}
	for _, text := range texts {
		// Registries hold names that the specification forbids, since Java's parser long let them pass.
		if schema, err = cache.Parse(text, avro.WithLaxNames(nil), decimalsAsBytes); err != nil {
			schema, err = cache.Parse(mendAvro(text), avro.WithLaxNames(nil), decimalsAsBytes)
		}
		if err != nil {
			return nil, err
		}
		root = schema.Root()
		types.add(root)
	}
	if want.Found != nil {
		types.find(root, "", nil, want.Root.Within, want.Found)
	}
	for _, field := range root.Fields {
		if err := want.CheckName(field.Name); err != nil {
			return nil, err
		}
	}
	plan := types.plan(root, "", &want.Root, true)
	targets := sync.Pool{New: func() any { return reflect.New(plan.target).Interface() }}
	return func(data []byte, record mapping.Record) error {
		target := targets.Get()
		defer targets.Put(target)
		rest, err := schema.Decode(data, target, avroOptions...)
		if err != nil {
			return err
		} else if len(rest) > 0 {
			return fmt.Errorf("avro: %d bytes are left over, so the record was written with another schema", len(rest))
		}
		plan.fill(reflect.ValueOf(target).Elem(), record)
		return nil
	}, nil
}

// avroTypes are the records, enums and fixed types of some schemas, by full name.
type avroTypes map[string]*avro.SchemaNode

func isNamed(node *avro.SchemaNode) bool {
	return slices.Contains([]string{"record", "error", "enum", "fixed"}, node.Type)
}

// nameOf returns a type's full name, by which a union tells its branches.
func nameOf(node *avro.SchemaNode) string {
	if !isNamed(node) {
		return node.Type
	} else if node.Namespace == "" || strings.Contains(node.Name, ".") {
		return node.Name
	}
	return node.Namespace + "." + node.Name
}

func (types avroTypes) add(node *avro.SchemaNode) {
	if node == nil {
		return
	}
	if isNamed(node) {
		types[nameOf(node)] = node
	}
	for i := range node.Fields {
		types.add(&node.Fields[i].Type)
	}
	for i := range node.Branches {
		types.add(&node.Branches[i])
	}
	types.add(node.Items)
	types.add(node.Values)
}

// resolve follows a reference to a named type. scope is the enclosing namespace, with its last dot.
func (types avroTypes) resolve(node *avro.SchemaNode, scope string) *avro.SchemaNode {
	for _, name := range []string{scope + node.Type, node.Type} {
		if named := types[name]; named != nil && node.Name == "" && node.Items == nil && node.Values == nil {
			return named
		}
	}
	return node
}

// avroPlan says what the library is to decode a value into, and how to fill a record from the result.
type avroPlan struct {
	target reflect.Type
	fill   avroFill
}

type avroFill func(reflect.Value, mapping.Record)

var anyType = reflect.TypeFor[any]()

// plan is for the value at a field. typed is false inside a list, a map or a union of several types, which the library decodes into its generic forms.
func (types avroTypes) plan(node *avro.SchemaNode, scope string, want *mapping.Field, typed bool) avroPlan {
	var p avroPlan
	switch node = types.resolve(node, scope); node.Type {
	case "record", "error":
		p = types.planRecord(node, want, typed)
	case "union":
		p = types.planUnion(node, scope, want, typed)
	case "array", "map":
		p = types.planCollection(node, scope, want)
	default:
		p = planScalar(node, want)
	}
	if typed && p.target != anyType {
		return p
	}
	return avroPlan{anyType, func(v reflect.Value, record mapping.Record) {
		if held := v.Elem(); held.IsValid() {
			p.fill(held, record)
		}
		if v.CanSet() { // or the library might decode the next record into the same maps
			v.SetZero()
		}
	}}
}

func (types avroTypes) planRecord(node *avro.SchemaNode, want *mapping.Field, typed bool) avroPlan {
	name := nameOf(node)
	aliases := slices.Clone(node.Aliases)
	for i, alias := range aliases {
		if !strings.Contains(alias, ".") {
			aliases[i] = name[:strings.LastIndex(name, ".")+1] + alias
		}
	}
	whole := mapping.Compound(name, aliases...)
	var members []reflect.StructField
	var keys []reflect.Value
	var fills []avroFill
	for i := range node.Fields {
		field := &node.Fields[i]
		if wanted := wantedOf(node, field, want); wanted != nil {
			p := types.plan(&field.Type, name[:strings.LastIndex(name, ".")+1], wanted, typed)
			members = append(members, reflect.StructField{Name: fmt.Sprint("F", i), Type: p.target, Tag: reflect.StructTag("avro:" + strconv.Quote(field.Name))})
			keys = append(keys, reflect.ValueOf(field.Name))
			fills = append(fills, p.fill)
		}
	}
	return avroPlan{reflect.StructOf(members), func(v reflect.Value, record mapping.Record) {
		want.Set(record, whole)
		for i, fill := range fills {
			if typed {
				fill(v.Field(i), record)
			} else {
				fill(v.MapIndex(keys[i]), record)
			}
		}
	}}
}

// wantedOf returns what is wanted of a record's field, under its name or an earlier one, or nil.
func wantedOf(record *avro.SchemaNode, field *avro.SchemaField, want *mapping.Field) *mapping.Field {
	names := []string{field.Name}
	for _, alias := range field.Aliases {
		if !slices.ContainsFunc(record.Fields, func(other avro.SchemaField) bool { return other.Name == alias }) {
			names = append(names, alias)
		}
	}
	return want.Within.Named(names...)
}

func (types avroTypes) planUnion(node *avro.SchemaNode, scope string, want *mapping.Field, typed bool) avroPlan {
	null := slices.IndexFunc(node.Branches, func(branch avro.SchemaNode) bool { return branch.Type == "null" })
	if typed && null >= 0 && len(node.Branches) == 2 {
		if p := types.plan(&node.Branches[1-null], scope, want, true); p.target != anyType {
			return avroPlan{reflect.PointerTo(p.target), func(v reflect.Value, record mapping.Record) {
				if !v.IsNil() {
					p.fill(v.Elem(), record)
				}
			}}
		}
	}
	fills := map[string]avroFill{}
	for i := range node.Branches {
		branch := types.resolve(&node.Branches[i], scope)
		fills[nameOf(branch)] = types.plan(branch, scope, want, false).fill
	}
	return avroPlan{anyType, func(tagged reflect.Value, record mapping.Record) {
		for name, v := range tagged.Seq2() {
			fills[name.String()](v, record)
		}
	}}
}

func (types avroTypes) planCollection(node *avro.SchemaNode, scope string, want *mapping.Field) avroPlan {
	var fills []avroFill
	for i := range want.Within {
		wanted := &want.Within[i]
		if node.Type == "map" {
			fill := types.plan(node.Values, scope, wanted, false).fill
			key := reflect.ValueOf(wanted.Name)
			fills = append(fills, func(v reflect.Value, record mapping.Record) {
				if element := v.MapIndex(key); element.IsValid() {
					fill(element, record)
				}
			})
		} else if index, err := strconv.ParseUint(wanted.Name, 10, 31); err == nil {
			fill := types.plan(node.Items, scope, wanted, false).fill
			fills = append(fills, func(v reflect.Value, record mapping.Record) {
				if int(index) < v.Len() {
					fill(v.Index(int(index)), record)
				}
			})
		}
	}
	return avroPlan{anyType, func(v reflect.Value, record mapping.Record) {
		want.Set(record, mapping.Compound(node.Type))
		for _, fill := range fills {
			fill(v, record)
		}
	}}
}

var avroScalars = map[string]reflect.Type{
	"boolean": reflect.TypeFor[bool](), "int": reflect.TypeFor[int32](), "long": reflect.TypeFor[int64](),
	"float": reflect.TypeFor[float32](), "double": reflect.TypeFor[float64](), "string": reflect.TypeFor[string](), "enum": reflect.TypeFor[string](),
}

var unitsAMillisecond = map[string]int64{"timestamp-millis": 1, "timestamp-micros": 1e3, "timestamp-nanos": 1e6}

func planScalar(node *avro.SchemaNode, want *mapping.Field) avroPlan {
	if node.LogicalType == "decimal" && (node.Type == "bytes" || node.Type == "fixed") {
		return avroPlan{reflect.TypeFor[[]byte](), func(v reflect.Value, record mapping.Record) {
			want.Set(record, mapping.DecimalBytes(v.Bytes(), node.Scale))
		}}
	}
	logical, local := strings.CutPrefix(node.LogicalType, "local-")
	units := unitsAMillisecond[logical]
	target := avroScalars[node.Type]
	if target == nil || logical != "" && units == 0 && node.Type != "string" {
		target = anyType
	}
	return avroPlan{target, func(v reflect.Value, record mapping.Record) {
		if units > 0 && v.Kind() == reflect.Int64 {
			want.Set(record, mapping.FineTimestamp(v.Int(), units, local))
		} else {
			want.Set(record, avroValue(v, logical, local))
		}
	}}
}

func avroValue(v reflect.Value, logical string, local bool) mapping.Value {
	switch v.Kind() {
	case reflect.String:
		return mapping.Text(v.String())
	case reflect.Float32:
		return mapping.Float32(float32(v.Float()))
	case reflect.Float64:
		return mapping.Float(v.Float())
	case reflect.Bool:
		return mapping.Bool(v.Bool())
	case reflect.Int32, reflect.Int64:
		if logical == "" {
			return mapping.Int(v.Int())
		}
	}
	switch value := v.Interface().(type) {
	case int32, int64:
		return mapping.Int(v.Int())
	case []byte:
		return mapping.Bytes(alias(value))
	case [16]byte:
		return mapping.UUID(value[:])
	case time.Duration:
		return mapping.Text(time.Time{}.Add(value).Format("15:04:05.999999"))
	case time.Time:
		if logical == "date" {
			return mapping.Text(value.Format(time.DateOnly))
		}
		return mapping.Timestamp(value.UnixMilli(), local).PlusNanos(int64(value.Nanosecond() % 1e6))
	}
	return mapping.Compound(logical)
}
