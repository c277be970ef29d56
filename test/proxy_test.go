package test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
)

// These are nginx's defaults, but for the time after which it ends a silent stream, which is 60 s.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  server { listen %[2]s; location / { proxy_pass http://%[1]s; proxy_read_timeout 12s; } }
  server { listen %[3]s http2; location / { grpc_pass %[1]s; grpc_read_timeout 12s; } }
}`

func TestAWatchBehindNginxOutlastsSilenceAndIsNotBuffered(t *testing.T) {
	nginx := tool(t, "nginx")
	c := newCluster(t)
	dir, rest, grpc := t.TempDir(), freeAddress(t), freeAddress(t)
	config := fmt.Sprintf(nginxConfig, strings.TrimPrefix(c.URLs(east)[0], "http://"), rest, grpc)
	must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o644))
	daemon(t, nginx, "-p", dir, "-c", "nginx.conf")

	var overREST *http.Response
	eventually(t, "nginx listens", func() (err error) {
		overREST, err = (&http.Client{Timeout: time.Minute}).Get("http://" + rest + "/v1/multipliers:watch")
		return err
	})
	defer overREST.Body.Close()
	h2c := &http.Transport{Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	overGRPC, err := apiv1connect.NewSurgeClient(&http.Client{Transport: asGRPCLibrary{h2c}}, "http://"+grpc, connect.WithGRPC()).
		WatchMultipliers(c.patiently(), connect.NewRequest(&apiv1.WatchMultipliersRequest{}))
	must(t, err)
	defer overGRPC.Close()

	time.Sleep(15 * time.Second)
	ack, err := http.Post("http://"+rest+"/v1/events", "", strings.NewReader(fmt.Sprintf(
		`{"batches": [{"source": "a", "events": [{"time_ms": %d, "cell": %q, "kind": "RIDE_REQUEST", "actor": 1}]}]}`, time.Now().UnixMilli(), cells[0])))
	must(t, err)
	ack.Body.Close()

	var first apiv1.Multiplier
	line, err := bufio.NewReader(overREST.Body).ReadBytes('\n')
	if err != nil || protojson.Unmarshal(line, &first) != nil || first.Cell != cells[0] {
		t.Errorf("over REST came %q, %v", line, err)
	}
	if !overGRPC.Receive() || overGRPC.Msg().Cell != cells[0] {
		t.Errorf("over gRPC came %v, %v", overGRPC.Msg(), overGRPC.Err())
	}
}
