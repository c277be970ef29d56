package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheTutorial(t *testing.T) {
	t.Parallel()
	followPage(t, "../docs/tutorial.md", "/tmp/twinsurge-tutorial", "", "make build\n", "", "$PWD/bin", filepath.Dir(binary))
}

// followPage runs a page's commands in order, after some that set it up. Each must print what the page shows under it.
func followPage(t *testing.T, path, pagesCluster, setUp string, replacements ...string) {
	tool(t, "curl")
	page, err := os.ReadFile(path)
	must(t, err)
	dir := clusterDir(t)
	cluster, variables := filepath.Join(dir, "cluster"), filepath.Join(dir, "variables")
	defer exec.Command(binary, "cluster", "down", "--dir", cluster).Run()
	must(t, os.WriteFile(variables, []byte(setUp), 0o600))
	here := strings.NewReplacer(append(replacements, pagesCluster, cluster)...)

	steps := regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:```text\n(.*?)```)?").FindAllStringSubmatch(string(page), -1)
	must(t, unless(len(steps) > 0, "the page has no commands"))
	for _, step := range steps {
		commands, shown := step[1], step[2]
		try := func() error {
			script := fmt.Sprintf(". '%[1]s'\n%[2]s\nexport -p >'%[1]s'", variables, here.Replace(commands))
			cmd := exec.Command("sh", "-aec", script)
			cmd.Dir = dir
			out, err := cmd.CombinedOutput()
			return unless(err == nil && excerpt(shown).Match(out), "%sended with %v, and printed:\n%s\nThe page shows:\n%s", commands, err, out, shown)
		}
		// A reader who finds a sleep too short repeats the step.
		if strings.HasPrefix(commands, "sleep") {
			eventually(t, "the output is as shown", try)
		} else {
			must(t, try())
		}
	}
}

// excerpt matches output that has the given lines in order, with any spacing, and with anything in place of "…".
func excerpt(lines string) *regexp.Regexp {
	pattern := "(?m)"
	for line := range strings.Lines(lines) {
		words := strings.Fields(strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*"))
		pattern += `(?s:.*)^ *` + strings.Join(words, " +") + ` *$`
	}
	return regexp.MustCompile(pattern)
}
