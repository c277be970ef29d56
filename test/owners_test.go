package test

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"
)

const lease = 2 * time.Second

// withTides starts a cluster whose prices move while they are read.
func withTides(t *testing.T, senders ...string) (*cluster, *history) {
	c := newCluster(t)
	c.startLoad(new(ledger), tides, senders...)
	h := c.startReaders()
	h.await(west, pricedCells[0], "the price rises", func(m multiplier) bool { return m.Multiplier > 1 })
	return c, h
}

func TestFrozenOwnersNeverPublishAgain(t *testing.T) {
	c, h := withTides(t, east, west)
	for _, cell := range pricedCells[:4] {
		old := h.await(east, cell, "the cell has an owner", func(multiplier) bool { return true })
		must(t, c.Stop(old.OwnerNode))
		time.Sleep(3 * lease)
		h.await(west, cell, "the epoch changes", func(m multiplier) bool { return m.Epoch > old.Epoch && m.OwnerNode != old.OwnerNode })

		// Reads that begin now wait in the frozen node's sockets, and are the first thing it sees.
		for range 10 {
			h.readers.Go(func() { h.read(c.Node(old.OwnerNode).URL, cell) })
		}
		time.Sleep(200 * time.Millisecond)
		must(t, c.Continue(old.OwnerNode))
		c.waitUntilHealthy()
	}
	h.check()
}

func TestInACutOnlyTheOwnerPrices(t *testing.T) {
	c, h := withTides(t, east, west)
	c.Cut()
	c.waitUntilCutShows()
	cell := pricedCells[0]
	cut := h.await(east, cell, "east's price is partial", func(m multiplier) bool { return m.Partial })
	h.await(east, cell, "east goes on publishing", func(m multiplier) bool { return m.compare(cut) > 0 && m.Multiplier != cut.Multiplier })
	for _, url := range c.URLs(west) {
		_, err := h.read(url, cell)
		if r := refusalIn(err); r.Status != http.StatusServiceUnavailable || r.Reason != "not_owner" {
			t.Fatalf("west answered %v; want 503 not_owner", err)
		}
	}
	c.Heal()
	h.await(west, cell, "the price is whole again", func(m multiplier) bool { return !m.Partial })
	h.check()
}

func TestZoneMoveSurvivesCutsAndCrashes(t *testing.T) {
	long(t)
	c, h := withTides(t, east, west)
	move := func(to string, meanwhile func()) {
		t.Helper()
		done := make(chan outcome, 1)
		go func() {
			done <- execute("", "zone", "move", zone, "--to", to, "--dir", c.dir, "--timeout", patience.String())
		}()
		meanwhile()
		if o := <-done; o.err != nil {
			t.Fatalf("zone move --to %s\n%s", to, o)
		}
		h.awaitOwner(to, regions...)
		c.waitUntilHealthy()
	}

	move(west, func() {})
	move(west, func() {}) // again, which changes nothing

	// The old owner lets go, but the new one can't hear of it, and then the old one's whole region crashes.
	move(east, func() {
		eventually(t, "east has recorded the move", func() error { // an expired order for the opposite then conflicts with it
			err := post(c.any(east)+"/v1/zones:move", map[string]any{"zone": zone, "given_ms": 1, "expires_ms": 1}, new(any))
			return unless(refusalIn(err).Reason == "conflict", "it answers %v", err)
		})
		must(t, c.CutFrom(west))
		eventually(t, "west has stopped pricing", func() error {
			_, err := h.read(c.any(west), pricedCells[0])
			return unless(err != nil, "it still answers")
		})
		c.kill(c.names(west)...)
		c.start(c.names(west)...)
		c.Heal()
	})

	// The new owner starts, but the old one can't hear of it, and a node of each crashes.
	move(west, func() {}) // there and back, since only a move shows that both regions' prices are steady again
	move(east, func() {})
	must(t, c.CutFrom(west))
	move(west, func() {
		time.Sleep(2 * lease)
		c.kill("east-1", "west-1")
		time.Sleep(lease)
		c.Heal()
		c.start("east-1", "west-1")
	})
	h.check()
}

// The term is years ahead of the clocks, as after a takeover by a region whose clocks were wrong.
func TestATakeoverGoesBeyondTheTermThatItIsGiven(t *testing.T) {
	const after = 3_000_000_001
	c, h := withTides(t, west)
	c.kill(c.names(east)...)
	if err := post(c.any(west)+"/v1/region:takeover", map[string]any{"after_term": math.MaxUint32}, new(any)); refusalIn(err).Reason != "invalid" {
		t.Fatalf("a term that leaves no room got %v", err)
	}
	words := strings.Fields(c.run("region", "takeover", "--by", west, "--after", strconv.Itoa(after), "--yes"))
	term, err := strconv.ParseUint(words[len(words)-1], 10, 32)
	if err != nil || term <= after {
		t.Fatalf("the takeover printed %q", words)
	}
	for _, cell := range pricedCells {
		h.await(west, cell, "the epoch has the term that was printed", func(m multiplier) bool { return uint64(m.Epoch)>>32 == term })
	}
	var again struct{ Term uint64 }
	if err := post(c.any(west)+"/v1/region:takeover", map[string]any{"after_term": term + 100, "guard": guardAt(c.any(west))}, &again); err != nil || again.Term <= term+100 {
		t.Fatalf("a takeover after %d got the term %d: %v", term+100, again.Term, err)
	}
	c.start(c.names(east)...)
	h.awaitOwner(west, regions...)
	h.check()
}

func TestSurvivorTakesOverADeadRegion(t *testing.T) {
	long(t)
	c, h := withTides(t, west)
	c.kill(c.names(east)...)
	fails(t, "on your word that east is dead", "region", "takeover", "--by", west, "--dir", c.dir)
	if m, err := h.read(c.any(west), pricedCells[0]); err == nil {
		t.Fatalf("west priced east's cell without a confirmed takeover: %+v", m)
	}
	if o := execute("yes\n", "region", "takeover", "--by", west, "--dir", c.dir); o.err != nil {
		t.Fatal(o)
	}
	h.awaitOwner(west, west)

	// East comes back behind a cut. It can't know of the takeover, so it must keep quiet.
	c.Cut()
	c.start(c.names(east)...)
	c.send(new(ledger), east, tides())
	time.Sleep(3 * lease)
	c.Heal()
	h.awaitOwner(west, regions...)

	c.run("zone", "move", east, "--to", east)
	h.awaitOwner(east, regions...)
	h.check()
}

func TestRestartedRegionPricesAloneOnlyOnAnOperatorsWord(t *testing.T) {
	long(t)
	c, h := withTides(t, west)
	c.Cut()
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	c.send(new(ledger), east, tides())
	h.wantNoPrice(c, east)
	contains(t, c.run("status", "--region", east), "resume")
	c.run("region", "resume", east, "--yes")
	h.awaitOwner(east, east)
	h.check()
}
