package test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// mirrored is two Avro topics that the east reads, and their mirrors, which the west does.
type mirrored struct {
	*pipeline
	registry string
	mirror   *broker
	logins   map[string][]string // by region, the flags that reach its brokers

	cutRegistry func() (mend func())
	upsetMirror func() // so that it writes some records again
}

// One topic's records are known by a producer's counter, and the other's by an ID.
var mirroredTopics = []string{"counted", "named"}

func (m *mirrored) createTopics() {
	for _, topic := range mirroredTopics {
		m.broker.create(3, topic, topic+".dead")
		m.mirror.create(3, "east."+topic, "east."+topic+".dead")
	}
}

func TestATopicAndItsMirrorCountOnce(t *testing.T) {
	long(t)
	m := &mirrored{pipeline: &pipeline{cluster: newCluster(t), ledger: new(ledger)}, upsetMirror: func() {}}
	m.broker, _ = fakeBroker(t)
	m.mirror, _ = fakeBroker(t)
	m.logins = map[string][]string{east: {"--brokers", m.broker.address}, west: {"--brokers", m.mirror.address}}
	registry := fakeRegistry(t)
	m.registry = registry.URL()
	m.cutRegistry = func() func() {
		registry.Intercept(func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(http.StatusBadGateway)
			return true
		})
		return registry.ClearInterceptors
	}
	m.createTopics()
	from, to := m.broker.client(kgo.ConsumeTopics(mirroredTopics...)), m.mirror.client(kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
	go func() { // this mirror shuffles the partitions, and always repeats some records
		for t.Context().Err() == nil {
			from.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) {
				for range 1 + seeded.Rand.IntN(10)/9 {
					to.Produce(t.Context(), &kgo.Record{Topic: "east." + r.Topic, Key: r.Key, Value: r.Value}, nil)
				}
			})
		}
	}()
	m.countOnce()
}

