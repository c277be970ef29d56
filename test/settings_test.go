package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// refuses waits for a node to stop with those words.
func (c *cluster) refuses(name string, words ...string) {
	c.t.Helper()
	eventually(c.t, name+" stops", func() error { return unless(!c.Node(name).Running, "it is running") })
	log, err := os.ReadFile(c.Node(name).Log)
	must(c.t, err)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	contains(c.t, lines[len(lines)-1], words...)
}

// follows waits for a node to show the settings of the test below, and to place and price by them.
func (c *cluster) follows(name string) {
	c.t.Helper()
	const place = "882a100d21fffff" // 40.7411, -73.9897 at resolution 8
	url, now := c.Node(name).URL, time.Now().UnixMilli()
	eventually(c.t, name+" is ready", func() error {
		var s struct{ Settings map[string]string }
		if err := get(url+"/v1/status", &s); err != nil {
			return err
		}
		return unless(s.Settings["resolution"] == "8" && s.Settings["price-max"] == "2.0" && s.Settings["shards"] == "2", "its settings are %v", s.Settings)
	})
	var riders []string
	for actor := range 200 {
		riders = append(riders, fmt.Sprintf(`{"time_ms": %d, "lat": 40.7411, "lng": -73.9897, "kind": "RIDE_REQUEST", "actor": %d}`, now, actor))
	}
	eventually(c.t, name+" takes events", func() error {
		return post(url+"/v1/events", fmt.Sprintf(`{"batches": [{"source": "%s-%d", "events": [%s]}]}`, name, now, strings.Join(riders, ",")), new(ack))
	})
	eventually(c.t, "the price is the cluster's highest", func() error {
		var m multiplier
		if err := get(url+"/v1/cells/"+place+"/multiplier", &m); err != nil {
			return err
		}
		if m.Multiplier > 2 {
			c.t.Fatalf("%s gave %v", name, m.Multiplier)
		}
		return unless(m.Multiplier == 2, "it is %v", m.Multiplier)
	})
}

func TestANodeFollowsItsClustersSettingsOrIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--resolution", "8", "--price-max", "2", "--shards", "2", "--ranges", "8")

	c.kill("east-2")
	must(t, c.StartWith("east-2", "--price-max", "5", "--resolution", "9", "--shards", "2", "--ranges", "8", "--zone-home", zone+"=east"))
	c.refuses("east-2", "--price-max is 5.0 in this node's flags but 2.0", "--resolution is 9 in this node's flags but 8")
	must(t, c.StartWith("east-2"))
	c.follows("east-2")

	c.waitUntilHealthy()
	c.kill("east-2")
	c.wipe("east-2")
	must(t, c.StartWith("east-2", "--resolution", "9"))
	c.refuses("east-2", "--resolution is 9 on east-2 but 8 on ")
	must(t, c.StartWith("east-2"))
	c.follows("east-2")

	c.waitUntilHealthy()
	c.kill(c.names(west)...)
	c.wipe(c.names(west)...)
	for _, name := range c.names(west) {
		must(t, c.StartWith(name, "--price-max", "3"))
	}
	for _, name := range c.names(west) {
		c.refuses(name, "--price-max is 3.0 on "+name+" but 2.0 on east-")
	}
	contains(t, c.run("status"), "refused for having other settings: west-", "--price-max is 2.0 on east-", "but 3.0 on west-", "--resolution 8")
	c.each(func(name string) error { return c.StartWith(name) }, c.names(west))
	c.run("region", "rebuild", west)
	c.follows("west-1")
}
