package kafka

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// unregistered is the name by which --distinct-from knows every scheme that only connectors of version 4 have used.
const unregistered = "version-4"

// anyUnregistered reports whether such a connector has lately sent records under another scheme than these.
// That version reserves a page for each bit of a hash of its scheme, so another shows as a bit that none of these has.
func (s *session) anyUnregistered(ctx context.Context, known []scheme) (bool, error) {
	const announcedBits = 24
	var explained [announcedBits][2]bool
	for _, scheme := range known {
		sum := sha256.Sum256([]byte(scheme.String()))
		for i := range explained {
			explained[i][binary.BigEndian.Uint32(sum[:])>>i&1] = true
		}
	}
	var others []stored.Claim
	for i, values := range explained {
		for value, found := range values {
			if !found {
				others = append(others, stored.Claim{Source: s.Prefix + "claims", Content: fmt.Sprintf(`"schemes" bit %d is %d`, i, value)})
			}
		}
	}
	made, err := stored.WhichMade(ctx, s.Cluster, others...)
	if client.ReasonOf(err) == client.Forbidden { // nor could that version ask, under this token
		return false, nil
	}
	return slices.Contains(made, true), err
}
