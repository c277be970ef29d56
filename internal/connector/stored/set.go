package stored

import (
	"context"
	"fmt"
	"strconv"
)

const bitsPerLevel = 2

// Set is a set of short texts in the cluster, each of which lasts as long as a Claim.
//
// The cluster can't list claims, so the set is a trie with a claim for each prefix of each member.
// Members are quoted, so that none is a prefix of another.
type Set struct {
	Source string // of its claims
	Name   string // tells the sets of one Source apart
}

// prefix is the first bits of a quoted member. The rest of the last byte is zero.
type prefix struct {
	text string
	bits int
}

func (p prefix) child(digit byte) prefix {
	text := []byte(p.text)
	if p.bits%8 == 0 {
		text = append(text, 0)
	}
	text[len(text)-1] |= digit << (8 - bitsPerLevel - p.bits%8)
	return prefix{string(text), p.bits + bitsPerLevel}
}

func (s Set) claim(p prefix) Claim {
	return Claim{Source: s.Source, Content: s.Name + fmt.Sprintf("%d bits of %x", p.bits, p.text)}
}

// Member returns what to Store to add a text to the set, or to renew it.
func (s Set) Member(text string) (claims []Claim) {
	quoted := strconv.Quote(text)
	for p := (prefix{}); p.bits < 8*len(quoted); {
		p = p.child(quoted[p.bits/8] << (p.bits % 8) >> (8 - bitsPerLevel))
		claims = append(claims, s.claim(p))
	}
	return claims
}

// Has reports whether a text is a member.
func (s Set) Has(ctx context.Context, cluster Reservations, text string) (bool, error) {
	claims := s.Member(text)
	return claims[len(claims)-1].Made(ctx, cluster)
}

// List returns at least the texts that are members throughout the call, shortest first.
func (s Set) List(ctx context.Context, cluster Reservations) (members []string, _ error) {
	for level := []prefix{{}}; len(level) > 0; {
		var children []prefix
		var claims []Claim
		for _, p := range level {
			for digit := range byte(1 << bitsPerLevel) {
				children = append(children, p.child(digit))
				claims = append(claims, s.claim(p.child(digit)))
			}
		}
		made, err := WhichMade(ctx, cluster, claims...)
		if err != nil {
			return nil, err
		}
		level = nil
		for i, p := range children {
			if !made[i] {
				continue
			}
			if text, err := strconv.Unquote(p.text); err == nil && p.bits%8 == 0 {
				members = append(members, text)
			} else {
				level = append(level, p)
			}
		}
	}
	return members, nil
}

// WhichMade is Made for several claims at once.
func WhichMade(ctx context.Context, cluster Reservations, claims ...Claim) ([]bool, error) {
	return which(ctx, cluster, claims, func(Claim) string { return anyScheme })
}

// WhichHeld reports of each claim whether it is made under its first scheme. One that has none may be under any.
func WhichHeld(ctx context.Context, cluster Reservations, claims ...Claim) ([]bool, error) {
	return which(ctx, cluster, claims, func(c Claim) string { return c.pageSchemes()[0] })
}

func which(ctx context.Context, cluster Reservations, claims []Claim, scheme func(Claim) string) ([]bool, error) {
	made := make([]bool, len(claims))
	bySource := map[string][]int{}
	for i, claim := range claims {
		bySource[claim.Source] = append(bySource[claim.Source], i)
	}
	for source, places := range bySource {
		var pages []uint64
		for _, i := range places {
			pages = append(pages, claims[i].page(scheme(claims[i]), cluster.Shards()))
		}
		reserved, err := cluster.WhichReserved(ctx, source, pages...)
		if err != nil {
			return made, err
		}
		for n, i := range places {
			made[i] = reserved[n]
		}
	}
	return made, nil
}
