package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Packed events and counters hardly compress, and a small compressed body
// could claim far more memory than it was charged for.
var withoutGzip = connect.WithCompression("gzip", nil, nil)

// Both codecs count a SendRequest's events before decoding it. An empty event
// takes two or three bytes on the wire and a hundred in memory, so the limit on
// bytes alone would let one request claim most of a gigabyte.
var codecs = connect.WithHandlerOptions(connect.WithCodec(protoCodec{}), connect.WithCodec(jsonCodec{"json"}),
	connect.WithCodec(jsonCodec{"json; charset=utf-8"}))

// standInForOversized makes req the smallest request that is refused as too
// large. A codec's own error would reach the client without its reason.
func standInForOversized(req *apiv1.SendRequest) {
	req.Batches = []*apiv1.Batch{{Packed: binary.AppendUvarint(nil, maxEvents+1)}}
}

type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (c protoCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (protoCodec) MarshalAppend(dst []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(dst, m.(proto.Message))
}

func (protoCodec) Unmarshal(data []byte, m any) error {
	if req, ok := m.(*apiv1.SendRequest); ok && oversizedProto(data) {
		standInForOversized(req)
		return nil
	}
	return proto.Unmarshal(data, m.(proto.Message))
}

func oversizedProto(request []byte) bool {
	const batchesField, eventsField = 1, 3
	batches, events := 0, 0
	eachField(request, batchesField, func(batch []byte) {
		batches++
		eachField(batch, eventsField, func([]byte) { events++ })
	})
	return max(batches, events) > maxEvents
}

// eachField visits a repeated message field, as far as the message is well formed.
func eachField(message []byte, field protowire.Number, visit func([]byte)) {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return
		}
		if number == field && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagSize:])
			visit(value)
		}
		message = message[size:]
	}
}

// jsonCodec writes snake_case and zero values.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(m any) ([]byte, error) { return appendJSON(nil, m.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, m any) error { return decodeJSON(data, m.(proto.Message)) }

func appendJSON(dst []byte, m proto.Message) ([]byte, error) {
	switch m := m.(type) {
	case *apiv1.Cell:
		return appendCellJSON(slices.Grow(dst, cellJSONBytes), m), nil
	case *apiv1.ReadCellsResponse:
		return appendCellsJSON(slices.Grow(dst, len(m.Cells)*cellJSONBytes), m.Cells), nil
	}
	return appendProtoJSON(dst, m)
}

// appendProtoJSON strips the spaces that protojson adds at random, so that an
// answer looks the same from every build.
func appendProtoJSON(dst []byte, m proto.Message) ([]byte, error) {
	spaced, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m)
	if err != nil {
		return dst, err
	}
	out := bytes.NewBuffer(dst)
	err = json.Compact(out, spaced)
	return out.Bytes(), err
}

func decodeJSON(data []byte, m proto.Message) error {
	req, isSend := m.(*apiv1.SendRequest)
	if isSend && oversizedJSON(data) {
		standInForOversized(req)
		return nil
	}
	if len(bytes.TrimSpace(data)) == 0 || isSend && quickDecode(data, req) {
		return nil
	}
	err := protojson.Unmarshal(data, m)
	if err == nil {
		return nil
	}
	if !json.Valid(data) {
		return invalid("body", "it is not JSON: %s", complaint(err, true))
	}
	if refused := blame(data, m); refused != nil {
		return refused
	}
	return invalid("body", "%s", complaint(err, true))
}

// oversizedJSON reports whether there are more objects than a request within the limits can have.
func oversizedJSON(request []byte) bool {
	const most = 1 + 2*maxEvents // every event in a batch of its own
	if bytes.Count(request, []byte("{")) <= most {
		return false
	}
	objects, quoted := 0, false
	for i := 0; i < len(request); i++ {
		switch c := request[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			objects++
		}
	}
	return objects > most
}

// blame finds the field that keeps an object from decoding as m, and names it
// by its path. protojson gives only a line and a column.
func blame(object []byte, m proto.Message) *refusal.Error {
	fields := map[string]json.RawMessage{}
	reader := json.NewDecoder(bytes.NewReader(object))
	if open, _ := reader.Token(); open != json.Delim('{') {
		return nil
	}
	for len(fields) <= m.ProtoReflect().Descriptor().Fields().Len() && reader.More() { // one more is sure to be unknown
		var value json.RawMessage
		name, _ := reader.Token()
		if reader.Decode(&value) != nil {
			return nil
		}
		fields[fmt.Sprint(name)] = value
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		alone, _ := json.Marshal(map[string]json.RawMessage{name: fields[name]})
		if err := protojson.Unmarshal(alone, m); err != nil {
			if refused := blameElement(name, fields[name], m); refused != nil {
				return refused
			}
			text := complaint(err, false)
			if field := m.ProtoReflect().Descriptor().Fields().ByTextName(name); field != nil { // protojson spells it in camel case
				text = strings.Replace(text, "field "+field.JSONName(), "field "+name, 1)
			}
			return invalid(fmt.Sprintf("%.64s", name), "%s", text)
		}
	}
	return nil
}

// blameElement looks inside a field of m, if that is a list of messages.
func blameElement(name string, list []byte, m proto.Message) *refusal.Error {
	field := m.ProtoReflect().Descriptor().Fields().ByTextName(name)
	reader := json.NewDecoder(bytes.NewReader(list))
	if open, _ := reader.Token(); open != json.Delim('[') || field == nil || !field.IsList() || field.Message() == nil {
		return nil
	}
	element := m.ProtoReflect().NewField(field).List().NewElement().Message().Interface()
	for i := 0; reader.More(); i++ {
		var object json.RawMessage
		if reader.Decode(&object) != nil {
			return nil
		}
		if err := protojson.Unmarshal(object, element); err != nil {
			if refused := blame(object, element); refused != nil {
				return within(refused, name+"[%d]", i)
			}
			return invalid(fmt.Sprintf("%s[%d]", name, i), "%s", complaint(err, false))
		}
	}
	return nil
}

var (
	libraryPrefix = regexp.MustCompile(`^proto:[\s\x{a0}]*`)
	position      = regexp.MustCompile(`^(syntax error )?\(line \d+:\d+\): `)
)

// complaint rewords an error of protojson's.
func complaint(err error, withPosition bool) string {
	text := libraryPrefix.ReplaceAllString(printable(err.Error()), "")
	if withPosition {
		return text
	}
	return position.ReplaceAllString(text, "")
}
