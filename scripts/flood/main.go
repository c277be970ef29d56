// Flood measures how an ordinary client fares beside a token that asks for too much.
//
//	make build && go run ./scripts/flood -cores 0-2 -attack packed -rate 20e6
//
// It starts two secured regions with all their nodes on those cores, so run it on
// others. The flooder never waits for an answer and ignores Retry-After, unless it is
// the Go client. The ordinary token sends and reads at every node, over plain HTTP and
// with no retries, and through the Go client. The exit status is 1 unless all its writes
// were acknowledged, with a 99th percentile under 500 ms, and no read failed or was partial.
// It needs Linux and taskset.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

var (
	binary   = flag.String("binary", "bin/twinsurge", "the program that the nodes run")
	cores    = flag.String("cores", "0-2", "the cores that all six nodes share")
	attack   = flag.String("attack", "packed", "what the flooder sends: "+strings.Join(slices.Sorted(maps.Keys(attacks)), ", "))
	rate     = flag.Float64("rate", 20e6, "events, or cells, that it offers a second")
	from     = flag.String("from", "127.0.0.2", "the address that its plain requests come from; the ordinary token uses 127.0.0.1")
	both     = flag.Bool("both", false, "flood both regions, not the east alone")
	ordinary = flag.Float64("ordinary", 20e3, "events a second that the ordinary token sends to each region")
	duration = flag.Duration("duration", 30*time.Second, "how long the flood lasts")
	verbose  = flag.Bool("v", false, "print a line each second")
)

const (
	calm      = 5 * time.Second // before the flood, and again after it
	ackTarget = 500 * time.Millisecond
)

// cluster is the nodes' addresses, by region, and what it takes to be let in.
type cluster struct {
	URLs              map[string][]string
	Authority         []byte
	Flooder, Ordinary string // tokens
}

func (c *cluster) trust() *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(c.Authority)
	return config
}

// The flooder is this program again, in a process of its own, where its work can't delay the ordinary client's.
// It is given the cluster in this variable, and prints how much it has offered and had taken.
const flooderVariable = "TWINSURGE_FLOOD_CLUSTER"

func (c *cluster) flood(ctx context.Context, m *meter) {
	cmd := exec.CommandContext(ctx, must(os.Executable()), os.Args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), flooderVariable+"="+string(must(json.Marshal(c)))), os.Stderr
	lines := bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	defer cmd.Wait()
	for t := (tally{}); ; m.add(t) {
		if _, err := fmt.Fscanln(lines, &t.offered, &t.taken); err != nil {
			return
		}
	}
}

func beFlooder(encoded string) {
	c, m := new(cluster), new(meter)
	must(0, json.Unmarshal([]byte(encoded), c))
	go attacks[*attack](context.Background(), c, m)
	for range time.Tick(100 * time.Millisecond) {
		t := m.take()
		must(fmt.Println(t.offered, t.taken))
	}
}

func main() {
	flag.Parse()
	if attacks[*attack] == nil {
		log.Fatalf("there is no attack %q", *attack)
	}
	if encoded := os.Getenv(flooderVariable); encoded != "" {
		beFlooder(encoded)
	} else if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir := must(os.MkdirTemp("", "flood-"))
	defer os.RemoveAll(dir)
	c, down := launch(dir)
	defer down()

	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var running sync.WaitGroup
	m := new(meter)
	running.Go(func() { c.beOrdinary(ctx, m) })
	time.Sleep(calm)
	m.take() // connections were being opened
	time.Sleep(calm)
	fmt.Printf("before:  %v\n", m.take().over(calm))

	flooding, endFlood := context.WithTimeout(ctx, *duration)
	defer endFlood()
	running.Go(func() { c.flood(flooding, m) })
	var during tally
	for second := 1; flooding.Err() == nil; second++ {
		time.Sleep(time.Second)
		t := m.take()
		if during.add(t); *verbose {
			fmt.Printf("%6d s %v\n", second, t.over(time.Second))
		}
	}
	fmt.Printf("during:  %v\n", during.over(*duration))
	for _, problem := range c.problems() {
		fmt.Println("status: ", problem)
	}
	time.Sleep(calm)
	stop()
	running.Wait()
	after := m.take() // which has the answers that were slowest to come
	fmt.Printf("after:   %v\n", after.over(calm))
	if during.add(after); len(during.failures) > 0 || during.partial > 0 || max(percentile99(during.plainAcks), percentile99(during.goAcks)) >= ackTarget {
		return errors.New("the ordinary client suffered")
	}
	return nil
}

func launch(dir string) (c *cluster, down func()) {
	program, certs, pinned := must(filepath.Abs(*binary)), filepath.Join(dir, "certs"), filepath.Join(dir, "pinned")
	command := func(args ...string) string {
		return strings.TrimSpace(string(must(exec.Command(program, args...).Output())))
	}
	command("certs", "--out", certs, "nodes")
	token := func(holder string) string {
		return command("token", "--certs", certs, holder, "--scope", "write", "--any-source", "--scope", "read")
	}
	c = &cluster{URLs: map[string][]string{}, Authority: must(os.ReadFile(filepath.Join(certs, "ca.pem"))), Flooder: token("flooder"), Ordinary: token("ordinary")}

	// A node counts its cores as it starts, so it can't be moved afterwards.
	must(0, os.WriteFile(pinned, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %s %q \"$@\"\n", *cores, program), 0o700))
	name := command("init", "--new-name")
	nodes := must(local.Launch(local.Config{Dir: filepath.Join(dir, "cluster"), Binary: pinned, NoInit: true, NodeFlags: []string{"--cluster", name, "--certs", filepath.Join(certs, "nodes")}}))
	command("init", "--cluster", name, "--addr", strings.Replace(nodes.Nodes()[0].URL, "http:", "https:", 1),
		"--ca", filepath.Join(certs, "ca.pem"), "--token", command("token", "--certs", certs, "operator", "--scope", "admin"))
	caller, deadline := c.caller(c.Ordinary), time.Now().Add(2*time.Minute)
	for _, n := range nodes.Nodes() {
		url, region := strings.Replace(n.URL, "http:", "https:", 1), fmt.Sprint(n.Region)
		c.URLs[region] = append(c.URLs[region], url)
		for _, err := caller.call(url+"/readyz", "", nil); err != nil; _, err = caller.call(url+"/readyz", "", nil) {
			if time.Sleep(200 * time.Millisecond); time.Now().After(deadline) {
				nodes.Down()
				log.Panicf("%s is not ready: %v", n.Name, err)
			}
		}
	}
	return c, func() { nodes.Down() }
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}
