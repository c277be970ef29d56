package coordinator

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/event"
)

// withoutNameServers runs the test again in a network of its own, which has only loopback.
// It reports whether the caller is that second run.
func withoutNameServers(t *testing.T) bool {
	const variable = "TWINSURGE_TEST_OWN_NETWORK"
	if os.Getenv(variable) != "" {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		loopback, _ := unix.NewIfreq("lo")
		loopback.SetUint16(unix.IFF_UP)
		if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback); err != nil {
			t.Skipf("this machine allows no loopback in a network namespace: %v", err)
		}
		return true
	}
	again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), variable+"=1", "GODEBUG=netdns=go"), t.Output(), t.Output()
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
	if err := again.Start(); err != nil {
		t.Skipf("this machine allows no network namespace: %v", err)
	}
	if err := again.Wait(); err != nil {
		t.Error(err)
	}
	return false
}

func TestEtcdsMembersFindEachOtherWithoutANameServer(t *testing.T) {
	t.Parallel()
	if !withoutNameServers(t) {
		return
	}
	r, saved := newTestRegion(t, event.East, 3), map[string][]netip.Addr{}
	for _, n := range r.nodes {
		saved[n.name+".test"] = []netip.Addr{netip.MustParseAddrPort(n.etcd).Addr()}
	}
	r.tweak = func(cfg *Config) {
		_, port, _ := net.SplitHostPort(cfg.EtcdListen)
		cfg.EtcdAdvertise = net.JoinHostPort(cfg.Self.Name+".test", port)
		cfg.PeerAddresses = func() map[string][]netip.Addr { return saved }
	}
	r.found(r.nodes...) // which waits for three voters
}
