package excuses

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"testing"
)

var repository = os.DirFS("../../..")

// judges has each judge's folder, and a pattern whose group is a list of the names in a call that grants excuses.
var judges = map[string]struct{ dir, call string }{
	"chaos":     {"internal/harness/chaos", `\.Grant\(([^,]*)`},
	"simulator": {"internal/harness/sim", `\.Grant\(([^,]*)`},
	"outside":   {"test/outside", `\.excuse\(([^,]*)`},
	"promises":  {"test/promises", `\.(?:excuse|grant)\(("\w+"(?:, "\w+")*)`}, // Run.grant rejects any other name
}

func TestTheTableListsEveryExcuseAndNoOther(t *testing.T) {
	page, err := fs.ReadFile(repository, "docs/reference/excuses.md")
	if err != nil {
		t.Fatal(err)
	}
	for judge, source := range judges {
		var listed []string
		for _, row := range regexp.MustCompile(`(?m)^\| `+judge+" \\| `(\\w+)`").FindAllSubmatch(page, -1) {
			listed = append(listed, string(row[1]))
		}
		slices.Sort(listed)
		if granted := grantedIn(t, source.dir, source.call); len(granted) == 0 || !slices.Equal(granted, listed) {
			t.Errorf("%s grants\n%v\nand the table lists\n%v", judge, granted, listed)
		}
	}
}

// grantedIn returns the sorted names that the Go and Python files under dir pass to a call.
func grantedIn(t *testing.T, dir, call string) (names []string) {
	calls, literal := regexp.MustCompile(call), regexp.MustCompile(`"(\w+)"`)
	err := fs.WalkDir(repository, dir, func(file string, _ fs.DirEntry, err error) error {
		if ext := path.Ext(file); err != nil || ext != ".go" && ext != ".py" {
			return err
		}
		text, err := fs.ReadFile(repository, file)
		for _, found := range calls.FindAllSubmatch(text, -1) {
			literals := literal.FindAllSubmatch(found[1], -1)
			if literals == nil {
				t.Errorf("%s: %s names its excuse by no string literal", file, found[0])
			}
			for _, name := range literals {
				names = append(names, string(name[1]))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestOnlyAnExcuseThatAppliesIsCounted(t *testing.T) {
	tally := Tally{}
	if tally.Grant("b", false) || tally.String() != "none" {
		t.Errorf("an excuse that doesn't apply was granted: %v", tally)
	}
	if !tally.Grant("b", true) || !tally.Grant("a", true) || !tally.Grant("b", true) || tally.String() != "a 1, b 2" {
		t.Errorf("three uses were counted as %v", tally)
	}
}
