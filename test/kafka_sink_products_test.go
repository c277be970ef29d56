package test

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestTheSinkFollowsProductsThroughARestore(t *testing.T) {
	long(t)
	t.Parallel()
	c := startCluster(t, "--ranges", "8")
	b, _ := fakeBroker(t)
	b.create(1, "prices")
	daemon(t, binary, "kafka", "sink", "prices", "--brokers", b.address, "--dir", c.dir, "--region", east)
	records := b.follow("prices")
	awaitPrice := func(key string, surging bool) {
		t.Helper()
		eventually(t, "the topic has the price of "+key, func() error {
			var last multiplier
			for _, record := range records() {
				if string(record.Key) == key {
					must(t, json.Unmarshal(record.Value, &last))
				}
			}
			return unless(last.Multiplier > 1 == surging, "it has %+v", last)
		})
	}
	surge := func(cell, product string) {
		riders := gathering(cell, "RIDE_REQUEST", 100)
		for i := range riders.Events {
			riders.Events[i].Product = product
		}
		c.send(new(ledger), east, riders)
	}
	c.waitUntilHealthy()
	var restores []func()
	for _, name := range c.names(east) {
		restores = append(restores, c.backUp(name))
	}
	c.run("product", "add", "xl")
	surge(cells[0], "")
	surge(cells[0], "xl")
	awaitPrice(cells[0], true)
	awaitPrice(cells[0]+"/xl", true)

	all := slices.Concat(c.names(east), c.names(west))
	c.kill(all...)
	c.wipe(all...)
	for _, restore := range restores {
		restore()
	}
	c.start(all...)
	c.run("region", "rebuild", west)
	c.waitUntilHealthy()
	awaitPrice(cells[0], false)
	awaitPrice(cells[0]+"/xl", false)

	// This one takes the lost product's number, so the sink can't look it up, as when its nodes are slow.
	c.run("product", "add", "pool")
	surge(cells[1], "pool")
	awaitPrice(cells[1]+"/pool", true)
}
