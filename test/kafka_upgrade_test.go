package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// shortNames is the last release whose sources were named for the topic and the partition alone.
const shortNames = "49e901c7"

// upgrade is a topic whose connectors are about to be upgraded.
type upgrade struct {
	*rides
	fake  *kfake.Cluster
	old   string
	flags map[string][]string // by region
}

func (u upgrade) earlier(region string) *rideSource { return u.sourceOf(u.old, u.flags[region]...) }
func (u upgrade) later(region string) *rideSource   { return u.source(u.flags[region]...) }

// sendsWithoutCommitting has an earlier release send all that the topic has, which makes the total, and die before it commits any.
func (u upgrade) sendsWithoutCommitting(region string, total uint64) {
	defer u.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.OffsetCommit}, Err: kerr.CoordinatorLoadInProgress, Count: -1}).Remove()
	source := u.earlier(region)
	u.counted(total)
	source.kill()
}

var upgrades = map[string]func(upgrade){
	"stopped": func(u upgrade) {
		u.produce(0, 100)
		old := u.earlier(east)
		u.readBy(100, old)
		old.stop()
		u.produce(0, 20)
		source := u.later(east)
		u.readBy(120, source)
		must(u.t, unless(source.value(`records_total\{outcome="duplicate"`) <= 20, "it read the topic again"))
		u.readBy(120, u.later(west)) // which reads it from the beginning
	},
	"killed between sending and committing": func(u upgrade) {
		u.produce(0, 100)
		old := u.earlier(east)
		u.readBy(100, old)
		old.stop()
		u.fake.ShufflePartitionLeaders()
		u.produce(0, 30)
		u.sendsWithoutCommitting(east, 130)
		u.produce(0, 20)
		u.readBy(150, u.later(east), u.later(west))
	},
	"killed before its first commit": func(u upgrade) {
		u.produce(0, 30)
		u.sendsWithoutCommitting(east, 30)
		u.produce(0, 20)
		u.readBy(50, u.later(west))
		u.readBy(50, u.later(east))
	},
	"killed before its first commit, and dropped from its group": func(u upgrade) {
		u.produce(0, 30)
		u.sendsWithoutCommitting(east, 30)
		eventually(u.t, "the group is empty", func() error {
			groups, err := u.broker.admin.ListGroups(u.t.Context(), "Empty")
			return unless(len(groups) == 1, "got %v, %v", groups, err)
		})
		u.produce(0, 20)
		u.readBy(50, u.later(east))
	},
	"with records that only one of the releases reads": func(u upgrade) {
		u.flags[east] = append(u.flags[east], "--mapping", u.mapping("{from: time_ms, format: unix_ms}"))
		records := u.records(0, 30)
		records[10].Value = fmt.Appendf(nil, `{"time_ms": %d, "cell": %q, "actor": 1042.0}`, u.timeMs+1, u.cell)
		records[20].Value = fmt.Appendf(nil, `{"time_ms": %d, "lat": 0, "lng": 0, "actor": 7}`, u.timeMs)
		u.write(records)
		u.sendsWithoutCommitting(east, 28)
		source := u.later(east)
		u.readBy(29, source)
		source.reports(`records_total\{outcome="invalid"`, 1)
	},
	"a region at a time, through elections": func(u upgrade) {
		u.produce(0, 100)
		oldEast, oldWest := u.earlier(east), u.earlier(west)
		u.readBy(100, oldEast, oldWest)
		oldEast.stop()
		newEast := u.later(east) // which waits for the west's to stop too
		u.produce(0, 20)
		u.readBy(120, oldWest)
		u.fake.ShufflePartitionLeaders()
		u.produce(0, 10)
		u.readBy(130, oldWest)
		oldWest.stop()
		u.produce(0, 10)
		u.readBy(140, newEast)
		u.fake.ShufflePartitionLeaders()
		u.produce(0, 10)
		u.readBy(150, newEast, u.later(west))
		u.readBy(150, u.source(slices.Concat(u.flags[east], []string{"--group", "from-the-beginning"})...))
	},
	"beside a group that it may list but not read": func(u upgrade) {
		u.produce(0, 100)
		old := u.earlier(east)
		u.readBy(100, old)
		old.stop()
		must(u.t, u.broker.admin.CommitAllOffsets(u.t.Context(), "billing", kadm.Offsets{u.topic: {0: {}}}))
		u.fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.FindCoordinator, kmsg.DescribeGroups, kmsg.OffsetFetch}, Group: "billing", Err: kerr.GroupAuthorizationFailed, Count: -1})
		u.readBy(100, u.later(west))
	},
	"and then another Kafka cluster is read": func(u upgrade) {
		u.produce(0, 100)
		old := u.earlier(east)
		u.readBy(100, old)
		old.stop()
		u.readBy(100, u.later(east))
		u.broker, _ = fakeBroker(u.t)
		u.broker.create(1, u.topic, u.topic+".dead")
		u.produce(0, 50)
		u.readBy(150, u.later(west))
	},
}

