package test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// The tests in this file show bugs that are still open: see journal/bugs/README.md.

// totalsSoFar returns a cell's totals in the east, with all that has been acknowledged so far.
func (c *cluster) totalsSoFar(cell string) counts {
	var got reading
	now := time.Now().UnixMilli()
	eventually(c.t, "the watermark has passed", func() error {
		if err := get(fmt.Sprintf("%s/v1/cells/%s?min_watermark_ms=%d", c.any(east), cell, now), &got); err != nil {
			return err
		}
		return unless(got.WatermarkMs >= now, "it is at %d", got.WatermarkMs)
	})
	return got.Totals
}

// gather sends the east an event of one kind for each of so many new people.
func (c *cluster) gather(cell, kind string, people int) {
	c.send(new(ledger), east, gathering(cell, kind, people))
}

func gathering(cell, kind string, people int) batch {
	b := randomBatch(people, cell)
	for i := range b.Events {
		b.Events[i] = event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: kind, Actor: seeded.Rand.Uint64()}
	}
	return b
}

// plainPipeline runs the test in parallel with others, on a broker and a cluster of its own.
func plainPipeline(t *testing.T, nodeFlags ...string) *pipeline {
	long(t)
	t.Parallel()
	p := &pipeline{broker: startBroker(t), ledger: new(ledger)}
	p.cluster, p.producer = startCluster(t, nodeFlags...), p.broker.client()
	return p
}

// priceTable returns a function that gives each cell's latest record in a sink's topic, as compaction would.
func (p *pipeline) priceTable(topic string) func() map[string]multiplier {
	records := p.broker.follow(topic)
	return func() map[string]multiplier {
		table := map[string]multiplier{}
		for _, r := range records() {
			var m multiplier
			must(p.t, json.Unmarshal(r.Value, &m))
			table[string(r.Key)] = m
		}
		return table
	}
}
