package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// guardAt returns the guard of a node's present status, or "".
func guardAt(url string) string {
	var s struct{ Guard string }
	_ = get(url+"/v1/status", &s) // an order without one is refused
	return s.Guard
}

// changingCalls returns every call of the API whose name doesn't say that it only reads.
func changingCalls() (calls []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage(apiv1.File_twinsurge_v1_admin_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				name := string(service.Methods().Get(j).Name())
				if !slices.ContainsFunc([]string{"Get", "List", "Read", "Watch", "Scan", "Find", "Mirror"}, func(verb string) bool { return strings.HasPrefix(name, verb) }) {
					calls = append(calls, fmt.Sprint(service.Name(), "/", name))
				}
			}
		}
		return true
	})
	return calls
}

func TestALateCopyOfAnyCallDoesNoHarm(t *testing.T) {
	long(t)
	type body = map[string]any
	c := startCluster(t, "--zone-home", zone+"=east")
	url, held := c.Node("east-1").URL, map[string]body{}
	ask := func(call string, request body) error { return post(url+"/twinsurge.v1."+call, request, new(any)) }
	do := func(call string, request body) {
		eventually(t, call+" succeeds", func() error {
			if _, guarded := request["guard"]; guarded {
				request["guard"] = guardAt(url)
			}
			return ask(call, request)
		})
		held[call] = request
	}
	const capID = "00000000000000a1"
	var seen struct {
		PlanVersion string `json:"plan_version"`
	}
	must(t, get(url+"/v1/status", &seen))
	do("Surge/Send", body{"batches": []body{{"source": "late", "events": []body{{"time_ms": time.Now().UnixMilli(), "cell": pricedCells[0], "kind": "TRIP_COMPLETED", "actor": 1}}}}})
	do("Catalog/PutSignal", body{"name": "eta", "keep": []string{"sum"}})
	do("Catalog/AddProduct", body{"name": "moto"})
	do("Catalog/UpdateSettings", body{"settings": body{"price-history": "1h"}, "request_id": 1})
	do("Pricing/PutPolicy", body{"rules": []body{{"max": 4}}, "request_id": 2})
	do("Pricing/SetCap", body{"id": capID, "max": 1})
	do("Pricing/LiftCap", body{"id": capID})
	do("Admin/MoveZone", body{"zone": zone, "request_id": 3})
	c.kill(c.names(west)...)
	do("Admin/TakeOver", body{"guard": ""})
	do("Admin/ResumePricing", body{"guard": "", "latest_disks": true})
	// These reached no node at all.
	held["Admin/AbandonReplicas"] = body{"guard": guardAt(url), "nodes": []string{"east-3"}, "lost_entries": true}
	held["Admin/StartOver"] = body{"guard": guardAt(url)}
	held["Admin/RebuildTwin"] = body{"guard": guardAt(url)}
	held["Admin/TakeBack"] = body{"guard": guardAt(url), "node": "east-3", "request_id": 5}
	held["Admin/RemoveNode"] = body{"name": "east-4", "plan_version": seen.PlanVersion}
	held["Admin/InitCluster"] = body{"expires_ms": time.Now().UnixMilli()}
	for _, call := range changingCalls() {
		if held[strings.TrimSuffix(call, "Stream")] == nil {
			t.Errorf("no copy of %s is held back", call)
		}
	}
	copies := map[string]heldCopy{}
	for call, request := range held {
		copies[call] = holdBack(t, call, request)
	}

	c.start(c.names(west)...)
	c.run("zone", "move", west, "--to", west)
	c.run("settings", "set", "--price-history", "72h")
	eventually(t, "a later policy is put", func() error {
		return ask("Pricing/PutPolicy", body{"rules": []body{{"max": 1.2}}, "request_id": 4})
	})
	c.run("cluster", "add", "--region", east)

	state := func() (text string) {
		eventually(t, "the east answers", func() error {
			var s struct {
				Nodes  []struct{ Name, Draining any }
				Shards []struct {
					Role         string
					TopTerm      any `json:"top_term"`
					PricingMuted any `json:"pricing_muted"`
				}
				Caps, Rules, Settings any
			}
			var cell struct{ Totals any }
			if err := get(url+"/v1/cells/"+pricedCells[0], &cell); err != nil {
				return err
			}
			for _, path := range []string{"caps", "policy", "settings", "status"} {
				if err := get(url+"/v1/"+path, &s); err != nil {
					return err
				}
			}
			text = fmt.Sprint(s, cell)
			return unless(strings.Count(text, "{leader ") == len(s.Shards) && !strings.Contains(text, "trip_completed:0"), "it is starting: %s", text)
		})
		return text
	}
	release := func(when string) {
		time.Sleep(2 * time.Second) // for status to catch up
		before := state()
		for call, late := range copies {
			t.Logf("%s, %s got %s", when, call, late.letGo(t, url))
		}
		time.Sleep(2 * time.Second)
		if after := state(); after != before {
			t.Fatalf("%s, the copies changed\n%s\nto\n%s", when, before, after)
		}
	}
	release("after later changes")
	eventually(t, "the takeover's copy gets the first answer", func() error {
		answer := copies["Admin/TakeOver"].letGo(t, url)
		return unless(strings.HasPrefix(answer, "200"), "it got %s", answer)
	})
	c.Cut()
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	release("after a restart in a cut")
}

