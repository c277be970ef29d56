package registry

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// checkingCallers returns a config that also refuses a certificate which doesn't name the address that it comes from, as etcd's own listener does.
func checkingCallers(config *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		address, _, err := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		checking := config.Clone()
		checking.VerifyConnection = func(state tls.ConnectionState) error {
			ctx, cancel := context.WithTimeout(hello.Context(), timing.Stuck)
			defer cancel()
			if len(state.PeerCertificates) > 0 && !certifies(ctx, state.PeerCertificates[0], address) {
				return fmt.Errorf("the certificate of %q doesn't name %s, from which it calls: list that in 'twinsurge certs'", state.PeerCertificates[0].Subject.CommonName, address)
			}
			return nil
		}
		return checking, err
	}}
}

// certifies reports whether a certificate has an IP address, or a name of it.
func certifies(ctx context.Context, cert *x509.Certificate, address string) bool {
	has := func(host string) bool { return cert.VerifyHostname(host) == nil }
	resolves := func(name string) bool {
		addresses, _ := net.DefaultResolver.LookupHost(ctx, name)
		return slices.Contains(addresses, address)
	}
	if has(address) || slices.ContainsFunc(cert.DNSNames, resolves) {
		return true
	}
	if !slices.ContainsFunc(cert.DNSNames, func(name string) bool { return name != "localhost" }) {
		return false
	}
	names, _ := net.DefaultResolver.LookupAddr(ctx, address) // which a wildcard may match
	return slices.ContainsFunc(names, has)
}
