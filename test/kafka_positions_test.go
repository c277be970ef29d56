package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestMissingOffsetsAreNoFirstStart(t *testing.T) {
	p := plainPipeline(t)
	group := p.group(east)
	fromNow := []string{"--from", "0s"}
	// begun returns a source that has passed over 20 records.
	begun := func(r *rides) *rideSource {
		records := r.records(0, 20)
		for _, record := range records {
			record.Timestamp = time.Now().Add(-time.Minute)
		}
		r.write(records)
		source := r.source(fromNow...)
		r.committed(group)
		return source
	}
	together(t, map[string]func(*testing.T){
		"it restarts in the other region": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			begun(r).stop()
			r.produce(0, 7)
			r.readBy(7, r.source(append(fromNow, "--region", west)...))
		},
		"the topic is made again": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			begun(r).stop()
			r.broker.makeAnew(r.topic)
			r.produce(0, 7)
			source := r.source(fromNow...)
			r.readBy(7, source)
			source.reportsATruncation()
		},
	})

	// The partition loses records that the source has passed over.
	r := newRides(t, p.cluster, p.broker, 1)
	begun(r).stop()
	must(t, p.broker.process.Process.Kill())
	p.broker.process.Wait()
	must(t, os.Truncate(filepath.Join(p.broker.data, r.topic+"-0", fmt.Sprintf("%020d.log", 0)), 0))
	p.broker.start()
	r.produce(0, 25)
	source := r.source(fromNow...)
	r.readBy(25, source)
	source.reportsATruncation()
}

// replacing returns the flags of a new identity, with those that the refusal names.
func (k *copied) replacing(mapping string) []string {
	flags := []string{"--mapping", fileWith(k.t, "m.yaml", copiedMapping+mapping)}
	refusal := strings.Fields(execute("", k.sourceArgs(flags...)...).stderr)
	must(k.t, unless(refusal[len(refusal)-2] == "--replace-identity", "the refusal is %s", refusal))
	return slices.Clip(append(flags, refusal[len(refusal)-2:]...))
}

func TestAChangeOfIdentitiesCountsEachRecordOnce(t *testing.T) {
	long(t)
	t.Parallel()
	c := startCluster(t, "--commit-every", "100ms") // so that a poll is nearly always on its way
	k := newCopied(t, c)
	whileWriting := func(do func()) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			do()
		}()
		for {
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
				k.add(1, time.Now(), false)
			}
		}
	}

	// A connector that has not stopped may have sent more than it committed.
	byOffsets := []string{"--mapping", fileWith(t, "m.yaml", copiedMapping)}
	k.add(5, time.Now(), false)
	old := k.source(byOffsets...)
	k.readBy(5, old)
	named := k.replacing("identity: {name: rides, id: [cell, id]}")
	fails(t, "may have sent records beyond its offset", k.sourceArgs(named...)...)
	whileWriting(func() {
		eventually(t, "records flow", func() error { return unless(old.value(`records_total\{outcome="accepted"`) > 50, "they don't") })
		old.stop()
	})
	stoppedAt, err := k.broker.admin.FetchOffsets(t.Context(), (&pipeline{cluster: c}).group(east))
	must(t, err)
	setOffsets := func(offsets kadm.Offsets) {
		must(t, k.broker.admin.CommitAllOffsets(t.Context(), (&pipeline{cluster: c}).group(east), offsets))
	}
	setOffsets(kadm.Offsets{k.topic: {0: {}}})
	fails(t, "may have sent records beyond its offset", k.sourceArgs(named...)...)
	_, err = k.broker.admin.DeleteGroup(t.Context(), (&pipeline{cluster: c}).group(east))
	must(t, err)
	fails(t, "its offsets were deleted", k.sourceArgs(named...)...)
	setOffsets(kadm.Offsets{k.topic: {0: stoppedAt[k.topic][0].Offset}})
	fails(t, "has no offset in partition 1", k.sourceArgs(named...)...)
	setOffsets(stoppedAt.Offsets())

	// A connector that stands by has sent nothing, and will.
	joined := make(chan struct{}, 1)
	standby := k.broker.client(kgo.ConsumerGroup((&pipeline{cluster: c}).group(east)), kgo.ConsumeTopics(k.topic), kgo.DisableAutoCommit(),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { joined <- struct{}{} }))
	<-joined
	fails(t, "still runs", k.sourceArgs(append(named, "--region", west)...)...)
	standby.Close()
	original, fromTheStart := k.source(named...), k.source(append(named, "--region", west)...)
	k.readBy(k.written, original, fromTheStart)
	fromTheStart.stop()

	// The mirror is behind at the stop, and still at the start.
	k.flags = []string{"--distinct-from", "offsets"}
	k.mirror.flags = k.flags
	mirror := k.mirror.source(append(k.right, "--region", west)...)
	k.add(6, time.Now(), true)
	k.readBy(k.written, original, mirror)
	mirror.stop()
	before := time.Now()
	k.add(6, before, true)
	k.add(6, before, false)
	k.readBy(k.written, original)
	original.stop()
	renamed := k.replacing("identity: {name: rides, source: cell, seq: id}")
	original = k.source(renamed...)
	k.add(1, before, false)
	k.readBy(k.written, original)
	fails(t, "give a --from", k.mirror.sourceArgs(renamed...)...)
	mirror = k.mirror.source(append(renamed, "--region", west, "--from", "0s", "--distinct-from", renamed[len(renamed)-1])...)
	k.readBy(k.written, mirror)
	k.written -= 7
	k.producers[0], k.topic = k.producers[1], k.mirror.topic
	k.add(7, before, false)
	k.add(3, time.Now(), false)
	k.readBy(k.written, original, mirror)
}

