package serde

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// messageTree has a reader for each message of a file, in the order in which they are declared and nested.
type messageTree struct {
	read Reader
	// nested leaves out the entries that the compiler adds for maps, and withEntries has a nil for each.
	nested, withEntries []*messageTree
}

func (t *messageTree) add(messages protoreflect.MessageDescriptors, declared func(protoreflect.MessageDescriptor) bool, want Selection) *messageTree {
	for i := range messages.Len() {
		var child *messageTree
		if message := messages.Get(i); declared(message) {
			read, err := newMessageReader(message, want)
			if err != nil {
				read = failing(err)
			}
			child = (&messageTree{read: read}).add(message.Messages(), declared, want)
			t.nested = append(t.nested, child)
		}
		t.withEntries = append(t.withEntries, child)
	}
	return t
}

// child returns nil if there is no such message, or if t is nil.
func (t *messageTree) child(index int64, countEntries bool) *messageTree {
	if t == nil {
		return nil
	}
	children := t.nested
	if countEntries {
		children = t.withEntries
	}
	if index < 0 || index >= int64(len(children)) {
		return nil
	}
	return children[index]
}

var errMessageIndex = errors.New("protobuf: the record's message indexes name no message of its schema; check --count-map-entries, if it is given")

// newFileReader reads records that begin with the indexes of their message in the text of a file.
func newFileReader(file protoreflect.FileDescriptor, text string, want Selection) Reader {
	root := new(messageTree).add(file.Messages(), declares(text), want)
	return func(data []byte, record mapping.Record) error {
		depth, size := binary.Varint(data)
		if size <= 0 || depth < 0 {
			return errMessageIndex
		}
		data = data[size:]
		byText, byEntries := root, root
		if depth == 0 { // short for the first message
			byText, byEntries = root.child(0, false), root.child(0, true)
		}
		for range depth {
			index, size := binary.Varint(data)
			if size <= 0 {
				return errMessageIndex
			}
			data = data[size:]
			byText, byEntries = byText.child(index, false), byEntries.child(index, true)
		}
		tree := cmp.Or(byText, byEntries)
		switch counts := want.CountMapEntries; {
		case counts != nil && *counts:
			tree = byEntries
		case counts != nil:
			tree = byText
		case byEntries != nil && byEntries != tree:
			return errNumbering
		}
		if tree == nil {
			return errMessageIndex
		}
		return tree.read(data, record)
	}
}

// newMessageReader picks the wanted fields out of the wire format. To build a dynamic message first costs several times as much.
func newMessageReader(message protoreflect.MessageDescriptor, want Selection) (Reader, error) {
	if want.Found != nil {
		findInMessage(message, nil, want.Root.Within, want.Found)
	}
	for i := range message.Fields().Len() {
		if err := want.CheckName(string(message.Fields().Get(i).Name())); err != nil {
			return nil, err
		}
	}
	plan, err := planMessage(message, &want.Root)
	if err != nil {
		return nil, err
	}
	return plan.read, nil
}

// wireValue is one value as the wire has it.
type wireValue struct {
	present bool
	number  uint64
	bytes   []byte
}

// protoFill fills a record from one value of a field.
type protoFill func(wireValue, mapping.Record) error

// messagePlan reads what is wanted of one message.
type messagePlan struct {
	name   string
	want   *mapping.Field
	whole  func([]byte) (mapping.Value, error) // for a well-known type that stands for one value
	fields []fieldPlan
}

type fieldPlan struct {
	number   protowire.Number
	wireType protowire.Type
	oneof    protoreflect.OneofDescriptor
	unknown  bool      // it isn't read, and its type is in a missing import
	merges   bool      // a message that comes twice is the two merged; of a scalar the last counts
	defaults bool      // left out, the field still has a value
	fill     protoFill // of a singular field
	repeated Reader    // in place of fill; it is given the whole message
}

