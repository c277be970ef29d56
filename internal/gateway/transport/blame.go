package transport

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// No sound value is longer than maxValueBytes, but for packed events. MaxEvents that pack badly are within maxPackedBytes of base64.
const maxValueBytes, maxPackedBytes = schema.MaxReadBytes, 4 << 20

// blame finds the field that keeps an object from decoding as m, and names it by its path: protojson gives only a line and a column.
// It walks parts of one copy of the body, and decodes no value twice, so that a bad request costs little more than a sound one.
func blame(object gjson.Result, m proto.Message) (refused *refusal.Error) {
	if !object.IsObject() {
		return nil
	}
	message, seen := m.ProtoReflect().Descriptor(), 0
	object.ForEach(func(name, value gjson.Result) bool {
		switch field := schema.Field(name.Str, message); {
		case field == nil:
			refused = schema.Unknown(name.Str, message)
		case field.IsList() && field.Message() != nil && value.IsArray():
			refused = blameElement(field, value, m)
		case field.Kind() == protoreflect.BytesKind && len(value.Raw) > maxPackedBytes:
			refused = refusal.New(refusal.TooLarge, "%s: %v", name.Str, schema.ErrTooManyEvents)
		case field.Kind() != protoreflect.BytesKind && len(value.Raw) > maxValueBytes:
			refused = schema.Invalid(name.Str, "it has %d bytes, far more than any that is valid", len(value.Raw))
		default:
			alone := append(append(make([]byte, 0, len(name.Raw)+len(value.Raw)+3), "{"+name.Raw+":"...), value.Raw...)
			if err := protojson.Unmarshal(append(alone, '}'), m); err != nil {
				// protojson spells it in camel case.
				refused = schema.Invalid(name.Str, "%s", strings.Replace(complaint(err, false), "field "+field.JSONName(), "field "+name.Str, 1))
			}
		}
		seen++
		return refused == nil && seen <= message.Fields().Len() // any more are repeats
	})
	return refused
}

// blameElement looks inside a field of m that is a list of messages.
func blameElement(field protoreflect.FieldDescriptor, list gjson.Result, m proto.Message) (refused *refusal.Error) {
	element := m.ProtoReflect().NewField(field).List().NewElement().Message().Interface()
	list.ForEach(func(index, object gjson.Result) bool {
		if i := int(index.Num); !object.IsObject() {
			refused = schema.Invalid(fmt.Sprintf("%s[%d]", field.TextName(), i), "unexpected token %.64s", object.Raw)
		} else if refused = blame(object, element); refused != nil {
			refused = schema.Within(refused, field.TextName()+"[%d]", i)
		}
		return refused == nil
	})
	return refused
}

var (
	libraryPrefix = regexp.MustCompile(`^proto:[\s\x{a0}]*`)
	position      = regexp.MustCompile(`^(syntax error )?\(line \d+:\d+\): `)
)

// complaint rewords an error of protojson's.
func complaint(err error, withPosition bool) string {
	text := libraryPrefix.ReplaceAllString(refusal.Printable(err.Error()), "")
	if withPosition {
		return text
	}
	return position.ReplaceAllString(text, "")
}
