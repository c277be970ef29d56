package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// sentByEarlierRelease writes the topic's first n records, and stores them under their short name.
func (r *rides) sentByEarlierRelease(n int) {
	records := r.records(0, n)
	r.write(records)
	r.storeShort(east, 0, records)
}

// storeShort stores records of partition 0 as an earlier release would.
func (r *rides) storeShort(region string, offset int64, records []*kgo.Record) {
	var events []json.RawMessage
	for _, record := range records {
		events = append(events, record.Value)
	}
	body, _ := json.Marshal(map[string]any{"batches": []any{map[string]any{"source": "kafka/" + r.topic + "/0", "first_seq": offset, "events": events, "digest_each": false}}})
	eventually(r.t, "the records are stored", func() error {
		res, err := http.Post(r.cluster.any(region)+"/v1/events", "application/json", strings.NewReader(string(body)))
		if err != nil {
			return err
		}
		defer res.Body.Close()
		return unless(res.StatusCode == http.StatusOK, "got %s", res.Status)
	})
}

func (r *rides) committedByEarlierRelease(offset int64) {
	offsets := kadm.Offsets{r.topic: {0: {At: offset, Metadata: "twinsurge-member"}}}
	must(r.t, r.broker.admin.CommitAllOffsets(r.t.Context(), "twinsurge-east", offsets))
}

// awaitBoundary waits until a connector has decided which records keep their short names.
func (r *rides) awaitBoundary() {
	store := "twinsurge-" + r.cluster.name()
	eventually(r.t, "a boundary is stored", func() error {
		offsets, err := r.broker.admin.FetchOffsets(r.t.Context(), store)
		return unless(len(offsets[r.topic]) > 0, "got %v, %v", offsets, err)
	})
}

// mapping returns a file for the API's own fields but for the time.
func (r *rides) mapping(time string) string {
	path := filepath.Join(r.t.TempDir(), "mapping.yaml")
	must(r.t, os.WriteFile(path, []byte("cell: cell\nlat: lat\nlng: lng\nkind: {always: RIDE_REQUEST}\nactor: {from: actor}\ntime: "+time), 0o600))
	return path
}

// allow gives the user "app" a right, and waits until the broker has it.
func (b *broker) allow(resources *kadm.ACLBuilder, pattern kadm.ACLPattern, operation kadm.ACLOperation) {
	acl := resources.Allow("User:app").AllowHosts("*").ResourcePatternType(pattern).Operations(operation)
	created, err := b.admin.CreateACLs(b.t.Context(), acl)
	must(b.t, err)
	must(b.t, created[0].Err)
	eventually(b.t, "the broker has the ACL", func() error {
		described, err := b.admin.DescribeACLs(b.t.Context(), acl)
		return unless(err == nil && len(described[0].Described) > 0, "got %v, %v", described, err)
	})
}

