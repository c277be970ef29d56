package coordinator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func (s *census) hearFrom(addr string, boot uint64) error {
	return s.observe(&pb.SyncRequest{From: &pb.Sender{Addr: addr}, Boot: boot, Report: &pb.Report{Member: encodeMember(plan.Member{Name: "a"})}}, 3)
}

// OP-1401 and OP-1951.
func TestANamesakeThatIsStartedAgainWaitsOutAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCensus(planner.Config{ReplaceAfter: time.Minute}, 0)
		for round := range 2 {
			time.Sleep(2 * time.Second)
			if first, second := s.hearFrom("first", 1), s.hearFrom("second", 2); first != nil || errors.Is(second, errNameTaken) != (round == 1) {
				t.Fatal(first, second)
			}
		}
		time.Sleep(time.Minute)
		if err := s.hearFrom("first", 1); err != nil {
			t.Fatal(err)
		}
		for boot := range uint64(3) {
			time.Sleep(15 * time.Second)
			s.next(nil)
			if named := s.lateNamesakes(); named != nil {
				t.Errorf("status still says %q", named)
			}
			if s.hearFrom("second", 3+boot) == nil {
				t.Fatal("it has taken the name")
			}
		}
		if err := s.hearFrom("first", 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute + time.Second)
		if err := s.hearFrom("second", 9); err != nil {
			t.Errorf("it can't succeed a node that is gone: %v", err)
		}
	})
}

func TestANamesakeThatIsFirstHeardInAStallDoesNotKeepTheName(t *testing.T) {
	bug := known.Bug(t, "OP-1401")
	synctest.Test(t, func(t *testing.T) {
		s := newCensus(planner.Config{}, 0)
		if err := s.hearFrom("first", 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		_ = s.hearFrom("second", 2)
		if err := s.hearFrom("first", 1); err != nil {
			bug.Errorf("the first is told: %v", err)
		}
	})
}
