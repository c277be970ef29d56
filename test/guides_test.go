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
	contains(t, shell(t, steps[1]+steps[2], variables...), "The regions agree")
	c.verify(l)
	c.resend(west, before)
	c.send(l, west, after)
	c.verify(l)
	c.startReaders().awaitOwner(east, regions...)
}

func TestTheUpgradingGuide(t *testing.T) {
	long(t)
	t.Parallel()
	dir := clusterDir(t)
	steps := shellBlocks(t, "upgrading.md", 4, "/tmp/rehearsal/cluster", dir, "/tmp/rehearsal", dir)
	defer exec.Command(binary, "cluster", "down", "--dir", dir).Run()
	event := fmt.Sprintf(`n=$((n + 1)); echo '{"time_ms": '$(date +%%s)'000, "cell": "%s", "kind": "RIDE_REQUEST", "actor": '$n'}' | twinsurge send -`+"\n", cells[0])
	out := shell(t, strings.Join(steps, event)+"twinsurge get "+cells[0], "OLD="+buildCommit(t, versionTwo), "NEW="+binary, "n=0")
	contains(t, out, "at cluster version 2") // held, though every node has the new release
	must(t, unless(regexp.MustCompile(`all time +0 +0 +3 `).MatchString(out), "three events were sent:\n%s", out))
	eventually(t, "both regions have the new version", func() error {
		status := run(t, "status", "--dir", dir)
		return unless(strings.Count(status, "at cluster version 3") == 2, "%s", status)
	})
}

func TestTheClusterVersionRisesOnlyWithTheLastNode(t *testing.T) {
	t.Parallel()
	old, next := buildCommit(t, versionTwo), binary
	c := &cluster{t: t, dir: clusterDir(t), binary: filepath.Join(t.TempDir(), "twinsurge")}
	restartAs := func(program string, names ...string) {
		c.kill(names...)
		os.Remove(c.binary)
		must(t, os.Symlink(program, c.binary))
		c.start(names...)
	}
	refuses := func(name string, words ...string) {
		eventually(t, name+" exits", func() error { return unless(!c.Node(name).Running, "it runs") })
		log, _ := os.ReadFile(c.Node(name).Log)
		contains(t, string(log), words...)
	}
	restartAs(old)
	c.launch()
	oldDisk := c.backUp("west-3")

	restartAs(next, "east-1", "east-2", "east-3", "west-1", "west-2")
	c.waitUntilHealthy()
	eventually(t, "status names the node", func() error {
		status := c.run("status")
		return unless(strings.Contains(status, "stays at version 2 for west-3") && strings.Count(status, "at cluster version 2") == 2, "%s", status)
	})
	restartAs(old, "east-1") // which it would refuse, had the others gone ahead
	c.waitUntilHealthy()

	restartAs(next, "east-1", "west-3")
	for _, region := range regions {
		c.waitForStatus(region, "the version rises", func(s status) bool { return s.ClusterVersion == 3 })
	}
	restartAs(old, "east-1")
	refuses("east-1", "owner.version-3", "reads versions 1 to 2")
	c.wipe("east-1")
	c.start("east-1")
	refuses("east-1", "the cluster has moved to version 3")
	c.kill("west-3")
	oldDisk()
	c.start("west-3")
	refuses("west-3", "the cluster has moved to version 3")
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
