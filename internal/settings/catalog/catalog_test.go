package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func signalNamed(name string, keep ...string) *pb.Declaration {
	return &pb.Declaration{What: &pb.Declaration_Signal{Signal: &apiv1.PutSignalRequest{Name: name, Keep: keep}}}
}

func productNamed(name string) *pb.Declaration {
	return &pb.Declaration{What: &pb.Declaration_Product{Product: &apiv1.AddProductRequest{Name: name}}}
}

func setting(id uint64, name, value string) *pb.Declaration {
	return &pb.Declaration{What: &pb.Declaration_Settings{Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{name: value}, RequestId: id}}}
}

func requestsFor(declarations ...*pb.Declaration) (requests []*pb.Request) {
	for _, d := range declarations {
		requests = append(requests, &pb.Request{Call: &pb.Request_Declare{Declare: d}})
	}
	return requests
}

// Both regions declare at once. Any state that a region has had may reach its twin at any time, or never, and a
// region may lose whatever it has done since the last state that the twin took.
func TestNoVersionOfTheCatalogIsAgreedTwice(t *testing.T) {
	founding, raced := new(settings.Default()), 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		logs, taken := [2][]*register.Register{{nil}, {nil}}, [2]int{}
		tip := func(r event.Region) *register.Register { return logs[r][len(logs[r])-1] }
		agreed := map[uint64]*pb.Catalog{}
		commit := func(r event.Region, next *register.Register) {
			if follower := tip(r).Apply(next.Since(tip(r))); follower.Digest() != next.Digest() {
				t.Fatalf("seed %d: a follower has %v, and its leader %v", seed, follower.Records().GetAgreement(), next.Records().GetAgreement())
			}
			logs[r] = append(logs[r], next)
			if c := next.Catalog(); c != nil && agreed[c.Version] == nil {
				agreed[c.Version] = c
			} else if c != nil && !proto.Equal(c, agreed[c.Version]) {
				t.Fatalf("seed %d: both %v and %v were agreed", seed, c, agreed[c.Version])
			}
		}
		now := event.Millis(1000)
		for range 200 {
			switch r := event.Region(random.IntN(2)); random.IntN(8) {
			case 0, 1, 2:
				now += event.Millis(100 * random.IntN(2))
				name := fmt.Sprint("n", random.IntN(20))
				commit(r, Propose(tip(r), requestsFor(signalNamed(name, "sum"), productNamed(name)), nil, founding, register.Stamp{Region: r, Commit: now}))
				if tip(r).Records().GetAgreement().GetProposed() != nil && tip(r.Twin()).Records().GetAgreement().GetProposed() != nil {
					raced++
				}
			case 3:
				logs[r] = logs[r][:taken[r]+1]
				now += 100 // a new life opens past its twin's time
			default:
				from := logs[r.Twin()]
				i := len(from) - 1 - random.IntN(min(len(from), 1<<random.IntN(5)))
				taken[r.Twin()] = max(taken[r.Twin()], i)
				commit(r, tip(r).Merge(proto.CloneOf(from[i].Records())).Agree(r))
			}
		}
		for _, r := range slices.Repeat([]event.Region{event.East, event.West}, 3) {
			commit(r, tip(r).Merge(tip(r.Twin()).Records()).Agree(r))
		}
		if east := tip(event.East); east.Digest() != tip(event.West).Digest() || !east.Settled() || east.Records().GetAgreement().Proposed != nil {
			t.Fatalf("seed %d: the regions end with %v and %v", seed, east.Records().GetAgreement(), tip(event.West).Records().GetAgreement())
		}
	}
	if raced == 0 {
		t.Error("no two proposals ever raced")
	}
}

func TestADeclarationIsAnsweredOnlyOnceBothRegionsHaveIt(t *testing.T) {
	founding := new(settings.Default())
	founding.Products = event.Products{"pool", "xl"}
	var east, west *register.Register
	declare := func(d *pb.Declaration) string {
		if reply := Outcome(east, d, founding); reply != nil {
			return reply.Reason + ": " + reply.Message
		}
		before := east.Catalog()
		east = Propose(east, requestsFor(d), nil, founding, register.Stamp{Region: event.East, Commit: 5}).Agree(event.East)
		west = west.Merge(east.Records()).Agree(event.West)
		if east.Catalog() != before || Outcome(east, d, founding) != nil || Outcome(west, d, founding) != nil {
			t.Fatalf("%v is used or answered too soon", d)
		}
		east = east.Merge(west.Records()).Agree(event.East)
		west = west.Merge(east.Records()).Agree(event.West)
		if !proto.Equal(Outcome(east, d, founding), new(pb.Reply)) || !proto.Equal(Outcome(west, d, founding), new(pb.Reply)) {
			t.Fatalf("%v is never answered", d)
		}
		return "made"
	}
	for _, step := range []struct {
		*pb.Declaration
		want string
	}{
		{productNamed("xl"), ": "},
		{productNamed("moto"), "made"},
		{productNamed("default"), "invalid: name"},
		{signalNamed("eta", "sum", "count"), "made"},
		{signalNamed("eta", "count", "sum", "sum"), ": "},
		{signalNamed("eta", "count"), "conflict: keep"},
		{signalNamed("eta2", "mean"), "invalid: keep"},
		{signalNamed("eta2"), "invalid: keep"},
		{signalNamed("2eta", "last"), "invalid: name"},
		{setting(1, "history", "60m"), "made"},
		{setting(2, "history", "1h"), "made"}, // only its ID is stored
		{setting(3, "history", "2h"), "made"},
		{setting(1, "history", "60m"), ": "},
		{setting(4, "history", "9999h"), "invalid: settings"},
		{setting(5, "shards", "7"), "invalid: settings"},
		{setting(6, "zone-home", "832a10fffffffff=west"), "made"},
		{setting(7, "zone-home", "832a11fffffffff=east"), "made"},
	} {
		if got := declare(step.Declaration); !strings.HasPrefix(got, step.want) {
			t.Errorf("%v: got %q, want %q", step.Declaration, got, step.want)
		}
	}
	if got := Settings(west, founding); got.History != 2*time.Hour || len(got.ZoneHomes) != 2 || !slices.Equal(got.Products, event.Products{"pool", "xl", "moto"}) {
		t.Errorf("the settings are %v", got.Values())
	}
	for i := 2; i <= event.MaxSignals+1; i++ {
		if got := declare(signalNamed(fmt.Sprint("s", i), "last")); (got == "made") != (i <= event.MaxSignals) {
			t.Errorf("signal %d: %s", i, got)
		}
	}
}

// The tail's catalog is the later by its clocks.
func TestAReturningTailMayAddSignalsAndRenamesNone(t *testing.T) {
	agreed := func(signals ...*apiv1.Signal) *pb.Records {
		c := &pb.Catalog{Version: uint64(len(signals)), CommitMs: signals[len(signals)-1].CommitMs, Signals: signals}
		return &pb.Records{Agreement: &pb.Agreement{Agreed: c, Settled: c.Version}}
	}
	rating := &apiv1.Signal{Name: "rating", CommitMs: 10}
	eta := &apiv1.Signal{Name: "eta", CommitMs: 20}
	ours := register.Of(agreed(rating))
	if got := ours.Merge(Salvaged(ours, agreed(eta), new(settings.Default()))).Catalog(); got.Signals[0].Name != "rating" {
		t.Errorf("a catalog from before a restore left %v", got)
	}
	if got := ours.Merge(Salvaged(ours, agreed(rating, eta), new(settings.Default()))).Catalog(); len(got.Signals) != 2 {
		t.Errorf("the next catalog left %v", got)
	}
}
