package test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
)

func TestACommandActsOnWhatItWasGivenAndSaysWhatIsNotKnown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--resolution", "8")

	// At resolution 9 this place is in the next zone.
	const place = "40.412,-74.17"
	own := strings.TrimSpace(run(t, "zone", "find", place, "--resolution", "8"))
	must(t, unless(own != strings.TrimSpace(run(t, "zone", "find", place)), "the place is at no edge"))
	var found reading
	eventually(t, "the place is read", func() error { return get(c.any(east)+"/v1/cells/"+place, &found) })
	c.gather(found.Cell, "RIDE_REQUEST", 50)
	eventually(t, "the export has the place's prices", func() error {
		o := execute("", "export", filepath.Join(t.TempDir(), "prices.parquet"), "--zone", place, "--dir", c.dir)
		return unless(o.err == nil && !strings.Contains(o.stdout, "Wrote 0 "), "%v", o)
	})
	contains(t, c.run("zone", "move", place, "--to", west), own)
	fails(t, "several zones", "zone", "move", "822a17fffffffff", "--to", west, "--dir", c.dir)

	const a, b = "852a100ffffffff", "852a1073fffffff"
	c.run("policy", "set", "--area", a, "--area", b, "--max", "1.5", "--region", east)
	var policy struct{ Rules []struct{ Max, Step float64 } }
	must(t, json.Unmarshal([]byte(c.run("policy", "set", "--area", strings.ToUpper(b), "--area", a, "--step", "1", "--json", "--region", east)), &policy))
	must(t, unless(len(policy.Rules) == 1 && policy.Rules[0].Max == 1.5 && policy.Rules[0].Step == 1, "the rules are %v", policy.Rules))

	var set struct{ ID string }
	eventually(t, "a cap is known to be in both regions", func() error {
		o := execute("", "cap", "set", "2", "--json", "--region", east, "--dir", c.dir)
		return unless(json.Unmarshal([]byte(o.stdout), &set) == nil && o.stderr == "", "%v", o)
	})
	c.Cut()
	for _, change := range [][]string{{"cap", "set", "1"}, {"cap", "lift", set.ID}, {"policy", "unset", "0"}} {
		o := execute("", append(change, "--region", east, "--dir", c.dir)...)
		must(t, unless(o.err == nil && strings.Contains(o.stderr, "west is not known to have this change"), "%v", o))
	}
}
