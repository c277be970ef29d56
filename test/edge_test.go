package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// moving matches what differs from one answer to the next.
var moving = regexp.MustCompile(`\b1\d{12}\b`)

// exchange returns an answer's status, the headers that the API promises, and its body without times.
func exchange(url, method, body string, header ...string) string {
	return exchangeBy(web, url, method, body, header...)
}

func exchangeBy(client *http.Client, url, method, body string, header ...string) string {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	summary := response.Status
	for _, name := range []string{"Content-Type", "Cache-Control", "Retry-After", "Twinsurge-Reason", "Access-Control-Allow-Origin", apiv1.ClusterHeader, apiv1.RegionHeader} {
		summary += fmt.Sprint(" ", response.Header[name])
	}
	return summary + moving.ReplaceAllString(string(text), "TIME")
}

// inACrowd makes a call many times at once, so that an edge gathers them.
func inACrowd(call func(i int)) {
	var calls sync.WaitGroup
	for i := range 24 {
		calls.Go(func() {
			for range 5 {
				call(i)
			}
		})
	}
	calls.Wait()
}

func ride(source string, seq uint64, cell string) batch {
	return batch{source, seq, []event{{TimeMs: time.Now().UnixMilli(), Cell: cell, Kind: "RIDE_REQUEST", Actor: 1}}}
}

