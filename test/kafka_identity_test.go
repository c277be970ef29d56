package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestKafkaIdentitiesAndOffsetsNameTheirClusters(t *testing.T) {
	long(t)
	production, staging := newCluster(t), startCluster(t)
	together(t, map[string]func(*testing.T){
		"two Kafka clusters have a topic of one name": func(t *testing.T) {
			for _, flags := range [][]string{nil, {"--source-prefix", "own/"}} {
				first, _ := fakeBroker(t)
				r := newRides(t, production, first, 1)
				other := *r
				other.broker, _ = fakeBroker(t)
				other.broker.create(1, r.topic, r.topic+".dead")
				r.produce(0, 100)
				other.produce(0, 50)
				r.readBy(100, r.source(flags...))
				r.readBy(150, other.source(append(flags, "--region", west)...))
			}
		},
		"two clusters read one topic": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, production, b, 4)
			other := *r
			other.cluster = staging
			for partition := range int32(4) {
				r.produce(partition, 25)
			}
			first := r.source()
			r.readBy(100, first)
			second := other.source()
			other.readBy(100, second)
			for partition := range int32(4) {
				r.produce(partition, 1)
			}
			r.readBy(104, first)
			other.readBy(104, second)
		},
		"two clusters are given one group": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, production, b, 2)
			other := *r
			other.cluster = staging
			r.produce(0, 10)
			first := r.source("--group", "shared")
			r.readBy(10, first)
			const words = "each cluster needs a group of its own"
			fails(t, words, newRides(t, staging, b, 1).sourceArgs("--group", "shared")...) // for its members
			first.stop()
			fails(t, words, other.sourceArgs("--group", "shared")...) // for its offsets
		},
		"a topic has the longest name": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, production, b, 1)
			for i := range uint64(2) {
				r.topic = fmt.Sprint(strings.Repeat("r", 243), i)
				b.create(1, r.topic, r.topic+".dead")
				r.produce(0, 3)
				r.readBy(3*(i+1), r.source())
			}
		},
		"a record is read in two ways": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, production, b, 1)
			r.produce(0, 1)
			first := r.source()
			r.readBy(1, first)
			first.stop()
			file := filepath.Join(t.TempDir(), "mapping.yaml")
			must(t, os.WriteFile(file, []byte(`{time: {from: time_ms, format: unix_ms}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: time_ms}}`), 0o600))
			r.produce(0, 4)
			second := r.source("--group", "again", "--mapping", file, "--reused-offsets", "dead-letter")
			r.readBy(5, second)
			second.reports(`records_total\{outcome="identity_reused"`, 1)
		},
	})
}

func TestAKafkaTopicThatIsMadeAnewCountsAnew(t *testing.T) {
	p := plainPipeline(t)
	r := newRides(t, p.cluster, p.broker, 1)
	running, stopped := r.source(), r.source("--region", west, "--group", "own")
	r.produce(0, 100)
	r.readBy(100, running, stopped)
	stopped.stop()
	offsets, err := p.broker.admin.FetchOffsets(t.Context(), "own")
	must(t, err)

	p.broker.makeAnew(r.topic)
	r.produce(0, 50)
	r.readBy(150, running)
	running.reports("truncations_total", 1)
	running.stop()

	// A commit that was on its way puts an offset of the old topic into the new one.
	must(t, p.broker.admin.CommitAllOffsets(t.Context(), "own", offsets.Offsets()))
	r.produce(0, 70)
	r.readBy(220, r.source("--region", west, "--group", "own"))
}

// A broker loses the ends of its logs in a crash, and gives their offsets to new records.
func TestKafkaRecordsThatTakeLostOffsetsCount(t *testing.T) {
	p := plainPipeline(t)
	type scenario struct {
		down     bool   // the source is stopped until the new records are there
		fresh    uint64 // how many those are, after 10 were lost
		upgraded bool   // an earlier release had the topic, so the lost records have short names
		rides    *rides
		source   *rideSource
		log      string
		synced   int64
	}
	scenarios := []*scenario{{fresh: 5}, {fresh: 15}, {down: true, fresh: 5}, {down: true, fresh: 10}, {down: true, fresh: 15}, {upgraded: true, fresh: 15}}
	for _, s := range scenarios {
		s.rides = newRides(t, p.cluster, p.broker, 2)
		if s.upgraded {
			must(t, p.broker.admin.CommitAllOffsets(t.Context(), "twinsurge-east", kadm.Offsets{s.rides.topic: {0: {Metadata: "twinsurge-member"}}}))
		}
		s.source = s.rides.source()
		s.rides.produce(0, 10)
		s.log = filepath.Join(p.broker.data, s.rides.topic+"-0", fmt.Sprintf("%020d.log", 0))
		file, err := os.Stat(s.log)
		must(t, err)
		s.synced = file.Size()
		s.rides.produce(0, 10)
	}
	for _, s := range scenarios {
		s.rides.readBy(20, s.source)
		s.rides.committed(p.group(east))
		if s.down {
			s.source.stop()
		}
	}
	must(t, p.broker.process.Process.Kill())
	p.broker.process.Wait()
	checks := map[string]func(*testing.T){}
	for _, s := range scenarios {
		must(t, os.Truncate(s.log, s.synced))
		checks[fmt.Sprintf("down=%v,fresh=%d", s.down, s.fresh)] = func(t *testing.T) {
			r := s.rides
			r.t, s.source.t = t, t
			r.produce(0, int(s.fresh))
			r.produce(1, 7)
			if s.down {
				s.source = r.source()
			}
			r.readBy(27+s.fresh, s.source)
			s.source.reportsATruncation()
			r.readBy(27+s.fresh, r.source("--region", west)) // which never saw what was lost
		}
	}
	p.broker.start()
	together(t, checks)
}

func TestThreeBrokersElectALeaderThatLacksRecords(t *testing.T) {
	onRequest(t)
	k, c := trioAndCluster(t)
	k.address = k.addresses[2]
	k.admin = kadm.NewClient(k.client(kgo.RequestRetries(2)))
	r := newRides(t, c, k.broker, 1)
	var placement kadm.AlterPartitionAssignmentsReq
	placement.Assign(r.topic, 0, []int32{0, 1})
	_, err := k.admin.AlterPartitionAssignments(t.Context(), placement)
	must(t, err)
	k.set(r.topic, "min.insync.replicas", "1")
	partitionIs := func(what string, holds func(kadm.PartitionDetail) bool) {
		eventually(t, "the partition is "+what, func() error {
			topics, err := k.admin.ListTopics(t.Context(), r.topic)
			return unless(err == nil && holds(topics[r.topic].Partitions[0]), "got %v, %v", topics, err)
		})
	}
	partitionIs("on brokers 0 and 1", func(p kadm.PartitionDetail) bool { return len(p.ISR) == 2 && len(p.Replicas) == 2 })
	source := r.source()
	r.produce(0, 10)
	r.readBy(10, source)
	k.kill(1)
	r.produce(0, 10)
	r.counted(20)
	r.committed((&pipeline{cluster: c}).group(east))
	k.kill(0)
	k.start(1)
	partitionIs("led by the broker that was behind", func(p kadm.PartitionDetail) bool {
		k.admin.ElectLeaders(t.Context(), kadm.ElectLiveReplica, kadm.TopicsSet{r.topic: {0: {}}})
		return p.Leader == 1
	})
	r.produce(0, 15)
	r.readBy(35, source)
	source.reportsATruncation()
	r.readBy(35, r.source("--region", west))
}
