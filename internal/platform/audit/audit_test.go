package audit

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/logqueue"
)

// stalledLog takes nothing until it is resumed.
type stalledLog struct {
	bytes.Buffer
	resumed chan struct{}
}

func (l *stalledLog) Write(p []byte) (int, error) {
	<-l.resumed
	return l.Buffer.Write(p)
}

func newStalledTrail() (*Trail, *logqueue.Queue, *stalledLog) {
	log := &stalledLog{resumed: make(chan struct{})}
	queue := logqueue.New(log)
	return New(queue, func(out io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(out, nil)) }), queue, log
}

func (l *stalledLog) resume() string {
	close(l.resumed)
	time.Sleep(2 * summaryInterval)
	synctest.Wait()
	return l.String()
}

// calls counts the calls that the matching lines stand for.
func calls(log, words string) (lines, total int) {
	counted := regexp.MustCompile(` count=(\d+)`)
	for line := range strings.Lines(log) {
		if !strings.Contains(line, words) {
			continue
		}
		count := 1
		if m := counted.FindStringSubmatch(line); m != nil {
			count, _ = strconv.Atoi(m[1])
		}
		lines, total = lines+1, total+count
	}
	return lines, total
}

func TestAFloodOfRefusalsIsCountedAndHidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail, _, log := newStalledTrail()
		const flood = 100_000
		for i := range flood {
			address := fmt.Sprint("address ", i%1000)
			trail.Record(Call{By: address, From: address, Method: "SetCap", Outcome: "unauthenticated"})
		}
		trail.Record(Call{By: "bea", From: "address 1", Method: "RemoveNode", Outcome: "forbidden"})
		trail.Record(Call{By: "ann", From: "address 1", Method: "SetCap", Outcome: "ok", MayHaveChanged: true})
		text := log.resume()
		if lines, total := calls(text, "msg=audit"); total != flood+2 || lines > refusalBurst+maxTotals+3 {
			t.Errorf("%d lines stand for %d calls", lines, total)
		}
		for _, line := range []string{`by=bea from="address 1"`, `by=ann from="address 1"`} {
			if !strings.Contains(text, line) {
				t.Errorf("no line has %s", line)
			}
		}
	})
}

func TestAFullQueueLosesNoChangeInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail, queue, log := newStalledTrail()
		queue.Write([]byte("the line that stalls\n"))
		synctest.Wait()
		for queue.Dropped() == 0 {
			queue.Write([]byte("noise\n"))
		}
		const changes = 5000
		for range changes {
			trail.Record(Call{By: strings.Repeat("a", 2000), Outcome: "ok", MayHaveChanged: true})
		}
		text := log.resume()
		kept, _ := calls(text, "outcome=ok")
		_, lost := calls(text, "outcome=lost")
		if kept < 4000 || lost == 0 || kept+lost != changes || trail.Lost() != uint64(lost) {
			t.Errorf("of %d changes, %d have lines, %d are logged as lost and %d counted so", changes, kept, lost, trail.Lost())
		}
	})
}
