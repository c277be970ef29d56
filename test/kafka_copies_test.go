package test

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const copiedMapping = "cell: cell\nkind: {always: RIDE_REQUEST}\ntime: {from: at, format: unix_ms}\nactor: {from: id}\n"

// copied is a topic whose records carry an ID, and its mirror, which has other partitions.
type copied struct {
	*rides
	mirror       *rides
	right, wrong []string // flags
	producers    [2]*kgo.Client
	written      uint64
}

func newCopied(t *testing.T, c *cluster) *copied {
	original, _ := fakeBroker(t)
	other, _ := fakeBroker(t)
	k := &copied{rides: newRides(t, c, original, 2), mirror: newRides(t, c, other, 3)}
	k.right = []string{"--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {name: rides, id: [cell, id]}")}
	k.wrong = []string{"--mapping", fileWith(t, "m.yaml", copiedMapping), "--region", west}
	for i, r := range []*rides{k.rides, k.mirror} {
		r.mayBeCopied = true
		k.producers[i] = r.broker.client(kgo.RecordPartitioner(kgo.RoundRobinPartitioner()), kgo.ProducerLinger(0))
	}
	return k
}

func (k *copied) add(n int, at time.Time, mirrored bool) {
	for range n {
		k.written++
		value := fmt.Appendf(nil, `{"at": %d, "cell": %q, "id": %d}`, at.UnixMilli(), k.cell, k.written)
		must(k.t, k.producers[0].ProduceSync(k.t.Context(), &kgo.Record{Topic: k.topic, Value: value, Timestamp: at}).FirstErr())
		if mirrored {
			must(k.t, k.producers[1].ProduceSync(k.t.Context(), &kgo.Record{Topic: k.mirror.topic, Value: value, Timestamp: at}).FirstErr())
		}
	}
}

func (k *copied) addToMirrorAlone(at time.Time) {
	value := fmt.Appendf(nil, `{"at": %d, "cell": %q, "id": %[1]d}`, at.UnixMilli(), k.cell)
	must(k.t, k.producers[1].ProduceSync(k.t.Context(), &kgo.Record{Topic: k.mirror.topic, Value: value, Timestamp: at}).FirstErr())
}

func (s *rideSource) isRefused() {
	s.t.Helper()
	eventually(s.t, "the source exits", func() error { return unless(s.value("lag_known") < 0, "it runs") })
	must(s.t, unless(s.Wait() != nil, "the source has succeeded"))
}

// flowsUntilRefused writes to both topics until one of some sources has failed.
func (k *copied) flowsUntilRefused(sources ...*rideSource) {
	var once sync.Once
	refused := make(chan struct{})
	for _, source := range sources {
		go func() {
			if state, err := source.Process.Wait(); err == nil && state.ExitCode() > 0 {
				once.Do(func() { close(refused) })
			}
		}()
	}
	eventually(k.t, "a connector is refused", func() error {
		k.add(3, time.Now(), true)
		select {
		case <-refused:
			return nil
		default:
			return unless(false, "none is")
		}
	})
}

// Every topic that is admitted to the shared cluster has one identity, so a refused connector that left a trace would refuse them.
func TestAMirrorUnderAnotherIdentityIsRefusedBeforeItCounts(t *testing.T) {
	long(t)
	c := newCluster(t)
	const refusal = `--distinct-from "rides"`
	together(t, map[string]func(*testing.T){
		"it is read from the middle, or under another prefix": func(t *testing.T) {
			k := newCopied(t, c)
			began := time.Now().Add(-time.Minute)
			k.add(500, began, true)
			k.add(3, began.Add(5*time.Second), true)
			first := k.source(k.right...)
			k.readBy(k.written, first)
			fails(t, refusal, k.mirror.sourceArgs(append(k.wrong, "--from", began.Add(time.Second).Format(time.RFC3339))...)...)
			fails(t, refusal, k.mirror.sourceArgs(append(k.wrong, "--source-prefix", "own/")...)...)
			k.readBy(k.written, first, k.mirror.source(append(k.right, "--region", west)...))
		},
		"it has only a few of the records": func(t *testing.T) {
			k := newCopied(t, c)
			at := time.Now().Add(-time.Minute)
			k.add(10, at, false)
			k.add(3, at, true)
			k.add(10, at, false)
			first := k.source(k.right...)
			k.readBy(k.written, first)
			fails(t, refusal, k.mirror.sourceArgs(k.wrong...)...)
			k.readBy(k.written, first)
		},
		"it begins to feed a topic that has records of its own": func(t *testing.T) {
			k := newCopied(t, c)
			first := k.source(k.right...)
			k.add(1, time.Now().Add(-time.Minute), false)
			k.readBy(k.written, first)
			k.addToMirrorAlone(time.Now().Add(-2 * time.Minute))
			k.addToMirrorAlone(time.Now().Add(-time.Minute))
			fails(t, refusal, k.mirror.sourceArgs(k.wrong...)...)
			k.add(4, time.Now(), true)
			k.readBy(k.written+2, first, k.mirror.source(append(k.right, "--region", west)...))
		},
	})
}

