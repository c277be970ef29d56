package budget

import "testing"

func TestAnEscrowKeepsRoomOnlyForGrowthThatIsYetToBeMerged(t *testing.T) {
	type measure struct{ own, twins, kept int64 }
	for name, measures := range map[string][]measure{
		"a steady load":            {{300, 200, 0}, {300, 0, 0}, {300, 300, 0}},
		"a failover":               {{400, 200, 0}, {600, 0, 0}},
		"a flood, and its merge":   {{400, 300, 100}, {450, 300, 150}, {450, 400, 50}, {450, 450, 0}},
		"a failover that outgrows": {{600, 0, 0}, {700, 0, 100}, {650, 0, 50}},
	} {
		var e Escrow
		e.Kept(600, 300, true)
		for _, m := range measures {
			if kept := e.Kept(m.own+m.twins, m.twins, false); kept != m.kept {
				t.Errorf("%s: at %+v it keeps %d", name, m, kept)
			}
		}
		if kept := e.Kept(900, 100, true); kept != 0 {
			t.Errorf("%s: once level it keeps %d", name, kept)
		}
	}
}
