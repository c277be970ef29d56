package quorum

import (
	"strings"
	"testing"
	"time"
)

// busyTrio has just written more than a pass reads of new segments. Its first long entry has "needle" in it.
func busyTrio(t *testing.T) *trio {
	const entries = 17
	w := newTrio(t, 1)
	w.write("older")
	w.Run(scrubAfter)
	w.write(strings.Repeat(".", 512)) // ends the segment
	for i := range entries {
		text := strings.Repeat(string(rune('A'+i)), scrubNewBytes/(entries-1))
		if i == 0 {
			text += "needle"
		}
		w.write(text)
	}
	w.Run(time.Second)
	return w
}

func TestTheNewSegmentsOfABusyLogAreReadOnceTheyHaveStayed(t *testing.T) {
	w := busyTrio(t)
	w.spoil(w.a, "needle")
	if w.RunUntil(scrubAfter-10*time.Second, w.a.host.Passes.Suspects) {
		t.Fatal("a new segment was read")
	}
	if !w.RunUntil(30*time.Second, w.a.host.Passes.Suspects) {
		t.Fatal("the damage is never found")
	}
}

func TestASuspectDiskIsReadWholeThoughItsLogIsBusy(t *testing.T) {
	w := busyTrio(t)
	w.spoil(w.a, "older")
	w.spoil(w.a, "needle")
	if !w.RunUntil(30*time.Second, w.a.host.Passes.Suspects) {
		t.Fatal("the damage to an old segment is not found")
	}
	if !w.RunUntil(30*time.Second, func() bool { return !w.a.host.Passes.Suspects() }) {
		t.Fatal("the disk stays suspect")
	}
	for _, c := range w.a.log.Checks() {
		if err := c.Read(); err != nil || c.Damaged {
			t.Errorf("the disk looks sound, but %s is damaged: %v, with error %v", c.Name, c.Damaged, err)
		}
	}
}
