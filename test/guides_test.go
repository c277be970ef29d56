package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// shellBlocks returns the commands on a page of docs/guides, a block at a time.
func shellBlocks(t *testing.T, page string, want int, replacements ...string) (blocks []string) {
	text, err := os.ReadFile(filepath.Join("../docs/guides", page))
	must(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(text, -1) {
		blocks = append(blocks, strings.NewReplacer(replacements...).Replace(string(block[1])))
	}
	must(t, unless(len(blocks) == want, "%s has %d blocks of commands, and the test knows of %d", page, len(blocks), want))
	return blocks
}

func shell(t *testing.T, script string, variables ...string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Env = append(os.Environ(), variables...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v\n%s", script, err, out)
	}
	return string(out)
}

func TestTheBackupGuide(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	steps := shellBlocks(t, "backup.md", 3, "/tmp/", t.TempDir()+"/")
	variables := []string{"TWINSURGE_DIR=" + c.dir, "PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	before, after := randomBatch(2000, cells...), randomBatch(2000, cells...)
	c.send(l, east, randomBatch(2000, cells...))
	c.send(l, west, before)
	c.verify(l)

	shell(t, steps[0], variables...)
	c.send(new(ledger), west, after)
	sendStale := c.declareForALastingClient()
	contains(t, shell(t, steps[1]+steps[2], variables...), "The regions agree")
	sendStale()
	c.verify(l)
	c.resend(west, before)
	c.send(l, west, after)
	c.verify(l)
	c.startReaders().awaitOwner(east, regions...)
}

// The guide's first steps are to leave the east nothing to price while it is stopped.
func TestTheBackupGuideMovesEveryZoneOutOfTheEast(t *testing.T) {
	long(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t)}
	c.launch("--zone-home", zone+"=west")
	c.run("zone", "move", zone, "--to", east)
	firstSteps, _, stops := strings.Cut(shellBlocks(t, "backup.md", 3)[0], "for node in")
	must(t, unless(stops, "the guide no longer stops the nodes in a loop"))
	shell(t, firstSteps, "TWINSURGE_DIR="+c.dir, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	var m multiplier
	eventually(t, "the cell has a price", func() error { return get(c.any(west)+"/v1/cells/"+cells[0]+"/multiplier", &m) })
	if m.OwnerRegion != west {
		t.Errorf("the east is about to be stopped, and still prices a zone that it was given")
	}
}

func TestTheSchemaLoadsInNodeByTheReferencesSteps(t *testing.T) {
	onRequest(t)
	npm, node := tool(t, "npm"), tool(t, "node")
	c, dir := newCluster(t), t.TempDir()
	page, err := os.ReadFile("../docs/reference/api.md")
	must(t, err)
	steps := regexp.MustCompile("(?s)    npm (install [^\n]*)\n\n```js\n(.*?)```").FindSubmatch(page)
	must(t, os.WriteFile(filepath.Join(dir, "read.js"), steps[2], 0o644))
	schema, err := filepath.Abs("../proto")
	must(t, err)
	var out []byte
	for _, step := range []*exec.Cmd{
		exec.Command(npm, append(strings.Fields(string(steps[1])), "--prefix", dir, "--ignore-scripts", "--no-audit")...),
		exec.Command(node, "read.js", schema, strings.TrimPrefix(c.any(east), "http://")),
	} {
		step.Dir = dir
		c.waitUntilHealthy()
		out, err = step.CombinedOutput()
		must(t, unless(err == nil, "%s: %v\n%s", step, err, out))
	}
	contains(t, string(out), "the multiplier is 1, at epoch")
}
