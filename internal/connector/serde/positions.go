package serde

import (
	"slices"
	"strings"

	"github.com/twmb/avro"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// find and findInMessage serve Selection.Found.
func (types avroTypes) find(node *avro.SchemaNode, scope string, path []string, wanted mapping.Fields, found func([]string, int)) {
	node = types.resolve(node, scope)
	for i := range node.Branches {
		types.find(&node.Branches[i], scope, path, wanted, found)
	}
	name := nameOf(node)
	for i := range node.Fields {
		if at := slices.IndexFunc(wanted, func(want mapping.Field) bool { return want.Name == node.Fields[i].Name }); at >= 0 {
			inner := append(slices.Clip(path), wanted[at].Name)
			found(inner, i)
			types.find(&node.Fields[i].Type, name[:strings.LastIndex(name, ".")+1], inner, wanted[at].Within, found)
		}
	}
}

func findInMessage(message protoreflect.MessageDescriptor, path []string, wanted mapping.Fields, found func([]string, int)) {
	for _, want := range wanted {
		if field := message.Fields().ByName(protoreflect.Name(want.Name)); field != nil {
			inner := append(slices.Clip(path), want.Name)
			if found(inner, int(field.Number())); field.Message() != nil {
				findInMessage(field.Message(), inner, want.Within, found)
			}
		}
	}
}
