package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/client"
)

func spreadTag(shards int) string { return fmt.Sprintf("~%dshards-q7xk2vn9plw4", shards) }

// addShards returns a client that has heard that the cluster has so many.
func (c *cluster) addShards(total int) *client.Client {
	c.t.Helper()
	sender := c.dialEast()
	c.run("settings", "set", "--total-shards", fmt.Sprint(total))
	eventually(c.t, "a client hears of the added logs", func() error {
		return unless(sender.Spread("a") == "a"+spreadTag(total), "it would name a source %q", sender.Spread("a"))
	})
	return sender
}

// spreadCopies returns a batch under enough new sources for every log to get some.
func spreadCopies(sender *client.Client, b batch) (copies []batch) {
	for i := range 100 {
		copies = append(copies, batch{sender.Spread(fmt.Sprint(b.Source, i)), b.FirstSeq, b.Events})
	}
	return copies
}

func TestLogShardsAreAddedUnderLoad(t *testing.T) {
	t.Parallel()
	c, l := startCluster(t, "--shards", "2", "--ranges", "8"), new(ledger)
	before := randomBatch(300, cells...)
	before.Source = "x#shards=8~4shards" // which is no tag
	c.send(l, east, before)
	early := fmt.Sprintf(`{"batches": [{"source": "a%s", "events": [{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1}]}]}`, spreadTag(4), before.Events[0].TimeMs, cells[0])
	contains(t, fmt.Sprint(post(c.any(east)+"/v1/events", early, new(ack))), "400 invalid", "the cluster has 2")
	lasting := c.dialEast()
	producer := lasting.NewProducer(client.ProducerConfig{})
	kept := producer.Source()

	load := c.startLoad(l, everyday, regions...)
	sender := c.addShards(4)
	fails(t, "can only rise", "settings", "set", "--total-shards", "3", "--dir", c.dir)
	eventually(t, "a running client's new producers spread their events", func() error {
		source := lasting.NewProducer(client.ProducerConfig{}).Source()
		return unless(strings.HasSuffix(source, spreadTag(4)) && lasting.Shards() == 2, "a source is %q", source)
	})
	ride := shiftedRide(cells[0], 1, 0)
	for duplicates, p := range []*client.Producer{producer, lasting.NewProducer(client.ProducerConfig{Source: kept})} {
		receipt, err := p.Produce(t.Context(), ride)
		must(t, err)
		got, err := receipt.Wait(t.Context())
		must(t, unless(err == nil && int(got.Duplicates) == duplicates, "a producer's event, or its replay under the producer's name, got %+v, %v", got, err))
		l.record(ack{CommitMs: int64(got.Commit)}, batch{kept, 0, []event{{TimeMs: int64(ride.Time), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: 1}}})
	}

	c.Cut()
	spread := spreadCopies(sender, randomBatch(3, cells...))
	for _, region := range regions {
		c.send(l, region, spread...)
		c.resend(region, before)
	}
	c.Heal()
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	load.flows()
	load.stop()
	for _, b := range spread[:8] {
		c.resend(east, b)
	}
	c.waitUntilHealthy()
	c.verify(l)

	type log struct {
		Accepted int `json:"events_accepted,string"`
	}
	var got struct{ Shards []log }
	must(t, get(c.any(west)+"/v1/status", &got))
	must(t, unless(len(got.Shards) == 4 && !slices.Contains(got.Shards, log{}), "the logs have accepted %v", got.Shards))
}

func TestAnEarlierReleasesClusterIsGivenMoreShards(t *testing.T) {
	long(t)
	t.Parallel()
	for _, name := range []string{"1-cut", "3-rebuilt"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := unpack(t, name)
			u.setClocksBack()
			u.startAll()
			sender := u.addShards(u.dialEast().Shards() + 1)
			b := randomBatch(3, cells[2:]...)
			for i := range b.Events {
				b.Events[i].TimeMs += u.offset.Milliseconds()
			}
			for _, region := range regions {
				u.send(&u.sent, region, spreadCopies(sender, b)...)
				for _, old := range u.oldBatches() {
					u.resend(region, old.slice(0, min(len(old.Events), 1000)))
				}
			}
			u.checkCounts(0, u.StoppedMs/1000*1000)
		})
	}
}
