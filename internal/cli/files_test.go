package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
)

func saved(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func asPowerShellSaves(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	return encoded
}

func commandNamed(t *testing.T, words string) *cobra.Command {
	cmd, _, err := Root().Find(strings.Fields(words))
	if err != nil {
		t.Fatal(err)
	}
	return cmd
}

func TestAConfigurationMeansWhatItsYAMLMeans(t *testing.T) {
	for _, c := range []struct{ file, flag, want string }{
		{"domain: &machine rack7-a\nname: *machine", "name", "rack7-a"},
		{"witness: &w w:1\njoin: [*w, b:2]", "join", "[w:1,b:2]"},
		{"join: &all [a:1, b:2]\ntwin: *all", "twin", "[a:1,b:2]"},
		{"join: a:1, b:2", "join", "[a:1,b:2]"},
		{"region: &r west\nzone-home: {<<: {832a10fffffffff: *r}}", "zone-home", "832a10fffffffff=west"},
		{"x-common: &c {domain: a, name: b}\n<<: *c\nname: c", "domain", "a"},
		{"x-common: &c {domain: a, name: b}\nname: c\n<<: *c", "name", "c"},
		{"domain: null", "domain", ""},
		{"witness: &none ~\nlog-level: *none", "log-level", "info"},
		{"name: 0123", "name", "0123"},
		{"name: 1e3", "name", "1e3"},
		{"domain: no", "domain", "no"},
		{"domain: 2027-01-05", "domain", "2027-01-05"},
		{"cluster: 0012345678901234", "cluster", "0012345678901234"},
		{"products: [1.10, 007]", "products", "007,1.10"},
		{"data-dir: >\n  /var/lib/twinsurge\n", "data-dir", "/var/lib/twinsurge"},
		{"insecure: yes", "insecure", "true"},
		{"shards: 8.0", "shards", "8"},
		{"---\nname: a\n---\n", "name", "a"},
		{"# nothing yet", "name", ""},
		{asPowerShellSaves("name: é"), "name", "é"},
	} {
		flags := commandNamed(t, "node").Flags()
		if err := readFlagFile(flags, saved(t, c.file)); err != nil || flags.Lookup(c.flag).Value.String() != c.want {
			t.Errorf("%+v: got %v, %v", c, flags.Lookup(c.flag).Value, err)
		}
	}
	for file, cause := range map[string]string{
		"name: a\nname: b":        "already defined",
		"name: a\n---\ndomain: b": "second YAML document",
		"name:\u00a0a\ndomain: b": "no-break space",
		"join:\n\t- a:1":          "indent with spaces",
		"```yaml\nname: a\n```":   "leave fences out",
		"nmae: ~":                 "no such flag",
		"name: [a, b]":            "one value",
		"name: {host}":            "a mapping",
		"join: &j [*j]":           "line 1",
		"join: [a:1, null]":       "as null",
		"shards: 010":             "leading zero",
		"name: !env HOST":         "tag !env",
		"config: other.yaml":      "can't name another",
		"name: caf\xe9":           "line 1 is not UTF-8",
		"zone-home: {832a10fffffffff: east, 832a10fffffffff: west}": "already defined",
	} {
		if err := readFlagFile(commandNamed(t, "node").Flags(), saved(t, file)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %s", file, err, cause)
		}
	}
}

func TestAPolicyIsReadAsWindowsSavesIt(t *testing.T) {
	const text = `{"rules": [{"max": 2.5}]}`
	for _, file := range []string{"\ufeff" + text, asPowerShellSaves(text)} {
		cmd := new(cobra.Command)
		cmd.SetIn(strings.NewReader(file))
		for _, name := range []string{"-", saved(t, file)} {
			if policy, _, err := readPolicy(cmd, name); err != nil || policy.Rules[0].GetMax() != 2.5 {
				t.Errorf("%q: got %v, %v", file, policy, err)
			}
		}
	}
}

func TestAListMayHaveSpaces(t *testing.T) {
	want, _ := parseAreas([]string{"40.75,-73.99,5km"}, 9)
	for _, text := range []string{"40.75, -73.99, 5km", " 40.75 , -73.99 , 5 KM ", "40.75,-73.99,5000 m"} {
		if got, err := parseAreas([]string{text}, 9); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: got %d areas, %v", text, len(got), err)
		}
	}
	for _, c := range [][4]string{
		{"policy set", "weights", "3, 2, 1", "[3,2,1]"},
		{"status", "addr", "a:1, b:2", "[a:1,b:2]"},
		{"kafka source", "brokers", "a:1, b:2", "[a:1,b:2]"},
		{"node", "zone-home", "832a10fffffffff = west, 832830fffffffff=east", "832830fffffffff=east,832a10fffffffff=west"},
	} {
		flags := commandNamed(t, c[0]).Flags()
		if err := flags.Set(c[1], c[2]); err != nil || flags.Lookup(c[1]).Value.String() != c[3] {
			t.Errorf("%q: got %v, %v", c, flags.Lookup(c[1]).Value, err)
		}
	}
}

func TestAPolicyFileWithoutRulesIsRefused(t *testing.T) {
	for file, refused := range map[string]bool{
		`null`: true, `{}`: true, `{"rules": null}`: true, `{"version": "3"}`: true, `{"rules": [`: true, `{"rules": []}`: false,
	} {
		if _, _, err := readPolicy(commandNamed(t, "policy put"), saved(t, file)); (err != nil) != refused {
			t.Errorf("%s: got %v", file, err)
		}
	}
}
