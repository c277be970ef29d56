package tally

import (
	"strconv"
	"testing"
)

func TestKindsAreBounded(t *testing.T) {
	var tally Tally
	for i := range maxKinds + 10 {
		tally.Add(strconv.Itoa(i))
	}
	tally.Add("0")
	if counts := tally.Counts(); len(counts) != maxKinds+1 || counts["other"] != 10 || counts["0"] != 2 {
		t.Errorf("got %v", counts)
	}
}
