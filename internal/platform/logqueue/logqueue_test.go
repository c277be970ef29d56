package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderCostsOnlyTheLinesThatDoNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		q, line := New(pipe), strings.Repeat("x", 1023)+"\n"
		const lines = 3 * maxQueuedBytes / 1024
		for range lines {
			io.WriteString(q, line)
		}
		q.Flush(time.Second) // it must give up
		go func() {
			q.Flush(time.Hour)
			io.WriteString(q, "after the stall\n")
			q.Flush(time.Hour)
			pipe.Close()
		}()
		got, _ := io.ReadAll(reader)
		kept := lines - int(q.Dropped())
		if kept < lines/3 || kept > 2*lines/3 || string(got) != strings.Repeat(line, kept)+"after the stall\n" {
			t.Errorf("%d of %d lines were dropped, and %d bytes came out", q.Dropped(), lines, len(got))
		}
	})
}
