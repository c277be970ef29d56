package plan

import (
	"slices"
	"testing"
)

func TestASlowNodeLeadsAndPublishesOnlyInPlaceOfOneThatIsDown(t *testing.T) {
	for _, c := range []struct {
		a, b, c  Member
		order    []string
		relieved bool // a, as a replica beside b
	}{
		{order: []string{"a", "b", "c"}},
		{a: Member{Slow: Probation}, order: []string{"b", "c", "a"}, relieved: true},
		{a: Member{Slow: Stalls}, b: Member{Slow: Probation}, order: []string{"c", "b", "a"}, relieved: true},
		{a: Member{Slow: Stalls}, b: Member{Down: true}, order: []string{"c", "a", "b"}},
		{a: Member{Down: true}, b: Member{Slow: Stalls}, c: Member{Down: true}, order: []string{"b", "a", "c"}},
	} {
		c.a.Name, c.b.Name, c.c.Name = "a", "b", "c"
		p := &Plan{Members: []Member{c.a, c.b, c.c}, Shards: []Shard{{Nodes: []string{"a", "b", "c"}}}}
		if wish, _ := p.Succession(0); !slices.Equal(wish.Nodes, c.order) || p.Relieved("a", []string{"a", "b"}) != c.relieved {
			t.Errorf("%+v: the order is %v, and a is relieved: %t", p.Members, wish.Nodes, !c.relieved)
		}
	}
}

func TestTheReplicaThatAMoveDropsRelievesNobody(t *testing.T) {
	p := &Plan{Members: []Member{{Name: "a", Slow: Probation}, {Name: "b", Slow: Probation}, {Name: "outgoing"}},
		Ranges: []Range{{Replicas: []string{"a", "b", "outgoing"}}}}
	if p.YieldsLease("a", 0) || p.YieldsLease("b", 0) {
		t.Error("the lease is left with the outgoing replica")
	}
}
