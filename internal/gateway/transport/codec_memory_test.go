package transport

import (
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
)

// All that is allocated counts here, garbage too, and the collector lets a heap be twice what is in use.
func TestDecodingTheLargestRequestsTakesAboutWhatIsCharged(t *testing.T) {
	inSend := func(batch string) string { return `{"batches":[{"source":"s",` + batch + `}]}` }
	for _, c := range []struct {
		into         proto.Message
		shape, piece string
	}{
		{new(apiv1.SendRequest), inSend(`"events":[{"kind":"@"}]`), "<"},
		{new(apiv1.SendRequest), inSend(`"events":[{"kind":"@"}]`), `a\n`},
		{new(apiv1.SendRequest), inSend(`"events":[{"actor":@}]`), "1"},
		{new(apiv1.SendRequest), inSend(`"events":[{"lat":"@"}]`), "1"},
		{new(apiv1.SendRequest), inSend(`"events":[{"@":1}]`), "a"},
		{new(apiv1.SendRequest), inSend(`"events":[{"cell":"@"}]`), "a"},
		{new(apiv1.SendRequest), inSend(`"events":[{"kind":[@0]}]`), "0,"},
		{new(apiv1.SendRequest), inSend(`"events":[@0]`), "0,"},
		{new(apiv1.SendRequest), inSend(`"events":[@{"kind":"x"}]`), `{"cell":"` + strings.Repeat("<", 400) + `"},`},
		{new(apiv1.SendRequest), inSend(`"events":[{@"kind":"x"}]`), " "},
		{new(apiv1.SendRequest), inSend(`"packed":"@"`), "<"},
		{new(apiv1.WatchMultipliersRequest), `{"snapshot":"@"}`, "<"},
		{new(apiv1.WatchMultipliersRequest), `{"area":[@""]}`, `"",`},
		{new(apiv1.WatchMultipliersRequest), `{"area":[@0]}`, `"",`},
		{new(apiv1.ReadCellsRequest), `{"cells":[@0]}`, `"",`},
		{new(apiv1.PutPolicyRequest), `{"rules":[@0]}`, `{},`},
	} {
		d := door{bodyLimit: schema.MaxReadBytes}
		if _, isSend := c.into.(*apiv1.SendRequest); isSend {
			d.bodyLimit = schema.MaxSendBytes
		}
		body := []byte(strings.Replace(c.shape, "@", strings.Repeat(c.piece, (d.bodyLimit-len(c.shape))/len(c.piece)), 1))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := decoder{func() event.Grid { return event.Grid{Resolution: 9} }}.json(body, c.into)
		runtime.ReadMemStats(&after)
		took, charged := int(after.TotalAlloc-before.TotalAlloc), d.bodyCharge(len(body))
		if t.Logf("%s of %.10s: %d MiB, %.80v", c.shape, c.piece, took>>20, err); took > 2*charged {
			t.Errorf("that is charged only %d MiB", charged>>20)
		}
	}
}
