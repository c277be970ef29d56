package gateway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func TestANodeThatIsBehindAsksTheLogAboutANameOrANumber(t *testing.T) {
	const cell = "892a100d2c3ffff"
	changes := settings.Changes{At: 1, Products: event.Products{"moto"}, Signals: event.Signals{{Name: "eta", Keep: event.KeepSum}}}
	send := func(fields string) string {
		return fmt.Sprintf(`{"batches": [{"source": "a", "events": [{"time_ms": %d, "cell": %q, "actor": 1, %s}]}]}`, testNow, cell, fields)
	}
	for _, c := range []struct{ path, body, want string }{
		{"/v1/events", send(`"signal": "eta", "value": -1`), `"accepted":"1"`},
		{"/v1/events", send(`"kind": "RIDE_REQUEST", "product": "moto"`), `"accepted":"1"`},
		{"/v1/events", send(`"signal": "rain"`), "is not declared"},
		{"/v1/cells:read", `{"cells": ["` + cell + `"], "products": ["moto"]}`, `"product":"moto"`},
		{"/v1/cells/" + cell, "", `"signals":{"eta":{"sum":"-4"}}`},
		{"/v1/cells/" + cell + "/multiplier?product=moto", "", `"product":"moto"`},
		{"/v1/routes?fresh=true", "", `"eta"`},
	} {
		var logIsUp atomic.Bool
		w := newWorld(t, func(config *Config) {
			cluster := config.Cluster.ForNode()
			config.Cluster = cluster
			config.Refresh = func(context.Context) error {
				if !logIsUp.Load() {
					return errors.New("no leader")
				}
				amended, err := cluster.Amended(changes)
				cluster.Hear(amended)
				return err
			}
		})
		w.set(func() {
			w.declared = changes
			w.signals = w.signals.With(&window.SignalReading{Signal: 1, Windows: [3]window.SignalWindow{{Sum: -4}}})
		})
		if response, answer := w.nodes[0][0].curl(t, c.path, c.body); response.StatusCode != 503 {
			t.Errorf("%s %s, with the log down: %s %s", c.path, c.body, response.Status, answer)
		}
		logIsUp.Store(true)
		w.each(func(n *node) {
			if _, answer := n.curl(t, c.path, c.body); !strings.Contains(answer, c.want) && !strings.Contains(answer, `"duplicates":"1"`) {
				t.Errorf("%s %s: got %s, want %s", c.path, c.body, answer, c.want)
			}
		})
	}
}

// Both logs have lost "eta", and only one node remembers it. The others have given its numbers to "rating", or have yet to.
func TestANodeThatRemembersALostNameIsRefused(t *testing.T) {
	const cell = "892a100d2c3ffff"
	declaring := func(name string, at event.Millis) settings.Changes {
		return settings.Changes{At: at, Products: event.Products{name}, Signals: event.Signals{{Name: name, Keep: event.KeepSum}},
			ProductsAt: []event.Millis{at}, SignalsAt: []event.Millis{at}}
	}
	send := func(fields string) string {
		return fmt.Sprintf(`{"batches": [{"source": "a", "events": [{"time_ms": %d, "cell": %q, "actor": 1, %s}]}]}`, testNow, cell, fields)
	}
	rating := declaring("rating", 2)
	for name, c := range map[string]struct {
		path, body string
		current    settings.Changes
		status     int
	}{
		"a signal":              {"/v1/events", send(`"signal": "eta", "value": 1`), rating, 503},
		"a product":             {"/v1/events", send(`"kind": "RIDE_REQUEST", "product": "eta"`), rating, 503},
		"a number that is free": {"/v1/events", send(`"signal": "eta", "value": 1`), settings.Changes{}, 503},
		"a plain event":         {"/v1/events", send(`"kind": "RIDE_REQUEST"`), rating, 200},
		"a cell":                {"/v1/cells/" + cell, "", rating, 503},
		"a multiplier":          {"/v1/cells/" + cell + "/multiplier?product=eta", "", rating, 503},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, func(config *Config) { config.Cluster = config.Cluster.ForNode() })
				stale := w.nodes[0][0]
				w.set(func() {
					w.declared = rating
					w.signals = w.signals.With(&window.SignalReading{Signal: 1, Windows: [3]window.SignalWindow{{Sum: 5}}})
				})
				w.each(func(n *node) {
					changes := c.current
					if n == stale {
						changes = declaring("eta", 1)
					}
					amended, err := n.Cluster.Amended(changes)
					if err != nil {
						t.Fatal(err)
					}
					n.Cluster.Hear(amended)
				})
				if response, answer := stale.curl(t, c.path, c.body); response.StatusCode != c.status {
					t.Errorf("%s %s", response.Status, answer)
				}
				w.set(func() {
					if c.status != 200 && len(w.stored) > 0 {
						t.Errorf("the log has %v", w.stored)
					}
				})
			})
		})
	}
}

