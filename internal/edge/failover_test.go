package edge

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const oneEvent = `{"batches":[{"source":"s","first_seq":0,"events":[{"time_ms":1,"cell":"892a100d2c3ffff","kind":"RIDE_REQUEST","actor":1}]}]}`

// edgeBefore starts an edge in front of two nodes, of which the first leads the only log.
func edgeBefore(t *testing.T, handlers ...http.HandlerFunc) (url string) {
	region := &apiv1.Routes_Region{Name: "east", Shards: []*apiv1.Routes_Choice{{Nodes: []uint32{0, 1}}}, Ranges: []*apiv1.Routes_Choice{{Nodes: []uint32{0, 1}}}}
	for _, handler := range handlers {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(apiv1.ClusterHeader, "ours")
			switch {
			case strings.HasSuffix(r.URL.Path, "/GetRoutes"):
				answerWith(w, &apiv1.Routes{Resolution: 9, Regions: []*apiv1.Routes_Region{region}})
			case r.Method == http.MethodPost:
				io.Copy(io.Discard, r.Body)
				handler(w, r)
			}
		}))
		t.Cleanup(node.Close)
		region.Nodes = append(region.Nodes, &apiv1.Routes_Node{Url: node.URL})
	}
	e, err := New(t.Context(), Config{Cluster: "ours", URLs: []string{region.Nodes[1].Url}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- e.Serve(ctx, listener, nil) }()
	t.Cleanup(func() { stop(); <-stopped })
	return "http://" + listener.Addr().String()
}

func answerWith(w http.ResponseWriter, m proto.Message) {
	body, _ := proto.Marshal(m)
	w.Header().Set("Content-Type", "application/proto")
	w.Write(body)
}

func post(t *testing.T, url, body string) string {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.Status + " " + response.Header.Get("Retry-After") + " " + string(text)
}

func dies(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func acknowledges(w http.ResponseWriter, _ *http.Request) {
	answerWith(w, &apiv1.SendResponse{Duplicates: 1})
}

func refuses(reason, retryAfter string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Twinsurge-Reason", reason)
		w.Header().Set("Retry-After", retryAfter)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, `{"code":"invalid_argument","message":"the node's words"}`)
	}
}

func TestASendThatMayHaveBeenStoredSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		first, second http.HandlerFunc
		want          string
	}{
		"refused":               {refuses("too_old", ""), acknowledges, `400 Bad Request  {"message":"the node's words","reason":"too_old"}`},
		"told to wait":          {refuses("overloaded", "3"), acknowledges, `429 Too Many Requests 3 {"message":"the node's words"`},
		"lost, and then taken":  {dies, acknowledges, `"duplicates":"1"`},
		"lost, and then late":   {dies, refuses("too_old", ""), "may or may not be stored"},
		"lost, and lost always": {dies, dies, "may or may not be stored"},
	} {
		if got := post(t, edgeBefore(t, test.first, test.second)+"/v1/events", oneEvent); !strings.Contains(got, test.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAChangeIsNeverRepeated(t *testing.T) {
	var calls atomic.Int32
	counted := func(w http.ResponseWriter, r *http.Request) { calls.Add(1); dies(w, r) }
	if got := post(t, edgeBefore(t, counted, counted)+"/v1/caps", "{}"); calls.Load() != 1 || !strings.Contains(got, "may or may not have taken effect") {
		t.Errorf("after %d calls: %s", calls.Load(), got)
	}
}
