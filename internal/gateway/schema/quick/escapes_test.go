package quick

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAQuoteInAnyStringOfAPriceIsEscaped(t *testing.T) {
	for _, answer := range []proto.Message{new(apiv1.Multiplier), new(apiv1.ReadMultipliersResponse), new(apiv1.ReadAreaResponse)} {
		fill(answer.ProtoReflect(), new(int))
		tried := 0
		protorange.Range(answer.ProtoReflect(), func(at protopath.Values) error {
			field := at.Index(-1).Step.FieldDescriptor()
			if field == nil || field.Kind() != protoreflect.StringKind {
				return nil
			}
			tried++
			holder := at.Index(-2).Value.Message()
			holder.Set(field, protoreflect.ValueOfString(`"`))
			if got, ok := AppendJSON(nil, answer); ok && string(got) != asProtojson(answer) {
				t.Errorf("%v is not escaped", at.Path)
			}
			holder.Set(field, at.Index(-1).Value)
			return nil
		})
		if tried == 0 {
			t.Errorf("%T has no strings", answer)
		}
	}
}
