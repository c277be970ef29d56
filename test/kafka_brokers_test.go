package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

func TestTheConnectorsWaitForABrokerOrANodeThatIsNotListening(t *testing.T) {
	long(t)
	c, nobody := newCluster(t), freeAddress(t)
	var waits sync.WaitGroup
	for _, way := range []string{"source", "sink"} {
		for words, cluster := range map[string]string{"waiting for Kafka": "--dir=" + c.dir, "waiting for the cluster": "--addr=" + nobody} {
			cmd := exec.CommandContext(c.patiently(), binary, "kafka", way, "rides", "--brokers", nobody, cluster)
			log, err := cmd.StderrPipe()
			must(t, err)
			must(t, cmd.Start())
			waits.Go(func() {
				var said string
				for lines := bufio.NewScanner(log); !strings.Contains(said, words) && lines.Scan(); {
					said += lines.Text() + "\n"
				}
				cmd.Process.Signal(syscall.SIGTERM)
				if err := cmd.Wait(); err != nil || !strings.Contains(said, words) {
					t.Errorf("the %s should be %s, but ended with %v, and said\n%s", way, words, err, said)
				}
			})
		}
	}
	waits.Wait()
}

const trioProperties = `
process.roles=broker,controller
node.id=%d
listeners=PLAINTEXT://%s,CONTROLLER://%s
controller.listener.names=CONTROLLER
controller.quorum.voters=%s
log.dirs=%s
auto.create.topics.enable=false
group.initial.rebalance.delay.ms=0
offsets.topic.num.partitions=3
min.insync.replicas=2
`

// trio is Apache Kafka of three processes.
type trio struct {
	*broker
	addresses []string
	commands  [][]string
	running   [3]*exec.Cmd
}

// trioAndCluster starts the brokers only once the test has its turn, or they would run while it waits.
func trioAndCluster(t *testing.T) (*trio, *cluster) {
	c := newCluster(t)
	return startTrio(t), c
}

