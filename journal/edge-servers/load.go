package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/uber/h3-go/v4"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const warmUp, measured = 700 * time.Millisecond, 2 * time.Second

// request is encoded beforehand, so that two cores can offer the load. Its answer must contain want.
type request struct {
	method           string
	field            protowire.Number
	body, http, want []byte
}

func newRequest(method string, field protowire.Number, m proto.Message, path, json, want string) *request {
	body, err := proto.Marshal(m)
	check(err)
	head := "GET " + path + " HTTP/1.1\r\n"
	if json != "" {
		head = fmt.Sprintf("POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n", path, len(json))
	}
	return &request{method, field, body, []byte(head + "Host: edge\r\nUser-Agent: trial/1\r\nAccept-Encoding: gzip\r\n\r\n" + json), []byte(want)}
}

func requests() (singles []*request, wide, send *request) {
	var names, events []string
	for _, cell := range h3.GridDisk(h3.LatLngToCell(h3.NewLatLng(40.7, -74), grid.Resolution), 20) {
		name := cell.String()
		names = append(names, name)
		singles = append(singles, newRequest("GetCell", 2, &apiv1.GetCellRequest{Cell: name}, "/v1/cells/"+name, "", name),
			newRequest("GetMultiplier", 4, &apiv1.GetMultiplierRequest{Cell: name}, "/v1/cells/"+name+"/multiplier", "", name))
	}
	cells, batch := names[:wideReadCells], &apiv1.Batch{Source: "trial", FirstSeq: 1}
	for _, name := range names[:batchEvents] {
		actor := rand.Uint64N(3e6)
		batch.Events = append(batch.Events, &apiv1.Event{TimeMs: nowMs, Cell: name, Kind: apiv1.Kind_DRIVER_AVAILABLE, Actor: &actor})
		events = append(events, fmt.Sprintf(`{"time_ms":%d,"cell":"%s","kind":"DRIVER_AVAILABLE","actor":%d}`, nowMs, name, actor))
	}
	accepted := "\x10\xf4\x03" // 500
	if *via == "http" {
		accepted = `"accepted":"500"`
	}
	return singles, newRequest("ReadCells", 3, &apiv1.ReadCellsRequest{Cells: cells}, "/v1/cells:read", `{"cells":["`+strings.Join(cells, `","`)+`"]}`, cells[wideReadCells-1]),
		newRequest("Send", 2, &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}}, "/v1/events",
			`{"batches":[{"source":"trial","first_seq":1,"events":[`+strings.Join(events, ",")+`]}]}`, accepted)
}

func clientTLS() *tls.Config {
	pem, err := os.ReadFile("cert.pem")
	check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	return &tls.Config{RootCAs: roots}
}

func dialGRPC() *grpc.ClientConn {
	security := insecure.NewCredentials()
	if *useTLS {
		security = credentials.NewTLS(clientTLS())
	}
	conn, err := grpc.NewClient("passthrough:///"+*address, grpc.WithTransportCredentials(security), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})))
	check(err)
	conn.Connect()
	return conn
}

// caller starts a call without waiting for it.
type caller func(*request, visitor)

func unaryCaller(string) caller {
	conn := dialGRPC()
	return func(r *request, done visitor) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
			defer cancel()
			check(conn.Invoke(ctx, service+r.method, r.body, done))
		}()
	}
}

func streamCaller(name string) caller {
	s, err := dialGRPC().NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, service+name)
	check(err)
	var open sync.Map
	var last uint64
	out := make(chan []byte, 1024)
	go func() {
		for b := range out {
			check(s.SendMsg(b))
		}
	}()
	go func() {
		for {
			check(s.RecvMsg(visitor(func(b []byte) {
				id, _, body := openEnvelope(b)
				done, _ := open.LoadAndDelete(id)
				done.(visitor)(body)
			})))
		}
	}()
	return func(r *request, done visitor) {
		last++
		open.Store(last, done)
		out <- protowire.AppendBytes(protowire.AppendTag(protowire.AppendVarint([]byte{1 << 3}, last), r.field, protowire.BytesType), r.body)
	}
}

