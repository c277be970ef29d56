package test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

// warns waits for a running node's log to have those words.
func (c *cluster) warns(name, words string) {
	c.t.Helper()
	eventually(c.t, name+" warns", func() error {
		log, _ := os.ReadFile(c.Node(name).Log)
		return unless(c.Node(name).Running && strings.Contains(string(log), words), "its log ends: %s", log[max(len(log)-500, 0):])
	})
}

func TestProductsAndSettingsChangeWithNoRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--products", "xl", "--history", "5s", "--price-history", "5s", "--ranges", "8")
	began := time.Now().Unix() * 1000
	ride := func(url, product string) error {
		return post(url+"/v1/events", fmt.Sprintf(`{"batches": [{"source": %q, "events": [{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1, "product": %q}]}]}`,
			url+product, began, cells[0], product), new(ack))
	}
	contains(t, fmt.Sprint(ride(c.any(east), "moto")), "400 invalid", `events[0].product: "moto" is not declared`)
	fails(t, "price history must be", "settings", "set", "--price-history", "9999h", "--dir", c.dir)
	contains(t, c.run("settings", "set", "--history", "1h", "--price-history", "72h", "--zone-home", zone+"=west"), "--price-history 72h")

	var both sync.WaitGroup
	for region, product := range map[string]string{east: "moto", west: "bike"} {
		both.Go(func() {
			err := c.steer(region, http.MethodPost, "/v1/products", fmt.Sprintf(`{"name": %q}`, product), new(struct{}))
			for _, node := range c.Nodes() {
				if err == nil {
					err = ride(node.URL, product)
				}
			}
			if err != nil {
				t.Errorf("%s: %v", product, err)
			}
		})
	}
	both.Wait()
	if east, west := c.run("product", "list", "--region", east), c.run("product", "list", "--region", west); east != west {
		t.Fatalf("the regions list\n%s\n%s", east, west)
	}
	c.run("cap", "set", "1.5", "--product", "moto")
	eventually(t, "the zone is at its new home", func() error {
		var m struct {
			Owner string `json:"owner_region"`
		}
		err := get(c.any(east)+"/v1/cells/"+cells[0]+"/multiplier?product=bike", &m)
		return unless(m.Owner == west, "its owner is %q: %v", m.Owner, err)
	})

	c.kill("east-2", "west-2")
	c.wipe("west-2")
	must(t, c.StartWith("east-2", "--products", "bike")) // both lack the founding product
	must(t, c.StartWith("west-2", "--products", "moto", "--history", "1h"))
	c.warns("east-2", "--products is bike in this node's flags but bike,moto,xl in the cluster")
	c.warns("west-2", "--products is moto in this node's flags but bike,moto,xl in the cluster")
	c.waitUntilHealthy()
	c.kill("east-2", "west-2")
	c.wipe("west-2")
	must(t, c.StartWith("east-2", "--products", "xl", "--history", "5s", "--price-history", "5s", "--ranges", "8"))
	must(t, c.StartWith("west-2", "--products", "moto,xl", "--history", "1h"))
	c.warns("east-2", "--products is xl in this node's flags but bike,moto,xl in the cluster")
	c.warns("west-2", "--products is moto,xl in this node's flags but bike,moto,xl in the cluster")
	c.waitUntilHealthy()
	contains(t, c.run("status"), "and not their flags: east-", "and not their flags: west-", "--history is 5s")
	for _, node := range c.Nodes() {
		var got struct {
			Totals struct {
				Requests int `json:"ride_request,string"`
			}
		}
		must(t, get(fmt.Sprint(node.URL, "/v1/cells/", cells[0], "?product=moto&window_end_ms=", began-10_000), &got))
		must(t, unless(got.Totals.Requests == len(c.Nodes()), "%s has %+v", node.Name, got))
		must(t, get(fmt.Sprint(node.URL, "/v1/cells/", cells[0], "/multiplier?product=moto&at_ms=", began-10_000), new(multiplier)))
	}

	c.run("cluster", "cut")
	contains(t, fmt.Sprint(post(c.any(east)+"/v1/products", `{"name": "boat"}`, new(struct{}))), "503 unavailable", "needs both regions")
	contains(t, c.run("product", "add", "moto", "--region", west), "moto")
	c.run("cluster", "heal")
	c.run("product", "add", "van")
	if listed := c.run("product", "list"); strings.Contains(listed, "boat") {
		t.Errorf("a product that was refused in a cut has been added:\n%s", listed)
	}
	contains(t, c.run("compare"), "The regions agree")
}

// declareForALastingClient has a Go client learn a signal and a product. The function that it returns is for after a restore
// has taken both back: it gives their numbers to others, and requires the client's events to be refused.
func (c *cluster) declareForALastingClient() (sendStale func()) {
	t := c.t
	sender := c.dialEast()
	c.run("signal", "add", "eta", "--keep", "count")
	c.run("product", "add", "moto")
	eta, err := sender.Signal("eta")
	must(t, err)
	moto, err := sender.Product("moto")
	must(t, err)
	cell, err := client.ParseCell("892a1000003ffff")
	must(t, err)
	return func() {
		c.run("signal", "add", "rain", "--keep", "count")
		c.run("product", "add", "boat")
		for i, e := range []client.Event{{Cell: cell, Kind: client.RideRequest}, {Cell: cell, Kind: eta}, {Cell: cell.For(moto), Kind: client.RideRequest}} {
			e.Time = client.Millis(time.Now().UnixMilli())
			_, err := sender.Send(c.patiently(), client.Batch{Source: "lasting", FirstSeq: uint64(i), Events: []client.Event{e}})
			if i == 0 {
				must(t, err)
			} else {
				contains(t, fmt.Sprint(err), "another number for it")
			}
		}
		_, err := sender.Signal("rain")
		must(t, unless(client.ReasonOf(err) == client.Conflict, "looking up a name that has taken a known number gives %v", err))
	}
}
