package gateway

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestANodeThatDoubtsItsClockRefusesNoSoundEventForGood(t *testing.T) {
	later, earlier := testNow+millis(5*time.Minute), testNow-millis(8*time.Hour)
	w := newWorld(t, func(c *Config) { c.Rivals = func() []event.Millis { return []event.Millis{later, earlier} } })
	for at, reason := range map[event.Millis]string{later: "unavailable", earlier: "unavailable",
		later + millis(2*time.Minute): "too_new", earlier + millis(time.Hour): "too_old"} {
		timed := strings.Replace(goodEvent, "1798761600123", strconv.Itoa(int(at)), 1)
		_, body := w.nodes[0][1].curl(t, "/v1/events", `{"batches":[{"source":"a","first_seq":0,"events":[`+timed+`]}]}`)
		if !strings.Contains(string(body), `"`+reason+`"`) {
			t.Errorf("an event %d ms from now gets %s, not %s", at-testNow, body, reason)
		}
	}
}

// A client leaves out every event beyond the limit that it is given.
func TestTheLimitInARefusalHoldsByEveryTimeThatItMayBe(t *testing.T) {
	later, earlier := testNow+millis(5*time.Minute), testNow-millis(8*time.Hour)
	w := newWorld(t, func(c *Config) { c.Rivals = func() []event.Millis { return []event.Millis{later, earlier} } })
	limit := regexp.MustCompile(`more than \S+ \w+ now \(\d+\)`)
	for at, want := range map[event.Millis]string{
		later + millis(time.Hour):     fmt.Sprintf("more than 1m0s after now (%d)", later),
		earlier - millis(2*time.Hour): fmt.Sprintf("more than 1h0m0s before now (%d)", earlier),
		earlier + millis(time.Hour):   "",
		later - millis(2*time.Hour):   "",
	} {
		timed := strings.Replace(goodEvent, "1798761600123", strconv.Itoa(int(at)), 1)
		_, body := w.nodes[0][1].curl(t, "/v1/events", `{"batches":[{"source":"a","first_seq":0,"events":[`+timed+`]}]}`)
		if limit.FindString(string(body)) != want {
			t.Errorf("an event %d ms from now gets %s, and not the limit %q", at-testNow, body, want)
		}
	}
}

// The clock is 8 hours past the logs, of which any part may have been a true outage.
func TestNoEventBetweenTheLogsTimeAndTheClocksIsRefusedForGood(t *testing.T) {
	logs := testNow - millis(8*time.Hour)
	w := newWorld(t, func(c *Config) { c.Earliest = func() event.Millis { return logs } })
	for at, want := range map[event.Millis]string{
		logs - millis(time.Minute):  `"unavailable"`,
		logs + millis(3*time.Hour):  `"unavailable"`,
		logs - millis(2*time.Hour):  fmt.Sprintf("more than 1h0m0s before now (%d)", logs),
		testNow + millis(time.Hour): fmt.Sprintf("more than 1m0s after now (%d)", testNow),
	} {
		timed := strings.Replace(goodEvent, "1798761600123", strconv.Itoa(int(at)), 1)
		_, body := w.nodes[0][1].curl(t, "/v1/events", `{"batches":[{"source":"a","first_seq":0,"events":[`+timed+`]}]}`)
		if !strings.Contains(string(body), want) {
			t.Errorf("an event %d ms from now gets %s, not %s", at-testNow, body, want)
		}
	}
}

func TestANodeThatDoubtsItsClockCallsEveryKindOfAnswerPartialByTheLaterTime(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) { c.Latest = func() event.Millis { return testNow + 13_000 } })
		cell, batch := "/v1/cells/"+testCell.String(), `{"cells":["`+testCell.String()+`"]}`
		for path, body := range map[string]string{cell: "", cell + "/multiplier": "", cell + "/multipliers": "", "/v1/cells:read": batch, "/v1/multipliers:read": batch} {
			if _, answer := w.nodes[0][0].curl(t, path, body); !regexp.MustCompile(`"partial": ?true`).MatchString(answer) {
				t.Errorf("%s gives %s", path, answer)
			}
		}
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		next, fresh := watchers["REST"](ctx, t, w.nodes[0][0]), publication(testCell, 1<<32|1, 7, 340)
		fresh.Watermark = testNow
		w.nodes[0][1].publish(fresh)
		if streamed := next(); !streamed.Partial {
			t.Errorf("a stream gives %v", streamed)
		}
	})
}

func TestAMultiplierIsPartialWhileEveryMachineTellsAnEarlierTime(t *testing.T) {
	w := newWorld(t, func(c *Config) { c.SteppedBack = func() event.Millis { return 20_000 } })
	want := fmt.Sprintf(`"watermark_ms":"%d","partial":true`, testNow-20_000)
	if _, answer := w.nodes[0][1].curl(t, "/v1/cells/"+testCell.String()+"/multiplier", ""); !strings.Contains(answer, want) {
		t.Errorf("it gives %s", answer)
	}
}