func startTrio(t *testing.T) *trio {
	k, dir, id := &trio{broker: &broker{t: t}}, t.TempDir(), newKafkaID()
	jvm := []string{tool(t, "java"), "-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(kafkaJars, "*")}
	controllers := []string{freeAddress(t), freeAddress(t), freeAddress(t)}
	voters := fmt.Sprintf("0@%s,1@%s,2@%s", controllers[0], controllers[1], controllers[2])
	for i, controller := range controllers {
		address, data := freeAddress(t), filepath.Join(dir, fmt.Sprint(i))
		must(t, os.WriteFile(data+".properties", fmt.Appendf(nil, trioProperties, i, address, controller, voters, data), 0o644))
		must(t, exec.Command(jvm[0], slices.Concat(jvm[1:], []string{"kafka.tools.StorageTool", "format", "-t", id, "-c", data + ".properties"})...).Run())
		k.addresses, k.commands = append(k.addresses, address), append(k.commands, slices.Concat(jvm, []string{"kafka.Kafka", data + ".properties"}))
	}
	k.start(0, 1, 2)
	k.address = k.addresses[0]
	k.admin = kadm.NewClient(k.client())
	eventually(t, "Kafka is up", func() error {
		brokers, err := k.admin.ListBrokers(t.Context())
		return unless(len(brokers) == 3, "%v", err)
	})
	return k
}

func (k *trio) start(brokers ...int) {
	for _, i := range brokers {
		k.running[i] = daemon(k.t, k.commands[i][0], k.commands[i][1:]...)
	}
}

func (k *trio) kill(brokers ...int) {
	for _, i := range brokers {
		must(k.t, k.running[i].Process.Kill())
		k.running[i].Wait()
	}
}

func (k *trio) create(partitions int32, topics ...string) {
	for _, topic := range topics {
		eventually(k.t, topic+" is made", func() error {
			_, err := k.admin.CreateTopic(k.t.Context(), partitions, 3, nil, topic)
			return err
		})
		k.waitUntilInSync(topic)
	}
}

func (k *trio) waitUntilInSync(topic string) {
	eventually(k.t, topic+" has three replicas in sync", func() error {
		topics, err := k.admin.ListTopics(k.t.Context(), topic)
		partitions := topics[topic].Partitions.Sorted()
		return unless(len(partitions) > 0 && !slices.ContainsFunc(partitions, func(p kadm.PartitionDetail) bool { return len(p.ISR) < 3 }), "got %v, %v", partitions, err)
	})
}

// A follower dies, so that for some seconds the leader has the first sink's last records and shows them to nobody yet.
func TestASinkThatRestartsJustAfterABrokerDiedKeepsOrder(t *testing.T) {
	onRequest(t)
	k, c := trioAndCluster(t)
	k.create(1, "prices")
	topics, err := k.admin.ListTopics(t.Context(), "prices")
	must(t, err)
	leader := topics["prices"].Partitions[0].Leader
	records := k.follow("prices")
	p := &pipeline{cluster: c}
	sink := func() *exec.Cmd {
		return daemon(t, binary, "kafka", "sink", "prices", "--dir", c.dir, "--brokers", k.addresses[leader])
	}
	first := sink()
	p.gather(cells[1], "RIDE_REQUEST", 1)
	eventually(t, "the sink writes", func() error { return unless(len(records()) > 0, "it doesn't") })
	k.kill(int(leader+1) % 3)
	p.gather(cells[0], "RIDE_REQUEST", 100)
	time.Sleep(3 * time.Second)
	must(t, first.Process.Kill())
	sink()
	eventually(t, "the topic has the surge", func() error {
		return unless(latestInOrder(t, records())[cells[0]].Multiplier == 5, "it doesn't")
	})
}

// latestInOrder returns each cell's last record, and requires that they only rose.
func latestInOrder(t *testing.T, records []*kgo.Record) map[string]multiplier {
	last := map[string]multiplier{}
	for _, r := range records {
		var m multiplier
		must(t, json.Unmarshal(r.Value, &m))
		must(t, unless(m.compare(last[m.Cell]) > 0, "%+v follows %+v", m, last[m.Cell]))
		last[m.Cell] = m
	}
	return last
}

// The connectors, and a Python Producer on streams, have tokens of the least scope. Only this test starts a connector again.
func TestThreeBrokersAndASecuredClusterThroughFaults(t *testing.T) {
	onRequest(t)
	c := newSecuredCluster(t)
	k := startTrio(t)
	k.create(1, "rides")
	k.create(3, "rides.dead", "prices")
	p := &pipeline{cluster: c.cluster, broker: k.broker, producer: k.client(), ledger: new(ledger)}
	reader, running := c.token("--scope", "read"), map[string]*exec.Cmd{}
	var status struct{ Cluster string }
	_, body, _ := c.ask("east-1", reader, "/v1/status", "")
	must(t, json.Unmarshal([]byte(body), &status))
	p.name = status.Cluster
	connectors := map[string][]string{"sink": c.as(reader, "west-1", "kafka", "sink", "prices")}
	for _, region := range regions {
		connectors[region] = c.as(c.token("--scope", "write", "--source-prefix", "kafka/"), region+"-3", "kafka", "source", "rides", "--region", region)
	}
	restart := func(names ...string) {
		for _, name := range names {
			if cmd := running[name]; cmd != nil {
				cmd.Process.Kill()
				cmd.Wait()
				must(t, unless(!cmd.ProcessState.Exited(), "the connector %s had exited", name))
			}
			running[name] = daemon(t, binary, append(connectors[name], "--brokers", strings.Join(k.addresses, ","))...)
		}
	}
	restart(east, west, "sink")

	var stop atomic.Bool
	var sending sync.WaitGroup
	finish := func() { stop.Store(true); sending.Wait() }
	defer finish()
	byKafka, byPython := &feed{ledger: p.ledger}, &feed{ledger: p.ledger}
	settings := fmt.Sprintf("streams=True, token=%q, ssl_context=ssl.create_default_context(cafile=%q)", c.token("--scope", "write", "--any-source"), filepath.Join(c.certs, "ca.pem"))
	sending.Go(func() {
		if _, err := p.sendByKafka(byKafka, &stop); err != nil {
			t.Error(err)
		}
	})
	sending.Go(func() {
		if refused, err := p.sendByPythonWith([]string{c.url("east-1")}, settings, byPython, &stop); err != nil || !slices.Equal(refused, byPython.bad) {
			t.Errorf("%d events are given as refused, and %d are mistimed: %v", len(refused), len(byPython.bad), err)
		}
	})
	pause := func() { time.Sleep(5 * time.Second) }
	for i, step := range []func(){
		func() { k.kill(0); restart("sink"); c.kill("east-1") },
		func() { k.start(0); c.Cut(); k.waitUntilInSync("prices") },
		func() { k.kill(1); c.start("east-1"); c.kill("east-2") },
		func() { k.kill(2); c.Heal() },
		func() { restart(east, "sink"); pause(); k.start(1, 2); c.start("east-2"); k.waitUntilInSync("prices") },
		func() { k.kill(0, 1, 2); restart(west, "sink"); pause(); k.start(0, 1, 2); k.waitUntilInSync("prices") },
		func() {
			k.running[1].Process.Signal(syscall.SIGSTOP)
			c.each(c.Stop, []string{"east-1"})
			restart("sink")
			pause()
			pause()
		},
		func() { k.running[1].Process.Signal(syscall.SIGCONT); c.each(c.Continue, []string{"east-1"}) },
		func() { c.kill(c.names(east)...); restart(east); pause(); pause(); c.start(c.names(east)...) },
		func() { k.waitUntilInSync("rides"); k.waitUntilInSync("prices"); k.waitUntilInSync("rides.dead") },
	} {
		pause()
		t.Logf("step %d, after %d records and %d events from Python", i, byKafka.made.Load(), byPython.made.Load())
		step()
	}
	finish()

	for _, region := range regions {
		eventually(t, region+" has read the topic", func() error {
			offsets, ends := k.committed(p.group(region), "rides")
			return unless(offsets == ends, "it is at %d of %d", offsets, ends)
		})
	}
	c.verifyAs(reader, p.ledger)
	p.deadLettersAre(byKafka.bad)
	written := c.sinkLacksNothing(reader, k.follow("prices"))
	restart(slices.Collect(maps.Keys(running))...)
	t.Logf("%d records with %d mistimed, %d events from Python with %d, and %d publications", byKafka.made.Load(), len(byKafka.bad), byPython.made.Load(), len(byPython.bad), written)
}

// verifyAs requires every node to give the recount.
func (c *securedCluster) verifyAs(token string, l *ledger) {
	events, _ := l.byCell()
	now := time.Now().UnixMilli()
	for _, node := range c.Nodes() {
		target, _ := url.Parse(c.url(node.Name))
		plain := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) },
			Transport: bearer{&http.Transport{TLSClientConfig: c.trust.Clone()}, token}})
		c.t.Cleanup(plain.Close)
		for i, got := range c.readAll(plain.URL, now, 0) {
			must(c.t, got.check(events[cells[i]]))
		}
	}
}

