package bench

import (
	"errors"
	"fmt"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/recount"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// Figures is the measures of a stretch of a run. Each p99 is that of its worst
// 10 s, and 1e9 ms stands for a request that failed or never showed.
type Figures struct {
	FromS         float64 `json:"from_s"`
	Seconds       float64 `json:"seconds"`
	OfferedPerS   float64 `json:"offered_per_s"`
	EventsPerS    float64 `json:"events_per_s"`
	EventsShed    uint64  `json:"events_shed"`
	EventsPerCPUS float64 `json:"events_per_cpu_s"`
	CellsReadPerS float64 `json:"cells_read_per_s"`

	ReadsDue     int64   `json:"reads_due"`
	ReadsFailed  int64   `json:"reads_failed"`
	ReadsPartial int64   `json:"reads_partial"`
	BadReadShare float64 `json:"partial_or_failed_share"` // of the reads in the worst 10 s

	AckP99         float64 `json:"ack_p99_ms"`
	ReadP99        float64 `json:"read_p99_ms"`
	StrayReadP99   float64 `json:"other_region_read_p99_ms"`
	ManyReadP99    float64 `json:"many_read_p99_ms"`
	MapReadP99     float64 `json:"map_read_p99_ms,omitempty"`
	MaxMirrorAge   float64 `json:"max_mirror_age_ms,omitempty"`
	FreshP99       float64 `json:"fresh_p99_ms"`
	PriceP99       float64 `json:"price_p99_ms"`
	SenderLagP99   float64 `json:"sender_lag_p99_ms"`
	MaxPause       float64 `json:"max_pause_ms"`
	MaxWatermark   float64 `json:"max_watermark_age_ms"`
	MaxPriceAge    float64 `json:"max_multiplier_age_ms"`
	StreamP99      float64 `json:"stream_p99_ms,omitempty"`
	MaxNoPrice     float64 `json:"max_missing_multiplier_ms"`
	MaxCheckpointS float64 `json:"max_checkpoint_age_s"`

	Nodes            int     `json:"nodes"`
	ServerCores      float64 `json:"server_cores"`
	BusiestCores     float64 `json:"busiest_node_cores"`
	BusiestMessages  float64 `json:"busiest_node_messages_per_s"`
	RSS              uint64  `json:"rss_bytes"`
	Disk             uint64  `json:"disk_bytes"`
	State            uint64  `json:"state_bytes_per_copy"`
	WANBytesPerEvent float64 `json:"wan_bytes_per_event"`
}

// Report is the outcome of a run.
type Report struct {
	Load
	Figures
	DrainS         float64 `json:"drain_s"`
	AddS           float64 `json:"add_s"`
	RemoveS        float64 `json:"remove_s"`
	RestartS       float64 `json:"restart_s"`
	LateS          float64 `json:"late_s,omitempty"` // in kill-domain, with answers partial or missing later than 5 s after a change
	RecoveryS      float64 `json:"recovery_s"`
	EpochChanges   int     `json:"epoch_changes"`
	OverloadFactor float64 `json:"overload_factor,omitempty"` // what was due during the overload, over the most that was taken in any 10 s

	// In slow-hosts: the reads that nodes refused, even if a retry succeeded, and the least share of a core that a neighbour took.
	ReadsRefused   int64   `json:"reads_refused,omitempty"`
	NeighbourShare float64 `json:"neighbour_share,omitempty"`
	// In stragglers, which has ReadsRefused too: for how long nodes were kept from running, in all.
	StolenS float64 `json:"stolen_s,omitempty"`

	GoodputShare float64        `json:"goodput_share"`
	Trials       []TrialFigures `json:"trials,omitempty"`
	Floods       []FloodFigures `json:"floods,omitempty"`

	SenderCores        float64 `json:"sender_cores"`
	FillPerS           float64 `json:"fill_events_per_s"`
	StateBytesPerEvent float64 `json:"state_bytes_per_event"` // in the window, for one copy

	EventsChecked uint64   `json:"events_checked"`
	CellsChecked  int      `json:"cells_checked"`
	Wrong         int      `json:"wrong"`
	WrongAnswers  []string `json:"wrong_answers,omitempty"`
	Failures      []string `json:"failures,omitempty"`
	Refusals      []string `json:"refusals,omitempty"`

	Gates       []Gate    `json:"gates"`
	ByStep      []Figures `json:"by_step,omitempty"`
	HighestHeld float64   `json:"highest_held_per_s,omitempty"` // the last step before one in which the cluster fell behind
	Series      []Figures `json:"series"`                       // each 10 s
}

// Err returns an error if an answer was wrong, or the run was not completed. A missed gate is not one.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%d wrong answers; the first: %s", r.Wrong, r.WrongAnswers[0])
	case len(r.Failures) > 0:
		return errors.New(r.Failures[0])
	}
	return nil
}

// Merge joins the records of all parts of a run, and recounts every event.
func Merge(records []*Record) (*Report, error) {
	all, err := join(records)
	if err != nil {
		return nil, err
	}
	report := newAnalysis(all).report()
	wrong := all.Violations
	if all.Claims == nil {
		wrong = append(wrong, "the cluster gave no final answers to check")
	} else {
		verdict, err := all.recount()
		if err != nil {
			return nil, err
		}
		report.EventsChecked, report.CellsChecked, wrong = verdict.Events, verdict.CellsChecked, append(wrong, verdict.Wrong...)
	}
	report.Wrong, report.WrongAnswers = len(wrong), wrong[:min(len(wrong), 10)]
	report.Gates = gatesOf(report)
	return report, nil
}

func (r *Record) recount() (recount.Verdict, error) {
	t, err := traffic.New(r.Load.spec(traffic.Time(r.From)))
	if err != nil {
		return recount.Verdict{}, err
	}
	t.Reschedule(r.Schedule)
	return recount.Check(*r.Claims, t.Replay(r.Skipped), event.Millis(r.Load.PingLife.Milliseconds()), r.Load.signals()...), nil
}
