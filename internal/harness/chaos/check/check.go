// Package check judges the record of a chaos run against docs/guarantees.md.
//
// It shares no code with the system. Sends go into a ledger as they arrive.
// A call is judged only once the horizon has passed its end: by then the ledger
// has every send that could bear on it, with its answer. Calls are judged in
// the order of their ends, so whatever returned before one began has been seen.
package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/excuses"
)

// A Rule is one thing that is checked. docs/reference/chaos.md maps promises to rules.
type Rule string

// The rules.
const (
	Lost             Rule = "lost"
	Invented         Rule = "invented"
	ShardSum         Rule = "shard_sum"
	Diverged         Rule = "diverged"
	FalseAlarm       Rule = "false_alarm"
	ClosedEarly      Rule = "closed_early"
	AckCounts        Rule = "ack_counts"
	Admission        Rule = "admission"
	ReuseUnnoticed   Rule = "reuse_unnoticed"
	Form             Rule = "form"
	Partial          Rule = "partial"
	WindowEnd        Rule = "window_end"
	MinWatermark     Rule = "min_watermark"
	TwoOwners        Rule = "two_owners"
	TwoValues        Rule = "two_values"
	WentBack         Rule = "went_back"
	NotLinearizable  Rule = "not_linearizable"
	PriceStep        Rule = "price_step"
	PriceRate        Rule = "price_rate"
	PriceInputs      Rule = "price_inputs"
	PriceStale       Rule = "price_stale"
	TakenOver        Rule = "taken_over"
	PriceReset       Rule = "price_reset"
	CapBroken        Rule = "cap_broken"
	PolicyBroken     Rule = "policy_broken"
	SteeringLost     Rule = "steering_lost"
	SteeringDiverged Rule = "steering_diverged"
	HistoryLacks     Rule = "history_lacks"
	HistoryDiverged  Rule = "history_diverged"
	HistoryAt        Rule = "history_at"
	AsOf             Rule = "as_of"
	AcrossCut        Rule = "across_cut"
	Paused           Rule = "paused"
	Stale            Rule = "stale"
	Spread           Rule = "spread"
	Unexercised      Rule = "unexercised"
)

const examplesPerRule = 5

// A Violation is one broken promise, with its evidence.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

// A Verdict says how much was checked and what was wrong.
type Verdict struct {
	EventsAcked int64 `json:"events_acked"`
	// EventsInDoubt were sent and never acknowledged or refused.
	EventsInDoubt int64 `json:"events_in_doubt"`
	// ReadsChecked counts each cell of each answer, multipliers included.
	ReadsChecked int64 `json:"reads_checked"`
	CellReads    int64 `json:"cell_reads"`
	// SurvivorCalls were owed a whole answer though other nodes were lost or slow.
	SurvivorCalls int64 `json:"survivor_calls"`
	// ExactReads are the cell reads for which the record allowed one answer only.
	ExactReads int64 `json:"exact_reads"`
	// ExactFreeReads is the same for those with free drivers.
	ExactFreeReads int64 `json:"exact_free_reads"`
	// ExactSignalWindows is the same for the windows of signals that were not empty.
	ExactSignalWindows int64 `json:"exact_signal_windows"`
	PartialReads       int64 `json:"partial_reads"`
	StreamLines        int64 `json:"stream_lines"`
	Publications       int64 `json:"publications"`
	EpochChanges       int64 `json:"epoch_changes"`
	// ReadsLinearized are the reads of multipliers that Porcupine was given.
	ReadsLinearized int64 `json:"reads_linearized"`
	ReusesCaught    int64 `json:"reuses_refused"`
	Clashes         int64 `json:"clashes"`
	// Steers are the changes of caps and policy that were acknowledged, and CappedReads the multipliers that a cap bound.
	Steers      int64 `json:"steers"`
	CappedReads int64 `json:"capped_reads"`
	// SmoothedChecked counts the publications whose neighbours were recounted, and had to be above 1.0.
	SmoothedChecked int64 `json:"smoothed_checked"`
	// HistoryChecked counts the publications in the histories that were read at the end.
	HistoryChecked int64 `json:"history_checked"`
	// PastChecked counts the answers for a past time that had only one right answer.
	PastChecked int64 `json:"past_checked"`
	// InForceChecked counts the publications whose reads were held to those histories.
	InForceChecked int64 `json:"in_force_checked"`
	// HeldChecked counts the prices that an area left out, or a snapshot or a mirror held, and that were compared with the publications of that time.
	HeldChecked int64 `json:"held_checked"`
	AreaReads   int64 `json:"area_reads"`
	Snapshots   int64 `json:"snapshots"`
	// StaleLooks counts the times that a mirror refused, or said that it was partial.
	StaleLooks int64 `json:"stale_looks"`
	// LongestPauseMS is the longest that a request was held up, by mode.
	LongestPauseMS map[record.Mode]int64 `json:"longest_pause_ms"`
	// OldestPriceMS is the greatest age of a multiplier's watermark in a read, in the modes that owe a fresh one.
	OldestPriceMS map[record.Mode]int64 `json:"oldest_multiplier_watermark_ms"`
	// Excuses counts the uses of each excuse in docs/reference/excuses.md.
	Excuses excuses.Tally `json:"excuses"`

	Violations int64          `json:"violations"`
	ByRule     map[Rule]int64 `json:"violations_by_rule"`
	Examples   []Violation    `json:"examples"`
}