// sinkLacksNothing requires a topic to be in order, and to have all that the history has now.
func (c *securedCluster) sinkLacksNothing(token string, records func() []*kgo.Record) (publications int) {
	reader, err := client.Dial(c.patiently(), client.Config{URLs: []string{c.url("east-1")}, Token: token, TLS: c.trust})
	must(c.t, err)
	defer reader.Close()
	lacking := map[string]bool{}
	for r := range uint32(reader.Ranges()) {
		for page := (&apiv1.ScanHistoryResponse{More: true}); page.More; {
			page, err = reader.ScanHistory(c.patiently(), &apiv1.ScanHistoryRequest{Range: r, Cursor: page.Cursor})
			must(c.t, err)
			for _, record := range page.Records {
				m := record.Multiplier
				lacking[fmt.Sprint(m.Cell, " ", m.Epoch, m.Version)] = true
			}
		}
	}
	publications = len(lacking)
	eventually(c.t, "the topic has every publication", func() error {
		written := records()
		latestInOrder(c.t, written)
		for _, r := range written {
			delete(lacking, fmt.Sprint(string(r.Key), " ", header(r, "epoch"), " ", header(r, "version")))
		}
		return unless(publications > 0 && len(lacking) == 0, "it lacks %d of %d", len(lacking), publications)
	})
	return publications
}
