package test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sr"
)

// stops runs a source that must exit with some words. It is for a topic among unrelated ones.
func (r *rides) stops(words string, flags ...string) {
	r.t.Helper()
	fails(r.t, words, r.sourceArgs(append(flags, "--distinct-from", "offsets")...)...)
}

func TestAMirrorIsNotReadByOffsetBesideItsTopic(t *testing.T) {
	long(t)
	k := newCopied(t, newCluster(t))
	b, _ := fakeBroker(t)
	unrelated := newRides(t, k.cluster, b, 1)
	k.mirror.topic = k.topic // as some mirrors name theirs
	k.mirror.broker.create(1, k.topic, k.topic+".dead")
	records := k.records(0, 20)
	k.write(records)
	k.mirror.write(records)
	first := k.source()
	k.readBy(20, first)
	fails(t, "by their offsets ("+k.topic+")", k.mirror.sourceArgs("--region", west)...)
	fails(t, "--distinct-from offsets", unrelated.sourceArgs()...)
	unrelated.produce(0, 3)
	unrelated.readBy(3, unrelated.source())

	export := fileWith(t, "export.ndjson", string(records[0].Value)+"\n")
	fails(t, "--distinct-from offsets", "send", export, "--dir", k.cluster.dir)
	k.cluster.run("send", fileWith(t, "other.ndjson", string(unrelated.records(0, 1)[0].Value)+"\n"), "--distinct-from", "offsets")
	unrelated.counted(4)

	// The earlier topic needs no statement, in either region.
	first.stop()
	k.produce(0, 1)
	k.readBy(21, k.source(), k.source("--region", west))
}

func TestSourcesOfVersion5UpgradeWithTheirFlags(t *testing.T) {
	long(t)
	c := newCluster(t)
	old := buildCommit(t, "9e3ba8e0")
	b, _ := fakeBroker(t)
	var topics []*rides
	var sources []*rideSource
	for range 3 {
		r := newRides(t, c, b, 1)
		r.mayBeCopied, r.flags = true, []string{"--group", r.topic}
		r.produce(0, 2)
		topics = append(topics, r)
	}
	late, topics := topics[2], topics[:2]
	for _, r := range topics {
		sources = append(sources, r.sourceOf(old))
	}
	for i, r := range topics {
		r.readBy(2, sources[i])
	}
	fails(t, "--distinct-from offsets", late.sourceArgs()...)
	topics[0].stops(`--source-prefix "kafka/"`, "--source-prefix", "another/", "--group", "another")
	for i, r := range topics {
		sources[i].stop()
		r.produce(0, 1)
		r.readBy(3, r.source())
	}
}

