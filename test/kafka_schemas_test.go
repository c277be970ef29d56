package test

import (
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
	"github.com/uber/h3-go/v4"
	"google.golang.org/protobuf/encoding/protowire"
)

const avroGuide = "../docs/guides/avro.md"

// avroGuides returns the guide's schema and mapping.
func avroGuides(t *testing.T) (schema, mapping string) {
	page, err := os.ReadFile(avroGuide)
	must(t, err)
	found := regexp.MustCompile("(?s)```json\n(.*?)```.*<<'END'\n(.*?)END\n").FindStringSubmatch(string(page))
	return found[1], found[2]
}

func fakeRegistry(t *testing.T) *srfake.Registry {
	registry := srfake.New()
	t.Cleanup(registry.Close)
	return registry
}

// register returns the framing of a schema's records.
func register(t *testing.T, url, subject string, schema sr.Schema) []byte {
	registry, err := sr.NewClient(sr.URLs(url))
	must(t, err)
	id, err := registry.RegisterSchema(t.Context(), subject, schema, -1, -1)
	must(t, err)
	framing, _ := new(sr.ConfluentHeader).AppendEncode(nil, id, nil)
	return slices.Clip(framing)
}

func avroWriter(t *testing.T, url, subject, text string) func(any) []byte {
	framing, schema := register(t, url, subject, sr.Schema{Schema: text}), avro.MustParse(text)
	return func(value any) []byte {
		data, err := schema.AppendEncode(framing, value)
		must(t, err)
		return data
	}
}

// rideEvent is an event in the shape of the guide's schema.
func rideEvent(producer string, sequence int, e event) map[string]any {
	centre := h3.Cell(h3.IndexFromString(e.Cell)).LatLng()
	value := map[string]any{"producer": producer, "sequence": sequence, "at": time.UnixMilli(e.TimeMs), "position": map[string]any{"lat": centre.Lat, "lon": centre.Lng},
		"type": []string{"ONLINE", "MATCHED", "REQUESTED", "FINISHED"}[slices.Index(kinds, e.Kind)], "test": false}
	if e.Kind == "RIDE_REQUEST" {
		value["rider_id"] = int64(e.Actor)
	} else {
		value["driver_id"] = int64(e.Actor)
	}
	if e.Kind == "TRIP_COMPLETED" {
		value["fare"] = big.NewRat(int64(e.FareCents), 100)
	}
	return value
}

