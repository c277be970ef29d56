package security

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	authorityDir      = "authority"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = time.Hour
)

// Authority issues a cluster's certificates and tokens. Its keys stay with the
// operator: no node needs them.
type Authority struct {
	dir      string
	cert     *x509.Certificate
	certKey  *ecdsa.PrivateKey
	tokenKey ed25519.PrivateKey
}

// OpenAuthority reads the authority under dir.
func OpenAuthority(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	var errs [3]error
	a.cert, errs[0] = readPEM[*x509.Certificate](filepath.Join(dir, caFile), parseCertificate)
	a.certKey, errs[1] = readPEM[*ecdsa.PrivateKey](filepath.Join(dir, authorityDir, "ca.key"), x509.ParsePKCS8PrivateKey)
	a.tokenKey, errs[2] = readPEM[ed25519.PrivateKey](filepath.Join(dir, authorityDir, "tokens.key"), x509.ParsePKCS8PrivateKey)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("%s is not a directory made by 'twinsurge certs': %w", dir, err)
	}
	return a, nil
}

// EnsureAuthority opens the authority under dir, or makes one if there is no
// sign of any. It never replaces a key.
func EnsureAuthority(dir string) (*Authority, error) {
	for _, name := range []string{caFile, authorityDir} {
		if _, err := os.Stat(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return OpenAuthority(dir)
		}
	}
	certKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	_, tokenKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := newTemplate("twinsurge authority", authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	cert, err := x509.CreateCertificate(rand.Reader, template, template, &certKey.PublicKey, certKey)
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		writeKey(filepath.Join(dir, authorityDir, "ca.key"), certKey),
		writeKey(filepath.Join(dir, authorityDir, "tokens.key"), tokenKey),
		writePEM(filepath.Join(dir, caFile), "CERTIFICATE", cert, 0o644))
	if err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: now.Add(-backdating), NotAfter: now.Add(lifetime)}
}

// CAFile returns the path of the certificate that clients must trust.
func (a *Authority) CAFile() string { return filepath.Join(a.dir, caFile) }

var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// IssueNode writes all that one node needs into a directory of its name, and
// returns that. hosts are the names and addresses at which it is reached,
// beside loopback. Issuing again renews the certificate.
func (a *Authority) IssueNode(name string, hosts []string, lifetime time.Duration) (string, error) {
	if !nodeName.MatchString(name) || name == authorityDir || name == caFile {
		return "", fmt.Errorf("%q can't name a node: use letters, digits and dashes, such as east-1", name)
	}
	template := newTemplate(name, lifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return "", fmt.Errorf("%q is not a host: give a name or an address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, a.cert, &key.PublicKey, a.certKey)
	if err != nil {
		return "", err
	}
	tokenKey, err := x509.MarshalPKIXPublicKey(a.tokenKey.Public())
	if err != nil {
		return "", err
	}
	dir := filepath.Join(a.dir, name)
	return dir, errors.Join(
		writeKey(filepath.Join(dir, keyFile), key),
		writePEM(filepath.Join(dir, certFile), "CERTIFICATE", cert, 0o644),
		writePEM(filepath.Join(dir, caFile), "CERTIFICATE", a.cert.Raw, 0o644),
		writePEM(filepath.Join(dir, tokenKeyFile), "PUBLIC KEY", tokenKey, 0o644))
}
