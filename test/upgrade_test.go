package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/coordinator"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/migrate/releases"
	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// oldCluster is a cluster on directories that an earlier release wrote, with what that release was sent and answered last.
type oldCluster struct {
	*cluster
	sent   ledger
	offset time.Duration // of the nodes' clocks

	Version   int
	Flags     []string
	Ports     map[string]int // each node's first
	StoppedMs int64          `json:"stopped_ms"`
	Batches   []struct {
		batch
		FirstSeq uint64 `json:"first_seq"`
	}
	Filler struct {
		Source string
		Event  event
		Count  int
	}
	Prices    []multiplier
	Histories []priceHistory
	Caps      []map[string]any
	Policy    map[string]any
}

// unpack leaves every node stopped.
func unpack(t *testing.T, name string) *oldCluster {
	u := &oldCluster{cluster: &cluster{t: t, dir: clusterDir(t), binary: filepath.Join(t.TempDir(), "twinsurge"), faults: true}}
	unpacked := t.TempDir()
	must(t, releases.Unpack(name, vfs.Default, unpacked))
	record, err := os.ReadFile(filepath.Join(unpacked, "record.json"))
	must(t, err)
	must(t, json.Unmarshal(record, u))
	u.sent.record(ack{CommitMs: u.StoppedMs}, u.oldBatches()...)

	// The nodes get their ports by starting, so they start once as a program that does nothing.
	must(t, os.Symlink(tool(t, "true"), u.binary))
	u.Cluster, err = local.Launch(local.Config{Dir: u.dir, Binary: u.binary, Faults: true, NoInit: true, NodeFlags: append(u.Flags, "--run-dir=")})
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("at the end:\n%s", execute("", "status", "--dir", u.dir).stdout)
		}
		u.Down()
	})
	for _, n := range u.Nodes() {
		must(t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(unpacked, "data", n.Name))))
		must(t, coordinator.RewriteCache(vfs.Default, filepath.Join(n.DataDir, "coordinator"), u.readdress))
	}
	must(t, os.Remove(u.binary))
	must(t, os.Symlink(binary, u.binary))
	return u
}

// readdress gives a member of a cached plan this run's ports, as another test may have those that it was written with.
func (u *oldCluster) readdress(m *clusterpb.Member) {
	n := u.Node(m.Name)
	m.Url = n.URL
	m.PeerAddr = n.Peer
	m.WanAddr = n.WAN
}

func (u *oldCluster) oldBatches() (batches []batch) {
	for _, b := range u.Batches {
		batches = append(batches, batch{b.Source, b.FirstSeq, b.Events})
	}
	if f := u.Filler; f.Count > 0 {
		batches = append(batches, batch{Source: f.Source, Events: slices.Repeat([]event{f.Event}, f.Count)})
	}
	return batches
}

// setClocksBack has the nodes start just after the earlier release stopped, when its windows, prices and history still count.
func (u *oldCluster) setClocksBack() {
	u.offset = time.Until(time.UnixMilli(u.StoppedMs + 1000))
	for _, n := range u.Nodes() {
		must(u.t, faults.Control(n.FaultsFile).Update(func(f *faults.Faults) { f.ClockOffset, f.ClockVouched = u.offset, true }))
	}
}

func (u *oldCluster) startAll() {
	u.start(slices.Concat(u.names(east), u.names(west))...)
	must(u.t, u.WaitReady(u.patiently()))
}

func (u *oldCluster) sendMore(region string) {
	b := randomBatch(300, cells[2:]...)
	for i := range b.Events {
		b.Events[i].TimeMs += u.offset.Milliseconds()
	}
	u.send(&u.sent, region, b)
}

// checkCounts compares every node's totals and windows with a recount. An end of zero means now.
func (u *oldCluster) checkCounts(endsMs ...int64) {
	events, commit := u.sent.byCell()
	for _, n := range u.Nodes() {
		for _, end := range endsMs {
			for i, got := range u.readAll(n.URL, commit, end) {
				if err := got.check(events[cells[i]]); err != nil {
					u.t.Fatalf("%s, cell %s: %v", n.Name, cells[i], err)
				}
			}
		}
	}
}

// checkEpochs returns the first price that a region gives for each cell of Prices. The zone had been moved to the west.
func (u *oldCluster) checkEpochs(region string) (prices []multiplier) {
	for _, was := range u.Prices {
		var is multiplier
		eventually(u.t, "the cell has a price", func() error { return get(u.any(region)+"/v1/cells/"+was.Cell+"/multiplier", &is) })
		if is.OwnerRegion != west || is.Epoch <= was.Epoch || u.Version > 1 && is.Version < was.Version {
			u.t.Errorf("%s gives %+v, after %+v", region, is, was)
		}
		prices = append(prices, is)
	}
	return prices
}