// Add counts a violation, and reports whether it was kept as an example.
func (v *Verdict) Add(violation Violation) bool {
	v.Violations++
	v.ByRule[violation.Rule]++
	if v.ByRule[violation.Rule] > examplesPerRule {
		return false
	}
	v.Examples = append(v.Examples, violation)
	return true
}

// A Checker consumes a record. It is not safe for concurrent use.
type Checker struct {
	// NotifyAll has the checker give notice of every violation, and not only of each rule's first few.
	NotifyAll bool

	verdict Verdict
	excuses excuses.Tally // the verdict's
	notify  func(Violation)

	setup    record.Setup
	timeline timeline
	ledger   ledger
	steering steering
	areas    areas
	waiting  []*record.Call

	// shown[r][o] is the highest watermark for region o that region r has given out.
	shown         [2][2]staircase[int64]
	prices        map[string]*priceHistory
	streams       map[streamCell]position
	failingSince  map[nodeWork]record.Time
	histories     map[string][]*record.Call // the whole ones, by cell
	finals        map[string]*finalRead
	mismatches    []mismatch // those that wait for the histories
	clashReported bool
}

// New returns a checker that calls notify with each rule's first violations.
func New(notify func(Violation)) *Checker {
	tally := excuses.Tally{}
	return &Checker{
		verdict: Verdict{ByRule: map[Rule]int64{}, LongestPauseMS: map[record.Mode]int64{}, OldestPriceMS: map[record.Mode]int64{},
			Excuses: tally, Examples: []Violation{}},
		excuses:      tally,
		notify:       notify,
		ledger:       newLedger(),
		steering:     newSteering(),
		areas:        newAreas(),
		histories:    map[string][]*record.Call{},
		prices:       map[string]*priceHistory{},
		streams:      map[streamCell]position{},
		failingSince: map[nodeWork]record.Time{},
		finals:       map[string]*finalRead{},
	}
}

// Add takes the record's next entry.
func (c *Checker) Add(entry record.Entry) {
	switch {
	case entry.Setup != nil:
		c.setup = *entry.Setup
	case entry.Conditions != nil:
		c.timeline = append(c.timeline, *entry.Conditions)
	case entry.Call != nil:
		c.note(entry.Call)
	case entry.Alarm != nil:
		if a := entry.Alarm; !c.excuses.Grant("regions_differ", c.timeline.at(a.At).Overridden != "" || c.timeline.at(math.MaxInt64).Overridden != "") {
			c.fail(FalseAlarm, "at %v, %s said that the regions differ in ranges %v", a.At, a.Node, a.Ranges)
		}
	case entry.Clashes > 0:
		c.clashReported = true
	default:
		c.judgeUpTo(entry.Horizon)
	}
}

