package gateway

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

func FuzzQuickDecodeAgreesWithProtojson(f *testing.F) {
	ordinary := ` { "batches" : [ {"events": [{"lat": -4.5e1, "lng": 0, "fare_cents": 7, "actor": "18446744073709551615"}, ` + goodEvent + `], "source": "é", "packed": ""} ] }` + "\n"
	if !quickDecode([]byte(ordinary), &apiv1.SendRequest{}) {
		f.Fatal("an ordinary request misses the short cut")
	}
	f.Add(ordinary)
	f.Add(ordinary + "}")
	for _, odd := range []string{`042`, `"042"`, `"+4"`, `4e2`, `null`, `4,"actor":4`, `4,`, `4,"lat":1e999`, `4,"lat":"0x1p2"`, `4,"lat":1.`, `4,"\u006cat":1`} {
		f.Add(spoiled("42", odd))
	}
	f.Add(spoiled("892a", `\u0038`))
	f.Add(spoiled("892a", "\xff\t"))
	f.Fuzz(func(t *testing.T, text string) {
		var got, want apiv1.SendRequest
		if !quickDecode([]byte(text), &got) {
			return
		}
		if err := protojson.Unmarshal([]byte(text), &want); err != nil || !proto.Equal(&got, &want) {
			t.Errorf("got %v, but protojson gives %v, %v", &got, &want, err)
		}
	})
}

func TestCellsAreWrittenAsProtojsonWould(t *testing.T) {
	res := &apiv1.ReadCellsResponse{}
	for i, cell := range someCells[:3] {
		want, _ := appendProtoJSON(nil, res)
		if got := appendCellsJSON(nil, res.Cells); string(got) != string(want) {
			t.Errorf("got  %s\nwant %s", got, want)
		}
		r := replica.Reading{Reading: madeUp(cell, 1), Watermarks: replica.Watermarks{testNow, testNow - 1 - millis(partialAge)*event.Millis(i)}}
		res.Cells = append(res.Cells, new(cellMessage).fill(cell, 1, &r, testNow))
	}
}