// Both regions lose power, and start with no way to each other or the witness. The west then reaches the witness.
func TestResumedRegionsNeverBothPriceAZone(t *testing.T) {
	onRequest(t)
	c, _, load, h := withRecordedTides(t, true, east, west)
	c.waitUntilHealthy()
	both := slices.Concat(c.names(east), c.names(west))
	c.cutPower(both...)
	c.Cut()
	c.each(c.CutFromWitness, regions)
	c.start(both...)
	for _, region := range regions {
		contains(t, c.run("region", "resume", region, "--yes"), "gives no price")
	}
	must(t, c.HealWitness(west))
	h.awaitOwner(west, west)
	h.wantNoPrice(c, east)
	c.Heal()
	must(t, c.HealWitness(east))
	h.awaitOwner(east, regions...)
	load.stop()
	h.check()
}

// The east restarts in a cut, and is rightly resumed. Later it is cut off from everyone, and a copy of that order arrives.
func TestALateResumeDoesNotUndoTheWitness(t *testing.T) {
	onRequest(t)
	c, _, load, h := withRecordedTides(t, true, east, west)
	c.waitUntilHealthy()
	c.Cut()
	time.Sleep(2 * lease) // for the east to be exempt
	c.cutPower(c.names(east)...)
	c.start(c.names(east)...)
	url, order := c.Node("east-1").URL, map[string]any{}
	eventually(t, "the east is resumed", func() error {
		order["guard"] = guardAt(url)
		return post(url+"/v1/region:resume", order, new(any))
	})
	late := holdBack(t, "Admin/ResumePricing", order)
	h.awaitOwner(east, east)
	c.Heal()
	c.waitUntilHealthy()
	for _, region := range regions {
		eventually(t, "the witness is ready", func() error {
			var s struct{ Witness string }
			err := get(c.any(region)+"/v1/status", &s)
			return unless(s.Witness == "ready", "it is %q: %v", s.Witness, err)
		})
	}
	c.Cut()
	must(t, c.CutFromWitness(east))
	h.awaitOwner(west, west)
	t.Log("the copy got", late.letGo(t, url))
	h.wantNoPrice(c, east)
	c.Heal()
	must(t, c.HealWitness(east))
	h.awaitOwner(east, regions...)
	load.stop()
	h.check()
}

// The first request shortens the history, and the second sets it to what it is.
func TestALateCopyOfASettingShortensNoHistory(t *testing.T) {
	c := newCluster(t)
	url := c.Node("east-1").URL
	var seen struct {
		Version  string
		Settings map[string]string
	}
	read := func() { eventually(t, "the settings are read", func() error { return get(url+"/v1/settings", &seen) }) }
	c.run("settings", "set", "--price-history", "6s")
	var copies []heldCopy
	for id := 1; id <= 2; id++ {
		request := map[string]any{"settings": map[string]string{"price-history": "5s"}, "request_id": id}
		if read(); id == 1 {
			request["if_version"] = seen.Version
		}
		copies = append(copies, holdBack(t, "Catalog/UpdateSettings", request))
		eventually(t, "the history is set", func() error { return post(url+"/twinsurge.v1.Catalog/UpdateSettings", request, new(any)) })
	}
	c.run("settings", "set", "--price-history", "72h")
	c.hail(east, cells[0], "", 40)
	var before []publication
	eventually(t, "the west has a publication", func() error {
		before = c.priceHistory(west, cells[0], "").Publications
		return unless(len(before) > 0, "it has none")
	})
	for _, late := range copies {
		eventually(t, "the copy is answered", func() error {
			answer := late.letGo(t, url)
			return unless(strings.HasPrefix(answer, "200"), "it got %s", answer)
		})
		read()
		contains(t, seen.Settings["price-history"], "72h")
	}
	time.Sleep(15 * time.Second)
	if after := c.priceHistory(west, cells[0], "").Publications; !slices.Contains(after, before[0]) {
		t.Errorf("the history had %v, and has %v", before, after)
	}
}

