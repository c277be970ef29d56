package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The README's two make commands are TestDemo and this suite. This runs the rest.
func TestTheReadmesCommands(t *testing.T) {
	t.Parallel()
	tool(t, "curl")
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(readme, -1) {
		script += string(block[1])
	}
	dir := filepath.Join(clusterDir(t), "cluster")
	defer exec.Command(binary, "cluster", "down", "--dir", dir).Run()
	script = strings.NewReplacer("make build\n", "", "bin/twinsurge", binary, "/tmp/twinsurge", dir).Replace(script)
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, want := range []string{`"watermarks"`, `"multiplier":1`, `(?s)("accepted":"1".*){3}`, `all time +0 +0 +2 `} {
		if !regexp.MustCompile(want).Match(out) {
			t.Errorf("nothing like %s in:\n%s", want, out)
		}
	}
}
