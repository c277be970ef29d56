package test

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/client"
)

// hail sends so many riders' requests for a product.
func (c *cluster) hail(region, cell, product string, riders uint64) (a ack) {
	c.t.Helper()
	b := batch{Source: "hail-" + cell + product}
	for actor := range riders {
		b.Events = append(b.Events, event{TimeMs: time.Now().UnixMilli(), Cell: cell, Product: product, Kind: "RIDE_REQUEST", Actor: actor})
	}
	eventually(c.t, "the riders are in", func() (err error) { a, err = postEvents(c.any(region), b); return err })
	return a
}

// pricesReach waits for the default product's, pool's and xl's, as the other region gives them.
func (c *cluster) pricesReach(cell string, want ...float64) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint("the prices are ", want), func() error {
		var got struct{ Multipliers []multiplier }
		err := post(c.any(west)+"/v1/multipliers:read", map[string][]string{"cells": {cell, cell, cell}, "products": {"", "pool", "xl"}}, &got)
		return cmp.Or(err, unless(slices.EqualFunc(got.Multipliers, want, func(m multiplier, value float64) bool { return m.Multiplier == value }), "got %+v", got))
	})
}

func TestEachProductHasItsOwnWindowsAndMultiplier(t *testing.T) {
	t.Parallel()
	c, cell := startCluster(t, "--products", "xl,pool"), cells[0]
	_, watched := background(t, "watch", cell, "--product", "xl", "--json", "--dir", c.dir)
	c.hail(east, cell, "", 3)
	c.hail(west, cell, "pool", 6)
	c.pricesReach(cell, 1.6, 2.2, 1)
	c.hail(east, cell, "xl", 20)
	c.pricesReach(cell, 1.6, 2.2, 5)
	for line := range strings.Lines(readUntil(t, watched, `"multiplier":5`)) {
		contains(t, line, `"product":"xl"`)
	}

	t.Run("an undeclared one is invalid", func(t *testing.T) {
		lux := fmt.Sprintf(`{"batches": [{"source": "a", "events": [{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1, "product": "lux"}]}]}`, time.Now().UnixMilli(), cell)
		for _, request := range [][4]string{
			{"POST", "/v1/events", lux, "batches[0].events[0].product"},
			{"GET", "/v1/cells/" + cell + "?product=lux"}, {"GET", "/v1/multipliers:watch?product=lux"},
			{"GET", "/v1/cells/" + cell + "/multiplier?product=lux"}, {"GET", "/v1/cells/" + cell + "/multipliers?product=lux"},
			{"POST", "/v1/cells:read", `{"cells": ["` + cell + `"], "product": "lux"}`},
			{"POST", "/v1/multipliers:read", `{"cells": ["` + cell + `"], "products": ["lux"]}`, "products[0]"},
			{"POST", "/v1/caps", `{"max": 1, "product": "lux"}`}, {"PUT", "/v1/policy", `{"rules": [{"product": "lux"}]}`, "rules[0].product"},
		} {
			contains(t, fmt.Sprint(c.steer(west, request[0], request[1], request[2], new(any))), "400 invalid", request[3], `"lux" is not declared`, "pool, xl")
		}
		contains(t, fmt.Sprint(get(c.any(east)+"/v1/cells/892a100d201ffff", new(any))), "400 invalid") // as pool is stored
	})

	t.Run("an identity with another product is other content", func(t *testing.T) {
		b := batch{Source: "reused", Events: []event{{TimeMs: time.Now().UnixMilli(), Cell: cells[1], Product: "pool", Kind: "DRIVER_BUSY"}}}
		eventually(t, "it is stored", func() error { _, err := postEvents(c.any(east), b); return err })
		b.Events[0].Product = "xl"
		_, err := postEvents(c.any(east), b)
		contains(t, fmt.Sprint(err), "409 identity_reused")
	})

	c.run("policy", "set", "--max", "4")
	c.run("policy", "set", "--product", "pool", "--max", "2")
	c.pricesReach(cell, 1.6, 2, 4)
	contains(t, c.run("cap", "set", "1.3", "--product", "default"), "for default")
	c.run("cap", "set", "3", "--product", "xl", "--area", zone)
	c.pricesReach(cell, 1.3, 2, 3)
	must(t, c.steer(west, http.MethodPost, "/v1/caps", `{"max": 1.5}`, new(priceCap)))
	c.pricesReach(cell, 1.3, 1.5, 1.5)

	file := filepath.Join(t.TempDir(), "events.csv")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "time_ms,cell,kind,actor,product\n%[1]d,%[2]s,DRIVER_BUSY,1,xl\n%[1]d,%[2]s,DRIVER_BUSY,1,\n", time.Now().UnixMilli(), cell), 0o600))
	c.run("send", file)
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	c.waitUntilHealthy()
	c.pricesReach(cell, 1.3, 1.5, 1.5)
	c.readProductsByTheGoClient(cell, map[string][2]uint64{"": {3, 1}, "pool": {6, 0}, "xl": {20, 1}})
	contains(t, c.run("get", cell, "--product", "pool"), cell+" pool:", "×1.5 (demand 36")
	contains(t, c.run("history", cell, "--product", "xl"), "5.0 → 4.0", "3.0 → 1.5")
	contains(t, c.run("compare", "--json"), `"agree":true`)

	file = filepath.Join(t.TempDir(), "prices.parquet")
	c.run("export", file)
	rows, err := parquet.ReadFile[struct {
		Product    string  `parquet:"product"`
		Multiplier float64 `parquet:"multiplier"`
	}](file)
	highest := map[string]float64{}
	for _, row := range rows {
		highest[row.Product] = max(highest[row.Product], row.Multiplier)
	}
	must(t, cmp.Or(err, unless(fmt.Sprint(highest) == "map[:1.6 pool:2.2 xl:5]", "the export has %v", highest)))
}

// readProductsByTheGoClient wants each one's riders and busy pings, and its own multiplier, from reads of all at once.
func (c *cluster) readProductsByTheGoClient(hex string, want map[string][2]uint64) {
	t := c.t
	g, err := client.Dial(c.patiently(), client.Config{URLs: c.URLs(east)})
	must(t, err)
	defer g.Close()
	var names []string
	var subjects []client.Cell
	for name := range want {
		cell, _ := client.ParseCell(hex)
		product, err := g.Product(name)
		must(t, err)
		names, subjects = append(names, name), append(subjects, cell.For(product))
	}
	readings, err := g.Cells(c.patiently(), subjects, client.ReadOptions{MinWatermark: client.Millis(time.Now().UnixMilli())})
	must(t, err)
	prices, err := g.Multipliers(c.patiently(), subjects)
	must(t, err)
	for i, name := range names {
		r := readings[i]
		if got := [2]uint64{r.Windows[2].Riders, r.Totals.DriverBusy}; got != want[name] || r.Cell != hex || r.Product != name || prices[i].GetProduct() != name {
			t.Errorf("%q: got %v and %v", name, r, prices[i])
		}
	}
}
