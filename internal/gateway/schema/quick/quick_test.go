package quick

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

const (
	most     = 5
	good     = `{"time_ms":1798761600123,"cell":"892a100d2c3ffff","kind":"RIDE_REQUEST","actor":42}`
	placed   = `{"lat": -4.5e1, "lng": 0, "fareCents": 7, "actor": "18446744073709551615", "kind": "TRIP_COMPLETED", "timeMs": "5", "product": "xl"}`
	measured = `{"time_ms":5,"cell":"892a100d2c3ffff","signal":"eta","actor":0,"value":-200}`
	ordinary = ` { "batches" : [ {"events": [` + placed + `, ` + good + `,` + measured + `], "source": "é", "packed": "", "digest_each": false}, {"digestEach": true, "first_seq": 7, "events": []} ] }` + "\n"
)

var grid = event.Grid{Resolution: 9, Products: event.Products{"pool", "xl"}, Signals: event.Signals{{Name: "opens"}, {Name: "eta"}}}

// agree holds what a short cut took to what the library and the schema make of the same input.
func agree(t *testing.T, got, want *apiv1.SendRequest, err error) {
	t.Helper()
	if err != nil || schema.KnownFields(want.ProtoReflect()) != nil || len(want.Batches) > most {
		t.Fatalf("took %v, but the library gives %v, %v", got, want, err)
	}
	total := 0
	for _, batch := range want.Batches {
		var events []event.Event
		for _, in := range batch.Events {
			own := grid // which is checked later
			if cell, err := event.ParseCell(in.Cell); err == nil {
				own.Resolution = cell.Resolution()
			}
			e, refused := schema.Event(in, own)
			if total++; refused != nil || total > most || len(batch.Packed) > 0 {
				t.Fatalf("took %v, of which the schema says %v", want, refused)
			}
			events = append(events, e)
		}
		if len(events) > 0 {
			batch.Events, batch.Packed = nil, event.AppendBlock(nil, events)
		}
	}
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzJSON(f *testing.F) {
	if !JSON([]byte(ordinary), grid, most, new(apiv1.SendRequest)) {
		f.Fatal("an ordinary request misses the short cut")
	}
	for _, text := range []string{ordinary, ordinary + "}", ordinary + "\x00", `{"cells":["a", "b\u0061"]}`, `{"cells":["a", "b"]}`, `{"cells":["a",]}`,
		strings.Replace(ordinary, good, strings.Repeat(good+",", most)+good, 1)} {
		f.Add(text)
	}
	for old, odds := range map[string][]string{
		"42":            {`042`, `"042"`, `"+4"`, `4e2`, `4.0`, `null`, `4,"actor":4`, `4,`, `4,"\u006cat":1`, `18446744073709551616`, `"4`, `4,"fare_cents":4294967296`, `4,"tip":1`},
		"-4.5e1":        {`1e999`, `"0x1p2"`, `0x1p2`, `1.`, `91`, `NaN`},
		`"xl"`:          {`""`, `"XL"`, `"default"`, `"x\u006c"`, `"xl","product":"pool"`},
		"892a":          {`\u0038`, "\xff\t", "892A", "192a"},
		"1798761600123": {"0", "9223372036854775808"},
		`,"actor":42`:   {"", `,"actor":4,"value":1`, `,"actor":4,"value":0,"signal":""`, `,"actor":4,"signal":"eta"`},
		"-200":          {`"-200"`, `-0`, `- 2`, `-"2"`, `--2`, `-02`, `2147483647`, `2147483648`, `-2147483648`, `-2147483649`, `2.5`, `2,"fare_cents":1`},
		`"eta"`:         {`""`, `"ETA"`, `"eta","kind":"KIND_UNSPECIFIED"`},
	} {
		for _, odd := range odds {
			f.Add(strings.Replace(ordinary, old, odd, 1))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		var got, want apiv1.SendRequest
		if JSON([]byte(text), grid, most, &got) {
			agree(t, &got, &want, protojson.Unmarshal([]byte(text), &want))
		}
		for _, cells := range []proto.Message{new(apiv1.ReadCellsRequest), new(apiv1.ReadMultipliersRequest)} {
			wanted := proto.Clone(cells)
			if JSON([]byte(text), grid, most, cells) && (protojson.Unmarshal([]byte(text), wanted) != nil || !proto.Equal(cells, wanted)) {
				t.Errorf("got %v, want %v", cells, wanted)
			}
		}
	})
}

func encode(t testing.TB, text string) []byte {
	var req apiv1.SendRequest
	if err := protojson.Unmarshal([]byte(text), &req); err != nil {
		t.Fatal(err)
	}
	data, _ := proto.Marshal(&req)
	return data
}

func FuzzProto(f *testing.F) {
	data := encode(f, ordinary)
	if !Proto(data, grid, most, new(apiv1.SendRequest)) {
		f.Fatal("an ordinary request misses the short cut")
	}
	f.Add(encode(f, strings.Replace(ordinary, `"packed": ""`, `"packed": "AQ=="`, 1)))
	for i := range data {
		f.Add(data[:i+1])
		f.Add(slices.Replace(slices.Clone(data), i, i+1, data[i]^8))
		f.Add(slices.Replace(slices.Clone(data), i, i+1, data[i]^0x80))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want apiv1.SendRequest
		if Proto(data, grid, most, &got) {
			agree(t, &got, &want, proto.Unmarshal(data, &want))
		}
	})
}

