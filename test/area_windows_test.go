package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// Every node lists the same windows that a recount gives, also once a node has died and in a cut.
func TestAnAreasWindowsAreThoseOfItsCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--checkpoint-every", "200ms")
	sent := new(ledger)
	c.send(sent, west, randomBatch(500, cells[:5]...))
	check := func(region string, commitMs, endMs int64) (partial bool) {
		t.Helper()
		var page struct {
			Cells   []reading
			Partial bool
			Next    string
		}
		eventually(t, "the area is read", func() error {
			return get(fmt.Sprint(c.any(region), "/v1/cells?min_watermark_ms=", commitMs, "&window_end_ms=", endMs), &page)
		})
		events, _ := sent.byCell()
		var listed []string
		for _, got := range page.Cells {
			must(t, got.check(events[got.Cell]))
			listed = append(listed, got.Cell)
		}
		must(t, unless(page.Next == "" && len(listed) == len(events) && slices.IsSorted(listed), "%s lists %v", region, listed))
		return page.Partial
	}
	_, commitMs := sent.byCell()
	check(east, commitMs, 0)
	c.kill(c.names(east)[2])
	time.Sleep(3 * time.Second) // so that the next read is of past windows
	check(east, commitMs, commitMs/1000*1000+1000)

	for _, bad := range []string{"area=nowhere", "after=x", "range=9999", "window_end_ms=1000", "min_watermark_ms=-1", "product=none"} {
		res, err := http.Get(c.any(west) + "/v1/cells?" + bad)
		must(t, err)
		res.Body.Close()
		must(t, unless(res.StatusCode == http.StatusBadRequest, "%s got %s", bad, res.Status))
	}
	file := filepath.Join(t.TempDir(), "windows.parquet")
	fails(t, "whole seconds", "export", file, "--windows", "1500ms", "--dir", c.dir)
	fails(t, "give a later --from", "export", file, "--windows", "1m", "--from", "2h", "--dir", c.dir)
	contains(t, c.run("export", file, "--windows", "1s"), "Wrote 15 windows")

	example := shellBlocks(t, "areas.md", 1, "$NODE", c.any(west), "--from 10m", "--from 10m --dir "+c.dir)[0]
	printed := c.followGuide(t.TempDir(), example)
	contains(t, printed, cells[0], "windows to windows.parquet")

	c.run("cluster", "cut")
	c.send(sent, west, randomBatch(100, cells[5]))
	time.Sleep(3 * time.Second)
	must(t, unless(check(west, 0, 0), "an answer in a cut is not partial"))
	fails(t, "not level", "export", file, "--windows", "1s", "--zone", cells[0], "--region", west, "--dir", c.dir)
	began := time.Now()
	fails(t, "not level", "export", file, "--windows", "1s", "--from", "4s", "--region", west, "--dir", c.dir)
	must(t, unless(time.Since(began) < time.Minute, "every range waited for the other region, at every end"))
}
