package test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// withWitness is withTides on a cluster that has a witness.
func withWitness(t *testing.T) (*cluster, *history) {
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), witness: true}
	c.launch("--zone-home", zone+"=east")
	c.startLoad(new(ledger), tides, west)
	h := c.startReaders()
	h.await(west, pricedCells[0], "the price rises", func(m multiplier) bool { return m.Multiplier > 1 })
	return c, h
}

func TestAnIsolatedRegionIsTakenOverAndGetsItsZonesBack(t *testing.T) {
	c, h := withWitness(t)
	var processes struct{ Witness struct{ PID int } }
	must(t, json.Unmarshal([]byte(c.run("cluster", "status", "--json")), &processes))
	must(t, unless(processes.Witness.PID != 0 && strings.Contains(c.run("status"), "witness: ready"), "the witness is not shown"))

	c.run("cluster", "cut", "--isolate", east)
	h.awaitOwner(west, west)
	if m, err := h.read(c.any(east), pricedCells[0]); err == nil {
		t.Fatalf("the isolated east gave %+v", m)
	}
	response, err := http.Get(c.Status().Witness.URL + "/metrics")
	must(t, err)
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	if text := string(metrics); !strings.Contains(text, `twinsurge_witness_fences_total{region="west"} 0`) || strings.Contains(text, `fences_total{region="east"} 0`) {
		t.Errorf("the witness should have fenced the east alone:\n%s", text)
	}
	c.Heal()
	h.awaitOwner(east, regions...)
	c.waitUntilHealthy()
	h.check()
}

func TestADeadWitnessAndThenACutMoveNothing(t *testing.T) {
	c, h := withWitness(t)
	before := h.await(east, pricedCells[0], "the cell has an owner", func(multiplier) bool { return true })
	c.kill(local.WitnessName)
	eventually(t, "status misses the witness", func() error {
		return unless(strings.Count(c.run("status"), "witness: unreachable") == 2, "it doesn't")
	})
	time.Sleep(lease)
	c.Cut()
	time.Sleep(3 * lease)
	h.await(east, pricedCells[0], "the east still prices", func(m multiplier) bool { return m.Partial && m.Epoch>>32 == before.Epoch>>32 })
	c.Heal()
	c.run("cluster", "start", local.WitnessName)
	c.waitUntilHealthy()
	h.check()
}

func TestTheWitnessAnswersOnlyTheClustersNodes(t *testing.T) {
	long(t)
	c := secure(&cluster{t: t, witness: true})
	token, witness := c.token("--scope", "read"), c.Status().Witness
	eventually(t, "the witness is ready", func() error {
		_, status, err := c.ask("east-1", token, "/v1/status", "")
		return errors.Join(err, unless(regexp.MustCompile(`"witness": ?"ready"`).MatchString(status), "it isn't"))
	})
	if status, _, err := knock(c.trust, "https://"+witness.Peer+"/twinsurge.witness.Witness/Ask", token, "{}"); err == nil {
		t.Errorf("a caller without a certificate got %d", status)
	}
	for token, want := range map[string]int{"": http.StatusUnauthorized, token: http.StatusOK} {
		if status, _, err := c.ask(local.WitnessName, token, "/metrics", ""); status != want {
			t.Errorf("/metrics gave %d, %v; want %d", status, err, want)
		}
	}
}
