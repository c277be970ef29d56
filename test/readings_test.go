package test

import (
	"cmp"
	varint "encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startUpgradable runs an earlier release. A node that is started again runs this one.
func startUpgradable(t *testing.T, old string) *cluster {
	c := &cluster{t: t, dir: clusterDir(t), binary: filepath.Join(t.TempDir(), "twinsurge")}
	must(t, os.Symlink(old, c.binary))
	c.launch("--ranges", "8")
	c.waitUntilHealthy()
	must(t, cmp.Or(os.Remove(c.binary), os.Symlink(binary, c.binary)))
	return c
}

// Version 4 kept the zeros of a time in an identity, and gave a fare to every kind.
func TestWhatVersion4BeganIsFinishedUnderItsReading(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildAdmitted(t, version4)
	c := startCluster(t)
	const plain = "time: {from: at, format: unix_ms}\ncell: cell\nkind: {from: kind}\nactor: {from: n}\nfare: {from: fare, unit: cents}\n"
	named := func(name string) string {
		return fileWith(t, "m.yaml", plain+"identity: {source: began, seq: n, name: "+name+"}")
	}
	// A topic that keeps version 4's reading must not leave it open which kinds have the fare.
	ofOneKind := func(name string) string {
		return fileWith(t, "m.yaml", strings.Replace(plain, "{from: kind}", "{always: RIDE_REQUEST}", 1)+"identity: {source: began, seq: n, name: "+name+"}")
	}
	lines := func(r *rides, from, to int) (text string) {
		for n := from; n < to; n++ {
			text += fmt.Sprintf(`{"at": %d, "cell": %q, "kind": "RIDE_REQUEST", "n": %d, "fare": 1, "began": "2026-01-01T18:30:00.250Z"}`+"\n", r.timeMs, r.cell, n)
		}
		return text
	}
	write := func(r *rides, from, to int) {
		var records []*kgo.Record
		for line := range strings.Lines(lines(r, from, to)) {
			records = append(records, &kgo.Record{Topic: r.topic, Value: []byte(line)})
		}
		r.write(records)
	}
	begin := func(t *testing.T) *rides {
		b, _ := fakeBroker(t)
		return newRides(t, c, b, 1)
	}
	halfSent := func(flags ...string) func(*testing.T) {
		return func(t *testing.T) {
			r := begin(t)
			file := fileWith(t, "rides.ndjson", lines(r, 0, 5))
			args := append([]string{"send", file, "--dir", c.dir}, flags...)
			must(t, daemon(t, old, args...).Wait())
			r.counted(5)
			must(t, os.WriteFile(file, []byte(lines(r, 0, 9)), 0o600))
			run(t, args...)
			r.counted(9)
			got := c.totalsSoFar(r.cell).FareCents
			must(t, unless(got == 9, "nine fares of a cent add up to %d", got))
		}
	}
	together(t, map[string]func(*testing.T){
		"a file by its places": halfSent("--mapping", fileWith(t, "m.yaml", plain), "--source", "growing", "--region", east),
		"a file by its fields": halfSent("--mapping", named("exports"), "--source", "exported", "--region", east),
		"a file that has grown, and has no source": func(t *testing.T) {
			r, mapping := begin(t), named("grown")
			must(t, daemon(t, old, "send", fileWith(t, "rides.ndjson", lines(r, 0, 5)), "--dir", c.dir, "--mapping", mapping).Wait())
			run(t, "send", fileWith(t, "rides.ndjson", lines(r, 0, 9)), "--dir", c.dir, "--mapping", mapping)
			r.counted(9)
			got := c.totalsSoFar(r.cell).FareCents
			must(t, unless(got == 5, "only version 4's five requests have a fare of a cent, and they add up to %d", got))
		},
		"unchecked copies of a file with fares": func(t *testing.T) { // CONN-2452
			r, c := begin(t), startUpgradable(t, old) // since only old nodes keep no digest of each event
			r.cluster = c
			send := func(text string) []string {
				mapping := fileWith(t, "m.yaml", plain+"identity: {source: cell, seq: n, name: unchecked, unchecked: true}")
				return []string{"send", fileWith(t, "rides.ndjson", text), "--dir", c.dir, "--mapping", mapping, "--region", east}
			}
			must(t, daemon(t, old, send(lines(r, 0, 5))...).Wait())
			r.counted(5)
			nodes := append(c.names(east), c.names(west)...)
			c.kill(nodes...)
			c.start(nodes...)
			c.waitUntilHealthy()
			run(t, send(lines(r, 0, 9))...)
			r.counted(9)
			fails(t, "already sent other events", send(strings.ReplaceAll(lines(r, 0, 9), `"fare": 1`, `"fare": 2`))...)
		},
		"two topics are rewound before their upgrade": func(t *testing.T) { // CONN-2451
			c := startCluster(t, "--ranges", "8")
			topics := map[string]*rides{"rides": begin(t), "parcels": begin(t)}
			for name, r := range topics {
				r.cluster, r.flags = c, []string{"--mapping", ofOneKind(name), "--source-prefix", r.topic + "/"}
				write(r, 0, 5)
				source := r.sourceOf(old)
				r.readBy(5, source)
				source.stop()
				must(t, r.broker.admin.CommitAllOffsets(t.Context(), (&pipeline{cluster: c}).group(east), kadm.Offsets{r.topic: {0: {At: 2}}}))
			}
			for _, r := range topics {
				write(r, 5, 9)
				r.readBy(9, r.source())
			}
		},
		"a new topic has copies of a file with fares": func(t *testing.T) {
			r := begin(t)
			r.cluster = startCluster(t, "--ranges", "8")
			r.flags = []string{"--mapping", fileWith(t, "m.yaml", plain+"identity: {id: n, name: fares}")}
			must(t, daemon(t, old, append(r.flags, "send", fileWith(t, "rides.ndjson", lines(r, 0, 5)), "--dir", r.cluster.dir)...).Wait())
			write(r, 0, 7)
			source := r.source()
			r.readBy(7, source)
			source.caughtUp()
			must(t, unless(source.value(`records_total\{outcome="identity_reused"`) == 0, "some copies are dead letters"))
		},
		"files are repeated half way through the upgrade": func(t *testing.T) {
			c := startUpgradable(t, old)
			byPlaces, byFields := begin(t), begin(t)
			sendBoth := func(program, region string) {
				for r, mapping := range map[*rides]string{byPlaces: fileWith(t, "m.yaml", plain), byFields: named("upgraded")} {
					r.cluster = c
					must(t, daemon(t, program, "send", fileWith(t, "rides.ndjson", lines(r, 0, 5)), "--mapping", mapping, "--dir", c.dir, "--region", region).Wait())
				}
			}
			c.kill(c.names(east)...)
			sendBoth(old, west)
			c.start(c.names(east)...)
			eventually(t, "the east is resumed", func() error {
				return execute("", "region", "resume", east, "--latest-disks", "--yes", "--addr", c.any(east)).err
			})
			for _, mapping := range []string{fileWith(t, "m.yaml", plain), named("upgraded")} {
				fails(t, "finish the upgrade first", "send", fileWith(t, "rides.ndjson", lines(byFields, 0, 5)), "--mapping", mapping, "--dir", c.dir, "--region", east)
			}
			topic := begin(t) // of copies of a file that only the west has
			topic.cluster, topic.cell, topic.timeMs = c, byFields.cell, byFields.timeMs
			write(topic, 0, 5)
			source := topic.source("--mapping", named("upgraded"), "--region", east)
			source.reports("lag_known", 0)
			c.kill(c.names(west)...)
			c.start(c.names(west)...)
			c.waitUntilHealthy()
			sendBoth(binary, west)
			source.reports(`records_total\{outcome="duplicate"`, 5)
			byPlaces.counted(5)
			byFields.counted(5)
		},
		"a file of copies comes before the upgraded source": func(t *testing.T) {
			r := begin(t)
			r.cluster = startCluster(t) // the others' topics would have to be told apart from this one
			r.flags = []string{"--mapping", ofOneKind("hails"), "--source-prefix", "hidden/"}
			write(r, 0, 5)
			source := r.sourceOf(old)
			r.readBy(5, source)
			source.stop()
			backfill := []string{"send", fileWith(t, "copies.ndjson", lines(r, 1<<30, 1<<30+3)), "--mapping", r.flags[1], "--region", east}
			r.cluster.run(backfill...)
			write(r, 1<<30, 1<<30+4)
			r.readBy(9, r.source())
			r.cluster.run(backfill...)
			r.counted(9)
		},
		"two topics, and copies of one": func(t *testing.T) {
			c := startCluster(t, "--ranges", "8") // the others' topics would have to be told apart from these
			begin := func(t *testing.T) *rides {
				b, _ := fakeBroker(t)
				return newRides(t, c, b, 1)
			}
			r, other, mirror := begin(t), begin(t), begin(t)
			r.flags, other.flags = []string{"--mapping", ofOneKind("rides")}, []string{"--mapping", ofOneKind("parcels")}
			for _, r := range []*rides{r, other} {
				r.flags = append(r.flags, "--source-prefix", r.topic+"/") // or that version would spend 13 s comparing the two
				write(r, 0, 5)
				source := r.sourceOf(old)
				r.readBy(5, source)
				source.stop()
			}
			fails(t, `--distinct-from "version-4"`, mirror.sourceArgs("--mapping", fileWith(t, "m.yaml", plain), "--source-prefix", r.topic+"/")...)
			early := begin(t) // a mirror that is ahead of its original, whose connector has yet to be upgraded
			early.cell, early.timeMs, early.flags = other.cell, other.timeMs, other.flags
			write(early, 0, 5)
			ahead := early.source("--distinct-from", "version-4")
			early.readBy(5, ahead)
			for _, r := range []*rides{r, other} {
				write(r, 3, 9)
				source := r.source()
				r.readBy(9, source)
				source.reports(`records_total\{outcome="duplicate"`, 2)
			}
			write(early, 1<<30, 1<<30+1)
			early.counted(10)
			c.run("send", fileWith(t, "late.ndjson", lines(other, 1<<30, 1<<30+2)), "--mapping", other.flags[1], "--region", east)
			other.counted(11)
			mirror.cell, mirror.timeMs, mirror.flags = r.cell, r.timeMs, r.flags
			write(mirror, 0, 11)
			mirror.readBy(11, mirror.source("--distinct-from", "parcels"))
			c.run("send", fileWith(t, "copies.ndjson", lines(r, 0, 12)), "--mapping", r.flags[1], "--region", east)
			r.counted(12)

			exported, trips := begin(t), named("trips")
			must(t, daemon(t, old, "send", fileWith(t, "trips.ndjson", lines(exported, 0, 5)), "--dir", c.dir, "--mapping", trips, "--region", east).Wait())
			write(exported, 0, 7)
			source := exported.source("--mapping", trips, "--distinct-from", "parcels", "--distinct-from", "rides")
			exported.readBy(7, source)
			source.reports(`records_total\{outcome="duplicate"`, 5)
		},
	})
}

// Version 4 dropped the microseconds, so its name for each of these records is now the first one's.
func TestRecordsOfOneMillisecondKeepTheirOwnNames(t *testing.T) {
	long(t)
	c := newCluster(t)
	b, _ := fakeBroker(t)
	r := newRides(t, c, b, 1)
	source := r.source("--format", "avro",
		"--schema", fileWith(t, "ride.avsc", `{"type": "record", "name": "Ride", "fields": [
			{"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}}, {"name": "cell", "type": "string"}]}`),
		"--mapping", fileWith(t, "m.yaml", "time: {from: at, format: timestamp}\ncell: cell\nkind: {always: RIDE_REQUEST}\nactor: {from: cell, format: string}\nidentity: {name: rides, id: at}"))
	for n := range int64(3) {
		value := varint.AppendVarint(varint.AppendVarint(nil, 1000*r.timeMs+n), int64(len(r.cell)))
		r.write([]*kgo.Record{{Topic: r.topic, Value: append(value, r.cell...)}})
		source.reports(`records_total\{outcome="accepted"`, int(n)+1)
	}
	r.counted(3)
}

func TestAMirrorOfWhatVersion4ReadsIsJudgedByThatVersionsClaims(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildAdmitted(t, version4)
	detailed := []string{"--mapping", fileWith(t, "m.yaml", copiedMapping+"identity: {name: rides, id: [cell, [id, number]]}")}
	begin := func() (k, other *copied, original *rideSource) {
		c := startCluster(t, "--ranges", "8")
		k, other = newCopied(t, c), newCopied(t, c)
		k.add(1, time.Now(), false)
		original = k.sourceOf(old, detailed...)
		k.readBy(1, original)
		other.add(1, time.Now(), false)
		return k, other, original
	}
	_, other, _ := begin()
	other.readBy(1, other.source(detailed...))

	// That version has read the mirror's own records by offset, and would refuse the next.
	k, other, original := begin()
	k.addToMirrorAlone(time.Now())
	mirror := k.mirror.sourceOf(old, k.wrong...)
	k.readBy(2, mirror)
	k.mirror.committed((&pipeline{cluster: k.cluster}).group(west))
	mirror.stop()
	other.readBy(1, other.source(append(detailed, "--distinct-from", "version-4")...))
	k.add(3, time.Now(), true)
	k.readBy(5, original)
	fails(t, `--distinct-from "rides"`, k.mirror.sourceArgs(k.wrong...)...)
}

func TestASourceStopsAtARecordThatVersion4sMirrorSpellsOtherwise(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildAdmitted(t, version4)
	b, _ := fakeBroker(t)
	r := newRides(t, startCluster(t, "--ranges", "8"), b, 1)
	mirror, mapping := newRides(t, r.cluster, b, 1), respeltMapping(t)
	r.writeLines(strings.Replace(r.respelt(0, 1), ".250", "", 1)) // which both versions spell alike
	first := r.source("--mapping", mapping)
	r.readBy(1, first)
	first.stop()
	mirror.writeLines(r.respelt(1, 2))
	r.readBy(2, mirror.sourceOf(old, "--mapping", mapping))
	r.writeLines(r.respelt(2, 3))
	fails(t, "another topic keeps version 4's reading", r.sourceArgs("--mapping", mapping)...)
	r.counted(2)
}