func TestAKafkaSourceStopsWhereItMightMiscount(t *testing.T) {
	long(t)
	c := newCluster(t)
	start := func(t *testing.T) (*rides, *kfake.Cluster) {
		b, fake := fakeBroker(t)
		return newRides(t, c, b, 1), fake
	}
	together(t, map[string]func(*testing.T){
		"a topic is given a second prefix": func(t *testing.T) {
			r, _ := start(t)
			r.produce(0, 20)
			first := r.source()
			r.readBy(20, first)
			r.stops(`--source-prefix "kafka/"`, "--source-prefix", "kafka/west/", "--region", west)
			first.stop()
			r.stops(`--source-prefix "kafka/"`, "--source-prefix", "a/", "--group", "again")
			r.readBy(20, r.source())
		},
		"two prefixes start together": func(t *testing.T) {
			r, _ := start(t)
			r.produce(0, 20)
			sources := []*rideSource{r.source(), r.source("--source-prefix", "kafka/west/", "--region", west)}
			exited := make(chan int, 2)
			for i, source := range sources {
				go func() {
					source.Process.Wait()
					exited <- i
				}()
			}
			eventually(t, "one is refused", func() error { return unless(len(exited) > 0, "both run") })
			r.readBy(20, sources[1-<-exited])
		},
		"a topic is compacted": func(t *testing.T) {
			r, _ := start(t)
			r.produce(0, 2)
			source := r.source()
			r.readBy(2, source)
			r.broker.set(r.topic, "cleanup.policy", "compact")
			source.isRefused()
			r.stops("--allow-compacted")
			r.readBy(2, r.source("--allow-compacted"))
		},
		"the brokers won't say whether it is": func(t *testing.T) {
			r, fake := start(t)
			r.broker.set(r.topic, "cleanup.policy", "compact")
			fake.ControlKey(kmsg.DescribeConfigs.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
				fake.KeepControl()
				res := req.ResponseKind().(*kmsg.DescribeConfigsResponse)
				for _, asked := range req.(*kmsg.DescribeConfigsRequest).Resources {
					res.Resources = append(res.Resources, kmsg.DescribeConfigsResponseResource{
						ErrorCode: kerr.TopicAuthorizationFailed.Code, ResourceType: asked.ResourceType, ResourceName: asked.ResourceName})
				}
				return res, nil, true
			})
			write := func(n int, key string) {
				for _, record := range r.records(0, n) {
					record.Key = []byte(key)
					r.write([]*kgo.Record{record})
				}
			}
			write(1, "a")
			r.transact(3)(kgo.TryAbort)
			write(1, "b")
			source := r.source()
			r.readBy(2, source)
			source.stop()
			write(5, "c")
			fake.Compact()
			r.stops("removed offset 6 of partition 0")
		},
		"the brokers have no topic IDs": func(t *testing.T) {
			fake, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.MaxVersions(kversion.V2_7_0()))
			must(t, err)
			t.Cleanup(fake.Close)
			b := &broker{t: t, address: fake.ListenAddrs()[0]}
			b.admin = kadm.NewClient(b.client())
			r := newRides(t, c, b, 1)
			r.produce(0, 2)
			r.stops("--allow-no-topic-id")
			r.readBy(2, r.source("--allow-no-topic-id"))
		},
		"a nested message follows a map": func(t *testing.T) {
			r, _ := start(t)
			registry := fakeRegistry(t)
			framing := register(t, registry.URL(), "p", sr.Schema{Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; message E { map<string, string> tags = 1;
				message Asked { int64 at = 1; string cell = 2; } message Free { int64 at = 1; string cell = 2; } }`})
			value := fmt.Appendf(append(framing, 4, 0, 2, 2<<3|2, byte(len(r.cell))), "%s", r.cell) // Asked, as Python's serializer numbers it
			r.write([]*kgo.Record{{Topic: r.topic, Value: value}})
			r.flags = []string{"--schema-registry", registry.URL(), "--mapping", fileWith(t, "m.yaml", "cell: cell\ntime: {from: kafka:timestamp, format: timestamp}\n"+
				"actor: {from: cell, format: string}\nkind: {from: kafka:schema, values: {E.Asked: RIDE_REQUEST, E.Free: DRIVER_AVAILABLE}}")}
			r.stops("--count-map-entries=false")
			r.readBy(1, r.source("--count-map-entries"))
		},
		"version 4 began the topic": func(t *testing.T) {
			r, _ := start(t)
			mapping := func(time, fare string) []string {
				return []string{"--mapping", fileWith(t, "m.yaml", "cell: cell\nactor: {from: who}\nkind: {from: kind}\n"+
					"time: {from: at, "+time+"}\nfare: {from: fare, unit: cents"+fare+"}")}
			}
			trip := func(cents int) {
				for _, kind := range []string{"RIDE_REQUEST", "TRIP_COMPLETED"} {
					r.write([]*kgo.Record{{Topic: r.topic, Value: fmt.Appendf(nil, `{"at": %d, "cell": %q, "who": 1, "kind": %q, "fare": %d}`, r.timeMs, r.cell, kind, cents)}})
				}
			}
			const unix, atEnd = "format: unix_ms", ", for: [TRIP_COMPLETED]"

			// Version 4 stored these events, and what is in Kafka but for the mark of today's reading.
			trip(1)
			source := r.source(mapping(unix, ", for: [RIDE_REQUEST, TRIP_COMPLETED]")...)
			r.readBy(1, source)
			source.stop()
			for _, group := range []string{"twinsurge-" + c.name() + "-identities", (&pipeline{cluster: c}).group(east)} {
				offsets, err := r.broker.admin.FetchOffsets(t.Context(), group)
				must(t, err)
				offset := offsets[r.topic][0].Offset
				offset.Metadata = strings.Replace(offset.Metadata, `,"reading":5`, "", 1)
				must(t, r.broker.admin.CommitAllOffsets(t.Context(), group, kadm.Offsets{r.topic: {0: offset}}))
			}

			trip(1000)
			r.stops("for: [TRIP_COMPLETED]", mapping(unix, "")...)
			r.stops("prompt: false", mapping(`format: "%F %R", zone: America/New_York`, atEnd)...)
			r.readBy(2, r.source(append(mapping(unix, atEnd), "--region", west)...)) // which reads the first trip again
			got := c.totalsSoFar(r.cell).FareCents
			must(t, unless(got == 1002, "the fares add up to %d", got))
		},
	})
}

// A copy of the broker's disk has its epoch too, so the later records get the offsets and the epoch of the lost ones.
func TestRecordsCountAfterKafkaIsRestoredFromACopyOfItsDisk(t *testing.T) {
	p := plainPipeline(t, "--ranges", "8")
	r := newRides(t, p.cluster, p.broker, 1)
	whileDown := func(change func() error) {
		must(t, p.broker.process.Process.Signal(syscall.SIGTERM))
		p.broker.process.Wait()
		must(t, change())
		p.broker.start()
	}
	backup := t.TempDir()
	r.produce(0, 1)

	// This topic's source runs throughout, and the copy has it as a member of its group.
	live := newRides(t, p.cluster, p.broker, 1)
	running := live.source("--group", "live", "--reused-offsets", "count")
	readLive := func(n int, total uint64) {
		live.produce(0, n)
		live.readBy(total, running)
		live.committed("live")
	}
	readLive(1, 1)
	whileDown(func() error { return os.CopyFS(backup, os.DirFS(p.broker.data)) })
	r.produce(0, 5)
	source := r.source()
	r.readBy(6, source)
	source.stop()
	readLive(5, 6)
	whileDown(func() error {
		return cmp.Or(running.Process.Signal(syscall.SIGSTOP), os.RemoveAll(p.broker.data), os.CopyFS(p.broker.data, os.DirFS(backup)))
	})
	live.produce(0, 8) // so that the source's position is within the topic again
	must(t, running.Process.Signal(syscall.SIGCONT))
	live.counted(14)

	r.produce(0, 8) // three more than were lost
	r.stops("--reused-offsets count")
	source = r.source("--reused-offsets", "count")
	r.readBy(14, source)
	source.stop()

	// A source without the flag finds the records under their second names.
	again := r.source("--region", west)
	r.readBy(14, again)
	again.reports(`records_total\{outcome="duplicate"`, 9)
}

func TestASourceThatCannotFindItsOffsetsHoldsUpNoRebalance(t *testing.T) {
	long(t)
	c := newCluster(t)
	b, fake := fakeBroker(t)
	r := newRides(t, c, b, 2)
	r.produce(0, 3)
	r.produce(1, 4)

	// Once a source has its partitions, it looks for their offsets in an earlier release's group too.
	var joined, asked, mended atomic.Bool
	fake.ControlKey(kmsg.JoinGroup.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
		joined.CompareAndSwap(false, req.(*kmsg.JoinGroupRequest).ProtocolType == "consumer")
		return nil, nil, false
	})
	fake.ControlKey(kmsg.OffsetFetch.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
		groups := req.(*kmsg.OffsetFetchRequest).Groups
		if !joined.Load() || mended.Load() || len(groups) != 1 || groups[0].Group != "twinsurge-east" {
			return nil, nil, false
		}
		fake.KeepControl()
		asked.Store(true)
		res := req.ResponseKind().(*kmsg.OffsetFetchResponse)
		res.Groups = []kmsg.OffsetFetchResponseGroup{{Group: groups[0].Group, ErrorCode: kerr.CoordinatorLoadInProgress.Code}}
		return res, nil, true
	})
	first := r.source()
	eventually(t, "the first source is stuck", func() error { return unless(asked.Load(), "it isn't") })
	second, group := r.source(), (&pipeline{cluster: c}).group(east)
	eventually(t, "both are members", func() error {
		groups, err := b.admin.DescribeGroups(t.Context(), group)
		return unless(groups[group].State == "Stable" && len(groups[group].Members) == 2, "got %v, %v", groups[group], err)
	})
	mended.Store(true)
	r.readBy(7, first, second)
}

func TestASourceStopsAtANumberThatACopyCouldSpellOtherwise(t *testing.T) {
	long(t)
	b, _ := fakeBroker(t)
	r := newRides(t, newCluster(t), b, 1)
	records := r.records(0, 1)
	records[0].Value = append([]byte(`{"trip": "7.50", `), records[0].Value[1:]...)
	r.write(records)
	mapping := func(more string) string {
		file := filepath.Join(t.TempDir(), "mapping.yaml")
		const rest = `time: {from: time_ms, format: unix_ms}, cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: time_ms}`
		must(t, os.WriteFile(file, []byte("{identity: {name: trips, id: trip"+more+"}, "+rest+"}"), 0o600))
		return file
	}
	r.stops("as_written", "--mapping", mapping(""))
	r.readBy(1, r.source("--mapping", mapping(", as_written: true")))
}
