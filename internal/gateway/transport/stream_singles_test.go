package transport

import (
	"testing"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// FuzzSingleRead holds the short cut to the library's result. Names that are not UTF-8 are left for the batch to decline.
func FuzzSingleRead(f *testing.F) {
	for _, req := range []*apiv1.GetCellRequest{{Cell: "892a100d2c3ffff"}, {Cell: "a", Product: "xl"}, {Cell: "a", MinWatermarkMs: 1}} {
		data, _ := proto.Marshal(req)
		f.Add(data)
		f.Add(data[:len(data)-1])
		f.Add(append(data, 1<<3|2, 0))
	}
	fields := new(apiv1.GetCellRequest).ProtoReflect().Descriptor().Fields()
	method := singleMethod{cellField: fields.ByName("cell").Number(), productField: fields.ByName("product").Number()}
	f.Fuzz(func(t *testing.T, data []byte) {
		read, ok := method.parse(data)
		if !ok || !utf8.ValidString(read.Location) || !utf8.ValidString(read.Product) {
			return
		}
		var want apiv1.GetCellRequest
		if err := proto.Unmarshal(data, &want); err != nil || !proto.Equal(&want, &apiv1.GetCellRequest{Cell: read.Location, Product: read.Product}) {
			t.Errorf("it takes %+v for %v, %v", read, &want, err)
		}
	})
}
