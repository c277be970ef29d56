package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// kafkaJars is where scripts/get-kafka puts Apache Kafka.
const kafkaJars = "../.cache/kafka"

const brokerProperties = `
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%[1]s,CONTROLLER://%[2]s
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[2]s
log.dirs=%[3]s
auto.create.topics.enable=false
group.initial.rebalance.delay.ms=0
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
`

// broker is a real Apache Kafka, of one process.
type broker struct {
	t       *testing.T
	address string
	admin   *kadm.Client
}

func startBroker(t *testing.T) *broker {
	java, dir := tool(t, "java"), t.TempDir()
	if jars, _ := filepath.Glob(filepath.Join(kafkaJars, "*.jar")); len(jars) == 0 {
		lacking(t, "Apache Kafka (scripts/get-kafka)")
	}
	b, properties := &broker{t: t, address: freeAddress(t)}, filepath.Join(dir, "properties")
	must(t, os.WriteFile(properties, fmt.Appendf(nil, brokerProperties, b.address, freeAddress(t), filepath.Join(dir, "data")), 0o644))
	jvm := []string{"-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(kafkaJars, "*")}
	if out, err := exec.Command(java, append(jvm, "kafka.tools.StorageTool", "format", "-t", "dHdpbnN1cmdlLXRlc3RzIQ", "-c", properties)...).CombinedOutput(); err != nil {
		t.Fatalf("formatting Kafka's storage: %v\n%s", err, out)
	}
	daemon(t, java, append(jvm, "kafka.Kafka", properties)...)
	b.admin = kadm.NewClient(b.client())
	eventually(t, "Kafka is up", func() error {
		brokers, err := b.admin.ListBrokers(t.Context())
		return unless(len(brokers) == 1, "%v", err)
	})
	return b
}

func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func (b *broker) client(options ...kgo.Opt) *kgo.Client {
	c, err := kgo.NewClient(append(options, kgo.SeedBrokers(b.address))...)
	must(b.t, err)
	b.t.Cleanup(c.Close)
	return c
}

func (b *broker) create(partitions int32, topics ...string) {
	for _, topic := range topics {
		_, err := b.admin.CreateTopic(b.t.Context(), partitions, 1, nil, topic)
		must(b.t, err)
		eventually(b.t, topic+" has leaders", func() error {
			ends, err := b.admin.ListEndOffsets(b.t.Context(), topic)
			return unless(err == nil && ends.Error() == nil && len(ends[topic]) == int(partitions), "%v, %v", err, ends.Error())
		})
	}
}

// committed returns the sum of a group's offsets in a topic, and of the topic's ends.
func (b *broker) committed(group, topic string) (offsets, ends int64) {
	fetched, _ := b.admin.FetchOffsets(b.t.Context(), group) // none, if the group is yet to form
	for _, o := range fetched[topic] {
		offsets += o.At
	}
	listed, err := b.admin.ListEndOffsets(b.t.Context(), topic)
	must(b.t, err)
	listed.Each(func(o kadm.ListedOffset) { ends += o.Offset })
	return offsets, ends
}

// follow returns a function that gives all of a topic's records so far.
func (b *broker) follow(topic string) func() []*kgo.Record {
	c := b.client(kgo.ConsumeTopics(topic))
	var records []*kgo.Record
	return func() []*kgo.Record {
		ctx, cancel := context.WithTimeout(b.t.Context(), time.Second)
		defer cancel()
		records = append(records, c.PollFetches(ctx).Records()...)
		return records
	}
}

func header(r *kgo.Record, key string) string {
	for _, h := range r.Headers {
		if h.Key == key {
			return string(h.Value)
		}
	}
	return ""
}
