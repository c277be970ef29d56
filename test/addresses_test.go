package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

// East's leader of a log dies. Its address goes first to another cluster's east, and then to this cluster's west.
// Every caller is pinned to east, so east alone must have taken every event and every cap.
func TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion(t *testing.T) {
	long(t)
	python, c := tool(t, "python3"), newCluster(t)
	other := startCluster(t)
	ours, theirs := c.name(), other.name()

	var dead string
	c.waitForStatus(east, "a log has a leader", func(s status) bool {
		if len(s.Shards) > 0 {
			dead = s.Shards[0].Leader
		}
		return dead != ""
	})
	address, live := c.Node(dead).URL, c.Node("east-1").URL
	if address == live {
		live = c.Node("east-2").URL
	}
	running, err := client.Dial(c.patiently(), client.Config{URLs: []string{address}, Pinned: true})
	must(t, err)
	defer running.Close()
	b, _ := fakeBroker(t)
	r := newRides(t, c, b, 4)
	r.source()
	b.create(1, "prices")
	daemon(t, binary, "kafka", "sink", "prices", "--brokers", b.address, "--addr", address, "--region", east)
	topic := (&pipeline{cluster: c, broker: b}).priceTable("prices")
	c.gather(cells[0], "RIDE_REQUEST", 50)
	eventually(t, "the sink writes", func() error { return unless(topic()[cells[0]].Version > 0, "it doesn't") })
	other.gather(cells[9], "RIDE_REQUEST", 50)
	c.kill(dead)

	var sent uint64
	for round, heir := range []struct {
		*cluster
		node string
	}{{other, "east-1"}, {c, "west-3"}} {
		heir.kill(heir.node)
		must(t, heir.StartWith(heir.node, "--zone-home", zone+"=east", "--listen", strings.TrimPrefix(address, "http://")))
		eventually(t, "the heir serves", func() error { return get(address+"/v1/cells/"+cells[0], new(reading)) })

		cell, err := client.ParseCell(r.cell)
		must(t, err)
		for i := range 20 {
			_, err := running.Send(c.patiently(), client.Batch{Source: fmt.Sprint("go-", round, "-", i),
				Events: []client.Event{{Time: client.Millis(r.timeMs), Cell: cell, Kind: client.RideRequest}}})
			must(t, err)
			r.produce(int32(i%4), 1)
		}
		const program = `
import importlib.util, sys, time
from twinsurge import Client
cluster, source, cell, *urls = sys.argv[1:]
for streams in False, bool(importlib.util.find_spec("grpc")):
    client = Client(urls, cluster=cluster, region="east", pinned=True, streams=streams)
    for seq in range(20):
        client.send(f"{source}-{time.time_ns()}", seq, [dict(time_ms=int(time.time() * 1000), cell=cell, kind="RIDE_REQUEST", actor=1)])
    for _ in range(5):
        client.set_cap(4.9)
`
		script := exec.CommandContext(c.patiently(), python, "-B", "-c", program, ours, "python", r.cell, address, live)
		script.Dir, script.Stderr = "../clients/python", t.Output()
		must(t, script.Run())
		for i, way := range [][]string{{"--dir", c.dir}, {"--addr", address + "," + live, "--cluster", ours}} {
			line := fmt.Sprintf(`{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": %d}`, time.Now().UnixMilli(), r.cell, 2*round+i)
			o := execute(line, append([]string{"send", "-", "--distinct-from", "offsets", "--region", east}, way...)...)
			must(t, unless(o.err == nil, "%v", o))
			run(t, append([]string{"cap", "set", "4.9", "--region", east}, way...)...)
			var seen struct {
				Regions map[string]struct{ Region, Cluster string }
			}
			must(t, json.Unmarshal([]byte(execute("", append([]string{"status", "--json"}, way...)...).stdout), &seen))
			for _, region := range regions {
				got := seen.Regions[region]
				must(t, unless(got.Region == region && got.Cluster == ours, "status of %s is that of %+v", region, got))
			}
		}
		sent += 20 + 20 + 40 + 2
		r.counted(sent)
		contains(t, run(t, "compare", "--addr", address+","+live, "--cluster", ours), "The regions agree")

		priced := cells[1+round]
		riders := gathering(priced, "RIDE_REQUEST", 50)
		eventually(t, "the riders are taken", func() error {
			_, err := postEvents(live, riders) // this call names no cluster, so the heir would take it too
			if !worthRetrying(err) {
				must(t, err)
			}
			return err
		})
		eventually(t, "the sink goes on", func() error { return unless(topic()[priced].Version > 0, "it doesn't") })
		if heir.cluster == other {
			var list struct{ Caps []any }
			eventually(t, "the other cluster lists its caps", func() error { return get(address+"/v1/caps", &list) })
			must(t, unless(len(list.Caps) == 0, "the other cluster has the caps %v", list.Caps))
			for _, command := range [][]string{{"status"}, {"cap", "list"}} {
				o := execute("", append(command, "--addr", address, "--cluster", ours)...)
				must(t, unless(o.err != nil, "%v", o))
				contains(t, o.stderr, ours, theirs)
			}
			other.kill(heir.node)
		}
	}

	var got reading
	eventually(t, "the cell is read", func() error { return get(live+"/v1/cells/"+r.cell, &got) })
	must(t, unless(got.Shards.West.RideRequest == 0, "west has taken %d events", got.Shards.West.RideRequest))
	caps := c.run("cap", "list", "--json")
	must(t, unless(!strings.Contains(caps, `"west"`), "west has taken a cap: %s", caps))
	must(t, unless(topic()[cells[9]].Version == 0, "the sink has written the other cluster's price"))
}

