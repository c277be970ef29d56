package admission

import (
	"cmp"
	"net/netip"
	"strings"
)

// Client names who is asking: a token, or else an address. Shares and budgets
// are kept by it, and it is what an operator is shown, so it reads as a phrase.
// The zero value is work that no client asked for.
type Client string

// longestHolder keeps a name short enough for a metric's label or a log entry.
const longestHolder = 48

// Token returns the client that holds a token. Two tokens of one holder are two
// clients, and id is the one by which the token can be revoked.
func Token(holder, id string) Client {
	holder = strings.ToValidUTF8(holder[:min(len(holder), longestHolder)], "")
	return Client("token " + id + " (" + holder + ")")
}

// Address returns the client at the far end of a connection, given as host:port.
// An IPv6 host can pick any address of its /64, so all of those are one client.
func Address(remote string) Client {
	hostPort, err := netip.ParseAddrPort(remote)
	if err != nil {
		return "address unknown"
	}
	ip := hostPort.Addr().Unmap().WithZone("")
	if ip.Is6() && !ip.IsLoopback() {
		return Client("address " + netip.PrefixFrom(ip, 64).Masked().String())
	}
	return Client("address " + ip.String())
}

// String is how a refusal names the client.
func (c Client) String() string { return cmp.Or(string(c), "the region's other nodes") }