func (u *oldCluster) checkPrices(region string) {
	for i, is := range u.checkEpochs(region) {
		was := u.Prices[i]
		must(u.t, unless(is.Multiplier == was.Multiplier, "%s gives %+v, after %+v", region, is, was))
		eventually(u.t, region+" has the history", func() error {
			got := u.priceHistory(region, was.Cell, "").Publications
			if u.Version == 1 { // which stored no prices, so the history begins at the target
				return unless(len(got) == 1 && got[0].Multiplier == was.Multiplier, "it has %+v", got)
			}
			return unless(slices.Equal(got, u.Histories[i].Publications), "it has %+v, and had %+v", got, u.Histories[i].Publications)
		})
	}
}

// watchPrices requires every answer from now on, the very first included, to have the price that the earlier release gave.
func (u *oldCluster) watchPrices(region string) (stop func()) {
	ctx, cancel := context.WithCancel(u.t.Context())
	var readers sync.WaitGroup
	for _, was := range u.Prices {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				var is multiplier
				if get(u.any(region)+"/v1/cells/"+was.Cell+"/multiplier", &is) == nil && is.Multiplier != was.Multiplier {
					u.t.Errorf("%s gives %+v, after %+v", region, is, was)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		readers.Wait()
	}
	u.t.Cleanup(stop)
	return stop
}

// checkSteering compares the caps and the policy in every field that the earlier release gave.
func (u *oldCluster) checkSteering(region string) {
	var listed struct{ Caps []map[string]any }
	var policy map[string]any
	must(u.t, u.steer(region, http.MethodGet, "/v1/caps", "", &listed))
	must(u.t, u.steer(region, http.MethodGet, "/v1/policy", "", &policy))
	must(u.t, unless(len(listed.Caps) == len(u.Caps), "%s has the caps %v, and had %v", region, listed.Caps, u.Caps))
	now := append(listed.Caps, policy)
	for i, before := range append(slices.Clone(u.Caps), u.Policy) {
		for field := range before {
			was, _ := json.Marshal(before[field])
			if is, _ := json.Marshal(now[i][field]); !bytes.Equal(is, was) {
				u.t.Errorf("%s has %v, and had %v", region, now[i], before)
			}
		}
	}
}

func (u *oldCluster) checkFinished() {
	u.waitUntilHealthy()
	for _, n := range u.Nodes() {
		log, err := os.ReadFile(n.Log)
		must(u.t, errors.Join(err, unless(!bytes.Contains(log, []byte("ignoring the cached plan")), "%s could not read its plan", n.Name)))
	}
	for _, region := range regions {
		u.checkSteering(region)
		u.waitForStatus(region, "the version has risen", func(s status) bool { return s.ClusterVersion == 6 })
	}
}

// answerAsOld stands in for a region's nodes, as they answer a node of this release.
func (u *oldCluster) answerAsOld(region string) (stop func()) {
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if u.Version < 4 {
			w.Header().Set("Twinsurge-Cluster", "1 0 1 1 old-node")
		} else {
			w.Header().Set("Twinsurge-Protocol", fmt.Sprint(u.Version, " old-node"))
		}
		w.WriteHeader(http.StatusConflict)
	})}
	for _, name := range u.names(region) {
		listener, err := net.Listen("tcp", u.Node(name).Peer)
		must(u.t, err)
		go server.Serve(listener)
	}
	stop = func() { server.Close() }
	u.t.Cleanup(stop)
	return stop
}

