package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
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
