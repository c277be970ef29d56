package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Scope is a kind of call that a token may allow.
type Scope string

// The scopes. Pricing changes the policy, Caps sets and lifts caps, and each includes Read.
// Admin includes those three, but not Write: an operator's token can't make up events.
const (
	Write   Scope = "write"
	Read    Scope = "read"
	Pricing Scope = "pricing"
	Caps    Scope = "caps"
	Admin   Scope = "admin"
)

// Changes reports whether the calls that need a scope change something other than events. Such calls are audited.
func (s Scope) Changes() bool { return s == Pricing || s == Caps || s == Admin }

// AnyScope is needed for calls that every holder of a token may make.
const AnyScope Scope = ""

// Grant is what a token allows. A token is a Grant as a JWT, signed with
// Ed25519, so nodes hold nothing from which one could be made.
type Grant struct {
	Scopes []Scope `json:"scopes"`
	// SourcePrefix, or one of MorePrefixes, begins every source that the holder may write as.
	SourcePrefix string   `json:"source_prefix,omitempty"`
	MorePrefixes []string `json:"more_prefixes,omitempty"`
	jwt.RegisteredClaims
}

// IssueToken returns a token for holder, and the ID by which it can be revoked.
func (a *Authority) IssueToken(holder string, scopes []Scope, sourcePrefixes []string, lifetime time.Duration) (token, id string, err error) {
	unknown := func(s Scope) bool { return s != Write && s != Read && !s.Changes() }
	switch {
	case len(scopes) == 0 || slices.ContainsFunc(scopes, unknown):
		return "", "", fmt.Errorf("a token's scopes are one or more of write, read, pricing, caps and admin, not %q", scopes)
	case strings.Join(sourcePrefixes, "") != "" && !slices.Contains(scopes, Write):
		return "", "", errors.New("a source prefix confines only writes, and this token can't write")
	}
	grant := Grant{Scopes: scopes, RegisteredClaims: jwt.RegisteredClaims{ID: rand.Text(), Subject: holder, ExpiresAt: jwt.NewNumericDate(time.Now().Add(lifetime))}}
	if len(sourcePrefixes) > 0 {
		grant.SourcePrefix = sourcePrefixes[0]
		grant.MorePrefixes = sourcePrefixes[1:]
	}
	token, err = jwt.NewWithClaims(jwt.SigningMethodEdDSA, grant).SignedString(a.tokenKey)
	return token, grant.ID, err
}

var errForeignToken = refusal.New(refusal.Unauthenticated, "the token was not made for this cluster: ask its operator for one")

// parseToken checks who signed a token, but not whether it still holds.
// The signature comes first, so that a stranger's JSON is never parsed.
func parseToken(token string, keys []ed25519.PublicKey) (*Grant, error) {
	parser, dot := jwt.NewParser(jwt.WithStrictDecoding()), strings.LastIndexByte(token, '.')
	signature, err := parser.DecodeSegment(token[dot+1:])
	signed := func(key ed25519.PublicKey) bool {
		return jwt.SigningMethodEdDSA.Verify(token[:dot], signature, key) == nil
	}
	if dot < 0 || err != nil || !slices.ContainsFunc(keys, signed) {
		return nil, errForeignToken
	}
	var grant Grant
	if _, _, err := parser.ParseUnverified(token, &grant); err != nil || grant.ExpiresAt == nil {
		return nil, errForeignToken
	}
	return &grant, nil
}

func (g *Grant) allows(need Scope) bool {
	return need == AnyScope || slices.ContainsFunc(g.Scopes, func(held Scope) bool { return held.includes(need) })
}

func (s Scope) includes(other Scope) bool {
	switch s {
	case Admin:
		return other == Read || other.Changes()
	case Pricing, Caps:
		return other == Read || other == s
	}
	return other == s
}

// MayWriteAs reports whether the holder may use a source's identities. A nil
// Grant, that of a node without credentials, allows all.
func (g *Grant) MayWriteAs(source string) bool {
	return g == nil || strings.HasPrefix(source, g.SourcePrefix) ||
		slices.ContainsFunc(g.MorePrefixes, func(prefix string) bool { return strings.HasPrefix(source, prefix) })
}

// QuotedPrefixes lists the prefixes for a refusal.
func (g *Grant) QuotedPrefixes() string {
	text := fmt.Appendf(nil, "%q", g.SourcePrefix)
	for _, prefix := range g.MorePrefixes {
		text = fmt.Appendf(text, " or %q", prefix)
	}
	return string(text)
}
