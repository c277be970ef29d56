package transport

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The read port serves the same doors as the client port, but only those that read. It has a listener
// and a table of connections of its own, so a flood of readers takes none of the senders' connections.

const (
	// maxReadConnections is the read port's limit, unless the node is short of descriptors or memory.
	maxReadConnections = 4096
	// acceptGap spaces new connections while the read port is full. Each closes one of the client that has the most.
	acceptGap = 5 * time.Millisecond
)

var errReadPort = refusal.New(refusal.Forbidden, "this is a read port, which serves only reads: make this call at the client port")

func (p *Port) maxReadConnections() int { return min(maxReadConnections, p.maxConnections()/4) }

// ReadServer is Server for the read port. It should serve a listener from LimitReaders.
func (p *Port) ReadServer(handler http.Handler) *fastpath.Server {
	return p.server(handler, p.holdings.acceptedReader)
}

// LimitReaders leaves new connections unread, in the kernel's backlog, while the read port is full or reads are waiting.
func (p *Port) LimitReaders(l net.Listener) net.Listener {
	return readListener{p.Admission.Pace(l, nil), p}
}

type readListener struct {
	net.Listener
	port *Port
}

func (l readListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || int(l.port.holdings.readers.Len()) < l.port.maxReadConnections() {
			return conn, err
		}
		if !socket.HungUp(conn) {
			time.Sleep(acceptGap)
			return conn, nil
		}
		conn.Close() // its client has given up, so no other should lose a connection to it
	}
}

func (p *Port) onReadPort(ctx context.Context) bool {
	conn, ok := connectionOf(ctx)
	return ok && conn.table == p.holdings.readers
}

// patience returns how long a request may wait, unread, beyond its first wait for admission. A refusal costs about as much
// as an answer, and a flood comes straight back from it. So the read port makes few: a connection gets one every timing.Stuck.
func (p *Port) patience(ctx context.Context) time.Duration {
	if p.onReadPort(ctx) {
		return timing.Stuck
	}
	return 0
}

func reads(need security.Scope) bool { return need == security.Read || need == security.AnyScope }

// checkPort refuses a call that has come by the read port, and needs more than to read.
func (p *Port) checkPort(ctx context.Context, need security.Scope) error {
	if !reads(need) && p.onReadPort(ctx) {
		return errReadPort
	}
	return nil
}

// notAtReadPort is for upgrades, whose calls no longer know their port. The Go client then calls over HTTP.
func (p *Port) notAtReadPort(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.onReadPort(r.Context()) {
			WriteRefusal(w, errReadPort)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ReadsOnlyAtReadPort keeps the read port's rule for requests that are passed on, and so meet no door here.
func (p *Port) ReadsOnlyAtReadPort(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.onReadPort(r.Context()) && !isRead(r) {
			p.auditUnserved(r, errReadPort)
			Refuse(w, r, errReadPort)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// isRead goes by the schema, since an edge has no door for most methods.
func isRead(r *http.Request) bool {
	path := r.URL.Path
	if rest, ok := strings.CutPrefix(path, apiv1.RegionURL("", "")); ok {
		_, rest, _ = strings.Cut(rest, "/")
		path = "/" + rest
	}
	if r.Method == http.MethodPost {
		return postedReads[path]
	}
	return (r.Method == http.MethodGet || r.Method == http.MethodHead) && !strings.Contains(path, "/debug/")
}

// reading matches the name of a method that changes nothing.
var reading = regexp.MustCompile(`^(Get|List|Read|Scan|Find|Watch|Mirror)[A-Z]`)

// postedReads has the paths to which a read may be posted.
var postedReads = func() map[string]bool {
	paths := map[string]bool{}
	for method := range allMethods {
		if !reading.MatchString(string(method.Name())) {
			continue
		}
		paths[Procedure(method)] = true
		rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule)
		if path := cmp.Or(rule.GetPost(), rule.GetGet()); rule.GetPost() != "" || method.Input().Fields().ByName("area") != nil {
			paths[path] = true
		}
	}
	return paths
}()

func allMethods(yield func(protoreflect.MethodDescriptor) bool) {
	for _, name := range services {
		service, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			if !yield(methods.Get(i)) {
				return
			}
		}
	}
}

// learnChanges lets a port that has no doors for changes audit those that it refuses by itself.
func (p *Port) learnChanges() {
	for method := range allMethods {
		name := string(method.Name())
		if reading.MatchString(name) || strings.HasPrefix(name, "Send") {
			continue
		}
		change := &door{method: name, need: security.Admin}
		verb, template := routeOf(method)
		for _, prefix := range []string{"", apiv1.RegionURL("", "{region}")} {
			p.changes.add(change, http.MethodPost, prefix+Procedure(method))
			p.changes.add(change, verb, prefix+template)
		}
	}
}