func TestTheKafkaSourceCountsEachRecordOnceInNarrowCases(t *testing.T) {
	long(t)
	t.Parallel()
	c := startCluster(t)
	together(t, map[string]func(*testing.T){
		"Kafka shows no trace of the earlier release": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.sentByEarlierRelease(30)
			r.produce(0, 20)
			r.readBy(50, r.source())
		},
		"an election falls between two connectors' first starts": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.sentByEarlierRelease(30)
			r.committedByEarlierRelease(30)
			var held, refused atomic.Bool
			release := make(chan struct{})
			fake.ControlKey(kmsg.OffsetCommit.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
				if !held.Swap(true) { // the first connector's boundary
					fake.SleepControl(func() { <-release })
				}
				return nil, nil, false
			})
			first := r.source()
			eventually(t, "the first connector stores a boundary", func() error { return unless(held.Load(), "it hasn't") })
			fake.ControlKey(kmsg.JoinGroup.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
				refused.Store(req.(*kmsg.JoinGroupRequest).ProtocolType != "consumer")
				return nil, nil, false
			})
			fake.ShufflePartitionLeaders()
			r.produce(0, 10)
			second := r.source("--region", west)
			eventually(t, "the second connector reads the topic, or waits for the first", func() error {
				lag, known := second.lags()[0]
				return unless(known && lag == 0 || refused.Load(), "it does neither")
			})
			close(release)
			r.readBy(40, first, second)
		},
		"retention overtakes it, and later records have earlier timestamps": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.produce(0, 5)
			source := r.source()
			r.readBy(5, source)
			fault := fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Err: kerr.KafkaStorageError, Count: -1})
			backfill := r.records(0, 30)
			for _, record := range backfill {
				record.Timestamp = time.Now().Add(-10 * time.Minute)
			}
			r.write(backfill)
			r.expire(0, 25)
			fault.Remove()
			r.produce(0, 1)
			r.readBy(16, source)
			source.reports("expired_offsets_total", 20)
		},
		"a record has a large field that isn't read": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.write([]*kgo.Record{{Topic: r.topic, Value: fmt.Appendf(nil, `{"at": %d, "cell": %q, "actor": 1, "route": "%070000d"}`, r.timeMs, r.cell, 0)}})
			r.readBy(1, r.source("--mapping", r.mapping("{from: at, format: unix_ms}")))
		},
		"the cluster doesn't answer": func(t *testing.T) {
			b, _ := fakeBroker(t)
			metrics := freeAddress(t)
			source := &rideSource{daemon(t, binary, "kafka", "source", "rides", "--brokers", b.address, "--addr", freeAddress(t), "--metrics-listen", metrics), t, metrics}
			source.reports("lag_known", 0)
		},
		"the hour that repeats": func(t *testing.T) {
			for _, upgraded := range []bool{false, true} {
				b, _ := fakeBroker(t)
				r := newRides(t, c, b, 1)
				b.set(r.topic, "retention.ms", "-1")
				decided := 2
				if upgraded {
					r.committedByEarlierRelease(0)
					decided = 1
				}
				first := time.Date(2025, time.November, 2, 5, 30, 0, 0, time.UTC)
				for _, after := range []time.Duration{0, 30 * time.Minute, time.Hour} {
					r.write([]*kgo.Record{{Topic: r.topic, Timestamp: first.Add(after), Value: []byte(`{"at": "2025-11-02 01:30", "actor": 1, "cell": "` + r.cell + `"}`)}})
				}
				source := r.source("--mapping", r.mapping(`{from: at, format: "%F %R", zone: America/New_York, prompt: true}`))
				source.reports(`records_total\{outcome="too_old"`, decided)
				source.reports(`records_total\{outcome="invalid"`, 3-decided)
				if !upgraded {
					r.source("--group", "late", "--mapping", r.mapping(`{from: at, format: "%F %R", zone: America/New_York}`)).reports(`records_total\{outcome="invalid"`, 3)
				}
			}
		},
		"an earlier release had read two Kafka clusters under one name": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.sentByEarlierRelease(100)
			r.broker, _ = fakeBroker(t)
			r.broker.create(1, r.topic, r.topic+".dead")
			r.sentByEarlierRelease(10) // which that release lost
			r.committedByEarlierRelease(10)
			r.produce(0, 5)
			source := r.source()
			r.readBy(105, source)
			r.produce(0, 20)
			r.readBy(125, source, r.source("--region", west))
		},
		"two Kafka clusters under one name first reach the same offsets after the upgrade": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.committedByEarlierRelease(0)
			other := *r
			otherBroker, _ := fakeBroker(t)
			other.broker = otherBroker
			other.broker.create(1, r.topic, r.topic+".dead")
			other.committedByEarlierRelease(0)
			first, second := r.source(), other.source()
			r.awaitBoundary()
			other.awaitBoundary()
			r.produce(0, 100)
			r.readBy(100, first)
			other.produce(0, 20)
			r.readBy(120, second)
		},
		"a short name is read again in other batches, and then under another mapping": func(t *testing.T) {
			b, _ := fakeBroker(t)
			r := newRides(t, c, b, 1)
			r.sentByEarlierRelease(30)
			r.committedByEarlierRelease(10)
			r.produce(0, 20)
			first := r.source()
			r.readBy(50, first)
			again := r.source("--region", west)
			r.readBy(50, again)
			again.reports(`records_total\{outcome="duplicate"`, 50)
			first.reports(`records_total\{outcome="identity_reused"`, 0)
			changed := filepath.Join(t.TempDir(), "changed.yaml")
			must(t, os.WriteFile(changed, []byte("{cell: cell, kind: {always: RIDE_REQUEST}, actor: {from: actor, format: string}, time: {from: time_ms, format: unix_ms}}"), 0o600))
			r.produce(0, 1)
			r.readBy(51, first, again)
			other := r.source("--group", "changed", "--mapping", changed, "--reused-offsets", "dead-letter")
			other.reports(`records_total\{outcome="identity_reused"`, 51)
			r.readBy(51, other)
		},
		"the earlier release's last batch is partly truncated": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, c, b, 1)
			records := r.records(0, 30)
			r.storeShort(east, 0, records)
			r.write(records[:20]) // the rest are lost with their leader
			r.committedByEarlierRelease(0)
			fake.ShufflePartitionLeaders()
			r.produce(0, 15)
			r.readBy(45, r.source())
		},
		"under ACLs": func(t *testing.T) {
			b := startBroker(t, "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users=User:ANONYMOUS")
			r := newRides(t, c, b, 1)
			r.sentByEarlierRelease(30)
			r.committedByEarlierRelease(20)
			r.produce(0, 20)
			// These are all that an earlier release needed.
			b.allow(kadm.NewACLs().Topics(r.topic), kadm.ACLPatternLiteral, kadm.OpRead)
			b.allow(kadm.NewACLs().Topics(r.topic+".dead"), kadm.ACLPatternLiteral, kadm.OpWrite)
			b.allow(kadm.NewACLs().Groups("twinsurge-east"), kadm.ACLPatternLiteral, kadm.OpRead)
			must(t, b.admin.CommitAllOffsets(t.Context(), "billing", kadm.Offsets{r.topic: {0: {}}}))

			r.broker.address = b.secured
			metrics := freeAddress(t)
			args := slices.Concat([]string{"TWINSURGE_KAFKA_PASSWORD=" + kafkaPassword, binary},
				r.sourceArgs("--kafka-ca", b.ca, "--kafka-sasl", "plain", "--kafka-user", "app", "--metrics-listen", metrics, "--distinct-from", "offsets"))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			out, err := exec.CommandContext(ctx, "env", args...).CombinedOutput()
			if err == nil || ctx.Err() != nil || !strings.Contains(string(out), `Read on the groups whose names start with "twinsurge-"`) {
				t.Errorf("got %v: %s", err, out)
			}
			b.allow(kadm.NewACLs().Groups("twinsurge-"), kadm.ACLPatternPrefixed, kadm.OpRead)
			r.readBy(50, &rideSource{daemon(t, "env", args...), t, metrics})

			// That source leads the group, and may not describe this topic.
			hidden := newRides(t, c, b, 1)
			hidden.produce(0, 10)
			source := hidden.source()
			hidden.readBy(10, source)
			hidden.grow()
			hidden.produce(1, 5)
			hidden.readBy(15, source)

			// A change of identities can't see how far this group has got.
			source.stop()
			source = hidden.source("--group", "elsewhere")
			hidden.readBy(15, source)
			source.stop()
			b.allow(kadm.NewACLs().Topics(hidden.topic, hidden.topic+".dead"), kadm.ACLPatternLiteral, kadm.OpRead)
			named := hidden.mapping("{from: time_ms, format: unix_ms}\nidentity: {name: hidden, id: actor}")
			hidden.broker.address = b.secured
			change := hidden.sourceArgs("--kafka-ca", b.ca, "--kafka-sasl", "plain", "--kafka-user", "app", "--mapping", named, "--replace-identity", "offsets")
			out, _ = exec.CommandContext(c.patiently(), "env", slices.Concat(args[:2], change)...).CombinedOutput()
			contains(t, string(out), "needs Describe on it")
		},
	})
}

