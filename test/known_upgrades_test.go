package test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// caughtUp waits until a source has nothing left to read.
func (s *rideSource) caughtUp() {
	eventually(s.t, "the source has read the topic", func() error {
		lags := s.lags()
		return unless(len(lags) > 0 && slices.Max(slices.Collect(maps.Values(lags))) == 0, "its lags are %v", lags)
	})
}

func TestVersion4WorksBesideThisOne(t *testing.T) {
	long(t)
	t.Parallel()
	old := buildCommit(t, "263c8dce")
	together(t, map[string]func(*testing.T){
		"its region takes the cursor that the other gave before its upgrade": func(t *testing.T) {
			c := startUpgradable(t, old)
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
		},
	})
}