func (m *mirrored) countOnce() {
	t := m.t
	schema, mapping := avroGuides(t)
	mapping += "events: {main: {}, freed: {where: [{from: type, in: [FINISHED]}], kind: {always: DRIVER_AVAILABLE}, fare: {from: none}}}\n"
	mappings := map[string]string{"counted": fileWith(t, "m.yaml", mapping),
		"named": fileWith(t, "m.yaml", strings.Replace(mapping, "name: rides, source: producer, seq: sequence", "name: named, id: [producer, sequence]", 1))}
	otherIdentity := map[string]string{"counted": "named", "named": "rides"}
	sides := map[string]struct {
		*broker
		prefix string
	}{east: {m.broker, ""}, west: {m.mirror, "east."}}
	sources := func(region string) (kill func()) {
		var started []*exec.Cmd
		for topic, mapping := range mappings {
			started = append(started, daemon(t, "env", append([]string{"TWINSURGE_KAFKA_PASSWORD=" + kafkaPassword, binary, "kafka", "source", sides[region].prefix + topic,
				"--dir", m.dir, "--region", region, "--schema-registry", m.registry, "--mapping", mapping, "--distinct-from", otherIdentity[topic]}, m.logins[region]...)...))
		}
		return func() {
			for _, source := range started {
				must(t, source.Process.Kill())
			}
		}
	}
	encoders := []func(any) []byte{avroWriter(t, m.registry, "mirrored-value", schema)}
	renamed := avroWriter(t, m.registry, "mirrored-value", strings.Replace(schema, `{"name": "at",`, `{"name": "app", "type": "string", "default": "2.1"}, {"name": "time", "aliases": ["at"],`, 1))
	producer, written := m.broker.client(), 0
	produce := func(n int) {
		var records []*kgo.Record
		b := randomBatch(n, cells...)
		counted := batch{Source: b.Source}
		for _, e := range b.Events {
			value := rideEvent(fmt.Sprint("app-", written/2%3), written/6, e)
			value["time"] = value["at"]
			if value["test"] = seeded.Rand.IntN(20) == 0; value["test"] == false {
				counted.Events = append(counted.Events, e)
				if e.Kind == "TRIP_COMPLETED" {
					counted.Events = append(counted.Events, event{TimeMs: e.TimeMs, Cell: e.Cell, Kind: "DRIVER_AVAILABLE", Actor: e.Actor})
				}
			}
			records = append(records, &kgo.Record{Topic: mirroredTopics[written%2], Key: fmt.Append(nil, written), Value: encoders[seeded.Rand.IntN(len(encoders))](value)})
			written++
		}
		must(t, producer.ProduceSync(t.Context(), records...).FirstErr())
		m.ledger.record(ack{}, counted)
	}
	flows := func(region string) {
		for _, topic := range mirroredTopics {
			before, _ := sides[region].committed(m.group(region), sides[region].prefix+topic)
			eventually(t, region+" commits offsets", func() error {
				produce(60)
				now, _ := sides[region].committed(m.group(region), sides[region].prefix+topic)
				return unless(now > before, "it stands at %d", now)
			})
		}
	}

	killEast, killWest := sources(east), sources(west)
	flows(east)
	flows(west)
	m.Cut()
	flows(east)
	flows(west)
	produce(3000)
	killEast()
	killWest()
	m.upsetMirror()
	killEast = sources(east)
	sources(west)
	flows(east)
	flows(west)

	mend := m.cutRegistry()
	encoders = append(encoders, renamed)
	produce(600)
	time.Sleep(5 * time.Second) // longer than a missing schema is waited for
	mend()
	flows(east)
	flows(west)
	m.Heal()
	produce(3000)
	killEast() // for good, so the rest counts only from the mirror
	produce(600)

	var copies []func() []*kgo.Record
	for _, topic := range mirroredTopics {
		copies = append(copies, m.mirror.follow("east."+topic))
	}
	eventually(t, "the mirror has every record", func() error {
		keys, records := map[string]bool{}, slices.Concat(copies[0](), copies[1]())
		for _, r := range records {
			keys[string(r.Key)] = true
		}
		t.Logf("the mirrors have %d records, of %d written", len(records), written)
		return unless(len(keys) == written, "it has %d of %d", len(keys), written)
	})
	for _, topic := range mirroredTopics {
		eventually(t, "the west has read the mirror", func() error {
			offsets, ends := m.mirror.committed(m.group(west), "east."+topic)
			return unless(offsets == ends, "it is at %d of %d", offsets, ends)
		})
		for _, side := range sides {
			_, letters := side.committed("none", side.prefix+topic+".dead")
			must(t, unless(letters == 0, "%s%s has %d dead letters", side.prefix, topic, letters))
		}
	}
	m.ledger.record(ack{CommitMs: time.Now().UnixMilli()})
	if both := m.verify(m.ledger)[cells[0]].Both; both == (counts{}) {
		t.Fatal("no record was taken in by both regions, so this proves less than it should")
	}
}

