package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/formula"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func (r *Register) book(at event.Millis, cluster *rule.Cluster) (*rule.Book, error) {
	return r.bookBy(at, cluster, formula.Compile)
}

// Each region acknowledges a cap under one ID before it has heard of the other's. They hear late, twice and out of order,
// and each may lift the ID, which ends the caps that it knows by then and no others.
func TestBothCapsOfOneIDHoldAfterACut(t *testing.T) {
	const id = "00000000000000ff"
	for seed := range uint64(500) {
		random, maxima := rand.New(rand.NewPCG(seed, 0)), []float64{3, 1}
		var regions [2]*Register
		var followers [2]Copy
		var letters [2][]*pb.Records // to each
		for i, highest := range maxima {
			regions[i], _ = regions[i].Amend(setCap(&apiv1.SetCapRequest{Id: id, Max: highest}), Stamp{Region: event.Region(i), Commit: 1 + event.Millis(random.IntN(3))})
		}
		want := slices.Clone(maxima)
		for now := event.Millis(10); now < 20; now++ {
			i := random.IntN(2)
			letters[i] = append(letters[i], regions[1-i].Records())
			if random.IntN(8) > 0 {
				regions[i] = regions[i].Merge(letters[i][random.IntN(len(letters[i]))])
			} else {
				known := regions[i].Caps(0)
				want = slices.DeleteFunc(want, func(highest float64) bool {
					return slices.ContainsFunc(known, func(c *apiv1.Cap) bool { return c.Max == highest })
				})
				regions[i], _ = regions[i].Amend(liftCap(id), Stamp{Region: event.Region(i), Commit: now})
			}
			if !followers[i].Update(regions[i].UpdateFor(followers[i].Have(), now, now)) {
				t.Fatalf("seed %d: a copy can't follow", seed)
			}
		}
		for range 2 {
			regions = [2]*Register{regions[0].Merge(regions[1].Records()), regions[1].Merge(regions[0].Records())}
		}
		var got []float64
		for _, c := range regions[0].Caps(100) {
			got = append(got, c.Max)
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) || regions[0].Digest() != regions[1].Digest() {
			t.Fatalf("seed %d: want caps of %v; the east has %v, and the west %v", seed, want, regions[0].Caps(0), regions[1].Caps(0))
		}
		if book, err := regions[0].book(100, new(settings.Default()).ForPolicy()); err != nil || len(want) > 0 && book.For(0x892a100d2c3ffff).Ceiling.Float() != want[0] {
			t.Fatalf("seed %d: the lowest of %v doesn't hold: %v", seed, want, err)
		}
		for _, highest := range maxima {
			if r, reply := regions[0].Amend(setCap(&apiv1.SetCapRequest{Id: id, Max: highest}), Stamp{Commit: 100}); r != regions[0] || reply.Cap.GetMax() != highest {
				t.Fatalf("seed %d: a cap that is sent again gets %v", seed, reply)
			}
		}
	}
}
