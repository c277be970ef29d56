package stored

import (
	"context"
	"slices"
	"strings"
)

// A Kafka source of version 4 doesn't read the registry of schemes. But before it first sends a topic it announces the bits of its scheme,
// and then lists the first page of that source. So later senders exclude bits, and the nodes refuse that list if one is announced.
// They refuse the announcement too, or later senders would take it for a topic that version 4 has read.

// RegistrySource has the claims that hold under every --source-prefix.
const RegistrySource = KafkaPrefix + "identities"

const announcerSuffix = "claims"

func exclusion(i, value int) Claim {
	return Claim{Source: RegistrySource, Content: "no " + BitClaim("", i, value).Content}
}

// ExcludeOthers returns what to Store so that version 4 begins no topic under another scheme.
func ExcludeOthers(scheme string) (claims []Claim) {
	for i := range AnnouncedBits {
		claims = append(claims, exclusion(i, 1-AnnouncedBit(scheme, i)))
	}
	return claims
}

// ExcludeAll is for a sender of records that version 4 names otherwise, even under the same scheme.
func ExcludeAll() []Claim { return []Claim{exclusion(0, 0), exclusion(0, 1)} }

// isAnnouncement reports whether some pages are the bits of a scheme and no more. A running source renews those together with other claims.
func isAnnouncement(prefix string, pages []uint64, shards int) bool {
	is := len(pages) == AnnouncedBits
	for i, page := range pages {
		is = is && (page == BitClaim(prefix, i, 0).page(anyScheme, shards) || page == BitClaim(prefix, i, 1).page(anyScheme, shards))
	}
	return is
}

// AnnouncesExcluded reports whether a source is one in which version 4 announces its schemes, and has one that is excluded.
// Given more pages, it reports whether those are an announcement with which that would be so.
func AnnouncesExcluded(ctx context.Context, cluster Reservations, source string, more ...uint64) (bool, error) {
	prefix, announces := strings.CutSuffix(source, announcerSuffix)
	announces = announces && (len(more) == 0 || isAnnouncement(prefix, more, cluster.Shards()))
	for n := 0; announces && n < 2*AnnouncedBits; n++ {
		found, err := exclusion(n/2, n%2).Made(ctx, cluster)
		if bit := BitClaim(prefix, n/2, n%2); found && !slices.Contains(more, bit.page(anyScheme, cluster.Shards())) {
			found, err = bit.Made(ctx, cluster)
		}
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}