func TestAnEdgeAnswersAsANodeDoes(t *testing.T) {
	c := newCluster(t)
	node, address, readAddress := c.Node("east-1").URL, freeAddress(t), freeAddress(t)
	process := daemon(t, binary, "edge", "--addr", node+","+c.any(west), "--region", east, "--listen", address, "--read-listen", readAddress)
	edge := "http://" + address
	eventually(t, "the edge is ready", func() error { return unless(strings.HasPrefix(exchange(edge+"/readyz", "GET", ""), "200"), "it isn't") })
	var commit int64
	for i, cell := range cells[:24] { // cell i has i+1 requests, so that no answer can pass for another's
		b := ride(fmt.Sprint("edge-", i), 0, cell)
		for range i {
			b.Events = append(b.Events, b.Events[0])
		}
		sent, err := c.deliverTo(edge, b)
		must(t, err)
		commit = sent.CommitMs
	}
	must(t, post(fmt.Sprint(edge, "/v1/cells:read"), map[string]any{"cells": cells[:24], "min_watermark_ms": commit}, new(any)))

	t.Run("answers and errors", func(t *testing.T) {
		one, event := "/v1/cells/"+cells[1], `{"batches":[{"source":"s","first_seq":0,"events":[{"time_ms":%d,"cell":%q,"kind":"RIDE_REQUEST","actor":1%s}]}]}`
		now := time.Now().UnixMilli()
		for _, call := range [][]string{
			{"GET", one, ""}, {"GET", "/v1/cells/40.75,-73.99", ""}, {"GET", one + "?product=none", ""}, {"GET", one + "?window_end_ms=5", ""},
			{"GET", one + "?colour=red", ""}, {"GET", "/v1/cells/nonsense", ""}, {"GET", "/v1/cells/" + zone + "/multiplier", ""},
			{"GET", one + "/multiplier", ""}, {"GET", "/regions/west" + one, ""}, {"GET", "/v1/caps", ""}, {"GET", "/v1/nothing", ""}, {"PUT", one, ""},
			{"GET", one, "", apiv1.RegionHeader, west}, {"GET", "/v1/caps", "", apiv1.ClusterHeader, "other"}, {"GET", "/v1/caps", "", "Origin", "http://localhost"},
			{"POST", "/v1/caps", "{}", "Origin", "http://example.com"}, {"POST", "/v1/caps", `{"colour":1}`},
			{"POST", "/v1/cells:read", fmt.Sprintf(`{"cells":[%q,%q]}`, cells[0], cells[20])}, {"POST", "/v1/cells:read", `{"cells":["x"]}`},
			{"POST", "/v1/multipliers:read", fmt.Sprintf(`{"cells":[%q]}`, cells[0])}, {"POST", "/v1/events", "{"}, {"POST", "/v1/events", "{}"},
			{"POST", "/v1/events", fmt.Sprintf(event, 1000, cells[0], "")}, {"POST", "/v1/events", fmt.Sprintf(event, now, zone, "")},
			{"POST", "/v1/events", fmt.Sprintf(event, now, cells[0], `,"product":"none"`)},
			{"POST", "/twinsurge.v1.Surge/ListBatches", "", "Content-Type", "application/proto", "Connect-Protocol-Version", "1"}, // an old library's
		} {
			eventually(t, fmt.Sprint(call), func() error {
				want, got := exchange(node+call[1], call[0], call[2], call[3:]...), exchange(edge+call[1], call[0], call[2], call[3:]...)
				return unless(got == want, "the edge gives\n%s\nand a node\n%s", got, want)
			})
		}
	})
	readsAreRight := func(t *testing.T) {
		inACrowd(func(i int) {
			var r reading
			var m multiplier
			if err := get(edge+"/v1/cells/"+cells[i], &r); err != nil || r.Cell != cells[i] || r.Totals.RideRequest != uint64(i+1) {
				t.Errorf("cell %d: %v %+v", i, err, r)
			}
			if err := get(edge+"/v1/cells/"+cells[i]+"/multiplier", &m); err == nil && m.Cell != cells[i] || err != nil && !worthRetrying(err) {
				t.Errorf("multiplier %d: %v %+v", i, err, m)
			}
		})
	}
	t.Run("gathered reads", func(t *testing.T) {
		shared := func() (calls string) {
			for _, url := range c.URLs(east) {
				calls += regexp.MustCompile(`twinsurge_requests_total{method="ReadCells".*"ok".*`).FindString(exchange(url+"/metrics", "GET", ""))
			}
			return calls
		}
		before := shared()
		readsAreRight(t)
		must(t, unless(shared() != before, "no read shared a call"))
	})
	t.Run("gRPC", func(t *testing.T) { edgeServesGRPC(t, edge) })
	t.Run("a watch", func(t *testing.T) {
		response, err := web.Get(edge + "/v1/multipliers:watch?snapshot=true")
		must(t, err)
		defer response.Body.Close()
		line, err := bufio.NewReader(response.Body).ReadString('\n')
		must(t, unless(err == nil && response.StatusCode == http.StatusOK, "%s %q %v", response.Status, line, err))
	})
	t.Run("the read port", func(t *testing.T) { servesOnlyReads(t, "http://"+readAddress, ride("refused", 0, cells[30])) })
	t.Run("a caller's address", func(t *testing.T) {
		capFrom := func(url, source, reason string, header ...string) {
			request, _ := http.NewRequest("POST", url+"/v1/caps", strings.NewReader(fmt.Sprintf(`{"reason":%q}`, reason)))
			for i := 0; i < len(header); i += 2 {
				request.Header.Set(header[i], header[i+1])
			}
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
			response, err := (&http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}).RoundTrip(request)
			must(t, err)
			response.Body.Close()
			eventually(t, "the audit line of "+reason, func() error {
				for _, n := range c.Nodes() {
					log, _ := os.ReadFile(n.Log)
					if line := regexp.MustCompile(`msg=audit.*` + reason).FindString(string(log)); line != "" {
						return unless(strings.Contains(line, `by="address `+source), "%s", line)
					}
				}
				return io.EOF
			})
		}
		forged := []string{"Twinsurge-Edge-Client", "address 127.0.0.9", "Twinsurge-Edge-Key", "guess"}
		capFrom(edge, "127.0.0.2", "through-the-edge", forged...)
		capFrom(node, "127.0.0.3", "straight", forged...)
	})
	t.Run("a dead node and a frozen one", func(t *testing.T) {
		must(t, c.Stop("east-2"))
		readsAreRight(t)
		must(t, c.Continue("east-2"))
		c.kill("east-1")
		readsAreRight(t)
		_, err := c.deliverTo(edge, ride("after", 0, cells[30]))
		must(t, err)
	})
	t.Run("a send stays in its region", func(t *testing.T) {
		c.kill("east-2", "east-3")
		b := ride("stranded", 0, cells[31])
		_, err := postEvents(edge, b)
		must(t, unless(refusalIn(err).Reason == "unavailable", "%v", err))
		sent, err := c.deliver(west, b)
		must(t, unless(err == nil && sent.Accepted == 1, "%+v %v", sent, err))
	})
	must(t, process.Process.Signal(syscall.SIGTERM))
	must(t, process.Wait())
}