func TestApacheKafkaWithMirrorMakerAndApicurio(t *testing.T) {
	onRequest(t)
	java := tool(t, "java")
	jars, _ := filepath.Glob("../.cache/apicurio/*-runner.jar")
	if len(jars) == 0 {
		t.Skip("this needs scripts/get-kafka --all")
	}
	jvm := []string{"-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1"}
	m := &mirrored{pipeline: &pipeline{cluster: newCluster(t), ledger: new(ledger)}}

	host, port, _ := strings.Cut(freeAddress(t), ":")
	registry := daemon(t, java, append(jvm, "-Dquarkus.http.host="+host, "-Dquarkus.http.port="+port, "-jar", jars[0])...)
	m.registry = "http://" + host + ":" + port + "/apis/ccompat/v6"
	m.cutRegistry = func() func() {
		must(t, registry.Process.Signal(syscall.SIGSTOP))
		return func() { must(t, registry.Process.Signal(syscall.SIGCONT)) }
	}

	certs, tokens := clientCertificates(t), tokenEndpoint(t)
	secured := []string{"sasl.enabled.mechanisms=OAUTHBEARER", "ssl.truststore.type=PEM", "ssl.truststore.location=" + certs.ca, "listener.name.sasl_ssl.ssl.client.auth=required",
		`listener.name.sasl_ssl.oauthbearer.sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="broker";`,
		"listener.name.sasl_ssl.oauthbearer.connections.max.reauth.ms=15000"}
	m.broker, m.mirror = startBroker(t, secured...), startBroker(t, secured...)
	m.logins = map[string][]string{}
	for region, b := range map[string]*broker{east: m.broker, west: m.mirror} {
		m.logins[region] = append(certs.flags("kafka"), "--brokers", b.secured, "--kafka-ca", b.ca, "--kafka-sasl", "oauthbearer", "--kafka-user", "app", "--kafka-oauth-url", tokens,
			"--distinct-from", "offsets") // by which the protobuf topic below is read
	}
	m.createTopics()
	fails(t, "the login is refused", append([]string{"kafka", "source", "counted", "--dir", m.dir}, m.logins[east]...)...)
	eventually(t, "the registry is up", func() error { return get(m.registry+"/subjects", new([]string)) })

	t.Run("the guide", func(t *testing.T) { followAvroGuide(t, m.broker, m.registry) })
	t.Run("protobuf", func(t *testing.T) {
		r := newRides(t, m.cluster, m.broker, 1)
		r.write([]*kgo.Record{{Topic: r.topic, Value: r.protoHail(append(register(t, m.registry, "hail", sr.Schema{Schema: hailProto, Type: sr.TypeProtobuf}), 0))}})
		r.readBy(1, r.source("--schema-registry", m.registry, "--mapping", fileWith(t, "m.yaml", "{cell: cell, kind: {always: RIDE_REQUEST}, time: {from: at, format: timestamp}, actor: {from: rider}}")))
	})

	properties := fmt.Sprintf("clusters=east,west\neast.bootstrap.servers=%s\nwest.bootstrap.servers=%s\neast->west.enabled=true\neast->west.topics=%s\n"+
		"emit.heartbeats.enabled=false\nemit.checkpoints.enabled=false\nsync.topic.acls.enabled=false\nscheduled.rebalance.max.delay.ms=0\noffset.storage.partitions=1\n",
		m.broker.address, m.mirror.address, strings.Join(mirroredTopics, ","))
	for _, prefix := range []string{"", "checkpoints.topic.", "heartbeats.topic.", "offset-syncs.topic.", "offset.storage.", "status.storage.", "config.storage."} {
		properties += prefix + "replication.factor=1\n"
	}
	command := append(jvm, "-cp", "../.cache/mirror-maker/*", "org.apache.kafka.connect.mirror.MirrorMaker", fileWith(t, "mm2.properties", properties))
	maker := daemon(t, java, command...)
	m.upsetMirror = func() {
		must(t, maker.Process.Kill())
		daemon(t, java, command...)
	}
	m.countOnce()
}

// certificates are an authority, and one certificate that serves for both ends.
type certificates struct {
	ca, cert, key string
	server        *tls.Config // requires a client's certificate
}

func clientCertificates(t *testing.T) certificates {
	dir := t.TempDir()
	run(t, "certs", "--out", dir, "app")
	c := certificates{ca: filepath.Join(dir, "ca.pem"), cert: filepath.Join(dir, "app", "node.pem"), key: filepath.Join(dir, "app", "node.key")}
	pair, err := tls.LoadX509KeyPair(c.cert, c.key)
	must(t, err)
	authority, err := os.ReadFile(c.ca)
	must(t, err)
	c.server = &tls.Config{Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	c.server.ClientCAs.AppendCertsFromPEM(authority)
	return c
}

func (c certificates) flags(prefix string) []string {
	return []string{"--" + prefix + "-ca", c.ca, "--" + prefix + "-cert", c.cert, "--" + prefix + "-key", c.key}
}

// tokenEndpoint gives unsigned tokens, which soon expire, to the client whose secret is kafkaPassword.
func tokenEndpoint(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const lifeSeconds = 20
		if _, secret, _ := r.BasicAuth(); secret != kafkaPassword || r.FormValue("grant_type") != "client_credentials" {
			http.Error(w, "invalid_client", http.StatusUnauthorized)
			return
		}
		part := base64.RawURLEncoding.EncodeToString
		claims := fmt.Appendf(nil, `{"sub": "app", "iat": %d, "exp": %d}`, time.Now().Unix()-1, time.Now().Unix()+lifeSeconds)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": "%s.%s.", "token_type": "Bearer", "expires_in": %d}`, part([]byte(`{"alg":"none"}`)), part(claims), lifeSeconds)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
