package known

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")

	markOfBug  = regexp.MustCompile(`(?:Bug|Measure)\(\w+(?:\.t)?, "([A-Z]+-\d+)"`)
	fileOfBug  = regexp.MustCompile(`journal/bugs/([A-Z]+-\d+)-[\w-]+\.md`)
	nameOfTest = regexp.MustCompile(`\b(?:Test|Benchmark)[A-Z]\w+`)
	idOfBug    = regexp.MustCompile(`[A-Z]+-\d+`)
)

func TestOpenBugsAreListed(t *testing.T) {
	tests := readTests(t)
	issues := read(t, "docs/known-issues.md")
	marked, listed := idsIn(tests, markOfBug), idsIn(issues, fileOfBug)
	for id := range marked {
		if !listed[id] {
			t.Errorf("%s has a marked test, but docs/known-issues.md has no link to its file in journal/bugs", id)
		}
	}
	for id := range listed {
		if !marked[id] {
			t.Errorf("%s is in docs/known-issues.md, but no test is marked with it", id)
		}
	}
	scripts, _ := fs.Glob(repository, "test/openbugs/*/[A-Z]*-[0-9]*")
	for _, script := range scripts {
		marked[idOfBug.FindString(script)] = true // by TestOpenBugs
		if !strings.Contains(issues, script) {
			t.Errorf("docs/known-issues.md has no link to %s", script)
		}
	}
	files, _ := fs.Glob(repository, "journal/bugs/*.md")
	for _, file := range files {
		id, text := fileOfBug.FindStringSubmatch(file), read(t, file)
		if id == nil || !strings.Contains(text, "\n**Open.**") {
			continue
		}
		if !marked[id[1]] {
			t.Errorf("%s says that the bug is open, but no test is marked with it", file)
		}
		for _, name := range nameOfTest.FindAllString(text, -1) {
			if !strings.Contains(tests, "func "+name+"(") {
				t.Errorf("%s names %s, and there is no such test", file, name)
			}
		}
	}
}

func idsIn(text string, pattern *regexp.Regexp) map[string]bool {
	ids := map[string]bool{}
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids[match[1]] = true
	}
	return ids
}

// readTests returns the source of every Go test but this package's own.
func readTests(t *testing.T) string {
	var all strings.Builder
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "internal/harness/known" || path.Base(name) == "node_modules" || len(name) > 1 && name[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			all.WriteString(read(t, name))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all.String()
}

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
