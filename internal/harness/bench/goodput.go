package bench

import (
	"math"
	"slices"
)

// The overload scenario's targets, which hold up to gatedFactor times the capacity.
const gatedFactor, leastGoodput, leastAnswered = 3, 0.85, 0.7

// TrialFigures is the outcome of one excess. Rates are a second, over both regions.
type TrialFigures struct {
	Of        string  `json:"of"`
	Factor    float64 `json:"factor"`
	Capacity  float64 `json:"capacity_per_s"` // reads or events served just before
	HeldShare float64 `json:"held_share"`     // of what was offered then. A low one flatters the other shares
	Offered   float64 `json:"offered_per_s"`
	Served    float64 `json:"served_per_s"` // in the worst 10 s

	GoodputShare float64 `json:"goodput_share"` // of the worse region
	CellsShare   float64 `json:"cells_share"`   // cells answered, over those just before
	AckP99       float64 `json:"ack_p99_ms"`
	MaxWatermark float64 `json:"max_watermark_age_ms"`
	SenderLagP99 float64 `json:"sender_lag_p99_ms"` // which every other time includes
	Afterwards   []Gate  `json:"afterwards"`        // the steady targets, from 5 s after the excess
}

func (a *analysis) reportTrials(r *Report) {
	for _, trial := range a.Trials.List {
		f := a.trialFigures(trial)
		if len(r.Trials) == 0 || f.Factor >= 1 && f.GoodputShare < r.GoodputShare {
			r.GoodputShare = f.GoodputShare
		}
		r.Trials = append(r.Trials, f)
	}
}

func (a *analysis) trialFigures(trial Trial) TrialFigures {
	served, offered := Tally.acked, func(t Tally) float64 { return float64(t.Events[0] + t.Events[1]) }
	if trial.Of == OfReads {
		served, offered = func(t Tally) float64 { return float64(t.Answered) }, func(t Tally) float64 { return float64(t.Reads) }
	}
	rate := func(of func(Tally) float64, s Slots) float64 {
		return math.Round(ratio(of(a.Trials.sum(s)), s.seconds()))
	}
	worst := func(of func(Tally) float64) float64 {
		least := rate(of, trial.During)
		for from := trial.During.From; from+2 <= min(trial.During.To, len(a.Slots)); from++ {
			least = min(least, rate(of, Slots{from, from + 2}))
		}
		return least
	}
	share := func(of func(Tally) float64) float64 { return ratio(worst(of), rate(of, trial.Before)) }
	during := a.figuresIn(trial.During)
	return TrialFigures{Of: trial.Of, Factor: trial.Factor, Capacity: rate(served, trial.Before), HeldShare: ratio(rate(served, trial.Before), rate(offered, trial.Before)),
		Offered: rate(offered, trial.During), Served: worst(served),
		GoodputShare: min(share(func(t Tally) float64 { return float64(t.Acked[0]) }), share(func(t Tally) float64 { return float64(t.Acked[1]) })),
		CellsShare:   share(func(t Tally) float64 { return float64(t.Cells) }),
		SenderLagP99: during.SenderLagP99, AckP99: during.AckP99, MaxWatermark: max(during.MaxWatermark, during.MaxPriceAge),
		Afterwards: steadyGates(a.figuresIn(trial.afterwards()))}
}

// figuresIn is figures for slots that may reach beyond the run.
func (a *analysis) figuresIn(s Slots) Figures {
	within := func(slot int) int { return min(max(slot, 0), len(a.Slots)) }
	return a.figures(within(s.From), within(s.To))
}

// lost states a share as what is lost, since a Gate's value must stay under its limit.
func lost(name string, kept, least float64) Gate {
	return Gate{name, ratio(max(1-kept, 0), 1), ratio(1-least, 1), kept >= least}
}

func trialGates(r *Report) (gates []Gate) {
	for _, t := range r.Trials {
		if t.Factor != gatedFactor {
			continue
		}
		own := []Gate{happened("capacity_not_held", t.HeldShare >= heldShare*heldShare),
			happened("not_overloaded", t.Offered >= heldShare*heldShare*gatedFactor*t.Capacity), lost("goodput_lost", t.GoodputShare, leastGoodput)}
		if t.Of == OfReads {
			own = append(own, lost("answers_lost", ratio(t.Served, t.Capacity), leastAnswered),
				under("ack_p99_ms", t.AckP99, 100), under("max_watermark_age_ms", t.MaxWatermark, partialAfterMs))
		}
		for _, g := range t.Afterwards {
			g.Name = "then_" + g.Name
			own = append(own, g)
		}
		for i := range own {
			own[i].Name = t.Of + "_" + own[i].Name
		}
		gates = slices.Concat(gates, own)
	}
	return gates
}