func TestAPlainCallNamesItsClusterAndRegionAlsoThroughTheTwin(t *testing.T) {
	c := newCluster(t)
	name, l := c.name(), new(ledger)
	eventually(t, "east passes calls on", func() error { return get(c.any(east)+"/regions/west/v1/cells/"+cells[0], new(reading)) })
	for _, want := range []struct {
		prefix, cluster, region string
		status                  int
		answeredIn              string
	}{
		{"", name, east, http.StatusOK, east},
		{"", "0123456789abcdef", east, http.StatusMisdirectedRequest, east},
		{"", name, west, http.StatusMisdirectedRequest, east},
		{"/regions/east", name, west, http.StatusMisdirectedRequest, east},
		{"/regions/west", name, west, http.StatusOK, west},
		{"/regions/west", name, east, http.StatusMisdirectedRequest, east},
		{"/regions/west", "0123456789abcdef", west, http.StatusMisdirectedRequest, east},
	} {
		b := randomBatch(10, cells...)
		body, err := json.Marshal(map[string]any{"batches": []batch{b}})
		must(t, err)
		eventually(t, "the call is answered", func() error {
			request, err := http.NewRequest(http.MethodPost, c.any(east)+want.prefix+"/v1/events", bytes.NewReader(body))
			must(t, err)
			request.Header.Set(apiv1.ClusterHeader, want.cluster)
			request.Header.Set(apiv1.RegionHeader, want.region)
			answer, err := http.DefaultClient.Do(request)
			must(t, err)
			defer answer.Body.Close()
			if answer.StatusCode >= 500 || answer.StatusCode == http.StatusTooManyRequests {
				return fmt.Errorf("%s", answer.Status)
			}
			signed := fmt.Sprint(answer.Header.Values(apiv1.ClusterHeader), answer.Header.Values(apiv1.RegionHeader))
			must(t, unless(answer.StatusCode == want.status && signed == fmt.Sprintf("[%s] [%s]", name, want.answeredIn), "%+v: %s from %s", want, answer.Status, signed))
			if answer.StatusCode == http.StatusOK {
				var a ack
				must(t, json.NewDecoder(answer.Body).Decode(&a))
				l.record(a, b)
			}
			return nil
		})
	}
	c.verify(l)

	for _, query := range []string{"window_end_ms=0;min_watermark_ms=1", "product=%zz"} {
		eventually(t, "the twin refuses a malformed query", func() error {
			err := get(c.any(east)+"/regions/west/v1/cells/"+cells[0]+"?"+query, new(reading))
			must(t, unless(err != nil, "%s was answered", query))
			return unless(refusalIn(err).Reason == "invalid", "%v", err)
		})
	}
}