// The west has what an earlier release sent, and the east can't ask it.
func TestAnUpgradedClusterCountsNothingTwiceThatAnEarlierReleaseSentAcrossACut(t *testing.T) {
	long(t)
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), named: 0xa000000000000001}
	c.launch()
	b, _ := fakeBroker(t)
	r := newRides(t, c, b, 1)
	c.Cut()
	records := r.records(0, 30)
	r.write(records)
	r.storeShort(west, 0, records)
	r.produce(0, 20)
	source := r.source("--without-other-region")
	source.reports(`records_total\{outcome="accepted"`, 50)

	// A still earlier release numbered a file's events, and not its records.
	gapped := newEarlierSending(cells[1])
	c.send(new(ledger), west, gapped.batch)
	contains(t, gapped.again(c, "--region="+east).stderr, "once the regions hear each other")

	// That release could not read the actor 2.0, so its replay began with the first row.
	start := time.Now().UTC().Truncate(time.Second).Add(-10 * time.Second)
	file := fmt.Sprintf("time_ms,cell,kind,actor\n1546300805000,%s,RIDE_REQUEST,1\n1546300800000,%[1]s,RIDE_REQUEST,2.0\n", cells[0])
	c.send(new(ledger), west, batch{Source: "trace", Events: []event{{TimeMs: start.UnixMilli(), Cell: cells[0], Kind: "RIDE_REQUEST", Actor: 1}}})
	finish := []string{"send", "-", "--source", "trace", "--replay", "--start", start.Format(time.RFC3339), "--region", east, "--dir", c.dir}
	if refused := execute(file, finish...); refused.err == nil || !strings.Contains(refused.stderr, "finish it in the region where it began") {
		t.Errorf("send gave\n%s", refused)
	}

	c.Heal()
	c.waitUntilHealthy()
	r.readBy(50, source)
	if again := gapped.again(c, "--region="+east); again.err != nil || c.totalsSoFar(cells[1]).RideRequest != 10 {
		t.Errorf("the file's ten rides don't count once; send gave\n%s", again)
	}
	finished := execute(file, finish...)
	if got := c.totalsSoFar(cells[0]).RideRequest; got != 2 || finished.err != nil {
		t.Errorf("the cluster counts %d of 2; send gave\n%s", got, finished)
	}
}
