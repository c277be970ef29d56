// Package wire parses protobuf messages without copying their bulk.
//
// A batch of events lies in an entry, which lies in a Raft message, which lies in an envelope.
// proto.Unmarshal would copy it to fresh memory at each level, on every replica.
package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// leastBytes are quicker to copy than to set by reflection.
	leastBytes = 2 << 10
	// A field that points into data keeps all of it in memory, so it must be one part in leastShare of it,
	// or else bulkBytes long, as the many batches in an entry that merges a backlog are.
	leastShare, bulkBytes = 8, 16 << 10
)

// Unmarshal is proto.Unmarshal, except that m's large fields of bytes point into data. So neither may ever change.
func Unmarshal(data []byte, m proto.Message) error {
	proto.Reset(m)
	return merge(data, m.ProtoReflect(), max(leastBytes, min(len(data)/leastShare, bulkBytes)))
}

// merge takes the fields that have at least large bytes itself, and leaves those between them to package proto.
func merge(data []byte, m protoreflect.Message, large int) error {
	small := proto.UnmarshalOptions{Merge: true}
	for at := 0; len(data)-at >= large; {
		number, kind, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			break
		}
		field := m.Descriptor().Fields().ByNumber(number)
		if kind != protowire.BytesType || size < large || !holdsBytes(field) {
			at += size
			continue
		}
		if err := small.Unmarshal(data[:at], m.Interface()); err != nil {
			return err
		}
		_, _, tagSize := protowire.ConsumeTag(data[at:])
		body, _ := protowire.ConsumeBytes(data[at+tagSize:])
		if err := set(m, field, body[:len(body):len(body)], large); err != nil {
			return err
		}
		data, at = data[at+size:], 0
	}
	return small.Unmarshal(data, m.Interface())
}

func holdsBytes(f protoreflect.FieldDescriptor) bool {
	return f != nil && (f.Kind() == protoreflect.BytesKind && !f.IsList() || f.Kind() == protoreflect.MessageKind && !f.IsMap())
}

func set(m protoreflect.Message, f protoreflect.FieldDescriptor, body []byte, large int) error {
	switch {
	case f.Kind() == protoreflect.BytesKind:
		m.Set(f, protoreflect.ValueOfBytes(body))
		return nil
	case f.IsList():
		return merge(body, m.Mutable(f).List().AppendMutable().Message(), large)
	}
	return merge(body, m.Mutable(f).Message(), large)
}