func TestTheCommandsOrderARegionThatHasYetToBeUpgraded(t *testing.T) {
	long(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), binary: buildCommit(t, "263c8dce"), nodes: 4}
	c.launch("--zone-home", zone+"=east")
	c.run("zone", "move", zone, "--to", west)
	c.run("settings", "set", "--price-history", "72h")
	c.run("product", "add", "moto")
	c.run("policy", "set", "--max", "3")
	c.run("node", "remove", "east-4")
}

// As TestALateResumeDoesNotUndoTheWitness, but the order waits inside a paused node (ORD-101).
// A resume needs every voter, so the paused node is a fourth one, which has no log.
func TestAResumeInAPausedNodeDoesNotUndoTheWitness(t *testing.T) {
	onRequest(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), nodes: 4, witness: true}
	c.launch("--zone-home", zone+"=east", "--ranges", "8", "--shards", "1")
	c.waitUntilHealthy()
	var s struct{ Shards []struct{ Voters []string } }
	must(t, get(c.any(east)+"/v1/status", &s))
	voters := s.Shards[0].Voters
	paused := slices.DeleteFunc(c.names(east), func(name string) bool { return slices.Contains(voters, name) })[0]
	voter, twin := c.Node(voters[0]).URL, c.Node("west-1").URL
	priceAt := func(url string) (m multiplier, err error) {
		err = get(url+"/v1/cells/"+pricedCells[0]+"/multiplier", &m)
		return m, err
	}
	awaitOwner := func(url, owner string) {
		eventually(t, owner+" prices the cell", func() error {
			m, err := priceAt(url)
			return unless(err == nil && m.OwnerRegion == owner, "got %+v, %v", m, err)
		})
	}

	c.Cut()
	time.Sleep(2 * lease) // for the east to be exempt
	c.each(c.Terminate, c.names(east))
	c.start(c.names(east)...)
	eventually(t, "the east is dormant", func() error {
		var s struct{ Shards []struct{ Resumable bool } }
		err := get(voter+"/v1/status", &s)
		return unless(len(s.Shards) == 1 && s.Shards[0].Resumable, "got %+v, %v", s, err)
	})
	if m, err := priceAt(twin); err == nil {
		t.Fatalf("the west has taken over, so the resume would be a mistake: %+v", m)
	}
	must(t, c.Stop(paused))
	// The command tries the paused node first. The raw order is sure to be in the node's socket.
	order := map[string]any{"guard": guardAt(voter)}
	go post(c.Node(paused).URL+"/v1/region:resume", order, new(any)) // whatever the answer, only the prices count
	run(t, "region", "resume", east, "--yes", "--timeout", "40s", "--addr", strings.Join([]string{c.Node(paused).URL, voter, twin}, ","))
	awaitOwner(voter, east)

	c.Heal()
	for _, url := range []string{voter, twin} {
		eventually(t, "the witness is ready", func() error {
			var s struct{ Witness string }
			err := get(url+"/v1/status", &s)
			return unless(s.Witness == "ready", "it is %q: %v", s.Witness, err)
		})
	}
	c.Cut()
	must(t, c.CutFromWitness(east))
	awaitOwner(twin, west)
	must(t, c.Continue(paused))
	for end := time.Now().Add(4 * lease); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if m, err := priceAt(voter); err == nil {
			t.Fatalf("both regions price the cell, with no new order: the east gives %+v", m)
		}
	}
	awaitOwner(twin, west)
}
