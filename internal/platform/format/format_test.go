package format

import "testing"

func TestAnUnknownVersionIsToldFromAFlippedBit(t *testing.T) {
	segment := func(v Version) Label {
		return Label{Path: "log/0/7.wal", Format: Format{"log segment", 1, 1}, Version: v}
	}
	for name, c := range map[string]struct {
		labels  []Label
		refused bool
	}{
		"known":                   {[]Label{segment(1), segment(1)}, false},
		"one bit in one file":     {[]Label{segment(1), segment(3)}, false},
		"other bits in two files": {[]Label{segment(0), segment(3)}, false},
		"the same bit in two":     {[]Label{segment(3), segment(3)}, true},
		"two bits":                {[]Label{segment(1), segment(2)}, true},
		"one bit, but proven":     {[]Label{{Format: Snapshot, Version: 3, Proven: true}}, true},
	} {
		if err := Check(c.labels); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
