package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

func TestSignalsAreCountedAndPricedThroughACutAndARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--ranges", "8", "--checkpoint-every", "1s")
	cell, now := cells[0], time.Now().Unix()*1000
	send := func(url, source, fields string, at int64) (a ack, err error) {
		err = post(url+"/v1/events", fmt.Sprintf(`{"batches": [{"source": %q, "events": [{"time_ms": %d, "cell": %q, "actor": 7, %s}]}]}`, source, at, cell, fields), &a)
		return a, err
	}
	must(t, c.steer(west, http.MethodPut, "/v1/signals/eta", `{"keep": ["count", "sum"]}`, new(struct{})))
	for _, node := range c.Nodes() {
		_, err := send(node.URL, "first", `"signal": "eta", "value": 200`, now-70_000)
		must(t, err)
	}
	for fields, words := range map[string]string{
		`"signal": "rain"`:                        `events[0].signal: "rain" is not declared`,
		`"signal": "eta", "kind": "RIDE_REQUEST"`: "events[0].signal",
		`"signal": "eta", "value": 2147483648`:    "events[0].value",
		`"signal": "eta", "fare_cents": 5`:        "events[0].fare_cents",
		`"kind": "RIDE_REQUEST", "value": 1`:      "events[0].value",
	} {
		_, err := send(c.any(east), "bad", fields, now)
		contains(t, fmt.Sprint(err), "400 invalid", words)
	}
	contains(t, fmt.Sprint(c.steer(east, http.MethodPut, "/v1/signals/eta", `{"keep": ["last"]}`, new(struct{}))), "409 conflict")

	for _, step := range shellBlocks(t, "signals.md", 3) {
		shell(t, step, "TWINSURGE_DIR="+c.dir, "NODE="+c.any(east), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	}
	c.priceReaches("892a100d2c3ffff", 2)

	sender, err := client.Dial(c.patiently(), client.Config{URLs: c.URLs(west)})
	must(t, err)
	defer sender.Close()
	c.run("signal", "add", "model", "--keep", "last,distinct")
	model, err := sender.Signal("model")
	must(t, err)
	place, _ := client.ParseCell(cell)
	outputs := client.Batch{Source: "model"}
	for actor, value := range []int32{-9, -3, -5} {
		e := client.Event{Time: client.Millis(now), Cell: place, Kind: model, Actor: uint64(actor)}
		e.SetValue(value)
		outputs.Events = append(outputs.Events, e)
	}
	_, err = sender.Send(c.patiently(), outputs)
	must(t, err)

	c.run("cluster", "cut")
	var acked ack
	for _, region := range regions {
		eventually(t, region+" takes the event", func() (err error) {
			acked, err = send(c.any(region), "in the cut", `"signal": "eta", "value": 401`, now)
			return err
		})
	}
	c.run("cluster", "heal")
	fails(t, "eta keeps count,sum", "policy", "set", "--target", "eta_last_60", "--dir", c.dir)
	c.run("policy", "set", "--target", "eta_mean_900 / 100.0 + model_last_900 / 10.0", "--step", "5")
	c.priceReaches(cell, 2.7)

	expect := func(region string) {
		t.Helper()
		var read, past json.RawMessage
		must(t, get(fmt.Sprint(c.any(region), "/v1/cells/", cell, "?window_end_ms=", now+1000, "&min_watermark_ms=", acked.CommitMs), &read))
		contains(t, string(read), `"signals":{"eta":{"count":"1","sum":"401"},"model":{"distinct":"3","last":-3}}},{"seconds":300`, `"eta":{"count":"2","sum":"601"}`, `"eta":{"totals":{"count":"2","sum":"601"}`)
		must(t, get(c.any(region)+"/v1/cells/"+cell+"/multipliers", &past))
		contains(t, string(past), "eta_mean_900", "300.5", "model_last_900")
	}
	c.waitUntilHealthy()
	expect(east)
	c.kill(c.names(west)...)
	c.wipe("west-1")
	c.start(c.names(west)...)
	c.waitUntilHealthy()
	expect(west)
	contains(t, c.run("get", cell, "--region", west), "model    15 min")
	contains(t, c.run("compare"), "The regions agree")
}
