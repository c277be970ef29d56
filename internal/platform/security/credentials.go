// Package security says who may talk to a node: other nodes by their
// certificates, and clients by their tokens. docs/guides/security.md is the guide.
package security

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The files of a node's directory.
const (
	caFile       = "ca.pem"
	certFile     = "node.pem"
	keyFile      = "node.key"
	tokenKeyFile = "tokens.pub"
	revokedFile  = "revoked" // optional: token IDs, separated by white space
)

// maxKnownTokens bounds the tokens whose signatures are remembered as good.
const maxKnownTokens = 10_000

// Credentials are one node's. A nil *Credentials is a node without any: it
// speaks plain text and lets everyone in.
type Credentials struct {
	dir   string
	roots *x509.CertPool
	hosts []string // under which the node is reached

	accepted acceptedPair

	// These may change while the node runs.
	cert    atomic.Pointer[tls.Certificate]
	signers atomic.Pointer[signers]
	revoked atomic.Pointer[map[string]bool]
	unread  atomic.Value // a string
}

// signers is the keys whose tokens are good. There are several while one is being replaced.
type signers struct {
	keys []ed25519.PublicKey

	known      sync.Map // token to *Grant
	knownCount atomic.Int64
}

// Load reads a node's directory, as made by Authority.IssueNode. Without one, it returns nil.
// A renewed certificate is taken up only if it keeps the names of the given hosts.
func Load(dir string, hosts ...string) (*Credentials, error) {
	if dir == "" {
		return nil, nil
	}
	c := &Credentials{dir: dir, roots: x509.NewCertPool(), hosts: hosts}
	roots, err := readPlain(filepath.Join(dir, caFile))
	if err == nil && !c.roots.AppendCertsFromPEM(roots) {
		err = fmt.Errorf("%s holds no certificate", caFile)
	}
	if err == nil {
		err = c.reload()
	}
	if err != nil {
		return nil, fmt.Errorf("%s should be a node's own directory from 'twinsurge certs': %w", dir, err)
	}
	return c, nil
}

// reload takes up each file that it can read, so that a renewal that is half
// copied doesn't hold up a revocation.
func (c *Credentials) reload() error {
	err := errors.Join(c.reloadRevoked(), c.reloadCertificate(), c.reloadSigners())
	why := ""
	if err != nil {
		why = refusal.Printable(strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	c.unread.Store(why)
	return err
}

func (c *Credentials) reloadCertificate() error {
	cert, err := readKeyPair(readPlain, filepath.Join(c.dir, certFile), filepath.Join(c.dir, keyFile))
	if err != nil {
		return err
	}
	if err := c.checkUsable(&cert); err != nil {
		return err
	}
	c.cert.Store(&cert)
	return c.accepted.store(&cert)
}

func (c *Credentials) reloadSigners() error {
	keys, err := readAllPEM[ed25519.PublicKey](filepath.Join(c.dir, tokenKeyFile), x509.ParsePKIXPublicKey)
	same := func(a, b ed25519.PublicKey) bool { return a.Equal(b) }
	if old := c.signers.Load(); err == nil && (old == nil || !slices.EqualFunc(keys, old.keys, same)) {
		c.signers.Store(&signers{keys: keys})
	}
	return err
}

// Unread says why some of the node's directory was not taken up at the last look, or returns "".
func (c *Credentials) Unread() string {
	if c == nil {
		return ""
	}
	why, _ := c.unread.Load().(string)
	return why
}

// Refresh reads the directory again and again, until ctx ends.
func (c *Credentials) Refresh(ctx context.Context, logger *slog.Logger) {
	for c != nil {
		select {
		case <-time.After(timing.Housekeeping):
		case <-ctx.Done():
			return
		}
		if err := c.reload(); err != nil {
			logger.Error("a file can't be taken up, so its old contents stay in force", "dir", c.dir, "error", err)
		}
	}
}

// Files returns the paths of the certificate and key that are in force, and of the authority's certificate.
// They hold for this process and its children, for as long as c is in use.
func (c *Credentials) Files() (cert, key, ca string) {
	if c == nil {
		return "", "", ""
	}
	cert, key = c.accepted.paths(filepath.Join(c.dir, certFile), filepath.Join(c.dir, keyFile))
	return cert, key, filepath.Join(c.dir, caFile)
}

// Expiry returns when the node's certificate runs out.
func (c *Credentials) Expiry() time.Time { return c.cert.Load().Leaf.NotAfter }

// Scheme returns that of the node's URLs.
func (c *Credentials) Scheme() string {
	if c == nil {
		return "http"
	}
	return "https"
}

// ForClients returns the TLS configuration of the client port.
func (c *Credentials) ForClients() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.cert.Load(), nil }}
}

