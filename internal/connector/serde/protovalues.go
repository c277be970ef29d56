package serde

import (
	"fmt"
	"math"
	"math/big"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// wireTypes leaves out the kinds that are varints, which is the zero type.
var wireTypes = map[protoreflect.Kind]protowire.Type{
	protoreflect.Fixed32Kind: protowire.Fixed32Type, protoreflect.Sfixed32Kind: protowire.Fixed32Type, protoreflect.FloatKind: protowire.Fixed32Type,
	protoreflect.Fixed64Kind: protowire.Fixed64Type, protoreflect.Sfixed64Kind: protowire.Fixed64Type, protoreflect.DoubleKind: protowire.Fixed64Type,
	protoreflect.StringKind: protowire.BytesType, protoreflect.BytesKind: protowire.BytesType, protoreflect.MessageKind: protowire.BytesType,
	protoreflect.GroupKind: protowire.StartGroupType,
}

func scalarReader(field protoreflect.FieldDescriptor) func(wireValue) mapping.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return func(v wireValue) mapping.Value { return mapping.Bool(v.number != 0) }
	case protoreflect.Int32Kind, protoreflect.Sfixed32Kind:
		return func(v wireValue) mapping.Value { return mapping.Int(int64(int32(v.number))) }
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		return func(v wireValue) mapping.Value { return mapping.Int(int64(v.number)) }
	case protoreflect.Sint32Kind:
		return func(v wireValue) mapping.Value { return mapping.Int(protowire.DecodeZigZag(v.number & math.MaxUint32)) }
	case protoreflect.Sint64Kind:
		return func(v wireValue) mapping.Value { return mapping.Int(protowire.DecodeZigZag(v.number)) }
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return func(v wireValue) mapping.Value { return mapping.Uint(v.number & math.MaxUint32) }
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return func(v wireValue) mapping.Value { return mapping.Uint(v.number) }
	case protoreflect.FloatKind:
		return func(v wireValue) mapping.Value { return mapping.Float32(math.Float32frombits(uint32(v.number))) }
	case protoreflect.DoubleKind:
		return func(v wireValue) mapping.Value { return mapping.Float(math.Float64frombits(v.number)) }
	case protoreflect.StringKind:
		return func(v wireValue) mapping.Value { return mapping.Text(alias(v.bytes)) }
	case protoreflect.EnumKind:
		values := field.Enum().Values()
		return func(v wireValue) mapping.Value {
			if named := values.ByNumber(protoreflect.EnumNumber(v.number)); named != nil {
				return mapping.Text(string(named.Name()))
			}
			return mapping.Int(int64(int32(v.number)))
		}
	}
	return func(v wireValue) mapping.Value { return mapping.Bytes(alias(v.bytes)) }
}

// defaultOf returns the value of a scalar that is left out.
func defaultOf(field protoreflect.FieldDescriptor) mapping.Value {
	switch value := field.Default(); value.Interface().(type) {
	case bool:
		return mapping.Bool(value.Bool())
	case int32, int64:
		return mapping.Int(value.Int())
	case uint32, uint64:
		return mapping.Uint(value.Uint())
	case float32, float64:
		return mapping.Float(value.Float())
	case string:
		return mapping.Text(value.String())
	case []byte:
		return mapping.Bytes(string(value.Bytes()))
	case protoreflect.EnumNumber:
		return scalarReader(field)(wireValue{number: uint64(value.Enum())})
	}
	return mapping.Value{}
}

// wellKnown returns the reader of a message that stands for one value, or nil if it is of no such type.
func wellKnown(message protoreflect.MessageDescriptor) func([]byte) (mapping.Value, error) {
	var valueOf func(first, second, third wireValue) mapping.Value
	switch name := string(message.FullName()); {
	case name == "google.protobuf.Timestamp":
		valueOf = func(seconds, nanos, _ wireValue) mapping.Value {
			const farOff = 1 << 40 // and no overflow brings it back
			return mapping.Timestamp(1000*max(-farOff, min(farOff, int64(seconds.number)))+int64(int32(nanos.number))/1e6, false).PlusNanos(int64(int32(nanos.number)) % 1e6)
		}
	case name == "google.protobuf.Duration":
		valueOf = func(seconds, nanos, _ wireValue) mapping.Value { return withNanos(seconds, nanos) }
	case name == "google.type.Money":
		valueOf = func(_, units, nanos wireValue) mapping.Value { return withNanos(units, nanos) }
	case name == "confluent.type.Decimal":
		valueOf = func(unscaled, _, scale wireValue) mapping.Value {
			return mapping.DecimalBytes(unscaled.bytes, int(int32(scale.number)))
		}
	case strings.HasPrefix(name, "google.protobuf.") && strings.HasSuffix(name, "Value") && message.Fields().ByName("value") != nil:
		wrapped := scalarReader(message.Fields().ByName("value"))
		valueOf = func(value, _, _ wireValue) mapping.Value { return wrapped(value) }
	default:
		return nil
	}
	small := smallMessageOf(message)
	return func(data []byte) (mapping.Value, error) {
		first, second, third, err := small.read(data)
		return valueOf(first, second, third), err
	}
}

// smallMessage reads fields 1 to 3 of a well-known type or a map's entry.
type smallMessage struct {
	name   string
	fields []fieldPlan
}

func smallMessageOf(message protoreflect.MessageDescriptor) smallMessage {
	m := smallMessage{name: string(message.FullName())}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		m.fields = append(m.fields, fieldPlan{number: field.Number(), wireType: wireTypes[field.Kind()], merges: field.Message() != nil})
	}
	return m
}

func (m smallMessage) read(data []byte) (first, second, third wireValue, _ error) {
	for len(data) > 0 {
		number, wireType, v, size := consumeField(data)
		if size < 0 {
			return first, second, third, fmt.Errorf("protobuf: %s: %w", m.name, protowire.ParseError(size))
		}
		data = data[size:]
		for i := range m.fields {
			switch field := &m.fields[i]; {
			case field.number != number:
			case field.wireType != wireType:
				return first, second, third, errWireType(m.name, number)
			case number == 1:
				first = field.after(first, v)
			case number == 2:
				second = field.after(second, v)
			case number == 3:
				third = field.after(third, v)
			}
		}
	}
	return first, second, third, nil
}

func withNanos(whole, nanos wireValue) mapping.Value {
	if nanos.number == 0 {
		return mapping.Int(int64(whole.number))
	}
	unscaled := big.NewInt(int64(whole.number))
	unscaled.Mul(unscaled, big.NewInt(1e9))
	return mapping.Decimal(unscaled.Add(unscaled, big.NewInt(int64(int32(nanos.number)))).String(), 9)
}