// httpCaller has four connections. A request waits for one that is free.
func httpCaller(string) caller {
	jobs := make(chan func(net.Conn, *bufio.Reader), 1024)
	for range 4 {
		conn, err := net.Dial("tcp", *address)
		if check(err); *useTLS {
			config := clientTLS()
			config.ServerName = "127.0.0.1"
			secure := tls.Client(conn, config)
			check(secure.Handshake())
			conn = secure
		}
		go func() {
			in := bufio.NewReader(conn)
			for job := range jobs {
				job(conn, in)
			}
		}()
	}
	return func(r *request, done visitor) {
		jobs <- func(conn net.Conn, in *bufio.Reader) {
			conn.Write(r.http)
			res, err := http.ReadResponse(in, nil)
			check(err)
			body := make([]byte, res.ContentLength)
			_, err = io.ReadFull(res.Body, body)
			check(err)
			done(body)
		}
	}
}

func serverCPU() (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", *serverPID))
	for _, thread := range threads {
		var ns time.Duration
		text, _ := os.ReadFile(thread)
		fmt.Sscan(string(text), &ns)
		total += ns
	}
	return total
}

// load is an open loop: each call is timed from when it was due. It prints the server's µs of CPU
// for a call, and the p99 in ms of single reads, wide reads and sends.
func load() {
	debug.SetGCPercent(800)
	singles, wide, send := requests()
	dial := map[string]func(string) caller{"unary": unaryCaller, "stream": streamCaller, "http": httpCaller}[*via]
	var readers, senders []caller
	for range 200 / *parts {
		readers, senders = append(readers, dial("ReadStream")), append(senders, dial("SendStream"))
	}
	type call struct {
		due  time.Duration
		kind int
		by   caller
		*request
	}
	var plan []call
	draw := func(perSecond float64, kind int, from []*request) {
		for due := time.Duration(0); due < warmUp+measured; {
			plan = append(plan, call{due, kind, readers[rand.N(len(readers))], from[rand.N(len(from))]})
			due += time.Duration(rand.ExpFloat64() * 1e9 * float64(*parts) / perSecond)
		}
	}
	if draw(25000, 0, singles); !*onlyReads {
		for due := time.Duration(0); due < warmUp+measured; due += time.Duration(*parts) * time.Second / 250 {
			plan = append(plan, call{due, 1, readers[rand.N(len(readers))], wide})
		}
		for _, sender := range senders {
			for due := rand.N(50 * time.Millisecond); due < warmUp+measured; due += 50 * time.Millisecond {
				plan = append(plan, call{due, 2, sender, send})
			}
		}
	}
	slices.SortFunc(plan, func(a, b call) int { return int(a.due - b.due) })
	took := make([]time.Duration, len(plan))
	var answered sync.WaitGroup
	answered.Add(len(plan))
	start := time.Now()
	for i, c := range plan {
		time.Sleep(c.due - time.Since(start))
		c.by(c.request, func(answer []byte) {
			if !bytes.Contains(answer, c.want) {
				log.Fatalf("a wrong answer to %s: %.200q", c.method, answer)
			}
			took[i] = time.Since(start) - c.due
			answered.Done()
		})
		if c.due < warmUp && plan[i+1].due >= warmUp {
			time.AfterFunc(0, func() { cpuAtStart <- serverCPU() })
		}
	}
	answered.Wait()
	cpu, calls := serverCPU()-<-cpuAtStart, 0
	var byKind [3][]time.Duration
	for i, c := range plan {
		if c.due+took[i] >= warmUp {
			calls++
		}
		if c.due >= warmUp {
			byKind[c.kind] = append(byKind[c.kind], took[i])
		}
	}
	fmt.Printf("%.1f", cpu.Seconds()*1e6/float64(calls))
	for _, times := range byKind {
		if slices.Sort(times); len(times) > 0 {
			fmt.Printf(" %.1f", times[len(times)*99/100].Seconds()*1e3)
		}
	}
	fmt.Println()
}

var cpuAtStart = make(chan time.Duration, 1)
