package bench

import (
	"slices"
	"testing"
	"time"
)

func TestAFloodIsJudgedByThePortThatItsReadersUse(t *testing.T) {
	for _, c := range []struct {
		name      string
		readPort  bool
		westAcked uint64  // of 1,000 events in each of two slots; all others are acknowledged
		cores     float64 // of four, that the nodes use
		offered   uint64  // reads in each slot, of 378,750
		partialAt int     // the second in which a read is partial; the flood lasts from 10 to 40
		missed    []string
	}{
		{"read port", true, 950, 2.8, 378_750, 44, nil},
		{"read port, late", true, 940, 2.8, 378_750, 44, []string{"3x_events_late"}},
		{"senders' port", false, 850, 2.8, 378_750, 44, nil},
		{"senders' port, late", false, 840, 2.8, 378_750, 44, []string{"3x_events_late"}},
		{"slow to recover", false, 1000, 2.8, 378_750, 45, []string{"3x_then_reads_partial"}},
		{"idle nodes", false, 1000, 2, 378_750, 44, []string{"3x_not_busy"}},
		{"weak flood", false, 1000, 2.8, 300_000, 44, []string{"3x_not_flooded"}},
	} {
		record := recordOfReads(func(read *endedRead, second, i int) { read.Partial = second == c.partialAt && i == 0 })
		record.Load, record.NodeCores = Load{Scenario: Flood, Scale: 1, Reads: 1, ReadPort: c.readPort, Duration: time.Minute}, 4
		record.Usage[0] = []Usage{{At: record.Schedule.Start}, {At: record.Schedule.End, CPU: 60 * c.cores}}
		record.Trials.List = []Trial{{Of: OfReads, Factor: 3, Before: Slots{0, 2}, During: Slots{2, 8}}}
		record.Trials.Tallies = slices.Repeat([]Tally{{Events: [2]uint64{1000, 1000}, Acked: [2]uint64{1000, 1000}, Reads: c.offered}}, 12)
		record.Trials.Tallies[5].Acked[1], record.Trials.Tallies[6].Acked[1] = c.westAcked, c.westAcked
		if missed := missedGates(newAnalysis(record).report()); !slices.Equal(missed, c.missed) {
			t.Errorf("%s: missed %q, not %q", c.name, missed, c.missed)
		}
	}
}

func TestOnlyPlainReadersUseTheReadPort(t *testing.T) {
	both := [2][]string{{"http://127.0.0.1:7600"}, {"http://127.0.0.1:7601"}}
	for i, c := range []struct {
		Config
		want bool
	}{
		{Config{Load: Load{Via: ViaHTTP}, ReadURLs: both}, true},
		{Config{Load: Load{Via: ViaGo, ReadVia: ViaGRPC}, ReadURLs: both}, true},
		{Config{Load: Load{Via: ViaHTTP, ReadVia: ViaGo}, ReadURLs: both}, false},
		{Config{Load: Load{Via: ViaHTTP}, ReadURLs: both, SendersPort: true}, false},
		{Config{Load: Load{Via: ViaHTTP}}, false},
	} {
		if got := c.usesReadPort(); got != c.want {
			t.Errorf("case %d: got %v", i, got)
		}
	}
}
