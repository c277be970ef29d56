package check

import (
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	maxAhead = time.Minute
	// Age is judged on commit time, which may trail the clock as a watermark does.
	ageSlack = 2 * time.Second
)

func (c *Checker) checkSend(call *record.Call) {
	switch send := call.Send; {
	case call.OK() && send.Invalid:
		c.blame(call, Admission, "an ill-formed event was acknowledged")
	case call.OK() && c.timeline.throughout(call.Start, call.End, func(c record.Conditions) bool { return c.Dormant == record.Regions[call.Region] }):
		c.blame(call, AcrossCut, "events were acknowledged by a region that can't have proved its history")
	case call.OK():
		c.checkAck(call)
	case call.Status == 409 && send.Reuse:
		c.verdict.ReusesCaught++
	case call.Status == 409:
		c.blame(call, Admission, "identity_reused for identities that only ever had one content: %s", call.Message)
	case call.Status == 400 && !send.Invalid && !c.excuses.Grant("clocks_age", c.timeline.clockOff(call.Start, call.End)):
		c.checkRefusal(call)
	}
}

// checkRefusal wants an event that could have been outside the age limits.
func (c *Checker) checkRefusal(call *record.Call) {
	slack := ageSlack + c.setup.ClockSlack
	for _, content := range eventsOf(call.Send) {
		at := record.FromMS(content.TimeMS)
		if call.Reason == "too_old" && call.End.Sub(at) > c.setup.MaxAge-slack ||
			call.Reason == "too_new" && at.Sub(call.Start) > maxAhead-slack {
			return
		}
	}
	c.blame(call, Admission, "good events were refused as %s: %s", call.Reason, call.Message)
}

func (c *Checker) checkAck(call *record.Call) {
	ack, r := call.Send.Ack, call.Region
	var fresh *event
	known := 0
	for id, content := range eventsOf(call.Send) {
		e := c.ledger.enter(id, content).get()
		if e.firstSent() == call.Start {
			fresh = e
			c.checkAge(call, e)
		}
		if e.ackedAt[r] < call.Start {
			known++
		}
		c.checkReuse(call, id, e)
	}
	if size := sizeOf(call.Send); ack.Accepted+ack.Duplicates != size || ack.Duplicates < known {
		c.blame(call, AckCounts, "%+v for %d events, %d of which this region had acknowledged before", ack, size, known)
	}
	// A read that returned before an event was first sent can't have held it.
	for reader := range 2 {
		if shown := c.shown[reader][r].before(call.Start); fresh != nil && ack.CommitMS <= shown.value {
			c.blame(call, ClosedEarly, "a new event got commit_ms %d, but a read at %v had watermark %d", ack.CommitMS, shown.at, shown.value)
		}
	}
}

func (c *Checker) checkAge(call *record.Call, e *event) {
	if at := record.FromMS(e.timeMS); c.mistimed(call, at) && !c.excuses.Grant("clocks_age", c.timeline.clockOff(call.Start, call.End)) {
		c.blame(call, Admission, "an event with time %v was acknowledged", at)
	}
}

// mistimed reports whether an event's time was surely outside the age limits.
func (c *Checker) mistimed(call *record.Call, at record.Time) bool {
	slack := ageSlack + c.setup.ClockSlack
	return call.Start.Sub(at) > c.setup.MaxAge+slack || at.Sub(call.End) > maxAhead+slack
}

// longestDoubt is how long a node may doubt its clock after that was put right.
const longestDoubt = 10*time.Minute + MaxPause

// refusalPutOff reports whether a send that no node may take was only told to come again, by a node that still doubts its clock.
func (c *Checker) refusalPutOff(call *record.Call) bool {
	if call.Send == nil || call.Reason != "unavailable" || !strings.Contains(call.Message, "clock is in doubt") {
		return false
	}
	for _, content := range eventsOf(call.Send) {
		if c.mistimed(call, record.FromMS(content.TimeMS)) {
			return c.excuses.Grant("refusal_put_off", c.timeline.clockOff(call.Start.Add(-longestDoubt), call.End))
		}
	}
	return false
}

// checkReuse fails an ack for e if the region knew another version before it was
// first offered this one. The workload only reuses identities in the two ways
// that docs/concepts/identity.md says are always noticed.
func (c *Checker) checkReuse(call *record.Call, id identity, e *event) {
	if c.ledger.hasRival(id, e, c.knownTo(call, e.sent[call.Region])) {
		c.blame(call, ReuseUnnoticed, "(%s, %d) was acknowledged with new content", id.source.Value(), id.seq)
	}
}

// knownTo tells the events that the call's region surely had by then, having
// acknowledged or shown them, and that were too young to be forgotten.
func (c *Checker) knownTo(call *record.Call, by record.Time) func(*event) bool {
	r := call.Region
	return func(e *event) bool {
		young := call.End.Sub(record.FromMS(e.timeMS)) <= c.setup.MaxAge-ageSlack
		return young && (e.ackedAt[r] < by || e.ackMS[1-r] <= c.shown[r][1-r].before(by).value)
	}
}
