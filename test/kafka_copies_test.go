package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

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
	const plain = "cell: cell\nkind: {always: RIDE_REQUEST}\ntime: {from: at, format: unix_ms}\nactor: {from: id}\n"
	k.right = []string{"--source-prefix", k.topic, "--mapping", fileWith(t, "m.yaml", plain+"identity: {name: "+k.topic+", id: id}")}
	k.wrong = []string{"--source-prefix", k.topic, "--mapping", fileWith(t, "m.yaml", plain), "--region", west}
	for i, r := range []*rides{k.rides, k.mirror} {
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

// refusesTheSecond requires that the first source goes on, and that nothing has counted twice but for some records.
func (k *copied) refusesTheSecond(first, second *rideSource, twice uint64) {
	k.flowsUntilRefused(second)
	k.add(4, time.Now().Add(10*time.Second), true)
	k.readBy(k.written+twice, first)
}

func TestAMirrorUnderAnotherIdentityIsRefusedBeforeItCounts(t *testing.T) {
	long(t)
	c := newCluster(t)
	together(t, map[string]func(*testing.T){
		"it is read from the middle of ten seconds": func(t *testing.T) {
			k := newCopied(t, c)
			began := time.Now().Add(-time.Minute).Truncate(10 * time.Second)
			k.add(500, began, true)
			k.add(3, began.Add(5*time.Second), true)
			first := k.source(k.right...)
			k.readBy(k.written, first)
			fails(t, "a copy of the record", k.mirror.sourceArgs(append(k.wrong, "--from", began.Add(time.Second).Format(time.RFC3339))...)...)
			k.readBy(k.written, first)
		},
		"the mirror begins in the middle of ten seconds": func(t *testing.T) {
			k := newCopied(t, c)
			first := k.source(k.right...)
			second := k.mirror.source(k.wrong...)
			at := time.Now()
			k.add(500, at, false)
			k.readBy(k.written, first)
			k.add(9, at, true)
			k.refusesTheSecond(first, second, 0)
		},
		"both connectors start at once": func(t *testing.T) {
			k := newCopied(t, c)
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
		},
		"it begins to feed a topic that is being read, and both readers are in step": func(t *testing.T) {
			k := newCopied(t, c)
			first := k.source(k.right...)
			k.add(1, time.Now().Add(-time.Minute), false)
			k.readBy(k.written, first)
			for _, age := range []time.Duration{2 * time.Minute, time.Minute} {
				at := time.Now().Add(-age)
				own := fmt.Appendf(nil, `{"at": %d, "cell": %q, "id": 1000000}`, at.UnixMilli(), k.cell)
				must(t, k.producers[1].ProduceSync(t.Context(), &kgo.Record{Topic: k.mirror.topic, Value: own, Timestamp: at}).FirstErr())
			}
			second := k.mirror.source(k.wrong...)
			second.reports(`records_total\{outcome="accepted"`, 2)
			k.flowsUntilRefused(first, second)
		},
		"it is first read in a cut, whose records count twice": func(t *testing.T) {
			k := newCopied(t, startCluster(t))
			first := k.source(k.right...)
			k.add(5, time.Now().Add(-time.Minute), false)
			k.readBy(k.written, first)
			k.cluster.Cut()
			k.add(7, time.Now().Add(-30*time.Second), true)
			first.reports(`records_total\{outcome="accepted"`, 12)
			second := k.mirror.source(k.wrong...)
			second.reports(`records_total\{outcome="accepted"`, 7)
			k.cluster.Heal()
			k.readBy(k.written+7, first)
			eventually(t, "the west hears the east", func() error {
				var got reading
				err := get(fmt.Sprint(k.cluster.any(west), "/v1/cells/", k.cell, "?min_watermark_ms=", time.Now().UnixMilli()), &got)
				return unless(err == nil && !got.Partial, "it is partial (%v)", err)
			})
			k.refusesTheSecond(first, second, 7)
		},
	})
}