func TestAKafkaSourcesOffsetsAndSchemeAreItsOwn(t *testing.T) {
	long(t)
	c := newCluster(t)
	together(t, map[string]func(*testing.T){
		"an operator has set its group's offsets": func(t *testing.T) {
			k := newCopied(t, c)
			k.add(4, time.Now(), false)
			must(t, k.broker.admin.CommitAllOffsets(t.Context(), "surge", kadm.Offsets{k.topic: {0: {}}}))
			k.readBy(4, k.source(append(k.right, "--group", "surge")...))
		},
		"Kafka takes no commit at the stop": func(t *testing.T) {
			k := newCopied(t, c)
			var fake *kfake.Cluster
			k.broker, fake = fakeBroker(t)
			k.broker.create(1, k.topic, k.topic+".dead")
			k.producers[0] = k.broker.client()
			k.add(1, time.Now(), false)
			source := k.source(k.right...)
			k.readBy(1, source)
			fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.OffsetCommit}, Err: kerr.CoordinatorLoadInProgress, Count: -1})
			k.add(1, time.Now(), false)
			k.counted(2)
			must(t, source.Process.Signal(syscall.SIGTERM))
			must(t, unless(source.Wait() != nil, "it stopped as if all were committed"))
		},
	})
}

func TestAMirrorThatWasReadByOffsetIsCheckedOnceItsTopicHasAnIdentity(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	const events = "events: {request: {}}\n"
	old := []string{"--mapping", fileWith(t, "m.yaml", copiedMapping+events)}
	k.add(2, time.Now(), false)
	k.addToMirrorAlone(time.Now())
	original := k.source(old...)
	k.readBy(2, original)
	mirror := k.mirror.source(append(old, "--distinct-from", "offsets")...)
	k.readBy(3, original, mirror)
	original.stop()
	mirror.stop()
	k.add(4, time.Now(), true)
	k.readBy(7, k.source(k.replacing(events+"identity: {name: rides, id: id}")...))
	fails(t, `--distinct-from "rides"`, k.mirror.sourceArgs(old...)...)
}

// A second cluster of the same name stands for the first, once that has forgotten its claims.
func TestATopicThatIsMadeAgainInALongStopIsReadFromItsStart(t *testing.T) {
	long(t)
	t.Parallel()
	found := func() *cluster {
		c := &cluster{t: t, dir: clusterDir(t), named: 0xa000000000000002}
		c.launch("--ranges", "8")
		return c
	}
	b, _ := fakeBroker(t)
	r := newRides(t, found(), b, 1)
	r.produce(0, 1)
	source := r.source()
	r.readBy(1, source)
	source.stop()
	r.cluster.Down()
	r.broker.makeAnew(r.topic)
	r.produce(0, 7)
	r.cluster = found()
	r.readBy(7, r.source("--from", "0s", "--region", west))
}
