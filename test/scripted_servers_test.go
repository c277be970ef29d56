package test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/client"
)

// scriptedNode is a cluster of one node, behind a proxy that gives a bare status to its first send or watch.
type scriptedNode struct {
	apiv1connect.UnimplementedSurgeHandler
	cluster, url string
	status       int
	refusedAt    atomic.Pointer[time.Time]
	waited       atomic.Int64 // from then until the last attempt
}

func (n *scriptedNode) start(t *testing.T) string {
	_, rpc := apiv1connect.NewSurgeHandler(n)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := strings.ToLower(r.URL.Path)
		if got := r.Header.Get("Authorization"); path == "/elsewhere" || path != "/healthz" && got != "Bearer secret" {
			t.Errorf("%s was asked for, with %q", path, got)
		}
		if n.status != 0 && (n.cluster == "" || strings.HasSuffix(path, "/send") || path == "/v1/events" || strings.Contains(path, "watch")) {
			if n.refusedAt.CompareAndSwap(nil, new(time.Now())) || n.cluster == "" {
				io.Copy(io.Discard, r.Body)
				w.Header().Set("Location", "/elsewhere")
				if n.status == http.StatusTooManyRequests {
					w.Header().Set("Retry-After", "1")
				}
				http.Error(w, "<html>no</html>", n.status)
				return
			}
			n.waited.Store(int64(time.Since(*n.refusedAt.Load())))
		}
		w.Header().Set(apiv1.ClusterHeader, n.cluster)
		if answer := map[string]proto.Message{"/v1/routes": n.routes(), "/v1/events": &apiv1.SendResponse{}, "/v1/multipliers:watch": scriptedPrice(), "/healthz": n.routes()}[path]; answer != nil {
			text, _ := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(answer)
			w.Write(append(text, '\n'))
		} else {
			rpc.ServeHTTP(w, r)
		}
	}))
	n.url = "http://" + server.Listener.Addr().String()
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return n.url
}

func scriptedPrice() *apiv1.Multiplier { return &apiv1.Multiplier{Cell: cells[0], Multiplier: 1} }

func (n *scriptedNode) routes() *apiv1.Routes {
	only := []*apiv1.Routes_Choice{{Nodes: []uint32{0}}}
	return &apiv1.Routes{Cluster: n.cluster, Resolution: 9, Regions: []*apiv1.Routes_Region{{Name: east, Nodes: []*apiv1.Routes_Node{{Url: n.url}}, Shards: only, Ranges: only}}}
}

func (n *scriptedNode) GetRoutes(context.Context, *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	return connect.NewResponse(n.routes()), nil
}

func (*scriptedNode) Send(context.Context, *connect.Request[apiv1.SendRequest]) (*connect.Response[apiv1.SendResponse], error) {
	return connect.NewResponse(&apiv1.SendResponse{}), nil
}

func (*scriptedNode) WatchMultipliers(_ context.Context, _ *connect.Request[apiv1.WatchMultipliersRequest], out *connect.ServerStream[apiv1.Multiplier]) error {
	return out.Send(scriptedPrice())
}

// libraries make one call with each, and return "ok" or the reason of its failure.
var libraries = map[string]func(t *testing.T, call, token string, urls ...string) string{
	"Go": func(t *testing.T, call, token string, urls ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		c, err := client.Dial(ctx, client.Config{URLs: urls, Token: token, Patience: time.Minute})
		if err != nil {
			return string(client.ReasonOf(err))
		}
		defer c.Close()
		if cell, _ := client.ParseCell(cells[0]); call == "send" {
			_, err = c.Send(ctx, client.Batch{Source: "s", Events: []client.Event{{Time: client.Millis(time.Now().UnixMilli()), Cell: cell, Kind: client.RideRequest}}})
		} else {
			for _, err = range c.Watch(ctx, 0) {
				break
			}
		}
		must(t, unless(err == nil || client.ReasonOf(err) != "", "%v has no reason", err))
		return cmp.Or(string(client.ReasonOf(err)), "ok")
	},
	"Python": func(t *testing.T, call, token string, urls ...string) string {
		const program = `
import sys
from twinsurge import Client, Error, _nodes
call, token, *urls = sys.argv[1:]
_nodes._STRAGGLERS = 60
try:
    client = Client(urls, token=token, patience=60)
    client.send("s", 0, [{}]) if call == "send" else next(client.watch())
    print("ok")
except Error as error:
    print(error if "secret" in str(error) else error.reason)
`
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		cmd := exec.CommandContext(ctx, tool(t, "python3"), append([]string{"-B", "-c", program, call, token}, urls...)...)
		cmd.Dir, cmd.Stderr = "../clients/python", t.Output()
		out, err := cmd.Output()
		must(t, err)
		return strings.TrimSpace(string(out))
	},
}

func TestBothLibrariesJudgeScriptedServersAlike(t *testing.T) {
	const ours, theirs = "a000000000000000", "1000000000000002"
	for name, library := range libraries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect := func(what any, want, call, token string, nodes ...*scriptedNode) {
				var urls []string
				for _, n := range nodes {
					urls = append(urls, n.start(t))
				}
				if got := library(t, call, token, urls...); got != want {
					t.Errorf("%s, %v: got %s, want %s", call, what, got, want)
				}
			}
			for _, call := range []string{"send", "watch"} {
				for status, want := range map[int]string{302: "rejected", 307: "rejected", 400: "rejected", 401: "unauthenticated", 403: "forbidden", 404: "rejected",
					408: "ok", 413: "too_large", 414: "too_large", 421: "ok", 429: "ok", 431: "too_large", 502: "ok"} {
					n := &scriptedNode{cluster: ours, status: status}
					expect(status, want, call, "secret", n)
					if waited := time.Duration(n.waited.Load()); status == http.StatusTooManyRequests && waited < time.Second {
						t.Errorf("%s came back after %v, though it was told to wait a second", call, waited)
					}
				}
				expect("another program has one address", "ok", call, "secret", &scriptedNode{status: 400}, &scriptedNode{cluster: ours})
			}
			expect("another program has the only address", "rejected", "send", "secret", &scriptedNode{status: 404})
			expect("two clusters", "misdirected", "send", "secret", &scriptedNode{cluster: ours}, &scriptedNode{cluster: theirs})
			expect("a token from a file", "ok", "send", "\ufeffsecret\r\n", &scriptedNode{cluster: theirs})
			expect("a broken token", "unauthenticated", "send", "secret\nsecret", &scriptedNode{cluster: ours})
		})
	}
}

func TestThePythonClientWithoutACluster(t *testing.T) {
	t.Parallel()
	tests := exec.CommandContext(t.Context(), tool(t, "python3"), "-B", "-m", "unittest", "test_order")
	tests.Dir, tests.Stderr = "../clients/python", t.Output()
	must(t, tests.Run())
}