// This guards every change to a stored format. internal/migrate/releases/write.py says what the directories hold.
func TestAnEarlierReleaseIsUpgradedARegionAtATime(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"1-cut", "2-cut", "3-calm", "3-cut", "3-rebuilt", "4-cut", "4-rebuilt", "5-cut", "5-rebuilt"} {
		t.Run(name, func(t *testing.T) {
			if name != "3-cut" && name != "4-cut" && name != "5-cut" {
				long(t)
			}
			t.Parallel()
			u := unpack(t, name)
			u.setClocksBack()
			stop := u.answerAsOld(east)
			u.start(u.names(west)...)
			theirs := "3 or earlier"
			if u.Version > 3 {
				theirs = fmt.Sprint(u.Version)
			}
			eventually(t, "status says why the east is not heard", func() error {
				o := execute("", "status", "--region", west, "--dir", u.dir)
				return unless(strings.Contains(o.stdout, "old-node runs cluster version "+theirs+","), "it says %s", o)
			})
			stopReading := u.watchPrices(west)
			eventually(t, "the west resumes", func() error {
				return execute("", "region", "resume", west, "--latest-disks", "--yes", "--dir", u.dir).err
			})
			u.sendMore(west)
			u.checkPrices(west)
			stopReading()
			if u.Version < 5 { // whose send may give the file to the east, under other names
				contains(t, newEarlierSending(cells[9]).again(u.cluster, "--region="+west).stderr, "finish the upgrade first")
			}

			stop()
			u.start(u.names(east)...)
			u.sendMore(east)
			u.checkCounts(0, u.StoppedMs/1000*1000)
			for _, region := range regions {
				for _, b := range u.oldBatches() {
					u.resend(region, b.slice(0, min(len(b.Events), 1000)))
				}
				u.checkPrices(region)
			}
			u.checkFinished()
		})
	}
}

// An upgraded region's time leaps by its downtime, and its prices stand still until events confirm that. Version 1's must not start again from 1.0.
func TestThePricesOfVersion1OutlastALeapThatIsInDoubt(t *testing.T) {
	long(t)
	t.Parallel()
	u := unpack(t, "1-cut")
	u.StoppedMs += 3000
	u.setClocksBack()
	u.answerAsOld(east)
	u.start(u.names(west)...)
	u.watchPrices(west)
	eventually(t, "the west resumes", func() error {
		return execute("", "region", "resume", west, "--latest-disks", "--yes", "--dir", u.dir).err
	})
	time.Sleep(2 * lease) // for every range to have a holder
	contains(t, execute("", "status", "--region", west, "--dir", u.dir).stdout, "no running clock saw the last leap")
	u.sendMore(west)
	u.checkPrices(west)
}

// This fixes the formats of version 6: a later build must open what an earlier one of that version wrote.
func TestThePriceListsOfVersion6OpenWhole(t *testing.T) {
	t.Parallel()
	u := unpack(t, "6-cut")
	u.setClocksBack()
	u.startAll()
	for _, region := range regions {
		u.sendMore(region)
	}
	u.checkCounts(0, u.StoppedMs/1000*1000)
	for _, region := range regions {
		u.checkPrices(region)
	}
	u.checkFinished()
}

// The directories were written with clocks 100 days back. The backlog still merges, and what both regions took counts once.
func TestAnEarlierReleasesDataOpensMonthsLater(t *testing.T) {
	long(t)
	t.Parallel()
	for _, name := range []string{"1-cut", "2-cut", "3-cut", "4-cut", "5-cut"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := unpack(t, name)
			u.startAll()
			for _, region := range regions {
				u.sendMore(region)
				u.checkEpochs(region)
			}
			u.checkCounts(0)
			u.checkFinished()
			contains(t, u.run("compare"), "The regions agree") // which goes by this machine's clock

			u.crashAll()
			u.launch()
			u.verify(&u.sent)
		})
	}
}

func TestNoNodeTouchesADirectoryWithAnUnfinishedRepair(t *testing.T) {
	t.Parallel()
	u := unpack(t, "3-unfinished")
	u.Down()
	u.refusesToStart(binary, "only the earlier release can finish", "twinsurge region rebuild", "Nothing was changed")
}

// The last release's guide begins an upgrade with a hold, so that it can be rolled back.
func TestAHoldAtAnEarlierVersionLeavesTheDirectoryAsItWas(t *testing.T) {
	t.Parallel()
	u := unpack(t, "3-calm")
	before := fmt.Sprint(u.disks())
	must(t, u.StartWith("east-1", "--hold-version", "3"))
	eventually(t, "the node exits", func() error { return unless(!u.Node("east-1").Running, "it runs") })
	log, err := os.ReadFile(u.Node("east-1").Log)
	must(t, err)
	contains(t, string(log), "--hold-version 3", "docs/guides/upgrading.md")
	must(t, unless(fmt.Sprint(u.disks()) == before, "the node changed its disk"))
}

// A backup is the east's directories alone.
func TestAnEarlierReleasesBackupIsRestored(t *testing.T) {
	long(t)
	t.Parallel()
	u := unpack(t, "3-calm")
	u.wipe(u.names(west)...)
	u.start(slices.Concat(u.names(east), u.names(west))...)
	u.run("region", "rebuild", west, "--timeout", patience.String())
	for _, region := range regions {
		u.sendMore(region)
	}
	u.checkCounts(0)
	u.checkFinished()
}
