package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// kafkaJars is where scripts/get-kafka puts Apache Kafka.
const kafkaJars = "../.cache/kafka"

const brokerProperties = `
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%[1]s,CONTROLLER://%[2]s,SASL_SSL://%[4]s
ssl.keystore.type=PEM
ssl.keystore.location=%[5]s
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_app="%[6]s";
listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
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

const kafkaPassword = "sesame"

// broker is a real Apache Kafka, of one process.
type broker struct {
	t       *testing.T
	address string
	secured string // its address with TLS and SASL
	ca      string
	admin   *kadm.Client
	data    string // its directory of logs
	command []string
	process *exec.Cmd
}

func startBroker(t *testing.T, moreProperties ...string) *broker {
	java, dir := tool(t, "java"), t.TempDir()
	if jars, _ := filepath.Glob(filepath.Join(kafkaJars, "*.jar")); len(jars) == 0 {
		lacking(t, "Apache Kafka (scripts/get-kafka)")
	}
	b := &broker{t: t, address: freeAddress(t), secured: freeAddress(t), ca: filepath.Join(dir, "certs", "ca.pem"), data: filepath.Join(dir, "data")}
	properties := filepath.Join(dir, "properties")
	must(t, os.WriteFile(properties, fmt.Appendf(nil, brokerProperties+strings.Join(moreProperties, "\n"), b.address, freeAddress(t), b.data,
		b.secured, keystore(t, filepath.Dir(b.ca)), kafkaPassword), 0o644))
	jvm := []string{"-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(kafkaJars, "*")}
	format := []string{"kafka.tools.StorageTool", "format", "-t", newKafkaID(), "-c", properties,
		"--add-scram", "SCRAM-SHA-256=[name=app,password=" + kafkaPassword + "]", "--add-scram", "SCRAM-SHA-512=[name=app,password=" + kafkaPassword + "]"}
	if out, err := exec.Command(java, append(jvm, format...)...).CombinedOutput(); err != nil {
		t.Fatalf("formatting Kafka's storage: %v\n%s", err, out)
	}
	b.command = slices.Concat([]string{java}, jvm, []string{"kafka.Kafka", properties})
	b.start()
	return b
}

func (b *broker) start() {
	b.process = daemon(b.t, b.command[0], b.command[1:]...)
	b.admin = kadm.NewClient(b.client())
	eventually(b.t, "Kafka is up", func() error {
		brokers, err := b.admin.ListBrokers(b.t.Context())
		return unless(len(brokers) == 1, "%v", err)
	})
}

// fakeBroker is franz-go's imitation of Kafka, which starts at once. It has a cluster ID of its own.
func fakeBroker(t *testing.T) (*broker, *kfake.Cluster) {
	fake, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.ClusterID(rand.Text()))
	must(t, err)
	t.Cleanup(fake.Close)
	b := &broker{t: t, address: fake.ListenAddrs()[0]}
	b.admin = kadm.NewClient(b.client())
	return b, fake
}

// keystore makes an authority in dir, and returns a file with a key and its certificate.
func keystore(t *testing.T, dir string) string {
	run(t, "certs", "--out", dir, "kafka")
	var store []byte
	for _, name := range []string{"node.key", "node.pem"} {
		part, err := os.ReadFile(filepath.Join(dir, "kafka", name))
		must(t, err)
		store = append(store, part...)
	}
	path := filepath.Join(dir, "keystore.pem")
	must(t, os.WriteFile(path, store, 0o600))
	return path
}

// freeAddress returns an address that nothing else takes until the test ends, even while its server is down.
func freeAddress(t *testing.T) string {
	address, reservation, err := local.ReserveAddress()
	must(t, err)
	t.Cleanup(func() { reservation.Close() })
	return address
}

// newKafkaID returns a cluster ID, so that the brokers of two tests never take each other for peers.
// It is 16 bytes in base64. The letters and digits of rand.Text keep it from beginning with a dash.
func newKafkaID() string { return rand.Text()[:21] + "A" }

// client returns a Kafka client whose calls all end. franz-go limits its requests to 30 s of retries,
// but retries records without end, so the client is closed if producing stalls.
func (b *broker) client(options ...kgo.Opt) *kgo.Client {
	progress := new(produceProgress)
	c, err := kgo.NewClient(append(options, kgo.SeedBrokers(b.address), kgo.MetadataMinAge(100*time.Millisecond), kgo.WithHooks(progress))...)
	must(b.t, err)
	var watching sync.WaitGroup
	t := b.t
	ctx, stop := context.WithCancel(context.Background())
	watching.Go(func() {
		defer c.Close() // which also fails the records that wait
		if progress.stalls(ctx, c, patience) {
			t.Errorf("Kafka has taken no record for %s, and %d are waiting", patience, c.BufferedProduceRecords())
		}
	})
	t.Cleanup(func() {
		stop()
		watching.Wait()
	})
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

// set changes one of a topic's settings, and waits until the broker has it.
func (b *broker) set(topic, name, value string) {
	altered, err := b.admin.AlterTopicConfigs(b.t.Context(), []kadm.AlterConfig{{Name: name, Value: &value}}, topic)
	must(b.t, err)
	must(b.t, altered[0].Err)
	eventually(b.t, topic+" has its "+name, func() error {
		described, err := b.admin.DescribeTopicConfigs(b.t.Context(), topic)
		return unless(err == nil && slices.ContainsFunc(described[0].Configs, func(c kadm.Config) bool { return c.Key == name && c.MaybeValue() == value }), "%v", err)
	})
}

func (b *broker) makeAnew(topic string) {
	_, err := b.admin.DeleteTopic(b.t.Context(), topic)
	must(b.t, err)
	eventually(b.t, topic+" is gone", func() error {
		topics, err := b.admin.ListTopics(b.t.Context())
		return unless(err == nil && !topics.Has(topic), "got %v, %v", topics.Names(), err)
	})
	b.create(1, topic)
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
