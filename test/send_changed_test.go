package test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAFileThatHasChangedCountsNothingTwice(t *testing.T) {
	long(t)
	c := newCluster(t)
	now := time.Now().UnixMilli()
	rides := func(actors ...int) string {
		text := "time_ms,cell,kind,actor\n"
		for _, actor := range actors {
			text += fmt.Sprintf("%d,%s,RIDE_REQUEST,%d\n", now, cells[0], actor)
		}
		return text
	}
	counts := func(want int) {
		t.Helper()
		got := c.totalsSoFar(cells[0]).RideRequest
		must(t, unless(int(got) == want, "%d rides count, and %d should", got, want))
	}
	file := fileWith(t, "rides.csv", rides(1, 2, 3))
	c.run("send", file, "--region", east)

	must(t, os.WriteFile(file, []byte(rides(1, 2, 3, 4)), 0o600))
	grown := execute("", "send", "--dir", c.dir, "--region", west, "--", file)
	counts(3)
	followAdvice(t, grown.stderr)
	counts(4)

	fails(t, "line 2 has already been sent", "send", fileWith(t, "sorted.csv", rides(4, 3, 2, 1)), "--dir", c.dir)
	padded := fileWith(t, "padded.csv", strings.Replace(rides(5), ",5\n", ",5,\n", 1))
	fails(t, "--trailing-separators", "send", padded, "--dir", c.dir)
	c.run("send", padded, "--trailing-separators")
	counts(5)

	stale := fileWith(t, "stale.csv", fmt.Sprintf("at,cell,id\n%d,%s,1\n", now-2*time.Hour.Milliseconds(), cells[0]))
	for _, mapping := range []string{copiedMapping, copiedMapping + "identity: {name: stale, id: id}"} { // a run that can store nothing bars no other way
		c.run("send", stale, "--mapping", fileWith(t, "m.yaml", mapping), "--dead-letters", os.DevNull)
	}

	alike := fileWith(t, "alike.csv", rides(5, 6))
	c.run("send", alike, "--allow-repeats")
	c.run("send", alike)
	counts(7)

	c.Cut()
	c.waitUntilCutShows()
	c.run("send", fileWith(t, "cut.csv", rides(8)), "--region", east)
	fails(t, "already been sent", "send", fileWith(t, "cut.csv", rides(8, 9)), "--dir", c.dir, "--region", west)
	c.Heal()
	c.waitUntilHealthy()
	counts(8)

	var others []int
	for actor := range 1000 {
		others = append(others, 100+actor)
	}
	c.run("send", fileWith(t, "many.csv", rides(others...)))
	for _, actor := range []int{377, 512, 801} {
		fails(t, "line 3 has already been sent", "send", fileWith(t, "part.csv", rides(10, actor)), "--dir", c.dir)
	}
	var runs sync.WaitGroup
	var taken atomic.Int32
	for i, region := range []string{east, west} {
		file := fileWith(t, "at-once.csv", rides(11, 12+i))
		runs.Go(func() {
			if run := execute("", "send", file, "--dir", c.dir, "--region", region); run.err == nil {
				taken.Add(1)
			} else if !strings.Contains(run.stderr, "is being sent") {
				t.Error(run)
			}
		})
	}
	runs.Wait()
	must(t, unless(taken.Load() < 2, "two files that share a ride were both taken"))
	counts(1008 + 2*int(taken.Load()))
}
