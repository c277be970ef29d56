package node

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/dialer"
)

// checkAddresses refuses the addresses that are wrong by their form alone. Each would otherwise fail
// much later, and on another node.
func (c *Config) checkAddresses() error {
	for _, flag := range []struct {
		name   string
		check  func(string) error
		values []string
	}{
		{"--advertise", checkAdvertisedHost, []string{c.advertisedHost()}},
		{"--listen", c.checkListener, []string{c.Listen}},
		{"--read-listen", c.checkListener, []string{c.ReadListen}},
		{"--peer-listen", c.checkListener, []string{c.PeerListen}},
		{"--etcd-listen", c.checkEtcdListener, []string{c.EtcdListen}},
		{"--advertise-wan", checkAdvertisedAddress, []string{c.AdvertiseWAN}},
		{"--join", dialer.CheckAddress, c.Join},
		{"--twin", dialer.CheckAddress, c.Twin},
		{"--witness", dialer.CheckAddress, []string{c.Witness}},
		{"--etcd", checkEtcdEndpoint, c.EtcdEndpoints},
	} {
		for _, value := range flag.values {
			if value == "" {
				continue
			}
			if err := flag.check(value); err != nil {
				return fmt.Errorf("%s: %w", flag.name, err)
			}
		}
	}
	return nil
}

// ReadListenVariable names the environment variable that stands in for --read-listen.
const ReadListenVariable = "TWINSURGE_READ_LISTEN"

// readListen returns the address of the read port. By default it has the client port's host, and port 7603
// beside 7600. Nodes with other ports may share a machine, so each of those takes any port that is free.
func (c *Config) readListen() string {
	if c.ReadListen != "" {
		return c.ReadListen
	}
	host, port, _ := net.SplitHostPort(c.Listen)
	if port == "7600" {
		return net.JoinHostPort(host, "7603")
	}
	return net.JoinHostPort(host, "0")
}

// readURL returns where clients reach the read port, given the address that it is bound to.
func (c *Config) readURL(scheme string, bound net.Addr) string {
	host, _, _ := net.SplitHostPort(c.readListen())
	_, port, _ := net.SplitHostPort(bound.String())
	return scheme + "://" + c.advertised(net.JoinHostPort(host, port))
}

// advertisedHost returns --advertise, without the brackets that an IPv6 address may have.
func (c *Config) advertisedHost() string {
	if strings.HasPrefix(c.Advertise, "[") && strings.HasSuffix(c.Advertise, "]") {
		return c.Advertise[1 : len(c.Advertise)-1]
	}
	return c.Advertise
}

func checkAdvertisedHost(host string) error {
	if err := dialer.CheckHost(host); err != nil {
		return fmt.Errorf("%w; give one host, with no scheme or port, since the ports are those of --listen, --peer-listen and --etcd-listen", err)
	}
	return checkReachable(host)
}

func checkAdvertisedAddress(addr string) error {
	if err := dialer.CheckAddress(addr); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(addr)
	return checkReachable(host)
}

func checkReachable(host string) error {
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return errors.New("give the host under which other nodes reach this one, and not the address that stands for all interfaces")
	}
	return nil
}

// checkListener checks the address that others are told for a listener. Listening checks the rest.
func (c *Config) checkListener(listen string) error {
	return dialer.CheckAddress(c.advertised(listen))
}

func (c *Config) checkEtcdListener(listen string) error {
	if len(c.EtcdEndpoints) > 0 {
		return nil
	}
	return c.checkListener(listen)
}

// checkEtcdEndpoint allows what etcd's client does: HOST:PORT, a URL or a Unix socket.
func checkEtcdEndpoint(endpoint string) error {
	if strings.HasPrefix(endpoint, "unix:") || strings.HasPrefix(endpoint, "unixs:") {
		return nil
	}
	if !strings.Contains(endpoint, "://") {
		return dialer.CheckAddress(endpoint)
	}
	_, err := url.Parse(endpoint)
	return err
}
