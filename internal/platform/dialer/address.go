package dialer

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

var (
	// hostName allows underscores, as Go's resolver and Docker's names do.
	hostName = regexp.MustCompile(`^(\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?$`)
	// endsInNumber matches a mistyped IPv4 address. No top-level domain is a number.
	endsInNumber = regexp.MustCompile(`(^|\.)\d+\.?$`)
)

const maxHostName = 254

// CheckHost refuses anything but a host name or an IP address.
func CheckHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch {
	case err == nil && ip.Zone() != "":
		return fmt.Errorf("%q has an IPv6 zone, which means nothing on another machine", host)
	case err == nil, hostName.MatchString(host) && !endsInNumber.MatchString(host) && len(host) <= maxHostName:
		return nil
	}
	return fmt.Errorf("%q is not a host name or an IP address", host)
}

// CheckAddress refuses anything but a HOST:PORT that can be dialled. An empty host is this machine.
func CheckAddress(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || strings.Contains(addr, "/") {
		return fmt.Errorf("%q is not of the form HOST:PORT, such as east-1.example.com:7601 or [::1]:7601", addr)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("the port of %q is not a number from 1 to 65535", addr)
	}
	if host == "" {
		return nil
	}
	return CheckHost(host)
}