func planMessage(message protoreflect.MessageDescriptor, want *mapping.Field) (*messagePlan, error) {
	p := &messagePlan{name: string(message.FullName()), want: want}
	if len(want.Slots) > 0 {
		p.whole = wellKnown(message)
	}
	wantedOf := func(field protoreflect.FieldDescriptor) *mapping.Field {
		if message.Fields().ByName(protoreflect.Name(field.JSONName())) != nil {
			return want.Within.Named(string(field.Name()))
		}
		return want.Within.Named(string(field.Name()), field.JSONName())
	}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		// Every member of a oneof is followed, since a later one unsets the others.
		if wanted, oneof := wantedOf(field), field.ContainingOneof(); wanted != nil || oneof != nil && !oneof.IsSynthetic() {
			planned, err := planField(field, wanted, want)
			if err != nil {
				return nil, err
			}
			p.fields = append(p.fields, planned)
		}
	}
	return p, nil
}

// planField takes a nil for want if only the field's oneof matters. A oneof reads as the name of the field that is set.
func planField(field protoreflect.FieldDescriptor, want, parent *mapping.Field) (p fieldPlan, err error) {
	p = fieldPlan{number: field.Number(), wireType: wireTypes[field.Kind()], oneof: field.ContainingOneof(),
		merges: field.Message() != nil, defaults: !field.HasPresence() || field.HasDefault() && field.ContainingOneof() == nil}
	switch {
	case want == nil:
		p.unknown = field.Message() != nil && field.Message().IsPlaceholder() || field.Enum() != nil && field.Enum().IsPlaceholder()
		p.fill = func(wireValue, mapping.Record) error { return nil }
	case field.IsMap():
		p.repeated, err = planMap(field, want)
	case field.IsList():
		p.repeated, err = planList(field, want)
	default:
		p.fill, err = planValue(field, want)
	}
	if p.oneof == nil {
		return p, err
	}
	if choice := parent.Within.Named(string(p.oneof.Name())); choice != nil {
		fill := p.fill
		chosen := mapping.Compound(string(field.Name()))
		p.fill = func(v wireValue, record mapping.Record) error {
			choice.Set(record, chosen)
			return fill(v, record)
		}
	}
	return p, err
}