func TestSurveysSnapshotsAndTailsAreRefusedOnlyToACallerWithALostName(t *testing.T) {
	declaring := func(products event.Products, at ...event.Millis) settings.Changes {
		return settings.Changes{At: at[len(at)-1], Products: products, ProductsAt: at}
	}
	for name, c := range map[string]struct {
		caller  settings.Changes
		refused bool
	}{
		"a lost name":      {declaring(event.Products{"moto"}, 1), true},
		"no catalog yet":   {settings.Changes{}, false},
		"an older catalog": {declaring(event.Products{"boat"}, 2), false},
		"the next catalog": {declaring(event.Products{"boat", "van", "bus"}, 2, 3, 4), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, _ := newAreaWorld(t, func(config *Config) { config.Cluster = config.Cluster.ForNode() })
				caller := w.nodes[0][0].withoutLogs()
				w.each(func(n *node) {
					changes := declaring(event.Products{"boat", "van"}, 2, 3)
					if n == caller {
						changes = c.caller
					}
					amended, err := n.Cluster.Amended(changes)
					if err != nil {
						t.Fatal(err)
					}
					n.Cluster.Hear(amended)
				})
				peer := caller.peers.Placement(event.East).Shards[0].Planned[0]
				area := event.NewArea([]event.Cell{testCell}, caller.Cluster.Resolution)
				ranges := []event.Range{caller.Cluster.RangeOf(testCell)}

				_, surveyErr := caller.askSurveys(t.Context(), peer, "", ranges, &board.Query{Area: area, Product: 1, Limit: 1})
				_, snapshotErr := caller.askSnapshots(t.Context(), peer, &relaypb.SnapshotRequest{DeclaredMs: peer.Declared(),
					Ranges: convert[uint32](ranges), Area: convert[uint64](area.Parts()), Product: 1, FromMs: make([]int64, caller.Cluster.Shards), Branches: make([]*relaypb.Branch, caller.Cluster.Shards)})
				tail := logReplicas{caller.Gateway}.Tail(0, new(relaypb.TailRequest))
				if (surveyErr != nil) != c.refused || (snapshotErr != nil) != c.refused || (tail == nil) != c.refused {
					t.Errorf("the survey's error is %v, the snapshot's is %v, and the tail was answered: %v", surveyErr, snapshotErr, tail != nil)
				}
			})
		})
	}
}

func TestAStreamEndsWhenItsProductsNumberIsGivenAgain(t *testing.T) {
	g := &Gateway{Config: Config{Cluster: settings.Default().ForNode()}}
	hear := func(products event.Products, at ...event.Millis) {
		amended, err := g.Cluster.Amended(settings.Changes{At: at[len(at)-1], Products: products, ProductsAt: at})
		if err != nil {
			t.Fatal(err)
		}
		g.Cluster.Hear(amended)
	}
	hear(event.Products{"moto"}, 1)
	sent := 0
	err := declaredStream(g, func(_ context.Context, _ *int, send func(iter.Seq[*int]) error) error {
		hear(event.Products{"moto", "van"}, 1, 2)
		if err := send(nil); err != nil {
			t.Errorf("an added product ended the stream: %v", err)
		}
		hear(event.Products{"boat"}, 3)
		return send(nil)
	})(t.Context(), nil, func(iter.Seq[*int]) error { sent++; return nil })
	if err == nil || sent != 1 {
		t.Errorf("the stream sent %d messages, and ended with %v", sent, err)
	}
}