// These need what a real broker does to a deleted topic's offsets.
var upgradesOnARealBroker = map[string]func(upgrade){
	"stopped, on a real broker": upgrades["stopped"],
	"and then the topic is made anew": func(u upgrade) {
		u.produce(0, 100)
		old := u.earlier(east)
		u.readBy(100, old)
		old.stop()
		source := u.later(east)
		u.produce(0, 1)
		u.readBy(101, source)
		source.stop()
		u.broker.makeAnew(u.topic)
		u.produce(0, 50)
		u.readBy(151, u.later(east))
	},
}

func TestAnUpgradedKafkaSourceCountsEachRecordOnce(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildAdmitted(t, shortNames) // first, or a cluster would idle on the same cores meanwhile
	p := &pipeline{broker: startBroker(t), cluster: startCluster(t)}
	scenarios := map[string]func(*testing.T){}
	for _, flags := range []string{"default", "explicit"} {
		prepare := func(t *testing.T, b *broker, fake *kfake.Cluster) upgrade {
			u := upgrade{newRides(t, p.cluster, b, 1), fake, old, map[string][]string{}}
			for _, region := range regions {
				u.flags[region] = []string{"--region", region}
				if flags == "explicit" {
					u.flags[region] = append(u.flags[region], "--group", u.topic+region, "--source-prefix", "own/")
				}
			}
			return u
		}
		for name, scenario := range upgrades {
			scenarios[flags+"/"+name] = func(t *testing.T) {
				b, fake := fakeBroker(t)
				scenario(prepare(t, b, fake))
			}
		}
		for name, scenario := range upgradesOnARealBroker {
			scenarios[flags+"/"+name] = func(t *testing.T) { scenario(prepare(t, p.broker, nil)) }
		}
	}
	scenarios["the default group fed another cluster"] = func(t *testing.T) {
		b, _ := fakeBroker(t)
		r := newRides(t, p.cluster, b, 1)
		r.produce(0, 100)
		offsets := kadm.Offsets{r.topic: {0: {At: 80, Metadata: "twinsurge-member"}}}
		must(t, b.admin.CommitAllOffsets(t.Context(), "twinsurge-east", offsets))
		r.readBy(100, r.source())
	}
	scenarios["an earlier release had stopped at a reused identity"] = func(t *testing.T) {
		b, _ := fakeBroker(t)
		r := newRides(t, p.cluster, b, 1)
		r.produce(0, 100)
		r.readBy(100, r.sourceOf(old))
		r.broker, _ = fakeBroker(t)
		r.broker.create(1, r.topic, r.topic+".dead")
		r.timeMs++
		r.produce(0, 150)
		must(t, unless(r.sourceOf(old).Wait() != nil, "it went on"))
		r.readBy(250, r.source())
		r.readBy(250, r.source("--region", west))
	}
	scenarios["an earlier release still reads a second Kafka cluster under one name"] = func(t *testing.T) {
		b, _ := fakeBroker(t)
		r := newRides(t, p.cluster, b, 1)
		r.sentByEarlierRelease(100)
		r.broker, _ = fakeBroker(t)
		r.broker.create(1, r.topic, r.topic+".dead")
		r.produce(0, 10) // which it loses
		earlier := r.sourceOf(old)
		r.readBy(100, earlier)
		later := r.source()
		later.lagsReach(map[int]int{0: 10})
		r.committed("twinsurge-east")
		earlier.stop()
		r.produce(0, 20)
		r.readBy(120, later)
	}
	together(t, scenarios)
}

type addedFile struct{ path, text string }

// buildCommit builds twinsurge as it was at a commit of this repository.
func buildCommit(t *testing.T, commit string, added ...addedFile) string {
	dir := t.TempDir()
	archive := filepath.Join(dir, "source.tar")
	if exec.Command(tool(t, "git"), "-C", "..", "archive", "-o", archive, commit).Run() != nil {
		lacking(t, "the commit "+commit+" of the repository's history, which a shallow clone or an archive lacks (git fetch --unshallow)")
	}
	for _, file := range added {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, file.path)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, file.path), []byte(file.text), 0o600))
	}
	for _, args := range [][]string{{"tar", "xf", archive}, {"go", "build", "-buildvcs=false", "-trimpath", "./cmd/twinsurge"}} {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
	}
	return filepath.Join(dir, "twinsurge")
}