func (p *messagePlan) read(data []byte, record mapping.Record) error {
	if p.whole == nil {
		p.want.Set(record, mapping.Compound(p.name))
	} else if value, err := p.whole(data); err != nil {
		return err
	} else if p.want.Set(record, value); len(p.fields) == 0 {
		return nil
	}
	found := slices.Grow(make([]wireValue, 0, 8), len(p.fields))[:len(p.fields)]
	for rest := data; len(rest) > 0; {
		number, wireType, v, size := consumeField(rest)
		if size < 0 {
			return fmt.Errorf("protobuf: %s: %w", p.name, protowire.ParseError(size))
		}
		rest = rest[size:]
		for i := range p.fields {
			if field := &p.fields[i]; field.number != number || field.repeated != nil {
				continue
			} else if field.wireType != wireType && !field.unknown {
				return errWireType(p.name, number)
			}
			p.take(found, i, v)
		}
	}
	for i := range p.fields {
		var err error
		if field := &p.fields[i]; field.repeated != nil {
			err = field.repeated(data, record)
		} else if found[i].present || field.defaults {
			err = field.fill(found[i], record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func errWireType(message string, number protowire.Number) error {
	return fmt.Errorf("protobuf: field %d of %s has another type than in the schema", number, message)
}

// after returns the field's value once v has followed an earlier one, if there was any.
func (p *fieldPlan) after(earlier, v wireValue) wireValue {
	if p.merges && earlier.present {
		v.bytes = append(earlier.bytes, v.bytes...)
	}
	return v
}

// take adds a value of the i-th field to those found so far.
func (p *messagePlan) take(found []wireValue, i int, v wireValue) {
	v = p.fields[i].after(found[i], v)
	if oneof := p.fields[i].oneof; oneof != nil {
		for other := range p.fields {
			if p.fields[other].oneof == oneof {
				found[other] = wireValue{}
			}
		}
	}
	found[i] = v
}

// consumeField returns a negative size for an error, as protowire does.
func consumeField(data []byte) (protowire.Number, protowire.Type, wireValue, int) {
	number, wireType, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 {
		return 0, 0, wireValue{}, tagSize
	}
	v, size := consumeValue(number, wireType, data[tagSize:])
	if size >= 0 {
		size += tagSize
	}
	return number, wireType, v, size
}

func consumeValue(number protowire.Number, wireType protowire.Type, data []byte) (v wireValue, size int) {
	v.present = true
	switch wireType {
	case protowire.VarintType:
		v.number, size = protowire.ConsumeVarint(data)
	case protowire.Fixed64Type:
		v.number, size = protowire.ConsumeFixed64(data)
	case protowire.Fixed32Type:
		var narrow uint32
		narrow, size = protowire.ConsumeFixed32(data)
		v.number = uint64(narrow)
	case protowire.BytesType:
		v.bytes, size = protowire.ConsumeBytes(data)
	case protowire.StartGroupType:
		v.bytes, size = protowire.ConsumeGroup(number, data)
	default:
		size = protowire.ConsumeFieldValue(number, wireType, data)
	}
	v.bytes = slices.Clip(v.bytes) // so that merging copies
	return v, size
}

// eachElement visits the values of a repeated field in a message, packed or not.
func eachElement(field protoreflect.FieldDescriptor, data []byte, visit func(wireValue) error) error {
	own := wireTypes[field.Kind()]
	for len(data) > 0 {
		number, wireType, v, size := consumeField(data)
		data = data[size:] // messagePlan.read has been through it
		switch {
		case number != field.Number():
		case wireType == own:
			if err := visit(v); err != nil {
				return err
			}
		case wireType != protowire.BytesType:
			return errWireType(string(field.Parent().FullName()), number)
		default:
			for packed := v.bytes; len(packed) > 0; packed = packed[size:] {
				if v, size = consumeValue(number, own, packed); size < 0 {
					return fmt.Errorf("protobuf: %s: %w", field.FullName(), protowire.ParseError(size))
				} else if err := visit(v); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// planElements returns how to fill a record from each of want.Within, if the elements are like a field.
func planElements(element protoreflect.FieldDescriptor, want *mapping.Field) (fills []protoFill, _ error) {
	for i := range want.Within {
		fill, err := planValue(element, &want.Within[i])
		if err != nil {
			return nil, err
		}
		fills = append(fills, fill)
	}
	return fills, nil
}

func planList(field protoreflect.FieldDescriptor, want *mapping.Field) (Reader, error) {
	fills, err := planElements(field, want)
	return func(message []byte, record mapping.Record) error {
		index := -1
		return eachElement(field, message, func(v wireValue) error {
			want.Set(record, mapping.Compound("array"))
			index++
			if i := want.Within.Index(strconv.Itoa(index)); i >= 0 {
				return fills[i](v, record)
			}
			return nil
		})
	}, err
}

func planMap(field protoreflect.FieldDescriptor, want *mapping.Field) (Reader, error) {
	fills, err := planElements(field.MapValue(), want)
	keyOf, entries := scalarReader(field.MapKey()), smallMessageOf(field.Message())
	return func(message []byte, record mapping.Record) error {
		found := make([]wireValue, len(fills))
		err := eachElement(field, message, func(entry wireValue) error {
			want.Set(record, mapping.Compound("map"))
			key, value, _, err := entries.read(entry.bytes)
			if i := want.Within.Index(new(keyOf(key)).String()); i >= 0 {
				found[i] = value
				found[i].present = true
			}
			return err
		})
		for i, value := range found {
			if err == nil && value.present {
				err = fills[i](value, record)
			}
		}
		return err
	}, err
}

func planValue(field protoreflect.FieldDescriptor, want *mapping.Field) (protoFill, error) {
	message := field.Message()
	if message != nil && message.IsPlaceholder() || field.Enum() != nil && field.Enum().IsPlaceholder() {
		return nil, fmt.Errorf("protobuf: the type of %s is in an import that the schema doesn't come with", field.FullName())
	}
	if message != nil {
		plan, err := planMessage(message, want)
		return func(v wireValue, record mapping.Record) error { return plan.read(v.bytes, record) }, err
	}
	read := scalarReader(field)
	fallback := defaultOf(field)
	return func(v wireValue, record mapping.Record) error {
		if v.present {
			want.Set(record, read(v))
		} else {
			want.Set(record, fallback)
		}
		return nil
	}, nil
}
