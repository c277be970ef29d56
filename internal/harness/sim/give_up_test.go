//go:build !race

package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// REC-25. The west dies with events that never crossed, and the run's end finds them counted once in both regions.
func TestASurvivorWithFullDisksGoesOnOnceItsTwinIsGivenUp(t *testing.T) {
	for name, die := range map[string]func(*server){"killed": func(n *server) { n.Kill() }, "without power": func(n *server) { n.LosePower() }} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, smallDisks, func(r *run, east, west *region) {
				giveUp := proto.CloneOf(takeOverOrder)
				giveUp.GiveUp = true
				refused := errors.New("no answer")
				r.pass(3 * time.Second)
				east.order(giveUp, func(err error) { refused = err })
				if r.pass(2 * orderTimeout); !strings.Contains(fmt.Sprint(refused), "is running") {
					r.fail(fmt.Errorf("a twin that runs is given up: %v", refused))
				}
				for _, n := range east.nodes {
					n.Disk.Capacity = 400 << 10
				}
				heal := cutRegions(east, 0)
				r.pass(2 * time.Second)
				for _, n := range west.nodes {
					die(n)
				}
				heal()
				east.insist(takeOverOrder, func() {})
				r.pass(150 * time.Second)
				if refusing := east.status().Shards[0].Refusing; !strings.Contains(refusing, "it has stopped") {
					r.fail(fmt.Errorf("the disks have not filled: the log says %q", refusing))
				}
				east.insist(giveUp, func() {})
				r.pass(40 * time.Second)
				east.expectTakeover()
				r.expect(30*time.Second, func() error { return r.untrimmed(east.nodes...) })
				for _, n := range east.nodes {
					n.Disk.Capacity *= 4 // this traffic outgrows them even with no fault
				}
				for _, n := range west.nodes {
					n.start()
				}
				west.forfeited, west.unmended = true, true // so that it is rebuilt, though none of its events may be lost
				r.expect(3*time.Minute, func() error {
					if !west.startedOver || east.status().Shards[0].TwinGivenUp {
						return errors.New("the west has not been rebuilt")
					}
					return r.unhealthy()
				})
			})
		})
	}
}
