package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The last commits of cluster versions 4 and 5. shortNames is that of version 3.
const version4, version5 = "263c8dce", "9e3ba8e0"

// buildAdmitted builds an old program that today's nodes take for a new one. It stores what that
// program would have stored before the upgrade, and so spares a test the upgrade of its cluster.
func buildAdmitted(t *testing.T, commit string) string {
	return buildCommit(t, commit, addedFile{"client/admitted.go", `package client

import (
	"context"

	"connectrpc.com/connect"
)

func init() {
	stateVersion := func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			req.Header().Set("Twinsurge-Client-Version", "1000")
			return next(ctx, req)
		}
	}
	uncompressed = connect.WithClientOptions(uncompressed, connect.WithInterceptors(connect.UnaryInterceptorFunc(stateVersion)))
}
`})
}

// refusedAsOld runs a program that the nodes must tell to upgrade.
func (r *rides) refusedAsOld(program string, args ...string) {
	r.t.Helper()
	r.exitsWith("upgrade the program", program, args...)
}

// exitsWith has a deadline, since a source that is not refused runs for ever.
func (r *rides) exitsWith(words, program string, args ...string) {
	r.t.Helper()
	out, err := exec.CommandContext(r.cluster.patiently(), program, args...).CombinedOutput()
	must(r.t, unless(err != nil && strings.Contains(string(out), words), "it ends with %v:\n%s", err, out))
}

// respelt returns records whose identities version 4 spells differently from later versions.
func (r *rides) respelt(from, to int) (lines string) {
	for n := from; n < to; n++ {
		lines += fmt.Sprintf(`{"at": %d, "cell": %q, "id": %d, "began": "2026-01-01T18:30:00.250Z"}`+"\n", r.timeMs, r.cell, n)
	}
	return lines
}

func (r *rides) writeLines(lines string) {
	var records []*kgo.Record
	for line := range strings.Lines(lines) {
		records = append(records, &kgo.Record{Topic: r.topic, Value: []byte(line)})
	}
	r.write(records)
}

func respeltMapping(t *testing.T) string {
	return fileWith(t, "m.yaml", copiedMapping+"identity: {id: [began, id], name: rides}")
}

func TestProgramsBeforeVersion5CountNothingAgain(t *testing.T) {
	long(t)
	t.Parallel()
	v3, v4, v5 := buildCommit(t, shortNames), buildCommit(t, version4), buildCommit(t, version5)
	byOffsets, byFields := startCluster(t, "--ranges", "8"), startCluster(t, "--ranges", "8")
	mapping := respeltMapping(t)
	begin := func(t *testing.T, c *cluster) *rides {
		b, _ := fakeBroker(t)
		return newRides(t, c, b, 1)
	}
	send := func(r *rides, source, lines string) []string {
		return []string{"send", fileWith(r.t, "rides.ndjson", lines), "--mapping", mapping, "--source", source + r.cell, "--addr", r.cluster.any(east)}
	}
	t.Run("copies of a file", func(t *testing.T) { // CONN-121
		r := begin(t, byFields)
		run(t, send(r, "first", r.respelt(100, 105))...)
		r.refusedAsOld(v4, send(r, "second", r.respelt(100, 105))...)
		must(t, daemon(t, v5, send(r, "third", r.respelt(100, 107))...).Wait())
		r.counted(7)
	})
	together(t, map[string]func(*testing.T){
		"old sources read on, and one of version 5": func(t *testing.T) { // REC-9
			r := begin(t, byOffsets)
			r.sentByEarlierRelease(10)
			source := r.source()
			r.readBy(10, source)
			r.produce(0, 10) // after the end of the short names, in the same leader epoch
			r.readBy(20, source)
			source.stop()
			r.refusedAsOld(v3, r.sourceArgs()...)
			r.refusedAsOld(v4, r.sourceArgs("--group", "old")...)
			r.produce(0, 5)
			r.readBy(25, r.sourceOf(v5, "--region", west))
			ends, err := r.broker.admin.ListEndOffsets(t.Context(), r.topic+".dead")
			must(t, err)
			ends.Each(func(end kadm.ListedOffset) { must(t, unless(end.Offset == 0, "there are %d dead letters", end.Offset)) })
		},
		"version 4 is refused at a mirror that it reads by offset": func(t *testing.T) {
			c := startCluster(t, "--ranges", "8")
			r, mirror := begin(t, c), begin(t, c)
			r.writeLines(r.respelt(0, 5))
			r.readBy(5, r.source("--mapping", mapping))
			wrong := []string{"--mapping", fileWith(t, "m.yaml", copiedMapping)}
			mirror.exitsWith("--distinct-from", binary, mirror.sourceArgs(wrong...)...)
			mirror.writeLines("not JSON\n")
			old := mirror.sourceOf(v4, wrong...)
			mirror.committed((&pipeline{cluster: c}).group(east))
			mirror.writeLines(r.respelt(0, 5))
			must(t, unless(old.Wait() != nil, "version 4 went on"))
			mirror.exitsWith("--distinct-from", binary, mirror.sourceArgs(wrong...)...) // its offset is no sign that it was checked
			r.counted(5)
		},
		"version 4 is refused at a mirror": func(t *testing.T) { // CONN-2601, CONN-2602
			r, mirror := begin(t, byFields), begin(t, byFields)
			r.writeLines(r.respelt(0, 5))
			original := r.source("--mapping", mapping)
			r.readBy(5, original)
			// A source that exits at its mapping has drawn the mirror's boundaries. So version 4 asks the
			// nodes nothing before it stores its scheme in Kafka, and passes a dead letter.
			mirror.exitsWith("--distinct-from", binary, mirror.sourceArgs()...)
			mirror.writeLines("not JSON\n")
			old := mirror.sourceOf(v4, "--mapping", mapping)
			mirror.committed((&pipeline{cluster: byFields}).group(east))
			mirror.writeLines(r.respelt(0, 5))
			must(t, unless(old.Wait() != nil, "version 4 went on"))

			byFields.Cut()
			defer byFields.Heal()
			successor := mirror.source("--mapping", mapping, "--region", west)
			successor.reports(`records_total\{outcome="duplicate"`, 5)
			for _, topic := range []*rides{r, mirror} {
				topic.writeLines(r.respelt(5, 10))
			}
			original.reports(`records_total\{outcome="accepted"`, 10)
			successor.reports(`records_total\{outcome="accepted"`, 5)
			byFields.Heal()
			byFields.waitUntilHealthy()
			r.readBy(10, original, successor)
		},
	})
}
