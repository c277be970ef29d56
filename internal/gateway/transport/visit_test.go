package transport

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/express"
)

func TestAGoClientsCallHasThePriorityOfItsReadsWhateverItsSize(t *testing.T) {
	d := &door{port: &Port{Config: Config{Admission: admission.New(1, 1<<20), Placed: func() error { return nil }}}, priority: admission.Read, bodyLimit: 1 << 20}
	for method, want := range map[express.Method]admission.Priority{express.ReadCells: admission.Read, express.ReadMultipliers: admission.Read,
		express.SmallCells: admission.SharedRead, express.SmallMultipliers: admission.SharedRead} {
		for _, cells := range []int64{3, 300} {
			v, err := d.enter(t.Context(), "address", "", &express.Call{Method: method}, cells*bytesPerName)
			if got := v.flow().Priority; err != nil || got != want {
				t.Errorf("method %d for %d cells has priority %d, not %d: %v", method, cells, got, want, err)
			}
		}
	}
}
