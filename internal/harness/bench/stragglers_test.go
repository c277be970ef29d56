package bench

import (
	"slices"
	"testing"
	"time"
)

func TestStragglersAreSlowedAsOftenAsRealHosts(t *testing.T) {
	const nodes = 96
	load := Load{Seed: 3, Duration: 10 * time.Minute, StopEvery: 4 * time.Minute}
	var seconds, slowed, halved, stops float64
	for node := range nodes {
		spells := load.spellsOf(node)
		if !slices.Equal(spells, load.spellsOf(node)) {
			t.Fatal("one seed gave two sets of spells")
		}
		slowing := slices.DeleteFunc(slices.Clone(spells), func(s spell) bool { return s.taken == 1 })
		stops += float64(len(spells) - len(slowing))
		for at := time.Second / 2; at < load.Duration; at += time.Second {
			pause := pauseAt(slowing, at)
			if seconds++; pause >= turnLength/3 {
				slowed++
			}
			if pause >= turnLength {
				halved++
			}
		}
	}
	if slowed/seconds < 0.075 || slowed/seconds > 0.095 || halved/seconds < 0.017 || halved/seconds > 0.027 || stops < 200 || stops > 280 {
		t.Errorf("nodes lost a quarter in %.3f of the seconds and half in %.3f, and were stopped %v times", slowed/seconds, halved/seconds, stops)
	}
}

func TestAStopOutlastsASlowSpell(t *testing.T) {
	spells := []spell{{0, time.Minute, 0.5}, {time.Second, 3 * time.Second, 1}}
	if got := pauseAt(spells, 2*time.Second); got != time.Second {
		t.Errorf("the pause is %v", got)
	}
}
