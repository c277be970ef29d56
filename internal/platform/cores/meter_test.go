package cores

import "testing"

func TestBusyIsTheFullerOfTheCoresAndTheQuota(t *testing.T) {
	for name, c := range map[string]struct {
		usage
		want float64
	}{
		"neighbours fill the cores":      {usage{own: 0.2, taken: 3, idle: 1}, 0.75},
		"a quota on an idle machine":     {usage{own: 1, taken: 1, idle: 31}, 0.5},
		"a kernel that counts nothing":   {usage{own: 0.5}, 0.25},
		"the process was given new ones": {usage{own: 0.5, taken: 5, idle: -100}, 0.25},
	} {
		if got := c.shareSince(usage{}, 2); got != c.want {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
}
