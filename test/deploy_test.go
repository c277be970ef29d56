package test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// ownEtcd is a user's etcd, which takes only clients that show a certificate.
type ownEtcd struct {
	t                  *testing.T
	url, ca, cert, key string
}

// start runs it on a new, empty disk.
func (e ownEtcd) start() *exec.Cmd {
	peer := "http://" + freeAddress(e.t)
	cmd := daemon(e.t, tool(e.t, "etcd"), "--data-dir", filepath.Join(e.t.TempDir(), "etcd"),
		"--listen-client-urls", e.url, "--advertise-client-urls", e.url,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer,
		"--client-cert-auth", "--trusted-ca-file", e.ca, "--cert-file", e.cert, "--key-file", e.key)
	pair, err := tls.LoadX509KeyPair(e.cert, e.key)
	must(e.t, err)
	ca, err := os.ReadFile(e.ca)
	must(e.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	eventually(e.t, "etcd is up", func() error {
		_, _, err := knock(&tls.Config{RootCAs: roots, Certificates: []tls.Certificate{pair}}, e.url+"/version", "", "")
		return err
	})
	_, _, err = knock(&tls.Config{RootCAs: roots}, e.url+"/version", "", "")
	must(e.t, unless(err != nil, "etcd answers without a certificate, so this proves nothing about the nodes' flags"))
	return cmd
}

func TestAUsersOwnEtcd(t *testing.T) {
	long(t)
	t.Parallel()
	certs := t.TempDir()
	run(t, "certs", "--out", certs, "server", "client")
	etcd := ownEtcd{t, "https://" + freeAddress(t), certs + "/ca.pem", certs + "/server/node.pem", certs + "/server/node.key"}
	server := etcd.start()
	c, l := startCluster(t, "--etcd", etcd.url, "--etcd-ca", etcd.ca, "--etcd-cert", certs+"/client/node.pem", "--etcd-key", certs+"/client/node.key"), new(ledger)
	h := c.startReaders()
	load := c.startLoad(l, everyday, east, west)
	load.flows()
	c.waitUntilHealthy()
	for _, n := range c.Nodes() {
		if ports := listeningPorts(t, n.PID); len(ports) != 3 { // for clients, readers and peers
			t.Fatalf("%s listens on %v: it should have no etcd of its own", n.Name, ports)
		}
	}

	// Without etcd nothing can be moved, but all else goes on, even past a crash.
	must(t, server.Process.Kill())
	eventually(t, "the status says that there is no planner", func() error {
		out := execute("", "status", "--dir", c.dir).stdout
		return unless(strings.Contains(out, "no planner"), "%s", out)
	})
	c.kill("east-1")
	load.flows()
	h.awaitOwner(east, east, west)
	c.start("east-1")

	etcd.start() // having lost everything
	c.waitUntilHealthy()
	c.run("cluster", "add", "--region", east)
	load.flows()
	load.stop()
	h.check()
	c.verify(l)
}

// scripts/try-systemd runs the units, and tools/manifests checks the manifests' fields.
func TestTheDeploymentFilesHaveFlagsThatTheProgramTakes(t *testing.T) {
	flagsIn := func(path, pattern string) []string {
		text, err := os.ReadFile(path)
		must(t, err)
		return strings.Fields(strings.Join(regexp.MustCompile(pattern).FindAllString(strings.ReplaceAll(string(text), "$(POD)", "east-0"), -1), " "))
	}
	missing := filepath.Join(t.TempDir(), "no-certificates") // which it looks for once all else is in order
	for _, args := range [][]string{
		{"node", "--config", "../deploy/systemd/node.yaml"},
		append([]string{"node"}, flagsIn("../deploy/kubernetes/east.yaml", `--[\w-]+=\S+`)...),
		append([]string{"witness"}, flagsIn("../deploy/kubernetes/witness.yaml", `--[\w-]+=\S+`)...),
		flagsIn("../deploy/systemd/twinsurge-witness.service", `witness --.*`),
	} {
		fails(t, missing, append(args, "--certs", missing)...)
	}
}

func TestSystemdTakesTheUnits(t *testing.T) {
	for _, name := range []string{"twinsurge.service", "twinsurge-witness.service"} {
		unit, err := os.ReadFile("../deploy/systemd/" + name)
		must(t, err)
		path := filepath.Join(t.TempDir(), name)
		must(t, os.WriteFile(path, []byte(strings.Replace(string(unit), "/usr/local/bin/twinsurge", binary, 1)), 0o644))
		if out, err := exec.Command(tool(t, "systemd-analyze"), "verify", path).CombinedOutput(); err != nil || strings.Contains(string(out), name) {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}
