package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

// python runs a program that is given a cell and then the east's addresses.
func (c *cluster) python(program, cell string) string {
	c.t.Helper()
	cmd := exec.CommandContext(c.patiently(), tool(c.t, "python3"), append([]string{"-B", "-c", program, cell}, c.URLs(east)...)...)
	cmd.Dir, cmd.Stderr = "../clients/python", c.t.Output()
	out, err := cmd.Output()
	must(c.t, err)
	return strings.TrimSpace(string(out))
}

// mirrorOf opens a Go mirror of the tests' zone.
func (c *cluster) mirrorOf(library *client.Client, allowPartial bool) *client.Mirror {
	mirror, err := library.Mirror(c.patiently(), []client.Area{zone}, client.MirrorOptions{AllowPartial: allowPartial})
	must(c.t, err)
	return mirror
}

func (c *cluster) mirrorGives(mirror *client.Mirror, hex string, wanted func(*apiv1.Multiplier) bool) {
	c.t.Helper()
	cell, _ := client.ParseCell(hex)
	eventually(c.t, "the mirror has the price", func() error {
		m, err := mirror.Multiplier(cell)
		return unless(err == nil && wanted(m), "it gives %v, or %v", m, err)
	})
}

// publicationsOf returns a cell's history in a region, once that is whole.
func (c *cluster) publicationsOf(region, cell string) []labelledPrice {
	c.t.Helper()
	var history struct {
		Publications []labelledPrice
		Partial      bool
	}
	eventually(c.t, "the history is whole", func() error {
		err := get(c.any(region)+"/v1/cells/"+cell+"/multipliers", &history)
		return unless(err == nil && !history.Partial, "it is partial, or %v", err)
	})
	return history.Publications
}

type labelledPrice struct {
	Multiplier  float64
	PublishedMs int64 `json:"published_ms,string"`
	AsOfMs      int64 `json:"as_of_ms,string"`
	Label       string
}

func multipliersOf(prices []labelledPrice) (values []float64) {
	for _, p := range prices {
		values = append(values, p.Multiplier)
	}
	return values
}

// followGuide runs a block of a guide's commands in a folder.
func (c *cluster) followGuide(folder, block string) string {
	c.t.Helper()
	return shell(c.t, "cd "+folder+"\n"+strings.NewReplacer("twinsurge ", binary+" ", "/tmp/surge", c.dir).Replace(block))
}

func TestThePriceListGuide(t *testing.T) {
	c := newCluster(t)
	const cell = "892a100d2c3ffff"
	blocks := shellBlocks(t, "price-lists.md", 3)
	mirror := c.mirrorOf(c.dialEast(), false)
	c.followGuide(t.TempDir(), blocks[0])
	c.priceAfter(cell, time.Now().UnixMilli()) // a policy binds only from when the watermark has reached it
	c.crowd(cell)
	c.priceReaches(cell, 1.37)
	c.mirrorGives(mirror, cell, func(m *apiv1.Multiplier) bool { return m.Multiplier == 1.37 && m.Previous == 1.26 })
	contains(t, c.python(`
import sys, twinsurge
client = twinsurge.Client(sys.argv[2:])
print(client.mirror(sys.argv[1]).multiplier(sys.argv[1])["multiplier"], client.multiplier(sys.argv[1])["multiplier"])`, cell), "1.37 1.37")
	contains(t, c.run("history", cell), "1.26 → 1.37")
	for above, want := range map[string]int{"1.36": 1, "1.37": 0} {
		var area struct{ Multipliers []any }
		must(t, c.steer(west, http.MethodGet, "/v1/multipliers?area="+cell+"&above="+above, "", &area))
		must(t, unless(len(area.Multipliers) == want, "above %s: %v", above, area))
	}

	c.Cut()
	c.waitUntilCutShows()
	contains(t, c.followGuide(t.TempDir(), blocks[1]), "to 1.25")
	c.priceReaches(cell, 1.25)
	c.followGuide(t.TempDir(), strings.Replace(blocks[2], "--dir", "--region east --dir", 1))
	const silent = "892a103b103ffff"
	c.mirrorGives(c.mirrorOf(c.dialEast(), true), silent, func(m *apiv1.Multiplier) bool { return m.Multiplier == 1.25 })
	c.Heal()
	c.waitUntilHealthy()
	c.run("zone", "move", zone, "--to", west)
	c.priceReaches(cell, 1.25)
	for _, region := range regions {
		got := multipliersOf(c.publicationsOf(region, cell))
		must(t, unless(slices.Equal(got, []float64{1.13, 1.26, 1.37, 1.25}), "%s has the history %v", region, got))
		got = multipliersOf(c.publicationsOf(region, silent))
		must(t, unless(slices.Equal(got, []float64{1.13, 1.25}), "%s has the history %v of a cell with a floor", region, got))
		var area struct{ Multipliers []any }
		must(t, c.steer(region, http.MethodGet, "/v1/multipliers?area="+zone, "", &area))
		must(t, unless(len(area.Multipliers) == 1+49, "%d cells are above 1.0", len(area.Multipliers)))
	}
	var off priceCap
	must(t, c.steer(west, http.MethodPost, "/v1/caps", `{"max": 1}`, &off))
	must(t, unless(c.priceAfter(silent, off.CommitMs).Multiplier == 1, "a floor beats a cap"))
	c.run("cap", "lift", off.ID)
	c.priceReaches(silent, 1.25)
	c.run("policy", "set", "--area", "872a103b1ffffff", "--min", "1")
	c.priceReaches(silent, 1)
	fails(t, "needs areas", "policy", "set", "--min", "1.2", "--dir", c.dir)
	fails(t, "whole number of hundredths", "cap", "set", "1.255", "--dir", c.dir)
	fails(t, "from 0.01 to 1.0", "policy", "set", "--tick", "2", "--dir", c.dir)
}

