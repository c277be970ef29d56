package register

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// In a cut each region may acknowledge another cap under one ID, of which a Register can hold only one.
// So the other goes on under an alias, which both regions work out alike. It is then a cap like any other.

func sameTerms(a, b *apiv1.Cap) bool {
	return a.Max == b.Max && a.UntilMs == b.UntilMs && a.Reason == b.Reason && a.Product == b.Product && slices.Equal(a.Areas, b.Areas)
}

// alias returns the ID of a cap with those terms, if another has taken the one that it was given.
func alias(id string, terms *apiv1.Cap) string {
	text := fmt.Appendf(nil, "%s %v %d %s,", id, terms.Max, terms.UntilMs, terms.Product)
	for _, area := range terms.Areas {
		text = append(text, area...)
	}
	return CapID(xxhash.Sum64(append(append(text, ','), terms.Reason...)) | 1)
}

// namesakes returns, under their aliases, the caps that lost their IDs when r took in the twin's and became next.
// A lifted one is returned even if it kept its ID, since it may have got an alias before it was lifted.
func (r *Register) namesakes(theirs []*apiv1.Cap, next *Register) (renamed []*apiv1.Cap) {
	for _, c := range theirs {
		kept := next.capByID(c.Id)
		if kept == nil {
			continue
		}
		for _, rival := range [...]*apiv1.Cap{c, r.capByID(c.Id)} {
			if rival == nil || sameTerms(rival, kept) || forgets(next.horizon, rival.Id, rival.CommitMs) {
				continue
			}
			if renamed = append(renamed, underAlias(rival)); kept.LiftedMs != 0 {
				renamed = append(renamed, underAlias(kept))
			}
		}
	}
	return renamed
}

func underAlias(c *apiv1.Cap) *apiv1.Cap {
	c = proto.CloneOf(c)
	c.FirstId = new(c.Id)
	c.Id = alias(c.Id, c)
	return c
}

// CapsCalled returns the cap that has an ID, and any that were given it too.
func (r *Register) CapsCalled(id string) []*apiv1.Cap {
	return slices.DeleteFunc(slices.Clone(r.orEmpty().caps), func(c *apiv1.Cap) bool { return c.Id != id && c.Id != alias(id, c) })
}
