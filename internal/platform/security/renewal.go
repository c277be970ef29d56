package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// checkUsable says why peers or clients would refuse a certificate, or returns nil. Connections
// that are open would hide such a certificate until the next restart, which could stop the region.
func (c *Credentials) checkUsable(cert *tls.Certificate) error {
	intermediates := x509.NewCertPool()
	for _, der := range cert.Certificate[1:] {
		parsed, err := x509.ParseCertificate(der)
		if err != nil {
			return fmt.Errorf("%s: %w", certFile, err)
		}
		intermediates.AddCert(parsed)
	}
	for _, use := range []struct {
		name  string
		usage x509.ExtKeyUsage
	}{{"server", x509.ExtKeyUsageServerAuth}, {"client", x509.ExtKeyUsageClientAuth}} {
		options := x509.VerifyOptions{Roots: c.roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{use.usage}}
		if _, err := cert.Leaf.Verify(options); err != nil {
			return fmt.Errorf("%s can't work as a %s's certificate under the %s that this node started with: %w", certFile, use.name, caFile, err)
		}
	}
	if old := c.cert.Load(); old != nil {
		for _, host := range c.hosts {
			if old.Leaf.VerifyHostname(host) == nil && cert.Leaf.VerifyHostname(host) != nil {
				return fmt.Errorf("the certificate in %s lacks the name %s, under which this node is reached", certFile, host)
			}
		}
	}
	return nil
}

// KeepAllNames has a renewal keep every name of the present certificate. It is for a witness,
// which isn't told under which name it is reached. Call it before Refresh.
func (c *Credentials) KeepAllNames() {
	if c == nil {
		return
	}
	leaf := c.cert.Load().Leaf
	c.hosts = append(c.hosts, leaf.DNSNames...)
	for _, ip := range leaf.IPAddresses {
		c.hosts = append(c.hosts, ip.String())
	}
}
