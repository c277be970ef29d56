// Measures a proxy that adds 80 ms to the round trip. See ../link.md.
package main

import (
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	toxiproxy "github.com/Shopify/toxiproxy/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/rs/zerolog"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/link"
)

func main() {
	proxy := flag.String("proxy", "link", "link, toxiproxy or none")
	rate := flag.Float64("rate", 100, "MB/s to offer")
	size := flag.Int("write", 64<<10, "bytes in each write")
	flag.Parse()

	server := must(net.Listen("tcp", "127.0.0.1:0"))
	entry := through(*proxy, server.Addr().String())
	east, west := must(net.Dial("tcp", entry)), must(server.Accept())

	var trips []time.Duration
	for range 21 {
		start, b := time.Now(), []byte{0}
		east.Write(b)
		west.Read(b)
		west.Write(b)
		east.Read(b)
		trips = append(trips, time.Since(start))
	}
	slices.Sort(trips)

	start, cpuBefore := time.Now(), cpu()
	go func() {
		block := make([]byte, *size)
		for sent := 0.0; ; sent += float64(*size) {
			time.Sleep(time.Duration(sent / *rate * 1e3) - time.Since(start))
			east.Write(block)
		}
	}()
	got := receive(west, 5*time.Second)
	seconds, used := time.Since(start).Seconds(), cpu()-cpuBefore
	fmt.Printf("%-9s offered %5.0f MB/s in %6d B: carried %4.0f MB/s, %.2f cores, idle round trip %.1f ms\n",
		*proxy, *rate, *size, float64(got)/1e6/seconds, used/seconds, trips[10].Seconds()*1e3)
}

func through(proxy, target string) (entry string) {
	switch proxy {
	case "link":
		l, listener := link.New(80*time.Millisecond), must(net.Listen("tcp", "127.0.0.1:0"))
		l.Forward(listener, event.West, target)
		return listener.Addr().String()
	case "toxiproxy":
		server := toxiproxy.NewServer(toxiproxy.NewMetricsContainer(prometheus.NewRegistry()), zerolog.Nop())
		p := toxiproxy.NewProxy(server, "wan", "127.0.0.1:0", target)
		must(0, p.Start())
		for _, stream := range []string{"upstream", "downstream"} {
			must(p.Toxics.AddToxicJson(strings.NewReader(`{"type":"latency","stream":"` + stream + `","attributes":{"latency":40}}`)))
		}
		return p.Listen
	}
	return target
}

func receive(conn net.Conn, d time.Duration) int64 {
	conn.SetReadDeadline(time.Now().Add(d))
	n, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 256<<10))
	return n
}

func cpu() float64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