func TestOfTwoIdentitiesThatStartAtOnceOneSendsAtMost(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	sources := []*rideSource{k.source(k.right...), k.mirror.source(k.wrong...)}
	k.flowsUntilRefused(sources...)
	eventually(t, "one has read everything, or both are refused", func() error {
		accepted := max(sources[0].value(`records_total\{outcome="accepted"`), sources[1].value(`records_total\{outcome="accepted"`))
		if accepted == int(k.written) || sources[0].value("lag_known") < 0 && sources[1].value("lag_known") < 0 {
			k.counted(uint64(max(accepted, 0)))
			return nil
		}
		return unless(false, "%d of %d records are accepted", accepted, k.written)
	})
}

func TestIdentitiesThatStartInACutWaitAndCountOnce(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	k.cluster.Cut()
	k.flags = []string{"--from", "0s"}
	first, second := k.source(k.right...), k.mirror.source(k.wrong...)
	for _, source := range []*rideSource{first, second} {
		eventually(t, "the source has waited for some seconds", func() error {
			must(t, unless(source.value(`records_total\{outcome="accepted"`) <= 0, "it has sent records in the cut"))
			_, metrics, _ := knock(nil, "http://"+source.metrics+"/metrics", "", "")
			return unless(regexp.MustCompile(`_waiting_seconds\S* ([6-9]|\d\d)`).MatchString(metrics), "it hasn't")
		})
	}
	eventually(t, "the source has stored its --from", func() error {
		offsets, err := k.broker.admin.FetchOffsets(t.Context(), "twinsurge-"+k.cluster.name()+"-identities")
		return unless(len(offsets[k.topic]) > 0, "got %v, %v", offsets, err)
	})
	k.add(7, time.Now(), true)
	first.stop()
	first = k.source(k.right...)
	must(t, second.Process.Signal(syscall.SIGSTOP)) // so that it is the later to register, however busy the machine
	k.cluster.Heal()
	k.readBy(7, first)
	must(t, second.Process.Signal(syscall.SIGCONT))
	second.isRefused()
	k.add(4, time.Now(), true)
	k.readBy(11, first)
}

func TestIdentitiesThatAreForcedInACutAreRefusedAtTheHeal(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	k.cluster.Cut()
	k.add(7, time.Now().Add(-30*time.Second), true)
	first := k.source(append(k.right, "--distinct-from", "offsets", "--without-other-region")...) // so that the mirror's connector is the one to stop
	second := k.mirror.source(append(k.wrong, "--without-other-region")...)
	first.reports(`records_total\{outcome="accepted"`, 7)
	second.reports(`records_total\{outcome="accepted"`, 7)
	fails(t, `--distinct-from "rides"`, k.mirror.sourceArgs(append(k.wrong, "--region", east)...)...)
	k.cluster.Heal()
	second.isRefused()
	k.add(4, time.Now(), true)
	k.readBy(k.written+7, first)
}

