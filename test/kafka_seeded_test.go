package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// journey is one seed's topic of rides and topic of prices, with their connectors.
type journey struct {
	*rides
	random  *rand.Rand
	prices  string
	sources []*rideSource
	sink    *exec.Cmd
	written uint64
}

// The seeds share a broker and a cluster. TWINSURGE_KAFKA_SEEDS names others, as in "7 8 9".
func TestKafkaConnectorsCountOnceThroughRandomStopsAndLosses(t *testing.T) {
	p := plainPipeline(t, "--ranges", "8")
	var journeys []*journey
	for _, text := range strings.Fields(cmp.Or(os.Getenv("TWINSURGE_KAFKA_SEEDS"), "1 2")) {
		seed, err := strconv.ParseUint(text, 10, 64)
		must(t, err)
		j := &journey{rides: newRides(t, p.cluster, p.broker, 1), random: rand.New(rand.NewPCG(seed, 0)), prices: "prices-" + text}
		j.flags = []string{"--mapping", fileWith(t, "m.yaml", copiedMapping), "--distinct-from", "rides"}
		if seed%2 == 0 {
			j.flags = []string{"--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {name: rides, source: cell, seq: id}"), "--distinct-from", "offsets"}
		}
		j.broker.create(1, j.prices)
		j.addSource()
		j.restartSink()
		journeys = append(journeys, j)
	}
	each := func(steps ...func(*journey)) {
		for _, step := range steps {
			for _, j := range journeys {
				step(j)
			}
		}
	}
	each((*journey).surge, (*journey).settle, (*journey).wander, (*journey).settle)
	must(t, p.broker.process.Process.Kill())
	p.broker.process.Wait()
	each((*journey).cutShort)
	p.broker.start()
	each((*journey).wander, (*journey).settle, (*journey).checkPrices)
}

// wander takes every kind of step once, in a random order.
func (j *journey) wander() {
	steps := []func(){j.restartSources, j.restartSources, j.addSource, j.restartSink, j.restartSink, j.remakeRides, func() { j.broker.makeAnew(j.prices) }}
	for _, i := range j.random.Perm(len(steps)) {
		j.t.Logf("%s takes step %d", j.prices, i)
		steps[i]()
		j.surge()
		time.Sleep(time.Duration(j.random.IntN(300)) * time.Millisecond)
	}
}

func (j *journey) surge() {
	for range 3 {
		var records []*kgo.Record
		for range 1 + j.random.IntN(4) {
			j.written++
			records = append(records, &kgo.Record{Topic: j.topic, Value: fmt.Appendf(nil, `{"at": %d, "cell": %q, "id": %d}`, time.Now().UnixMilli(), j.cell, j.written)})
		}
		j.write(records)
	}
}

// settle comes before any loss, since a record that is lost unread can't count.
func (j *journey) settle() { j.counted(j.written) }

func (j *journey) oneOf(words ...string) string { return words[j.random.IntN(len(words))] }

func (j *journey) addSource() {
	flags := []string{"--region", j.oneOf(east, west)}
	if j.written > 0 && j.random.IntN(3) > 0 { // the first source would rightly pass over records
		flags = append(flags, "--from", j.oneOf("0s", "1s", "1h"))
	}
	if j.random.IntN(3) > 0 {
		flags = append(flags, "--group", j.topic+j.oneOf("-a", "-b", "-c", "-d"))
	}
	j.sources = append(j.sources, j.source(flags...))
}

// end fails for a connector that had given up.
func (j *journey) end(connector *exec.Cmd) {
	must(j.t, connector.Process.Signal([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[j.random.IntN(2)]))
	err := connector.Wait()
	must(j.t, unless(connector.ProcessState.ExitCode() <= 0, "%s: %v", connector, err))
}

func (j *journey) endSources() {
	for _, source := range j.sources {
		j.end(source.Cmd)
	}
	j.sources = nil
}

func (j *journey) restartSources() {
	j.endSources()
	j.surge()
	j.addSource()
}

func (j *journey) remakeRides() {
	if j.settle(); j.random.IntN(2) == 0 {
		j.endSources()
		defer j.addSource()
	}
	j.broker.makeAnew(j.topic)
	j.surge()
}

func (j *journey) restartSink() {
	if j.sink != nil {
		j.end(j.sink)
	}
	j.sink = daemon(j.t, binary, "kafka", "sink", j.prices, "--brokers", j.broker.address, "--dir", j.cluster.dir,
		"--region", j.oneOf(east, west), "--format", j.oneOf("json", "protobuf"), "--every", j.oneOf("100ms", "500ms"))
}

// cutShort is for a broker that has been killed.
func (j *journey) cutShort() {
	for _, topic := range []string{j.topic, j.prices} {
		segment := filepath.Join(j.broker.data, topic+"-0", fmt.Sprintf("%020d.log", 0))
		kept := j.random.Float64()
		if info, err := os.Stat(segment); !os.IsNotExist(err) { // a topic that has just been made may have none
			must(j.t, err)
			must(j.t, os.Truncate(segment, int64(kept*float64(info.Size()))))
		}
	}
}

// checkPrices wants every publication, since the topic has been made again after it was cut short.
func (j *journey) checkPrices() {
	var history struct{ Publications []multiplier }
	eventually(j.t, "the cell has surged", func() error {
		err := get(j.cluster.any(east)+"/v1/cells/"+j.cell+"/multipliers", &history)
		return cmp.Or(err, unless(len(history.Publications) > 1, "it hasn't"))
	})
	records := j.broker.follow(j.prices)
	eventually(j.t, j.prices+" has every publication", func() error {
		stamps := requireRising(j.t, records())[j.cell]
		for _, m := range history.Publications {
			if !slices.ContainsFunc(stamps, func(stamp []int) bool { return slices.Equal(stamp, []int{int(m.Epoch), int(m.Version)}) }) {
				return fmt.Errorf("it lacks %+v, and has %v", m, stamps)
			}
		}
		return nil
	})
	j.endSources()
	last := j.source("--group", j.topic+"-last")
	j.readBy(j.written, last)
	_, letters := j.broker.committed("none", j.topic+".dead")
	must(j.t, unless(letters == 0, "%d sound records are dead letters", letters))
}
