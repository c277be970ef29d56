package test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// caughtUp waits until a source has nothing left to read.
func (s *rideSource) caughtUp() {
	eventually(s.t, "the source has read the topic", func() error {
		lags := s.lags()
		return unless(len(lags) > 0 && slices.Max(slices.Collect(maps.Values(lags))) == 0, "its lags are %v", lags)
	})
}

// shouldCount watches the total, and tells the mark if it is not n.
func (r *rides) shouldCount(n uint64, bug *known.Mark) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if got := r.cluster.totalsSoFar(r.cell).RideRequest; got != n {
			bug.Errorf("%d rides are counted, of %d", got, n)
			return
		}
	}
}

// sendRespelt has a program send five rides whose identities version 4 spells otherwise than this one.
func (r *rides) sendRespelt(program, region string, flags ...string) {
	var lines string
	for n := range 5 {
		lines += fmt.Sprintf(`{"at": %d, "cell": %q, "id": %d, "began": "2026-01-01T18:30:00.250Z"}`+"\n", r.timeMs, r.cell, n)
	}
	mapping := fileWith(r.t, "m.yaml", copiedMapping+"identity: {source: began, seq: id, name: "+r.topic+"}")
	args := []string{"send", fileWith(r.t, "rides.ndjson", lines), "--mapping", mapping, "--addr", r.cluster.any(region), "--region", region}
	must(r.t, daemon(r.t, program, append(args, flags...)...).Wait())
}

func TestVersion4WorksBesideThisOne(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildCommit(t, "263c8dce")
	c := startCluster(t, "--ranges", "8")
	together(t, map[string]func(*testing.T){
		"it sends another file of the same records": func(t *testing.T) {
			b, _ := fakeBroker(t)
			bug, r := known.Bug(t, "CONN-121"), newRides(t, c, b, 1)
			r.sendRespelt(binary, east, "--source", "first")
			r.sendRespelt(old, east, "--source", "second")
			r.shouldCount(5, bug)
		},
		"its region is given the upgraded one's cursor": func(t *testing.T) {
			bug, c := known.Bug(t, "OP-902"), startUpgradable(t, old)
			c.gather(pricedCells[0], "RIDE_REQUEST", 100)
			// cursor returns where a region's scan of the surge goes on.
			cursor := func(region string) (path string) {
				eventually(t, "a scan has the surge", func() error {
					for id := range 8 {
						var page struct {
							Records []any
							Cursor  string
						}
						if scan := fmt.Sprintf("/v1/ranges/%d/multipliers", id); get(c.any(region)+scan, &page) == nil && len(page.Records) > 0 {
							path = scan + "?cursor=" + page.Cursor
						}
					}
					return unless(path != "", "none has")
				})
				return path
			}
			cursor(west)
			before := cursor(east)
			c.kill(c.names(east)...)
			c.start(c.names(east)...)
			eventually(t, "the east is resumed", func() error {
				return execute("", "region", "resume", east, "--latest-disks", "--yes", "--addr", c.any(east)).err
			})
			eventually(t, "the west takes version 4's cursor", func() error { return get(c.any(west)+before, new(any)) })
			after := cursor(east)
			eventually(t, "the west answers this version's", func() error {
				err := get(c.any(west)+after, new(any))
				if err != nil && strings.Contains(err.Error(), "give that of an earlier page") {
					bug.Errorf("%v", err)
					return nil
				}
				return err
			})
		},
	})
}