func fileWith(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestTheAvroGuide(t *testing.T) {
	long(t)
	t.Parallel()
	b, _ := fakeBroker(t)
	followAvroGuide(t, b, fakeRegistry(t).URL())
}

func followAvroGuide(t *testing.T, b *broker, registry string) {
	b.create(3, "rides", "rides.dead")
	schema, _ := avroGuides(t)
	encode := avroWriter(t, registry, "rides-value", schema)
	var records []*kgo.Record
	add := func(n int, kind string, age time.Duration, changed ...any) {
		for range n {
			at := time.Now().Add(-age)
			value := rideEvent("api-1", len(records), event{TimeMs: at.UnixMilli(), Cell: "892a100d67bffff", Kind: kind, Actor: uint64(len(records))})
			if changed != nil {
				value[changed[0].(string)] = changed[1]
			}
			records = append(records, &kgo.Record{Topic: "rides", Value: encode(value), Timestamp: at})
		}
	}
	add(9, "RIDE_REQUEST", 24*time.Hour)
	add(1, "RIDE_REQUEST", 0, "test", true)
	add(1, "DRIVER_BUSY", 0, "type", "RATED")
	must(t, b.client().ProduceSync(t.Context(), records...).FirstErr())

	// The price is as the guide shows it only while the events are in the shortest window, so they are written once the source has started.
	started := filepath.Join(t.TempDir(), "source.pid")
	sourcePID := func() int {
		text, _ := os.ReadFile(started)
		pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return pid
	}
	producer, written := b.client(), len(records)
	go func() {
		for sourcePID() == 0 && t.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		add(25, "RIDE_REQUEST", 0)
		add(10, "DRIVER_AVAILABLE", 0)
		producer.ProduceSync(t.Context(), records[written:]...) // a failure shows in the counts
	}()
	defer func() {
		if pid := sourcePID(); t.Failed() && pid != 0 {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}()
	followPage(t, avroGuide, "/tmp/twinsurge-avro", fmt.Sprintf("PATH='%s':$PATH BROKERS=%s REGISTRY=%s", filepath.Dir(binary), b.address, registry),
		"sleep 15", "sleep 3", "localhost:9600", freeAddress(t), "source=$!", "source=$!; echo $source >'"+started+"'")
}

const hailProto = `syntax = "proto3"; package acme; import "google/protobuf/timestamp.proto";
	message Hail { google.protobuf.Timestamp at = 1; string cell = 2; uint64 rider = 3; }`

func (r *rides) protoHail(prefix []byte) []byte {
	at := protowire.AppendVarint([]byte{1 << 3}, uint64(r.timeMs/1000))
	value := protowire.AppendBytes(append(slices.Clip(prefix), 1<<3|2), at)
	value = protowire.AppendString(append(value, 2<<3|2), r.cell)
	return protowire.AppendVarint(append(value, 3<<3), ridersMade.Add(1))
}

func TestAKafkaSourceReadsTopicsAsTheyAre(t *testing.T) {
	long(t)
	c := newCluster(t)
	const hails = "cell: cell\nkind: {always: RIDE_REQUEST}\n"
	const plain = hails + "time: {from: at, format: unix_ms}\nactor: {from: rider}\n"
	const hailAvro = `{"type": "record", "name": "Hail", "fields": [{"name": "at", "type": "long"}, {"name": "cell", "type": "string"}, {"name": "rider", "type": "long"}]}`
	start := func(t *testing.T) (r *rides, write func(...[]byte), jsonHail func(rider int) []byte) {
		b, _ := fakeBroker(t)
		r = newRides(t, c, b, 1)
		for _, name := range []string{"offsets", "keyed", "shared", "mirrored", "hails"} { // the scenarios share a cluster
			r.flags = append(r.flags, "--distinct-from="+name)
		}
		return r, func(values ...[]byte) {
				for _, value := range values {
					r.write([]*kgo.Record{{Topic: r.topic, Key: []byte("key"), Value: value}})
				}
			}, func(rider int) []byte {
				return fmt.Appendf(nil, `{"at": %d, "cell": %q, "rider": %d, "id": "%[2]s-%[4]d"}`, r.timeMs, r.cell, rider, rider%100)
			}
	}
	together(t, map[string]func(*testing.T){
		"formats are mixed, behind a login": func(t *testing.T) {
			r, write, jsonHail := start(t)
			registry := fakeRegistry(t)
			certs := clientCertificates(t)
			secured := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				if _, password, _ := req.BasicAuth(); password != kafkaPassword && !strings.HasPrefix(req.Header.Get("Authorization"), "Bearer ey") {
					http.Error(w, "who?", http.StatusUnauthorized)
				} else {
					registry.Handler().ServeHTTP(w, req)
				}
			}))
			secured.TLS = certs.server
			secured.StartTLS()
			defer secured.Close()
			write(avroWriter(t, registry.URL(), "a", hailAvro)(map[string]any{"at": r.timeMs, "cell": r.cell, "rider": 1}),
				r.protoHail(append(register(t, registry.URL(), "p", sr.Schema{Schema: hailProto, Type: sr.TypeProtobuf}), 0)),
				append(register(t, registry.URL(), "j", sr.Schema{Schema: "{}", Type: sr.TypeJSON}), jsonHail(3)...),
				jsonHail(4), nil, []byte("\x00\x00\x00\x01\x00no such schema"))
			flags := append(certs.flags("schema-registry"), "--mapping", fileWith(t, "m.yaml", plain), "--schema-registry", secured.URL, "--schema-registry-user", "app")
			for outcome, more := range [][]string{nil, {"--group", "again", "--schema-registry-oauth-url", tokenEndpoint(t)}} {
				args := r.sourceArgs(append(flags, more...)...)
				fails(t, "the schema registry refuses this user", args...)
				metrics := freeAddress(t)
				source := &rideSource{daemon(t, "env", append([]string{"TWINSURGE_SCHEMA_REGISTRY_PASSWORD=" + kafkaPassword, binary, "--metrics-listen=" + metrics}, args...)...), t, metrics}
				r.readBy(4, source)
				source.reports(`records_total\{outcome="`+[]string{"accepted", "duplicate"}[outcome], 4)
				source.reports(`records_total\{outcome="skipped"`, 1)
				source.reports(`records_total\{outcome="invalid"`, 1)
			}
		},
		"protobuf has no framing, and the rest is in the key and the headers": func(t *testing.T) {
			r, _, _ := start(t)
			registry := fakeRegistry(t)
			key := avroWriter(t, registry.URL(), "k", `{"type": "record", "name": "Key", "fields": [{"name": "trip", "type": "string"}]}`)
			for _, trip := range []string{"a", "b", "a", "c"} {
				r.write([]*kgo.Record{{Topic: r.topic, Key: key(map[string]any{"trip": trip}), Value: r.protoHail(nil), Timestamp: time.UnixMilli(r.timeMs),
					Headers: []kgo.RecordHeader{{Key: "x.test", Value: fmt.Append(nil, trip == "c")}}}})
			}
			r.readBy(2, r.source("--schema-registry", registry.URL(), "--format", "protobuf", "--schema", fileWith(t, "hail.proto", hailProto), "--mapping", fileWith(t, "m.yaml", hails+`
time: {from: kafka:timestamp, format: timestamp}
actor: {from: kafka:key.trip, format: string}
identity: {name: keyed, id: kafka:key.trip}
where: [{from: kafka:header.x.test, in: [false]}, {from: kafka:schema, in: [acme.Hail]}]
key_format: registry`)))
		},
		"a signal is declared as it runs": func(t *testing.T) {
			r, write, _ := start(t)
			source := r.source()
			r.readBy(0, source)
			c.run("signal", "add", "eta", "--keep", "sum")
			for _, signal := range []string{"eta", "rain"} {
				write(fmt.Appendf(nil, `{"time_ms": %d, "cell": %q, "signal": %q, "actor": 1, "value": 200}`, r.timeMs, r.cell, signal))
			}
			source.reports(`records_total\{outcome="accepted"`, 1)
			source.reports(`records_total\{outcome="invalid"`, 1)
		},
		"two records share an identity and a time": func(t *testing.T) {
			r, _, _ := start(t)
			write := func(r *rides, riders ...int) { // a rider's last digit is the seq
				var records []*kgo.Record
				for _, rider := range riders {
					records = append(records, &kgo.Record{Topic: r.topic, Value: fmt.Appendf(nil, `{"at": %d, "cell": %q, "rider": %d, "n": %d}`, r.timeMs, r.cell, rider, rider%10)})
				}
				r.write(records)
			}
			counted := fileWith(t, "m.yaml", plain+"identity: {name: shared, source: cell, seq: n}")
			write(r, 1, 2, 3)
			source := r.source("--mapping", counted)
			r.readBy(3, source)
			write(r, 12, 3, 4)
			r.readBy(4, source)
			source.reports(`records_total\{outcome="identity_reused"`, 1)

			other, _, _ := start(t) // its connector has never seen the first records
			other.cell = r.cell
			other.timeMs = r.timeMs
			write(other, 1, 22, 3, 4, 5)
			source = other.source("--mapping", counted)
			other.readBy(5, source)
			source.reports(`records_total\{outcome="identity_reused"`, 1)
			source.stop()

			write(other, 32) // alone, after a restart, and to the other region
			source = other.source("--mapping", counted, "--region", west, "--group", (&pipeline{cluster: c}).group(east))
			other.readBy(5, source)
			source.reports(`records_total\{outcome="identity_reused"`, 1)
			letters := other.broker.follow(other.topic + ".dead")
			eventually(t, "both are dead letters", func() error { return unless(len(letters()) == 2, "%d are", len(letters())) })
			for i, letter := range letters() {
				must(t, unless(strings.Contains(string(letter.Value), fmt.Sprint(`"rider": `, 22+10*i)), "a dead letter is %s", letter.Value))
			}
		},
		"two files share an identity and a time": func(t *testing.T) {
			r, _, _ := start(t)
			file := func(riders ...int) (path string) {
				var text string
				for n, rider := range riders {
					text += fmt.Sprintf(`{"at": %d, "cell": %q, "rider": %d, "n": %d}`+"\n", r.timeMs, r.cell, rider, n)
				}
				return fileWith(t, "rides.ndjson", text)
			}
			for i, flags := range [][]string{
				{"send", "--dir", c.dir, "--mapping", fileWith(t, "m.yaml", plain+"identity: {name: files, source: cell, seq: n}")},
				{"send", "--dir", c.dir, "--mapping", fileWith(t, "m.yaml", plain), "--source", "one name"},
			} {
				run(t, append(flags, file(1, 2, 3))...)
				run(t, append(flags, file(1, 2))...)
				fails(t, "already sent other events", append(flags, file(1, 4))...)
				r.counted(uint64(3 + 3*i))
			}
		},
		"a mirror has another mapping": func(t *testing.T) {
			r, write, jsonHail := start(t)
			write(jsonHail(1), jsonHail(2))
			const byID = plain + "identity: {name: mirrored, id: id}\n"
			r.readBy(2, r.source("--mapping", fileWith(t, "m.yaml", byID)))
			for _, mapping := range []string{plain, byID + "events: {only: {}}", strings.Replace(byID, "mirrored", "east.mirrored", 1)} {
				mirror, write, _ := start(t)
				write(jsonHail(2), jsonHail(1))
				mirror.flags = slices.DeleteFunc(mirror.flags, func(flag string) bool { return flag == "--distinct-from=mirrored" })
				fails(t, `theirs by the identity "mirrored"`, mirror.sourceArgs("--mapping", fileWith(t, "m.yaml", mapping))...)
				if mapping == plain {
					r.readBy(2, mirror.source("--mapping", fileWith(t, "m.yaml", byID)))
				}
			}
			r.counted(2)
		},
		"the identities change": func(t *testing.T) {
			r, write, jsonHail := start(t)
			write(jsonHail(1), jsonHail(2))
			first := r.source("--mapping", fileWith(t, "m.yaml", plain))
			r.readBy(2, first)
			first.stop()
			byID := fileWith(t, "m.yaml", plain+"identity: {name: hails, id: id}")
			for _, mapping := range []string{byID, fileWith(t, "m.yaml", plain+"events: {only: {}}")} {
				fails(t, "--replace-identity offsets", r.sourceArgs("--mapping", mapping, "--group", "new")...)
			}
			write(jsonHail(3), jsonHail(3))
			second := r.source("--mapping", byID, "--replace-identity", "offsets", "--from", "0s")
			r.readBy(3, second)
			write(jsonHail(3), jsonHail(103))
			second.reports(`records_total\{outcome="identity_reused"`, 1)
			fails(t, "--replace-identity fields-", r.sourceArgs("--mapping", fileWith(t, "m.yaml", plain), "--group", "new")...)
			r.readBy(3, second)
		},
	})
}