func FuzzUnmarshal(f *testing.F) {
	const name = "892a100d2c3ffff"
	data, _ := proto.Marshal(&apiv1.ReadCellsRequest{Cells: []string{name, name, "1,2", name}, WindowEndMs: 5, Product: "xl"})
	for i := range data {
		f.Add(data[:i+1])
		f.Add(slices.Replace(slices.Clone(data), i, i+1, data[i]^0x80))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, got := range []proto.Message{new(apiv1.ReadCellsRequest), new(apiv1.ReadMultipliersRequest)} {
			want := proto.Clone(got)
			ok, wanted := Unmarshal(data, got) == nil, proto.Unmarshal(data, want) == nil
			if ok != wanted || ok && !proto.Equal(got, want) {
				t.Errorf("got %v, %v; want %v, %v", got, ok, want, wanted)
			}
		}
	})
}

// fill gives every field a value of its own, so that one that the schema gains can't be left out unnoticed.
func fill(m protoreflect.Message, n *int) {
	for i := range m.Descriptor().Fields().Len() {
		*n++
		switch field := m.Descriptor().Fields().Get(i); {
		case field.Name() == "by_batch" || field.Name() == "zones": // left to protojson
		case field.IsMap():
			for _, key := range []string{"b", "a"} {
				if key := protoreflect.ValueOf(key).MapKey(); field.MapValue().Message() != nil {
					fill(m.Mutable(field).Map().Mutable(key).Message(), n)
				} else {
					m.Mutable(field).Map().Set(key, protoreflect.ValueOf(float64(*n)/3))
				}
			}
		case field.IsList():
			fill(m.Mutable(field).List().AppendMutable().Message(), n)
			fill(m.Mutable(field).List().AppendMutable().Message(), n)
		case field.Message() != nil:
			fill(m.Mutable(field).Message(), n)
		default:
			m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{protoreflect.BoolKind: *n%2 == 0, protoreflect.StringKind: strings.Repeat("a", *n%20),
				protoreflect.Sint64Kind: -int64(*n), protoreflect.Sint32Kind: -int32(*n),
				protoreflect.Int64Kind: int64(*n), protoreflect.Uint64Kind: uint64(*n), protoreflect.Uint32Kind: uint32(*n), protoreflect.DoubleKind: float64(*n) / 10}[field.Kind()]))
		}
	}
}

func asProtojson(m proto.Message) string {
	var compact bytes.Buffer
	spaced, _ := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m)
	json.Compact(&compact, spaced)
	return compact.String()
}

// FuzzAnswers takes answers in protobuf, which can hold any string and any number.
func FuzzAnswers(f *testing.F) {
	full := new(apiv1.ReadAreaResponse)
	fill(full.ProtoReflect(), new(int))
	seeds := []*apiv1.ReadAreaResponse{full, {Next: "\n"}, {Refused: []*apiv1.Refused{{Reason: `\`}}},
		{Multipliers: []*apiv1.Multiplier{{Cap: "<&>", Inputs: map[string]float64{`"`: 1}}}}}
	for _, odd := range []float64{1e21, 1e-7, 1e-6, 9e20, math.Copysign(0, -1), math.NaN(), math.Inf(-1)} {
		for _, m := range []*apiv1.Multiplier{{Multiplier: odd}, {Previous: odd}, {Inputs: map[string]float64{"a": odd}}} {
			seeds = append(seeds, &apiv1.ReadAreaResponse{Multipliers: []*apiv1.Multiplier{m}})
		}
	}
	for _, seed := range seeds {
		data, _ := proto.Marshal(seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, m := range []proto.Message{new(apiv1.ReadAreaResponse), new(apiv1.ReadMultipliersResponse), new(apiv1.Multiplier), new(apiv1.SendResponse)} {
			if proto.Unmarshal(data, m) != nil {
				continue
			}
			if got, ok := AppendJSON(nil, m); ok && string(got) != asProtojson(m) {
				t.Errorf("got  %s\nwant %s", got, asProtojson(m))
			}
		}
	})
}

func TestAnswersAreWrittenAsProtojsonWould(t *testing.T) {
	filled := []proto.Message{new(apiv1.Cell), new(apiv1.ReadCellsResponse), new(apiv1.Multiplier), new(apiv1.SendResponse),
		new(apiv1.ReadAreaResponse), new(apiv1.ReadMultipliersResponse)}
	for _, m := range filled {
		fill(m.ProtoReflect(), new(int))
	}
	for _, m := range append(filled, new(apiv1.ReadAreaResponse), new(apiv1.ReadMultipliersResponse), new(apiv1.ReadCellsResponse), new(apiv1.Multiplier), new(apiv1.SendResponse)) {
		if got, _ := AppendJSON(nil, m); string(got) != asProtojson(m) {
			t.Errorf("got  %s\nwant %s", got, asProtojson(m))
		}
	}
	if got, ok := AppendJSON(nil, &apiv1.Multiplier{OwnerNode: `a"b`}); ok {
		t.Errorf("wrote %s", got)
	}
}

func BenchmarkDecode500(b *testing.B) {
	events := make([]string, 500)
	for i := range events {
		events[i] = strings.NewReplacer("42", strconv.Itoa(i*i*i), "RIDE_REQUEST", apiv1.Kind(1+i*i/7%4).String()).Replace(good)
	}
	text := `{"batches":[{"source":"a","events":[` + strings.Join(events, ",") + `]}]}`
	asJSON, asProto := []byte(text), encode(b, text)
	b.Run("JSON", func(b *testing.B) {
		for b.Loop() {
			JSON(asJSON, grid, 500, new(apiv1.SendRequest))
		}
	})
	b.Run("Proto", func(b *testing.B) {
		for b.Loop() {
			Proto(asProto, grid, 500, new(apiv1.SendRequest))
		}
	})
}
