package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Go forbids a circle of packages, but not one of the folders that group them.
func TestTheFoldersHaveNoCircle(t *testing.T) {
	const internal = "github.com/twinsurge/twinsurge/internal/"
	listed, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../internal/...").Output()
	must(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(string(listed)) {
		var folders []string // the package's own, and then those that it imports
		for _, path := range strings.Fields(line) {
			if rest, ok := strings.CutPrefix(path, internal); ok {
				folders = append(folders, strings.Split(rest, "/")[0])
			}
		}
		own := folders[0]
		imports[own] = append(imports[own], slices.DeleteFunc(folders, func(f string) bool { return f == own })...)
	}
	cleared := map[string]bool{}
	var visit func(path []string)
	visit = func(path []string) {
		last := path[len(path)-1]
		if slices.Contains(path[:len(path)-1], last) {
			t.Fatal("a circle:", strings.Join(path[slices.Index(path, last):], " → "))
		}
		for _, next := range imports[last] {
			if !cleared[next] {
				visit(append(path, next))
			}
		}
		cleared[last] = true
	}
	for folder := range imports {
		visit([]string{folder})
	}
}
