package stored

import (
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

// Version4Claim says that a topic keeps version 4's reading under an identity, so that its copies in mirrors and files must have that too.
func Version4Claim(id *mapping.Identity) Claim {
	return Claim{Source: security.SharedClaims, Content: "reading 4 of " + id.Digest()}
}
