package stored

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Version4Claim says that a topic keeps version 4's reading under an identity, so that its copies in mirrors and files must have that too.
// It is under the identity's own name, which every sender's token admits, and no record's source has %%.
func Version4Claim(id *mapping.Identity) Claim {
	return Claim{Source: id.Name + "/%%", Content: "reading 4 of " + id.Digest()}
}

// KafkaPrefix is a Kafka source's --source-prefix by default.
const KafkaPrefix = "kafka/"

// RegistrySource has the claims that hold under every --source-prefix.
const RegistrySource = KafkaPrefix + "identities"

// Schemes lists the ways in which Kafka sources name records.
var Schemes = Set{Source: RegistrySource}

// ByOffsets is the member of Schemes for every topic that is read by offset.
const ByOffsets = "offsets#offsets"

// AnnouncedBits is how many bits of its scheme's hash a Kafka source of version 4 announces, each by a claim.
const AnnouncedBits = 24

// AnnouncedBit returns one of those.
func AnnouncedBit(scheme string, i int) int {
	sum := sha256.Sum256([]byte(scheme))
	return int(binary.BigEndian.Uint32(sum[:]) >> i & 1)
}

// BitClaim announces a bit under a --source-prefix.
func BitClaim(prefix string, i, value int) Claim {
	return Claim{Source: prefix + "claims", Content: fmt.Sprintf(`"schemes" bit %d is %d`, i, value)}
}

// KeepsVersion4 reports whether a topic is read as version 4 did under a mapping's identity: by this version, or by that one under a prefix.
func KeepsVersion4(ctx context.Context, c Reservations, m *mapping.Mapping, prefix string) (bool, error) {
	if kept, err := Version4Claim(m.Identity).Made(ctx, c); client.ReasonOf(err) == client.Forbidden {
		return false, fmt.Errorf("the token must admit every source that begins with %s/: %w", m.Identity.Name, err)
	} else if kept || err != nil {
		return kept, err
	}
	scheme := "fields-" + m.Identity.Digest()
	for _, shape := range m.Shapes {
		if shape.Name() != "" {
			scheme += "+" + shape.Name()
		}
	}
	var bits []Claim
	for i := range AnnouncedBits {
		bits = append(bits, BitClaim(prefix, i, AnnouncedBit(scheme, i)))
	}
	made, err := WhichMade(ctx, c, bits...)
	if client.ReasonOf(err) == client.Forbidden { // nor could that version announce, under this token
		return false, nil
	}
	return err == nil && !slices.Contains(made, false), err
}

// Page is one page of a source's seqs.
type Page struct {
	source string
	number uint64
}

// PageOf returns the page that has a seq.
func PageOf(source string, seq uint64) Page { return Page{source, seq >> event.PageBits} }

// Respelt is where a record goes under version 4's reading, and under the mended one.
type Respelt struct{ Former, Mended Page }

// FormerPages returns the pages whose records get version 4's names: those that have been begun under these.
// If that reading is kept, so do the others, unless they have been begun under their mended names.
func FormerPages(ctx context.Context, c *client.Client, shapes []*mapping.Shape, respelt map[Respelt]bool, kept bool) (map[Page]bool, error) {
	mended, doubted, former := map[Page]bool{}, map[Page]bool{}, map[Page]bool{}
	if kept {
		for r := range respelt {
			mended[r.Mended] = true
		}
	}
	mended, err := whichBegun(ctx, c, shapes, mended)
	if err != nil {
		return nil, err
	}
	for r := range respelt {
		if kept && !mended[r.Mended] {
			former[r.Former] = true
		} else {
			doubted[r.Former] = true
		}
	}
	begun, err := whichBegun(ctx, c, shapes, doubted)
	maps.Copy(former, begun)
	return former, err
}

// whichBegun returns those of some pages in which the cluster has events of any of the shapes.
func whichBegun(ctx context.Context, c *client.Client, shapes []*mapping.Shape, pages map[Page]bool) (map[Page]bool, error) {
	const atOnce = 32
	var mu sync.Mutex
	begun := map[Page]bool{}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for page := range pages {
		for _, shape := range shapes {
			asking.Go(func() error {
				listed, err := c.ListBatches(ctx, page.source+shape.Suffix(), page.number)
				if NameRefused(page.source, err) {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				if len(listed.GetBatches()) > 0 {
					begun[page] = true
				}
				return err
			})
		}
	}
	return begun, asking.Wait()
}