// ForPeers returns the TLS configuration for both ends of a connection between
// nodes. Each must show a certificate of the cluster's authority.
func (c *Credentials) ForPeers() *tls.Config {
	if c == nil {
		return nil
	}
	config := c.ForClients()
	config.MinVersion, config.RootCAs, config.ClientCAs, config.ClientAuth = tls.VersionTLS13, c.roots, c.roots, tls.RequireAndVerifyClientCert
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.cert.Load(), nil }
	return config
}

// Authorize returns what the value of an Authorization header grants, or a
// refusal unless that includes need.
func (c *Credentials) Authorize(header string, need Scope) (*Grant, error) {
	if c == nil {
		return nil, nil
	}
	token, ok := bearerToken(header)
	if !ok {
		return nil, refusal.New(refusal.Unauthenticated, "this cluster needs a token: send the header 'Authorization: Bearer TOKEN'")
	}
	grant, err := c.signers.Load().grantOf(token)
	switch {
	case err != nil:
		return nil, err
	case time.Now().After(grant.ExpiresAt.Time):
		return nil, refusal.New(refusal.Unauthenticated, "the token expired at %s: ask for a new one", grant.ExpiresAt.UTC().Format(time.RFC3339))
	case (*c.revoked.Load())[grant.ID]:
		return nil, refusal.New(refusal.Unauthenticated, "the token has been revoked: ask for a new one")
	case !grant.allows(need):
		return nil, refusal.New(refusal.Forbidden, "this call needs a token with the scope %s, and this one has %v", need, grant.Scopes)
	}
	return grant, nil
}

// Bearer returns the grant of a token whose signature Authorize has checked, even if it refused the token.
// It returns nil for any other header. The result names who was refused, and allows nothing.
func (c *Credentials) Bearer(header string) *Grant {
	token, ok := bearerToken(header)
	if c == nil || !ok {
		return nil
	}
	known, _ := c.signers.Load().known.Load(token)
	grant, _ := known.(*Grant)
	return grant
}

// MustVerify reports whether Authorize would have to check a signature. Anyone can ask for that, and it costs more than a read does.
func (c *Credentials) MustVerify(header string) bool {
	token, ok := bearerToken(header)
	if c == nil || !ok {
		return false
	}
	_, known := c.signers.Load().known.Load(token)
	return !known
}

func bearerToken(header string) (token string, ok bool) {
	scheme, token, _ := strings.Cut(header, " ")
	return token, strings.EqualFold(scheme, "Bearer")
}

func (s *signers) grantOf(token string) (*Grant, error) {
	if grant, ok := s.known.Load(token); ok {
		return grant.(*Grant), nil
	}
	grant, err := parseToken(token, s.keys)
	if err != nil {
		return nil, err
	}
	if s.knownCount.Add(1)%maxKnownTokens == 0 {
		s.known.Clear()
	}
	s.known.Store(token, grant)
	return grant, nil
}

// CheckExposure refuses to let a node without credentials listen anywhere but
// on loopback. Empty addresses are skipped.
func (c *Credentials) CheckExposure(addresses ...string) error {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		ip, _ := netip.ParseAddr(host)
		if c == nil && address != "" && host != "localhost" && !ip.IsLoopback() {
			return fmt.Errorf("anyone who can reach %s could read, write and remove nodes: "+
				"give --certs (see 'twinsurge certs --help'), listen on 127.0.0.1, or accept that with --insecure", address)
		}
	}
	return nil
}