func (c *cluster) deliverTo(url string, b batch) (sent ack, err error) {
	eventually(c.t, "a send is answered", func() error {
		if sent, err = postEvents(url, b); worthRetrying(err) {
			return err
		}
		return nil
	})
	return sent, err
}

// asGRPCLibrary has its connections served by grpc-go, as a generated stub's are.
type asGRPCLibrary struct{ http.RoundTripper }

func (l asGRPCLibrary) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("User-Agent", "grpc-go/1.0")
	return l.RoundTripper.RoundTrip(r)
}

func edgeServesGRPC(t *testing.T, edge string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: h2c}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: asGRPCLibrary{transport}}
	surge := apiv1connect.NewSurgeClient(client, edge, connect.WithGRPC())

	cell, err := surge.GetCell(ctx, connect.NewRequest(&apiv1.GetCellRequest{Cell: cells[2]}))
	must(t, unless(err == nil && cell.Msg.Totals.RideRequest == 3, "%v %v", cell, err))
	stream := surge.ReadStream(ctx)
	must(t, stream.Send(&apiv1.ReadStreamRequest{Id: 7, Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: cells[3]}}}))
	answer, err := stream.Receive()
	must(t, unless(err == nil && answer.Id == 7 && answer.GetCell().GetTotals().GetRideRequest() == 4, "%v %v", answer, err))
	stream.CloseRequest()

	_, err = apiv1connect.NewPricingClient(client, edge, connect.WithGRPC()).ListCaps(ctx, connect.NewRequest(&apiv1.ListCapsRequest{}))
	must(t, err)
	_, err = surge.ReadArea(ctx, connect.NewRequest(&apiv1.ReadAreaRequest{Area: []string{"x"}}))
	must(t, unless(connect.CodeOf(err) == connect.CodeInvalidArgument, "%v", err))
	watch, err := surge.WatchMultipliers(ctx, connect.NewRequest(&apiv1.WatchMultipliersRequest{Snapshot: true}))
	must(t, err)
	must(t, unless(watch.Receive(), "%v", watch.Err()))
}

func TestAnEdgeLendsNobodyItsToken(t *testing.T) {
	c := newSecuredCluster(t)
	admin, reader, writer := c.token("--scope", "admin"), c.token("--scope", "read"), c.token("--scope", "write", "--source-prefix", "mine")
	for scheme, flags := range map[string][]string{"https": {"--certs", filepath.Join(c.certs, "nodes")}, "http": nil} {
		address := freeAddress(t)
		daemon(t, binary, c.as(admin, "east-1", append([]string{"edge", "--listen", address}, flags...)...)...)
		status := func(token, path, body string) int {
			for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
				status, _, _ := knock(c.trust, scheme+"://"+address+path, token, body)
				if status != http.StatusTooManyRequests || time.Now().After(deadline) { // an overload is no verdict on the token
					return status
				}
			}
		}
		one := "/v1/cells/" + cells[0]
		eventually(t, "the edge serves", func() error { return unless(status(reader, one, "") == http.StatusOK, "it doesn't") })
		inACrowd(func(i int) {
			token, want := []string{reader, "", writer}[i%3], []int{http.StatusOK, http.StatusUnauthorized, http.StatusForbidden}[i%3]
			if got := status(token, one, ""); got != want {
				t.Errorf("%s: reader %d got %d, not %d", scheme, i%3, got, want)
			}
		})
		for _, call := range []struct {
			token, path, body string
			want              int
		}{
			{writer, "/v1/events", oneEventFrom("mine-" + scheme), http.StatusOK},
			{writer, "/v1/events", oneEventFrom("theirs"), http.StatusForbidden},
			{reader, "/v1/events", oneEventFrom("mine"), http.StatusForbidden},
			{"", "/v1/routes", "", http.StatusUnauthorized},
			{"", "/v1/status", "", http.StatusUnauthorized},
			{reader, "/v1/status", "", http.StatusOK},
			{reader, "/v1/caps", "{}", http.StatusForbidden},
		} {
			if got := status(call.token, call.path, call.body); got != call.want {
				t.Errorf("%s: %s %.40s got %d, not %d", scheme, call.path, call.body, got, call.want)
			}
		}
	}
}
