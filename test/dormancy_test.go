package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// cutPower crashes nodes of a faulty cluster, and has their machines boot afresh.
func (c *cluster) cutPower(names ...string) {
	c.t.Helper()
	c.kill(names...)
	c.each(func(name string) error { return faults.Control(c.Node(name).FaultsFile).Reboot() }, names)
}

// wantDormant waits until every log of a region is dormant for one of those reasons, and then wants its running nodes to refuse events.
func (c *cluster) wantDormant(region string, awaited ...string) {
	c.t.Helper()
	c.waitForStatus(region, region+" is dormant", func(s status) bool {
		return s.Dormant && s.Verdict == "unavailable" &&
			!slices.ContainsFunc(s.Shards, func(shard shardStatus) bool { return !slices.Contains(awaited, shard.Dormant) })
	})
	for _, n := range c.Nodes() {
		if n.Region != region || !n.Running {
			continue
		}
		if a, err := postEvents(n.URL, everyday()); refusalIn(err).Status != http.StatusServiceUnavailable {
			c.t.Fatalf("%s is dormant, and answered %+v, %v", n.Name, a, err)
		}
	}
}

// wantNoPrice is for a region that must not publish.
func (h *history) wantNoPrice(c *cluster, region string) {
	c.t.Helper()
	for end := time.Now().Add(3 * lease); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if m, err := h.read(c.any(region), pricedCells[0]); err == nil {
			c.t.Fatalf("%s priced without having heard from its twin: %+v", region, m)
		}
	}
}

// withRecordedTides is withTides on a faulty cluster, with a ledger of what the load had acknowledged.
func withRecordedTides(t *testing.T, witness bool, senders ...string) (*cluster, *ledger, *load, *history) {
	t.Parallel()
	c, l := &cluster{t: t, dir: clusterDir(t), faults: true, witness: witness}, new(ledger)
	c.launch("--zone-home", zone+"=east")
	load, h := c.startLoad(l, tides, senders...), c.startReaders()
	h.await(west, pricedCells[0], "the price rises", func(m multiplier) bool { return m.Multiplier > 1 })
	return c, l, load, h
}

func TestPowerCutsAndRestartsWithTheLinkUpNeedNoOperator(t *testing.T) {
	c, l, load, h := withRecordedTides(t, false, east, west)
	both := slices.Concat(c.names(east), c.names(west))
	stop := func(names ...string) { c.each(c.Terminate, names) }
	for _, outage := range []struct {
		begin func(...string)
		nodes []string
	}{{c.cutPower, c.names(east)}, {c.cutPower, both}, {stop, both}} {
		outage.begin(outage.nodes...)
		c.start(outage.nodes...)
		c.send(l, east, tides())
		c.send(l, west, tides())
		h.awaitOwner(east, regions...)
		c.waitUntilHealthy()
	}
	load.stop()
	c.verify(l)
	h.check()
}

func TestAPowerCutInACutWaitsForTheTwinOrAnOperator(t *testing.T) {
	c, l, load, h := withRecordedTides(t, false, east, west)
	c.Cut()
	c.send(l, east, everyday()) // which only east's disks hold
	c.cutPower(c.names(east)...)
	c.start(c.names(east)...)
	c.wantDormant(east, "twin")
	c.waitUntilCutShows()
	c.waitForMetric(east, `twinsurge_shard_dormant\{.*\} 1`)
	fails(t, "restarted", "cap", "set", "1.5", "--reason", "storm", "--region", east, "--timeout", "5s", "--dir", c.dir)
	h.wantNoPrice(c, east)
	contains(t, c.run("status", "--region", east), "dormant", "twinsurge region resume east")

	c.run("region", "resume", east, "--yes")
	a := c.send(l, east, everyday())
	h.awaitOwner(east, east)
	ownWatermarkMoves := func() error {
		var got reading
		if err := get(c.any(east)+"/v1/cells/"+cells[0], &got); err != nil {
			return err
		}
		return unless(got.Watermarks.East >= a.CommitMs, "it is at %d", got.Watermarks.East)
	}
	if ownWatermarkMoves() == nil {
		t.Error("east's watermark vouches for disks that may be old")
	}
	c.run("region", "resume", east, "--latest-disks", "--yes")
	eventually(t, "east's watermark moves", ownWatermarkMoves)

	c.Heal()
	load.stop()
	c.verify(l)
	c.waitUntilHealthy()
	h.check()
}

// Neither region hears of the other's takeover, and the witness decides nothing.
func TestRegionsThatDieInTurnTakeOverInOrder(t *testing.T) {
	long(t)
	c, l, load, h := withRecordedTides(t, true, east)
	load.stop()
	c.cutPower(slices.Concat(c.names(east), c.names(west))...)
	after := "0"
	for _, survivor := range []string{east, west} {
		c.start(c.names(survivor)...)
		c.wantDormant(survivor, "twin")
		h.wantNoPrice(c, survivor)
		fails(t, "give --after", "region", "takeover", "--by", survivor, "--yes", "--dir", c.dir)
		fails(t, "add --witness-stopped", "region", "takeover", "--by", survivor, "--after", after, "--yes", "--dir", c.dir)
		c.kill("witness")
		words := strings.Fields(c.run("region", "takeover", "--by", survivor, "--after", after, "--witness-stopped", "--yes"))
		c.start("witness")
		after = words[len(words)-1]
		c.send(l, survivor, tides())
		h.awaitOwner(survivor, survivor)
		c.cutPower(c.names(survivor)...)
	}
	c.start(slices.Concat(c.names(east), c.names(west))...)
	h.awaitOwner(west, regions...)
	c.verify(l)
	h.check()
}

func TestAWitnessedDeathNeedsNoOperator(t *testing.T) {
	long(t)
	c, l, load, h := withRecordedTides(t, true, east, west)
	c.waitUntilHealthy()
	for range 2 { // the second time, of a life that the twin has admitted
		c.cutPower(c.names(east)...)
		h.awaitOwner(west, west)
		c.start(c.names(east)...)
		h.awaitOwner(east, regions...)
		c.waitUntilHealthy()
	}
	load.stop()
	c.verify(l)
	h.check()
}
