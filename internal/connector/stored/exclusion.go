package stored

import (
	"context"
	"strings"
)

// A Kafka source of version 4 doesn't read the registry of schemes. But before it first sends a topic it announces the bits of its scheme,
// and then lists the first page of that source. So later senders exclude bits, and the nodes refuse that list if one is announced.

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

// AnnouncesExcluded reports whether a source is one in which version 4 announces its schemes, and has one that is excluded.
func AnnouncesExcluded(ctx context.Context, cluster Reservations, source string) (bool, error) {
	prefix, announces := strings.CutSuffix(source, announcerSuffix)
	for n := 0; announces && n < 2*AnnouncedBits; n++ {
		found, err := exclusion(n/2, n%2).Made(ctx, cluster)
		if found {
			found, err = BitClaim(prefix, n/2, n%2).Made(ctx, cluster)
		}
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}
