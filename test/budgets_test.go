package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// sender is a client with a token of its own.
type sender struct {
	*securedCluster
	name, bearer string
	seq          uint64
}

func (c *securedCluster) sender(name string) *sender {
	return &sender{securedCluster: c, name: name, bearer: strings.TrimSpace(run(c.t, "token", "--certs", c.certs, name, "--scope", "write", "--any-source"))}
}

// batch returns the sender's next batch, with one event for each of some cells.
func (s *sender) batch(cells ...string) batch {
	b := batch{Source: s.name, FirstSeq: s.seq}
	for _, cell := range cells {
		b.Events = append(b.Events, event{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: "RIDE_REQUEST", Actor: 1})
	}
	s.seq += uint64(len(cells))
	return b
}

// send resends until the batches are taken, or returns the message of a refusal for want of that memory.
func (s *sender) send(node, memory string, batches ...batch) (refused string) {
	s.t.Helper()
	body, err := json.Marshal(map[string]any{"batches": batches})
	must(s.t, err)
	eventually(s.t, s.name+" has an answer", func() error {
		status, answer, err := s.ask(node, s.bearer, "/v1/events", string(body))
		switch {
		case status == http.StatusTooManyRequests && strings.Contains(answer, "memory for "+memory):
			refused = answer
		case err != nil || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable:
			return fmt.Errorf("%d %s %v", status, answer, err)
		case status != http.StatusOK:
			s.t.Fatalf("%d %s", status, answer)
		}
		return nil
	})
	return refused
}

// goesOn checks that both regions take the sender's events for a cell.
func (s *sender) goesOn(memory, cell string) {
	s.t.Helper()
	for _, n := range s.Nodes() {
		if refused := s.send(n.Name, memory, s.batch(cell)); refused != "" {
			s.t.Fatalf("%s refuses %s: %s", n.Name, s.name, refused)
		}
	}
}

// blames checks that status and the metrics say who holds a store.
func (c *securedCluster) blames(store, holder string) {
	c.t.Helper()
	admin := c.token("--scope", "admin")
	inStatus, inMetrics := regexp.MustCompile(`memory for `+store+`.*\(`+holder+`\) holds`), regexp.MustCompile(`twinsurge_budget_held\{client="token .*\(`+holder+`\)".*store="`+store)
	eventually(c.t, "status and the metrics name "+holder, func() error {
		status, metrics := execute("", c.as(admin, "east-1", "status")...).stdout, ""
		for _, node := range c.names(east) {
			_, text, _ := c.ask(node, admin, "/metrics", "")
			metrics += text
		}
		return unless(inStatus.MatchString(status) && inMetrics.MatchString(metrics), "the status is\n%s", status)
	})
}

func TestASenderOfEndlessSourcesIsRefusedAlone(t *testing.T) {
	c := newSecuredCluster(t, "--memory", "192MiB", "--shards", "1")
	greedy, modest := c.sender("greedy"), c.sender("modest")
	for request, refused := 0, ""; refused == ""; request++ {
		must(t, unless(request < 50, "half a million sources were taken"))
		batches := make([]batch, 10_000)
		for i := range batches {
			batches[i] = greedy.batch(cells[0])
			batches[i].Source = fmt.Sprint(request, "/", i)
		}
		refused = greedy.send("east-1", "identities", batches...)
	}
	modest.goesOn("identities", cells[0])
	c.blames("identities", "greedy")
}

// nthCells returns some of 40 million different cells of resolution 9.
func nthCells(first, count int) (cells []string) {
	const baseCell, lastDigit = 0x89<<52 | 20<<45 | 1<<18 - 1, 18
	for i := range count {
		cell := uint64(baseCell)
		for digit, n := lastDigit, first+i; n > 0; digit, n = digit+3, n/7 {
			cell |= uint64(n%7) << digit
		}
		cells = append(cells, strconv.FormatUint(cell, 16))
	}
	return cells
}

func TestASenderOfEndlessCellsIsRefusedOnlyNewOnes(t *testing.T) {
	const room = 1024 << 20 / 4 / 512 * 3 / 2 // each node has two thirds of the cells
	c := newSecuredCluster(t, "--memory", "1GiB", "--shards", "1", "--ranges", "12")
	greedy, modest := c.sender("greedy"), c.sender("modest")
	var some []string
	for taken := 0; ; taken += len(some) {
		must(t, unless(taken < room, "%d cells were taken", taken))
		next := nthCells(taken, 50_000)
		// At first a refusal only slows it down, until the ranges have said what its cells took.
		b, since := greedy.batch(next...), time.Now()
		refused := greedy.send("east-1", "cells", b)
		for ; refused != "" && time.Since(since) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
			refused = greedy.send("east-1", "cells", b)
		}
		if refused != "" {
			contains(t, refused, "events for new ones are refused")
			break
		}
		some = next
	}
	if refused := greedy.send("east-2", "cells", greedy.batch(some...)); refused != "" {
		t.Fatalf("events for cells that are in use are refused: %s", refused)
	}
	mixed := slices.Concat(some[:1], nthCells(2*room, 49_997), some[:1], some[:1])
	contains(t, greedy.send("east-3", "cells", greedy.batch(mixed...)), `of source \"greedy\"`)
	reader := c.token("--scope", "read")
	eventually(t, "the batch's events for a cell in use are counted", func() error {
		_, answer, err := c.ask("west-1", reader, "/v1/cells/"+some[0], "")
		var got reading
		json.Unmarshal([]byte(answer), &got)
		return unless(got.Totals.RideRequest == 2+3, "%s %v", answer, err)
	})
	modest.goesOn("cells", cells[0])
	c.blames("cells", "greedy")
}

func TestVersionsThatDifferInEveryOtherEventCostNoMoreThanOthers(t *testing.T) {
	const events = 50_000
	c := newCluster(t)
	c.run("cluster", "cut")
	c.waitUntilCutShows()
	now := time.Now().UnixMilli()
	for version, region := range regions {
		b := batch{Source: strings.Repeat("s", 128)}
		for i := range events {
			b.Events = append(b.Events, event{TimeMs: now, Cell: cells[0], Kind: "DRIVER_BUSY", Actor: uint64(i % 2 * version)})
		}
		_, err := c.deliver(region, b)
		must(t, err)
	}
	c.run("cluster", "heal")
	for _, region := range regions {
		eventually(t, region+" has merged", func() error {
			var got reading
			err := get(c.any(region)+"/v1/cells/"+cells[0], &got)
			return unless(err == nil && got.Totals.DriverBusy == events*3/2 && got.Shards.Both.DriverBusy == events/2, "%+v, %v", got, err)
		})
		c.waitForStatus(region, "the clashes are reported", func(s status) bool { return s.IdentityClashes == events/2 })
		var s struct {
			Shards []struct {
				Identities int `json:"dedupe_bytes,string"`
			}
		}
		must(t, get(c.any(region)+"/v1/status", &s))
		for _, shard := range s.Shards {
			must(t, unless(shard.Identities < 10<<10, "%s holds %+v bytes", region, s.Shards))
		}
	}
}