// Finish judges what is left, and the run as a whole.
func (c *Checker) Finish() Verdict {
	c.judgeUpTo(math.MaxInt64)
	c.verdict.EventsAcked, c.verdict.EventsInDoubt, c.verdict.Clashes = c.ledger.census()
	if c.verdict.Clashes > 0 && !c.clashReported {
		c.fail(ReuseUnnoticed, "both regions acknowledged their own version of %d identities, and no status reported a clash", c.verdict.Clashes)
	}
	if c.verdict.EventsAcked == 0 || c.verdict.CellReads == 0 || c.verdict.Publications == 0 {
		c.fail(Unexercised, "%d events, %d cell reads and %d publications", c.verdict.EventsAcked, c.verdict.CellReads, c.verdict.Publications)
	}
	c.settleClaims(math.MaxInt64 / 2)
	c.checkFinalsCover()
	c.checkSteeringKept()
	c.checkHistoriesCover()
	c.blameMismatches()
	c.checkLinearizable()
	return c.verdict
}

// note takes from a call what others are judged by. Calls come in order of their ends.
func (c *Checker) note(call *record.Call) {
	c.waiting = append(c.waiting, call)
	if call.Send != nil {
		c.ledger.add(call, c.knownTo(call, call.Start))
	} else if call.Steer != nil {
		c.steering.note(call)
	} else if call.Read != nil && call.OK() {
		for _, got := range call.Read.Answers {
			c.shown[call.Region][0].raise(call.End, got.Watermarks.East, cmp.Compare)
			c.shown[call.Region][1].raise(call.End, got.Watermarks.West, cmp.Compare)
		}
	}
}

func (c *Checker) judgeUpTo(horizon record.Time) {
	ready := 0
	for ; ready < len(c.waiting) && c.waiting[ready].End < horizon; ready++ {
		c.judge(c.waiting[ready])
	}
	c.waiting = slices.Delete(c.waiting, 0, ready)
}

func (c *Checker) judge(call *record.Call) {
	c.checkForm(call)
	if call.Past != nil { // no time is promised for it
		c.checkPast(call)
		return
	}
	c.checkProgress(call)
	c.checkSurvivor(call)
	c.checkStampede(call)
	switch {
	case call.Send != nil:
		c.checkSend(call)
	case call.Read != nil:
		c.checkRead(call)
	case call.History != nil:
		c.checkHistory(call)
	case call.Steer != nil:
		c.checkSteer(call)
	case call.OK() && !c.checkAreas(call):
		c.checkPrices(call)
	}
}

func (c *Checker) fail(rule Rule, format string, args ...any) {
	if violation := (Violation{rule, fmt.Sprintf(format, args...)}); c.verdict.Add(violation) || c.NotifyAll {
		c.notify(violation)
	}
}

// blame fails a call, saying when and where it was made and what was going on.
func (c *Checker) blame(call *record.Call, rule Rule, format string, args ...any) {
	then := c.timeline.at(call.End)
	c.fail(rule, "%s, %v to %v (%s: %s): %s", call.Node, call.Start, call.End, then.Mode, then.Note, fmt.Sprintf(format, args...))
}

// reasons are the errors that this workload can get, with their statuses.
var reasons = map[string]int{
	"invalid": 400, "too_old": 400, "too_new": 400, "identity_reused": 409, "conflict": 409,
	"overloaded": 429, "disk_full": 429, "unavailable": 503, "not_owner": 503,
}

func (c *Checker) checkForm(call *record.Call) {
	switch {
	case call.Malformed != "":
		c.blame(call, Form, "status %d: %s", call.Status, call.Malformed)
	case call.Status == 0 || call.Status == 200:
	case call.Status == 421 && call.Reason == "misdirected" && c.timeline.usurped(call):
	case reasons[call.Reason] != call.Status || call.Message == "":
		c.blame(call, Form, "status %d with reason %q and message %q", call.Status, call.Reason, call.Message)
	case call.Reason == "not_owner" && call.Price == nil:
		c.blame(call, Form, "not_owner, though no multiplier was asked for")
	}
}
