package transport

import (
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestASendWithARoundedActorIsRefused(t *testing.T) {
	d := decoder{grid: func() event.Grid { return event.Grid{Resolution: 9} }}
	for actor, rounded := range map[string]bool{
		`1.152921504606847e+18`: true, `"1.152921504606847e+18"`: true, `9007199254740992.0`: true, `1.23457E+14`: true,
		`1152921504606846977`: false, `"1152921504606846977"`: false, `9007199254740991.0`: false, `1042.0`: false, `1.0E7`: false,
	} {
		const fields = `{"time_ms": 1, "cell": "892a100d2c3ffff", "kind": "RIDE_REQUEST", "actor": `
		err := d.json([]byte(`{"batches": [{"source": "s", "first_seq": 0, "events": [`+fields+`1}, `+fields+actor+`}]}]}`), new(apiv1.SendRequest))
		if (err != nil) != rounded || rounded && !strings.Contains(err.Error(), "batches[0].events[1].actor") {
			t.Errorf("%s: got %v", actor, err)
		}
	}
}
