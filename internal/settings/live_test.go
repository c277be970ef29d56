package settings

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestANodeKeepsTheLatestSettingsThatItHears(t *testing.T) {
	node := Default().ForNode()
	if node.Heard() {
		t.Error("a node that has just started has heard the log")
	}
	later, _ := node.Amended(Changes{At: 2, Values: Values{"history": "2h"}})
	earlier, _ := node.Amended(Changes{At: 1, Values: Values{"history": "1h"}})
	for _, heard := range []*Cluster{node, later, earlier, node} {
		node.Hear(heard)
	}
	if !node.Heard() || node.Current().History != 2*time.Hour || node.Fingerprint() != new(Default()).Fingerprint() {
		t.Errorf("the founding settings are %v, and the current ones %v", node.Values(), node.Current().Values())
	}
}

func TestOnlyTheFlagOfAFixedSettingBinds(t *testing.T) {
	founding, _ := Default().With(Values{"products": "xl,pool"})
	current, _ := founding.Amended(Changes{At: 1, Products: event.Products{"moto"}, Values: Values{"history": "1h"}})
	for _, c := range []struct {
		name, value       string
		refused, outdated bool
	}{
		{"products", "pool,xl", false, true},
		{"products", "moto,pool,xl", false, false},
		{"products", "moto,xl", false, true},
		{"history", "15m0s", false, true},
		{"history", "1h0m0s", false, false},
		{"shards", "7", true, true},
	} {
		flags := Values{c.name: c.value}
		refused := flags.Binding().Conflicts("", founding.Values(), "") != ""
		if outdated := current.Outdated(flags); refused != c.refused || (outdated != "") != c.outdated {
			t.Errorf("%v: refused is %v, and outdated %q", flags, refused, outdated)
		}
	}
}