// Both programs read a cell and look at its mirror in turn, until the mirror has ended and a read has left whole tenths.
const readBesideAMirrorInGo, readBesideAMirrorInPython = `package main

import (
	"context"
	"fmt"
	"os"

	"github.com/twinsurge/twinsurge/client"
)

func init() {
	if len(os.Args) < 2 || os.Args[1] != "beside" {
		return
	}
	ctx := context.Background()
	cell, _ := client.ParseCell(os.Args[2])
	c, _ := client.Dial(ctx, client.Config{URLs: os.Args[3:]})
	mirror, err := c.Mirror(ctx, []client.Area{os.Args[2]}, client.MirrorOptions{})
	for fmt.Println("opened:", err); err == nil; {
		read, _ := c.Multiplier(ctx, cell)
		kept, refused := mirror.Multiplier(cell)
		if refused == nil && kept.Version == read.GetVersion() && kept.Multiplier != read.GetMultiplier() {
			fmt.Println("wrong:", kept.Multiplier)
		} else if client.ReasonOf(refused) == client.Invalid && read.GetMultiplier() == 1.25 {
			fmt.Println("ended:", refused)
			break
		}
	}
	os.Exit(0)
}
`, `
import sys, twinsurge
cell, client = sys.argv[1], twinsurge.Client(sys.argv[2:])
mirror = client.mirror(cell)
print("opened:", flush=True)
while True:
    read = client.multiplier(cell)
    try:
        kept = mirror.multiplier(cell)
        if kept["version"] == read["version"] and kept["multiplier"] != read["multiplier"]:
            print("wrong:", kept["multiplier"])
    except twinsurge.Error as error:
        if error.reason == "invalid" and read["multiplier"] == 1.25:
            sys.exit(print("ended:", error))
`

func TestVersion5KeepsItsTenthsAndItsMirrorsNeverRound(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildCommit(t, version5, addedFile{"cmd/twinsurge/beside.go", readBesideAMirrorInGo})
	c := startUpgradable(t, old)
	const cell = "892a100d2c3ffff"
	c.crowd(cell)
	must(t, c.steer(east, http.MethodPost, "/v1/caps", `{"max": 1.5}`, new(priceCap)))
	must(t, c.steer(east, http.MethodPut, "/v1/policy", `{"rules": [{"smoothing": 0.5}]}`, new(policy)))
	c.priceReaches(cell, 1.5)
	c.priceReaches("892a100d2c7ffff", 1.3)
	before := c.publicationsOf(west, cell)

	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	eventually(t, "the east is resumed", func() error {
		return execute("", "region", "resume", east, "--latest-disks", "--yes", "--addr", c.any(east)).err
	})
	for _, change := range [][3]string{{http.MethodPost, "/v1/caps", `{"max": 1.25}`}, {http.MethodPut, "/v1/policy", `{"rules": [{"tick": 0.5}]}`},
		{http.MethodPut, "/v1/policy", `{"rules": [{"label": "control"}]}`}} {
		contains(t, fmt.Sprint(c.steer(east, change[0], change[1], change[2], new(any))), "west was last heard running version 5")
	}
	must(t, c.steer(east, http.MethodPost, "/v1/caps", `{"max": 1.6}`, new(priceCap)))
	c.kill(c.names(west)...)
	c.start(c.names(west)...)
	c.waitUntilHealthy()
	c.priceReaches("892a100d2c7ffff", 1.3)
	for _, region := range regions {
		after := c.publicationsOf(region, cell)
		must(t, unless(len(before) > 0 && slices.Equal(before, after), "%s had the history %v, and has %v", region, before, after))
	}

	var outputs []io.Reader
	for _, region := range regions {
		args := append([]string{cell}, c.URLs(region)...)
		for _, cmd := range []*exec.Cmd{exec.CommandContext(c.patiently(), old, append([]string{"beside"}, args...)...),
			exec.CommandContext(c.patiently(), tool(t, "python3"), append([]string{"-B", "-c", readBesideAMirrorInPython}, args...)...)} {
			cmd.Dir, cmd.Stderr = filepath.Join(filepath.Dir(old), "clients/python"), t.Output()
			pipe, err := cmd.StdoutPipe()
			must(t, err)
			must(t, cmd.Start())
			t.Cleanup(func() { cmd.Wait() })
			out := bufio.NewReader(pipe)
			line, _ := out.ReadString('\n')
			contains(t, line, "opened:")
			outputs = append(outputs, out)
		}
	}
	var fine priceCap
	must(t, json.Unmarshal([]byte(c.run("cap", "set", "1.25", "--json")), &fine))
	for _, out := range outputs {
		text, _ := io.ReadAll(out)
		must(t, unless(strings.HasPrefix(string(text), "ended:") && strings.Contains(string(text), "upgrade the library"), "an old mirror says %.300s", text))
	}

	// No rule or cap is in hundredths any more, but the price is.
	must(t, c.steer(east, http.MethodPut, "/v1/policy", `{"rules": [{"deadband": 0.9}]}`, new(policy)))
	c.run("cap", "lift", fine.ID)
	out, err := exec.CommandContext(c.patiently(), old, append([]string{"beside", cell}, c.URLs(east)...)...).CombinedOutput()
	must(t, err)
	contains(t, string(out), "opened:", "upgrade the library")
}
