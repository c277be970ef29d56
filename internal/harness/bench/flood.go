package bench

import (
	"context"
	"fmt"
	"math"
)

// The flood scenario's targets, which hold up to mostGatedFlood times the reads.
const (
	mostGatedFlood = 10
	// The least share of events that must be acknowledged within giveUpAfter.
	leastAckedByReadPort, leastAckedOtherwise = 0.95, 0.85
	// leastBusy is the least that passes for nodes that were 70% busy.
	leastBusy = 0.65
)

// floodingClients is how many Go clients share a region's flood. Fewer would gather it into too few calls.
const floodingClients = 24

// FloodFigures is the outcome of one flood of reads. Rates are a second, over both regions.
type FloodFigures struct {
	Factor     float64 `json:"factor"`
	BusyBefore float64 `json:"busy_before"` // the share of their cores that the nodes used; 0 if their cores aren't known
	Offered    float64 `json:"offered_per_s"`
	Answered   float64 `json:"answered_per_s"`

	AckedShare   float64 `json:"acked_share"` // of the events that were due, in the worst 10 s and the worse region
	AckP99       float64 `json:"ack_p99_ms"`
	MaxWatermark float64 `json:"max_watermark_age_ms"`
	SenderLagP99 float64 `json:"sender_lag_p99_ms"` // which every other time includes

	// From 5 s after the flood.
	ThenAnswered     int64   `json:"then_reads_answered"`
	ThenFailed       int64   `json:"then_reads_failed"`
	ThenPartial      int64   `json:"then_reads_partial"`
	ThenMaxWatermark float64 `json:"then_max_watermark_age_ms"`
}

// playFlood multiplies the run's own reads by each factor in turn, and leaves its events as they are.
func (r *run) playFlood(ctx context.Context) error {
	defer collectLessOften()()
	for _, factor := range r.Excess.Factors {
		trial := Trial{Of: OfReads, Factor: factor}
		trial.Before = r.offer(ctx, ownPace, int(worstOf/slotLength))
		trial.During = r.offer(ctx, pace{events: 1, reads: factor}, int(r.FaultFor/slotLength))
		r.offer(ctx, ownPace, recoverySlots)
		r.note(func(record *Record) { record.Trials.List = append(record.Trials.List, trial) })
	}
	return nil
}

func (a *analysis) reportFloods(r *Report) {
	for _, trial := range a.Trials.List {
		during, then := a.figuresIn(trial.During), a.figuresIn(trial.afterwards())
		sum, seconds := a.Trials.sum(trial.During), trial.During.seconds()
		r.Floods = append(r.Floods, FloodFigures{
			Factor: trial.Factor, BusyBefore: ratio(a.figuresIn(trial.Before).ServerCores, float64(a.NodeCores)),
			Offered: math.Round(ratio(float64(sum.Reads), seconds)), Answered: math.Round(ratio(float64(sum.Answered), seconds)),
			AckedShare: a.leastAcked(trial.During), AckP99: during.AckP99, MaxWatermark: max(during.MaxWatermark, during.MaxPriceAge), SenderLagP99: during.SenderLagP99,
			ThenAnswered: then.ReadsDue - then.ReadsFailed, ThenFailed: then.ReadsFailed, ThenPartial: then.ReadsPartial, ThenMaxWatermark: max(then.MaxWatermark, then.MaxPriceAge),
		})
	}
}

// leastAcked returns the least share of a region's events that were acknowledged in time, in any 10 s.
func (a *analysis) leastAcked(during Slots) float64 {
	least := 1.0
	for from := max(during.From, 0); from+2 <= min(during.To, len(a.Slots)); from++ {
		t := a.Trials.sum(Slots{from, from + 2})
		for region, due := range t.Events {
			least = min(least, ratio(float64(t.Acked[region]), float64(due)))
		}
	}
	return least
}

func floodGates(r *Report) (gates []Gate) {
	least := leastAckedOtherwise
	if r.ReadPort {
		least = leastAckedByReadPort
	}
	for _, f := range r.Floods {
		if f.Factor > mostGatedFlood {
			continue
		}
		own := []Gate{happened("not_busy", f.BusyBefore >= leastBusy), happened("not_flooded", f.Offered >= heldShare*heldShare*f.Factor*r.readRate()),
			lost("events_late", f.AckedShare, least), happened("then_nothing_answered", f.ThenAnswered > 0),
			under("then_reads_partial", float64(f.ThenPartial), 1), under("then_max_watermark_age_ms", f.ThenMaxWatermark, partialAfterMs)}
		if f.BusyBefore == 0 {
			own = own[1:]
		}
		for _, g := range own {
			g.Name = fmt.Sprintf("%gx_%s", f.Factor, g.Name)
			gates = append(gates, g)
		}
	}
	return gates
}