func TestATopicThatWasAdmittedBeforeACutGoesOnAndRefusesItsMirror(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	k.add(5, time.Now(), false)
	first := k.source(k.right...)
	k.readBy(k.written, first)
	k.cluster.Cut()
	k.cluster.waitUntilCutShows()
	k.add(7, time.Now(), true)
	fails(t, `--distinct-from "rides"`, k.mirror.sourceArgs(k.wrong...)...)
	first.reports(`records_total\{outcome="accepted"`, 12)
	first.stop()
	k.add(2, time.Now(), true)
	first = k.source(k.right...)
	first.reports(`records_total\{outcome="accepted"`, 2)
	k.cluster.Heal()
	k.add(4, time.Now(), true)
	k.readBy(k.written, first)

	k.cluster.kill(k.cluster.names(west)...)
	stalled := k.mirror.source(append(k.right, "--region", west)...)
	eventually(t, "a source that can't register says that it waits", func() error {
		_, metrics, _ := knock(nil, "http://"+stalled.metrics+"/metrics", "", "")
		return unless(regexp.MustCompile(`_waiting_seconds\S* [1-9]`).MatchString(metrics), "it doesn't")
	})
}

func TestTheLaterTopicStatesThatItIsDistinct(t *testing.T) {
	long(t)
	c := newCluster(t)
	k, other := newCopied(t, c), newCopied(t, c)
	other.add(2, time.Now(), false)
	byOffsets := other.source(other.wrong...)
	other.readBy(2, byOffsets)
	k.add(3, time.Now(), true)
	fails(t, `--distinct-from "offsets"`, k.sourceArgs(k.right...)...)
	stated := append(k.right, "--distinct-from", "offsets")
	first := k.source(stated...)
	second := k.mirror.source(stated...)
	k.readBy(3, first, second)

	// The earlier topic needs no statement, even at a restart. A new one with its scheme does.
	byOffsets.stop()
	other.add(2, time.Now(), false)
	other.readBy(4, other.source(other.wrong...))
	fails(t, `--distinct-from "rides"`, other.mirror.sourceArgs(other.wrong...)...)

	// A change of identity stops a mirror's connector that was left with the old one.
	first.stop()
	renamed := []string{"--distinct-from", "offsets", "--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {name: Fahrten \"é\", id: id}")}
	refusal := strings.Fields(execute("", k.sourceArgs(renamed...)...).stderr)
	first = k.source(append(renamed, "--replace-identity", refusal[len(refusal)-1])...)
	second.isRefused()
	fails(t, `--distinct-from "Fahrten \"é\""`, k.mirror.sourceArgs(stated...)...)
	k.add(2, time.Now(), true)
	k.readBy(5, first)
}

func TestAKafkaSourceNeedsATokenThatLetsItRegister(t *testing.T) {
	long(t)
	c := newSecuredCluster(t)
	b, _ := fakeBroker(t)
	r := newRides(t, c.cluster, b, 1)
	r.produce(0, 3)
	metrics := freeAddress(t)
	with := func(prefixes ...string) []string {
		return c.as(c.token(append(prefixes, "--scope", "write")...), "east-1",
			"kafka", "source", r.topic, "--brokers", b.address, "--source-prefix", "own/", "--metrics-listen", metrics)
	}
	fails(t, "--source-prefix kafka/identities", with("--source-prefix", "own/")...)
	fails(t, `begin with "other/" or "kafka/identities"`, with("--source-prefix", "other/", "--source-prefix", "kafka/identities")...)
	source := &rideSource{daemon(t, binary, with("--source-prefix", "own/", "--source-prefix", "kafka/identities")...), t, metrics}
	source.reports(`records_total\{outcome="accepted"`, 3)

	token := c.token("--scope", "write", "--source-prefix", "rides", "--source-prefix", "kafka/identities")
	k := newCopied(t, c.cluster)
	fails(t, `--distinct-from "offsets"`, c.as(token, "east-1", append(k.right, "kafka", "source", k.topic, "--brokers", k.broker.address)...)...)
	code, _, _ := c.ask("east-1", c.token("--scope", "write", "--source-prefix", "own/"), "/v1/events", `{"batches": [{"source": "kafka/identities", "first_seq": 1, "reserved": true}]}`)
	must(t, unless(code == 403, "a claim outside the token's prefixes is answered with %d", code))
	for source, want := range map[string]int{"own/claims": 200, "kafka/identities": 403} {
		code, _, _ = c.ask("east-1", c.token("--scope", "write", "--source-prefix", "own/"), "/v1/batches?source="+source, "")
		must(t, unless(code == want, "a list of %s is answered with %d", source, code))
	}
}
