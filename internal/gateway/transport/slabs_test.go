package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestASlabIsLentBlankAndToOneRequestAtATime(t *testing.T) {
	var slabs Slabs[int]
	d := &door{port: &Port{Config: Config{Admission: admission.New(1, 1<<20)}}, observe: func(time.Time, *refusal.Error) {}}
	staying := &Visit{Context: t.Context(), door: d}
	kept := slabs.Borrow(staying, 3)
	for n := range 100 {
		v := &Visit{Context: t.Context(), door: d}
		for range 2 {
			lent := slabs.Borrow(v, n%9)
			if !slices.Equal(lent, make([]int, n%9)) {
				t.Fatalf("asked for %d, and got %v", n%9, lent)
			}
			for i := range lent {
				lent[i] = 1
			}
		}
		v.end()
	}
	if slices.Max(kept) != 0 {
		t.Errorf("another request wrote %v", kept)
	}
}
