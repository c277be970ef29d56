package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// ignoreProxies has every library in this process, and in its children, connect directly.
// A machine's proxy is for the internet, and etcd has no other switch for it.
func ignoreProxies() {
	os.Setenv("NO_PROXY", "*")
	os.Setenv("no_proxy", "*")
}

// outliveHangups keeps a server running when its terminal or its log's reader goes away, or
// logs are rotated. systemd counts a death by either signal as a clean exit, and would leave it down.
func outliveHangups() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
